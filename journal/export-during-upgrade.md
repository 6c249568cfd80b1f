# `volume export` failed during an upgrade

**Found by** an independent test of the operator's tools, by a model.

**How it showed.** The export of a volume that a server of 0.1.0 owned failed with an invalid snapshot name. The same test found
that a power loss just after an export removed the file's name.

**Cause.** The CLI combined the owner's address with the export name from the upgraded server that had answered. It did not
fsync the directory.

**Fix.** It uses the snapshot's own URI, and fsyncs the directory.

**Test.** `export_connects_to_the_server_that_named_the_snapshot`. No test of the project covers the fsync.

**Cost.** An export may miss the owner's cache.
