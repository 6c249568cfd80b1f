# Idle volumes silently missed their scheduled snapshots

**Found by** an independent test, by a model. The lost report was a recorded gap, and the wall clock a lead from reading.

**How it showed.** Without a fault, between 25 and 36 of 40 idle volumes got no snapshot after the cluster's schedule was turned off and on. About half of
the volumes got none after their own schedule was set while a second server joined and left. Two thirds of the volumes that a slow `backup restore` created got none.
Each waited for up to 26 hours.

**Cause.** A visit computes a timer of up to 26 hours from three inputs, and nothing tied the timer to them.

| Input | Why its change was missed | Fix |
|---|---|---|
| The cluster's schedule, and the wall clock | One sample a minute was compared with the previous sample. A visit between a change and its reversal used a value that no sample had. | Each timer keeps the one reading that its visit used, and is compared with the current one. |
| The volume's schedule | One server was told. It could leave, or be unreachable, while another kept a timer. | The size of the index entry counts the changes, and each timer keeps the size that preceded its visit. |
| The draft of a restore | It has no schedule yet, but got a timer. | A draft gets none, so each listing visits it. |

[The index entry as a revision](schedule-revision-in-the-index.md) has the options for the second row.

**Tests.** In `schedule_timers.rs`: `schedules_resume_after_the_clusters_schedule_was_off_between_two_listings`, `timers_of_a_wrong_wall_clock_end_with_its_correction`,
`new_schedule_outlasts_the_recipient_of_its_report`, `new_schedule_reaches_a_server_that_has_missed_its_report` and
`restored_volume_follows_its_schedule_although_its_draft_was_visited`.

**Cost.** About 60 bytes for each idle volume, and a pass over them once a minute. A change of a schedule takes a further GET and PUT, and causes a second visit.
