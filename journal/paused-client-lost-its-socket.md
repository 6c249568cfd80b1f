# A gateway closed a client that was paused within a write

**Found by** an independent test of the clients, by a model.

**Symptom.** `qemu-img` was stopped for 75 s, and then got EIO.

**Cause.** A payload holds part of the write buffer, so it had a timeout of 60 s, even if nothing else needed that buffer.

**Fix.** After 60 s, the connection is closed only once another write waits for the buffer. That can be a write of the same client on another connection.

**Cost.** A client that never continues keeps its connection and that memory until then.

**Test.** `client_that_pauses_within_a_payload_is_closed_only_for_a_waiting_writer`.
