# A review of the arguments against further fixes

A model that had written none of them tried to refute the arguments behind the known issues that lose data or answer wrongly. It built no fix.
These are **left to try**:

| Known issue | Fix | Price |
|---|---|---|
| Both objects of the last log entry are lost | Restore the [prototype](lost-last-log-entry.md), at least for entries with plain clients' writes. | About 77 ms for each such commit. |
| The last replica disk is rolled back | Require `declare-lost` when two members return empty. | One command after the loss of two disks. |
| The marker is rewritten before a crash | Refuse the start, and let the operator confirm that the bucket is the same. | One command. |
| The sector size of an opaque container | Record that of the empty volume, and then require `--sector-size` once. | A manifest field and one refusal. |
| A delayed HTTP request of unproven age | Always refuse it after a recorded loss, once idle and write-through volumes record none. | Callers must send `Write-Loss`. |
| All members' clocks stop | Await the store's date before overwriting another connection's write. | Those writes stall in an outage. |
| A clone replaces a paused gateway | Probe a recorded port of that gateway. A host that is cut off remains. | One reachable port. |
| An attached snapshot is deleted | A pin that its gateway renews. | Periodic PUTs, and `--force` for the deletion. |
| A new sandbox takes a dead gateway's snapshot device | Always require `--device` for that resume. | That option. |

Three more have a fix only at the price of documented use: abandoned writes behind proxies, by forbidding overwrites between connections; calls to older
servers, by ending rolling upgrades; and the restore of all disks, by refusing plain clients after every full stop. The argument for idle manifests holds.
