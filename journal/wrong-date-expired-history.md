# One wrong date expired a history, and a backward step stopped a schedule

**Found by** independent tests of the operator's tools, by models.

**How it showed.** After the interval went from 1 s to 30 min, a start with a date that was a day off expired 19 of 20
snapshots within their retention. Separately, a clock that stepped back took no snapshot until it had caught up.

**Cause.** The guard against wrong dates counted newer snapshots, and those of the shorter interval filled the count.
A snapshot was due only if no snapshot of the whole history had the current period.

**Fix.** The guard counts the distinct periods of newer snapshots. If the last two snapshots are not from the current and the
adjacent period, a period with several snapshots must be old by their dates too. (A margin of one period failed the test when the
history spanned two.) Only the last two snapshots keep a period from getting
another. With only the last one, two servers whose clocks disagree would take snapshots alternately.

Treating future dates as young was rejected: it does not cover a forward error, and such a snapshot would never expire.

**Tests.** `wrong_date_after_a_longer_interval_expires_at_most_one_snapshot`,
`schedule_continues_after_a_backward_clock_step` and `two_alternating_clocks_create_one_snapshot_each`.

**Cost.** After a gap, the snapshots of a shorter interval stay longer. Repeated periods keep two snapshots each. A step back
by one period still skips up to two. Owners of an earlier release apply the old rules.

**A second clock.** One wrong date still cost one snapshot, and repeated starts with wrong dates one each. Expiry now also requires the age by the store's
`Date` (`start_with_a_wrong_wall_clock_expires_no_snapshot_early`). Suspending expiry while the two clocks differ was rejected, since a constant skew would
stop it for good. So was dating snapshots by the store, which would again leave a single clock.
