# `declare-lost NAME@ADDRESS` was refused for an awaited peer

**Found by** an independent test, by a model. The command failed with "no volume waits for server", while `status` listed that server.

**Cause.** Only the search for awaited replicas knew the form with an address. Three other comparisons took the argument for a bare name: for the members of a peer set, for the
owner of a log whose replica set is unknown, and for the fence that the loss of a replica implies.

**Fix.** All four use `is_named`. It costs nothing. **Test.** `awaited_peer_can_be_declared_lost_with_its_address`.
