# The usage omitted reads in a move, and had a gateway's flushes instead of its clients'

**Found by** an independent test, by a model.

**How it showed.** 50 moves lost 150 to 395 reads. A gateway's volume showed 643 flushes for 1,106.

**Cause.** A request counted at its end, and a release stores the counts one round trip before the requests in flight end. A gateway merges flushes, sends its own, and answers some without the server.

| Option | Verdict |
|---|---|
| The release waits for the reads in flight | A slow read would lengthen the move's stall. |
| Count every read at its lookup | A gateway's link ends with the release, so its resent reads would count twice. |
| Repeat every read that ends after the release at the next owner | A plain read would fail at the shutdown of a sole server. |
| **At the lookup for a plain connection, and at the end for a gateway, which gets no answer once the release is sent** | Chosen, and the only one built. |

**Fix.** A flush counts when the serving volume accepts it. A gateway's heartbeats carry the cumulative count of its clients' flushes, and the manifest stores the last report with the totals, so a report counts once across moves.
A further frame for each flush would avoid the lag of 2 s, but would add work to each commit.

**Cost.** A gateway's read that ends during the release's CAS waits for the next owner. A read that fails on a plain connection now counts. A handover or a kill omits up to 2 s of a gateway's flushes.
A write to a name without a token still counts as a flush, as the API's schema states: it is executed as a FUA write.

**Tests.** `reports.rs` of the cluster tests.

## A reload

An independent test, by a model, found that a reload omitted the flushes since the last heartbeat: 150 of 150 in three quick reloads. The probe that precedes a reload now carries a report
(`probe_before_a_reload_reports_the_flushes_of_a_gateways_client`). Flushes between that probe and the `exec` are still omitted. An exact count would need another field in the header of the retained writes, whose layout running gateways of the previous release fix.
