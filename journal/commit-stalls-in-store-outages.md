# Replicated commits that stalled in a store outage

**Found by** independent tests of the replica sets, by a model; the gateway's case by reading. Commits waited for the outage's end.

| Trigger | Cause | Fix | Cost |
|---|---|---|---|
| A write of 16 MiB | A larger batch paused the stream of the whole log. | The limit is 36 MiB, and a write above 8 MiB starts its own batch. | Other commits wait for that record's transfer. |
| A backlog of the `store` class | Entries in flight and the next entry were never evicted, and filled the class's quarter of the write buffer. | Every acknowledged record can be evicted. | One more entry is read from the replica. |
| A gateway's reconnection | `Locate` needed the lease, and `Open` a read of the log state. | Once the lease has expired, a heartbeat round of the set confirms both. | It waits for that expiry. |
| 3 GiB of overwrites | Each overwritten block counted against the dirty block budget. | In an outage, 32 count as one, and a write as at least one. | A set of the written ranges, during the outage |
| A move | The volume stayed paused while its checkpoint waited. | If the lease expires before the release is sent, the volume resumes and the release is repeated later, at most twice. | A stall of one lease, and another checkpoint |

**Tests:** `crates/server/tests/cluster/replicated_commits/outages.rs`. Each regression test failed before the fix.

## Distinct blocks

3 GiB of distinct blocks still stalled a volume, and the first guess was that a fix needs an index on disk. But an evicted batch keeps one extent for
each write, and a stored one adds 4 bytes for each block. Only the next checkpoint lists every block, at about 100 bytes each by an estimate from
the types, and the replicas' space bounds their number. So in an outage 32 blocks of any write now count as one, and the set of written ranges is gone.
About 786,000 small writes still stall a server's volumes. At 4 KiB each, that is about as much as the default replica disk holds.

## Still open

Each has an expected failure in that file. No fix was built for them.

- **A move whose release is sent.** The old owner cannot tell a lost CAS from one that was applied, after which any server may have
  acquired and written the volume. So it must not serve, and the target cannot acquire without the store. A fix needs a handover
  that the replica sets commit.
  A release that names the next owner would save one of the two round trips, but an outage during that CAS would still stall the volume.
- **The backlog.** Entries are stored in order, so new writes reach the store only after the backlog: 31 s after an outage of 60 s.
  Without pacing that would be shorter, but not 0.5 s.
  A write cannot be stored before the earlier ones of its volume, since what is durable is a prefix. So no design keeps that bound for every backlog.
