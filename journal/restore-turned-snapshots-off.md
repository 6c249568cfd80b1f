# A restore turned the scheduled snapshots off

**Found by** an independent test, by a model. The old cluster's expiry was suspended. The restored cluster had an interval of 0 instead of a day, no suspension, and the command said nothing.

**Cause.** No request can suspend the expiry, so the restore stood in for it by turning the schedule off.

**Fix.** The restore stores the schedule with the source `ConflictingServers`, which suspends the expiry in every release. A new source would have needed a new format version.

**Test.** `restore_keeps_the_schedule_of_snapshots_and_the_suspension_of_their_expiry`.
