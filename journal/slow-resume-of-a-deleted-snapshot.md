# A slow resume failed the attachment of a deleted snapshot

**Found by** an independent test, by a model. A template was deleted and rebuilt under its name while an agent served the old snapshot. A restart of the agent in a store outage of 6 s then failed 2 or 3 of 10 such attachments.
After a restart with other URLs of the same servers, all 10 failed, without an outage and without the rebuild.

**Cause.** A resume with other addresses, or one that takes over 3 s, checks whether its addresses lead to another cluster. That check resolved the target's name, and took another volume for another cluster, and a missing name
for an error. But the attachment of a snapshot outlives its name.

**Fix.** For a snapshot, only the saved log of the cluster and the servers' addresses decide. A new command still checks the name after its resume, as it does after a fast one. A state without a saved log keeps the earlier check.

**Cost.** None measured. The comparison makes one more call if the name is missing or reused.

**Tests.** `cluster_comparison_ignores_the_name_of_a_deleted_snapshot`.
