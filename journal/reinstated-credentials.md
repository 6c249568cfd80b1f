# Lost settings reinstated revoked credentials, and servers took unusable ones

## How it showed
An independent test of attachments and credentials, by a model, found:

1. With all servers stopped, a lost or corrupt `cluster/record`, or a restore of the bucket, let a revoked credential delete a volume.
   The attachment timeout was reset, and `settings show` printed a retention that did not apply.
2. `settings set --revoke server` was accepted, and the servers then refused each other.
3. A server loaded a client's certificate as its renewal, which no client accepted.
4. `SNAPDISK_CREDENTIALS` silently replaced the `credentials` of a server's configuration file.

## Cause
The settings had one copy, and its absence counted as "nothing is revoked". A renewal was verified only as a client's certificate.
The variable and the flag were one option.

## Fix
1. A change of the settings succeeds only once `cluster/settings-copy` has it too, and a lost record takes its settings from there.
   Expiry still waits for a confirmed retention, and `settings show` now says so. No object outlasts a restore, so each server also
   saves the revoked names in its cache directory, with the last request of the record. At its start it revokes them again, unless the
   record has a later request, which may have reinstated them.
2. A server refuses to revoke its own credential, by request or by option.
3. A server's certificate must carry the grant of a peer, at the start and at a renewal.
4. A variable that differs from the file is an error.

## Tests
`security/lifetime.rs` of the end-to-end tests, and `client_certificate_does_not_renew_a_server`.

## Cost
One object, one local file, three more requests for each change of the settings, and the field `is_expiry_suspended` in the API.

## Gaps in that fix
An independent review, by a model, found three.

**A second restore reinstated a credential.** After the first, the server saved the older backup's last request as its own, so a
newer backup looked like a later change. A server that misses its saved request now adds a new one to the record, which no backup
has, and saves that. The test is `revocation_outlasts_restores_of_an_older_and_a_newer_backup`.

**During a rotation, the old servers' credential could be revoked through a renewed server**, which knew only its own name. It now
asks every member, with the request `GetCredentialName` of format version 3, so a revocation can take one peer timeout longer. The
test is `credential_of_another_server_cannot_be_revoked`. A member that does not answer is skipped, because it must not block the
revocation of a leaked credential: `credential_of_a_paused_server_cannot_be_revoked` is expected to fail. Before version 3 is
active, no member is asked.

**A corrupt copy beside a lost record blocked every start.** A copy with proven damage now counts as lost, with an error in the log.
Expiry is suspended, and the revocations come from the servers' files (`server_starts_with_a_lost_record_and_a_corrupt_copy`).

## A restore without cache directories
Nothing remains of the later revocations, so a server cannot tell that history from one without any. It can tell that the
[bucket is a copy](clients-continued-on-bucket-copy.md), and that it has never run on the original. Such a server, if it has credentials, no
longer starts first, unless the operator passes the code from its error. An API call was rejected as the confirmation, since the
revoked credential could make it.

The test is `revocation_outlasts_a_restore_without_cache_directories`. As an expected failure it put back only `cluster/record`, which is no
restore; it now restores every object. The cost is one confirmation, also for a clone or a migration with new machines.
A restore that is [not detected](undetected-bucket-restores.md#what-cannot-be-detected) still reinstates credentials.

**A first server that was already stopped at the revocation reinstated it too**, since a cache directory exempted it. It has the same
files, and reads the same bucket, whether or not another server ran longer. So every first server with credentials now needs the confirmation
(`server_that_missed_a_revocation_needs_a_confirmation_of_a_restore`). That costs one refused start for each restore.

**A server that stopped within 2 s of a revocation had not saved it**, as an independent test of the operator's tools, by a model, found. It now reads the
record once more before it exits (`server_saves_a_revocation_that_directly_precedes_its_shutdown`), at the cost of one GET.

## The credential of an unreachable server
The revocation of a credential that only silent servers use cannot be refused. In one history the server is paused, and the operator
has made a mistake. In the other its machine was stolen, and the revocation must take effect at once. The other servers see the same
request and the same silence. A record of each server's credential would name the server, but not choose between the histories. The
command does what it says, `settings set --reinstate` undoes it, and the refused server serves no wrong data.
