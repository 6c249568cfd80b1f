# An owner that could not commit kept its volumes

**Found by** a reading of the failure detector, by a model.

**Symptom.** A server renewed its lease, but its requests to another shard hung. Its volumes stalled until their gateways failed.

**Cause.** Monitors look only at renewals and pings.

**Fix.** If a GET or PUT has failed for 2 s, the server writes and reads a probe of 4 KiB on that shard, with six attempts in 4 s. If all fail,
a peer gets one attempt of 1.5 s. After three such rounds the server drains until its own probe succeeds.
`models/failure-detection.pml` shows why it needs a peer, and more than one round.

The probe's key ends with the failing one, so a fault that affects this key on every server blames none. It bypasses the queues,
and throttling counts as an answer, so a server's own load does not fail it.

**Tests.** `volume_leaves_an_owner_that_renews_its_lease_but_cannot_commit`, `server_with_a_broken_path_to_one_shard_takes_no_volumes_until_it_returns`,
`volumes_leave_a_server_whose_commits_time_out` and `requests_that_fail_on_all_servers_fence_none`.

**Cost.** Three requests every 2 s while a request keeps failing. It needs format version 3.

**Open.** A volume that cannot be moved stays, since [giving up the lease lost writes](owner-fenced-itself.md).
`volume_leaves_an_owner_that_cannot_reach_its_shard` is expected to fail. A fix that keeps the writes would relay the requests for that shard's volumes
through the peer whose probe succeeded, as one more duplicate of each attempt. A call holds at most 1 MiB, so the peer would have to fetch a segment's body.

The simulator has no mutation for it: one that ignores the result of the peer's probe survived seeds 0 to 599.
