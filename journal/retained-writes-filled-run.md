# Retained writes filled `/run`

**Found by** an independent test, by a model, in a guest with systemd.

**How it showed.** In a store outage, the writes of eight devices filled a `/run` of 98 MiB. systemd then refused `daemon-reload`, and so the package's upgrade failed.

**Cause.** The limits on retained writes do not depend on the size of the state directory's filesystem.

**Fix.** A ring does not grow into the filesystem's last 32 MiB, or the last half of a smaller one. The gateway continues as in a full directory, and acknowledges the affected writes when they are durable.
Deriving `--memory-limit` from the size would not cover separate gateways, nor the space that other programs use.

**Cost.** Two `fstatvfs` calls for each growth of a ring, and that much less room in a small tmpfs.

**Test.** `retained_writes_leave_free_space_in_the_state_directory`.
