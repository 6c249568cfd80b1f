/* Takeover without the lease wait. One volume passes from server 0 to server 1, and on to server 2.
 *
 * These are the rules of format version 3, which apply until version 4 is active. An upgraded server follows the subset
 * without exclusive attachments. `peer-confirmations.pml` has the rules that replace the waits for a lease.
 *
 * Any log may be closed at any time, so no rule depends on the evidence that its server has exited.
 * The server keeps its lease and its grants until they expire, and is never told. Timers count ticks,
 * without clock drift, and start at the close, since a server that always renews can do the most.
 * Writes are numbered, and a server's content is the number of its last write.
 * An owner's manifest CAS is sent, applied and confirmed in separate steps. A taker's read of the
 * manifest and its CAS are one step, since a lost CAS starts again. Server 0 has a replica set, whose
 * heartbeats can replace a read of its log state; `stopped-clocks.pml` has the steps of such a round. A paused
 * volume may resume until its CAS is sent. The sealing of entries, several volumes and liveness are not modelled.
 *
 * scripts/check-models requires that the model has no error, and that each variant has one.
 *
 * Variant NO_REMAINING_LEASE:       a closed log does not record the rest of the store lease
 * Variant NO_REMAINING_GRANT:       a closed log does not record the rest of the peers' grants
 * Variant UNATTACHED_TAKEN_EARLY:   a volume without an attachment is acquired without the wait
 * Variant SHARED_TAKEN_EARLY:       an attached volume with plain readers is acquired without the wait
 * Variant READER_NOT_RECORDED:      a plain session opens although the attachment is exclusive
 * Variant PENDING_CAS_IGNORED:      an attachment counts as exclusive only once that CAS is confirmed
 * Variant EXCLUSIVE_WITH_READER:    a checkpoint marks the attachment exclusive despite a plain session
 * Variant LINK_UNDER_LEASE:         a gateway's link opens without a read of the log state
 * Variant ONE_MEMBER_CONFIRMS:      the heartbeat of one member replaces that read
 * Variant CLOSED_WITHOUT_SEAL:      a log with a set is closed although no member is sealed
 * Variant RESUMED_AFTER_RELEASE:    a volume resumes in a store outage although its release has been sent
 * Variant REPLY_UNDER_LEASE:        a refusal, an unchanged snapshot or a read error needs no confirmation
 * Variant RELEASE_UNDER_LEASE:      the lease proves that a superseded release was applied
 * Variant REPAIR_UNDER_LEASE:       the lease proves that a damaged manifest was the server's own
 * Variant NO_REPLAY_WAIT:           plain sessions read before the gateway has replayed
 * Variant DETACH_WITHOUT_WAIT:      an attachment ends while an earlier owner has a lease
 * Variant EARLIER_LEASE_FORGOTTEN:  an acquisition drops the lease of the owner before the last */
#define SERVER_COUNT 3
#define NONE SERVER_COUNT
#ifndef MAX_WRITE_COUNT
#define MAX_WRITE_COUNT 1
#endif
#define MAX(a,b) ((a) > (b) -> (a) : (b))
#define DECREMENT(timer) timer = (timer > 0 -> timer - 1 : 0)

mtype = { IDLE, SENT, APPLIED, OPENING, CONFIRMED, OPEN, CHECKPOINT, DETACH, RELEASE };

/* The stored manifest. */
byte owner, earlier_lease;
bit is_attached = 1, is_exclusive = 1, is_replay_pending;
/* The last write that a client saw acknowledged, and the last one that a takeover recovers. */
byte acknowledged, stored;
/* The gateway has at most one link. */
byte link_server;
mtype link_status = IDLE;
/* Two members of the set of server 0. By symmetry the close seals the second; an earlier seal only refuses more. */
bit is_member_sealed[2];
/* The next server to acquire the volume, and its wait since it read the owner's closed log. */
byte taker = 1, taker_timer;
bit has_taker_read_log;

typedef Server {
  bit is_log_closed; byte remaining_lease;
  byte lease_timer, grant_timer, earlier_lease_timer;
  /* The server's own view of the volume. */
  bit is_serving, sees_attached, sees_exclusive, awaits_replay; byte applied;
  mtype reader_status = IDLE;
  mtype cas_status = IDLE; mtype cas_kind; bit is_cas_exclusive
};
Server servers[SERVER_COUNT];

#define SELF servers[_pid]
#define MAY_REPLY (SELF.is_serving && (SELF.lease_timer > 0 || SELF.grant_timer > 0))
#define MAY_BE_EXCLUSIVE (SELF.sees_exclusive || SELF.is_cas_exclusive && !PENDING_CAS_IGNORED)
#define HAS_SEALED_MEMBER (is_member_sealed[0] || is_member_sealed[1])
#define IS_CONFIRMED_BY_SET (_pid == 0 && !(ONE_MEMBER_CONFIRMS -> is_member_sealed[0] : HAS_SEALED_MEMBER))
#define IS_CONFIRMED (MAY_REPLY && (!MAY_BE_EXCLUSIVE || !SELF.is_log_closed || IS_CONFIRMED_BY_SET))
#define IS_PAUSED (SELF.cas_status != IDLE && SELF.cas_kind != CHECKPOINT && !(RESUMED_AFTER_RELEASE && SELF.cas_kind == RELEASE))
#define MAY_SEND_CAS (SELF.is_serving && SELF.lease_timer > 0 && SELF.cas_status == IDLE)
#define HAS_LINK(status) (link_server == _pid && link_status == status && SELF.sees_attached && !IS_PAUSED)

#define MAY_CLOSE_LOG (SELF.is_serving && !SELF.is_log_closed && _pid < SERVER_COUNT - 1)

inline close_log(lease_ticks, grant_ticks) {
  is_member_sealed[1] = is_member_sealed[1] || _pid == 0 && !CLOSED_WITHOUT_SEAL;
  SELF.is_log_closed = 1; SELF.lease_timer = lease_ticks; SELF.grant_timer = grant_ticks;
  SELF.remaining_lease = MAX((NO_REMAINING_LEASE -> 0 : lease_ticks), (NO_REMAINING_GRANT -> 0 : grant_ticks))
}

inline send_cas(kind) {
  SELF.cas_status = SENT; SELF.cas_kind = kind;
  SELF.is_cas_exclusive = kind == CHECKPOINT && SELF.sees_attached && (SELF.reader_status == IDLE || EXCLUSIVE_WITH_READER)
}

inline finish_cas() { SELF.cas_status = IDLE; SELF.cas_kind = 0; SELF.is_cas_exclusive = 0 }

/* State reduction: nothing reads the view of a server that can never reply again. */
inline stop_serving(s) {
  servers[s].is_serving = 0; servers[s].sees_attached = 0; servers[s].sees_exclusive = 0;
  servers[s].awaits_replay = 0; servers[s].applied = 0; servers[s].reader_status = IDLE;
  servers[s].lease_timer = 0; servers[s].grant_timer = 0; servers[s].earlier_lease_timer = 0;
  servers[s].cas_status = IDLE; servers[s].cas_kind = 0; servers[s].is_cas_exclusive = 0
}

active [SERVER_COUNT] proctype server() {
end: do
  /* Another server closes the log. The first server may have a longer lease than the second. */
  :: d_step { MAY_CLOSE_LOG -> close_log(1, 0) }
  :: d_step { MAY_CLOSE_LOG && _pid == 0 -> close_log(2, 0) }
  :: d_step { MAY_CLOSE_LOG && _pid == 0 -> close_log(0, 1) }

  /* The gateway leaves its link for any server, which reads its log state and then accepts the replay. */
  :: d_step { SELF.is_serving -> link_server = _pid; link_status = OPENING }
  :: d_step { HAS_LINK(OPENING) && (IS_CONFIRMED || LINK_UNDER_LEASE && MAY_REPLY) -> link_status = CONFIRMED }
  :: d_step { HAS_LINK(CONFIRMED) && MAY_REPLY -> link_status = OPEN; SELF.applied = acknowledged; SELF.awaits_replay = 0 }
  :: d_step { HAS_LINK(OPEN) && MAY_REPLY && acknowledged < MAX_WRITE_COUNT ->
       assert(is_attached); acknowledged++; SELF.applied = acknowledged }
  :: d_step { HAS_LINK(OPEN) && MAY_REPLY -> assert(SELF.applied == acknowledged) }
  :: d_step { SELF.is_serving && !SELF.is_log_closed && !IS_PAUSED -> stored = SELF.applied }

  /* A plain session is counted first, and opens once the manifest is known not to be exclusive. */
  :: d_step { SELF.is_serving && !IS_PAUSED && SELF.reader_status == IDLE -> SELF.reader_status = OPENING }
  :: d_step { SELF.reader_status == OPENING && (!MAY_BE_EXCLUSIVE || READER_NOT_RECORDED) -> SELF.reader_status = OPEN }
  :: d_step { SELF.reader_status == OPEN -> SELF.reader_status = IDLE }
  :: d_step { SELF.reader_status == OPEN && MAY_REPLY && !IS_PAUSED && (!SELF.awaits_replay || NO_REPLAY_WAIT) ->
       assert(SELF.applied == acknowledged) }
  :: d_step { SELF.reader_status == OPEN && MAY_REPLY && !IS_PAUSED && !SELF.sees_attached && !SELF.is_log_closed &&
       acknowledged < MAX_WRITE_COUNT -> acknowledged++; SELF.applied = acknowledged; stored = acknowledged }

  /* A reply that rests on the server's view and writes nothing, and the repair of a damaged manifest. */
  :: d_step { !IS_PAUSED && (IS_CONFIRMED || REPLY_UNDER_LEASE && MAY_REPLY) -> assert(owner == _pid) }
  :: d_step { MAY_SEND_CAS && (IS_CONFIRMED || REPAIR_UNDER_LEASE) -> assert(owner == _pid) }

  :: d_step { MAY_SEND_CAS -> send_cas(CHECKPOINT) }
  :: d_step { MAY_SEND_CAS && _pid < SERVER_COUNT - 1 -> send_cas(RELEASE) }
  :: d_step { MAY_SEND_CAS && SELF.sees_attached && (SELF.earlier_lease_timer == 0 || DETACH_WITHOUT_WAIT) -> send_cas(DETACH) }
  :: d_step { SELF.cas_status == SENT && owner == _pid -> SELF.cas_status = APPLIED;
       stored = SELF.applied; is_exclusive = SELF.is_cas_exclusive; is_replay_pending = SELF.awaits_replay;
       earlier_lease = (SELF.earlier_lease_timer == 0 -> 0 : earlier_lease);
       if /* A forced detach gives up the writes that only the gateway has. */
          :: SELF.cas_kind == DETACH -> is_attached = 0; is_replay_pending = 0; acknowledged = stored
          :: SELF.cas_kind == RELEASE -> owner = NONE; has_taker_read_log = 0; taker_timer = 0
          :: else fi }
  :: d_step { SELF.cas_status == APPLIED && SELF.cas_kind != RELEASE -> SELF.sees_exclusive = SELF.is_cas_exclusive;
       if :: SELF.cas_kind == DETACH -> SELF.sees_attached = 0; SELF.awaits_replay = 0; SELF.reader_status = IDLE
          :: else fi;
       finish_cas() }
  /* The server finds a newer manifest than its release, and concludes that no write was lost. */
  :: d_step { SELF.cas_kind == RELEASE && owner != _pid && (IS_CONFIRMED || RELEASE_UNDER_LEASE && MAY_REPLY) ->
       assert(SELF.cas_status == APPLIED); stop_serving(_pid) }
  :: d_step { SELF.is_serving && SELF.is_log_closed && !MAY_REPLY && owner != _pid -> stop_serving(_pid) }
  od
}

#define MAY_SKIP_WAIT (is_attached -> is_exclusive || SHARED_TAKEN_EARLY : UNATTACHED_TAKEN_EARLY)
#define TAKER servers[taker]

inline advance_timers(s) {
  if :: servers[s].is_log_closed -> DECREMENT(servers[s].lease_timer) :: else fi;
  DECREMENT(servers[s].grant_timer); DECREMENT(servers[s].earlier_lease_timer);
  if :: servers[s].is_log_closed && servers[s].lease_timer == 0 && servers[s].grant_timer == 0 && owner != s -> stop_serving(s)
     :: else fi
}

active proctype environment() {
  d_step { servers[0].is_serving = 1; servers[0].lease_timer = 1; servers[0].sees_attached = 1; servers[0].sees_exclusive = 1 };
end: do
  :: d_step { DECREMENT(taker_timer); advance_timers(0); advance_timers(1); advance_timers(2) }
  :: d_step { taker < SERVER_COUNT && owner != NONE && servers[owner].is_log_closed && !has_taker_read_log ->
       has_taker_read_log = 1; taker_timer = servers[owner].remaining_lease; servers[owner].remaining_lease = 0 }
  :: d_step { taker < SERVER_COUNT && (owner == NONE || has_taker_read_log && (taker_timer == 0 || MAY_SKIP_WAIT)) ->
       earlier_lease = MAX(taker_timer, (EARLIER_LEASE_FORGOTTEN -> 0 : earlier_lease));
       is_replay_pending = is_replay_pending || is_attached && owner != NONE;
       TAKER.is_serving = 1; TAKER.sees_attached = is_attached; TAKER.lease_timer = 1; is_exclusive = 0;
       TAKER.awaits_replay = is_replay_pending; TAKER.applied = stored; TAKER.earlier_lease_timer = earlier_lease;
       owner = taker; taker++; has_taker_read_log = 0; taker_timer = 0 }
  od
}
