/* An entry that is repeated on a secondary shard. Two takers try to end the log there while its writer still runs.
 *
 * The entry has two objects on each shard, and is acknowledged once either pair is confirmed. The writer has no
 * lease, and deletes the secondary pair once the primary one is confirmed. Each request is one step, and any process
 * may stall for any time. A PUT also succeeds if its key has the same bytes, as after a restore. `entry-copies.pml`
 * covers the order of entries, and `secondary-use.pml` when a taker uses the secondary shard.
 *
 * The store loses one object at any time, or else both secondary objects before the takeover, once a later entry
 * or the log state proves the acknowledgement.
 *
 * scripts/check-models requires that the model has no error, and that each variant has one.
 *
 * Variant ONE_OBJECT_AWAITED:  one secondary object acknowledges the entry
 * Variant SECONDARY_ONLY_READ: a taker reads the secondary keys instead of sealing them
 * Variant COPY_NOT_RESTORED:   a taker restores only the first primary object
 * Variant PROOF_IGNORED:       a taker ignores `acknowledged_end`
 * Variant EARLY_DELETION:      the writer deletes the secondary pair once the entry is acknowledged
 * Variant END_NOT_RECORDED:    a taker replaces a seal before the log state includes the entry */
#define PRIMARY 0
#define SECONDARY 2
#define KEY_COUNT 4
#define HAS_PAIR(shard) (is_confirmed[shard] && is_confirmed[shard + 1])

mtype = { ABSENT, DATA, SEAL };

mtype objects[KEY_COUNT] = ABSENT;
bit is_confirmed[KEY_COUNT];
bit is_acknowledged, is_proven, is_recorded, has_taker, is_closed, is_in_log;
byte loss_count;

/* The replay reads only the primary shard, and reports an entry of the log that it does not find. */
inline check_closed_log() {
  assert(!is_closed || !is_acknowledged || is_in_log);
  assert(!is_closed || !is_acknowledged || loss_count == 2 || objects[PRIMARY] == DATA || objects[PRIMARY + 1] == DATA)
}

/* The create-only PUT of one object. */
active [KEY_COUNT] proctype upload_object() {
end:
  atomic { objects[_pid] != SEAL -> objects[_pid] = DATA; is_confirmed[_pid] = 1 }
}

active proctype write_log() {
end:
  do
  :: atomic {
      HAS_PAIR(PRIMARY) || HAS_PAIR(SECONDARY) || ONE_OBJECT_AWAITED && is_confirmed[SECONDARY] ->
      is_acknowledged = 1;
      check_closed_log()
    }
  :: atomic { is_acknowledged && !has_taker -> is_proven = 1 }
  :: atomic { (HAS_PAIR(PRIMARY) || EARLY_DELETION && is_acknowledged) && objects[SECONDARY] == DATA -> objects[SECONDARY] = ABSENT }
  :: atomic { (HAS_PAIR(PRIMARY) || EARLY_DELETION && is_acknowledged) && objects[SECONDARY + 1] == DATA -> objects[SECONDARY + 1] = ABSENT }
  od
}

active proctype lose_objects() {
  byte key;
  select (key : 0 .. 3);
end:
  if
  :: atomic { objects[key] == DATA -> objects[key] = ABSENT; loss_count = 1; check_closed_log() }
  :: atomic { is_proven && !has_taker -> objects[SECONDARY] = ABSENT; objects[SECONDARY + 1] = ABSENT; loss_count = 2 }
  fi
}

/* Bit `key` of `sent` is set once its request is applied, and that of `found` if the key has the entry. */
inline create_seal(key) {
  atomic {
    !(sent & 1 << key) ->
    sent = sent | 1 << key;
    found = found | (objects[key] == DATA) << key;
    objects[key] = (objects[key] == ABSENT && (key < SECONDARY || !SECONDARY_ONLY_READ) -> SEAL : objects[key])
  }
}

/* Replaces a seal by compare-and-swap. */
inline restore_object(key) {
  objects[key] = (found && objects[key] == SEAL && (key == PRIMARY || !COPY_NOT_RESTORED) -> DATA : objects[key])
}

active [2] proctype close_log() {
  byte sent, found;
  has_taker = 1;
  do
  :: create_seal(0)
  :: create_seal(1)
  :: create_seal(2)
  :: create_seal(3)
  :: sent == 15 -> break
  od;
  atomic {
    if
    :: found && (found & 3) != 3 && !END_NOT_RECORDED ->
      is_recorded = is_recorded || !is_closed;
      found = (is_closed && !is_in_log -> 0 : found)
    :: else
    fi
  }
  if
  :: restore_object(0); restore_object(1)
  :: restore_object(1); restore_object(0)
  fi;
  atomic {
    is_in_log = (is_closed -> is_in_log : found || is_recorded || is_proven && !PROOF_IGNORED);
    is_closed = 1;
    check_closed_log()
  }
}
