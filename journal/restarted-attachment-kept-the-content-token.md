# An attachment that started again kept the content token

**Found by** the simulator, in one seed of 1,000, before any release. A name without a token accepted a reconnecting client after the start of an attachment.

**Cause.** Since [an attach keeps its identifier](attach-refused-by-its-own-attempt.md), this order is possible: the attach commits, its reply is lost, an operator ends that attachment by force, and the next attempt
starts it again. A client that had connected in between had seen a content token with that identifier, and the second start left it unchanged.

**Fix.** An attach with the identifier of the latest attachment also replaces the gateway token. No gateway has used that one, so no export name is lost. A new identifier for the retry was rejected: it is what orphaned attachments.

**Test.** `attach_with_the_identifier_of_an_ended_attachment_changes_the_content_token`.

**With another attachment in between.** By reading, the token also repeated if another gateway attached and detached cleanly between the two starts. Replacing the gateway token at the first attach after
any unclean end would cover that, but a manifest of format version 3 does not record whether its last end was clean. From format version 5 on, each attach stores a random `content_salt`, which takes the identifier's
part in the token. That costs about 35 bytes in a manifest. The test is `attach_with_the_identifier_of_an_earlier_attachment_repeats_no_content_token`.
