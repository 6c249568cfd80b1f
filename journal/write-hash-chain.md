# A cloned gateway's fsync succeeded, and its data was never stored

## Problem

An independent test, by a model, cloned a QEMU guest with its memory while a gateway ran in it. Both copies had the same attachment,
and gave their next writes the same numbers. The owner took the second write of each number for a duplicate, and reported it as
durable. The fsync succeeded without its data in 3 of 3 clones, and `check` passed. A restore of an earlier memory image does the same.

A nonce, a process identifier or a boot identifier cannot tell the copies apart, because the clone has them too. Only their writes differ.

## Design

1. The gateway computes a hash chain over the offset, kind and payload of its writes, and sends each write's hash with it.
2. The owner keeps the last hash beside the last write number: in batch records, and so in replicas and tails, and in the manifest, also with a spill.
3. `Open` ends the attachment's earlier link under the volume's lock, and returns the hash of the last applied write.
4. A gateway that has another hash for that number, or no such write, fails with `Diverged` before it sends any command.

Because of step 3, every write that the owner applies during a link comes from that link. So one comparison at `Open` covers all of the link's
writes, flushes and reads, and its detach. The owner also no longer needs to ignore duplicates, and treats a repeated number as an error.
`models/cloned-gateways.pml` has no error in 540,688 states, and each of its five weakened variants violates an assertion.

| Option | Result |
|---|---|
| Return hashes in every progress event, and keep concurrent links | Not built. Each read's answer and each detach would need a hash too. |
| The owner computes the hashes | Not built. It costs server time for each byte, and both sides would have to agree on the start of the chain after an upgrade. An opaque value lets a gateway start a chain at any write. |
| Reuse the ring's CRC32C of the payload | This was the first plan, since it is free. But all blocks that end with their own CRC32C have the same CRC32C, and filesystem metadata has that form. So the chain uses XXH3. |
| A failed write keeps its hash when an empty write replaces it | Not built. A clone that still has the original write would complete it, although the volume has the empty one. The gateway rehashes instead, which is safe because step 3 leaves no link that can still deliver the original. |
| A format feature that awaits the activation | Not needed. Format version 3 ignores the bytes after a command and after an entry's summaries, and drops the hash whenever it changes the position. A missing hash is not compared, so protection starts with the first write between upgraded programs. |

The write ring needs the hash of the last durable write, from which a resume recomputes the others. Its header had no free word, and a larger
one would have moved the page table under a running gateway's reload. The hash therefore has 48 bits, and takes the word of `LastNumberCopy`,
which only served releases before format version 3.

## Cost

XXH3 takes 0.14 µs for 4 KiB and 34 µs for 1 MiB of cached data, all of it in the gateway. A write command and a batch record grow by up to 8 bytes.

`snapdisk bench WORKLOAD --via gateway` ran with release builds of `1360de2b` and of this change, alternately, three times each. One server, the in-memory
emulator with 50 ms of latency, the gateways and the generator shared 4 cores of a busy host. The variation between runs exceeds any difference, so these runs
cannot resolve a cost of a few percent.

| Measure | Before | After |
|---|---|---|
| `reference`, 10 volumes for 15 s: commit p99, ms | 92.0, 75.2, 77.7 | 78.9, 79.0, 76.2 |
| Its read p99, ms | 86.6, 73.2, 73.7 | 75.1, 73.7, 73.6 |
| Its PUTs a second | 92.2, 92.4, 91.7 | 92.0, 92.6, 92.0 |
| Its server cores | 0.15, 0.10, 0.14 | 0.15, 0.12, 0.14 |
| `sequential-write` of 2 GiB, MiB/s | 709, 871, 904 | 949, 605, 833 |
| Its CPU seconds of gateway and generator | 3.09, 2.73, 2.66 | 2.82, 3.30, 2.67 |
| Its server cores | 1.04, 1.18, 1.20 | 1.12, 1.02, 1.15 |
| `random-write`, thousands of writes a second | 68, 69, 68 | 116, 47, 94 |

## Tests

A QEMU guest with a kernel device was saved with `migrate`, and then ran twice. With `1360de2b`, both copies' fsyncs succeeded and one write was
missing in 3 of 3 trials. With the chain, exactly the fsync of the stored write succeeded in all 3. The module `attach::socket::clones` and the simulator's
round `ClonedGateway` do the same with a copy of the gateway's state.

An independent test, by a model, then found two gaps.

- A gateway that was upgraded from `1360de2b` had no hash in its ring until its next durable write. A clone of it that was killed with pending writes
  skipped the comparison at its resume, appended to the original's writes, and made the original fail. The earlier release leaves its last write number in
  the word of the hash, so the chain now starts after that number. Storing a hash of zero instead was rejected: after a rollback of the gateway and a second
  upgrade, the owner can have another hash for that write, and the only gateway would fail.
- If one copy wrote and detached cleanly, the other failed, but its restart had the same export name, and a client that reconnected read the first copy's writes.
  To the server this is a clean restart on one host. Only the host knows otherwise, because it still has the attachment's record, so it now requests a new name.
  The cost is a new name also after a kill between a detach and the removal of its record.

## Writes without a record

A resume could not recompute the hashes of writes that had found the state directory full, or any hash after a kill between the stores that replaced the
ring's hash. It skipped the comparison for them. `clone_with_unrecorded_writes_is_not_resumed_after_the_originals_write` showed the effect: the clone was resumed on
top of the original's write.

| Option | Result |
|---|---|
| Refuse each resume that cannot compare | Not built. A sole gateway with a full state directory would lose its mount at nearly every kill. |
| Keep one hash, and send one such write at a time | Not built. It allows 20 writes a second on a store with 50 ms. |
| Derive the hash from the link instead of the content | Not built. A restored image sends its writes into the same dead link, and cannot tell that they never arrived. |
| A larger header | Not built. It moves the frames under a gateway that reloads from `1360de2b`. |
| **Keep the sent hashes in the padding after the page table** | The padding is always allocated, and has 53 words with the default write buffer. That many such writes are in flight. |

A word needs no checksum: a stale value differs from the owner's hash, which is the right answer for a write that this copy never sent. Each link rehashes the writes that
the owner lacks, since the resume has replaced them by empty ones. A write buffer within 0.25 MiB of 218.5 MiB, or of that plus a multiple of 256 MiB, leaves no word.
At first its resume was refused if the owner had such a write: an independent test, by a model, lost the mount in 4 of 4 runs with `--write-buffer 229MB`. Rounding the size would
not have helped a gateway that reloads from `1360de2b`. So such a header keeps one hash in the field that marks a detach, which is unused while writes are sent.

The durable hash is now stored before its number, and its checksum includes that number. A resume finds the number that matches, so no kill leaves the hash unknown.

## The export name

The first rule asked for a new name while the host still had the attachment's record. Three tests showed a client reconnecting to the other copy's writes in spite of it:

- SIGTERM removed the record, because an idle gateway took the end of its attachment for the answer to its own detach;
- `host free` removed the record;
- an image from between two attachments never had one.

Now the host keeps its last attachment of each volume in a separate history, with a flag that only the owner's answer on the link of the detach sets. The name stays only if that attachment
is the volume's latest, and has the flag. Having sent the detach is not enough, since a restored image sends it into a dead link. The cost is a new name after a detach whose answer was lost.
Requiring an entry was rejected, because every name would then change at the upgrade, and at each restart of a container without a persistent record directory.

## A lagging clone ends the replay

If a failover loses one copy's unflushed write and the other copy links first, that one ends the replay. This was suspected of letting a flush succeed over the lost write, but tests
found no such case. The first copy must open a link before it can flush or read. It then replays the write, or fails if the clone has written or detached.
A plain reader in between misses an unsaved write after a failover, which the promises allow.

A snapshot whose request preceded the failover also misses it, and succeeds. That remains: the write has left no durable trace, so the new owner sees the same as with a sole gateway that never made it.
A durable count of links would not help, since an image has the link of its original. Only refusing every snapshot that overlaps the failover of an attached volume would.

## Limits

- No server can know which copy is the original. The first to write survives. Until then both are the same gateway, and replace each
  other's links with a growing delay. Either can detach cleanly, which fails the other.
- The writes that a gateway of `1360de2b` has numbered are never compared.
- A host without a history entry for the volume, as after 1,024 other volumes, keeps the export name as before.
