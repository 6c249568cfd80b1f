# A stop of all members' clocks hid an abandoned write

**Found by** a [review](fixes-left-to-try.md) of the [known limits](limits-of-abandoned-writes.md), by a model.

**Symptom.** A pause of 4 s stopped the clocks of a whole replica set. A write that was abandoned in it replaced a saved one. That was known for a store outage, but happened with a healthy store too.

**Cause.** Only the store's date shows such a stop. Both writes were applied before the next renewal had brought one.

**Fix, for an available store.** On a `replicated` volume, a write that overlaps another connection's write since the last fetched date waits for a new one. All connections share one GET.

| Variant, in virtual time | Abandoned write | Commits of two connections to one block in an outage | 4 connections, 256 writes in flight, 8 blocks |
|---|---|---|---|
| Before | Applied | Continue | 4 ms |
| Always wait: the commit "Await the store's date before overwriting another connection's write" | Refused | Stall, which breaks the class's promise | A healthy connection is closed |
| Kept: wait 0.4 s for a GET at most, and not with a backlog of 1 s | Refused, except in an outage | Continue after one such wait | 1.7 s |

**Cost.** Writes per second of fio with four plain connections that write the same region at random: debug builds, three servers, a store with 50 ms, a loaded host, one run of 6 s each.
No connection was closed. Gateways and sole writers never wait.

| Region | Requests of each connection | Before | After |
|---|---|---|---|
| 32 KiB | 32 of 4 KiB | 80,427 | 4,776 |
| 16 MiB | 32 of 4 KiB | 59,448 | 2,249 |
| 1 GiB | 16 of 4 KiB | 47,321 | 17,773 |
| 1 MiB | 1 of 4 KiB, then a flush | 1,430 | 581 |
| 64 MiB | 16 of 256 KiB | 899 | 616 |

Two connections that commit one block in turns take 51 ms for each commit instead of 0.8 ms, in virtual time.
In three alternating runs of release builds, the `reference` load of 120 `replicated` volumes with four connections each had a commit p99 of 2.7, 2.5 and 3.2 ms at `b6486e6`, and
53, 53 and 65 ms at `3c53216`. It was 3 ms at `a779133`, and stayed so with one connection or with gateways. That points to this wait, but was not bisected.

**Tests.** `stop_of_all_members_clocks_is_detected_with_an_available_store` failed before. `connections_of_a_replicated_volume_overwrite_each_other_in_a_store_outage` and
`busy_connections_of_a_replicated_volume_may_overwrite_each_other` fail with the unbounded wait.

**Limits.** In an outage, the servers see the same with and without the pause, and must commit without it. `stop_of_all_members_clocks_is_detected_in_a_store_outage` stays an expected failure.
