# An incoming gateway changed the sector size of its source

**Found by** an independent test, by a model.

**How it showed.** `attach --incoming --sector-size 512` on an attached volume without data succeeded, and was cancelled. The source wrote an MBR with 4 KiB sectors, and the next attach had 512.

**Cause.** The gateway recorded the size under the source's attachment, so the owner took it for the only user.

**Fix.** An incoming gateway only compares the size, and sends its own with the handover. The owner records it there, and refuses the handover if the volume has had another size set meanwhile,
as is possible after the source's detach. Letting the gateway set a missing size at once was rejected, since a cancelled migration would still have changed the volume. It costs nothing.

**Tests.** `sector_size_changes_only_at_the_handover` and `changed_sector_size_prevents_the_handover`.
