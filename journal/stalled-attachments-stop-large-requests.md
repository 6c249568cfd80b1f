# Stalled attachments stop the large requests of others (partly open)

**Found by** an independent test, by a model.

**How it shows.** With the default limit and 130 attachments, 22 clients do not receive their read replies. A 1 MiB write and a 2 MiB read of healthy attachments then get no reply, while requests within
an attachment's share complete.

**Cause.** Half of the reserve admits one larger request of each attachment. Stalled attachments use it up with their own, and nothing takes it back. The
[charge for a write's copy](agent-exceeded-its-memory-limit.md) makes such a write need twice its size.

No rule of admission can keep both the limit and the isolation once one request of each attachment adds up to more than the limit. These options were considered, and none was built:

| Option | Objection |
|---|---|
| Admit one request of up to 2 MiB of each attachment outside the limit | Each stalled attachment then exceeds the limit by that much, for reads and for writes. |
| Close a connection that holds replies while others wait, as a server does | A paused virtual machine loses its disk, and the writes of stalled volumes still cannot be taken back. |
| Move unread replies to a file | It also leaves the writes. |
| Split a request into parts of one share | It would end the bug. A reply would have to be streamed, and the rules for abandoned writes, which judge a write as a whole, would have to cover its parts. |

**Partial fix.** Four stalled requests of 32 MiB sufficed to stop every request above a share. A further quarter of the reserve now admits only requests of up to 1/256 of the limit, which covers
a kernel device's with the default limit. Stopping those takes at least 16 more stalled attachments. The cost is that a sixteenth of the limit, and not an eighth, then remains for the shares.
Letting each request take a fraction of the free memory was rejected, since it leaves the shares almost nothing.

**Tests.** `stalled_large_requests_leave_memory_for_another_large_request` failed before. `stalled_large_requests_leave_memory_for_the_largest_request` and
`many_stalled_requests_leave_memory_for_a_medium_request` are expected to fail.
