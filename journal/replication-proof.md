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

Not checked by seeds: an attached gateway when all three disks are lost, and a bucket that is restored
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

## Safeguards without a mutation

- **A restarted peer waits for a full grant.** Its removal survived 300 seeds. A takeover from restarted peers also
  needs the owner's response, which fences the owner. So the wait matters only if a running owner is declared lost.
- **An append creates no replica.** A stream starts only with a creation, or by resuming an active replica.
- **The replicated log is sealed only after the lease wait.** That is the wait of the incarnation's log, which
  `takeover-without-lease-wait` removes.
- **A GET does not resolve an ambiguous set change.** The owner repeats the CAS until it is applied or the log is
  fenced, and has no path back to the old set.

## Found by reading

A replicated log rewrote its state only when its trim point or its volumes changed. Its replicas trim stored
records, so the store's loss of the last entries could go undetected for a checkpoint interval. The state now
follows `stored_end` too.
