# `check` passed on falsely empty listings

**Found by** an independent test of store faults, by a model.

**How it showed.** With a lost segment and every LIST empty, `check` reported no volume and no problem.

**Cause.** `check` and `run-schedules` took their volumes from an unverified listing of the index.

**Fix.** They require each shard's end key, and fail if it is omitted for 60 s. `volume list` still relies on the store's consistent LIST.

**Test.** `check_and_schedules_fail_on_falsely_empty_listings`.

**Cost.** 16 conditional PUTs and GETs for each pass.
