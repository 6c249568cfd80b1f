# One volume's failing uploads delayed the large commits of others

**Found by** an independent test, by a model.

**Symptom.** While the store throttled one volume's PUTs, or did not answer them, another volume's commits of 8 MiB took up to 12.5 s instead of 0.3 s.

**Cause.** Those failures counted as congestion, and lowered the shard's limit of segment PUTs to one. The failing PUTs then held that permit for their attempts and their backoff.

**Fix.** A volume is isolated once the shard has served a PUT 1 s after that volume's uploads began to fail. It sends one attempt at a time outside the queues, and its failures lower no limit. In a debug build, the longest commit now takes 0.9 s beside throttled PUTs, and 0.3 s beside those that hang.

| Rejected option | Why |
|---|---|
| Release the permit during the backoff | An attempt that hangs still holds it, and attempts that fail at once would have no limit. |
| Retry at the lowest priority | The periodic checkpoints of all volumes would wait instead. |
| One queue for all failing volumes | A volume that has recovered would wait for the timeouts of the others. |

**Test.** `failing_segment_uploads_delay_no_commit_of_another_volume`.

**Cost.** On a congested shard, up to four volumes of a server can each have one PUT beyond the limit. A fifth failing volume still counts as congestion. The rule was later [extended to all requests](failing-requests-of-one-volume.md).
