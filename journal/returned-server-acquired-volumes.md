# An older server that returned after the activation acquired volumes

**Found by** an independent test of the operator's tools, by a model.

**Symptom.** A server was paused throughout an upgrade. Afterwards, it became the owner of an idle volume that a client opened through it.

**Cause.** An idle manifest kept its older frame. Also, an activation writes the cluster record in the preceding frame version, so a server
of this release would not have noticed the next activation.

**Fix.** The activating server rewrites all ownerless manifests. Every server compares the record's format version, and not only its frame's.

**Tests.** `activation_makes_idle_manifests_unreadable_for_old_servers`, `activation_by_a_later_release_is_detected_in_a_readable_frame`.

**Cost.** One GET for each volume, and one PUT for each idle one, on each server that takes part in the activation.

**Limits.** The rewrite takes time, and does not resume if its servers stop. The older server can acquire a volume that it has not reached.
