# A seal of many records never ended on a slow disk

**Found by** an independent test of the replicated class, by a model. After 140,000 commits in a store outage, a takeover
took 31 to 138 s. With 8 ms for each read it never ended, and `status` named the running peers as missing.

**Cause.** A member verified and then sent its replica with one read for each record. The taker gave a seal 120 s, and
each attempt started again.

**Fix.** The records of one extent share a read. A seal has no total timeout: the member fails it if one read takes 120 s,
and the taker if the heartbeats stop. Two further timeouts could repeat for ever in the same way. Heartbeats now continue
between slow records, and a taker seals a restarted member again if that has closed its connection while a slower one was
awaited.

The takeover with 140,000 commits and 8 ms for each read now took 4 s, in one run.

**Tests.** `seal_reads_the_small_records_of_an_extent_with_one_request` and
`seal_continues_while_a_slow_disk_makes_progress_but_not_if_it_hangs`.

**Cost.** A read includes other replicas' frames that lie between the requested ones. A member of an earlier release
whose disk hangs sends heartbeats for ever, so if no other copy is complete, the takeover waits until it is stopped.
