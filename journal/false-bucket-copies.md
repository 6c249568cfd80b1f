# A healthy bucket was taken for a copy

Superseded by [One cluster generation instead of rewritten tokens](cluster-generation.md).

**Found by** an independent test of the [detection of copies](clients-continued-on-bucket-copy.md), by a model.

**Symptom.** A start with no other running server replaced all tokens, and a gateway that had used only this bucket got EIO.

**Cause.** A changed time of the marker proves a copy only if no server has served since the change. The start checked only that none was serving now.

| Trigger | Fix |
|---|---|
| The emulator was upgraded, and reports 0 for earlier objects. | A time of 0 is no time. Requiring a later time was rejected, since the target of a migration can have a slower clock. |
| The previous release restored the bucket after a rollback, and served it. | The marker exists only from format version 3, which no earlier release serves. |
| The marker was rewritten under running servers, as by a re-encryption. | A server with a lease replaces a changed marker. It checks at random intervals, and at the start of its shutdown. |

**Tests.** In the end-to-end `bucket_copies`: `upgrade_of_the_emulator_keeps_the_tokens`,
`upgrade_after_a_restore_by_the_previous_release_keeps_the_tokens` and `rewrite_of_the_marker_under_a_running_server_is_no_copy`.

**Cost.** One GET a second for the whole cluster. A shutdown takes two more round trips, and at most 750 ms more. A backup from the
middle of an upgrade is not recognized.

## A rewrite just before all servers crash

If all servers crash within seconds of a rewrite, before any has checked, the next start found a copy. It sees the same
bytes, and a changed time, after a crash that is followed by a copy, where it must replace the tokens. The times of the log states
do not separate the two, since a copy may write them before or after the marker. That was first taken to exclude a fix. A review, by a model,
noted that a refusal suits both histories, and that the operator knows which has occurred.

**Fix.** A server that has used the bucket refuses to start if the marker's time is its only evidence and a member's log is still open. Its error states one
confirmation code for each history.

**Tests.** `rewrite_of_the_marker_just_before_a_crash_is_no_copy` and `confirmed_copy_after_a_crash_refuses_the_tokens`.

**Cost.** One more start with a code, also for a migration that follows a crash. Gateways stall until then.

**Limit.** A first server without its cache directory still finds a copy, as each server of a clone must
(`rewrite_of_the_marker_before_the_loss_of_a_cache_directory_is_no_copy`, expected to fail). Refusing it too was not built: it would add the confirmation to each clone of a crashed cluster.
