# GC trusted an empty listing of the index

Superseded by [Every empty listing is verified](verified-empty-listings.md).

**Found by** an independent check of clients' requests against the promises, by a model.

**How it showed.** The store lost both objects of a fork's pin, and half of its listings were falsely empty. GC deleted the inherited segments of 15 of 40 forks, which then gave EIO.

**Cause.** The search for forks without a pin listed the index without a known key.

**Fix.** It uses the listing that must contain each shard's end key.

**Withdrawn.** Creating that key only if a first listing lacks it would save requests. But it changed the timing of each cluster's start, and with it the schedule of every test in virtual time.
Two then failed: `throttled_servers_batch_more_and_keep_their_leases`, with a p99 of 722 ms against 600, and `connections_and_unflushed_writes_survive_changes_of_the_class`, with one
`replicated` commit of 51 ms. Neither was diagnosed, so those limits may hold only for some schedules.

**Test.** `empty_listing_of_the_index_does_not_hide_a_fork_without_its_pin` fails without the fix.

**Cost.** A refused PUT and a GET for each of the index's 16 shards, in each such search. The limit of 200 requests in
`rewrite_reads_a_scattered_segment_once_and_not_once_for_each_batch` grew by those 32; it counts 221. A collection waits while the listings are wrong.

**Open.** `volume list` has the same mistake, and omits volumes. No fix was tried, for lack of time (`list_of_volumes_trusts_no_empty_listing`, expected to fail).
An independent test of the fix, by a model, found it in the listing of a fork's origin marker too, which is read if the fork's manifest is also lost. That deleted the data of 16 of 16 forks
(`empty_listing_of_its_origin_does_not_hide_a_fork_without_its_manifest`, expected to fail). A known key under that prefix is left to try.
