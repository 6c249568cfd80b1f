# A late attempt of an attach deleted the hold of a mounted snapshot

**Found by** an independent test, by a model.

**How it showed.** A server was cut off during a gateway's first `OpenSnapshot`, which then succeeded on another server. The snapshot was deleted, and the partition ended.
The first server found the snapshot retired and deleted the hold, and a collection deleted the mounted data.

**Cause.** All attempts have the same hold, and a refused one undid it. No server can know that its attempt is the only one.

| Option | Verdict |
|---|---|
| A new hold for each attempt | Each unanswered attempt could leak one. |
| The gateway calls `ReleaseHold` | That writes a lease, which no collection deletes if the volume is already gone. |
| **The gateway deletes the hold with a new call, `DiscardHold`** | Chosen, and the only one built. |

**Cost.** If a snapshot is deleted within the start of a gateway of the previous release, its hold stays until that host's next attach of a snapshot of the volume. A server of that release still has the bug.

**The same mistake.** The owner answered a `detach` with success from its own copy of the manifest, so a replaced owner could report an attachment as ended that it had never seen.
That answer now needs the manifest's lock and a proof of ownership.

**Tests.** `refusal_of_a_late_attempt_keeps_the_hold_of_a_connected_gateway`, `refused_gateway_deletes_its_hold` and `replaced_owner_does_not_report_an_attachment_as_ended`.
