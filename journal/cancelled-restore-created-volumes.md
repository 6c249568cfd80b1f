# A cancelled restore went on creating volumes

**Found by** an independent test, by a model. After Ctrl-C, two of three volumes appeared up to 40 s later, from the wrong backup, and blocked the restore of the right one.

**Cause.** The coordinator closed its connections to the other servers, but a server never looked at a peer's connection while it executed a request.

**Fix.** A batch of a backup command, or of `gc`, `check` or `run-schedules`, ends within 50 ms of that close, as the coordinator's own share always did. No message changes.

Letting the coordinator make each volume ready would also cover a partition, which hides the close. But a batch returns only with its slowest volume, and nobody would renew the finished drafts meanwhile.

**Test.** `cancelled_restore_creates_no_volume_on_any_server`.
