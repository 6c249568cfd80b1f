# A repeated request described another volume

**Found by** an independent test of the HTTP API, by a model.

**How it showed.** After a name's reuse, a repeated resize returned the new volume's identifier and token. A repeated create,
snapshot or restore returned `not_found`, which means "no effect". A refused `reset-export` took effect when it was repeated.

**Cause.** A volume inherits the request identifiers of its name, and the response described whichever volume held them. A
dropped snapshot left no description. `reset-export` recorded no refusal.

**Fix.** An identifier before the volume's own creation request is inherited. A manifest names its predecessor, so the response
describes the volume on which the request took effect. A dropped snapshot's description stays for as long as its request is
remembered. Detach, recover and move had the same mistake, and look up their volume the same way. Where an earlier release has
discarded the result, the error is `internal` and says that the request took effect. The move of a deleted volume first got that
error too, which a seed of the simulator rejected; it now succeeds.

A refused reset is recorded in the export record, not in the manifest, because that is the object in which a reset commits.

**Tests.** In `repeated_requests.rs`: `repeated_requests_describe_their_own_volume_after_the_reuse_of_its_name`,
`repeated_move_of_a_deleted_volume_is_not_reported_as_refused` and `refused_reset_of_an_export_name_stays_refused`.
`late_duplicates_have_no_effect` asserted the two wrong answers, and now asserts the first results.

**Cost.** Three optional fields, whose loss leaves a repetition without effect. A manifest or tombstone holds up to 256
descriptions. A repetition reads one manifest for each reuse of the name.

## A repetition returned the latest size and token
The response was built from the current manifest. Now a commit that changes the size, token, class, limits or schedule keeps the
previous values, under the last request that had them. A repeated create, fork, resize, restore or change of settings returns those.
The owner, epoch, attachment and snapshot count are still the current ones, as is the response to a recovery, whose
takeover follows its commit. A server of an earlier release drops the values, and a repetition then returns later ones.

**Tests.** `repeated_request_returns_its_first_result` and `repeated_requests_return_their_first_size_token_and_limits`.

**Cost.** An optional field with at most one entry for each remembered request, and none for a volume whose values never change.
