# Recovery from each kind of damaged object

**Problem.** Directed tests showed that an attached volume with a damaged page or log could be neither detached
nor restored, that a lost log state disabled all volumes of its server, and that a corrupt name record made its
volume undeletable. The simulator damaged no objects.

**Rule.** A record is rewritten automatically only if its content is known exactly. Anything that can lose a
saved write needs a command.

| Object | Options | Choice |
|---|---|---|
| Manifest or log state with a running owner | Fence the server; rewrite from memory | Rewrite, if the lease is held after the damage was observed. A fence costs every volume of the server its unflushed writes. |
| The same, during a release | Rewrite; retry | Retry. An ambiguous release may have been applied, so the damaged version may be the next owner's. A GET before the pause repairs earlier damage. |
| Log state of a dead server | Rebuild from the entries and serve; rebuild, and require `volume recover` | The second. A lost entry looks like a trimmed one, so deleting a whole prefix would silently drop up to 30 s of writes. |
| Its lease duration | The reader's own setting; a fixed maximum | A maximum of 60 s, since settings differ between servers. |
| Log entry or spill that prevents a takeover | `restore --force`; the last checkpoint; the readable prefix | The prefix. A restore needs a snapshot, and the lost entry often held only other volumes' writes. |
| Attachment of a volume that cannot checkpoint | A CAS of the metadata alone; a spill | A spill. Replay relies on attach and detach covering all earlier writes. |
| Name record | A command; rebuild from the index | Rebuild. Otherwise a lost record lets `create` shadow the volume. A creation pays one LIST, concurrent with its GET. |

Each takeover now stores the last write that it replayed from a log. `volume recover` stores a lower one, so an
entry that is put back later changes nothing. An entry that is lost after the takeover affects only the volumes
that had a write in it.

**Simulation.** Damage is a layer above the store monitor, which keeps the originals and so its checks of roots and
deletions. It runs in rounds after the ordinary run, whose clients accept no EIO at all. It found:

| Seeds | Fault |
|---|---|
| 1 of 200 | A write that waits at the dirty limit keeps its connection unread, so its session outlived the client and `restore --force` was refused for ever. |
| 1 of 200 | `check` missed a damaged entry if a spill committed between its reads of the manifest and of the log. |
| 1 of 200 | `detach` failed if the attachment ended during the call. |
| 4 of 1,200 | At the limit of snapshots a restore had no room for its backup, and on a volume that cannot checkpoint `gc` stopped before it dropped any. |
