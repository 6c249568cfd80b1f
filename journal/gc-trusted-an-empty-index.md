# GC trusted an empty listing of the index

**Found by** an independent check of clients' requests against the promises, by a model.

**How it showed.** The store lost both objects of a fork's pin, and half of its listings were falsely empty. GC deleted the inherited segments of 15 of 40 forks, which then gave EIO.

**Cause.** The search for forks without a pin listed the index without a known key.

**Fix.** It uses the listing that must contain each shard's end key. That key is now created only if the first listing lacks it.

**Test.** `empty_listing_of_the_index_does_not_hide_a_fork_without_its_pin` fails without the fix.

**Cost.** One PUT and one more LIST for each shard of the index, once. A collection waits while the listings are wrong.

**Open.** `volume list` has the same mistake, and omits volumes. No fix was tried, for lack of time (`list_of_volumes_trusts_no_empty_listing`, expected to fail).
