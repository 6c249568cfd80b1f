# The loss of an idle volume's manifest lost a month of its scheduled snapshots

**Found** by a model, when [the nightly snapshot of an unchanged volume](background-work-follows-change.md) was made cheaper. The manual stated it.

**How it showed.** After the loss of the manifest, `snapshot list` and `volume fork` knew only the snapshots from before the last collection. An older one had the same content,
but a program or a gateway that named a newer one failed.

**Cause.** That commit omitted the copy of the snapshots, to stay within four requests a night.

| Option | Requests a night | Verdict |
|---|---|---|
| No copy | 3.5 | The bug |
| The usual update of the copy, with its read | 5.5, by count | Not built |
| **The update with the ETag of the previous night** | 4.5 | Chosen |
| The list inside the version record | 3.5, by count | Not built. Every read of a manifest would fetch the list twice, and the next acquisition would have to save it before it replaces that record. |

**Test.** `scheduled_snapshots_of_an_unchanged_volume_outlast_its_manifest`.

**Cost.** One more PUT for each idle volume and night, so the aim of four requests is missed, and the limit of that test is now five. The default rate covers 6,750 idle volumes
for each server in the six hours of the nightly snapshots, instead of 9,000.
