# The source of a handover replaced the destination's history entry

**Found by** a review of the tests, by a model: `export_name_outlasts_a_handover_between_owners_of_two_releases` failed in 1 of 108 runs under load.

**How it showed.** After a handover within one host and the destination's detach, the next attach got a new export name.

**Cause.** A host's history has one entry for each volume, and a gateway writes it at its end. The source learned of the handover 3 ms before the destination's detach, and wrote last.

**Fix.** A gateway that has been handed over leaves the entry alone. Making the test wait for the source's exit would have hidden the bug.

**Test.** That test is unchanged. None forces the order. An independent test, by a model, paused the source and confirmed the fix.

**Open.** A source that gets SIGTERM before it has learned of the handover ends as if it had detached, and still replaces the entry. Skipping every entry of another attachment would instead change the name after a cancelled migration.
There is no expected failure, since a test cannot decide whether the signal or the refusal reaches that source first.
