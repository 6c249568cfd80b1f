# A rejected gateway blocked its device for a day

**Found by** reading, by a model, as a cost of [the stall timeout of 24 hours](day-long-stall-timeout.md).

**How it showed.** After a restore of the bucket or a revocation of its credential, a gateway retried for 24 hours. All I/O and `umount` blocked meanwhile.

**Cause.** A rejection counted as an outage. A revoked gateway could not even tell them apart, since the server closed its connection after the TLS handshake.

**Fix.** The server rejects a revoked certificate in that handshake, with the alert `certificate_revoked`. A gateway fails its requests once its last owner's address has given that alert or "its bucket has no log"
for 5 minutes, while no server has accepted it. It keeps its retained writes, as at the stall timeout, and an idle gateway does not fail.

| Option, not built | Defect |
|---|---|
| Fail at the first rejection | A credential that is revoked just before its renewal, or a server that starts on a wrong bucket, would fail every mount. |
| Count the rejections of any address | A stale address can belong to another cluster, so an outage of all own servers would fail the mount. |
| Require a rejection from every known address | One address of a removed machine would keep the day-long wait. |
| Count every rejection | An expired certificate is renewed, often later than in 5 minutes. |

**Cost.** A credential that is reinstated or renewed after more than 5 minutes no longer saves a busy mount.

**Limits.** The wait stays if the restored cluster has no server at the last owner's address, since that looks like a partition beside a clone. It also stays for a revocation on servers of format version 4, and for a resume.

**An incoming gateway's first write** kept that wait, as an independent test, by a model, found. Only the search for an owner recorded rejections, and the handover's call replaces it, as does a request for a move.
Now each call to the last owner's address records them. `first_write_of_a_rejected_incoming_gateway_fails` fails without that.

**A killed gateway** is a limit: nothing shows whether a resume will follow. The driver fails new requests at the stall timeout, but never those that were in flight, since a device has no request timeout.
The manual had promised both. `request_of_a_killed_gateway_fails_without_an_operator` shows it, and that `host free --force` ends the wait.

**Tests.** `gateway::rejections` in virtual time, and `gateway_learns_that_its_credential_is_revoked`.
