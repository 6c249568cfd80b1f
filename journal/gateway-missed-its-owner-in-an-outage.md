# A gateway that missed its owner in a store outage did not try it again for 40 s

**Found by** an independent test of the core, by a model. With 17 servers and no store, the owner's address reset new connections
for 0.5 s, and `replicated` commits then stalled for 40 s, in 3 of 3 runs.

**Cause.** In an outage only the owner can answer a search for it. The gateway tried it once, and then all other known
servers, four at a time. Each kept the call for its timeout of 10 s.

**Fix.** The gateway keeps asking the last owner beside the search, after a lost link and after a silent one.

**Cost.** One more call at a time during a search that lasts longer than about 0.5 s.

**Test.** `gateway_that_has_missed_its_owner_in_an_outage_tries_it_again`, which stalled without the fix.
