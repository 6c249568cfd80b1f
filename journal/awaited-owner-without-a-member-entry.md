# A volume waited for a server that `status` omitted and `declare-lost` refused

**Found by** an independent test of the operator's tools, by a model. `a43bc3ed` has it too.

**How it showed.** All three servers of a `replicated` volume were killed, its owner stayed down, and the store lost that owner's member entry. Reads stalled, `status` named nothing, and `declare-lost` said that no volume waits.

**Cause.** Both commands read only the logs of members. The waits for a peer set and for an unknown replica set already wrote the entry again; the ordinary wait for a replica did not.

**Fix.** An acquisition that has to wait for a replica writes the entry from the manifest's owner, if the list lacks it.

**Test.** `awaited_owner_is_declared_lost_after_the_loss_of_its_member_entry`.

**Cost.** None while the entry exists.
