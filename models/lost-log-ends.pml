/* The takeover of a log whose state and last entries are lost, so that its seal may be at any other number.
 *
 * The writer's clock may stop for any time, so its lease proves nothing. `now` is the store's clock. A response has
 * the date at which its request was applied, or a later one. The taker replaces the state, waits for `WAIT`, and then
 * lists the entries. An entry that it has listed belongs to the log. `rebuilt-logs.pml` covers the seal.
 *
 * scripts/check-models requires that the model has no error, and that each variant has one.
 *
 * Variant DATE_IGNORED:       the writer acknowledges each stored entry
 * Variant DATE_AFTER_RENEWAL: the writer reads the date of a proof after that proof
 * Variant SHORT_WAIT:         the taker waits only for the age that the writer accepts */
#define MAX_AGE 1
#define WAIT (SHORT_WAIT -> MAX_AGE : MAX_AGE + 1)
#define END_TIME 6

byte now, latest_date, proven_date;
bit is_open = 1, is_stored, is_listed, is_closed, is_acknowledged;

#define IS_SAFE (!is_acknowledged || !is_closed || is_listed)

/* Time passes, and the writer receives the responses to other requests. */
active proctype advance_time() {
end:
  do
  :: atomic { now < END_TIME -> now++ }
  :: latest_date = now
  od
}

active proctype renew_lease() {
  byte date;
end:
  do
  :: date = latest_date;
end_fenced:
     is_open;
     proven_date = (DATE_AFTER_RENEWAL -> latest_date : date)
  od
}

active proctype write_entry() {
  byte date;
  atomic { is_stored = 1; latest_date = now }
  date = latest_date;
end:
  if
  :: date <= proven_date + MAX_AGE || DATE_IGNORED
  /* A read of the log state. */
  :: is_open
  fi;
  atomic { is_acknowledged = 1; assert(IS_SAFE) }
}

active proctype close_log() {
  byte start_time;
  atomic { is_open = 0; start_time = now }
end:
  atomic { now >= start_time + WAIT -> is_listed = is_stored; is_closed = 1; assert(IS_SAFE) }
}
