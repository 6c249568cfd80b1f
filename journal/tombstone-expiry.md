# Tombstones do not expire

**Problem.** A deleted volume leaves a tombstone and a name record for ever: 1.7 million objects a day at 10 forks a second. The goal was to leave none.
It is missed, and `deleted_volume_leaves_no_object` is expected to fail. The background sweep is paced by the number of live volumes, so the
tombstones cost storage, and the time of a full `gc` or `check`.

## Why they exist

The store may apply a request late or twice, and an ETag depends only on the content. Once a manifest's key is empty, duplicates of its PUTs can rebuild any
earlier version, and likewise its version record, its index entry and its name record. So no object that is deleted with the volume can tell a revived
volume from a live one. Only a permanent object can.

## Attempt 1: a retention

I built the deletion of both objects an hour after the collection, as measured on a monotonic clock. S3 refuses a signature after 15 minutes, so the
duplicates should have ended by then. It left no object in 400 cycles, for two more requests each, and passed 100 seeds of the simulator with a retention of 12 s.

It was dropped, because it adds a bound on the store's delay to the fault model, and no other promise needs one. It also showed what else an expiry needs:

- A late DELETE of a name record removes the record of the name's next volume, and no retention helps, since the collector can pause before it.
  Creators had to list the name's index entries and abandon each other's drafts, and lookups had to repair the record. A Spin model of that had 4.6 million states.
- A paused creator signs its first PUT anew, so the tombstone of a draft that another process had abandoned could not expire.
- A missing manifest no longer proved damage. A late upload looked like the remains of a lost manifest, and `check` reported it.

## Attempt 2: a stored horizon

A horizon needs no clock. Each server would number its volumes, an identifier would be a permutation of that number, and one permanent bitmap for each
block of numbers would record the expired ones before their tombstones are deleted. That is exact, and the loss of a bitmap harms no live volume.

`models/tombstone-expiry.pml` has this design beside the permanent tombstone, with arbitrarily late duplicates. It is correct (912 states), but only if the horizon is
read after each read of a manifest and after each commit. I had hoped to cache it, or to read it concurrently as the version record is: both variants revive a deleted volume.

| Cost, counted from the code | |
|---|---|
| Round trips | One more in each lookup, and so in each fork, attach and failover. Only a commit can overlap it, with its version record. |
| Requests of a [life cycle](life-cycle-requests.md) | About six more, against a goal of 30 that the cycle barely meets |
| Protocols | The horizon, the names of attempt 1, and a second horizon for requests |

The last is needed because the tombstone also recognizes duplicates of the volume's requests. Without it, a late duplicate of `attach --fork-of` creates the volume
again, so each request would need a date from the cluster, and a check after its draft is stored. An idempotency key is any text, so it would still leave its object.

I did not build it. It puts a round trip and three new protocols on every volume's path to save two small objects.

## Other options, by reasoning

| Option | Why not |
|---|---|
| One horizon for all identifiers, and a new stamp in each live manifest before it advances | It rewrites every idle volume, and one that a listing has missed is lost. |
| All members acknowledge a horizon, so that they can cache it | A paused server that has been fenced still runs administration calls. Each would need a confirmation, which is the same round trip. |
| A new volume reuses a tombstone's identifier | A late DELETE of the old volume's pin removes the new one's, if both are forks of one snapshot. |
| A new volume reuses only the manifest's key, by compare-and-swap | It needs no further read, and bounds the tombstones by the peak number of volumes, so it is the one to try next. The key must then derive from a part of the identifier, and existing identifiers have no spare bits, so it needs a new key format. |
| Delete only the name record | It is safe without a clock, but needs the name protocol of attempt 1 and a further LIST, and no sweep lists name records. |
