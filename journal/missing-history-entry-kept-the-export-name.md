# A missing history entry kept the export name

**Found by** the design of the [hash chain](write-hash-chain.md), which listed it as a limit.

**How it showed.** A host removes entries beyond 1,024 volumes. A restored memory image of that host then attached such a volume under its old export name, although another copy had written to it.

**Cause.** A removed or damaged entry counted as "never attached here", for which the owner keeps the name.

**Fix.** A damaged entry, and any missing one in a full directory, causes a new name. A marker of the first removal would have missed the removals of the previous release. Keeping all entries has no bound
on a host that attaches short-lived forks.

**Cost.** On such a host, a clean restart after 1,024 other volumes changes the name, and each attach of a volume without an entry lists the directory.

**Not fixable here.** A gateway of format version 3 computes no hashes and compares none, and a server cannot compare for it, since the copies' writes differ only in content that it cannot attribute.
A reload gives such a gateway the chain from its next write on.

**Tests.** `only_entries_of_detached_volumes_are_removed` and `damaged_entry_differs_from_a_missing_one`.
