# A move to a server at its connection limit closed connections

**Found by** a review of the connection limit, by a model.

**Symptom.** After the move, the client's next write failed with a reset.

**Cause.** The target refused the forwarded link as it would a new client, and the refusal was final.

**Fix.** An established connection may use one of 512 further slots, and waits if those are taken. Refusing the move was rejected: the
target can fill up during it, and a stopping server may have no other.

**Test.** `move_to_a_full_server_keeps_connections`.

**Cost.** A server can exceed `max_connections` by 512.
