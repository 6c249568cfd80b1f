# After an outage, new replicated writes wait for the backlog

**Found by** an independent review, by a model. It is **open**, and `write_after_an_outage_is_stored_within_half_a_second` is expected to fail.

**Cause.** What is durable of a volume is a prefix of its writes. So a new write is of no use in the store before that volume's backlog, whose upload takes its size divided by the bandwidth.

**Attempts**, in virtual time, with that test's backlog of 12 MB and four seeds. The figures are the time from the outage's end until the backlog is stored.

| Settings | With the pacing of the backlog | Without |
|---|---|---|
| The test's: entries of 64 KiB, one at a time | 9.6 to 9.8 s | The same |
| The defaults | 0.21 to 0.37 s | The same |

So the pacing is not the cause there. A real backlog is larger: [3.4 GiB took 31 s](replicated-outages.md), and would take 3 s at 10 Gbit/s.

**Why it is not fixed.** The bound holds only if no commit is acknowledged until the backlog is stored. That would stall every `replicated` volume after the outage that it has just outlasted,
and protect only the new writes, which the loss of the older ones makes unusable. `snapdisk_unstored_age_seconds` shows when the bound applies again.
