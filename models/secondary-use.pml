/* When a takeover must seal a log's secondary shard. The writer enables and disables that shard repeatedly.
 *
 * The writer has no lease. Each request is one step, and any process may stall for any time. The store has one
 * fault: it loses the secondary record, or it loses the log state and then applies a late duplicate of a version that
 * does not name the shard. `secondary-entries.pml` covers the seals.
 *
 * scripts/check-models requires that the model has no error, and that each variant has one.
 *
 * Variant STATE_NOT_AWAITED:  the writer repeats entries before the log state names the shard
 * Variant RECORD_IGNORED:     a taker follows the log state alone
 * Variant RECORD_AFTER_STATE: the writer stores the record after the log state
 * Variant BACKLOG_IGNORED:    the writer disables the shard before the primary one has each repeated entry */

bit state_has_secondary, record_has_secondary, is_frozen;
/* An entry can be acknowledged although the primary shard lacks it. */
bit has_backlog;
bit is_secondary_ignored;

/* The compare-and-swap fails after a taker's, which fences the writer. */
inline renew_lease(value) {
  atomic { !is_frozen -> state_has_secondary = value }
}

active proctype write_log() {
  do
  :: if
     :: STATE_NOT_AWAITED -> record_has_secondary = 1
     :: RECORD_AFTER_STATE -> end_1: renew_lease(1); record_has_secondary = 1
     :: else -> record_has_secondary = 1; end_2: renew_lease(1)
     fi;
     atomic { has_backlog = 1; assert(!is_secondary_ignored) }
     has_backlog = BACKLOG_IGNORED;
end_3:
     renew_lease(0);
     record_has_secondary = 0
  od
}

active proctype damage_object() {
end:
  if
  :: record_has_secondary = 0
  :: atomic { !is_frozen -> state_has_secondary = 0 }
  fi
}

active [2] proctype close_log() {
  bit has_secondary;
  atomic { is_frozen = 1; has_secondary = state_has_secondary }
  atomic {
    if
    :: has_secondary || record_has_secondary && !RECORD_IGNORED
    :: else -> is_secondary_ignored = 1; assert(!has_backlog)
    fi
  }
}
