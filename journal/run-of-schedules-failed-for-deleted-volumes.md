# `snapshot run-schedules` failed for volumes that users deleted

**Found by** an independent test, by a model.

**How it showed.** While users deleted volumes, the command exited with 1 and "volume work2 does not exist".

**Cause and fix.** The edit of a volume that was deleted after its read fails as `not_found`, and each error was a problem. That error now counts as no work.

**Test.** `run_of_the_schedules_ignores_the_volumes_that_are_deleted_meanwhile`.
