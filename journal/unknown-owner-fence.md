# The forced deletion of a damaged manifest fences its owner

**Found by** a reading of the code, by a model.

**How it showed.** After `volume delete --force --with-snapshots` of a volume whose manifest was lost, its owner kept acknowledging writes until its next
checkpoint. Only the manifest names the owner and the peer set, so the deletion had nobody to tell.

| Option | Verdict |
|---|---|
| Find the owner in the log states' lists of volumes | Those lists are hints, and lack a volume that was acquired after the last renewal. |
| Discard the manifest, and then tell every server to drop the volume | A log counts as fenced once it is reclaimed, and the discarded manifest permits that reclamation. An error would also follow the effect. |
| Tell every server to drop the volume, and then discard the manifest | If the deletion fails and an operator restores the manifest, that names a log whose server has forgotten its writes. |
| Ask every member to restore the manifest if it is the owner, and fence each silent one | Chosen. No server can acquire a damaged manifest, so a negative answer stays true. A restored manifest gets an ordinary deletion, which also frees its segments at once. |

Only the last option was built. I had rejected it earlier, because any silent server can then block the last resort. But a silent server loses its lease within
seconds, and a set that cannot be fenced has `declare-lost`, so the deletion waits no longer than a failover would.

An owner whose release is sent must not restore the manifest, and that release holds the manifest lock until the damage ends. My first version would have waited for it for ever. Such an owner
never serves again, so it answers at once.

**Cost.** One call to each member, only for a damaged manifest. A server that keeps its lease but is cut off from the called server fails the deletion as `unavailable`.
A server of an earlier release is not asked, so during an upgrade it can still serve such a volume until its next checkpoint.

**Tests.** Those of `cluster/forced_deletion.rs`, the simulator's round `delete_without_manifest`, and the mutation `unknown-owner-not-fenced`.
