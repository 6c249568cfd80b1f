# After a PUT that never committed, each DELETE of an agent waited 3 s

**Found by** an independent test of the clients, by a model.

**How it showed.** An agent was killed during a `PUT` while the store was paused. Every later `DELETE` of that name took 3.4 s, and with `--api-timeout 2s` none succeeded.

**Cause.** The state of an interrupted start stays, since its request can still commit. Each call waited the whole 3 s for that commit.

**Fix.** The wait runs from the first call, whose time is that of an empty file in the state's directory. Later calls still ask the cluster once.

**Test.** `commit_timeout_runs_from_the_first_check`.

**Cost.** None.
