# Two of 20,000 simulator seeds failed

Both seeds replay only at `55d3a9f`. They were diagnosed there with added log lines, which do not change the schedule.

## 934191: the model missed a restart that was in progress

A snapshot lacked an unflushed write. The owner had lost power at 19.3 s, and the request came at 23.4 s, so the snapshot was right.
The model exempts an owner whose host runs a later incarnation, but it asked that host's server for its log. The latest process had begun at 22.6 s
and was still starting, so there was no server to ask, and the owner counted as intact.

`Node::has_restarted_since` now includes a process that is starting. With that change applied to `55d3a9f`, the seed passes.
`owner_counts_as_restarted_while_its_next_server_starts` tests it. An owner that has crashed and not restarted still gets no exemption.

## 924755: two waits for write order add up

A write took 3.38 s without a fault, against a limit of 2.5 s. The first guess was starvation in the write buffer of 16 KiB. That was wrong: in that period, no wait for the buffer exceeded 0.2 s.

| Time (s) | Event |
|---|---|
| 34.55 | The write arrives. The small buffer keeps another connection of its volume backlogged, so the write waits for that connection's older requests. |
| 35.76 | That wait has reached its limit of 1.2 s. A connection now lags by the stall limit, so the volume's acknowledgements are delayed. |
| 35.87 | The volume is deleted. |
| 37.93 | The delay has reached its limit of 2 s, and the write is acknowledged. |

The times are those of the counters `write_waited_for_older_requests` and `acknowledgement_delayed_by_backlog`. Both waits are
[intended](abandoned-writes.md), and the simulator's limit includes neither.

The second wait normally ends once the backlog has been read. Here it was circular: after the deletion, a connection reads nothing
until its replies are sent, while those replies wait for it to read. `deletion_ends_the_wait_of_an_acknowledgement_for_a_backlog` shows
that directly. The wait now ends with the deletion, since no backlog can be applied after it. The simulator's limit is unchanged.

A move had the same circular wait, of at most 2 s, which [was removed later](replies-waited-for-their-own-backlog.md).
