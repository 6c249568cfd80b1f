# A missing manifest ended the gateway of a deleted snapshot

**Found by** an independent test of [snapshot leases](deletion-of-an-attached-snapshot.md), by a model.

**Symptom.** The gateway reconnected while the manifest was missing for 8 s. It exited, and lost the writes of `--ephemeral`.

**Cause.** The server read the copy of the snapshots instead, which omits retired ones, and took the absence as a drop.

**Fix.** Only the manifest proves a drop. While it is damaged, the answer is `Unavailable`, and the gateway retries until its stall timeout.

**Cost.** One more GET before the refusal of a dropped snapshot.

**Test.** `gateway_of_a_deleted_snapshot_waits_for_a_missing_manifest`.
