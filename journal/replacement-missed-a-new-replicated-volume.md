# A replacement missed its predecessor's first replicated volume

**Found by** two independent tests, by a model: one read the code, and the other showed it in 3 of 3 runs.

**How it showed.** A server acquired its only `replicated` volume, and lost the store within 0.5 s. It acknowledged a write after its replacement had
started, and was killed during a snapshot request to that replacement. The snapshot succeeded without the write.

**Cause.** The replacement took a replicated log without volumes as [proof of its predecessor's end](running-server-taken-for-an-ended-one.md).
That list is stored up to 0.5 s after an acquisition.

**Fix.** The log must also have no replica set, which is stored before its first use.

**Test.** `replacement_does_not_take_a_new_replicated_owner_for_ended` fails without the fix.

**Cost.** If a server crashes within 10 s of its last `replicated` volume, the first snapshot request after its restart can be refused, as in any failover.
