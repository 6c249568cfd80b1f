# A revoked replicated log stayed for ever after the loss of its member entry

**Found by** seed 1005479 at `595381dc`: "objects remain after everything was deleted and collected".

**How it showed.** The store lost a dead server's member entry, and the only server that was closing its replicated log failed at a wrong GET body. No volume needed that log, so its last entry stayed.

**Cause.** Only the monitor of a member, or the acquisition of one of its volumes, closes a log. `gc` also did, but only for a rebuilt state.

**Fix.** `gc` also closes a revoked replicated log that has no member entry. A log that is still open keeps its last entry in that case, since finding it would cost a GET for every running server.

**Test.** `collection_closes_a_revoked_log_without_a_member_entry`.

**Cost.** One listing for each replicated log that a collection finds in its takeover.
