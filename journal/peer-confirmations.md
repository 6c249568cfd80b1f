# Confirming replies with peers

## The problem

A [replaced server whose clock has stopped](stopped-clocks.md) must not reply, so each read waited for a GET of the log
state. A cached read of a `store` volume took 62 ms, against 0.6 ms on a `replicated` volume, whose peers confirm it.
Starting Python, Node and git in a warm workspace took 63 s, against 0.7 s on a local disk.

A paused machine and a dead one look alike. So a successor must stop part of whatever confirms the old owner's replies.

## The design

| Part | Rule |
|---|---|
| Peer set | The owner and up to three peers, in other failure domains if there are any. It is stored in `logs/LOG/peer-set`, and then in the log state. No set confirms while it changes. |
| Round | All peers answer a heartbeat that follows the lookup. After 20 ms, or after a failed round, the store is asked too. |
| Fence | One member of a closed log's set answers `FenceLog`, another process proves its exit, or an operator declares it lost. |
| Mark | The manifest's `confirming_log`. An unattached volume with another log's mark is acquired only after that log's fence. An attached one is acquired at once, and its attachment cannot end before the fence, or the gateway's `FinishReplay`. |
| Store | Still confirms new sessions, refusals, edits, and plain readers of an attached volume. `confirmation = "store"` sets no marks. |

No reply now rests on a lease alone. So exclusive attachments, `trust_clock`, and the waits for the rest of a lease or grant are gone.
One wait remains until format version 4 is active, since a server of version 3 may trust its clock.

A proof starts when it is given the value that was looked up, so it cannot precede the lookup. It returns an
`Unconfirmed<T>`, which only `confirm` unwraps. A separate proof object, joined with the data later, would have allowed
the wrong order.

## Decisions

| Question | Choice | Rejected |
|---|---|---|
| Which answers a round needs | All peers', so that any one member is a fence | Two of three. In a model of 150 servers that lose 15, some set is then blocked with a probability of 28% instead of 1%. |
| Relation to the replica set | A separate set of the incarnation, for both classes. A replicated log with grants keeps using its replicas. | One set for both. Replicas need disks and three domains, and a change of their set waits for uploads. |
| What asserts that an owner has stopped | `declare-lost` | `attach --force`. A paused host would return stale data. |
| A set without peers | It confirms only gateways, and a taker that reads such a set needs no fence for an unattached volume. | Removing the marks before the set shrinks, which costs a CAS for each volume. |
| When to mark | In the acquisition's CAS. The next checkpoint without a client removes the mark. | At the first connection, which costs a further CAS. |
| State of a peer | A random stream identifier for each owner. Forgetting one is always safe, so the table is bounded. | A list of fenced logs, which could never be trimmed. |
| Reclaiming an unfenced log | Only after a scan of all manifests finds no mark and no unreadable manifest. So `Reclaimed` implies that no fence is needed. | Keeping its member entry for ever. |
| Proof of an exit | A locked file in the server's directories lists its earlier holders. Or the PID is absent on the same boot, PID namespace and advertised host. | The boot identifier alone, which the clones of a booted virtual machine share. |
| An isolated owner | It keeps its old set, and uses the store, while the log of a silent member is open. | Shrinking to its own domain, whose loss would then need an operator. |
| The forced deletion of an unreadable manifest | It needs no fence. It does not tell a live owner either, so a fence would add no promise. | Fencing every closed log, which could block the last resort. |

## Measurements

These are rough. The build had `opt-level = 1`, and the machine had a load of about 100 on 32 cores, so every tail includes waits for a processor. The owner had
2 cores, its three peers shared 2, and the store had 50 ms of latency. The three settings of one binary alternated three times.
`confirmation = "store"` is the earlier behaviour.

| | `store` | Three peers | Two peers |
|---|---|---|---|
| `random-read --depth 1`: p50, ms | 59, 52, 52 | 0.81, 0.66, 0.43 | 0.41, 0.32, 0.32 |
| p99, ms | 82, 87, 144 | 18, 12, 20 | 20, 8, 5 |
| `reference --volumes 20 --connections 1`: commit p50, ms | 168, 159, 136 | 101, 81, 82 | 79, 73, 83 |
| Commit p99, ms | 260, 260, 219 | 225, 250, 195 | 139, 105, 147 |
| Read p50, ms | 81, 78, 67 | 20, 7, 8 | 6, 4, 9 |
| GETs a second of all four servers | 73, 74, 79 | 52, 40, 40 | 36, 33, 41 |
| PUTs a second of all four servers | 100, 99, 101 | 99, 100, 103 | 101, 99, 100 |
| The owner's cores | 0.44, 0.33, 0.33 | 0.39, 0.44, 0.46 | 0.42, 0.42, 0.45 |
| Each peer's cores | 0.02 | 0.04 to 0.07 | 0.06 to 0.08 |

These runs miss the goals of 0.3 ms for an idle read, 2 ms for the read p99 under load, and 80 ms for the commit p99. They cannot show whether an idle machine meets them.
A round waits for the slowest peer, so two peers were faster, especially since two of the three shared a core.

Three peers are still the default. If 15 random servers of 150 are lost, some set is wholly silent with a probability of about 1% with three peers, and
12% with two. That costs an operator's action. `confirming_peers` selects another number.

## Mutations

One of the seeds 0..163 detects each of the ten mutations in `peer-sets.toml`. These four survived the seeds 0..400, and now have [directed tests](restored-fault-tests.md#the-four-mutations):

| Mutation | Probable reason |
|---|---|
| The peers confirm a plain reader of an attached volume | It needs a rare round that pauses the whole set. It also survived the seeds up to 800. |
| An unfenced log is reclaimed although a manifest has its mark | The rounds are shorter than the new owner's checkpoint interval, so the replay retains the log. |
| An owner that answers `FenceLog` does not fence itself | `ReportClosedLog` has the same effect. |
| The stored set lacks its peers | The round pauses the stored members, so a real peer stays reachable and is fenced. |

No mutation covers the retirement of a set, a set without peers, or an edit of an ownerless volume. The model has variants for the first two.

## Abandoned writes

The store's confirmation was also a clock check. If a pause stops the clocks of an owner and all of its peers, only the store's
`Date` reveals that a write in another connection is old. That date used to precede the acknowledgement of the newer write.

| Attempt | Result |
|---|---|
| Each write that overlaps another connection's waits for a date, as on `replicated` volumes | Connections that overwrite one block got one write for each round trip, and `forwarded_write_is_not_starved_by_rewrites_of_its_block` exceeded 150 ms. |
| The store confirms a write to a range that another connection has written | Unsafe, although all tests passed. The newer write comes first, so peers confirm it. The abandoned one then replaces it, and only its own reply is withheld. A review, by a model, found this. |
| **The store confirms all writes of a volume with several connections** | Chosen. Safe, but the reference load has four connections for each volume, so its plain commits kept two round trips. `replicated` volumes without a replica set use this rule. |
| The first overlap waits for a date, and the store confirms writes until 1 s after the last overlap | Built as "Let peers confirm the writes of several plain connections", and reverted. Its wait for the date has no limit, so a slow store makes a healthy connection look abandoned. An independent test, by a model, had connections closed in 3 of 3 store outages of 2 s, and in none on `1360de2b`. The fault test without crashes closed one in 1 of 9 runs, probably for the same cause. A limit on that wait would let an abandoned write through that `1360de2b` refuses. |

## What else failed

- **A revoked log counted as ended.** A restarted server revokes the log of its name and address, and then accepted snapshots as if that owner could
  acknowledge no more writes. Its peers could still confirm them. Now that needs a set without peers, or a proof of the exit.
- **A monitor reclaimed a log before its fence was stored**, and so read every manifest. It now waits for that attempt.
- **Idle heartbeats every 0.5 s** exceeded a test's limit on idle peer calls, with 15 a second. The interval is now 4 s.
- **`declare-lost` was needed twice** after the loss of all replicas: for the records, and then for the end of the attachment.

## The model

`models/peer-confirmations.pml` covers sets with and without peers, the set's copy, and a server of format version 3 as
the taker. With two peers it has no error in 35,678,608 states, and each of its 21 variants violates an assertion. That
takes 11 minutes. It omits failure domains, damaged manifests, reclamation, rival takers and liveness.

## Changed tests

| Test | Change | Reason |
|---|---|---|
| `one_server_recovers_after_all_have_crashed` | Runs with `confirmation = "store"` | By design, seven silent servers of eight block some sets. |
| `replaced_owner_refuses_no_request_under_its_lease` | The same | With peers, `FenceLog` tells the owner before a read of the log state does. |
| `unreachable_peer_costs_a_store_commit_and_is_replaced`, and the case of `backlog_of_one_class_does_not_delay_the_other` that cuts a peer off | 170 ms in both modes; a trusted clock had 100 ms | The store confirms while a peer is silent. They take 140 and 120 ms. |
| `request_that_starts_while_a_partitioned_owner_serves_is_refused` | The owner refuses its peers' connections, and still reaches them. The variant for upgrades is deleted. | An owner without peers and store served only with `trust_clock`. |
| `replacement_does_not_take_a_new_replicated_owner_for_ended` | The peers cannot take over before the owner's last write | That write, which precedes the check, raced with their takeover. |
| `volume_with_a_plain_reader_stays_until_the_lease_expires` | Replaced by two: the volume leaves at once, and the reader gets no stale data; during an upgrade it stays | The wait is gone. |
| The format fixtures | An operator declares the writers lost | No process can prove their exits. |
| The simulator's store monitor | A closed log state may raise its `fence_status`, and any volume may leave a lease holder | |

Eight mutations of exclusive attachments and of the waits were deleted with their code.
