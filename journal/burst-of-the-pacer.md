# A lightly loaded server paced its log entries

**Found by** `volumes_leave_a_slow_shard_and_its_servers_return_on_others`, whose p99 rose from 51 to 67 to 70 ms in four of six seeds. It had been made an expected failure without a diagnosis.

**How it showed.** In one seed, the slow commits after the moves were not spread over the volumes. One volume took exactly 67 ms for each of its commits, for the 75 s that it spent on another server.

**Cause.** The load is periodic, so the same commits meet in each period. That server's PUTs of entries left at 262, 269, 286, 294, 308 and 331 ms of a period of 500. The sixth had waited until three intervals of 23 ms after the first,
since the pacer allowed a burst of three. The server sent 26 entries a second, of the 43 that it may. One such volume is 1.25% of the test's commits, so the result depended on which volumes met.

**Wrong conclusion.** An unrelated change shifted the only seed to a pass, and the expected failure was removed for a moment without a fix.

**Fix.** The burst is six entries. A busy server has no tokens to save, so its rate is unchanged. No other size was tried.

**Test.** That test, with its limit unchanged, passes in each of its eight seeds.

**Cost.** A server below its rate merges fewer commits, so it sends somewhat more PUTs, but no more than one entry in 23 ms on average. That was not measured on real processes.
