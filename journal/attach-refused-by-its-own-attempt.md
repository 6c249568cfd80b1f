# An attach was refused by its own earlier attempt

**Found by** independent tests, by models.

**How it showed.** After a kill, a reload or a failover during an attach, each repetition failed as "attached by" its own host, until the expiry.

| Cause | Fix |
|---|---|
| After a change of the token, the gateway drew a new identifier. The host had saved only the first, and a first attempt that had committed refused the second. | All attempts have one identifier. |
| The owner compared the host's dead attachments with the manifest before it had the lock, while the dead process's attach was committing. The lookup of a handover's source did the same. | If the token has changed since those lookups, the owner reports that instead of a final refusal. |
| A replaced owner reported a changed token, or a single-writer volume, from its own copy of the manifest. | Both need a proof of ownership. |

An earlier fix saved a new identifier before each attempt, for fear that a delayed first attempt would look like the second. That is harmless: it has an old token, so it either fails or finds its own
attachment, and no link opens before an answer. That fix also left the case in which the first attempt commits and refuses the second.
The owner compares its own two readings of the token, and not the caller's, since the caller can read a new token from the store before the owner has the result of its PUT.

**Cost.** One round trip for those refusals.

**Tests.** `attach_keeps_its_identifier_after_a_change_of_the_token`, `attach_replaces_a_dead_one_that_commits_during_its_call` and `attach_replaces_an_interrupted_one_at_any_step_of_its_commit`.
