# Encryption at rest, and the purge of a tenant

**Problem.** A customer's data could not be erased. After a deletion and `gc`, plaintext stayed in a server's cache file, and a secret that was
overwritten before a fork stayed in the bucket. The goal was a key for each tenant, at a cost of at most 5% of commit p99 and 15% of throughput.

## Where to encrypt

| Option | Result |
|---|---|
| Whole objects | A log entry mixes tenants, a read fetches a range, and a takeover copies records without their keys. Not built. |
| The payload of each stored block, inside its checksum | **Chosen.** Log entries, replicas, segments, caches, peer fetches and backups all hold stored blocks, so one function covers them. |

The checksum covers the ciphertext. So everything that decides about damage works without a key, and a failed decryption of bytes with a correct checksum is
a `KeyError`, which no recovery rule matches.

## The cipher

Times are for 4 KiB, with aws-lc-rs on one core of a busy machine.

| Option | Encrypt, decrypt | Result |
|---|---|---|
| AES-256-GCM with random nonces | 0.63, 0.60 µs | A key is safe for only 2^32 blocks, which is 16 TiB. |
| AES-256-GCM with a derived key for each epoch, and a counter | The same | A restored snapshot of a server's VM repeats counters, and a repeated nonce reveals plaintext. Each block needs its salt, and readers need a cache of derived keys. Not built. |
| ChaCha20-Poly1305 | 1.9, 2.2 µs | Slower, with the same problem. |
| AES-128-GCM-SIV | 1.39, 1.41 µs | Too little gain for the shorter key. |
| AES-256-GCM-SIV, with a hash of the first location as the nonce | 1.62, 1.60 µs | **Chosen.** It needs no state and no random number, and an object that is built twice has the same bytes. Replica records share one object identifier, so their nonces can repeat, which reveals only that a block was rewritten with the same content. |

[The manual](../docs/encryption.md#cost) has the measurements. Commit p99 was 2 to 3% lower in two runs, and 34% higher in a third, whose median second had the same
p99 as without encryption. The machine ran compilers meanwhile. Replicated p99 varied from 20 to 164 ms on both sides, so it says nothing.

**The throughput target is missed** when two cores limit one volume: sequential writes lose 22 to 35%, cached sequential reads 2 to 25%, and cached random reads 7 to 26%.
At 900 MiB/s the cipher alone needs 0.37 cores. Plain GCM would need 0.14, and the codec byte leaves room for it. A first measurement with a single server showed
a loss of only 3 to 6%, but there each request waited for the store's confirmation, so it did not measure the cipher.

## Who needs the key

The first design refused an acquisition without the key. Then a lost master key would keep a dead server's log forever, and its volumes could not even be deleted. Now only a
session needs the key. A server holds it only while a volume or a snapshot reader uses it, so no cache needs invalidation, and its read overlaps the acquisition.

A new volume gets its key identifier from the reservation of its quota. A separate read of the tenant's record would add a request to clusters without encryption, and a
decision by the server's own configuration would let a server without the master key create a plaintext volume. Simulator seeds without a master key
had the same debug log and counters as before the change.

## Forks across tenants

A fork keeps its source's ciphertext even after compaction, so a purge would have to know every dependent volume forever. That needs a key identifier in each block, and a registration
that races with the purge. Refusing such forks needs neither. Unencrypted templates are still shared.

## The purge

- Keys are stored under the tenant's name, not in its record. So a rebuilt record loses no key, and one listing finds the keys of deleted tenants and of restored volumes.
- A destroyed key is a record without a key. After a DELETE, a late duplicate of the creation would bring it back.
- A delayed purge could destroy the key of a later tenant of the same name. It now reads the tenant's record again after its listings.
- An open snapshot connection kept reading from the cache after the deletion, so the purge revokes the key on each server.
- The first version waited for every member's answer. In 39 of 60 encrypted seeds the rewrap, which had the same rule, never ended, since a dead server stays a member while any volume needs its log.
  A silent member whose log is closed is now skipped.

Each of the ten mutations in `crates/sim/mutations/encryption.toml` is detected by the first encrypted seed.

## On a quiet machine

Three alternating runs of the merged code, with three servers of 2 cores, default caches and one plain connection. The commit loads did not start, because of an error in the script.

| Load | Unencrypted | Encrypted |
|---|---|---|
| `sequential-write`, MiB/s | 586, 739, 822 | 570, 685, 566 |
| Cached `random-read`, thousand IOPS | 63, 66, 61 | 61, 57, 64 |

Writes lose 3 to 31%, and 23% by the medians, so the goal of 15% is missed there too. Random reads lose 4% by the medians.
