# The loss of a closed log's state stranded a gateway

**Found by** an independent test, by a model.

**How it showed.** A gateway was paused or dead during a rolling restart, and the store lost the state of its last owner's log. `check` passed, but every server refused the gateway and its resume as one of another cluster.

**Cause.** A gateway names its cluster by that log, and the state was the only evidence. No volume needs a closed log's state, so nothing restores it.

**Fix.** If the state is missing, any object of the log counts, such as its seal. The first start on a copy of the bucket lists the original's logs by the same rule, so a copy still refuses them.
Letting the gateway try several logs would not help one that has seen a single server, or one of the previous release.

**Cost.** A listing for each call from another cluster.

**Test.** `gateway_is_accepted_after_the_loss_of_its_last_owners_log_state`.
