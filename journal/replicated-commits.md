# Commits of the replicated log

## Problem
The log took a volume's batches only when it built an entry, and a flush waited for that entry. A replicated log has to acknowledge
a batch long before its entry exists, and must stay correct when the set changes or the store is down.

Unless stated otherwise, figures are simulated time, from `replicated_commits` in `crates/server/tests/cluster`: a store latency of 50 ms, disks that
take no time, and four seeds. They count round trips and timeouts, not real latency.

## Decisions
- **A batch gets its entry's number when it is streamed.** So a volume holds the trim point as before, and does not know which kind of
  log it has. The writer is the same for both logs, behind `EntryQueue`.
- **A new set starts with every unstored record.** Starting with the next record would leave a gap between the entries and the tail
  if the entries in flight were lost. Waiting for those entries would pause a busy log.
- **The fallback starts after 20 ms.** The longest commit was 70 ms when a peer was cut off, 51 ms when it was killed, and below 1 ms
  otherwise. The writer polls at that interval, so commits set no timer. No other delay was tried.
- **A member is replaced after a second's worth of unacknowledged records.** The first version used the age of the oldest one. But a
  record that is trimmed before its fsync is never acknowledged, so one slow fsync on a quiet log would have changed the set.
- **Streamed records are not compressed**, since that would be on the path of each commit. Not measured.
- **A bulk batch is streamed only once the lease has expired.** A timeout on the segment would also fire on a congested store, and
  then double its traffic. The cost: a bulk flush at the start of an outage waits for up to one lease duration.
- **In an outage, the write buffer is evicted to the owner's replica.** Reads fetch such a batch from there. Checkpoints wait for its
  entry instead, which keeps their memory bounded. With a healthy store nothing is evicted, so that the store cannot fall behind.

## What failed
Eviction first ended once the outage's own records were stored. By then the buffer was full of later writes, queued behind others that
had been evicted during the upload, and one commit took 563 ms. Eviction now continues for as long as the backlog shrinks.

The first version also evicted only a full buffer, uploaded the backlog as fast as it could, and let checkpoints wait in their slots.
With three real servers on a loaded host, 120 reference volumes and an outage of 60 s, every read was correct, but the longest commit
took 459 ms and each server's peak RSS was 1.1 GiB (one run). On three machines through gateways it took 1.2 s, with 993 MiB. Now
eviction starts at 16 MiB, the backlog is uploaded at three times the rate of its writes, and checkpoints take their slots afterwards.
