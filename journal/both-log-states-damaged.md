# An owner kept serving after the loss of both log states

**Found by** the design review of the replicated log, and reproduced by an independent test, by a model. Both states of an
owner were corrupted while its set was cut off from the store. After `volume recover` on a fourth server, the old owner
still returned stale data under its peers' grants, and its FUA writes were lost.

**Cause.** Only those two states named the set, so nothing sealed it. The peers stop their grants when they read a rebuilt
state, which they could not.

**Fix.** The owner also stores each set in `logs/LOG/replica-set` before it uses that set. If both states are damaged, the
incarnation's log is closed first, and the replicated one is rebuilt with this set and sealed as usual. That also keeps
the writes that only the replicas have. If the record is corrupt too, the log is not rebuilt, so recoveries and restores
stall.

Limiting the grants would end commits in a long store outage. Requiring `declare-lost` for every unknown set would give
up the replicas' writes.

**Tests.** `recovery_fences_a_set_without_the_store_if_both_states_are_damaged` and
`recovery_waits_while_the_set_record_is_corrupt_too`. The simulator damages both states, and a mutation omits the record.

**Cost.** One more concurrent PUT for each change of a set, and one small object for each replicated log. Earlier releases
ignore the key, so it is written in every format version: a set that is formed during an upgrade can outlast it.

## The set record is lost too

If the set record was missing as well, or the owner ran an earlier release, the log looked like one that never had a set.

Asking every server for its replicas was rejected by reasoning: peers without the store are removed from the member list within
seconds, and keep granting. Only the owner is still known, from the manifest.

**Fix.** A failed acquisition reports `data_loss`, which permits a recovery, a restore, a detach or a deletion, only once the owner has
confirmed that it is fenced, another server answers at its address, or an operator has run `declare-lost`. Until then it reports
`unavailable`, and `status` names the owner. A refused connection is no proof, since a firewall can cause it.

**Tests.** `recovery_fences_a_set_without_the_store_if_its_set_record_is_lost_too` and
`dead_owner_with_an_unknown_set_is_restarted_or_declared_lost`.

**Cost.** After the loss of all three objects, a dead owner must be restarted or declared lost. The recovery still gives up the
writes that only the replicas had.
