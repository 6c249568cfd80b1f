# What snapdisk takes from SlateDB and Neon

Read before the first line of the engine: SlateDB's RFCs 0001 (writer protocol), 0026 and 0029, and
the correctness part of Neon's RFC 025. Nothing here was measured.

| Source | Finding | What snapdisk does |
|---|---|---|
| SlateDB 0001 | A new writer raises an epoch, and fences the old one by taking the next log number. | The same two steps, in the other order: the seal closes a server's log, then each volume's epoch advances. One log serves many volumes, so the two fences are separate objects. |
| SlateDB 0026 | A create-only PUT fences only while the object exists. After GC, a paused writer's create succeeds again. | The manifest is one key that is replaced by `If-Match`. Manifests, log states and seals are never deleted. |
| SlateDB 0029 | A timestamp cutoff deleted objects that were uploaded but not yet published. The fix still assumes bounded skew. | The writer publishes a watermark in its manifest. GC uses no clock. |
| Neon 025 | With the generation in every key, two owners never write the same object. | Segment keys contain the epoch. |
| Neon 025 | Deletes need fencing too, so a node validates its generation with the control plane before it deletes. | There is no control plane. A collector takes roots and watermark from one manifest read, and no later manifest may reference what that read shows to be garbage, so a delete needs no validation. |
| Neon 025 | An old owner can still publish an index that the new owner never sees. | Not acceptable for a disk, whose flush must survive: the manifest CAS leaves one line of history. |

Not taken:

- **Numbered manifests** (SlateDB). Finding the newest takes a LIST, and old ones need a GC boundary.
- **An LSM tree for the block map.** Block indexes are dense integers, so a radix tree finds a block
  in a fixed number of steps, and needs no compaction of its own.
- **A generation service** (Neon). It would be a second stateful dependency.
