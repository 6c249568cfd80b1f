# A TLS 1.2 connection ended after 2^24 records

**Found by** an independent test, by a model.

**Cause.** rustls limits an AES-GCM key to 2^24 records, and TLS 1.2 cannot replace a key, so the server closed the connection.

**Fix.** With TLS 1.2, the NBD port offers only ChaCha20-Poly1305, which has no such limit. Raising the limit would weaken the
cipher, and a server-side order of suites would also change the choice in TLS 1.3.

**Test.** `nbd_has_no_tls_12_suite_with_a_record_limit` checks the configuration. No test sends that many records.

**Cost.** An NBD client that has neither TLS 1.3 nor ChaCha20-Poly1305 is refused. The change in throughput was not measured.
