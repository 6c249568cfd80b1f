# A distant destination stalls its first write

**Found by** an independent test, by a model. It is a regression of [the samples of the owner's clock](delayed-call-for-the-handover.md), and is open.

**How it showed.** With a constant one-way delay of 30 ms and a switchover of 5 ms, a correct migration's first write took 27.9 s, instead of 0.6 s before those samples.
With 100 ms, a write was admitted after 157 s over one that the source had saved 50 ms later.

**Cause.** The bounds of the write's arrival are a round trip apart. If the source's last write lies between them, the owner asks for new samples, which a constant delay does not improve.
The loop ends when the tolerance for drift, a thousandth of the wait, covers the difference, and so always admits the write.

The verdicts are from reading. None of the options was built.

| Option | Verdict |
|---|---|
| Decide by the midpoint of the round trip | It admits an older write if the path is asymmetric. |
| Refuse after a fixed number of samples, or a timeout | It ends this loss, but gives EIO to the guest of every correct migration that now stalls. A short switchover on a path with jitter needs many samples too, so the limit needs measurements. |
| The source and the destination exchange a message at the switchover | Exact, but the source takes no part in a handover, and the hypervisor carries no message for it. |

**Test.** `first_write_of_a_distant_gateway_is_decided_within_10_seconds` is expected to fail.
