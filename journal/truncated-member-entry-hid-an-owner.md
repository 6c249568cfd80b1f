# A truncated member entry hid an owner from a forced deletion

**Found by** the simulator's seed 8014 at `5377272c`.

**How it showed.** The store had damaged a server's member entry, and then lost a manifest. After the forced deletion of that volume, its owner acknowledged a write.

**Cause.** The length of a member entry is its server's format version, so that owner looked like an earlier release. The deletion [asks only the others](unknown-owner-fence.md).

**Fix.** Once format version 5 is active, no earlier release owns a volume, so the deletion asks every member.

**Test.** `forced_deletion_fences_an_owner_whose_member_entry_is_truncated`, with the mutation `truncated-member-entry-hides-owner`. The seed passes.

**Open.** An independent test, by a model, then showed two variants.

- A *lost* entry hides its owner too, until that server writes it again, about 2 s later. The owner acknowledged flushes for 6 to 19 s after the deletion. Adding the cached list of members, or waiting for one refresh, would only narrow the window, since the entry is the only record of a member. Neither was built.
- A truncated entry is never written again. Replacing it is a few lines, but the test of a returning old server imitates one by truncating an entry, and needs a real old server first.
