# `check` passed while a volume needed a lost log entry

**Found by** simulator seed 2553 at `a65a70d`: a block was unreadable, and `check` of its volume reported nothing.

**Cause.** `check` reads a volume's manifest twice: for its spill, and later for the log entries that it has yet to replay. A spill
that was committed between the two took over the reference to the lost entry, so neither part saw it.

**Fix.** The check of a log also names each volume whose spill references a damaged entry. That costs one GET for each spill,
only if the log is damaged.

**Test.** `check_of_a_log_names_a_volume_whose_spill_needs_its_lost_entry` shows the missing name, without the race.
