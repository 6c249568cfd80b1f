# One lost pin let GC delete a fork's data

The search of all manifests is superseded by [Background work follows change](background-work-follows-change.md).

**Found by** a reading of the code, and shown by an independent test of the operator's tools, by a model.

**How it showed.** The store lost one empty object. GC then deleted all segments of an imported volume.

**Cause.** A retired snapshot was dropped when one listing had no pin for it.

## Fix
A pin is two objects, `pins/...` and `forks/...`, and either keeps the snapshot. The parent's manifest sorts between them, and
a listing counts only if it has the manifest, so no omitted range of keys hides both. The parent's collection rewrites a missing
one, which also upgrades the pins of earlier releases. A fork's collection rewrites its own pin, and reports the loss.

Rejected by reasoning: a list of forks in the parent's manifest costs a compare-and-swap for each of thousands of concurrent
forks, and is lost with that manifest. Reading all manifests before a drop costs 40,000 GETs for each expired snapshot.

That left the loss of both objects between two collections, and that of an older pin before it has its copy. So a drop now also
consults the forks' own manifests. A volume never gains an origin, so a server reads each manifest once and remembers it, and a
drop needs only a listing of the index and the manifests of new volumes. A fork that still references the parent gets its pin again,
and `gc` reports the loss. The data is deleted only if the fork's manifest or index entry is unreadable too.

## Every deletion, and its evidence

| What | Evidence |
|---|---|
| Segment | A decoded manifest, the complete tables of all its roots, and its watermark |
| Retired snapshot | Neither object of a required pin, in a listing that follows the retirement and has the manifest; no indexed fork that needs it |
| Segments of a discarded volume | The same, for all of its pins |
| Pin, by the parent | The fork's decoded manifest is a tombstone, or has released the pin. An unreadable one keeps it. |
| Pin, by the fork | The complete tables of all its roots have no inherited segment |
| Index entry, working set | The decoded manifest is a tombstone |
| A refusal's own index entry | It created that entry, for a tombstone |
| Unfinished creation | A compare-and-swap from `Creating`, which its creator then loses |
| Index entry without a manifest | No manifest, no binding of the name and no other object; then a create-only PUT, which fails if a manifest exists |
| Damaged manifest | A forced deletion, or a decoded name record that names another volume |
| Scheduled snapshot | Its age in seconds and in periods, and the full count of newer ones |
| Hidden snapshot, replaced root | They are only retired, so the rule for pins applies |
| Temporary volume or snapshot | The flag that its creator stored, and its age. It used to be the name. |

**Tests.** `loss_of_either_object_of_a_pin_deletes_nothing_and_is_repaired`, `collection_of_a_fork_rewrites_its_lost_pin`,
`loss_of_both_objects_of_a_pin_deletes_nothing`, `loss_of_an_uncopied_pin_of_an_earlier_release_deletes_nothing`, and the
simulator's round `LostPin` with the mutation `pin-without-copy`.

**Cost.** A new key, from format version 3. One more concurrent PUT for each fork, and one GET in each collection of a fork.
A collection that drops a snapshot lists the index, in at least 16 requests that concurrent collections share, and so needs all shards.
The first one of a process reads every manifest, at the rate of jobs.
