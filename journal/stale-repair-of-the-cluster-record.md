# The repair of a lost cluster record undid a confirmed change

**Found by** an independent test of the operator's tools, by a model.

**How it showed.** A server was paused during `settings set --revoke leaked --snapshot-retention 1h`, and the store lost
`cluster/record` as it resumed. The cluster returned to the earlier settings: snapshots expired, and the credential worked.

**Cause.** A running server wrote its in-memory copy without reading `cluster/settings-copy`, and the others adopted it.
It replaced a record that a starting server had rebuilt from that copy in the same way.

**Fix.** A repair merges the server's record, the settings copy and the record that it replaces. Their request identifiers
order them, since a rebuilt record restarts its version. A server also repairs a record that lacks a request that it knows,
which covers the loss of both objects. A corrupt copy suspends expiry. A start that lengthens a setting saves the copy too.

**Test.** `repair_by_a_server_with_a_stale_record_keeps_a_confirmed_change`.

**Cost.** One GET for each repair. If both objects are lost, the old settings apply until a current server refreshes.

**What no fix can cover.** A bucket is restored, and every cache directory is lost. A history with a revocation after the backup
and one without it then leave the same bytes everywhere, and need opposite answers for the credential.
