# A smaller disk cache kept its space

**Found by** an independent test, by a model. After `disk_cache` was lowered to 64 MiB or to 0, the file still used about 190 MiB.

**Cause.** A start opened the file, and never shortened it.

**Fix.** A start truncates the file to `disk_cache`, while it holds the file's lock. A failure is only logged, since a bad cache disk must not stop a server.

**Test.** `smaller_disk_cache_frees_its_space`.
