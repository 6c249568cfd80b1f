/* Replies of an owner whose clock may stop. One volume passes from that owner to a taker.
 *
 * The model has no time. Every lease and grant looks valid to its holder for ever, and no taker waits for
 * one, which covers any stop of the clocks of the owner, its peers and its gateway. Any process may also
 * stall for any time. Confirmations are numbered rounds, each of which all earlier requests share. Their
 * requests and responses are separate steps. A takeover needs only the store and, if the log state names
 * a replica set, the seal of one member. The set may be removed once.
 * Entries, damage, restarted members and liveness are not modelled.
 *
 * scripts/check-models requires that the model has no error, and that each variant has one.
 *
 * Variant REPLY_UNDER_LEASE:      the lease or the grants suffice for a reply
 * Variant RUNNING_READ_SHARED:    a request shares a read of the log state that was sent before it
 * Variant EARLIER_GRANT_SHARED:   a request shares a heartbeat that was sent before it
 * Variant CONFIRMED_BEFORE_LOOKUP: a read requests its confirmation before it looks its blocks up
 * Variant ONE_PEER_CONFIRMS:      the grant of one peer is a confirmation
 * Variant OWN_SEAL_IGNORED:       the seal of the owner's replica does not fence it
 * Variant PEERS_WITHOUT_SET:      peers confirm although the log state does not name them */
#define PEER_COUNT 2
#define MAX_REQUEST_COUNT 2

/* The store, and the replicas of the peers. */
bit is_log_open = 1, is_set_named = 1;
bit is_sealed[PEER_COUNT];
/* From here on the taker may save writes, which the old owner lacks. */
bit is_taken_over;

/* The old owner. */
bit is_fenced, is_set_active = 1, has_fenced_write;
byte requested_read, sent_read, confirmed_read;
byte requested_heartbeat, sent_heartbeat, granted_heartbeat[PEER_COUNT], confirmed_heartbeat;

/* A read. Any other reply that no commit proves has the same steps, without the lookup. */
active proctype serve_requests() {
  byte request_count, read_round, heartbeat_round;
  bit is_after_takeover, shows_fenced_write;
end:
  do
  :: request_count < MAX_REQUEST_COUNT ->
    atomic { request_count++; is_after_takeover = is_taken_over };
    shows_fenced_write = has_fenced_write;
    atomic {
      read_round = (RUNNING_READ_SHARED && sent_read > confirmed_read -> sent_read : sent_read + 1);
      heartbeat_round =
        (EARLIER_GRANT_SHARED && sent_heartbeat > confirmed_heartbeat -> sent_heartbeat : sent_heartbeat + 1);
      requested_read = read_round;
      requested_heartbeat = heartbeat_round
    };
    shows_fenced_write = (CONFIRMED_BEFORE_LOOKUP -> has_fenced_write : shows_fenced_write);
end_unconfirmed:
    REPLY_UNDER_LEASE || confirmed_read >= read_round || confirmed_heartbeat >= heartbeat_round;
    if
    :: is_fenced -> break
    :: else -> assert(!is_after_takeover && !shows_fenced_write)
    fi
  od
}

/* A write that the old owner applies after the takeover is never committed. */
active proctype apply_write() {
  has_fenced_write = is_taken_over
}

/* A GET of the log state, or a renewal's CAS. */
active proctype read_log_state() {
  bit was_open;
end:
  do
  :: atomic { requested_read > sent_read -> sent_read++ };
    was_open = is_log_open;
    if
    :: was_open -> confirmed_read = sent_read
    :: else -> is_fenced = 1
    fi
  od
}

#define HAS_GRANTED(peer) (granted_heartbeat[peer] == sent_heartbeat)

active proctype exchange_heartbeats() {
end:
  do
  :: atomic { requested_heartbeat > sent_heartbeat -> sent_heartbeat++ }
  :: atomic {
      (is_set_active || PEERS_WITHOUT_SET) && confirmed_heartbeat < sent_heartbeat &&
      (ONE_PEER_CONFIRMS -> HAS_GRANTED(0) || HAS_GRANTED(1) : HAS_GRANTED(0) && HAS_GRANTED(1)) ->
      confirmed_heartbeat = sent_heartbeat
    }
  od
}

proctype grant_heartbeats(byte peer) {
  byte heartbeat;
end:
  do
  :: atomic { heartbeat < sent_heartbeat && !is_sealed[peer] -> heartbeat = sent_heartbeat };
    granted_heartbeat[peer] = heartbeat
  od
}

/* Afterwards the volume is like one of the `store` class. */
active proctype remove_set() {
  is_set_active = 0;
end:
  atomic { is_log_open -> is_set_named = 0 }
}

active proctype take_over() {
  is_log_open = 0;
  if
  :: is_set_named -> is_sealed[0] = 1
  :: is_set_named -> is_sealed[1] = 1
  :: is_set_named -> is_fenced = is_fenced || !OWN_SEAL_IGNORED
  :: else
  fi;
  is_taken_over = 1
}

init {
  atomic { run grant_heartbeats(0); run grant_heartbeats(1) }
}
