# One volume's failing reads stopped the reads of its whole shard

**Found by** [the test of permanent faults](audit-of-shared-resources.md).

**Symptom.** While the store failed or did not answer the requests of one volume with 400 reads in flight, no cold read of another volume on that shard ended within 5 s.
With hanging requests, their snapshots, forks, moves, `gc` and `check` stalled too.

**Cause.** [Isolation](failing-uploads-of-one-volume.md) covered only segment PUTs. Other failures counted as congestion, so the limits fell to 12 reads and 8 records, and the failing requests kept those permits.
The failures also counted as an outage of an otherwise idle shard.

**Fix.** Isolation applies to each class of a volume's requests. Only retries take turns, since one failing object must not stall the volume's other reads. Two further rules were needed:

| Rule | Without it | With it |
|---|---|---|
| An idle shard gives no evidence that it serves others. So one queued request of another volume may bypass the queue each second, as a trial. | Cold reads take over 5 s, and a large commit 8.4 s | 0.95 s and 0.7 s |
| An attempt that is in flight when its volume is isolated returns its permit. | A large commit takes 2.5 s beside hanging PUTs | 0.7 s |

The first attempt took that evidence from the probes of the path to a shard. Only servers with a lease send those, and their keys contain the failing one, so a fault that selects keys by a substring failed them too.
A second mistake was to count any success as evidence. On a store with 3 s of latency, where first attempts time out, that isolated healthy volumes, and
`snapshot_can_be_attached_at_a_store_latency_of_three_seconds` failed. Only a prompt success counts now.

**Tests.** `errors_of_one_volume_stall_only_what_depends_on_it` and `hanging_volume_stalls_only_what_depends_on_it`.

**Cost.** On a congested shard, up to four volumes in each class can send their first attempts beyond the limit, until one of their retries succeeds. A fifth failing volume still counts as congestion.
