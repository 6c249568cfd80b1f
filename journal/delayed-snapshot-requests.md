# A snapshot lacked an acknowledged write

**Found by** an independent check of the promises on real processes, by a model. The manual listed part of it as assumptions.

## How it showed
A snapshot or live fork succeeded without an unflushed write that was acknowledged before its request, when:

1. the request waited in the socket of a paused owner, or of another paused server, during the failover;
2. an HTTP client repeated it on another server without stating its age;
3. a forced detach overtook its first manifest read.

A restore's backup has the same guard. `volume export` had a further gap: its first call, a `volume show`, could absorb the failover.

## Cause
The guard took the time at which a server read a request for its start. It also applied "a takeover takes a lease" to the
end of an attachment, which waits for none. And a server that had rejoined took any request for younger than itself.

## Fix
The age of a request is now an upper bound.

- `/livez` returns a reading of the server's monotonic clock. The client reads it before each attempt, then measures its age,
  and sends both. So the time in the network and in the socket counts, and no two clocks are compared.
- A request without that proof is taken to be older by the server's last 60 s of running time, which include any pause.
- A manifest has the age of a loss only as of its commit. Before it refuses, the guard asks the owner for the current age.
  The scan gives an owner to an idle volume with a recent loss, since only an owner measures time.
- The end of an attachment must always be older than the request. A call that causes such a loss replies 250 ms late, so that
  this holds for its caller's next command, despite the margin for clock drift.
- A restarted owner skips the check only for a request that is younger than its incarnation.
- `volume export` takes its snapshot first.

An independent test of the first version, by a model, found two mistakes. A resumed owner that did not yet know of its replacement
answered its own query with the previous loss, so 18 of 24 snapshots lacked the write; an answer now counts only for the manifest's
loss (`replaced_owner_refuses_a_request_that_waited_during_its_pause`). And only `detach` replied late, so the first snapshot after
`attach --force` was refused (`request_right_after_a_forced_attach_succeeds`).

A second independent test, by a model, found that the guard accepts any request younger than half a lease. An owner that is
cut off from the store and its peers has only failed to renew by then, and serves until just before the takeover. So a request that
was 0.6 s late succeeded without its write. Since [replies are confirmed](stopped-clocks.md), such an owner stops serving at once,
unless `trust_clock` is set.

Removing the shortcut passed that test, but refused requests that start just after a takeover, which two checks of the
simulator forbid (1 of 400 seeds). A second attempt was kept: the takeover's PUT, and every later one, counts toward the loss's age, and
a restore right after a takeover leaves the volume with an owner. The shortcut remains only until format version 3 is active, since
older owners cannot be asked.

### A pause that stops the recipient's clock
Such a clock understates a request's age, which must be an upper bound. The age of a loss is a lower bound, so there it does no harm.
Before each attempt the CLI therefore reads the volume's last loss with its age, then measures its own age, and sends both. The guard
requires that this loss is older, and still the last. Only the client's clock has to count pauses.
Naming the loss without its age would need no clock, but that first read can wait through the failover too.

### A failover that loses nothing
An owner that has acknowledged an unflushed write and one that has not leave the same objects, so a successor cannot tell them apart.
It could if each first unflushed write after a flush waited for a PUT, which is the cost that write-back exists to avoid.
`snapshot_succeeds_in_a_failover_that_loses_nothing` stays an expected failure.

### Other options

Rejected by reasoning:

| Option | Why not |
|---|---|
| The CLI reads the token, and sends it as `expected_token` | That read can wait through the failover too. |
| Refuse only the first request after a loss | The second of two delayed requests passes. |
| Date the loss by the wall clock | A wrong clock would break a promise. |

A plain HTTP request that is delayed for over 60 s outside a server, and states no age, is byte for byte a new request.
Refusing it means refusing for ever, so that remains an assumption.
`request_of_unproven_age_is_refused_after_a_long_delay_in_a_proxy` is expected to fail. In both of these histories, a client
has an unflushed write acknowledged, the owner crashes, and the same bytes reach a server two minutes later:

| | The request was sent | It must be |
|---|---|---|
| 1 | Before the crash, and a proxy held it | Refused, since the write is gone |
| 2 | Just now, by a caller who asks for the remaining content | Accepted (`request_of_unproven_age_is_refused_only_while_it_may_precede_the_failover`) |

Requiring a proof from every caller would refuse the documented calls of the earlier releases.

## Tests
`request_that_a_server_reads_only_after_a_failover_is_refused` on real processes; in `snapshot_failover.rs`,
`forced_detach_refuses_only_a_request_that_it_overtakes` and the three tests before it; those of `http/clock.rs`;
`request_that_starts_while_a_partitioned_owner_serves_is_refused`, `request_is_refused_after_a_pause_that_stops_the_clock_of_its_recipient`.
The simulator's checker now permits the refusal of a first attempt after a recent end of an attachment, as it did for a retry.

## Cost
- One more round trip to the server, and two to the store, for each snapshot, live fork and restore of the CLI. A detach or forced attach before a replay takes 250 ms longer.
- For about 70 s after a failover of an unattached volume, an older CLI, or an HTTP client with neither proof nor `expected_token`, is refused.
- The query of the owner is a new call between servers, and needs format version 3. Until then, such refusals last until a
  commit of the volume records the age.
