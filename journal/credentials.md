# Credentials

## Problem

Four kinds of connection need authentication: plain NBD clients, gateways, peers and the HTTP API.
Servers have no shared state but the bucket, and a cluster must grow without new certificates.

## Decisions

Only the chosen options were built. The others were rejected on paper.

| Question | Rejected | Chosen |
|---|---|---|
| Where TLS starts | A TLS port for peers and gateways beside STARTTLS: two paths to secure | STARTTLS on the one NBD port. Peer and gateway calls are NBD options, so one upgrade covers all three. |
| Server identity | One certificate for each host: every new server needs the authority's key | One certificate with the fixed name `snapdisk`. Only it has the purpose `serverAuth`, so a client cannot pose as a server. |
| Where grants live | A table in the bucket: a store round trip at each connection, or a cache that is stale after a revocation | In the certificate (a URI name) and in the token. The cost is that revocation is a list in the configuration, and needs a rolling restart. |
| Token signature | The authority's ECDSA key | HMAC with a key that the servers have. A server can then mint tokens, but it already has the store's credentials. |
| Forwarded connections | Sending the grant to the owner | The accepting server enforces it. Only the servers' certificate may forward. |

## Holes found while building it

- Gateways name a volume by identifier after the first call, so checking the name at `Resolve` was
  not enough. Every call is checked; a limited grant costs one manifest read on a server that does not
  own the volume.
- A page of the volume list was filtered by the grant, but its cursor was the key of the last volume
  scanned. With `limit=1`, any credential could have listed all names. Cursors are now encrypted.
- An option may have 1 MiB, which an unauthenticated client could occupy on each of 5,120 sockets.
  Before STARTTLS the limit is 8 KiB.
- `tokio::io::split` does not end the outgoing direction when its write half is dropped, which
  `Connection` promises. The TLS halves are therefore our own.

## Cost

`snapdisk bench` against one server and an in-memory store with 50 ms of latency, on a 32-core machine
with a load average of 60 to 125. Latency and throughput meant nothing under that load, so these are the
server's CPU times.

| Load | Plaintext | TLS |
|---|---|---|
| `reference`, 90 s, one run each at the same time | 0.24 cores | 0.28 cores |
| `sequential-write`, 2 GiB, four alternating runs | 4.9, 4.0, 4.7, 3.7 s | 6.6, 4.6, 5.2, 5.2 s |

`snapdisk status` over HTTPS first took 53 and 58 ms (means of two series of 20 runs, with no store
latency), of which 46 to 50 ms were user time. AWS-LC seeds its random generator from CPU jitter at its
first use. Built without that source, so that it seeds from the kernel, the same command takes 9 ms.
`.cargo/config.toml` sets this, but `cargo install --git` does not read that file.

## TLS 1.2

The first version accepted only TLS 1.3, and its tests used QEMU and libnbd, which both have it. NBD's
specification requires TLS 1.2, and `nbd-client` 3.24 offers nothing else by default, so the kernel's
own client could not connect to a server with credentials. Servers now accept both, and a kernel test
covers it. snapdisk's own clients still offer only 1.3, so they cannot be downgraded.
