# A snapshot with an expected token had restored content

**Found by** an independent test of snapshots, by a model.

**How it showed.** A snapshot or live fork with `expected_token` raced with a restore. All 10 requests succeeded without a
flushed write to that export.

**Cause.** Only the first manifest's token was compared. The commit checked for a later loss of writes, and a restore, like a
clean attach or detach, changes the token without one.

**Fix.** The edit of a snapshot or restore carries the token, and its commit compares it. A fork compares it with the manifest
that it reads after its hidden snapshot exists; a token never returns, so that covers the snapshot.

**Tests.** `expected_token_refuses_a_request_that_a_restore_overtakes`, and the simulator's round `RestoreDuringSnapshot` with
the mutation `commit-ignores-expected-token`.

**Cost.** An optional field in a call between servers. An owner of an earlier release ignores it; the recipient then sees the
other token in the result, and fails with `internal`, naming the snapshot.
