# Journal

Each entry records one design decision or one bug: the problem, the options that were tried, their measurements and the choice.
An entry describes the code at the time of that decision. The [manual](../docs/README.md) describes today's code.
Each topic lists its basic designs first.

## Read path, write path and memory

- [The memory allocator](allocator.md)
- [Baseline: a checkpoint for each flush](baseline.md)
- [Blocks are compressed and checksummed one by one](block-encoding.md)
- [Block map: a radix tree of run-encoded pages](block-map.md)
- [Caches: byte ranges that verify themselves](caches.md) (partly superseded)
- [Keeping bulk work off the commit path](commit-path.md)
- [Isolation between volumes](isolation.md)
- [Prefetching: readahead, clusters and the working set](prefetching.md) (partly superseded)
- [Group commit through a shared log](shared-log.md)
- [Small requests: keeping every stage busy](small-requests.md)
- [Pacing background uploads by default](upload-pacing.md)
- [400 volumes on two cores](volume-density.md) (partly superseded)
- [A gateway that acknowledges writes from its ring](acknowledging-writes-from-the-ring.md)
- [An attachment as a state machine](attachment-state-machine.md)
- [Progress of background work](background-progress.md)
- [Sharing the caches, and warming a new owner](cache-sharing-and-warm-up.md)
- [The CPU time of a replicated commit](cpu-time-of-a-commit.md)
- [One volume's failing segment PUTs kept the whole log](held-trim-point.md)
- [Behaviour of hosted services that the emulator lacked](hosted-services.md)
- [Commits above 1 MiB](large-commits.md)
- [One memory limit for a server](memory-limit.md)
- [Clients could multiply allocations that no budget covered](memory-outside-budgets.md)
- [One rule for lost writes](one-rule-for-lost-writes.md)
- [A write above the buffer's size stalled all other volumes](oversized-write-stalled-other-volumes.md)
- [A flush and a FUA write when all commits are such pairs](pairs-of-commits.md)
- [A write to part of a block starved](partial-write-starved.md)
- [Forks read their template through other servers' caches](peer-fetches.md)
- [Fewer PUTs without dropping the entries' copies](put-rate.md)
- [Memory of waiting requests and calls](request-memory.md)
- [The outage of one shard](shard-outage.md)
- [One volume's stalled requests used up a shared budget](shared-budgets.md)
- [Commits waited for the slowest peer](slow-peers.md)
- [Commits stay slow after an outage of shards with little bandwidth](slow-recovery-of-saturated-shards.md) (superseded)
- [Copies and discards of sparse volumes](sparse-copies.md)
- [A flush after a burst of writes](write-bursts.md)
- [A write with two partial blocks starved](write-with-two-partial-blocks-starved.md)
- [A server with more load than CPUs](overload.md)
- [Sequential writes on two cores](sequential-writes-on-two-cores.md)
- [A smaller disk cache kept its space](smaller-disk-cache-kept-its-space.md)
- [Two stalls with `commit_mode = checkpoint-per-flush`](checkpoint-per-flush.md)
- [One design for all checkpoints of a server](checkpoint-scheduling.md)
- [Checkpoints stayed collapsed after an overload](checkpoints-after-an-overload.md)
- [Checkpoints on a slow shard were cancelled, and the wrong volumes were slowed](checkpoints-on-a-slow-shard.md)
- [Concurrent checkpoints exceeded the memory limit](concurrent-checkpoints-exceeded-the-memory-limit.md)
- [One shard's outage stopped the checkpoints on all shards](failed-shard-stopped-all-checkpoints.md)
- [One volume's failing uploads delayed the large commits of others](failing-uploads-of-one-volume.md)
- [One crash stalled all writes of the successor](successor-stalled-after-a-failover.md)
- [Repeating late entries on a secondary shard](secondary-shard.md)
- [What is held across a call to the store](audit-of-shared-resources.md)
- [The volumes of a failed shard held the memory of all others](memory-of-a-failed-shard.md)
- [A lightly loaded server paced its log entries](burst-of-the-pacer.md)

## Ownership and takeover

- [Takeover without the lease wait](early-takeover.md) (superseded)
- [Membership, failure detection and recovery](failure-detection.md)
- [A replaced server whose clock had stopped](stopped-clocks.md) (superseded)
- [The cost of confirmations](cheap-confirmations.md)
- [A congested server that missed one ping was replaced](congested-server-missed-ping.md)
- [A fenced server kept a connection whose partial write waited for the store](fenced-server-kept-connection.md)
- [A server whose renewals hung never learned of its takeover](hanging-renewal-hid-takeover.md)
- [A server whose renewals were all late was never replaced](late-renewals-prevented-takeover.md)
- [Load on the request threads fenced a healthy server](load-fenced-healthy-server.md)
- [The loss of many neighbours in the ring stalls commits](loss-of-many-neighbours.md)
- [Rolling upgrades from one release only](one-previous-release.md)
- [An owner whose commits succeeded fenced itself](owner-fenced-itself.md)
- [An owner that could not commit kept its volumes](owner-that-cannot-commit.md)
- [Of two servers, an unreachable one was never evicted](pair-never-evicted.md)
- [A paused owner was not replaced while the store was slow](paused-owner-on-a-slow-store.md)
- [Confirming replies with peers](peer-confirmations.md)
- [Late acquisitions waited for an expired lease again](repeated-lease-wait.md) (superseded)
- [A replacement took its running predecessor for an ended process](running-server-taken-for-an-ended-one.md)
- [Reads that saturated the store fenced healthy servers](saturated-store-fenced-healthy-server.md)
- [An outage of one shard fenced healthy servers](shard-outage-fenced-healthy-server.md)
- [A starved server loses its lease](starved-server.md)
- [Unforced requests displaced clients that were between two owners](use-checked-only-on-current-owner.md)
- [A clone of a virtual machine could prove the exit of a running server](clone-proved-an-exit.md)
- [`declare-lost NAME@ADDRESS` was refused for an awaited peer](declare-lost-with-an-address.md)
- [Volumes waited for an operator although every server was back with its directory](exit-proofs-that-nobody-used.md)
- [A restarted owner could not prove its exit without a peer set](owner-without-a-peer-set.md)
- [A replaced owner committed past the seal of its rebuilt log](seal-of-a-rebuilt-log.md)
- [The forced deletion of a damaged manifest fences its owner](unknown-owner-fence.md)
- [A truncated member entry hid an owner from a forced deletion](truncated-member-entry-hid-an-owner.md)
- [The takeover of a long log exceeded the memory limit](takeover-of-a-long-log.md)
- [A replaced server could acknowledge an entry at the end of its closed log](restored-entry-at-the-seal.md)
- [A moved volume without a client waits for its silent peer set](mark-of-a-volume-without-a-client.md)

## Replication

- [The replica file](replica-file.md)
- [Replica sets, and changing a volume's class](replica-sets.md)
- [Commits of the replicated log](replicated-commits.md)
- [Taking over a replicated log](replicated-takeover.md)
- [Replicated commits that stalled in a store outage](commit-stalls-in-store-outages.md)
- [`declare-lost` gave up intact replicas](declare-lost-of-intact-replicas.md)
- [A drain succeeded before the replica file was scanned](drain-during-replica-scan.md)
- [A late `declare-lost` applied to a later log with an unknown set](late-declaration-of-a-lost-owner.md)
- [Replicas that blocked drains and failovers](orphaned-replicas.md)
- [Idle servers changed their replica sets for ever](oscillating-replica-sets.md)
- [A store outage stalls a volume that has just moved to a server without a replica set](outage-before-the-first-replica-set.md)
- [A partition prolongs the recovery of restarted replica sets](partition-after-the-restart-of-whole-sets.md)
- [Volumes waited for a replica set that was running](partitioned-replica-sets.md)
- [One wiped member closed a rebuilt log without its tail](rebuilt-log-with-a-wiped-member.md)
- [A replacement missed its predecessor's first replicated volume](replacement-missed-a-new-replicated-volume.md)
- [A read error made an intact replica look short or absent](replica-scan-read-errors.md)
- [The latency of replicated commits on one machine](replicated-latency.md)
- [Replicated commits without the store or a peer](replicated-outages.md)
- [Measurements of the replicated class](replication-measurements.md)
- [The rollback of the last replica disk cannot be detected](rolled-back-replica-disks.md)
- [A takeover created the successor's replicated log too late](serial-creation-of-a-replicated-log.md)
- [A seal of many records never ended on a slow disk](slow-seals.md)
- [The tail of replicated commits on noisy machines](replicated-tail.md)
- [Equal stalls of all servers replaced peers](equal-stalls-replaced-peers.md)
- [Slow uploads delayed replicated writes beyond half a second](slow-uploads-missed-half-a-second.md)
- [Stalled reads stopped a gateway's replicated commits](stalled-reads-stopped-a-gateways-commits.md)
- [After an outage, new replicated writes wait for the backlog](backlog-delays-new-writes.md)
- [`replicated` volumes waited for the shard of their owner's log](replicated-volumes-without-their-log.md)
- [A volume waited for a server that `status` omitted and `declare-lost` refused](awaited-owner-without-a-member-entry.md)

## Moves, drains and shutdowns

- [Forwarding and planned moves](forwarding-and-moves.md)
- [Concurrent drains of the last two servers both succeeded](concurrent-drains-left-no-server.md)
- [A drain paused too many volumes, or failed, while the store stalled](drain-ignored-stalled-store.md)
- [A drained server acquired volumes again](drained-server-acquired-volumes.md)
- [A move after a large TRIM paused the volume for its whole checkpoint](move-paused-for-large-trim.md)
- [A move got a final refusal in a short store outage](move-refused-in-a-store-outage.md)
- [A move to a server at its connection limit closed connections](move-to-full-server.md)
- [Placement by measured lateness and cost](placement-by-load.md) (partly superseded)
- [A resumed server took its replacement for an ended process](replacement-taken-for-an-earlier-incarnation.md)
- [SIGTERM of the last working server released no volume](shutdown-beside-silent-member.md)
- [The owner's SIGTERM closed a forwarded connection during a slow payload](shutdown-closed-forwarded-connection.md)
- [The owner's SIGTERM closed a forwarded connection during a slow read](shutdown-closed-forwarded-read.md)
- [SIGTERM during rejections by the store ended as a crash](shutdown-during-store-rejections.md)
- [SIGTERM ended as a crash](shutdown-ended-as-crash.md)
- [SIGTERM in the outage of one shard stalled the volumes of the others](shutdown-in-shard-outage.md)
- [A closed standard output hid a failed drain](closed-output-hid-a-failed-drain.md)
- [A move paused a volume for the whole outage of a shard](pauses-in-an-outage.md)
- [A fork stalls if one shard has its source and its owner's log](fork-stalled-with-its-source-and-log.md)
- [Slow servers are judged by what their commits wait](slow-servers.md)
- [The pause of a move](pause-of-a-move.md)
- [A slow move closed a plain connection](slow-move-closes-a-connection.md)
- [A burst of attachments was placed unevenly](uneven-bursts-of-attachments.md)
- [`drain` neither ended nor named a volume whose uploads failed](drain-waited-for-a-failing-volume.md)

## Gateways

- [The gateway's protocol and replay](gateway-replay.md)
- [Throughput through a gateway with TLS](gateway-throughput.md)
- [A store outage of over 5 minutes failed every busy mount](day-long-stall-timeout.md)
- [A gateway threw away writes that it could still save](discarded-retained-writes.md)
- [The CPU time of idle and of busy gateways](gateway-cpu-time.md)
- [How a gateway finds the next owner](gateway-failure-detection.md)
- [A gateway tried to undo `nbd-client -d`](gateway-ignored-a-disconnect.md)
- [A gateway that missed its owner in a store outage did not try it again for 40 s](gateway-missed-its-owner-in-an-outage.md)
- [A gateway never learned that its attachment had ended](gateway-retries-slower-than-idle-release.md)
- [A gateway never found a replacement server](gateway-server-discovery.md)
- [A gateway stayed on a broken path to its owner](gateway-stayed-on-a-broken-path.md)
- [Two gateways timed out that had no reason to](gateway-timeouts-in-store-outages.md)
- [A bandwidth limit failed a mount with EIO](limits-and-the-stall-timeout.md)
- [A failover under 512-byte writes stalled a mount for minutes](replay-of-partial-writes.md)
- [`volume resize` returned before the gateway had the size](resize-returns-before-the-gateway-grows.md)
- [A stalled gateway held its write buffer twice](stalled-gateway-held-its-buffer-twice.md)
- [A cloned gateway's fsync succeeded, and its data was never stored](write-hash-chain.md)
- [An incoming gateway applied an abandoned write over a saved one](abandoned-write-of-an-incoming-gateway.md)
- [An attach was refused by its own earlier attempt](attach-refused-by-its-own-attempt.md)
- [The source of a clean handover reported a loss](clean-handover-reported-as-a-loss.md)
- [A detach waited for a read whose client had gone](detach-waited-for-a-read.md)
- [A failed gateway kept its snapshot's hold](failed-gateway-kept-its-hold.md)
- [An incoming gateway changed the sector size of its source](incoming-gateway-changed-the-sector-size.md)
- [A late attempt of an attach deleted the hold of a mounted snapshot](late-attempt-deleted-a-hold.md)
- [The loss of a closed log's state stranded a gateway](lost-log-state-stranded-a-gateway.md)
- [A missing history entry kept the export name](missing-history-entry-kept-the-export-name.md)
- [An expiry discarded the writes of a stopped agent](resume-after-an-expiry.md)
- [A resume could not find its owner in a store outage](resume-missed-its-owner-in-an-outage.md)
- [An unused incoming gateway took the volume from the migrated guest](unused-incoming-gateway-took-the-volume.md)
- [An attachment that started again kept the content token](restarted-attachment-kept-the-content-token.md)
- [An incoming gateway dropped a first write that DISC followed](first-write-before-disc.md)
- [A kernel device's waiting write replaced a later write of the source](waiting-write-of-a-kernel-device.md)
- [Unread writes of an incoming gateway replaced later writes of the source](unread-writes-of-an-incoming-gateway.md)
- [A new owner let a waiting write replace a later write of the source](tolerance-of-a-new-owner.md)
- [A delayed call for the handover displaced a continued source](delayed-call-for-the-handover.md)
- [Writes that wait for the tags of an incoming device](waiters-for-a-devices-tags.md)
- [An old forwarder displaced the source while a call was undecided](old-forwarder-of-an-undecided-handover.md)
- [Disabled I/O statistics hid a waiting write](disabled-iostats-hid-a-waiting-write.md) (partly superseded)
- [A device's write of unknown age counted as new](write-of-unknown-age.md)
- [Enabling I/O statistics hid a waiting write](enabled-iostats-hid-a-waiting-write.md)
- [A new reader failed a correct migration](new-reader-failed-a-migration.md)
- [A distant destination stalls its first write](distant-destination-stalls-its-first-write.md)
- [A change of a queue attribute deadlocked an incoming gateway](queue-attribute-deadlocked-a-gateway.md)
- [A rejected gateway blocked its device for a day](rejected-gateway-blocked-its-device.md)
- [A resume after the expiry discarded its writes if the host was cut off from the owner](relocation-after-an-expiry.md)
- [A gateway that was cut off beyond its expiry deleted its writes](expiry-of-a-running-gateway.md)
- [A restart of the only server refused a legitimate handover](restart-refused-a-handover.md)
- [The source of a handover replaced the destination's history entry](source-replaced-the-history-entry.md)
- [A handover compares two times before its owner's boot as equal](times-before-the-boot-of-an-owner.md)

## Kernel devices and hosts

- [Mounting a snapshot](ephemeral-attachments.md)
- [Resuming a gateway](gateway-resume.md)
- [A host's own attachments and credentials](host-attachments.md) (superseded)
- [Configuring a kernel device](kernel-device.md)
- [A snapshot could not be attached at a store latency of 3 s](attach-on-a-slow-store.md)
- [The attach unit did not retry after a boot in a store outage](attach-unit-did-not-retry.md)
- [The detach of a mounted btrfs waited for other volumes](btrfs-write-back-waited-for-other-volumes.md)
- [A clone of a host replaced a paused gateway](clone-replaced-a-paused-gateway.md) (superseded)
- [A covered mount gave two sandboxes one export name](covered-mount-hid-a-sandbox.md)
- [SIGTERM skipped the write-back of a device whose socket was closed](detach-after-a-closed-socket.md)
- [A forced detach reported damage that had been repaired](detach-overtaken-by-a-recovery.md)
- [The readahead of a kernel device](device-readahead.md)
- [A device was served without protection from memory reclaim](device-without-reclaim-protection.md)
- [A failed attach replaced the recorded sector size](failed-attach-replaced-sector-size.md) (superseded)
- [A forced attach disconnected another attachment's device](forced-attach-of-foreign-device.md)
- [A fork and its attachment in five round trips](fork-and-attach.md)
- [A gateway acknowledged writes that it could not resume](full-state-directory.md)
- [A gateway deadlocked on its own device](gateway-deadlocks-on-its-device.md)
- [The handover of an attachment](handover-of-an-attachment.md) (partly superseded)
- [One agent for the attachments of a host](host-agent.md)
- [`host free` disconnected a device that was mounted through a loop device](host-free-and-loop-devices.md)
- [`host free` in a container disconnected a running gateway's device](host-free-in-a-container.md)
- [A rebooted host proves its identity with an option](host-id.md)
- [`attach` failed if its parent ignored SIGCHLD](ignored-sigchld.md)
- [What an attach left behind](interrupted-starts.md)
- [A gateway that was killed right after the connect lost its device](kill-right-after-the-connect.md)
- [A late resume corrupted ext4](late-resume-corrupted-ext4.md)
- [`host list` reported a killed gateway as running](liveness-probes-saw-each-other.md)
- [SIGTERM skipped a loop device in an overlayfs, and waited for another volume's](loop-devices-with-anonymous-files.md)
- [An MBR partition with unknown content moved](mbr-partition-moved.md) (superseded)
- [An ephemeral attachment returned zeros for flushed writes](overlay-write-back-errors.md)
- [A client reconnected to another volume after its socket's directory was removed](removed-socket-directory.md)
- [A pending resize blocked the replacement of sockets](resize-blocked-new-sockets.md)
- [`attach` after `nbd-client -d` failed with a bare EINVAL](resume-of-a-disconnected-device.md)
- [What a resume must prove](resume-preconditions.md)
- [A snapshot's device was not resumed in its own sandbox](resume-refused-in-own-sandbox.md)
- [A resume in an outage exited with 1](resume-was-not-retried.md)
- [A stalled reload ignored a second signal](second-signal-in-a-stalled-reload.md)
- [A volume's sector size changed between two attachments](sector-size-changed-between-attachments.md) (superseded)
- [The sector size is a property of the volume](sector-size-of-the-volume.md)
- [A timeout of the sector size selection stopped the attach unit](sector-size-timeout-exit-code.md)
- [`SNAPDISK_SECTOR_SIZE` prevented `attach --socket`](sector-size-variable-and-sockets.md)
- [A signal to a writer gave another process wrong data](signal-misdirected-a-reply.md)
- [SIGTERM lost the cached writes of a thin volume](sigterm-left-thin-volumes-uncommitted.md)
- [A signal to a writing process ended an attachment](socket-closed-by-the-driver.md)
- [Exits and reloads that harmed a running gateway](socket-files-and-reloads.md)
- [Sockets in two sandboxes shared an export name](socket-names-across-sandboxes.md)
- [A ready device had the partitions of its previous volume](stale-partitions-of-a-device.md)
- [`host free` and `attach --force` disconnected the device of another running gateway](stale-status-named-a-later-device.md)
- [Resumed gateways of one snapshot swapped their devices](swapped-snapshot-devices.md)
- [SIGTERM did not write back a loop device](write-back-of-loop-devices.md)
- [SIGTERM in a container skipped devices that had no node there](write-back-with-a-private-dev.md)
- [The agent exceeded its memory limit](agent-exceeded-its-memory-limit.md)
- [A killed agent waited for the host's own server](agent-waited-for-the-local-server.md)
- [A gateway followed a symbolic link at `PATH.export`](export-record-followed-a-link.md)
- [The first stop request aborted a detach](first-stop-request-aborted-a-detach.md)
- [`host free` disconnected the devices of a running agent](host-free-disconnected-a-running-agent.md)
- [A restart of the agent guessed how an attachment had ended](interrupted-calls-of-the-agent.md)
- [A logout deleted the retained writes](logout-deleted-the-state.md)
- [An ordinary `PUT` joined an incoming attachment](put-joined-an-incoming-attachment.md)
- [The readahead stayed low on Linux 6.12](readahead-on-linux-6-12.md)
- [A reload of the agent closed healthy connections](reload-closed-healthy-connections.md)
- [A reload served a device that had an I/O scheduler](reload-served-with-a-scheduler.md)
- [A reload stalled attachments that were working](reload-stalled-working-attachments.md)
- [The start of an agent repeated a forced attach](restart-repeated-a-forced-attach.md)
- [Retained writes filled `/run`](retained-writes-filled-run.md)
- [A copied container silently got the wrong sector size](sector-size-of-a-copied-container.md)
- [A clean shutdown detached mounted volumes](shutdown-detached-mounted-volumes.md)
- [The source's host disturbed a live migration](source-host-disturbed-a-migration.md)
- [Stalled attachments stop the large requests of others (partly open)](stalled-attachments-stop-large-requests.md)
- [A device without a resume did not resend its requests for a day](volatile-device-resent-no-request.md)
- [A crash of its gateway failed the mount of a deleted snapshot](crash-failed-a-deleted-snapshots-mount.md)
- [A detach at the descriptor limit skipped the kernel's write-back](descriptor-limit-skipped-the-write-back.md)
- [`detach --force` did not end an expired attachment, and a reload revived it](detach-after-an-expiry.md)
- [A PUT with another socket mishandled the writes of a failed attachment](put-with-another-socket.md)
- [A restart of the agent resumed the state of a failed source](restart-resumed-a-failed-source.md)
- [An agent and a gateway panicked at their limit on threads](thread-limit-of-a-host.md)
- [A slow resume failed the attachment of a deleted snapshot](slow-resume-of-a-deleted-snapshot.md)
- [After a PUT that never committed, each DELETE of an agent waited 3 s](delete-after-an-uncommitted-put.md)
- [A host's shutdown in a store outage took 15 to 23 minutes](shutdown-in-a-store-outage.md)

## Write order and abandoned writes

- [Abandoned writes on plain connections](abandoned-writes.md)
- [Abandoned writes in a large socket buffer, and on a gateway's socket](abandoned-writes-in-large-buffers-and-gateways.md)
- [A long clock check closed a forwarded connection](clock-check-closed-a-link.md)
- [A server applied a write that a stalled proxy delivered just before its close](close-behind-a-proxy.md)
- [Waits for the store's date closed healthy connections](date-wait-closes-connections.md)
- [A write before DISC replaced a saved one after its forwarder's clock had stopped](disc-after-a-stopped-clock.md)
- [Writers of disjoint ranges were closed after a partition](forgotten-writes-overlapped-everything.md)
- [What remains of abandoned writes](limits-of-abandoned-writes.md)
- [A move hid the stopped clock of a forwarder](move-hid-stopped-clock.md)
- [Repeated moves closed the connections of disjoint writers](moves-lost-write-history.md)
- [One write order and one clock monitor](one-write-order.md)
- [An abandoned write from a pause of a gateway replaced a newer one](overlapping-writes-in-one-pause.md)
- [A gateway closed a client that was paused within a write](paused-client-lost-its-socket.md)
- [A long backlog of a proxy replaced newer writes, and an outage closed healthy connections](proxy-backlog-above-the-read-ahead.md)
- [The owner of a replicated volume missed a stop of its clock](replicated-owner-missed-stopped-clock.md)
- [A short stop of the owner's clock hid an abandoned write](short-stop-of-an-owners-clock.md)
- [Single-writer volumes](single-writer-volumes.md)
- [A server took a sole client's writes for abandoned ones](sole-writer-counted-as-abandoned.md)
- [A stalled move closed the connections of concurrent writers](stalled-move-lost-write-history.md)
- [A forward step of the store's clock closes plain connections](step-of-the-stores-clock.md)
- [A stop of all members' clocks hid an abandoned write](stop-of-all-members-clocks.md)
- [A pause that stopped the owner's clock hid an abandoned write](stopped-owner-clock.md)
- [A write that waited in a server for under 2 s replaced a newer one](write-abandoned-before-the-stall-limit.md)
- [The age of an abandoned write omitted a pause that stopped the clock](write-age-omitted-stopped-clock.md)
- [A write behind a closed receive window lost its age](write-behind-a-closed-window.md)
- [A reload made a gateway drop the writes before a sole client's DISC](writes-before-disc-after-a-reload.md)
- [After a release, replies waited for their own connections' backlog](replies-waited-for-their-own-backlog.md)
- [A short stop of a clock in a slow move hid an abandoned write](short-clock-stop-in-a-slow-move.md)
- [A move dropped a write that preceded DISC and a half-close](move-drops-write-before-disc.md)

## NBD connections

- [Clients that reconnect by themselves](reconnecting-clients.md)
- [Dead pooled connections stalled a read for 30 s](dead-pooled-connections.md)
- [A client's DISC made a counter underflow](default-name-count-underflow.md)
- [The connections of a stopped machine blocked an attach](exited-server-blocked-attach.md)
- [The manual said that all of libnbd's tools send `DISC`](libnbd-tools-without-disc.md)
- [A long store outage closed forwarded connections](long-outage-closed-forwarded-connection.md)
- [A client of `NAME` reconnected to older content than it had read](reader-of-a-bare-name-saw-a-rollback.md)
- [Connections that were reset before `accept` blocked the NBD port](reset-before-accept.md)
- [Several connections commit more slowly than one](waits-of-several-connections.md)
- [A moved connection to a bare name made a failover refuse snapshots](bare-name-enabled-the-write-cache.md)

## Administration requests

- [Final refusals](final-refusals.md)
- [Import and export](image-import.md)
- [One record per name, and a separate index](name-catalog.md)
- [Snapshots during a failover](snapshots-during-failover.md)
- [Concurrent attempts of a refused request got different errors](concurrent-attempts-of-a-refusal.md)
- [A snapshot lacked an acknowledged write](delayed-snapshot-requests.md)
- [A duplicate acted again after the loss of its record](duplicates-after-a-lost-record.md)
- [A snapshot with an expected token had restored content](expected-token-in-the-commit.md)
- [A failed read made a repeated request lose its result](failed-read-hid-a-result.md)
- [False refusals of one shard fenced its healthy servers](false-refusals-fenced-healthy-servers.md)
- [Long calls and transfers hung, and a forwarded `DISC` timed out](hanging-long-calls.md)
- [A late duplicate of a request acted again](late-duplicates-of-requests.md)
- [A replaced owner returned a stale write-loss reading](loss-reading-from-a-replaced-owner.md)
- [A short outage restarted a long `check` or `gc`](outage-restarted-long-calls.md)
- [Refusals for free names left objects for ever](refusals-for-free-names.md)
- [A refused change of the settings took effect](refused-cluster-settings.md)
- [A repeated request described another volume](repeated-requests-after-name-reuse.md)
- [`snapshot run-schedules` hid a failover](run-of-the-schedules-hid-a-failover.md) (superseded)
- [A slow export lost its temporary snapshot](slow-export-lost-its-snapshot.md)
- [Import and export failed on slow files](slow-image-files.md)
- [A snapshot lacked a write after its server rejoined](snapshot-after-a-rejoin.md)
- [A snapshot was refused after the restart of a killed owner](snapshot-after-a-restart.md)
- [A drained server gave a final refusal during an upgrade](snapshot-refused-by-a-drained-server.md)
- [Names and file types that were taken on trust](temporary-names.md)
- [The API ignored unknown query parameters and bodies](unknown-api-parameters.md)
- [A request of unproven age hid a failover](unproven-request-after-a-stopped-clock.md)
- [A refused `volume set` had changed the settings](refused-update-changed-settings.md)
- [The CLI did not name the peers that a volume waited for](cli-hid-awaited-peers.md)
- [A move beside several drains failed with `internal`](move-with-an-unknown-result.md)
- [A tenant's refused `reset-export` took effect later](late-reset-of-a-tenant.md)

## Snapshots, compaction and GC

- [Compaction rewrites snapshots, not only the head](compaction-policy.md)
- [The cost of maintenance](maintenance-cost.md)
- [A snapshot is an entry of the manifest](snapshots-in-the-manifest.md)
- [Background work follows change](background-work-follows-change.md)
- [The deletion of an attached snapshot failed its mount](deletion-of-an-attached-snapshot.md) (superseded)
- [`gc` fails during a gateway's replay](gc-during-a-replay.md)
- [GC trusted an empty listing of the index](gc-trusted-an-empty-index.md) (superseded)
- [GC dropped a snapshot whose link had no lease yet](gc-under-a-link-without-a-lease.md) (superseded)
- [A rewrite of snapshots used up their limit, and could restart for ever](history-rewrites.md)
- [`gc` never ended while manifests were unavailable](jobs-with-unavailable-manifests.md)
- [A longer interval expired snapshots early](longer-snapshot-interval.md)
- [Maintenance beside client load](maintenance-under-load.md)
- [A durable hold keeps an attached snapshot](snapshot-holds.md)
- [Forks kept too much data, and `gc` did not end](space-of-forks.md)
- [A wrong date that crossed a period boundary expired a history](wrong-date-across-a-period-boundary.md)
- [One wrong date expired a history, and a backward step stopped a schedule](wrong-date-expired-history.md)
- [Snapshots expired by a retention that had been replaced](expiry-by-a-replaced-retention.md)
- [Frequent checkpoints starved the compaction beneath snapshots](history-rewrite-starved.md)
- [Idle volumes silently missed their scheduled snapshots](outdated-schedule-timers.md)
- [`snapshot run-schedules` failed for volumes that users deleted](run-of-schedules-failed-for-deleted-volumes.md)
- [The size of an index entry counts the changes of a schedule](schedule-revision-in-the-index.md)
- [One unavailable object stopped the maintenance of other volumes](unavailable-object-stopped-maintenance.md)
- [A delayed scheduled snapshot had writes from after its date](date-of-a-delayed-scheduled-snapshot.md)
- [The pin of an abandoned live fork stayed, and lowered `stored_bytes`](pin-of-an-abandoned-live-fork.md)

## Damage, lost objects and `check`

- [Recovery from each kind of damaged object](damage-recovery.md)
- [An owner kept serving after the loss of both log states](both-log-states-damaged.md)
- [`check` passed while a volume needed a lost log entry](check-missed-a-new-spill.md)
- [`check` omitted the damage of a deleted snapshot that was mounted](check-of-a-leased-snapshot.md)
- [`check` blamed the next volume of a name](check-of-deleted-volumes.md)
- [`check` misreported written volumes and damaged logs](check-of-written-volumes.md)
- [`check` omitted lost objects](check-omitted-lost-objects.md)
- [`check` passed on falsely empty listings](check-passed-on-empty-listings.md)
- [`check` called throttled objects damaged](check-under-heavy-throttling.md)
- [A damaged `store/` record kept every server from starting](damaged-startup-records.md)
- [A volume that cannot checkpoint](damaged-volumes.md)
- [A forced restore discarded intact writes after wrong range reads](forced-restore-after-wrong-ranges.md)
- [A lost manifest still took a retried snapshot, and failed an open one](gaps-in-the-copy-of-snapshots.md)
- [A crash left a damaged upload on a store that verifies no checksum](interrupted-damaged-uploads.md)
- [A late duplicate of its creation hid the loss of a log state](late-duplicate-of-a-log-state.md)
- [A late duplicate of a creation hid the loss of a manifest](late-duplicate-of-a-manifest.md)
- [A lost log entry blocked volumes that had nothing in it](lost-entry-blocked-other-volumes.md)
- [The loss of a crashed server's last log entry was silent](lost-last-log-entry.md)
- [A missing manifest ended the gateway of a deleted snapshot](lost-manifest-of-a-leased-snapshot.md)
- [One lost pin let GC delete a fork's data](lost-pins.md)
- [A lost log state needed a command although no write was missing](lost-state-of-a-replayed-log.md)
- [One write to a damaged block ended an attachment](partial-write-to-a-damaged-block.md)
- [Saved blocks gave EIO although their entry's copy was intact](reads-ignored-the-entry-copy.md)
- [A recovery and a drain trusted falsely empty listings](recovery-trusted-empty-listings.md) (superseded)
- [A refused deletion later deleted a recovered volume](refusals-on-damaged-volumes.md)
- [One lost manifest took all snapshots of its volume](snapshots-of-a-lost-manifest.md)
- [The repair of a lost cluster record undid a confirmed change](stale-repair-of-the-cluster-record.md)
- [Failing idle releases stalled `gc` and `check` of a damaged volume](stall-beside-failing-idle-releases.md)
- [One unreadable manifest blocked the collection of other volumes](unreadable-manifest-blocked-collections.md)
- [Every empty listing is verified](verified-empty-listings.md)
- [Wrong GET bodies made a server overwrite intact records](wrong-bodies-for-intact-records.md)
- [A takeover stored a wrong response for a copy as its entry](wrong-body-for-an-entry-copy.md)
- [A lost export record admitted an old client to other content](lost-export-record.md)
- [The loss of an idle volume's manifest lost a month of its scheduled snapshots](lost-manifest-hid-scheduled-snapshots.md)
- [`check` took minutes after a failover of replicated volumes](check-after-a-replicated-failover.md)
- [A revoked replicated log stayed for ever after the loss of its member entry](revoked-log-without-a-member-entry.md)

## Copies and restores of a bucket

- [Identity across copies of a bucket](bucket-copies.md)
- [Clients continued on a restored or cloned bucket](clients-continued-on-bucket-copy.md)
- [A clone with one of the original's buckets damaged the original](clone-with-a-bucket-of-the-original.md)
- [One cluster generation instead of rewritten tokens](cluster-generation.md)
- [A drain on the wrong bucket discarded replicas](drain-on-the-wrong-bucket.md)
- [A healthy bucket was taken for a copy](false-bucket-copies.md) (superseded)
- [An incomplete restore kept the original's tokens](incomplete-restore-kept-tokens.md) (superseded)
- [The first start on a large restored bucket never ended](restore-exceeded-start-timeout.md) (superseded)
- [Restores that the modification times did not cover](undetected-bucket-restores.md)

## Object store client and operation

- [The S3 client: errors, limits, hedges and the shard layout](s3-client.md)
- [A false status 416 counted as a truncated object](false-status-416.md)
- [A hanging cache disk, or an unread terminal, stopped a server](hanging-cache-disk-and-terminal.md)
- [Running the packaging and the monitoring files](operations.md)
- [A read of a permanently refused object never ended](permanently-refused-object.md)
- [One scheduler for each shard](shard-scheduler.md)
- [A corrupt object stalled its readers on a store without digests or CopyObject](store-without-copy-object.md)
- [A server aborted at its limit on threads](thread-limit.md)
- [Flushes were acknowledged for data that the store lacked](unverified-uploads.md)
- [The check of an empty listing read delete markers and foreign keys](empty-listing-left-its-directory.md)
- [Bulk transfers congested a slow link](bulk-transfers-on-slow-links.md)
- [After a short outage, ordinary stalls limited uncached reads for a minute](stalls-limited-reads-after-an-outage.md)
- [One volume's failing reads stopped the reads of its whole shard](failing-requests-of-one-volume.md)

## Credentials and TLS

- [Credentials](credentials.md)
- [An attach-only credential could use another host's attachment](attachment-of-another-host.md)
- [A prefix grant covered another volume's import](grants-and-imports.md)
- [With TLS, a store outage of 66 s closed every forwarded connection](outage-closed-forwarded-tls-connections.md)
- [Lost settings reinstated revoked credentials, and servers took unusable ones](reinstated-credentials.md)
- [A reload ended a gateway that had rejected a renewal](reload-with-a-rejected-certificate.md)
- [An attach-only gateway repeated a relocation for ever](relocation-of-an-ended-attachment.md)
- [`--revoked-credentials "laptop, ci"` did not revoke `ci`](revoked-names-with-spaces.md)
- [A rotation of the servers' credential closed forwarded connections](server-rotation-closed-clients.md)
- [A socket for everyone, a handshake that outlasted its certificate, and a secret in an error](socket-mode-expiry-and-secrets.md)
- [A TLS 1.2 connection ended after 2^24 records](tls-record-limit.md)
- [Clients without a credential locked out valid ones](unauthenticated-connections.md)
- [A damaged manifest locked out limited credentials, and revealed another tenant's key](authorization-with-a-damaged-manifest.md)
- [A deleted tenant's credentials covered a new tenant of that name](credentials-of-a-deleted-tenant.md)
- [An export name revealed its attachment's identifier](export-name-revealed-the-attachment.md)
- [The store's credentials went to any backup endpoint](store-credentials-sent-to-backup-endpoint.md)

## Tenants and backups

- [Online, incremental backups](backups.md)
- [Exact quotas without a transaction across volumes](tenant-quotas.md)
- [Tenants' credentials, indexes and usage](tenants-labels-and-usage.md)
- [Which backup supersedes which, and what a location stores for it](backup-retention.md)
- [The backup after a `--full` repair inherited the damage](backup-after-full-inherits-damage.md)
- [Four bugs of backups that were found by reading](backup-bugs-found-by-reading.md)
- [Backup commands succeeded without volumes](backup-commands-hid-missing-volumes.md)
- [A backup waited for a server that could not reach a shard](backup-waited-for-peer-without-shard.md)
- [Bugs in the first fixes of backups](bugs-in-the-fixes-of-backups.md)
- [A cancelled restore went on creating volumes](cancelled-restore-created-volumes.md)
- [A prune that failed had already removed the intact backups](failed-prune-removed-backups.md)
- [A server that could not use the location took every scheduled backup](failing-server-kept-backup-schedule.md)
- [Forks of a live volume share nothing if they are copied one at a time](forks-copied-one-at-a-time.md)
- [An intact backup could not be restored](intact-backup-could-not-be-restored.md)
- [A late attempt of `backup schedule` applied twice](late-backup-schedule-request.md)
- [A duplicate of `reset-export --after-restore` also reset a later restore](late-reset-after-a-restore.md)
- [A short outage of the location failed a backup](location-outage-failed-a-backup.md)
- [The loss of the schedule of backups was silent](lost-backup-schedule-was-silent.md)
- [A lost index entry dropped a volume from all backups](lost-index-entry-dropped-volume-from-backups.md)
- [The retry of a quota refusal got another error](repeated-quota-refusal.md)
- [A restore into an empty cluster skipped its settings](restore-skipped-cluster-settings.md)
- [A restore turned the scheduled snapshots off](restore-turned-snapshots-off.md)
- [A rebuilt backup catalog could have lower run numbers than the lost one](run-numbers-of-a-rebuilt-catalog.md)
- [A scheduled backup pruned with a replaced `--keep`](schedule-pruned-with-replaced-keep.md)
- [A slow backup counted as the newest](slow-backup-counted-as-newest.md)
- [Failed retries made a tenant's volume undeletable](unfinished-requests-filled-a-reservation.md)
- [A verified fork could not be restored](verified-fork-could-not-be-restored.md)
- [The usage omitted reads in a move, and had a gateway's flushes instead of its clients'](usage-counts-across-moves.md)
- [A restore gave a deleted tenant's volume to the next tenant of that name](restore-into-a-reused-tenant-name.md)
- [A tenant's name was reused during a backup or a restore](tenant-name-reused-during-a-transfer.md)
- [A recount forgot a volume whose entry in the tenant's index was lost](recount-forgot-a-volume.md)
- [A restore showed a template's deleted snapshot to tenants](restore-exposed-a-deleted-snapshot.md)
- [A failed `prune --keep` omitted the unreadable backups among the expired ones](unreadable-backups-among-the-expired.md)
- [A repeated request for another tenant's volume got a different error](repeated-refusal-of-a-foreign-volume.md)
- [A server with outdated revocations accepted a deleted tenant's credential](outdated-revocations.md)

## Upgrades

- [Rolling upgrades and cluster-wide settings](upgrades.md)
- [An attach or a detach through an upgraded server was not checked during an upgrade](attach-and-detach-during-upgrades.md) (superseded)
- [Checks lapsed while an older server was left](checks-lapsed-during-upgrades.md) (superseded)
- [`volume export` failed during an upgrade](export-during-upgrade.md)
- [A socket kept its export name across another writer](export-name-after-upgrade.md)
- [A late resume of an earlier release's gateway corrupted ext4](late-resume-of-an-earlier-release.md)
- [A server of an older release returns after an upgrade](old-server-after-activation.md)
- [An older server that returned after the activation acquired volumes](returned-server-acquired-volumes.md)
- [During an upgrade from 0.1.0, a socket kept its name across another writer](socket-name-during-upgrade.md) (superseded)
- [During an upgrade, a young snapshot request lacked a write](young-request-during-an-upgrade.md) (superseded)
- [Format version 5](format-version-5.md)
- [New refusals shifted the encoding of the old ones](new-refusals-shifted-the-encoding.md)
- [A short outage restarted the wait for an unreachable old server](outage-restarted-the-activation-wait.md)
- [The activation of format version 5 counted a gateway's flushes twice](activation-counted-flushes-twice.md)

## Fleet and release measurements

- [The fleet: 150 servers on separate machines](fleet.md)
- [Benchmark data that compresses like real files](benchmark-content.md)
- [Benchmarks after the peer confirmations](benchmarks-after-peer-confirmations.md)
- [Benchmarks of earlier releases](benchmarks-of-earlier-releases.md)
- [The first fleet runs, before release 0.1.0](fleet-first-runs.md)
- [Fleets on one machine](fleet-on-one-machine.md)
- [The fleet with slow machines](fleet-with-slow-machines.md)
- [The default class beside release 0.1.0](release-comparison.md)
- [The commit tail on separate machines](separate-machines.md)
- [Benchmarks of three versions](benchmarks-of-three-versions.md)
- [Ceph RBD beside `replicated`](ceph-comparison.md)
- [Where the time goes on 150 servers](where-the-time-goes.md)
- [What the fixes of version 5 cost on the main job](cost-of-the-fixes-of-version-5.md)
- [The limit of a commit on noisy machines](limit-of-noisy-machines.md)
- [Benchmarks of format version 4 and of the commits around it](benchmarks-of-format-4.md)
- [What the fixes of format version 5 cost](benchmarks-of-format-5.md)
- [The last checks of format version 5](checks-of-format-5.md)

## Tests

- [The promise checker](checker.md)
- [The S3 emulator](emulator.md)
- [Faults on real processes](fault-test.md)
- [The simulator's design](simulation.md)
- [The emulator failed every write after its disk had been full](emulator-after-a-full-disk.md)
- [Four exemptions that had followed failures](exemptions-of-disconnects-and-refusals.md)
- [The tests that replace the regression seeds](former-regression-seeds.md)
- [Two kernel tests timed out on a loaded machine](guest-was-slow-across-cpus.md)
- [The kernel tests' guest](kernel-guest.md)
- [The simulator's latency limit failed in one seed of several thousand](latency-limit-and-the-wait-for-a-close.md)
- [Expected failures that matched other bugs, and the tiers of the tests](narrow-expected-failures.md)
- [Testing the replicated class](replication-proof.md)
- [Three checks that had been loosened after failures](restored-latency-and-release-checks.md)
- [Reviews of the tests that changed after `1bc0a28`](reviews-of-changed-tests.md)
- [Second reading of the fixes after 0.1.0](second-reading-of-changed-tests.md)
- [Tests that passed only with their seeds](seed-dependent-tests.md)
- [A simulated attach continued after its timeout](simulated-attach-after-its-timeout.md)
- [Bugs that the simulator found](simulation-bugs.md)
- [A simulated compaction outlasted the check of idle releases](slow-compaction-in-the-simulator.md)
- [Existing tests that the corrections of format version 3 changed](test-changes-of-format-3.md)
- [Two of 20,000 simulator seeds failed](two-failing-seeds.md)
- [Two simulated rounds destroyed all replicas of one set](two-rounds-destroyed-one-set.md)
- [The mutations did not compile, and many were rarely detected](undetected-mutations.md)
- [Cases that no test covered](untested-cases.md)
- [Two seeds exceeded the latency limit without a fault](latency-limit-of-the-simulator.md)
- [Agents, handovers and backups in the fault test](agents-and-backups-in-the-fault-test.md)
- [Review of the tests that changed with the work on latency and overload](review-of-tests-of-latency-and-overload.md)
- [Fault tests that were loosened between `1360de2b` and `a43bc3ed`](restored-fault-tests.md)
- [Review of the tests that changed with the first fixes of format version 5](review-of-tests-of-format-5.md)
- [Review of the tests that changed with the fixes of hangs and stalls](review-of-tests-of-hangs.md)
- [The cluster tests took 12 to 20 minutes to compile](compile-time-of-the-cluster-tests.md)
- [A QEMU guest crashed during its boot](crash-of-a-qemu-guest-during-its-boot.md)
- [moto accepted two racing conditional PUTs](race-of-conditional-puts-in-moto.md)
- [A test's btrfs mount waited for another volume's dead gateway](btrfs-mount-beside-a-dead-gateway.md)

## Structure and reviews

- [Layers](layers.md)
- [What snapdisk takes from SlateDB and Neon](prior-art.md)
- [A review of the arguments against further fixes](fixes-left-to-try.md)
- [Findings of the correctness review](review-findings.md)
- [Fixes that were withdrawn after failing tests](withdrawn-fixes.md)
- [Work that failed CI, and what was kept of it](work-that-failed-ci.md)
- [The manual, checked against the code of format version 5](check-of-the-manual.md)
- [Review of the last fixes of format version 5](review-of-the-last-fixes.md)
