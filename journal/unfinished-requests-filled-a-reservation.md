# Failed retries made a tenant's volume undeletable

**Found by** an independent test, by a model.

**How it showed.** While a volume waited for its peers, 1,000 deletions without a key ended as `unavailable`. From then on, each deletion and resize of it got
"too many requests in progress", also after a recount and a restart.

**Cause.** Each attempt adds its identifier to the volume's reservation, and only an outcome in the manifest removes it. At the limit, new requests were refused. The limit
of 10,000 reservations had the same flaw.

**Fix.** At either limit, the ledger names 64 pending changes, and the request cancels them as it does for a quota: after 5 s, by recording their refusals. Forgetting
them instead would let a delayed resize commit without a reservation.

**Tests.** `abandoned_requests_to_a_volume_do_not_block_later_ones` and `abandoned_requests_to_other_volumes_do_not_block_a_creation`.

**Cost.** The request that meets the limit takes over 5 s.
