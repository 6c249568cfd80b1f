# The loss of the schedule of backups was silent

**Found by** an independent test, by a model. The store lost `cluster/backup-schedule`. Backups stopped, `backup schedule` printed "off", and the metric that the alert needs fell to 0.

**Cause.** A missing record counted as no schedule, although it is never deleted.

**Fix.** Its absence is damage if the server has seen a request in it, or if one is archived. `backup schedule` then fails, and running servers keep the metric, so the alert fires. A server lists the archive
in its first poll and for each command, and not every minute.

Writing the server's copy back was rejected. It can be a minute old, and so have a `--keep` that was replaced. After a restart of all servers, the interval is unknown, and only the command and a warning show the loss.

**Test.** `lost_schedule_is_an_error_and_keeps_its_alert_until_it_is_set_again`.

## A schedule that the previous release had set

Another independent test, by a model, showed that this fix missed every upgraded cluster until its schedule was set again: format version 4 archives no request.
Each server now archives the record's request in its first poll. That costs one PUT for each start (`lost_schedule_of_format_version_4_is_an_error`).
