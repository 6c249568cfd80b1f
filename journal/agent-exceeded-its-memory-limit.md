# The agent exceeded its memory limit

**Found by** an independent test, by a model.

| Load | Limit | Growth |
|---|---|---|
| 40 attachments write 4 MiB requests while the servers are paused | 256 MiB | 375 to 384 MiB |
| Two connections send 1,024 `BLOCK_STATUS` requests each for a fragmented range, and receive nothing | 16 MiB | 536 MiB after 24 s, and rising |

**Cause.** Both allocated memory that nothing had charged. A write is in the ring, and also on the heap while it is being sent, which in a stall is for ever. Only reads were charged for their replies,
and a connection counted any other reply as 64 KiB.

**Fix.** Each query is charged for its largest possible result, by the agent's pool and by the connection, also on a server. A batch returns the buffer of its extents.
A write above 256 KiB is admitted together with the memory for its copy. The link sends one such write at a time, so an attachment's writes share that charge.

| Option for the copy | Result |
|---|---|
| Only stop keeping the received payload | The link reads the same bytes back from the ring, and holds them instead. |
| Charge the copy when the link makes it | The work that frees memory would wait for memory. |
| Charge each large write twice | Halves the writes in flight. |
| Send from the ring in parts | The ring's pages could be freed during the send, so the link would need a lock or a reference on them. |

An independent test of that fix found that a write above a sixteenth of the limit no longer fitted into half of the reserve, and so waited for stalled volumes. If the full charge does not fit,
an empty attachment's write and its copy now count as at most an eighth together (`free_reserve_admits_one_write_of_any_size`). Clamping always would have left the copies of the largest writes uncharged again.

**Cost.** In the agent, each write above 256 KiB is read back from the ring, which before happened only in a backlog. A connection can have 63 outstanding `BLOCK_STATUS` requests of the largest size, and not 1,024.

**Tests.** `stalled_large_writes_stay_within_the_limit`, `unread_block_status_replies_count_against_the_limit` and `large_writes_share_the_charge_for_one_copy`.
