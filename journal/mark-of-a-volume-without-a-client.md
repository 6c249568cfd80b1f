# A moved volume without a client waits for its silent peer set

**Found by** an independent test, by a model. It is **open**, and loses no write.

**How it showed.** A volume that had never had a client was moved, and its owner's whole peer set then fell silent. The volume was `unavailable`, although
the manual says that one without a recent client fails over. A checkpoint, or the idle release after 2 minutes, ends that exposure.

**Cause.** Every acquisition sets the manifest's mark, in the CAS that it sends anyway. That saves the first client one manifest commit.

**Options.** Marking only an acquisition for a client, or for the connections that follow a move, would end it. The first client after any other acquisition would then wait one more
round trip to the store. It changes a rule of `models/peer-confirmations.pml`, and was not tried.

**Test.** `moved_volume_without_a_client_fails_over_while_its_peer_set_is_silent` is expected to fail.
