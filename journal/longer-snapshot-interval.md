# A longer interval expired snapshots early

**Found by** an independent test of the operator's tools, by a model.

**How it showed.** After the interval went from 2 s to 60 s, with a retention of 60 s, all snapshots expired at ages of 6 to
25 s. And a later server that set only a retention of 60 days changed the cluster's interval from 15 minutes to a day.

**Cause.** Age was a difference of period numbers, which is 1 a moment after a period ends. When the cluster's interval could
not keep the longer retention within 5,000 snapshots, the server's whole schedule was adopted, with its default interval. That
default also turned on a schedule that was off.

**Fix.** A snapshot must also be as old as the retention, in seconds. A later server never replaces a nonzero interval: if its
retention does not fit, nothing expires until a request states one, and it logs an error. Only an interval other than the default
turns a schedule on.

**Tests.** `longer_interval_expires_each_snapshot_only_after_its_retention`,
`retention_of_a_later_server_never_replaces_the_interval`, and the simulator's round `LongerSnapshotInterval` with the mutation
`expiry-counts-only-periods`.

**Cost.** A volume can have one more snapshot for a part of each period. Owners of an earlier release apply the old rule.
