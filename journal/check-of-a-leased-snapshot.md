# `check` omitted the damage of a deleted snapshot that was mounted

**Found by** an independent test of [snapshot leases](deletion-of-an-attached-snapshot.md), by a model.

**Symptom.** A corrupt block gave the mount `EIO`, but a full `check` reported no problem.

**Cause.** The pass that attributes damage left that of a retired snapshot to its forks, which had been its only readers.

**Fix.** That pass reports the damage of a retired snapshot with a lease. It costs no request.

**Test.** `check_reports_a_corrupt_block_of_a_deleted_snapshot_with_a_lease`.
