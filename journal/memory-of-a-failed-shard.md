# The volumes of a failed shard held the memory of all others

**Found by** [the test of permanent faults](audit-of-shared-resources.md), and the third case by its audit.

**Symptom.** With one of four shards down, and 40 of a server's volumes on it, the other volumes' cold reads and even their commits of one block stalled for good.

**Cause.** Each budget has headroom for a volume that holds none of it. That protects against a few stalled volumes, but the first requests of dozens fill it.

**Fix.** Stalled work returns its memory once another volume waits for it, as checkpoints do.

| Budget | What is stalled | What it does |
|---|---|---|
| GETs | Its key, or all reads of its shard, have failed for 2 s | It is cancelled. Its readers wait with a GET of one byte. |
| Write buffer | The same for a bulk batch's PUT, while the server has its lease | The batch goes to the log, one at a time. The volume admits no write until a probe is stored. |
| Reads above 128 KiB | The shard of the volume, or of a fork's source, is down | It is cancelled, and starts again after the outage, or after 10 s. |

| Rejected option, none built | Why |
|---|---|
| At most three quarters of each budget for one shard | Two failed shards fill it, as do several failing volumes. The write buffer's rules would need a third level. |
| Log every stalled bulk batch, and admit further writes | The failed volumes would log up to three times the budget of dirty blocks, 12 GiB, beside the others' commits, and hold those entries until the shard returns. |
| Cancel any read after 2 s | A slow but healthy read would lose its place in the headroom to stalled ones. |

**Tests.** `errors_of_one_shard_stall_only_what_depends_on_it`, `hanging_shard_stalls_only_what_depends_on_it` and `large_reads_of_a_failed_shard_stall_no_large_read_of_another`. Each rule was turned off by itself, and one of them failed.
`bulk_batches_that_were_logged_in_an_outage_survive_it_and_a_crash` checks the data. The simulator's first 200 seeds reach none of these rules.

**Cost.** Up to one write buffer is uploaded twice. After the outage, an affected read or write takes one more round trip. The other volumes still wait until the stall is known: 2 s after errors, and up to
the timeout of a PUT, 10 s for 8 MiB, if nothing but those PUTs hangs.
