# A gateway that was cut off beyond its expiry deleted its writes

**Found by** an independent test of the clients, by a model. The release `a43bc3ed` never reverses an expiry.

**How it showed.** A host was cut off for longer than the attachment timeout, and the owner was killed before it had saved a write. When the partition healed, the gateway failed its mount and deleted that write,
although nothing had used the volume. A kill and a resume of that gateway kept both.

**Cause.** Only the first link of a resumed gateway [reversed an expiry](resume-after-an-expiry.md). That limit protected nothing: the owner's condition, an unchanged volume, does not depend on the process that asks.

**Fix.** Each link of a volume's gateway asks for it, once the owner has said that its attachment has ended.

**Cost.** One more call before such a gateway fails. An expiry no longer ends a running gateway for good; a write, an attach or a detach of that attachment does.

**Tests.** `running_gateway_saves_its_writes_if_the_volume_is_unchanged`. `resume_is_refused_after_a_change_of_the_volume` now has a running gateway too.

## That fix was withdrawn

**Found by** the simulator's seeds 7162 and 7670 at `5377272c`, two of 1,750. The 5,250 seeds before that fix had passed.

**How it showed.** An owner failed with acknowledged writes that were not flushed, and the attachment expired. A snapshot then succeeded without them. The gateway returned, replayed them, and its client's flush succeeded.
So a snapshot lacked a write that had been acknowledged before its request, and nobody got an error.

**Cause.** The limit did protect something. A snapshot does not count as a change of the volume, and the gateway's failure was the only report of what that snapshot lacks.

| Option | Result |
|---|---|
| Let a snapshot or a read after the expiry prevent the reversal | Not tried, for lack of time. The first scheduled snapshot would then also discard the writes of a resume, which its tests require to be saved. |
| Refuse snapshots while an expiry can be reversed | Rejected by reading: that state has no end. |
| Exempt those snapshots in the checker | Rejected: it weakens a promise. |
| **Let only a resume reverse an expiry** | Chosen. The old bug loses only unflushed writes, and reports that. |

**Tests.** `running_gateway_fails_after_a_snapshot_that_lacks_its_write`. The first bug is open again, and its test is an expected failure.
A resume has the same gap, which no seed reaches and `resume_fails_after_a_snapshot_that_lacks_its_write` shows.

A later independent test, by a model, reached that gap by a reload of a cut-off agent, which resumes a stalled device as after a crash. It stays open: refusing that resume would make a package upgrade
discard the device's writes, also when no snapshot has been taken.
