# A gateway that was cut off beyond its expiry deleted its writes

**Found by** an independent test of the clients, by a model. The release `a43bc3ed` never reverses an expiry.

**How it showed.** A host was cut off for longer than the attachment timeout, and the owner was killed before it had saved a write. When the partition healed, the gateway failed its mount and deleted that write,
although nothing had used the volume. A kill and a resume of that gateway kept both.

**Cause.** Only the first link of a resumed gateway [reversed an expiry](resume-after-an-expiry.md). That limit protected nothing: the owner's condition, an unchanged volume, does not depend on the process that asks.

**Fix.** Each link of a volume's gateway asks for it, once the owner has said that its attachment has ended.

**Cost.** One more call before such a gateway fails. An expiry no longer ends a running gateway for good; a write, an attach or a detach of that attachment does.

**Tests.** `running_gateway_saves_its_writes_if_the_volume_is_unchanged`. `resume_is_refused_after_a_change_of_the_volume` now has a running gateway too.
