# Taking over a replicated log

A `replicated` volume's last commits may exist only on three replica disks. A takeover has to find them, stop
further ones, and give every later owner the same records.

## Where the tail is stored

| Option | Result |
|---|---|
| A new kind of object, with its own keys | Not built. Block identities, both caches, checkpoints, spills, request classes, the sweep and `check` would each need another case. |
| Entries of a second, random log | Not built. The sweep takes entries without a state for a damaged log, and rebuilds it. |
| **Entries of the same log, numbered from a random value above 2^63** | Chosen. Reclaiming already deletes every entry but the seal, so unselected tails need no rule. Only listings had to stop at 2^63. |

A streamed record has the encoding of an entry, so a takeover copies its blocks without recompression. The
log state has the size of each entry of the tail, which saves a listing.

## Who closes the log

The incarnation's log is closed first, so the replicated log needs no lease wait of its own, and `store` volumes
never wait for a replica. Three monitors and up to ten new owners then want it closed, and each would upload a
whole tail. So the server whose CAS revoked the log works at once, while the others poll, and compete only after
400 to 1,200 ms. A tail that takes longer, as after a store outage, is still uploaded several times.

From the owner's crash to the new manifest, with three simulated servers, a 50 ms store and four seeds
(`commit_survives_its_owner_and_both_logs_are_reclaimed`):

| Volume | Time |
|---|---|
| `store`, with an empty log | 1.64 to 1.76 s |
| `replicated`, with one entry and a tail | 2.09 to 2.21 s |

The difference is nine round trips. Five close the log (read, revoke, list, seal, close), and the tail's upload
overlaps them. Revoking while the incarnation's log is still `Sealing` now hides
most of them ([early-takeover.md](early-takeover.md#round-trips)).

## Losses

Treating a log without any replica as damaged would have needed `volume recover` for each volume, after the
operator had already accepted the loss. Instead the tail is marked lossy, and each acquisition ends the volume's
sessions. The mark survives reclaiming, because a volume whose only records were lost does not hold the log.

A damaged entry used to be harmless for a volume with a later record, since a hidden write would show as a gap.
That is false for a tail: a lagging replica's records can be older than the entry. So damage in the entries and in
the tail is tracked separately (`missing_entry_is_damage_despite_an_older_record_in_the_tail`).

## A damaged state

A rebuilt state first named no replicas. So its tail was lost, and an owner that was cut off from the store kept
replying under its peers' grants after `volume recover` had given the volume to another server.

| Option | Result |
|---|---|
| Peers poll the state, and stop when it is rebuilt | Built first. It fails if the peers lack the store too, and loses the tail. It remains for two damaged states. |
| A time limit for grants | Not built. It would end commits in a long outage. |
| The set in each manifest | Not built. A set change would take a CAS for each volume. |
| The set in an object of its own | Not built. It needs its own repair and its own fence. |
| **The set in the incarnation's log state too** | Chosen. Renewals repair that object, and its takeover freezes it. A set change takes one more round trip. |

The copy changes first. In the other order, members could discard the replicas that the copy still names.

The damaged state may have been closed, and its replicas discarded. So a rebuilt log also closes if a member
lacks its replica, and its replay merges all stored tails by write sequence. Its volumes still need `volume
recover`, since a lost entry looks like a trimmed one.

The first version leaked the entries in 14 of 8,000 seeds. A *missing* state counted as a log that had never existed, so
the member entry was removed, and no monitor closed the rebuilt log. The copy now proves that the state must exist.
