# Identity across copies of a bucket

## The problem

Two assumptions fail once a bucket is copied.

- **"An identifier is never reused."** A segment was named by volume, epoch and a sequence from 0. A
  restored bucket repeats those counters, so a disk cache held other bytes under the same name, with a
  valid checksum. A volume and its snapshot returned the discarded data, and `check` found nothing.
- **"A member is at its address."** A copy holds the addresses of the original's servers. Until it had
  taken their volumes over, a cluster on the copy forwarded its clients' writes to the original.

## Objects

| Option | Result |
|---|---|
| Bind the disk cache to `store/identity` | Fails: a copy has the same identity. |
| Empty the disk cache at each start | Safe for the cache, but every restart is cold. A segment that an incomplete restore leaves behind would still be taken for the upload of that name. |
| A random field in the segment identifier | Changes keys, pages and checksums, so it needs a new format and cannot start during an upgrade. |
| **A random first sequence in each epoch** | Chosen. Only the order within an epoch matters, so 0.1.0 reads these segments. |

The first sequence is in 2^62..2^63. By the encoding, a page grows by at most 8 bytes for each epoch that
it references. A sequence below 2^62 marks a segment of 0.1.0, which the disk cache does not recover at a
start. Discarding only the cache files of 0.1.0 would not do: during an upgrade a new server caches an old
server's segments, and a restore followed by a second upgrade repeats their names.

Snapshot identifiers were the other counter that outlives a server, in a gateway and in its export name.
They now have 32 random bits. Volumes, logs, tokens and attachments were random already. Epochs, write
sequences and manifest versions are compared only within a bucket or a running server.

## Peers

| Option | Result |
|---|---|
| A cluster identifier in the bucket, or in the credentials | Fails: both are copied. |
| The store's URL as the cluster's name | Splits a cluster whose endpoint is renamed one server at a time, and misses a restore. |
| The caller names the incarnation that it expects | Not enough alone. A copy of a running cluster, such as a snapshot of the store's disk, names running incarnations. |
| **That, and the recipient finds the caller's log in its bucket** | Chosen. A copy lacks every log that is created after it. |

The recipient looks in its list of members first, so only a new or foreign caller costs a GET. Pings skip
that check, because failure detection must work without the store. A gateway has no log, and names that of
the last server that has answered it.

Both names travel in a call of their own, which costs one round trip for each new connection. Fields in
the existing calls would cost none, but 0.1.0 would ignore them and execute the call, and trying an upgrade
on a copy is a likely use of one. It refuses the unknown call, and the caller then asks for its log with a
ping on the same connection.

The recipient accepts any incarnation of its own process, since forwarded connections outlive a fence.
Two callers had relied on any process answering at an address: the vote on an eviction now asks each
incarnation there, and the confirmation of a forwarded connection takes a refusal as the connection's end.

Addresses also reach clients that can check nothing: the URI of `volume show`, the servers that a gateway of
0.1.0 learns, and the first call of `attach`. Those get only members that have accepted a call.

## Measurements

`snapdisk-sim --seeds 0..400` had 112 rollbacks and 120 second clusters, and no failure. With one safeguard
removed:

| Mutation | First failing seed |
|---|---|
| `segment-sequence-counted-from-constant` | 2 |
| `snapshot-identifier-counted` | 2 |
| `recipient-not-checked` | 19 |
| `peer-cluster-not-checked` | 1 |
| `forwarder-cluster-not-checked` | 1 |
| `gateway-names-no-cluster` | 16 |
| `unconfirmed-address-reported` | 1 |

## What remained

[Modification times](clients-continued-on-bucket-copy.md) later closed these cases.

- A restored bucket equals one whose servers were only stopped, and a token survives a clean stop. So a plain
  client that reconnects by itself can reach the restored content.
- A gateway whose last server was running when the copy was made is accepted by both clusters. It reaches the
  wrong one only if that has taken over an address.
- A server of 0.1.0 does not check its callers, so it is protected only from a copy that precedes its start.
