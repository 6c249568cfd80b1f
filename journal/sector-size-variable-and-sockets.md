# `SNAPDISK_SECTOR_SIZE` prevented `attach --socket`

**Found by** an independent test of the clients, by a model.

**Symptom.** The command exited with 2, for a conflict with `--sector-size`.

**Cause.** The argument parser applies a conflict to an option's variable too.

**Fix.** The variable is a separate default, which a socket ignores.

**Test.** `sector_size_of_the_environment_does_not_conflict_with_a_socket`.
