# Dead pooled connections stalled a read for 30 s

Found by an independent test of the environment, by a model. It dropped the packets of all established connections to the
store, as the failover of a firewall does, while new connections worked.

**Cause.** Each attempt and hedge took another idle connection from the pool, and waited for its timeout. A burst of reads
leaves hundreds.

**Fix.** A connection that has been idle for 4 s is not reused. Replacing the client after a timeout was considered, but each
new client loads the system's certificates, and would do so throughout an outage.

**Cost.** A request after 4 idle seconds opens a connection, with its TLS handshake. Lease renewals keep theirs at the default interval.

**Test.** `connection_is_not_reused_after_5_idle_seconds`.
