/* When a running server may be replaced. Any takeover is safe, so these rules only protect its
 * unflushed writes and its connections, or keep a useless server from holding its volumes.
 *
 * The owner has one lasting condition, and the store one fault that ends at any tick. A tick is
 * about half a lease. The model asserts that no healthy owner is replaced, and that a useless one is
 * replaced within MAX_TICKS in which the store serves the monitor. Durations are scaled down. A vote
 * of several servers, exits and the sealing are not modelled. An owner that blames its own path only
 * drains: that counts as a replacement here, although it keeps the volumes that it cannot move.
 *
 * scripts/check-models requires that the model has no error, and that each variant has one.
 *
 * Variant NO_LATE_PING:          an overloaded owner must answer a ping at once
 * Variant NO_GATEWAY_VOTE:       an eviction needs a third server
 * Variant SOLE_VOTE_EVICTS:      one of two servers evicts the other without a gateway's vote
 * Variant SHORT_GAP_RESTARTS:    each gap in the monitor's own lease discards its observation
 * Variant REFUSAL_PROVES_WRITES: a refused write shows that the owner's shard accepts writes
 * Variant ONE_PROBE_SUFFICES:    one applied write ends the grace period
 * Variant NO_PATH_CHECK:         an owner that renews its lease keeps its volumes
 * Variant NO_PEER_PROBE:         an owner blames its own path without a peer's success
 * Variant ONE_ROUND_SUFFICES:    one failure of the owner and one success of a peer blame the path */
#define LEASE_TICKS 2
#define GRACE_TICKS 4
#define PROBE_COUNT 3
#define ROUND_COUNT 3
#define MAX_TICKS 12
#define INCREMENT(count, limit) count = (count < limit -> count + 1 : limit)

/* CONGESTED is healthy, but its renewals and pings are late while the store's fault lasts. */
mtype = { HEALTHY, CONGESTED, UNSEEN_BY_MONITOR, PAUSED, UNREACHABLE, CANNOT_WRITE, CANNOT_COMMIT };
/* SLOW affects all shards, LOG_SHARD_* that of the owner's log, and DATA_SHARD_DOWN another. */
mtype = { NO_FAULT, SLOW, LOG_SHARD_DOWN, LOG_SHARD_REFUSES, DATA_SHARD_DOWN };

mtype condition, fault;
byte unrenewed_ticks, gap_ticks, probe_count, round_count, served_ticks;
bit has_lease_gap, has_own_probe_failed, is_replaced;

#define IS_USELESS (condition == PAUSED || condition == UNREACHABLE || condition == CANNOT_WRITE || condition == CANNOT_COMMIT)
#define IS_LOG_SHARD_WRITABLE (fault != LOG_SHARD_DOWN && fault != LOG_SHARD_REFUSES)
#define IS_LATE (condition == CONGESTED && fault != NO_FAULT)
/* DATA_SHARD_DOWN also stands for the load that delays the renewals of a CONGESTED owner, for less than the grace period. */
#define CAN_RENEW (condition != PAUSED && condition != CANNOT_WRITE && IS_LOG_SHARD_WRITABLE && !(IS_LATE && fault == DATA_SHARD_DOWN && gap_ticks < GRACE_TICKS - 1))
#define IS_SILENT (condition == PAUSED || condition == UNREACHABLE || condition == UNSEEN_BY_MONITOR || IS_LATE && NO_LATE_PING)

inline replace_owner() { assert(IS_USELESS); is_replaced = 1 }

inline run_monitor() {
  /* On a slow store, the monitor's lease has a short gap before each renewal. */
  has_lease_gap = fault == SLOW;
  if :: CAN_RENEW -> unrenewed_ticks = 0; gap_ticks = 0; probe_count = 0
     :: else ->
        if :: has_lease_gap && SHORT_GAP_RESTARTS -> unrenewed_ticks = 0 :: else -> INCREMENT(unrenewed_ticks, LEASE_TICKS) fi
  fi;
  if :: unrenewed_ticks == LEASE_TICKS && IS_SILENT -> replace_owner()
     :: unrenewed_ticks == LEASE_TICKS && !IS_SILENT -> INCREMENT(gap_ticks, GRACE_TICKS)
     :: unrenewed_ticks == 0 && CAN_RENEW && IS_SILENT && (condition == UNREACHABLE && !NO_GATEWAY_VOTE || SOLE_VOTE_EVICTS) -> replace_owner()
     :: else fi
}

/* The probes may precede the owner's next renewal. */
inline probe_log_shard() {
  if :: gap_ticks == GRACE_TICKS && (IS_LOG_SHARD_WRITABLE || fault == LOG_SHARD_REFUSES && REFUSAL_PROVES_WRITES) ->
          INCREMENT(probe_count, PROBE_COUNT)
     :: else -> probe_count = 0 fi;
  if :: probe_count >= (ONE_PROBE_SUFFICES -> 1 : PROBE_COUNT) -> replace_owner() :: else fi
}

/* The owner's probe and its peer's alternate, and the store's fault can end between them. */
inline check_path() {
  if :: has_own_probe_failed -> has_own_probe_failed = 0;
          round_count = (fault != DATA_SHARD_DOWN || NO_PEER_PROBE -> round_count + 1 : 0)
     :: else -> has_own_probe_failed = CAN_RENEW && !NO_PATH_CHECK && (condition == CANNOT_COMMIT || fault == DATA_SHARD_DOWN);
          round_count = (has_own_probe_failed -> round_count : 0) fi;
  if :: round_count >= (ONE_ROUND_SUFFICES -> 1 : ROUND_COUNT) -> replace_owner() :: else fi
}

active proctype cluster() {
  if :: condition = HEALTHY :: condition = CONGESTED :: condition = UNSEEN_BY_MONITOR :: condition = PAUSED
     :: condition = UNREACHABLE :: condition = CANNOT_WRITE :: condition = CANNOT_COMMIT fi;
  /* An owner that is silent and renews no lease is replaced by design, whatever the cause. */
  if :: fault = NO_FAULT :: fault = SLOW :: fault = DATA_SHARD_DOWN
     :: condition != UNSEEN_BY_MONITOR -> fault = LOG_SHARD_DOWN
     :: condition != UNSEEN_BY_MONITOR -> fault = LOG_SHARD_REFUSES fi;
  do
  :: is_replaced -> break
  :: !is_replaced -> atomic {
       if :: fault = NO_FAULT :: skip fi;
       probe_log_shard(); run_monitor(); check_path();
       if :: IS_USELESS && (fault == NO_FAULT || fault == SLOW) -> served_ticks++ :: else fi;
       assert(is_replaced || served_ticks < MAX_TICKS) }
  od
}
