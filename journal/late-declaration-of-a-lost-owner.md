# A late `declare-lost` applied to a later log with an unknown set

**Found by** an independent reading of the [fix of late duplicates](late-duplicates-of-requests.md), by a model.

**How it showed.** The duplicate of a refused declaration let a volume be recovered without its owner, whose log states had been lost since.

**Cause.** A request was bound to the logs that waited for the server's replica, but not to those that waited for it as their owner.

**Fix.** The first attempt records both kinds.

**Test.** `duplicate_of_a_declaration_does_not_apply_to_a_later_unknown_set`.

**Cost.** None.
