# Forks of a live volume share nothing if they are copied one at a time

**Found by** an independent test, by a model. Each unwritten fork transferred its source's 16 MiB, in `backup create FORK` after `backup create SOURCE`, and in the same two restores. This is open.

**Cause.** The source of such a fork is a hidden snapshot. A backup stores it only for the forks that it also copies, and a restore releases it at the end of the request.

Keeping the sources would fix both. But a backup of one volume would then store every state that any fork has pinned, and a restore would leave snapshots for forks that nobody may restore. One command for all volumes shares the blocks.

**Tests.** `fork_of_a_live_volume_that_is_backed_up_after_it_shares_its_blocks` and `fork_of_a_live_volume_that_is_restored_after_it_shares_its_blocks` expect the failure.
