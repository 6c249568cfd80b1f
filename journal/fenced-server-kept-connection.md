# A fenced server kept a connection whose partial write waited for the store

**Found by** an independent test of the core, by a model.

**Symptom.** After a write of 512 bytes to an uncached block, the connection to an owner without the store stayed open and silent
through the takeover, so its client never reconnected.

**Cause.** A connection watches for the end of its session only between requests, and the write waited for the rest of its block for ever.

**Fix.** That read ends with the session.

**Test.** `fenced_server_closes_a_connection_whose_partial_write_waits_for_the_store`.

**Cost.** None.
