/* The end of a log whose state is lost. Two takers close it from a listing while its writer still runs.
 *
 * The writer has no lease, has several entries in flight, and deletes the entries that it has trimmed. A late
 * duplicate of a PUT creates a deleted entry again. Each request is one step, a listing takes one step for each key,
 * and any process may stall for any time. The writer trims nothing more once a taker has replaced the state.
 * `entry-copies.pml` covers the copies, so an entry is one object here, and the store loses none.
 *
 * scripts/check-models requires that the model has no error, and that each variant has one.
 *
 * Variant LAST_ENTRY_TRIMMED:    an idle log trims all of its entries
 * Variant PROVEN_END_TRIMMED:    the trim point passes the `stored_end` of the last stored entry
 * Variant SEAL_AFTER_LAST_ENTRY: a taker ignores the gaps below the last listed entry */
#define ENTRY_COUNT 4

mtype = { ABSENT, DATA, SEAL };

mtype objects[ENTRY_COUNT + 1] = ABSENT;
/* The `stored_end` in each entry. */
byte proven_ends[ENTRY_COUNT];
bit is_confirmed[ENTRY_COUNT + 1];
byte next_number, stored_end, trim_point, closed_end;
bit is_rebuilt, is_closed;

inline check_closed_log() {
  /* The replay has each acknowledged entry, and the log needs no further one for that. */
  assert(!is_closed || stored_end <= closed_end);
  for (index : 0 .. ENTRY_COUNT - 1) {
    assert(!is_closed || index < trim_point || index >= closed_end || objects[index] == DATA)
  }
  index = 0
}

/* The first PUT of an entry, its late duplicates, and its deletion. */
active [ENTRY_COUNT] proctype change_object() {
end:
  do
  :: atomic { _pid < next_number && objects[_pid] == ABSENT -> objects[_pid] = DATA; is_confirmed[_pid] = 1 }
  :: atomic { _pid < trim_point && objects[_pid] == DATA -> objects[_pid] = ABSENT }
  od
}

active proctype write_log() {
  byte index;
end:
  do
  :: atomic { next_number < ENTRY_COUNT -> proven_ends[next_number] = stored_end; next_number++ }
  :: atomic { is_confirmed[stored_end] -> stored_end++; check_closed_log() }
  :: atomic {
      !is_rebuilt && stored_end > 0 ->
      if
      :: LAST_ENTRY_TRIMMED && stored_end == next_number -> trim_point = stored_end
      :: PROVEN_END_TRIMMED -> trim_point = stored_end - 1
      :: trim_point < proven_ends[stored_end - 1] -> trim_point++
      :: skip
      fi
    }
  od
}

active [2] proctype close_log() {
  byte number, index;
  is_rebuilt = 1;
  for (index : 0 .. ENTRY_COUNT - 1) {
    atomic {
      if
      :: objects[index] == DATA -> number = (SEAL_AFTER_LAST_ENTRY -> index + 1 : proven_ends[index])
      :: else
      fi
    }
  }
  do
  :: atomic {
      objects[number] = (objects[number] == ABSENT -> SEAL : objects[number]);
      if
      :: objects[number] == SEAL -> break
      :: else -> number++
      fi
    }
  od;
  atomic {
    if
    :: !is_closed -> is_closed = 1; closed_end = number; check_closed_log()
    :: else
    fi
  }
}
