# A volume that cannot checkpoint

**Problem.** A damaged map page or logged block fails every checkpoint of its volume. The volume then
held its server's trim point, so the log grew by 11 MiB a second under the reference load, and a takeover
of any volume of that server read the metadata of all of it. The closed logs that it replayed stayed too.

| Option | Verdict |
|---|---|
| Replace the damaged page by one that marks its blocks as lost | Rejected. Putting the object back would no longer repair the volume, and a store that answers wrongly for a minute would destroy saved data. |
| A trim point for each volume | Rejected. The volume keeps entries that are mostly other tenants' data, one more for each flush, and each takeover adds a closed log. |
| Copy the volume's records forward in the log | Rejected. It must be repeated for as long as the damage lasts, and replay would have to accept records that replace earlier ones. |
| Copy the writes into the volume's own segments, and name a list of them in the manifest | Chosen: the *spill*. It is one CAS, like a checkpoint, and advances `covered_sequence`, so trimming, replay and reclaiming are unchanged. |

- Garbage collection needs no rule for it. Only a checkpoint advances the watermark, and a checkpoint
  references the spilled blocks where they are.
- Each spill lists all writes since the last checkpoint, and the owner deletes the list that it replaces.
  A chain of incremental lists would grow by one GET in a takeover for every 30 s of damage.
- Spilled blocks still count as dirty, so the limit that stalls the volume's writes bounds the list,
  its memory, and the segments that cannot be collected.
- **The first design dropped an unreadable logged block.** That would have made a repairable loss
  permanent. The block now keeps its location. A closed log with such a block stays in `replay`. An entry
  of the owner's own log is listed in the log state, and trimming skips it. Once that log is closed, it
  stays in `replay` like any other.
- A spill does not allow a release. An ownerless volume's root is taken to hold all of its writes.

`crates/volume/tests/ownership/spill.rs` covers a missing map page across three takeovers, and a damaged
block in a closed and in an open log, each with a repair.

At first the simulator's faults did not reach a spill ([now they do](damage-recovery.md)). So a temporary patch replaced three of four periodic checkpoints by
one: 150 seeds passed, with 6,691 spills. When it also treated one entry in six as damaged, 15 of 150 seeds found
entries left after everything was deleted, since reclaiming then skipped the retained entries for good. They are
now reclaimed with their log, which waits for the volumes that its state lists.
