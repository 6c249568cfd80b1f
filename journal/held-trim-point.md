# One volume's failing segment PUTs kept the whole log

**Found by** a model's reading of the code, and shown in virtual time.

**Symptom.** One block of a volume that could not checkpoint kept all 600 entries of another volume. The log, and the work of a takeover, grew without limit.

**Cause.** A log had one trim point, and a spill needs the same PUTs as a checkpoint.

**Fix.** Once the trim point has been held for 12 cleanup intervals, the log state lists later `trimmed_ranges`, in which no volume needs an entry.
Cleanup deletes them, and a takeover and `check` skip them. A range ends before the last entry's `stored_end`, so a takeover from the state's first
version still finds the log's end. The minimum length of a new range doubles with every fourth, which bounds the state's size.

| Rejected option | Why |
|---|---|
| List each needed entry | A stalled volume can have hundreds of thousands, and the state is written twice a second. |
| Copy the blocks into new entries | It needs a write of the manifest, which has the same shard as the segments. |
| Stall the volume's commits early | They are safe, and continue through the outage of a shard. |

**Tests.** `failing_segment_puts_do_not_hold_the_trim_point`, for both classes and with a takeover, and the mutation `trimmed-range-ignores-needed-entries`.

**Cost.** A field of format version 3. A damaged entry before a range can lack its summary, and then blocks more volumes.

**Still open.** While that volume commits more often than the others checkpoint, no range is free. That ends at its limit of dirty blocks
(`log_is_trimmed_between_frequent_writes_of_a_volume_that_cannot_checkpoint`).
