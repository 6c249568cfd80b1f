/* An incoming gateway takes the attachment over from a running source gateway, while the owner can
 * be replaced, and a replaced owner keeps running. Any process may stop at any step, and a resume
 * continues it, so a crash is a process that takes no further step.
 *
 * Writes are numbered, and a content is the number of its last write. The model asserts that:
 * - the incoming gateway starts with every write that the source has acknowledged, and with no other;
 * - the source has no write acknowledged after the handover;
 * - each read of the incoming gateway has every write that was acknowledged before it;
 * - the source keeps its attachment unless the incoming gateway has received a write;
 * - a write that its client has abandoned never follows a later write of the source;
 * - nor does a write that is never withdrawn: that of a kernel device, of an open connection, or one
 *   before a DISC; and
 * - without a write, the gateway takes over only if it has had a client, and no other gateway waits.
 *
 * scripts/check-models requires that the model has no error, and that each variant has one.
 *
 * Variant NO_REPLAY_WAIT:       the handover does not wait for the source's replay
 * Variant NO_FLUSH:             the handover commits while applied writes are not durable
 * Variant NO_PAUSE:             the owner applies the source's writes during the commit
 * Variant UNCONDITIONAL_COMMIT: a replaced owner can commit the handover
 * Variant READ_BEFORE_REPLAY:   the incoming gateway's reads do not wait for the replay
 * Variant UNCONFIRMED_READ:     a replaced owner answers the incoming gateway's reads
 * Variant IGNORE_UNCLEAN_END:   the incoming gateway follows an attachment that was forced to end
 * Variant IGNORE_OTHER_WRITER:  it follows a clean detach although another client has written since
 * Variant TAKE_OVER_AT_START:   it takes over without a write, so a cancelled migration fails
 * Variant RETAIN_EARLY_WRITE:   it keeps a write whose client closes before the handover
 * Variant NO_SECOND_CHECK:      it checks the write's connection only before its call
 * Variant NO_CLIENT_CHECK:      it follows the source's detach without a client
 * Variant IGNORE_OTHER_GATEWAY: it follows the source's detach although another gateway waits too
 * Variant NO_IDLE_REPORT:       a replaying source does not report the time of its last write
 * Variant NO_STORED_IDLE_TIME:  the manifest does not have that time
 * Variant INHERITED_TOLERANCE:  an owner tolerates an error in a time that it has not measured itself
 * Variant MINIMUM_IN_REPLAY:    a report cannot raise that time, although the replay has later writes
 * Variant LATE_ARRIVAL:         a device's write counts as arrived when the gateway reads it
 * Variant ARRIVAL_FROM_AGE:     the arrival follows from an age in the call, which omits its transit
 * Variant TRUST_OLD_FORWARDER:  an owner that has seen the call accepts a copy without its trigger
 * Variant DETACH_BEFORE_READ:   it follows the source's detach while a write may wait unread */
#define OWNER_COUNT 3
#define MAX_WRITES 2

mtype = { SOURCE, INCOMING, DETACHED, FORCED };

/* The store. `owner` indexes the arrays below, and its change seals the earlier owner's log. */
mtype attachment = SOURCE;
byte owner, durable;
bit has_other_write;

/* Each owner's memory. */
mtype known_attachment[OWNER_COUNT] = SOURCE;
byte applied[OWNER_COUNT];
bit is_replay_pending[OWNER_COUNT], is_paused[OWNER_COUNT];

byte source_link, acknowledged;
/* The incoming gateway's client. A kill of that gateway also closes the connection. */
bit has_had_client, has_incoming_write, is_closed;
/* The source has had a write acknowledged since the client abandoned its own. */
bit is_write_obsolete;
/* A call that has been sent can apply at any later time. */
bit is_write_call_sent, is_detach_call_sent;
bit has_other_gateway;
/* A write that is never withdrawn, and can wait unread for any time. The model omits clocks: each
 * `knows` is a time of the source's last write that is later than the arrival in the call. */
bit has_device_write, is_device_write_read, is_device_write_obsolete;
bit source_knows, manifest_knows, measured_knows[OWNER_COUNT], inherited_knows[OWNER_COUNT];
/* The source's last write has followed that arrival by less than any tolerance. */
bit is_source_write_close;
/* A forwarder of format version 4 drops the trigger. The model omits such a copy that is the first to
 * reach an owner, which is a known issue. */
bit has_seen_trigger[OWNER_COUNT];

#define owner_knows(server) \
  (measured_knows[server] || inherited_knows[server] && !(INHERITED_TOLERANCE && is_source_write_close))

#define is_serving(server) (known_attachment[server] == SOURCE && (!is_paused[server] || NO_PAUSE))

/* Each report is an upper bound for the writes that the source has received before it. */
inline report_write_time() {
  inherited_knows[source_link] = source_knows && !NO_IDLE_REPORT &&
    (inherited_knows[source_link] || is_replay_pending[source_link] && !MINIMUM_IN_REPLAY)
}

active proctype source() {
end: do
  /* An acknowledgement needs no proof of ownership, so a replaced owner can send it. */
  :: atomic {
    is_serving(source_link) && applied[source_link] < MAX_WRITES ->
    applied[source_link]++;
    if :: applied[source_link] > acknowledged -> acknowledged = applied[source_link] :: else fi;
    is_write_obsolete = is_closed;
    is_device_write_obsolete = has_device_write;
    source_knows = (LATE_ARRIVAL -> is_device_write_read : has_device_write);
    if :: is_source_write_close = source_knows :: is_source_write_close = 0 fi;
    /* A write is part of a replay only if it precedes its link, which starts with a report. */
    if
    :: is_replay_pending[source_link] -> report_write_time()
    :: else -> measured_knows[source_link] = source_knows
    fi;
    assert(attachment != INCOMING)
  }
  :: atomic { source_link != owner && attachment == SOURCE -> source_link = owner }
  :: atomic {
    is_replay_pending[source_link] && applied[source_link] >= acknowledged ->
    report_write_time();
    is_replay_pending[source_link] = 0
  }
  :: atomic { attachment == SOURCE -> report_write_time() }
  :: atomic {
    source_link == owner && is_serving(owner) && !is_paused[owner] && !is_replay_pending[owner] ->
    durable = applied[owner]; attachment = DETACHED; known_attachment[owner] = DETACHED;
    manifest_knows = (measured_knows[owner] || inherited_knows[owner]) && !NO_STORED_IDLE_TIME
  }
  od
}

active proctype cluster() {
end: do
  :: atomic { durable < applied[owner] -> durable++ }
  :: atomic {
    owner < OWNER_COUNT - 1 -> owner++;
    applied[owner] = durable; known_attachment[owner] = attachment; inherited_knows[owner] = manifest_knows;
    is_replay_pending[owner] = attachment == SOURCE
  }
  :: atomic {
    attachment == SOURCE && !is_paused[owner] ->
    attachment = FORCED; known_attachment[owner] = FORCED; is_replay_pending[owner] = 0
  }
  :: atomic { attachment == DETACHED && !is_paused[owner] -> has_other_write = 1 }
  od
}

active proctype incoming_reader() {
  byte server, expected, content;
end: do
  :: atomic { select (server : 0 .. owner); expected = acknowledged }
end_lookup:
     atomic {
       is_serving(server) && (!is_replay_pending[server] || READ_BEFORE_REPLAY) ->
       content = applied[server]
     }
     atomic {
       if :: server == owner || UNCONFIRMED_READ -> assert(content >= expected) :: else fi;
       server = 0; expected = 0; content = 0
     }
  od
}

active proctype incoming_writer() {
end: do
  :: atomic { attachment == SOURCE -> has_other_gateway = 1 }
  :: atomic { !is_closed -> has_had_client = 1 }
  :: atomic { has_had_client && !is_closed && !has_device_write -> has_incoming_write = 1 }
  :: atomic { has_had_client && !has_device_write -> is_closed = 1 }
  :: atomic { !has_had_client -> has_had_client = 1; has_device_write = 1 }
  :: atomic { has_device_write -> is_device_write_read = 1 }
  :: atomic { is_device_write_read -> has_seen_trigger[owner] = 1 }
  :: atomic {
    has_incoming_write && (!is_closed || RETAIN_EARLY_WRITE) || TAKE_OVER_AT_START ->
    is_write_call_sent = 1
  }
  :: atomic {
    attachment != SOURCE && (DETACH_BEFORE_READ -> !is_device_write_read : !has_device_write) &&
    (has_had_client && !is_closed || NO_CLIENT_CHECK) ->
    is_detach_call_sent = 1
  }
  /* The write gets its number. */
  :: atomic {
    attachment == INCOMING && has_incoming_write &&
    (!is_closed || RETAIN_EARLY_WRITE || NO_SECOND_CHECK && is_write_call_sent) ->
    assert(!is_write_obsolete)
  }
  od
}

/* Each owner can receive a copy of the call, at any later time. */
active [OWNER_COUNT] proctype handover() {
  byte server = _pid - 4;
end_call:
  atomic {
    server <= owner &&
    (is_write_call_sent || is_device_write_read && (!owner_knows(server) || ARRIVAL_FROM_AGE) ||
     has_seen_trigger[server] && TRUST_OLD_FORWARDER ||
     is_detach_call_sent && known_attachment[server] != SOURCE &&
       (!has_other_gateway || IGNORE_OTHER_GATEWAY)) &&
    (known_attachment[server] == SOURCE && (!is_replay_pending[server] || NO_REPLAY_WAIT) &&
       (applied[server] <= durable || NO_FLUSH) ||
     known_attachment[server] == DETACHED && (!has_other_write || IGNORE_OTHER_WRITER) ||
     known_attachment[server] == FORCED && IGNORE_UNCLEAN_END) ->
    is_paused[server] = 1
  }
end_commit:
  atomic {
    server == owner || UNCONDITIONAL_COMMIT ->
    assert(durable >= acknowledged && !has_other_write);
    assert(!is_device_write_obsolete);
    assert(has_incoming_write || has_device_write || attachment != SOURCE && has_had_client && !has_other_gateway);
    attachment = INCOMING; known_attachment[server] = INCOMING; is_paused[server] = 0
  }
}
