/* The end of a log whose entries have copies. Two takers close it while its writer still runs.
 *
 * The writer has no lease, and may have all entries in flight. Each PUT and each CAS is one step, and any
 * process may stall for any time. A PUT also succeeds if its key has the same bytes, as after a restore. The store
 * loses one entry or one copy, before the first CAS to `Closed`.
 * A taker starts at the first entry, which covers any listing. Trimming, corruption, the loss of a seal and
 * liveness are not modelled.
 *
 * scripts/check-models requires that the model has no error, and that each variant has one.
 *
 * Variant COPY_NOT_AWAITED:   an entry is acknowledged before its copy is stored
 * Variant COPY_IGNORED:       the seal of the entry's key alone ends the log
 * Variant COPY_ONLY_READ:     a taker reads the copy's key instead of sealing it
 * Variant ENTRY_NOT_RESTORED: a taker passes a copy without replacing the seal of the entry's key
 * Variant END_NOT_RECORDED:   a taker replaces a seal before the log state includes that entry
 * Variant RECORD_NOT_CHECKED: a taker closes the log below an end that was recorded after its seal */
#define ENTRY_COUNT 2
#define KEY_COUNT (2 * (ENTRY_COUNT + 1))
#define ENTRY_KEY(number) (2 * (number))
#define COPY_KEY(number) (2 * (number) + 1)

mtype = { ABSENT, DATA, SEAL };

mtype objects[KEY_COUNT] = ABSENT;
bit is_confirmed[KEY_COUNT];
byte acknowledged_end, lost_key = KEY_COUNT, closed_end;
/* The `acknowledged_end` of the log state. */
byte recorded_end;
bit is_closed;

/* A create-only PUT of one entry or copy. */
active [2 * ENTRY_COUNT] proctype upload_object() {
end:
  atomic { objects[_pid] != SEAL -> objects[_pid] = DATA; is_confirmed[_pid] = 1 }
}

active proctype acknowledge_entries() {
end:
  do
  :: atomic {
      is_confirmed[ENTRY_KEY(acknowledged_end)] && (is_confirmed[COPY_KEY(acknowledged_end)] || COPY_NOT_AWAITED) ->
      acknowledged_end++;
      assert(!is_closed || acknowledged_end <= closed_end)
    }
  od
}

active proctype lose_object() {
  byte key;
  select (key : 0 .. 3);
end:
  atomic { !is_closed && objects[key] == DATA -> objects[key] = ABSENT; lost_key = key }
}

inline create_seal(key, result) {
  atomic { objects[key] = (objects[key] == ABSENT -> SEAL : objects[key]); result = objects[key] }
}

inline seal_copy() {
  if
  :: COPY_ONLY_READ -> copy = (objects[COPY_KEY(number)] == DATA -> DATA : SEAL)
  :: else -> create_seal(COPY_KEY(number), copy)
  fi
}

inline close_state() {
  is_closed = 1;
  closed_end = number;
  assert(acknowledged_end <= closed_end);
  /* The replay finds each entry, or reports the one whose only object is lost. */
  for (index : 0 .. ENTRY_COUNT - 1) {
    assert(index >= closed_end || objects[ENTRY_KEY(index)] == DATA || lost_key == ENTRY_KEY(index) ||
      lost_key == COPY_KEY(index) && index < recorded_end && index >= acknowledged_end)
  }
}

active [2] proctype close_log() {
  byte number, index;
  mtype entry, copy;
  do
  :: if
     :: create_seal(ENTRY_KEY(number), entry); seal_copy()
     :: seal_copy(); create_seal(ENTRY_KEY(number), entry)
     fi;
     if
     :: entry == SEAL && (copy == SEAL || COPY_IGNORED) ->
       atomic {
         if
         :: is_closed -> break
         :: !is_closed && (number >= recorded_end || RECORD_NOT_CHECKED) -> close_state(); break
         :: else
         fi
       }
     :: entry == SEAL && copy == DATA && !COPY_IGNORED ->
       atomic {
         if
         :: END_NOT_RECORDED
         :: !END_NOT_RECORDED && is_closed && number >= closed_end -> break
         :: !END_NOT_RECORDED && !is_closed && number >= recorded_end -> recorded_end = number + 1
         :: else
         fi
       }
       objects[ENTRY_KEY(number)] = (objects[ENTRY_KEY(number)] == SEAL && !ENTRY_NOT_RESTORED -> DATA : objects[ENTRY_KEY(number)])
     :: else
     fi;
     number++
  od
}
