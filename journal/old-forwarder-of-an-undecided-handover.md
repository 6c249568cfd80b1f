# An old forwarder displaced the source while a call was undecided

**Found by** an independent test, by a model. It was a regression of [the wait for three reports](tolerance-of-a-new-owner.md).

**How it showed.** One of three servers was of format version 4. A destination's write waited in a partition, the source saved that block 3 s later, and the volume moved between the two new servers.
After the partition the old write took the volume and replaced the block.

**Cause.** An old forwarder drops the call's trigger, and the owner refused such a copy only after a final refusal. The new owner answered `ReplayPending` for about 4 s, so the gateway went on to the old server.

| Option | Verdict |
|---|---|
| Record `ReplayPending` as a refusal | A later report can admit the write, so that would fail correct migrations. |
| Call only the located owner | It gives up the forwarding and the hedging, and changes the timing of every handover. |
| A new call that an old server rejects, and the old call only for an old owner | Complete, but a change of the protocol that was not tried. |
| **The owner refuses a call without a trigger from a gateway that has sent it one** | Chosen. |

**Fix.** The owner records the attachment at the receipt of any call with a trigger, before it asks for a sample of its clock, and keeps the last 64. The refusal is not final, so the gateway repeats the call on the other servers.
`models/handover.pml` fails with `TRUST_OLD_FORWARDER`.

**Cost.** Such a gateway waits while it reaches the owner only through old servers.

**Open.** If the old server's copy is the first to reach an owner, it looks like the call of an old gateway, as it did before the regression. `old_forwarder_that_reaches_the_owner_first_does_not_displace_the_source` is expected to fail.

**Test.** `old_forwarder_does_not_displace_the_source_while_a_call_is_undecided`.
