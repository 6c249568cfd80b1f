# A verified fork could not be restored

**Found by** an independent test, by a model, in 1 of 244 trials with random damage. A bit flipped in a page that a fork had since replaced. `verify` passed, and every `restore` of the fork failed while its restored parent existed.

**Cause.** The restore of a fork starts from its source's root, and reads it from the packs of both records. The fork's own, unneeded copy of that page came first. `verify` reads only what the fork needs.

**Fix.** After damage, both commands repeat their work from the volume's own record alone, so they agree. The restored fork then shares no block.

**Test.** `fork_is_restored_although_bytes_that_it_does_not_need_are_corrupt`.
