# The size of an index entry counts the changes of a schedule

**Problem.** The server that maintains an idle volume reads its manifest once a day, and has to learn of a new schedule sooner. A report to the member with
the highest hash [missed it](outdated-schedule-timers.md) whenever the sender and that server disagreed about the members, even briefly.

Only the last option was built.

| Option | Verdict |
|---|---|
| Make all visits due at each change of the members | A rolling restart would queue a visit of every volume again and again, ahead of the snapshots that are due. At the default rate, 9,000 visits take two hours. |
| Each timer records the members that outrank this server | It misses a member that is only unreachable for the report, and one that joins and leaves between two reads of the member list. A dead member that stays listed would end all timers of its share. |
| Repeat the report until it is accepted, or send it to all members | The sender can stop too, and an unreachable member still misses it. |
| A marker object under a new prefix | Each listing needs further LISTs, and GC has to delete the markers. |
| **Rewrite the index entry with another size** | Chosen. The listing returns the size anyway, so it costs no request, and it depends on no member. Earlier releases ignore the size, so it needs no format version. |

A listing has no ETags in this code, so the count is the size: 0, then 8 to 4,096 and 8 again. A compare-and-swap keeps a late duplicate from restoring an earlier size.
The report remains, since listings of a large index are far apart.

**Limit.** The entry is rewritten after the commit and before the reply. If the server dies in between and the client never repeats its request, the unconfirmed
schedule starts at the volume's next visit. A rewrite before the commit cannot close that gap, since the visit that it causes can precede the commit too.
