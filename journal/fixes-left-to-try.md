# A review of the arguments against further fixes

A model that had written none of them tried to refute the arguments behind the known issues that lose data or answer wrongly. It proposed nine fixes.

| Known issue | Proposed fix | Outcome |
|---|---|---|
| Both objects of the last log entry are lost | Restore the prototype, at least for plain clients' writes. | [Built and withdrawn](lost-last-log-entry.md): it exceeded nine tests' limits, and seven more tests stalled. |
| The last replica disk is rolled back | Require `declare-lost` when two members return empty. | Kept. The rollback of all remaining disks stays silent. |
| The marker is rewritten before a crash | Refuse the start, and let the operator confirm that the bucket is the same. | [Kept](false-bucket-copies.md), for a server that has its cache directory. |
| The sector size of an opaque container | Record that of the empty volume, and then require `--sector-size` once. | [Kept](sector-size-changed-between-attachments.md). Imported or earlier content has no record. |
| A delayed HTTP request of unproven age | Always refuse it after a recorded loss, once idle and write-through volumes record none. | Built and withdrawn: one failover refused plain HTTP snapshots of that volume for ever. |
| All members' clocks stop | Await the store's date before overwriting another connection's write. | [Kept for an available store](stop-of-all-members-clocks.md). In an outage it stalled the commits that the class promises. |
| A clone replaces a paused gateway | Probe a recorded port of that gateway. A host that is cut off remains. | **Not built.** [Another attempt](clone-replaced-a-paused-gateway.md) blocked ordinary reboots. |
| An attached snapshot is deleted | A pin that its gateway renews. | Kept, as a lease. It ends if the gateway is cut off for over 20 minutes. |
| A new sandbox takes a dead gateway's snapshot device | Always require `--device` for that resume. | Kept, for another mount namespace. |

Besides that probe, the fixes for an [incomplete restore](incomplete-restore-kept-tokens.md), for [two unverified listings](gc-trusted-an-empty-index.md) and for the sector size of an interrupted `attach` are **left to try**.

Three more have a fix only at the price of documented use: abandoned writes behind proxies, by forbidding overwrites between connections; calls to older
servers, by ending rolling upgrades; and the restore of all disks, by refusing plain clients after every full stop. None of those was built. The argument for idle manifests holds.
