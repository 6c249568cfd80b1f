# Expected failures that matched other bugs, and the tiers of the tests

## Problem

An open bug's test expects a panic message. In a sample of 13 such tests, a review by a model found 7 whose message
would also appear for another bug. Such a test keeps passing while that other bug exists.

## Changes

| The test matched | It now requires |
|---|---|
| Any wrong bytes | Exactly the stale block: the abandoned write, the older replica's write, or zeros for a lost first write (`expect_fresh_block`) |
| Any error of a request | A closed connection, and no error reply (`expect_open_connection`) |
| Any stall of a read of a refused object | That a commit of the same volume still succeeds |
| Any stall in an outage, for the dirty block budget | That the first half of the budget commits in that outage |
| Any refusal in a partitioned pair | That the unreachable server still owns the volume |

The two tests of large requests beside stalled volumes are unchanged. Each has a passing test that differs only in the
request's size, and which fails for any other stall.

## Three loosened checks

These had no review. A model that did not write them has read them.

| Change | Verdict |
|---|---|
| `compaction.rs` trusts the clock | As strict for its subject. The setting only shortens 26,000 preparatory writes, and both tests assert the size of GC's calls. Their limit of 700 s is not checked with confirmations. |
| Half of the simulator's seeds trust the clock | Looser than the count of seeds suggests: only the other half run the default, and only those stop clocks. The option is supported and needs coverage, so the split stays until the option is removed. |
| 40 s instead of 20 s in `reliable.rs` | Justified. A creation whose first attempt has timed out is now two requests. The test gained a check of the old limit for a single request. |
| 232 requests instead of 200 in `maintenance_cost.rs` | As strict. The 32 are a constant cost of the verified listing, and the bug that the test guards against grows with the number of batches. |

## Tiers

- The Python harness had six scenarios. Three needed servers from before format 3, and the others are now end-to-end tests in Rust.
- CI ran 100 seeds for each core, so a commit could pass on 2 cores and fail on 32. It now runs the seeds 0..1000 everywhere.
- Without the end-to-end tests and the random seeds, 1,123 tests took 137 s with 8 jobs on a busy machine, and 834 s in sum. The simulated fleets and the
  comparison of trace hashes were 310 s of that sum, so the profile `fast` omits those too.

## Still open

- The expected failures of the cluster and end-to-end suites are not yet all in one module, since they share private fixtures with their neighbours.
