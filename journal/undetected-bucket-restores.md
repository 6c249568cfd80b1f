# Restores that the modification times did not cover

**Found by** an independent test of the [detection of copies](clients-continued-on-bucket-copy.md), by a model, and by that design.

## Names that the backup lacks
**Symptom.** A volume that was newer than the backup was created again, and a running client of `NAME` reconnected to it. A reused
`NAME@SNAPSHOT` had the same gap.

**Cause.** The first start marked the names in the backup's index. The others are unknown.

**Fix.** The mark is now one flag of the copy. While it is set, a name is refused unless its last reset names this copy.
`volume reset-export --after-restore` clears the flag. A timeout was rejected, since a paused client has none.

**Cost.** One command after a restore or clone, instead of one for each name. Until then, a new volume's `NAME` is refused too, and
each handshake without a token takes one more GET.

## Images of the store's disk
**Symptom.** The image repeats the times, so a token reached content without its saved write.

**Fix.** Each marker advances a sequence, which a server saves in its cache directory after its start and at its exit. A lower
one in the bucket is a rollback. Two rules prevent a late or false detection. The sequence is at least the marker's time, so any start on the
restored bucket passes the saved values. It is saved for each copy, so a server can move between a clone and its original.

**Cost.** One small file, also with `disk_cache = 0`.

**Tests.** In the end-to-end `bucket_copies`: `names_that_are_newer_than_the_backup_are_refused_after_a_restore`,
`token_is_refused_after_a_restore_of_the_stores_disk` and `returning_server_does_not_report_an_earlier_restore_of_the_stores_disk`.

## Backups of an earlier release
**Symptom.** After an upgrade, a restore of the backup from before it let a token reach content without its saved write.

**Cause.** Such a backup has no marker, and the saved positions were matched only by the copy's identifier, which it lacks too.

**Fix.** A position also names the store's identity. A server that has one for a bucket of an earlier format has found a copy. It cannot tell
whether an earlier release has served that copy since, as after a rollback, where new tokens would fail healthy gateways. So it refuses to start, and its
error states both ways on. After a confirmation it writes `cluster/copy` without a marker; earlier releases do not read that key.

**Cost.** One GET at each start, and three in an earlier format.

An independent test of this fix, by a model, crashed the servers after a rolling upgrade. None had saved a position, since each had started before
the activation. A server now saves every new position, and looks for its first one every few seconds.

**Test.** `clients_are_refused_after_a_restore_of_an_earlier_releases_backup`.

## A second server cancelled the detection
**Found by** an independent test of store faults, by a model, as was the next one.

**Symptom.** While the first server on a restored image replaced the tokens, one without a cache directory started. Both then accepted the old tokens.

**Cause.** The evidence was only on the first server, which took the second one's new marker for the end of the replacement.

**Fix.** The first server sets a flag in `cluster/copy` before it replaces any token, and every server that finds the flag does that work too. A
server whose CAS is superseded starts again, unless the stored record has another copy identifier.

**Test.** `server_without_a_cache_directory_continues_the_replacement_of_tokens`. **Cost.** One PUT after a restore.

## Images of a running store
**Symptom.** After the restore of an atomic image, a token reached older content although the server had kept its cache directory.

**Cause.** The sequence grew only at a start, and none had followed the image.

**Fix.** Each check of the marker advances it by one. A server checks at its shutdown, and otherwise about every 2 s times the number of members.
An independent test of this fix, by a model, found that some of 16 servers had made no check after 30 s, and one of them started first. So each
server also reads the record every 2 s (`servers_save_a_position_that_another_server_has_advanced`). One that crashes within seconds
still knows nothing later than the image.

**Test.** `token_is_refused_after_a_restore_of_an_image_of_the_running_store`. **Cost.** About every 2 s, one PUT in the whole cluster, and one GET and one small file write on each server.

## What cannot be detected
If the first server on such an image has no cache directory, or one from the same time, then all that it can read equals what it reads
after a stop, where the token must be accepted (`token_is_refused_after_a_restore_of_all_disks`). The same holds for a backup of an
earlier release, which then equals a bucket whose servers were all stopped for the upgrade.

| | History | The client's `NAME+TOKEN` must be |
|---|---|---|
| 1 | The servers stop, and an image is taken. A server starts with an empty disk. | Accepted: a stop keeps the token, and any server can replace another. |
| 2 | After that image, the servers run, the client saves a write, and they stop. The image is restored, and a server starts with an empty disk. | Refused |

The objects, their times, the server's disk and the handshake are equal in both, since a plain NBD client sends nothing but the name.
