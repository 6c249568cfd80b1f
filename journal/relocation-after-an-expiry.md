# A resume after the expiry discarded its writes if the host was cut off from the owner

**Found by** an independent test of the clients, by a model.

**How it showed.** A gateway with an `--attach-only` credential was killed with an acknowledged, unflushed write, and its attachment expired. During the first 15 s of the resume, its packets to the owner were dropped.
The resume stalled until the partition healed, and then deleted its state, in three runs of three. With the administrator's credential it succeeded.

**Cause.** A limited credential may [relocate a volume](relocation-of-an-ended-attachment.md) only with the current attachment. The resume of an expired attachment came later, and that check was not extended.
The owner's answer, that the attachment has ended, is final for a gateway.

**Fix.** The expired attachment permits a relocation too; its identifier is as secret as the current one's. So does write access to the volume, which an incoming gateway has, and which permits a forced attach anyway.
That covers the same mistake for an incoming gateway whose source has detached, which was found by reading and has no test.

**Test.** `attach_only_grant_relocates_the_volume_of_its_expired_attachment`.

**Cost.** None.
