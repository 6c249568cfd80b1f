# A stalled move closed the connections of concurrent writers

**Found by** a test of the fix for a sole writer, by a model.

**Symptom.** The target of a move hung, and a third server acquired the volume. It closed connections that wrote disjoint ranges.

**Cause.** Their writes were over 2 s old, and only the old owner and the target knew which ranges each had written.

**Fix.** After a failed handover, the old owner acquires the volume again before it lets its connections go. If it cannot, as while it
stops, it sends the history to the servers of the connections (`ImportHistory`, from format version 3).

**Tests.** `concurrent_writers_survive_a_stalled_move_through_a_third_server` and `..._of_a_stopping_server`.

**Cost.** Such a move pauses its volume for up to 2.75 s more if the old owner cannot reach the store either.

**A later fix.** A draining server kept that history when it had another one acquire the volume. It now passes it on. The test is
`concurrent_writers_survive_a_stalled_move_to_a_server_without_their_connections`.

**Limits.** A server that acquires the volume for a request of its own, before the servers of the connections do, still lacks the history.
