# Clients without a credential locked out valid ones

**Found by** an independent test of the interfaces, by a model.

**How it showed.** Thousands of silent connections took every slot of the NBD and API ports, so valid clients, peers and
`/livez` were refused. A client that repeated a request with status 401 kept its slot for ever.

**Cause.** A connection got its slot before its authentication, and a full listener refused the newest one.

**Fix.** A full listener closes its oldest unauthenticated connection instead. A separate small pool was rejected, since a burst
of valid handshakes would overflow it. A response with status 401 closes its connection.

**Tests.** `silent_connections_lock_out_no_client`, `only_the_oldest_unauthenticated_connection_is_evicted` and
`unauthenticated_api_connection_is_closed`.

**Cost.** None below the limit. A flood that replaces all free slots within one handshake still evicts that handshake.
