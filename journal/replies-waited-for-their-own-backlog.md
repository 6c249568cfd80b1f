# After a release, replies waited for their own connections' backlog

**Found by** one failure of `planned_moves_restarts_and_class_changes_lose_no_write` on a busy machine: a running server closed a plain connection as abandoned.

**Wrong guess.** The logs showed a class change just after a server had stopped, so the first suspect was the change of the peer set. The stop had no part in it.
A count of the replies in each 100 ms showed that all four volumes had stalled together for 1.5 s, during a move of this one, so its connections had a backlog.
The class change then started another epoch. One connection followed it at once. Two others had their writes applied, but got the replies only 2.1 s after the release.

**Cause.** While any connection has a backlog, a volume's acknowledgements wait for up to 2 s, so that a healthy client sends no rewrite of a block in that backlog.
But after a release, a connection reads no request until it has sent its replies. So those replies waited for a backlog that only they could release.
Meanwhile the third connection was alone in the next epoch, where nothing delayed it, and overwrote a block of the backlog.

**Fix.** The wait ends with the export. That replaces a special case for deleted volumes, which had the same cause.

**Test.** `backlogged_connections_survive_a_move_and_a_class_change`. Its first version had one backlogged connection, and passed without the fix: the wait needs
two writers, and the connection that had followed the volume no longer counted as one.

**Limit.** A connection that reaches the next epoch a moment before a backlogged one can still overwrite a block of that backlog, which closes it.
