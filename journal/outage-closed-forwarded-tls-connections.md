# With TLS, a store outage of 66 s closed every forwarded connection

**Found by** an independent test of the fix for [longer outages](long-outage-closed-forwarded-connection.md), by a model: 6 of 6 runs with TLS, and none without.

**Cause.** The socket's monitor takes a pending poll as proof that a reader waits for data. TLS polls until the socket is empty, and then returns what it
has. So the owner's wait for its lease counted as the forwarder's silence. By the code, the same mistake also understated the age of a write that arrived
while the server was not reading; that was not reproduced.

**Fix.** The dispatcher ends the wait after each request and each payload that it has read. That takes one more uncontended lock for each, and was not timed.

**Test.** `forwarded_tls_connection_survives_a_store_outage_of_75_seconds`.
