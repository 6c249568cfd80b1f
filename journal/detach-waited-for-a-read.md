# A detach waited for a read whose client had gone

**Found by** an independent test, by a model.

**How it showed.** One uncached read waited for the store, while writes and the manifest worked. After SIGTERM the gateway closed its connections, and then did not exit, not even for a snapshot.

**Cause.** A detach waited until its queue had no query.

**Fix.** It waits 5 s for queries, and then only for the writes. The remaining queries fail at the attachment's end. Failing them at once would give EIO to reads of a device that are about to complete,
and their late answers would break the link.

**Test.** `detach_does_not_wait_for_a_stalled_read`.
