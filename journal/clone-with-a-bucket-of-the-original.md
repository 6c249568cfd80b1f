# A clone with one of the original's buckets damaged the original

## How it showed
In an independent test of recovery, by a model, a clone of a cluster with two buckets named one copy and, by mistake, one original.
It started. Its writes changed 13 of the original's 64 volumes, and its `gc` destroyed a fork.

## Cause
The start-up test compared the buckets' identities, which a copy shares with its original.

## Fix
Each start moves all shards through two generations of `store/lineage`, with random stamps. A generation begins only once all
shards have the previous one, so crashes and concurrent starts leave them at most one apart. A bucket of another copy is further apart.

That proves nothing while neither cluster has started since the copy: the buckets are then equal, and the mistake is the same
operation as moving one shard. So a list in which only some locations have changed is refused too. The error states a code that
accepts that list in that generation. A Boolean option would stay in configuration files, and be copied to the next clone's.

Asking the recorded location whether it still holds the original was rejected, since it sends signed requests to an endpoint that
is no longer configured.

## Tests
`refuses_shards_of_different_copies`, `move_of_one_shard_needs_one_confirmation` and
`concurrent_and_interrupted_starts_keep_the_shards_together`.

## Cost
With several buckets: one new object in each, five more round trips at the start, and one confirmation after a change of only
some locations, or the loss of that object. A mixed list is still accepted if neither cluster has started since the copy, and
its names are all unchanged or all changed.
