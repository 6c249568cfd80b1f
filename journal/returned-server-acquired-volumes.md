# An older server that returned after the activation acquired volumes

**Found by** an independent test of the operator's tools, by a model.

**Symptom.** A server was paused throughout an upgrade. Afterwards, it became the owner of an idle volume that a client opened through it.

**Cause.** An idle manifest kept its older frame. Also, an activation writes the cluster record in the preceding frame version, so a server
of this release would not have noticed the next activation.

**Fix.** An activation sets a flag in the cluster record. The first member that answers rewrites all ownerless manifests, and clears it.
Every server compares the record's format version, and not only its frame's.

At first only the activating server did the rewrite. An independent test, by a model, found that its restart abandoned it.

**Tests.** `activation_makes_idle_manifests_unreadable_for_old_servers`, `rewrite_of_idle_manifests_continues_after_a_restart` and
`activation_by_a_later_release_is_detected_in_a_readable_frame`.

**Cost.** One GET for each volume, and one PUT for each idle one. An interrupted rewrite starts again.

**Limits.** The older server can acquire a volume that the rewrite has not reached.
`idle_manifests_are_unreadable_for_old_servers_from_the_activation_on` is expected to fail.

## A failed attempt: rewrite first
The activating server rewrote the idle manifests in the new frame, looked for older members again, and only then changed the cluster record.
That satisfied the test, but only moved the gap. With one manifest unavailable, a client opened another volume that had been rewritten.
The server then created a `replicated` volume while the record had version 1 and the first manifest its old frame.
A frame proves to its reader that its version is active, which keeps a server with an outdated record from writing older frames. So the
first rewrite *is* the activation. One unavailable manifest also blocked the record for ever (`rewrite_of_idle_manifests_continues_after_a_restart` timed out).

Not built: a further phase in which frames are new and features are off. An older server that returned in it would count as a
full member that cannot read some volumes. It would still serve the others with [only its own checks](checks-lapsed-during-upgrades.md).
