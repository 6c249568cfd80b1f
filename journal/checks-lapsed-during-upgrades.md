# Checks lapsed while an older server was left

Superseded by [Rolling upgrades from one release only](one-previous-release.md).

**Found by** a review of the manual's caveats and an independent test of the operator's tools, both by models.

**Symptom.** Beside a server of 0.1.0, a snapshot with `--expected-token` succeeded without an acknowledged write, and `NAME`
reconnected after an attachment. Beside any older server, an unforced delete right after a move destroyed a volume with a client.

**Cause.** Older servers ignore the parameters, and drop the manifest fields, on which these checks rest.

**Fix.** The server that receives a request makes the check itself, or refuses.

- A request with an expected token first moves the volume off an older owner. Comparing the token afterwards was rejected: it leaves a wrong snapshot behind.
- In format version 1, where no loss is recorded, the first manifest's token is the expected one, and a request that may precede a takeover is refused.
- The client skips an endpoint of 0.1.0 if the call has an expected token.
- In format version 1, `NAME` is bound to the export token, which every release changes. After the activation, the record gets the usual content token.
- Before a check for use, every member of the last 60 s must answer with a lease, or have exited, twice in 2 s. Their connections have then
  followed the volume. Refusing all such requests was rejected, since no volume could be attached during an upgrade.

**Tests.** `upgrades` in the end-to-end tests, with the released binaries.

**Cost.** The table in [Upgrade](../docs/operations.md#upgrade).

**Limits.** A request that an older server receives and executes passes through no new code, so no change can refuse it
(`http_call_to_an_older_server_is_checked`). The 2 s are a timeout and no proof: an older server cannot be asked for its connections.
A server that starts after a paused forwarder has left the member list does not wait for it.

**Why a call to an older server stays unchecked.** If that server owns the volume, no new code sees the call. If an upgraded server owns
it, 0.1.0 has dropped `expected_token` and sends the same message in two histories: the caller passed the current token, or a stale
one. The owner could only refuse every snapshot from an older server, which ends scheduled and manual snapshots for unchanged
programs during each upgrade, and still leaves the first case. The CLI therefore refuses to send the token there.

**A drained server reported a false loss.** An independent test of this fix, by a model, requested a snapshot through a drained server.
That server asked the old owner for a move to itself, which it refused, until the CLI's retry was too old to be accepted. It now names
another upgraded server that is serving, at the cost of one query for each, and refuses with that cause if there is none
(`snapshot_through_a_drained_server_succeeds_during_an_upgrade`).
