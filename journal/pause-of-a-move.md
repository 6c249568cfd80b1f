# The pause of a move

**This change is not in the product.** Commit `c722bf1c` has it, with its model and tests. It changes a rule of ownership, and has had neither a full CI run nor an independent test.

**Problem.** Servers move volumes away from slow shards and machines, and each move stalls its volume's requests. With a store of 50 ms, a request waited for up to six round trips, and the next read for three more:

| Step | Round trips |
|---|---|
| The last segment | 1 |
| The release's CAS | 1 |
| The acquisition's CAS | 1 |
| The version record, which sessions wait for. Beside it, the client's read of the manifest, the owner's confirmation and the new session's proof, in sequence. | 1 to 3 |
| A read of a block from the last checkpoints, which followed the warm-up of the target's cache | 3 |

An outage that began between the second step and the end of the fourth [stalled the volume](pauses-in-an-outage.md) until its end.

## Options

| Option | Verdict |
|---|---|
| The source's CAS names the target as the owner | The target could be stopping, and close its log without knowing of the volume. That takeover would revoke the token in a planned restart. It needs a reservation on the target, and the source would have to choose the target's log and mark. |
| **The target's CAS replaces the source's manifest with the successor of the released one** | Chosen. It only omits a state that nobody had to see, so no stored field changes, and the target runs its ordinary acquisition. If it fails, the source stores the release with the same ETag. |
| Use the existing request for that | A first idea, since an older server would even execute it. But its reply only names the owner. A target that has *taken over* would answer the same, and the source would acknowledge flushes that only its release made durable. So the target compares the commit that it has replaced. |
| **The source names the new owner** to gateways, forwarders and its own connections, for 250 ms | Chosen. The new session still has its own proof. |
| **The target copies the source's cache again**, beside its CAS | Chosen, for volumes with clients. |
| No segment in the pause: the target replays the source's log | That log is open, so the target's own successor could not read it without fencing a healthy server. |
| Serve before the version record is stored | An undetected rollback of the manifest would lose those writes. |

## Result

One client commits a block and reads an earlier one, in a loop, in virtual time. The figures are the longest request around one move, in milliseconds, as the range of four seeds. A `store` commit takes 51 without a move.

| Client | `store`, before | after | `replicated`, before | after |
|---|---|---|---|---|
| Gateway | 299 to 347 | 148 to 201 | 197 to 201 | 146 to 150 |
| Plain, on the source | 301 to 326 | 102 to 127 | 249 to 251 | 149 to 151 |
| Plain, on the target | 252 to 294 | 152 to 194 | 198 to 350 | 147 to 150 |
| Plain, on a third server | 302 to 345 | 102 to 145 | 247 to 251 | 147 to 151 |

A `replicated` volume's first read after the pause also fell from 149 ms to 1. The three changes were measured only together. By the table of steps, the single CAS saves one round trip, the hint up to two, and the copy that read.
A store that allows one write a second to a key should also save that second; this was not measured.

**Cost.** A move of a volume with clients also copies its last checkpoints between the servers, which the target would otherwise fetch from the store a second later. A target that hangs delays the release by 2 s, where it used to delay the next acquisition by as much.

## An outage can still stall a move

With the change, the window is two round trips: the CAS and the version record. No protocol with one writable log in each manifest can close it:

1. While a CAS is unresolved, either of two manifests may be the stored one, and no server can learn which.
2. A write that is acknowledged meanwhile must be found by a takeover from either of them. So both must name the log that has it.
3. The manifest before the move names only the source's log. So a later one must name that log and the target's together, while both are open.

Such a manifest is possible: the source would name its successor first, and hand over by a message. Every takeover, offline edit, reclamation and mark would then need the answer or the fence of both servers, and the target would serve an
epoch that no manifest has. That second ownership protocol was not built.
`commits_continue_if_an_outage_follows_the_release_of_a_move` remains an expected failure.

## What is tested

| Check | Result |
|---|---|
| `models/direct-move.pml` | No error in 2,580 states. Each of its four variants violates an assertion. |
| `cluster/direct_moves.rs` | All four pass. Only the test of the pause was also seen to fail without the change. |
| The simulator's seeds 0..1000 | All pass, with 6,399 such moves. Its store monitor now checks a step of two versions as a release and then an acquisition. |
| The cluster tests, except `fleet` | 823 passed and three failed, which pass now. One needed an uncached block after the move of an idle volume, so only volumes with clients get the second copy. One waited for an ownerless manifest, and now runs under format version 4. One failed only the source's PUTs of the manifest, and now fails the target's too. |

Those runs were on top of `364fe548`, before the checkpoint scheduler and the secondary shard. Not run: any test after the rebase, the mutation `unconfirmed-offer-counts-as-release`, real processes, a rolling upgrade
from the previous release, and the cost of the second copy under load.

## Why it is still not merged

It was considered again as a fix for that stall. By the argument above it only shortens the window from three round trips to two, so the expected failure would remain, and it would change a rule of ownership for that.
