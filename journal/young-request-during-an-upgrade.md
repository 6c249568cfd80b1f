# During an upgrade, a young snapshot request lacked a write

Superseded by [Rolling upgrades from one release only](one-previous-release.md).

**Found by** a review of the loss guard, by a model, and then shown in virtual time.

**Symptom.** With format version 2 active, a partitioned owner acknowledged a write. A snapshot that was requested right afterwards arrived after the takeover, and succeeded.

**Cause.** Older owners cannot state the age of a loss, so the guard accepted any request younger than half a lease. But an owner that trusts its clock,
as earlier releases do, serves until just before its takeover. [The same mistake](delayed-snapshot-requests.md) had been fixed only from version 3 on.

**Fix.** The shortcut is gone. The guard always asks the owner, and first moves the volume from an older one, whose release records the age.

**Tests.** `request_that_starts_while_a_partitioned_owner_serves_is_refused_before_version_3`. `only_the_age_of_a_loss_bounds_the_age_of_a_request` replaces two tests of the shortcut.
On real processes, with an owner of the format 2 release, three snapshots right after a failover succeeded, and a client's connection followed the move.

**Cost.** During an upgrade, a request soon after a failover can move the volume.

**Still open.** A takeover by 0.1.0 records no loss, so beside that release half a lease is still the only bound.
`snapshot_is_refused_after_a_takeover_by_the_first_release` is expected to fail; its recipient has a longer lease than the owner.
Requiring `expected_token` beside that release would be safe, but would refuse every plain `snapshot create` during the upgrade. It was not built.
