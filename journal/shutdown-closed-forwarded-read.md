# The owner's SIGTERM closed a forwarded connection during a slow read

**Found by** a review of the [fix for slow payloads](shutdown-closed-forwarded-connection.md), by a model.

**Symptom.** A forwarded read waited for the store. Its owner moved the volume and exited after 2 s, and the client's connection closed.

**Cause.** A forwarder follows a move only once each request has an answer, and the owner finished its reads.

**Fix.** A stopping owner answers the reads of a released volume with ESHUTDOWN, and the forwarder repeats them. An ordinary move still
finishes them, since repeated moves could otherwise starve a slow one.

**Test.** `slow_forwarded_read_follows_the_volume_of_a_stopping_owner`.

**Cost.** The read starts again.
