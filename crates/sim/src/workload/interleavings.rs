//! Short rounds on new volumes, each with one order of events that random faults rarely produce.
//!
//! A round returns `None` if a call or a connection fails. The store monitor checks its DELETEs.

mod cloned_gateways;
mod gateway;
mod handover;
mod lost_objects;
mod moves;
mod pauses;
mod peer_sets;
mod rebuilt_logs;
mod secondary_shard;
mod shutdown;
mod single_writer;
mod snapshot_holds;
mod stale_owners;
mod wrong_bodies;

use std::time::Duration;

use bytes::Bytes;
use snapdisk_api::{
    ApiError, CreateSnapshotRequest, CreateVolumeRequest, ErrorCode, ForkVolumeRequest, GcRequest,
    ObservedLoss, RequestContext, RequestId, RestoreVolumeRequest, SetScheduleRequest,
    SnapshotSchedule,
};
use snapdisk_emulator::{DelayRange, FaultConfig};
use snapdisk_format::LogId;
use snapdisk_format::catalog::{IndexEntry, Pin, get_volume_prefix};
use snapdisk_format::keys::{
    ENTRY_COPIES_PREFIX, get_copy_key, get_log_entry_key, get_log_entry_prefix, get_object_key,
};
use snapdisk_format::manifest::SnapshotKind;
use snapdisk_nbd::{Client, ClientError};
use snapdisk_server::Server;
use snapdisk_sim_runtime::DiskImage;
use snapdisk_store::{Operation, RequestError, StoreBackend};
use snapdisk_workload::BLOCK_BYTES;

use super::Workload;
use crate::cluster::{CLIENT_HOST, Cluster, CrashKind, Node};
use crate::store::{HeldRequest, RequestFilter};

/// Also the largest write buffer that a round fills.
const VOLUME_BYTES: u64 = 128 << 10;
const SNAPSHOT_NAME: &str = "source";
const OLD_VALUE: u8 = 1;
const NEW_VALUE: u8 = 2;
/// This many writes of the whole volume exceed the small budgets of dirty blocks.
const MAX_STALLING_WRITE_COUNT: u64 = 8;
const DELIVERY_DELAY: Duration = Duration::from_millis(20);
/// The longest delay before a server repeats a failed request.
const MAX_STORE_BACKOFF: Duration = Duration::from_millis(500);
/// Longer than a takeover or a collection.
const MAX_FAULT_DURATION: Duration = Duration::from_secs(5);

#[derive(Clone, Copy, Debug)]
pub enum Interleaving {
    FullBuffer,
    DelayedForwardedWrite,
    ReadDuringCollection,
    ForkDuringListing,
    CollectionDuringFork,
    EmptyPinListing,
    EmptyEntryListing,
    LostPin,
    StaleExpectedToken,
    RestoreDuringSnapshot,
    LongerSnapshotInterval,
    ScheduleAtSnapshotLimit,
    RestoreDuringStall,
    LostLastEntry,
    LostReplayedEntry,
    LostPinAndCopy,
    LostIdleManifest,
    DuplicateAfterLostName,
    DuplicateDrain,
    WrongBodies,
    ShutdownWithoutUploads,
    ShutdownWithoutPage,
    LostStateAndEntry,
    LostStateOfPausedOwner,
    RevertedState,
    StoppedClock,
    PeerSetPause,
    LateRenewal,
    CollectionBeforePin,
    EffectDuringRefusal,
    GatewayPause,
    SingleWriter,
    RepeatedResume,
    SnapshotDuringFailover,
    LostMemberEntry,
    LostEarlierEntry,
    FullGatewayMemory,
    DetachBeforeReplay,
    ResumeAfterExpiry,
    CorruptLoggedBlock,
    ClonedGateway,
    Handover,
    CollectionDuringAttach,
    MoveWithoutPuts,
    StaleOwner,
    DisabledWriteCache,
    SecondaryShard,
    LostSecondaryEntry,
}

impl Interleaving {
    const FREQUENT: [Self; 15] = [
        Self::FullBuffer,
        Self::DelayedForwardedWrite,
        Self::ReadDuringCollection,
        Self::ForkDuringListing,
        Self::CollectionDuringFork,
        Self::EmptyPinListing,
        Self::EmptyEntryListing,
        Self::LostPin,
        Self::StaleExpectedToken,
        Self::RestoreDuringSnapshot,
        Self::LongerSnapshotInterval,
        Self::ScheduleAtSnapshotLimit,
        Self::RestoreDuringStall,
        Self::LostLastEntry,
        Self::LostReplayedEntry,
    ];
    /// These cost more time, and leave no damage, so they come first.
    const RARE: [Self; 27] = [
        Self::DuplicateAfterLostName,
        Self::FullGatewayMemory,
        Self::DetachBeforeReplay,
        Self::ResumeAfterExpiry,
        Self::ClonedGateway,
        Self::Handover,
        Self::CollectionDuringAttach,
        Self::CorruptLoggedBlock,
        Self::LostIdleManifest,
        Self::LostPinAndCopy,
        Self::DuplicateDrain,
        Self::StoppedClock,
        Self::PeerSetPause,
        Self::StaleOwner,
        Self::DisabledWriteCache,
        Self::MoveWithoutPuts,
        Self::LateRenewal,
        Self::CollectionBeforePin,
        Self::EffectDuringRefusal,
        Self::GatewayPause,
        Self::SingleWriter,
        Self::RepeatedResume,
        Self::SnapshotDuringFailover,
        Self::LostMemberEntry,
        Self::WrongBodies,
        Self::ShutdownWithoutUploads,
        Self::ShutdownWithoutPage,
    ];
    /// These leave a whole log damaged, as [`Self::LostReplayedEntry`] does, so no round follows.
    const FINAL: [Self; 4] = [
        Self::LostEarlierEntry,
        Self::LostStateAndEntry,
        Self::LostStateOfPausedOwner,
        Self::RevertedState,
    ];
}

/// Starts with [`OLD_VALUE`] saved in the first block of the volume `name`.
struct Round<'a> {
    workload: &'a Workload,
    cluster: &'a Cluster,
    name: String,
    /// The server of `client`, which normally owns the volume.
    node: &'a Node,
    client: Client,
    healed_config: FaultConfig,
}

impl Workload {
    pub fn draw_interleavings(&self) -> Vec<Interleaving> {
        if self.config.is_fault_free {
            return Vec::new();
        }
        let rare = Interleaving::RARE.into_iter().filter(|_| self.random.draw_bool(0.2));
        let frequent = Interleaving::FREQUENT.into_iter().filter(|_| self.random.draw_bool(0.7));
        let mut rounds: Vec<_> = rare.chain(frequent).collect();
        if !matches!(rounds.last(), Some(Interleaving::LostReplayedEntry)) {
            rounds.push(self.random.pick_item(&Interleaving::FINAL));
        }
        if self.cluster.config.shard_count > 1 {
            if self.random.draw_bool(0.25) {
                rounds.pop();
                rounds.push(Interleaving::LostSecondaryEntry);
            }
            rounds.insert(0, Interleaving::SecondaryShard);
        }
        rounds
    }

    pub async fn run_interleaving(&self, interleaving: Interleaving) {
        tracing::info!(?interleaving);
        if self.try_run_interleaving(interleaving).await.is_some() {
            self.runtime.mark_coverage("interleaving_verified");
        }
        // The next round's latency limit is for a cluster without faults. But an entry that waits for
        // a retry delays all later ones, and any such write can fill a small buffer.
        use Interleaving::{LateRenewal, LostLastEntry, RepeatedResume};
        if matches!(interleaving, LateRenewal | LostLastEntry | RepeatedResume)
            || self.cluster.config.server.engine.write_buffer_bytes < 1 << 20
        {
            self.runtime.sleep(MAX_STORE_BACKOFF).await;
        }
    }

    async fn try_run_interleaving(&self, interleaving: Interleaving) -> Option<()> {
        let (cluster, node) = (&*self.cluster, &self.cluster.pick_node());
        let name = self.create_unchecked_volume(VOLUME_BYTES).await?;
        let client = self.connect_with_token(CLIENT_HOST, node, &name).await?;
        let healed_config = node.store.get_config();
        let round = Round { workload: self, cluster, name, node, client, healed_config };
        self.check_latency(round.commit_value(OLD_VALUE)).await?;
        match interleaving {
            Interleaving::FullBuffer => round.fill_write_buffer().await,
            Interleaving::DelayedForwardedWrite => round.delay_forwarded_write().await,
            Interleaving::ReadDuringCollection => round.read_during_collection().await,
            Interleaving::ForkDuringListing => round.fork_during_listing().await,
            Interleaving::CollectionDuringFork => round.collect_during_fork().await,
            Interleaving::EmptyPinListing => round.collect_with_empty_listings().await,
            Interleaving::EmptyEntryListing => round.recover_with_empty_listings().await,
            Interleaving::StaleExpectedToken => round.snapshot_with_stale_token().await,
            Interleaving::LostPin => round.collect_without_pin().await,
            Interleaving::RestoreDuringSnapshot => round.restore_during_snapshot().await,
            Interleaving::LongerSnapshotInterval => round.lengthen_snapshot_interval().await,
            Interleaving::ScheduleAtSnapshotLimit => round.run_schedule_at_limit().await,
            Interleaving::RestoreDuringStall => round.restore_during_stall().await,
            Interleaving::LostLastEntry => round.lose_last_entry().await,
            Interleaving::LostReplayedEntry => round.lose_replayed_entry().await,
            Interleaving::LostPinAndCopy => round.collect_without_both_pins().await,
            Interleaving::LostIdleManifest => {
                round.lose_idle_manifest().await?;
                round.delete_without_manifest().await
            }
            Interleaving::DuplicateAfterLostName => round.repeat_deletion_after_lost_name().await,
            Interleaving::DuplicateDrain => round.repeat_drain_after_restart().await,
            Interleaving::WrongBodies => round.recover_with_wrong_bodies().await,
            Interleaving::ShutdownWithoutUploads => round.shut_down_without_uploads().await,
            Interleaving::ShutdownWithoutPage => round.shut_down_without_page().await,
            Interleaving::LostStateAndEntry => round.lose_state_and_entry().await,
            Interleaving::LostStateOfPausedOwner => round.lose_state_of_paused_owner().await,
            Interleaving::RevertedState => round.revert_state_and_lose_entry().await,
            Interleaving::StoppedClock => round.read_after_clock_stop().await,
            Interleaving::PeerSetPause => round.read_after_peer_set_pause().await,
            Interleaving::MoveWithoutPuts => round.move_without_puts().await,
            Interleaving::StaleOwner => round.run_stale_owner_round().await,
            Interleaving::DisabledWriteCache => round.write_with_disabled_cache().await,
            Interleaving::SecondaryShard => round.replace_owner_with_secondary_entries().await,
            Interleaving::LostSecondaryEntry => round.lose_secondary_entry().await,
            Interleaving::LateRenewal => round.delay_last_renewal().await,
            Interleaving::CollectionBeforePin => round.collect_before_pin().await,
            Interleaving::EffectDuringRefusal => round.apply_request_during_refusal().await,
            Interleaving::GatewayPause => round.abandon_write_in_gateway_pause().await,
            Interleaving::SingleWriter => round.write_to_single_writer_volume().await,
            Interleaving::RepeatedResume => round.resume_gateway_twice().await,
            Interleaving::SnapshotDuringFailover => round.snapshot_during_failover().await,
            Interleaving::LostMemberEntry => round.lose_member_entry().await,
            Interleaving::LostEarlierEntry => round.lose_earlier_entry().await,
            Interleaving::FullGatewayMemory => round.resume_after_full_memory().await,
            Interleaving::CollectionDuringAttach => round.collect_during_snapshot_attach().await,
            Interleaving::ClonedGateway => round.clone_gateway().await,
            Interleaving::ResumeAfterExpiry => round.resume_after_expiry().await,
            Interleaving::Handover => round.hand_over_attachment().await,
            Interleaving::DetachBeforeReplay => round.detach_before_replay().await,
            Interleaving::CorruptLoggedBlock => round.corrupt_logged_block().await,
        }
    }

    /// Returns the name of a new volume that the history checker does not know.
    pub(super) async fn create_unchecked_volume(&self, size_bytes: u64) -> Option<String> {
        self.create_named_volume(&format!("unchecked-{}", self.allocate_number()), size_bytes).await
    }

    async fn create_named_volume(&self, name: &str, size_bytes: u64) -> Option<String> {
        let id = self.allocate_request_id();
        let creation = self.cluster.call_api(|server| {
            let request =
                CreateVolumeRequest { name: name.into(), size_bytes, ..Default::default() };
            async move { server.volumes.create_volume(id, request).await }
        });
        Some(creation.await.result.ok()?.name)
    }

    pub(super) async fn connect_with_token(
        &self,
        host: &str,
        node: &Node,
        name: &str,
    ) -> Option<Client> {
        let export_name = format!("{name}+{}", self.cluster.store.find_manifest(name)?.token);
        self.open_export(host, &node.address, &export_name).await.ok()
    }
}

impl Round<'_> {
    /// A write that needs the bytes of an idle volume must not wait for its `write_back_delay`.
    async fn fill_write_buffer(&self) -> Option<()> {
        let buffer_bytes = self.cluster.config.server.engine.write_buffer_bytes;
        let data = Bytes::from(vec![NEW_VALUE; buffer_bytes.min(VOLUME_BYTES) as usize]);
        let other_name = self.workload.create_unchecked_volume(VOLUME_BYTES).await?;
        let other = self.workload.connect_with_token(CLIENT_HOST, self.node, &other_name).await?;
        self.client.write(0, create_block(NEW_VALUE)).await.ok()?;
        self.workload.check_latency(other.write(0, data)).await.ok().map(drop)
    }

    /// A write reaches the owner after its client has closed, while its paused forwarder has not.
    async fn delay_forwarded_write(&self) -> Option<()> {
        let Cluster { network, nodes, runtime, .. } = self.cluster;
        let owner = self.cluster.find_owner(&self.name).filter(|it| it.name == self.node.name)?;
        let forwarder = nodes.iter().find(|node| node.name != owner.name)?;
        let client = self.workload.connect_with_token(CLIENT_HOST, forwarder, &self.name).await?;
        network.set_route_blocked(&forwarder.name, &owner.name, true);
        drop(client.write(0, create_block(OLD_VALUE)));
        runtime.sleep(DELIVERY_DELAY).await;
        forwarder.get_process().pause_and_stop_clock();
        drop(client);
        self.workload.wait_for_close_delivery().await;
        // The volume may have moved to the paused server.
        let write = self.client.write(0, create_block(NEW_VALUE));
        let result = runtime.timeout(DELIVERY_DELAY * 10, write).await;
        runtime.sleep(runtime.random_duration(DELIVERY_DELAY * 20)).await;
        network.set_route_blocked(&forwarder.name, &owner.name, false);
        runtime.sleep(DELIVERY_DELAY).await;
        forwarder.get_process().resume();
        runtime.sleep(DELIVERY_DELAY).await;
        result.ok()?.ok()?;
        verify_value(&self.client, NEW_VALUE).await
    }

    /// A bulk segment is deleted while a read retries its GET.
    async fn read_during_collection(&self) -> Option<()> {
        // The volume is rewritten with the same data, so that the read has one valid result.
        let data = Bytes::from(vec![OLD_VALUE; VOLUME_BYTES as usize]);
        self.client.write(0, data.clone()).await.ok()?;
        self.client.flush().await.ok()?;
        let prefix = self.find_prefix()? + "segments/";
        let segments = self.cluster.store.get_memory_store().list_objects(&prefix);
        let segment = segments.into_iter().max_by_key(|segment| segment.size_bytes)?;
        self.write_checkpoint().await?;
        self.restart_owner().await?;
        let client = self.connect_without_token(&self.name).await?;
        let read = client.read(0, BLOCK_BYTES as u32);
        let collect = async {
            self.cluster.runtime.sleep(DELIVERY_DELAY).await;
            client.write(0, data).await.ok()?;
            self.write_checkpoint().await?;
            self.collect_volume().await
        };
        let selection = self.select_requests(Operation::Get, &segment.key);
        let faults = FaultConfig { error_probability: 1.0, ..selection };
        let (_, result) = futures::join!(self.run_with_store_faults(faults, collect), read);
        check_read_result(result, OLD_VALUE)
    }

    /// A snapshot is pinned and retired while the collector's listing, which lacks the pin, is late.
    async fn fork_during_listing(&self) -> Option<()> {
        self.create_overwritten_snapshot().await?;
        let prefix = self.find_prefix()?;
        let delay = self.cluster.config.server.store.request_timeout * 3 / 4;
        let faults = FaultConfig {
            slow_response_probability: 1.0,
            slow_response_delay: DelayRange { min: delay, max: delay },
            ..self.select_requests(Operation::List, &prefix)
        };
        let fork = self.run_with_store_faults(faults, async {
            drop(self.hold_request(Operation::List, &prefix).await);
            self.create_unindexed_fork().await?;
            self.delete_snapshot().await
        });
        futures::join!(fork, self.collect_volume()).0?;
        self.collect_and_verify_fork().await
    }

    /// The snapshot is retired and collected between a fork's pin and its final manifest.
    async fn collect_during_fork(&self) -> Option<()> {
        self.create_overwritten_snapshot().await?;
        let collect = async {
            drop(self.hold_request(Operation::Put, "/pins/").await);
            let request = self.hold_request(Operation::Put, "/manifest").await;
            let selection = self.select_requests(Operation::Put, &request.key);
            request.fail_request(RequestError::Conflict);
            let faults = FaultConfig { error_probability: 1.0, ..selection };
            let collect = async {
                self.delete_snapshot().await?;
                self.collect_volume().await
            };
            self.run_with_store_faults(faults, collect).await
        };
        let collect = self.cluster.runtime.timeout(MAX_FAULT_DURATION * 4, collect);
        futures::join!(collect, self.fork_snapshot()).1?;
        self.collect_and_verify_fork().await
    }

    async fn collect_with_empty_listings(&self) -> Option<()> {
        // This fork's pin fills the first page of a listing.
        let request = ForkVolumeRequest {
            name: format!("{}-first", self.name),
            snapshot: None,
            ..Default::default()
        };
        self.commit_value(NEW_VALUE).await?;
        self.call_server(async |server, id, name| {
            server.volumes.fork_volume(id, &name, request).await
        })
        .await?;
        self.commit_value(OLD_VALUE).await?;
        self.create_overwritten_snapshot().await?;
        let copy_keys = self
            .create_unindexed_fork()
            .await?
            .get_keys()
            .into_iter()
            .filter(|key| key.contains("/forks/"));
        self.cluster.store.get_memory_store().delete(&Vec::from_iter(copy_keys)).await.ok()?;
        let collect = async {
            self.delete_snapshot().await?;
            self.collect_volume().await
        };
        self.run_with_empty_listings(&self.find_prefix()?, collect).await;
        self.collect_and_verify_fork().await
    }

    /// The store loses one of the two objects of a pin.
    async fn collect_without_pin(&self) -> Option<()> {
        self.create_overwritten_snapshot().await?;
        self.create_unindexed_fork().await?;
        let objects = self.cluster.store.get_memory_store();
        let prefix = self.find_prefix()? + self.workload.random.pick_item(&["pins/", "forks/"]);
        let key = objects.list_objects(&prefix).pop()?.key;
        objects.delete(&[key]).await.ok()?;
        self.cluster.runtime.mark_coverage("fault_pin_lost");
        self.delete_snapshot().await?;
        self.collect_and_verify_fork().await
    }

    /// A restore commits after the first manifest read of a snapshot with `expected_token`.
    async fn restore_during_snapshot(&self) -> Option<()> {
        let name = self.get_fork_name();
        self.create_snapshot(SNAPSHOT_NAME).await?;
        self.fork_snapshot().await?;
        let token = self.cluster.store.find_manifest(&name)?.token.to_string();
        let create_snapshot = |snapshot_name: &str| {
            let (name, expected_token) = (name.clone(), Some(token.clone()));
            let request = CreateSnapshotRequest { name: snapshot_name.into() };
            self.call_server(async move |server, id, _| {
                let context = RequestContext { expected_token, ..id.into() };
                server.volumes.create_snapshot(context, &name, request).await
            })
        };
        create_snapshot(SNAPSHOT_NAME).await?;
        let (restored_name, snapshot) = (name.clone(), SNAPSHOT_NAME.into());
        let restore = self.call_server(async move |server, id, _| {
            let request = RestoreVolumeRequest { snapshot, force: false };
            server.volumes.restore_volume(id, &restored_name, request).await
        });
        let snapshot = futures::join!(restore, create_snapshot("concurrent")).1?;
        assert_eq!(snapshot.volume_token.as_ref(), Some(&token), "a snapshot follows a restore");
        Some(())
    }

    /// The snapshots of a short interval stay for their retention once the interval equals that.
    async fn lengthen_snapshot_interval(&self) -> Option<()> {
        const RETENTION_SECONDS: u64 = 8;
        let Cluster { runtime, store, .. } = self.cluster;
        let started_at = runtime.now();
        let mut max_snapshot_count = 0;
        for interval_seconds in [1, 1, 1, RETENTION_SECONDS, RETENTION_SECONDS, 0] {
            let schedule =
                Some(SnapshotSchedule { interval_seconds, retention_seconds: RETENTION_SECONDS });
            self.call_server(async move |server, id, name| {
                server.volumes.set_schedule(id, &name, SetScheduleRequest { schedule }).await?;
                server.jobs.run_schedules(Duration::ZERO, &|_| ()).await
            })
            .await?;
            let count = store.find_manifest(&self.name)?.iterate_visible_snapshots().count();
            // The margin is for whole seconds, the servers' clocks and the volume's creation.
            let is_retained = (runtime.now() - started_at).as_secs() < RETENTION_SECONDS - 3;
            assert!(count >= max_snapshot_count || !is_retained, "a snapshot expired too early");
            max_snapshot_count = max_snapshot_count.max(count);
            runtime.sleep(Duration::from_millis(700)).await;
        }
        Some(())
    }

    /// `volume recover` must not discard the writes of entries that a listing omits.
    async fn recover_with_empty_listings(&self) -> Option<()> {
        let owner = self.cluster.find_owner(&self.name)?;
        self.cluster.crash_server(&owner, CrashKind::Kill);
        let start = self.cluster.start_server(&owner);
        self.run_with_empty_listings("logs/", self.recover_volume()).await;
        start.await?;
        self.verify_volume(&self.name).await
    }

    /// The takeover precedes the call, so only `expected_token` reveals the lost write.
    async fn snapshot_with_stale_token(&self) -> Option<()> {
        let token = self.cluster.store.find_manifest(&self.name)?.token;
        self.client.write(0, create_block(NEW_VALUE)).await.ok()?;
        self.restart_owner().await?;
        let client = self.connect_without_token(&self.name).await?;
        let is_lost = client.read(0, BLOCK_BYTES as u32).await.ok()? != create_block(NEW_VALUE);
        self.cluster.runtime.sleep(MAX_FAULT_DURATION / 2).await;
        let request = CreateSnapshotRequest { name: SNAPSHOT_NAME.into() };
        let expected_token = Some(token.to_string());
        let creation = self.call_server(async |server, id, name| {
            let context = RequestContext { expected_token, ..id.into() };
            server.volumes.create_snapshot(context, &name, request).await
        });
        assert!(creation.await.is_none() || !is_lost, "a snapshot lacks a write of token {token}");
        Some(())
    }

    /// The owner crashes with an unflushed write after a snapshot's request has begun.
    async fn snapshot_during_failover(&self) -> Option<()> {
        let Self { cluster, name, workload, .. } = self;
        self.client.write(0, create_block(NEW_VALUE)).await.ok()?;
        let (owner, recipient) = (cluster.find_owner(name)?, self.find_non_owner()?);
        owner.get_process().pause();
        let (runtime, started_at) = (cluster.runtime.clone(), cluster.runtime.now());
        let (id, volume) = (workload.allocate_request_id(), name.clone());
        let has_reading = workload.random.draw_bool(0.5);
        let creation = recipient.call_server(async move |server| {
            let reading = match has_reading {
                true => server.volumes.read_write_loss(&volume).await?,
                false => None,
            };
            let age = runtime.now() - started_at;
            let observed_loss = reading.map(|reading| ObservedLoss { reading, request_age: age });
            let context = RequestContext { id, age, expected_token: None, observed_loss };
            let request = CreateSnapshotRequest { name: SNAPSHOT_NAME.into() };
            server.volumes.create_snapshot(context, &volume, request).await
        });
        let restart = async {
            cluster.runtime.sleep(DELIVERY_DELAY * 10).await;
            self.restart_owner().await?;
            self.connect_without_token(name).await
        };
        let (_, result) = match workload.random.draw_bool(0.5) {
            true => (restart.await, creation.await),
            false => futures::join!(restart, creation),
        };
        result?.ok()?;
        verify_value(
            &self.connect_without_token(&format!("{name}@{SNAPSHOT_NAME}")).await?,
            NEW_VALUE,
        )
        .await
    }

    /// The snapshots of users must not stop the schedule.
    async fn run_schedule_at_limit(&self) -> Option<()> {
        let Cluster { config, runtime, store, .. } = self.cluster;
        let interval_seconds = config.server.maintenance.schedule.interval_seconds;
        if !self.workload.has_small_snapshot_limit() || interval_seconds == 0 {
            return None;
        }
        for index in 0..config.server.engine.max_snapshot_count {
            self.create_snapshot(&format!("manual-{index}")).await?;
        }
        runtime.sleep(Duration::from_secs(2 * interval_seconds)).await;
        self.call_server(async |server, _, _| {
            server.jobs.run_schedules(Duration::ZERO, &|_| ()).await
        })
        .await?;
        let snapshots = store.find_manifest(&self.name)?.snapshots;
        let is_created = snapshots.iter().any(|snapshot| snapshot.kind == SnapshotKind::Scheduled);
        assert!(is_created, "{} gets no scheduled snapshot at max_snapshot_count", self.name);
        Some(())
    }

    /// A damaged page stalls a writer, whose session must not prevent a restore once it has closed.
    async fn restore_during_stall(&self) -> Option<()> {
        let Cluster { config, damage, runtime, store, .. } = self.cluster;
        if config.server.engine.dirty_block_budget * BLOCK_BYTES
            >= MAX_STALLING_WRITE_COUNT * VOLUME_BYTES
        {
            return None;
        }
        self.create_snapshot(SNAPSHOT_NAME).await?;
        let key = get_object_key(store.find_manifest(&self.name)?.root.page?.object);
        damage.damage_object(&key, None).await;
        self.restart_owner().await?;
        let client = self.connect_without_token(&self.name).await?;
        let write = async move {
            for _ in 0..MAX_STALLING_WRITE_COUNT {
                drop(client.write(0, vec![NEW_VALUE; VOLUME_BYTES as usize].into()).await);
            }
        };
        runtime.timeout(MAX_FAULT_DURATION * 2, write).await.err()?;
        runtime.sleep(MAX_FAULT_DURATION).await;
        let request = RestoreVolumeRequest { snapshot: SNAPSHOT_NAME.into(), force: true };
        let restore = self.call_server(async |server, id, name| {
            Ok(server.volumes.restore_volume(id, &name, request).await.err())
        });
        let error = restore.await?.filter(|error| error.code == ErrorCode::InUse);
        assert!(error.is_none(), "a closed connection prevents a restore: {error:?}");
        Some(())
    }

    /// The store loses an entry that nothing proves. The PUT of its copy may fail until the crash.
    async fn lose_last_entry(&self) -> Option<()> {
        let Self { cluster, name, .. } = self;
        let owner = cluster.find_owner(name)?;
        let is_unavailable = self.workload.random.draw_bool(0.5);
        let selection = self.select_requests(Operation::Put, ENTRY_COPIES_PREFIX);
        owner.store.set_config(FaultConfig { is_unavailable, ..selection });
        let commit =
            cluster.runtime.timeout(MAX_FAULT_DURATION, self.commit_value(NEW_VALUE)).await;
        owner.store.set_config(self.healed_config.clone());
        let log = cluster.store.find_manifest(name)?.get_owner_log()?;
        let key =
            cluster.store.get_memory_store().list_objects(&get_log_entry_prefix(log)).pop()?.key;
        cluster.damage.damage_object(&key, None).await;
        self.restart_owner().await?;
        let client = self.connect_without_token(name).await?;
        let result = client.read(0, BLOCK_BYTES as u32).await;
        cluster.damage.repair_object(&key).await;
        commit.ok()??;
        check_read_result(result, NEW_VALUE)
    }

    /// The store loses an entry, with its copy, that a takeover has replayed. The next takeover must refuse the
    /// volume, although no later write shows a gap. The damage stays, so this round is the last.
    async fn lose_replayed_entry(&self) -> Option<()> {
        let Self { cluster, name, .. } = self;
        let log = cluster.store.find_manifest(name)?.get_owner_log()?;
        let entries = cluster.store.get_memory_store().list_objects(&get_log_entry_prefix(log));
        self.restart_owner().await?;
        self.verify_volume(name).await?;
        for key in [entries.last()?.key.clone(), get_copy_key(&entries.last()?.key)] {
            cluster.damage.damage_object(&key, None).await;
        }
        self.restart_owner().await?;
        let client = self.connect_without_token(name).await?;
        check_read_result(Ok(client.read(0, BLOCK_BYTES as u32).await.ok()?), OLD_VALUE)
    }

    /// Returns the owner's log, and the key of its last entry if that has a copy.
    fn find_last_entry(&self) -> Option<(LogId, String)> {
        let store = &self.cluster.store;
        let log = store.find_manifest(&self.name)?.get_owner_log()?;
        let key = store.get_memory_store().list_objects(&get_log_entry_prefix(log)).pop()?.key;
        store.get_memory_store().list_objects(&get_copy_key(&key)).pop().map(|_| (log, key))
    }

    /// Like [`Self::find_last_entry`], but waits for the renewal that proves the entry.
    async fn wait_for_proven_entry(&self) -> Option<(LogId, String)> {
        let (log, key) = self.find_last_entry()?;
        let find_state = || self.cluster.store.find_log_state(log).filter(|it| !it.is_closed());
        while get_log_entry_key(log, find_state()?.stored_end) <= key {
            self.cluster.runtime.sleep(DELIVERY_DELAY).await;
        }
        Some((log, key))
    }

    async fn recover_volume(&self) -> Option<()> {
        let id = self.workload.allocate_request_id();
        let recovery = self.cluster.call_api(|server| {
            let name = self.name.clone();
            async move { server.volumes.recover_damaged_volume(id, &name).await }
        });
        recovery.await.result.ok().map(drop)
    }

    /// The owner also loses its cache disk.
    async fn restart_owner(&self) -> Option<()> {
        self.restart_volume_owner(&self.name).await
    }

    async fn restart_volume_owner(&self, name: &str) -> Option<()> {
        let owner = self.cluster.find_owner(name)?;
        self.cluster.crash_server(&owner, CrashKind::Kill);
        owner.disk.set_image(DiskImage::default());
        self.cluster.start_server(&owner).await
    }

    async fn run_with_empty_listings(&self, prefix: &str, steps: impl Future<Output = Option<()>>) {
        let selection = self.select_requests(Operation::List, prefix);
        let empty_listing_probability = self.workload.random.pick_item(&[0.4, 1.0]);
        let faults = FaultConfig { empty_listing_probability, ..selection };
        self.run_with_store_faults(faults, steps).await;
    }

    /// Applies `faults` to all servers during `steps`, which it cancels after [`MAX_FAULT_DURATION`].
    async fn run_with_store_faults(
        &self,
        faults: FaultConfig,
        steps: impl Future<Output = Option<()>>,
    ) -> Option<()> {
        let Cluster { nodes, runtime, .. } = self.cluster;
        nodes.iter().for_each(|node| node.store.set_config(faults.clone()));
        let result = runtime.timeout(MAX_FAULT_DURATION, steps).await;
        nodes.iter().for_each(|node| node.store.set_config(self.healed_config.clone()));
        result.ok()?
    }

    fn select_requests(&self, operation: Operation, key_substring: &str) -> FaultConfig {
        let (operations, key_substring) = (vec![operation], key_substring.to_owned());
        FaultConfig { operations, key_substring, ..self.healed_config.clone() }
    }

    async fn hold_request(&self, operation: Operation, key_substring: &str) -> HeldRequest {
        let key_substring = key_substring.to_owned().into();
        let filter = RequestFilter { operation, key_substring, skip_count: 0 };
        self.node.triggers.hold_request(filter).await
    }

    fn find_prefix(&self) -> Option<String> {
        Some(get_volume_prefix(self.cluster.store.find_manifest(&self.name)?.id))
    }

    fn get_fork_name(&self) -> String {
        format!("{}-fork", self.name)
    }

    async fn commit_value(&self, value: u8) -> Option<()> {
        self.client.write(0, create_block(value)).await.ok()?;
        self.client.flush().await.ok().map(drop)
    }

    async fn write_checkpoint(&self) -> Option<()> {
        self.create_snapshot(SNAPSHOT_NAME).await?;
        self.delete_snapshot().await
    }

    /// Only the snapshot then needs the segment with [`OLD_VALUE`].
    async fn create_overwritten_snapshot(&self) -> Option<()> {
        self.create_snapshot(SNAPSHOT_NAME).await?;
        self.commit_value(NEW_VALUE).await
    }

    async fn collect_and_verify_fork(&self) -> Option<()> {
        self.collect_volume().await?;
        self.verify_volume(&self.get_fork_name()).await
    }

    async fn verify_volume(&self, name: &str) -> Option<()> {
        verify_value(&self.connect_without_token(name).await?, OLD_VALUE).await
    }

    /// The handshake may cause a takeover, which changes the token.
    async fn connect_without_token(&self, name: &str) -> Option<Client> {
        self.workload.open_export(CLIENT_HOST, &self.node.address, name).await.ok()
    }

    async fn create_snapshot(&self, snapshot_name: &str) -> Option<()> {
        let request = CreateSnapshotRequest { name: snapshot_name.into() };
        self.call_server(async |server, id, name| {
            server.volumes.create_snapshot(id, &name, request).await.map(drop)
        })
        .await
    }

    async fn delete_snapshot(&self) -> Option<()> {
        self.call_server(async |server, id, name| {
            server.volumes.delete_snapshot(id, &name, SNAPSHOT_NAME).await.map(drop)
        })
        .await
    }

    async fn fork_snapshot(&self) -> Option<()> {
        let (name, snapshot) = (self.get_fork_name(), Some(SNAPSHOT_NAME.into()));
        let request = ForkVolumeRequest { name, snapshot, ..Default::default() };
        self.call_server(async |server, id, name| {
            server.volumes.fork_volume(id, &name, request).await.map(drop)
        })
        .await
    }

    /// The store loses the fork's index entry and its child entry, so that only the returned pin protects its data.
    async fn create_unindexed_fork(&self) -> Option<Pin> {
        self.fork_snapshot().await?;
        let fork = self.cluster.store.find_manifest(&self.get_fork_name())?;
        let key = IndexEntry { name: self.get_fork_name(), volume: fork.id }.get_key();
        let keys = [key, fork.get_origin_pin()?.get_child_entry_key()];
        self.cluster.store.get_memory_store().delete(&keys).await.ok()?;
        fork.get_origin_pin()
    }

    async fn collect_volume(&self) -> Option<()> {
        self.call_server(async |server, _, name| {
            server.jobs.run_gc(GcRequest { volume: Some(name), dry_run: false }, &|_| ()).await
        })
        .await
        .map(drop)
    }

    /// `call` gets a new request identifier and the volume's name.
    async fn call_server<T: Send + 'static, F>(
        &self,
        call: impl FnOnce(Server, RequestId, String) -> F,
    ) -> Option<T>
    where
        F: Future<Output = Result<T, ApiError>> + Send + 'static,
    {
        let (id, name) = (self.workload.allocate_request_id(), self.name.clone());
        self.node.call_server(|server| call(server, id, name)).await?.ok()
    }
}

fn create_block(value: u8) -> Bytes {
    vec![value; BLOCK_BYTES as usize].into()
}

async fn verify_value(client: &Client, expected: u8) -> Option<()> {
    check_read_result(client.read(0, BLOCK_BYTES as u32).await, expected)
}

fn check_read_result(result: Result<Bytes, ClientError>, expected: u8) -> Option<()> {
    match result {
        Ok(data) => {
            assert!(
                data == create_block(expected),
                "a block starts with {}, not {expected}",
                data[0]
            );
        }
        Err(ClientError::Disconnected(_)) => return None,
        Err(error) => panic!("a read of an intact volume failed: {error}"),
    }
    Some(())
}
