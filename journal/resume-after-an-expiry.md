# An expiry discarded the writes of a stopped agent

**Found by** an independent reading of the manual, by a model.

**How it showed.** The agent's page promises that a kill loses no write, and its devices wait for 24 hours. But after 10 minutes the attachment expired, and the resume then
deleted its retained writes and disconnected the device, although nothing else had used the volume.

**Cause.** An expiry was stored like a forced detach. It exists only to free the volume for other clients.

| Option | Verdict |
|---|---|
| Expire after 24 hours | A lost host would block its volumes for a day. |
| End the attachment only when another client needs the volume | It needs no new field. But every operation that an attachment blocks would have to trigger the expiry, and `volume show` would name a dead host for ever. |
| Replay the retained writes through a new attachment | The manifest no longer had the last write's number and hash, so a clone could not be detected. The export name would change. |
| **Keep the expired attachment in the manifest until the volume changes** | Chosen, and the only one built. |

**Fix.** The first link of a resumed gateway reverses the expiry in one commit. The condition is that of a [handover](handover-of-an-attachment.md) after a detach: no write, attachment, restore or
recovery has followed, and the sector size and the single-writer setting are the same. The write number, the hash, a pending replay and the export name return. Plain connections end, as at any attach.
A `detach` that names the expired attachment removes the record, since its caller relies on that gateway's end.

An independent test of this fix, by a model, resumed gateways during the expiry's commit. Their link opened first and the expiry then ended it, in 9 of 24 tries, so the expiry now checks the absence again under its pause.

A gateway that kept running still failed at its expiry, which was [a mistake](expiry-of-a-running-gateway.md).

**Cost.** A field of format version 5. Readers and snapshots between the expiry and the resume lack the unflushed writes if the owner had failed too.

**Tests.** `gateway::expiry`, `resume_after_the_expiry_saves_the_writes`, and the mutation `expiry-reversed-after-write`. `attachment_of_a_killed_gateway_expires` required a new export name
after an unused expiry, which was this bug. It now removes the gateway's state and records first.
