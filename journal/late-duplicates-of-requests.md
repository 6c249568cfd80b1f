# A late duplicate of a request acted again

**Found by** a reading of the manual's assumptions, and shown on real processes by an independent test of the API, by a model.

## How it showed
After 256 later requests, a duplicate of a delete deleted the next volume of that name, and one of a restore replaced a saved
write. A duplicate of a `drain` drained the restarted server. Refusals, resets of exports, changes of the cluster's settings and
`declare-lost` had the same gap. The simulator hid the drain by restarting drained servers.

## Cause
Records listed only their last 256 requests, and `drain` and `declare-lost` recorded none.

## Fix
- A request gets its own permanent object before it leaves a list. A request to a record with a full list looks for that object,
  and the functions that write the record look again before their compare-and-swap, since an attempt can wait in between.
- The first attempt of a `drain` or `declare-lost` stores the logs on which it may act, or none if it finds no target.
- A `drain` refuses a process that started after the request was received. The simulator no longer restarts drained servers.

| Rejected by reasoning | Why |
|---|---|
| Keep all keys in the manifest | Each checkpoint writes them: 9 MB after a year with a snapshot and a deletion each minute. |
| Refuse a request that may be older than the oldest key | Keys have no order, so that is every HTTP request to a name with a full list. |

## What remains
- An archived request has lost its result, so its duplicate gets `internal`, which says that the request took effect.
- A request of which no attempt has reached a server is a new request, however late it is. It has its effect once.
- Earlier releases archive nothing, and the forced deletion of a damaged manifest loses its last 256 keys.
- The identifier of a refused attachment is still checked only against the last 256 refusals.

## Tests
In `repeated_requests.rs`, `duplicate_has_no_effect_after_many_later_requests` and the six tests before it;
`duplicate_of_a_declaration_does_not_apply_to_a_later_log`. No seed sends 256 requests to one name, so the archive has no mutation.

## Cost
From the 257th request of a name: two more round trips (two GETs and a PUT), and a permanent object of under 100 bytes.
A `drain` or `declare-lost` with a key costs one PUT and one such object. If the server rejoins between two attempts, the drain
is refused, and must be repeated.
