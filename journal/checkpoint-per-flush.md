# Two stalls with `commit_mode = checkpoint-per-flush`

**Found by** an independent test, by a model. Neither lost data.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A `replicated` volume had no commit in a store outage, and `status` showed a healthy set. | The mode made no log batches for either class, and only those reach the replicas. | It applies only to `store` volumes. | `commit_mode_of_store_volumes_does_not_bypass_the_replicas` |
| After a write below a lost map page, each flush took 5.15 s instead of 0.11 s. | The failed checkpoint spilled, and its loop then slept for 5 s. The next flush needs that loop. | During that delay, a flush gets a spill. | `flush_that_needs_a_checkpoint_does_not_wait_for_its_retry` |

Ending the delay for a flush would have been shorter, but each flush would then log an error and leave the segments of a failed checkpoint.

**Cost.** With that mode, a `replicated` volume's data is uploaded twice, as it is by default.
