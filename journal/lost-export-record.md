# A lost export record admitted an old client to other content

**Found by** an independent test, by a model. The two cases of a restored backup were leads from reading.

**How it showed.** A client of `NAME` lost its connection, the store lost `exports/NAME/head`, and the volume was restored to a snapshot. The client's reconnection was
accepted, and a block that it had saved read as its older value.

**Cause.** A missing record meant that the name had never had a client. Likewise, a missing `cluster/restores/ID` meant that an operator had reset the names.

| Option | Verdict |
|---|---|
| A flag in the manifest | Not built. The record outlives the volume, each snapshot has its own, and a first connection would need a commit by the owner. |
| A flag in the name record | Not built. That record is rebuilt from the manifests, which would lose the flag. |
| **An empty marker beside the record** | Chosen. It needs no format version. |

**Fix.** A registration creates `exports/NAME/used-...` after the record, and before its client is accepted. A record that is missing although its marker exists is
replaced by one with a lost client, so servers of the previous release refuse the name too. The marker of a restore is now two objects, either of which is enough.
Recording the reset instead would have refused the names again whose reset was by the previous release.

A name could also need a reset for a copy of the bucket and for a restored backup at once, but only the copy's identifier was compared. So a reset from before the
restore admitted the clients of the other cluster. The record now stores the XOR of both.

**Tests.** `bare_name_with_a_lost_record_is_refused_until_a_reset`, `loss_of_one_object_of_the_marker_admits_no_client` and
`reset_for_a_copy_of_the_bucket_does_not_cover_a_later_restore`.

**Cost.** A handshake without a token sends one more GET, and a registration another, each beside a request that it sends anyway. The first client of a name waits for one more PUT.

**Limit.** A record of the previous release gets its marker with the name's next client. The loss of both objects is not detected.
