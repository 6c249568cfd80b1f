# A rotation of the servers' credential closed forwarded connections

**Found by** an independent test of the operator's tools, by a model.

**Symptom.** The servers got a credential with a new name, and the old name was revoked. Every forwarded connection from before closed, although its client's credential was valid.

**Cause.** A link between servers keeps the identity of its handshake, so the owner closed it. A forwarder cannot resend the requests of a failed link.

**Fix.** At each heartbeat, a forwarder compares its credential's name with the link's. After a change it awaits the outstanding replies, and opens
a new link as after a move. The old one stays open until then, so the volume never looks unused. The check before a revocation waits up to 0.5 s for that.

**Test.** `rotation_of_the_servers_credential_keeps_forwarded_connections`.

**Cost.** One pause of a few round trips for each forwarded connection. A link that is stalled during the whole rotation is still closed, since
a leaked credential must not stay usable. Replica streams are closed too, and their sets are replaced.

**A regression.** An independent test of this fix, by a model, renamed the credential during a store outage. The new link needs
the manifest, so forwarded `replicated` commits stalled for the whole outage (5 of 5 runs), and the owner closed them beside another writer.
The forwarder now first dials the owner that it knows. The old link's samples of that owner's clock replace the clock check, so it needs no store.
The test is `rotation_in_a_store_outage_stalls_no_replicated_commit`.
