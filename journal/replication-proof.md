# Testing the replicated class

## What the checker may allow

A `replicated` volume promises what a `store` volume does, as long as one disk of its set keeps what it has
fsynced. So the history checker is unchanged, and allows neither class to lose a saved write. The fault
injectors stay within the assumption instead.

| Option | Result |
|---|---|
| Count the damaged members of each set | Not built: a delayed CAS can name replicas that were damaged before any state showed them. |
| Only two fixed hosts lose replica data | Used by the random faults and the fault test. It is exact, and sets and owners still vary. |
| One intact member chosen for each round | Used by the directed rounds, which wait for all takeovers before the next begins. |

| Promise | Check |
|---|---|
| Any faults of processes, and two lost or old disks | Every reply, with a reader and a writer that stay on each server, the replaced owner included |
| One running member suffices for a takeover | The round's operator declares nothing then |
| `status` names the awaited servers | The operator declares only servers that it names |
| The store has a write within 0.5 s | All replica disks are wiped 0.5 s after a write |
| No silent loss | Both tokens change after that, and a lossy tail needs a declaration of all members |
| A slow peer costs about a store commit | A write while a peer is paused |
| Commits continue in an outage | Writes for 4 s without the store, and then beyond the write buffer |

`total_loss.rs` adds an attached gateway when all three disks are lost or rolled back, and a bucket that is restored
without its replica disks.

## Random faults were too weak

The first version had random faults, and one round that failed all three members while the store lacked saved
writes. In 150 seeds it detected 15 of 29 mutations. Most others need a fault at one step: while the CAS of a set
change is in flight, or within a grant's second. `workload/replication/races.rs` holds those store requests.

The race of the grants first detected nothing. It refused new connections to the old owner, but the takeover's
report reached the owner on a pooled connection and fenced it. The race now resets those connections first.

All mutations were compiled into one binary behind a switch. The last column is from runs that skipped the
random faults, so `--mutations` reports other seeds.

| Subject | Detected by the first version, within 150 seeds | Detected by the final rounds, within 220 seeds |
|---|---|---|
| Replicas | `replica-named-before-fsync`, `failure-domains-ignored` | `failed-fsync-acknowledged`, `damaged-replica-trusted` |
| Commits | `acknowledged-by-majority`, `no-fallback-for-slow-member`, `replicated-entries-not-uploaded`, `replica-trimmed-before-store` | `unnamed-replica-discarded` |
| Set changes | | `set-changed-without-drain`, `set-used-before-confirmation`, `new-set-skips-unstored-records` |
| Seals | `revocation-drops-set` | `replicas-sealed-before-revocation`, `replica-read-without-seal`, `owner-seal-keeps-lease` |
| Choice of a copy | `restarted-replica-trusted`, `shortest-replica-selected`, `unknown-replica-counted-as-empty`, `replica-loss-keeps-tokens` | `two-restarted-replicas-trusted` |
| Tails | `reclaim-ignores-replicated-owner`, `tail-not-replayed`, `tail-continues-entries-only` | `fixed-tail-key` |
| Grants | `no-reply-under-grants` | `seal-ignores-grant`, `one-grant-suffices` |

## The last five rules

| Rule | Mutation | First seed |
|---|---|---|
| Only the creating process accepts appends | `restarted-member-accepts-appends` | 20 |
| An append creates no replica | `append-recreates-replica` | 20 |
| A GET does not resolve an ambiguous set change | `read-resolves-set-change` | 19 |
| A restarted peer counts as having just granted a lease | `restarted-member-ignores-earlier-grant` | 446 |
| `Sealing` hides no unexpired lease | `remaining-lease-not-recorded` | below 150 |

- The first two can be expressed since streams resume.
- The third needs an old set that could still acknowledge, so its race drains a peer. It survived 400 seeds until the race
  also failed the hedged duplicates of the CAS that it holds.
- The fourth matters only if a running owner is declared lost, and the takeover ends within a second of the peers'
  restart. It needed 246 seeds or more, and 82 once the race failed the held revocation: a restarted peer
  then revokes the log itself, and waits for no competitor.
- `two-restarted-replicas-trusted` needed 273 seeds, and 5 with a race of its own.

**A new feature can disable a race without failing it.** The race with a running owner refused connections to it. Exit
detection then fenced that owner before the steps that the race aims at. Its connections now reach a listener that closes them.

`owner-seal-keeps-lease` then survived 3,000 seeds, because a peer now answers a seal at once, and reports its grant.

| Change to its race | Result |
|---|---|
| Restart the peers | Survived. |
| Corrupt the peers' reads, and keep the owner unreachable until the reports of its closed log have failed | Survived 400 seeds: the held revocation was applied before the owner became reachable. |
| Also fail that revocation | A stale read in seed 67. |

## One build for all mutations

Each mutation used to need its own release build. The innermost block around each edit now gets both versions and a
run-time switch, so one build of 11 to 13 CPU minutes serves all of them. An edit must therefore be inside a function;
one mutation of a constant was rewritten.

At `d835557`, 150 seeds detected 150 of 175 mutations, in about 8 minutes on two machines of 8 cores that also ran four
fault tests. While a round of the simulator itself timed out in some seeds, three mutations seemed to be detected by that
timeout. A mutant shifts the schedule, so a pass of the same seed without it does not rule that out: read the violations.

A seed took 0.42 s of CPU at `42a474e` (150 seeds, on a loaded machine). The profile at `d1e017c` is flat: allocation 13%,
the simulated runtime 9%, the kernel 8%, B-trees 5%, decoding 5%. Nothing was changed for speed; link-time and
profile-guided optimization were not tried.

## Found by reading

A replicated log rewrote its state only when its trim point or its volumes changed. Its replicas trim stored
records, so the store's loss of the last entries could go undetected for a checkpoint interval. The state now
follows `stored_end` too.
