# A move hid the stopped clock of a forwarder

**Found by** an independent test of the core, by a model.

**Symptom.** A forwarder was paused with its clock stopped, and its volume moved. The write that its client had abandoned then replaced a newer, saved one.

**Cause.** The link to the new owner has no sample of that owner's clock from before the pause. The [store's dates](stopped-owner-clock.md)
covered this with one shard. With several, the forwarder read only the manifest before it forwarded the write, and had no recent date of
that shard to compare with.

**Fix.** While it reopens a link, the forwarder reads its own log state, whose shard gives it a date every 0.5 s. A pause before the link's request
shows in that date, and a later one in the owner's clock.

**Test.** `stop_of_a_forwarders_clock_is_detected_before_its_writes_follow_a_move`.

**Cost.** One GET for each forwarded connection in a move, beside the link's own round trips. While the shard of the forwarder's log is down,
its connections [stall after a move](clock-check-closed-a-link.md).

The simulator has no mutation for it: one that skips this read survived seeds 0 to 599.
