# Four exemptions that had followed failures

**Found by** a review of the test history, by a model.

| Exemption | Now |
|---|---|
| With `--planned`, the fault test accepted every disconnect of a reader. | Only one whose connection overlaps an attach or a detach of its volume, which closes plain connections by design. No run has failed that check. |
| The simulator restarted drained servers. | Removed with the [fix of late drains](late-duplicates-of-requests.md). |
| A run without faults accepts a disconnect after a backlog. | Kept. |
| The simulator accepts the refusal of a snapshot although the token did not change during the call. | Kept. |

Both were measured with a simulator that printed each use of them.

**The backlog** was needed in 2 of the seeds below 6,000 that have neither faults nor store errors, after 2.1 and 4.8 s without an idle
moment. This is an open bug, with the test `delayed_connection_survives_beside_another_writer`. The server knows only a lower bound on
the time at which such a write was sent. If it applies the write, an abandoned one can replace newer data. If it acknowledges and drops
the write, one that was sent after the other's reply is lost. So a check without the exemption fails a server that loses no data.
Each disconnect needs its own counted refusal, and a connection that was busy for 1.5 s.

**The refusal** was needed 29 times in about 800 seeds. The first check required success whenever the failover preceded the call,
which only the simulator's global clock can tell. A server compares two ages from different clocks, of which the loss's is a lower bound,
and must refuse if they do not prove the order; `docs/snapshots.md` says so. The exemption applies only with faults, and only if the
known age of the loss is within the margin of the call's duration, or the takeover was still pending. It trusts the age that the servers
have recorded, so directed tests in `snapshot_failover.rs` check that this age grows.
