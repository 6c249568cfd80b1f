# A server that could not use the location took every scheduled backup

**Found by** an independent test, by a model. One of three servers had an outdated secret. It claimed each attempt, and no backup was made in 440 s.

**Cause.** A claim lasts 180 s, a multiple of the 60 s between polls, so the server that had failed was always the first to see its claim expired.

**Fix.** A server opens the location before it claims. After a failure it claims nothing for 240 s, in which every other server polls the expired claim. Jitter alone would have given it a third of all attempts.

**Cost.** A cluster's only server repeats a failed backup after four minutes instead of three.

**Test.** `another_server_takes_the_backup_after_one_that_the_location_rejects`.
