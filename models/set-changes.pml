/* The replacement of a replica set while its log keeps acknowledging records and confirming replies.
 *
 * Each set is one replica, since the owner needs all members of a set and a takeover needs any one. A replica is a
 * range of record numbers. The takeover uses the set of the log state or, if that is damaged, the set of its copies.
 * A write of the copies or of the state is applied at any time before the owner learns its outcome.
 * Restarted members, lost entries and rival takers are not modelled.
 *
 * scripts/check-models requires that the model has no error, and that each variant has one.
 *
 * Variant OLD_SET_ACKNOWLEDGES_ALONE: a record needs only the old set until the change is confirmed
 * Variant NEW_SET_ACKNOWLEDGES_ALONE: a record needs only the new set once the change has been sent
 * Variant OLD_SET_CONFIRMS_ALONE:     a reply needs only the old set until the change is confirmed
 * Variant NEW_SET_CONFIRMS_ALONE:     a reply needs only the new set once the change has been sent
 * Variant COPIED_WITHOUT_DRAIN:       the copies name the new set before the store has the records that it lacks
 * Variant SENT_RECORDS_SKIPPED:       the new set omits records that were sent, but not yet acknowledged */
#define RECORD_COUNT 3
#define OLD 0
#define NEW 1

mtype = { SINGLE, JOINT, COPIES_SENT, STATE_SENT, REPLACED, OPEN, REVOKED, CLOSED };

/* The store. */
mtype phase = OPEN;
bit named_set, copied_set;
byte stored_end, recovered_end;

/* The replicas. */
byte first_record[2], end_record[2];
bit is_sealed[2];

/* The owner. It has sent all records to the old set. */
mtype status = SINGLE;
byte acknowledged_end, drain_end;
bit is_round_pending, is_round_stale, is_asked[2], has_answered[2];

#define IS_SENT (status == COPIES_SENT || status == STATE_SENT)
#define NEEDS_OLD(is_omitted) (status != REPLACED && !(is_omitted && IS_SENT))
#define NEEDS_NEW(is_omitted) (status == REPLACED || status != SINGLE && !is_omitted)
#define IS_COMMITTED ((!NEEDS_OLD(NEW_SET_ACKNOWLEDGES_ALONE) || end_record[OLD] > acknowledged_end) && \
  (!NEEDS_NEW(OLD_SET_ACKNOWLEDGES_ALONE) || end_record[NEW] > acknowledged_end))
/* A set that has joined after the start of a round is not asked. */
#define IS_CONFIRMED ((!NEEDS_OLD(NEW_SET_CONFIRMS_ALONE) || has_answered[OLD]) && \
  (!NEEDS_NEW(OLD_SET_CONFIRMS_ALONE) || has_answered[NEW] || !is_asked[NEW]))

active [2] proctype run_replica() {
end: do
  :: d_step { !is_sealed[_pid] && (_pid == OLD || status != SINGLE) && end_record[_pid] < RECORD_COUNT -> end_record[_pid]++ }
  :: d_step { !is_sealed[_pid] && is_asked[_pid] -> has_answered[_pid] = 1 }
  od
}

active proctype run_owner() {
end: do
  :: d_step { IS_COMMITTED || stored_end > acknowledged_end ->
       acknowledged_end++;
       assert(phase != CLOSED || acknowledged_end <= recovered_end) }
  :: d_step { phase != CLOSED && stored_end < RECORD_COUNT -> stored_end++ }

  :: d_step { !is_round_pending ->
       is_round_pending = 1; is_round_stale = (phase == CLOSED);
       is_asked[OLD] = (status != REPLACED); is_asked[NEW] = (status != SINGLE);
       has_answered[OLD] = 0; has_answered[NEW] = 0 }
  :: d_step { is_round_pending && IS_CONFIRMED -> assert(!is_round_stale); is_round_pending = 0 }

  :: d_step { status == SINGLE ->
       status = JOINT; drain_end = acknowledged_end;
       first_record[NEW] = (SENT_RECORDS_SKIPPED -> RECORD_COUNT : acknowledged_end);
       end_record[NEW] = first_record[NEW] }
  :: d_step { status == JOINT && (stored_end >= drain_end || COPIED_WITHOUT_DRAIN) -> status = COPIES_SENT }
  :: d_step { status == COPIES_SENT && phase == OPEN -> copied_set = NEW }
  :: d_step { status == COPIES_SENT && copied_set == NEW -> status = STATE_SENT }
  :: d_step { status == STATE_SENT && phase == OPEN -> named_set = NEW }
  :: d_step { status == STATE_SENT && named_set == NEW -> status = REPLACED }
  od
}

active proctype take_over() {
  bit set;
  phase = REVOKED;
  if
  :: set = named_set
  :: set = copied_set
  fi;
  is_sealed[set] = 1;
  d_step {
    phase = CLOSED;
    recovered_end = (first_record[set] <= stored_end && end_record[set] > stored_end -> end_record[set] : stored_end);
    assert(acknowledged_end <= recovered_end)
  }
}
