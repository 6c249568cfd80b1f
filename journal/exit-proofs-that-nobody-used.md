# Volumes waited for an operator although every server was back with its directory

**Found by** an independent test, by a model. Both cases ended with `status` asking for `declare-lost`.

## Failed starts displaced the proof

All machines rebooted, and the store then refused their requests. Each start appended its process to the list in its directory before it tested the store, and that list
kept 512. The packaged unit needs 18 minutes for that many starts.

| Option | Verdict |
|---|---|
| A longer list alone | It only moves the limit, and the unit retries without one. |
| Derive the identifier from a counter in the directory | Constant space, but a copy of the directory would then prove the exit of the original's later processes. |
| Append after the store's test | A start can still fail later, as for a duplicate name. |
| **Append when the process is first described** | Chosen. No other process can need a proof before that. The list also keeps 65,536 now. |

**Cost.** The fsync moves from the opening of the directory to the server's join. **Test.** `failed_starts_displace_no_earlier_holder`.

## Nobody asked the holder of the proof

All servers restarted under new names and addresses, as recreated containers do. A fence asked only servers with a member's name or host, and itself. In a cluster of more than
a few servers, no monitor of a log had a directory of that log's set.

Asking every member would take 90,000 calls for each round of attempts after such a restart of 150 servers. So an attempt that has not succeeded within 50 ms also asks 32 random members, and
attempts repeat twice a second. Only that was built.

**Cost.** Up to 32 calls for each attempt while a whole set is silent. **Test.** `servers_with_new_names_and_their_directories_need_no_operator`.
