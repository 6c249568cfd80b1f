/* Replies of a `store` volume that the owner's peers confirm. The volume passes from that owner to a taker.
 *
 * The model has no time, so any process may stall for ever, and the log may be closed at any step. The owner's
 * CASes are sent, applied and confirmed in separate steps. It may change the mark and the attachment any number
 * of times, and its set once. Either set may have peers, or only the owner. The first may also be absent, as
 * before the activation of format version 4. Until then, a server of version 3 may acquire the volume, and ignores
 * the mark. A taker whose log state is damaged reads the set's copy, which the owner stores first.
 * A gateway's `Open` and `FinishReplay` may arrive after it has left their link.
 * A hit in a gateway's cache has the same steps as its read. The taker stands for all later owners.
 * One request is pending at a time; `stopped-clocks.pml` has the shared rounds. Entries, damaged manifests,
 * false declarations, clones of a running process and liveness are not modelled.
 *
 * scripts/check-models requires that the model has no error, and that each variant has one.
 *
 * Variant SLOWEST_PEER_IGNORED:     a reply needs one answer fewer, and the fence is unchanged
 * Variant EARLIER_ANSWER_COUNTS:    an answer from before the request confirms it
 * Variant REFUSAL_FENCES:           a refused connection, or another process at a member's address, counts as its fence
 * Variant RESTARTED_PEER_ANSWERS:   a restarted peer resumes the stream of its previous process
 * Variant RETIRED_SET_CONFIRMS:     the old set confirms while the CAS that replaces it is unresolved
 * Variant SET_READ_BEFORE_SEALING:  the taker fences the set of a log state that is still `Open`
 * Variant MARK_NOT_AWAITED:         peers confirm before the CAS that marks the manifest is confirmed
 * Variant PENDING_UNMARK_IGNORED:   peers confirm while the CAS that removes the mark is unresolved
 * Variant PENDING_ATTACH_IGNORED:   peers confirm while a CAS that changes the attachment is unresolved
 * Variant READER_USES_PEERS:        peers confirm a plain reader of an attached volume
 * Variant LINK_USES_PEERS:          peers confirm a new link
 * Variant OPEN_REMOVES_MARK:        the gateway's `Open` shows that it has left the old owner
 * Variant ONLY_WRITERS_WAIT:        an unattached volume is acquired and read before the fence
 * Variant FORCE_REMOVES_MARK:       a forced end of the attachment needs no fence
 * Variant GATEWAY_UNCONFIRMED:      the owner answers its gateway's reads without a confirmation
 * Variant CACHE_UNCONFIRMED:        the gateway answers from its cache without a confirmation
 * Variant SOLE_OWNER_CONFIRMS_PLAIN: an owner without peers confirms the requests of plain connections
 * Variant ABSENT_SET_CONFIRMS:      an owner whose log state names no set confirms its gateway's requests
 * Variant SOLE_OWNER_NOT_FENCED:    a forced end of the attachment needs no fence of an owner without peers
 * Variant COPY_STORED_IN_USE:       the old set confirms while the copy names the new one
 * Variant MARKED_BEFORE_ACTIVATION: the owner marks the manifest while servers of version 3 run */
#ifndef PEER_COUNT
#define PEER_COUNT 2
#endif
#ifndef ANSWER_COUNT
#define ANSWER_COUNT PEER_COUNT
#endif
#define COUNT_BITS(mask) (((mask) & 1) + ((mask) >> 1 & 1) + ((mask) >> 2 & 1))
#define NO_SET 2

mtype = { UNATTACHED, GATEWAY, OTHER_GATEWAY, IDLE, SENT, APPLIED, DONE,
          NO_LINK, OLD_OPENING, OLD_LINK, NEW_OPENING, NEW_LINK, OPEN_LINK, GATEWAY_READ, PLAIN_READ, PLAIN_WRITE,
          ABSENT, OWNER_ONLY, WITH_PEERS };

/* The store. `is_marked` means that the manifest's `confirming_log` is the old owner's log. */
bit is_log_open = 1, named_set, copied_set, is_acquired, is_marked, is_format_active;
mtype attachment = UNATTACHED;

/* For each set, its members, and a mask of the peers that answer no heartbeat. */
mtype set_kind[3] = ABSENT;
byte stopped_peers[2];

/* The old owner. */
bit is_owner_stopped, sees_mark, next_mark;
byte active_set;
mtype seen_attachment = UNATTACHED, next_attachment = UNATTACHED, manifest_cas = IDLE, set_cas = IDLE;

/* Its pending request. `is_stale` means that a successful reply would break a promise. */
mtype request = IDLE;
bit may_use_peers, is_store_confirmed, is_stale;
byte answered_peers;

/* The gateway of the attachment `GATEWAY`. Each attachment identifier is used once. */
mtype link = NO_LINK;
bit was_gateway_attached, is_open_in_flight, is_finish_in_flight;

/* The taker. */
bit has_read_set, taker_set, knows_owner_stopped;
byte fenced_peers;

/* The history: writes that the old owner, the gateway's cache or the taker lacks. */
bit has_taker_write, has_foreign_write, has_orphaned_write;

#define IS_SET_FENCED (has_read_set && set_kind[taker_set] == ABSENT || knows_owner_stopped || \
  COUNT_BITS(fenced_peers) > PEER_COUNT - ANSWER_COUNT)
#define HAS_NO_PEERS (has_read_set && set_kind[taker_set] == OWNER_ONLY)
#define IS_MARK_USABLE ((sees_mark || MARK_NOT_AWAITED && next_mark) && (next_mark || PENDING_UNMARK_IGNORED) && \
  (next_attachment == seen_attachment || PENDING_ATTACH_IGNORED))
#define CONFIRMS_ALONE (set_kind[active_set] == OWNER_ONLY || ABSENT_SET_CONFIRMS && set_kind[0] == ABSENT && active_set == 0)
#define HAS_QUORUM (may_use_peers && (CONFIRMS_ALONE && (request == GATEWAY_READ || SOLE_OWNER_CONFIRMS_PLAIN) || \
  set_kind[active_set] == WITH_PEERS && COUNT_BITS(answered_peers) >= ANSWER_COUNT - SLOWEST_PEER_IGNORED))
#define MAY_MARK (is_format_active || MARKED_BEFORE_ACTIVATION)
#define MAY_START (!is_owner_stopped && request == IDLE)
#define MAY_SEND_CAS (!is_owner_stopped && manifest_cas == IDLE)

inline start_request(kind, is_eligible, is_reply_stale) {
  request = kind; may_use_peers = IS_MARK_USABLE && (is_eligible); is_stale = is_reply_stale
}

inline finish_request() {
  request = IDLE; may_use_peers = 0; is_store_confirmed = 0; is_stale = 0;
  answered_peers = (EARLIER_ANSWER_COUNTS -> answered_peers : 0)
}

proctype serve_requests() {
end: do
  :: d_step { MAY_START && seen_attachment == GATEWAY && link == NO_LINK ->
       link = OLD_OPENING; start_request(OPEN_LINK, LINK_USES_PEERS, 0) }
  :: d_step { MAY_START && seen_attachment == GATEWAY && link == OLD_LINK -> start_request(GATEWAY_READ, 1, has_taker_write) }
  :: d_step { MAY_START -> start_request(PLAIN_READ, seen_attachment == UNATTACHED || READER_USES_PEERS, has_taker_write) }
  :: d_step { MAY_START && seen_attachment == UNATTACHED -> start_request(PLAIN_WRITE, 1, is_acquired) }
  :: d_step { request != IDLE && is_log_open -> is_store_confirmed = 1 }
  :: d_step { request != IDLE && !is_owner_stopped &&
       (is_store_confirmed || HAS_QUORUM || GATEWAY_UNCONFIRMED && request == GATEWAY_READ && may_use_peers) ->
       if
       :: request == OPEN_LINK -> link = (link == OLD_OPENING -> OLD_LINK : link)
       :: request == PLAIN_WRITE ->
         has_orphaned_write = has_orphaned_write || is_stale;
         has_foreign_write = has_foreign_write || link == OLD_LINK
       :: else -> assert(!is_stale)
       fi;
       finish_request() }
  :: d_step { request != IDLE -> finish_request() }
  od
}

proctype change_records() {
end: do
  :: d_step { MAY_SEND_CAS -> manifest_cas = SENT; next_mark = !sees_mark && MAY_MARK }
  :: d_step { MAY_SEND_CAS && !was_gateway_attached ->
       manifest_cas = SENT; next_attachment = GATEWAY; next_mark = MAY_MARK; was_gateway_attached = 1 }
  :: d_step { MAY_SEND_CAS -> manifest_cas = SENT; next_attachment = OTHER_GATEWAY }
  :: d_step { MAY_SEND_CAS -> manifest_cas = SENT; next_attachment = UNATTACHED }
  :: d_step { manifest_cas == SENT && !is_acquired -> manifest_cas = APPLIED; is_marked = next_mark; attachment = next_attachment }
  :: d_step { manifest_cas == APPLIED -> manifest_cas = IDLE; sees_mark = next_mark; seen_attachment = next_attachment }

  :: d_step { !copied_set -> copied_set = 1; active_set = (RETIRED_SET_CONFIRMS || COPY_STORED_IN_USE -> 0 : NO_SET) }
  :: d_step { copied_set && set_cas == IDLE -> set_cas = SENT; active_set = (RETIRED_SET_CONFIRMS -> 0 : NO_SET); answered_peers = 0 }
  :: d_step { set_cas == SENT && is_log_open -> set_cas = APPLIED; named_set = 1 }
  :: d_step { set_cas == APPLIED -> set_cas = DONE; active_set = 1; answered_peers = 0 }

  /* The owner exits, or fences itself. */
  :: is_owner_stopped = 1
  od
}

proctype run_peer(byte mask) {
end: do
  :: d_step { request != IDLE && active_set != NO_SET && !(stopped_peers[active_set] & mask) -> answered_peers = answered_peers | mask }
  /* It answers `Fence`, its exit is proven, or it has stopped and is declared lost. */
  :: d_step { has_read_set && set_kind[taker_set] == WITH_PEERS ->
       stopped_peers[taker_set] = stopped_peers[taker_set] | mask; fenced_peers = fenced_peers | mask }
  :: d_step { REFUSAL_FENCES && has_read_set -> fenced_peers = fenced_peers | mask }
  :: d_step { RESTARTED_PEER_ANSWERS -> stopped_peers[taker_set] = stopped_peers[taker_set] & ~mask }
  od
}

proctype run_gateway() {
end: do
  :: link = NO_LINK
  :: d_step { was_gateway_attached && link == NO_LINK -> link = NEW_OPENING; is_open_in_flight = 1 }
  :: d_step { link == NEW_LINK -> is_finish_in_flight = 1 }
  :: d_step { CACHE_UNCONFIRMED && link == OLD_LINK -> assert(!has_foreign_write) }
  od
}

proctype take_over() {
end: do
  :: is_log_open = 0
  :: is_format_active = 1
  /* A server of format version 3. */
  :: d_step { !is_format_active && !is_log_open -> is_acquired = 1; is_marked = 0 }
  :: d_step { !has_read_set && !is_log_open -> has_read_set = 1; taker_set = copied_set }
  :: d_step { !has_read_set && (!is_log_open || SET_READ_BEFORE_SEALING) -> has_read_set = 1; taker_set = named_set }
  :: d_step { has_read_set && is_owner_stopped -> knows_owner_stopped = 1 }
  :: d_step { !is_log_open && (!is_marked || attachment != UNATTACHED || IS_SET_FENCED || HAS_NO_PEERS || ONLY_WRITERS_WAIT) ->
       is_acquired = 1; is_marked = is_marked && (attachment != UNATTACHED || !HAS_NO_PEERS) }

  :: d_step { is_acquired && IS_SET_FENCED -> is_marked = 0 }
  :: d_step { is_acquired && attachment == GATEWAY && is_open_in_flight ->
       is_open_in_flight = 0; link = (link == NEW_OPENING -> NEW_LINK : link); is_marked = is_marked && !OPEN_REMOVES_MARK }
  :: d_step { attachment == GATEWAY && is_finish_in_flight -> is_finish_in_flight = 0; is_marked = 0 }
  :: d_step { attachment == GATEWAY && link == NEW_LINK -> has_taker_write = 1 }
  /* The other gateway finishes its replay, and writes. */
  :: d_step { is_acquired && attachment == OTHER_GATEWAY -> is_marked = 0; has_taker_write = 1 }

  /* A forced attach, detach, restore or delete, or an expiry. */
  :: d_step { is_acquired && attachment != UNATTACHED && (!is_marked || FORCE_REMOVES_MARK || SOLE_OWNER_NOT_FENCED && HAS_NO_PEERS) ->
       attachment = UNATTACHED; is_marked = 0 }
  /* A plain write, and a plain read or a snapshot. */
  :: d_step { is_acquired && attachment == UNATTACHED && !is_marked -> has_taker_write = 1 }
  :: d_step { is_acquired -> assert(!has_orphaned_write) }
  od
}

init {
  byte index;
  atomic {
    if :: set_kind[0] = ABSENT :: set_kind[0] = OWNER_ONLY :: set_kind[0] = WITH_PEERS fi;
    if :: set_kind[1] = OWNER_ONLY :: set_kind[1] = WITH_PEERS fi;
    run serve_requests(); run change_records(); run run_gateway(); run take_over();
    do
    :: index < PEER_COUNT -> run run_peer(1 << index); index++
    :: else -> break
    od
  }
}
