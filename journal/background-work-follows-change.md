# Background work follows change

**Problem.** With a million volumes, of which 2% change in a day, an unchanged volume should cost at most four store requests a night.
Each server reread its share of the manifests without a pause, and collected every volume after each scheduled snapshot. Before each drop of a
snapshot it listed the whole index, and each process read every manifest once for that.

## Measurements

Four real servers and a store without latency shared three busy cores. `cargo run -p snapdisk --example idle_volumes` is that store: it holds empty volumes with 30 scheduled snapshots
each, all due for another. The servers had just started, with `--idle-request-rate` raised to 600 before the change and 4,000 after it. One run each:

| Requests for each volume | GET | PUT | LIST | Total |
|---|---|---|---|---|
| Before: 3,000 volumes, until 94% were collected | 22 | 5 | 16 | 43 |
| After: a million volumes, until 417,120 had their snapshot and one in 30 of those its collection | 2.32 | 2.12 | 0.11 | 4.55 |
| After, in virtual time: 200 written volumes, the mean of 30 nights without a restart | 1.43 | 2.10 | 0.0 | 3.5 |

- **The first night after a restart misses the target**, by the read of the version record. Later nights meet it.
- The first row includes 8 GETs for the four processes' reads of all manifests. It and the third row exclude the servers' idle requests.
- The million took 3.3 GiB in the store. A server's RSS went from 46 to 145 MiB for its 250,000, and was then level. The unoptimized build took 1,000 snapshots a second.
- No volume of the million was written to. The changes below were measured only together.
- The third row is `night_costs_at_most_five_requests_for_an_unchanged_volume`, before [the copy of the snapshots returned](lost-manifest-hid-scheduled-snapshots.md).

## The snapshot of an unchanged volume

| Option | Requests | Verdict |
|---|---|---|
| The usual edit, after the scan's read | 8 | Replaced |
| No write: readers derive the missing snapshots | 0 to 1 | Not built. Every reader, pin and hold names a stored snapshot. |
| Omit the version record | 3 | Rejected: a rollback could then remove a snapshot that a fork has pinned, undetected. |
| Omit the copy of the snapshots, and remember the version record's ETag | 3, or 4 after a restart | Chosen |

The copy already has a snapshot of each root, since the last collection saved it. An outdated ETag fails the replacement of the version record, which
then still exposes a rollback: `scheduled_snapshots_of_an_unchanged_volume_do_not_hide_a_rollback`.

The first form visited a volume only at the start of its period. Its oldest snapshot was then often seconds short of the retention, and stayed for another period, which a test caught.
A second visit would cost three more requests, so the snapshot waits up to 1/64 of the interval for that expiry.

## Finding the changes

| Option | Verdict |
|---|---|
| Compare the ETags of a listing | Not built: the listing includes the segments, so a large volume costs a LIST, at 12 times the price of a GET. |
| A marker object for each change | Not built: it adds a PUT and a DELETE to each short-lived fork. |
| The server that releases or edits a volume reports it to the assigned one | Chosen. A lost report delays work by at most 26 hours. |

Reports are queued for up to 5 s. An independent test, by a model, showed that a server that stopped in that time lost the report of a new schedule, so that the
volume got no snapshots until its next visit. `set_schedule` now sends its report before the reply. That report is still lost if its recipient is unreachable and then returns.

A digest of the fields that can make garbage decides whether a collection is due. It ignores further snapshots of the same root, and expired ones that free nothing.
The next nightly commit stores it, so it survives a restart at no request. The bound of a compaction is stored too, so servers no longer compact each other's output.
A requested `gc` or `check` still reads every volume: damage changes no manifest, so skipping one would hide it.

## What grew with the fleet, for each server

| Cost | Before | Now |
|---|---|---|
| The search for forks before a drop | A LIST for each 1,000 volumes, and two GETs for each volume in each process | One verified LIST of the child entries. A fork's data is still lost only with three objects. Volumes from before format version 4 keep the search. |
| Calls before the drop of a once attached snapshot | One to each server | None, unless a link of format version 3 has leased it |
| Listings of the index | Without a pause | About a page a minute, or four after a server has left |
| Listings of the members | All, every 2 s | Above 200 servers, 100 entries a second. The list of 1,000 is up to 10 s old. |

With 160 idle attachments each, in virtual time, a server of 10 and one of 100 both made 9.9 store requests and 8 peer calls a second. The simulation took 31 and 44 ms of CPU for each
server and second, gateways included; the cause of that rise was not examined. At 24 MiB a server, 1,000 with 160,000 attachments need 24 GiB and about half an hour, and were not run.

On paper, these still grow:
- A listing of the index holds 8 bytes for each volume, and queries each member once.
- The reclamation of a damaged log, or of one whose peer set cannot be fenced, reads every manifest: three GETs for each volume.
- The server that takes a request for `gc` or `check` of all volumes holds the whole index, and uses at most 64 servers.

## Still open

**A fast loop of "fork, delete the parent"** keeps its ancestors. Nothing was built, since each cheap design fails a real loop:
- Pinning the grandparent once a fork references nothing of its parent would pass the test, whose generations write nothing. A real generation leaves some live block.
- Copying the oldest ancestor's blocks first lets the copies of several generations add up, but a volume that lives for seconds is never collected.

A fix needs three steps in the collection of a *deleted* volume: void the roots of the deleted ancestors that only it pins, delete their segments that it does not reference, and move
each pin past an ancestor that is left empty. The last step races with the grandparent's drop, which the listing of child entries could detect.

**A rewrite of snapshots** still starts again after a move. Committing the first roots early would not help much, since the first root has most of the copies. Its uploads would have to stay above
the watermark of the next owner, by a reservation in the manifest.
