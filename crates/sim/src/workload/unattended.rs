//! Requires background work to make progress while no client or administrator uses the cluster.

use std::collections::BTreeSet;
use std::convert::Infallible;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use bytes::Bytes;
use futures::future::{join_all, select_all};
use snapdisk_format::keys::get_manifest_key;
use snapdisk_format::manifest::{Manifest, SnapshotKind};
use snapdisk_server::MaintenanceConfig;
use snapdisk_store::{Operation, PutCondition, StoreBackend};

use super::Workload;
use super::model::VolumeModel;
use crate::cluster::CrashKind;
use crate::store::RequestFilter;

/// Many times the intervals of the scans and schedules.
const UNATTENDED_TIMEOUT: Duration = Duration::from_secs(100);
/// The check does not wait for a longer timeout of an attachment or an idle volume.
const MAX_AWAITED_TIMEOUT: Duration = Duration::from_secs(10);
const POLL_INTERVAL: Duration = Duration::from_millis(100);

impl Workload {
    /// Observes only the store, since any request could start the work that it waits for.
    pub async fn verify_unattended_progress(&self, has_restarted: bool) {
        let config = &self.cluster.config.server;
        if config.maintenance.scan_interval >= MaintenanceConfig::default().scan_interval
            || self.random.draw_bool(0.4)
        {
            return;
        }
        let mut volumes = self.state.lock().volumes.clone();
        if config.engine.attachment_timeout <= MAX_AWAITED_TIMEOUT {
            self.abandon_attachment(&self.random.pick_item(&volumes)).await;
        } else {
            join_all(volumes.iter().map(|volume| self.end_leftover_attachment(volume))).await;
        }
        let should_restart = !self.config.is_fault_free && self.random.draw_bool(0.5);
        let member_keys = if should_restart { self.restart_servers().await } else { Vec::new() };
        // A process expires nothing for a day after a jump of its wall clock.
        let is_expiry_enabled = has_restarted
            || should_restart
            || self.cluster.simulation.get_event_count("fault_wall_clock_jump") == 0;
        // With a small limit, schedules depend on collections, whose slot timeout is longer.
        let should_block =
            volumes.len() > 1 && !self.has_small_snapshot_limit() && self.random.draw_bool(0.4);
        let blocked = should_block.then(|| volumes.remove(self.random.draw_index(volumes.len())));
        let checks =
            volumes.iter().map(|volume| self.verify_maintenance(volume, is_expiry_enabled));
        tokio::select! {
            biased;
            never = self.retain_members(&member_keys) => match never {},
            never = self.block_manifest_writes(blocked) => match never {},
            _ = join_all(checks) => {}
        }
    }

    pub(super) fn has_small_snapshot_limit(&self) -> bool {
        self.cluster.config.server.engine.max_snapshot_count < snapdisk_catalog::MAX_SNAPSHOT_COUNT
    }

    /// Leaves the volumes ownerless. Returns the keys of the stopped members.
    async fn restart_servers(&self) -> Vec<String> {
        let members = self.cluster.store.get_memory_store().list_objects("cluster/members/");
        for node in &self.cluster.nodes {
            node.call_server(async |server| server.shut_down().await).await;
            self.cluster.crash_server(node, CrashKind::Kill);
        }
        join_all(self.cluster.nodes.iter().map(|node| self.cluster.start_server(node))).await;
        members.into_iter().map(|member| member.key).collect()
    }

    /// Keeps dead servers in the member list, as a volume that needs their logs does.
    async fn retain_members(&self, keys: &[String]) -> Infallible {
        let store = self.cluster.store.get_memory_store();
        loop {
            for key in keys {
                store.put(key, Bytes::new(), PutCondition::IfAbsent).await.ok();
            }
            self.runtime.sleep(POLL_INTERVAL / 10).await;
        }
    }

    /// Holds back every PUT of the volume's manifest until it is cancelled.
    async fn block_manifest_writes(&self, volume: Option<Arc<VolumeModel>>) -> Infallible {
        let Some(volume) = volume else { return std::future::pending().await };
        let filter = RequestFilter {
            operation: Operation::Put,
            key_substring: get_manifest_key(self.get_stored_manifest(&volume).id).into(),
            skip_count: 0,
        };
        let mut held_requests = Vec::new();
        loop {
            let nodes = self.cluster.nodes.iter();
            let triggers = nodes.map(|node| Box::pin(node.triggers.hold_request(filter.clone())));
            held_requests.push(select_all(triggers).await.0);
            tracing::debug!(count = held_requests.len(), "manifest writes are held back");
        }
    }

    async fn verify_maintenance(&self, volume: &VolumeModel, is_expiry_enabled: bool) {
        let config = &self.cluster.config.server;
        let initial = self.get_stored_manifest(volume);
        if initial.attachment.is_some() {
            if config.engine.attachment_timeout > MAX_AWAITED_TIMEOUT {
                return;
            }
            let has_expired = |manifest: &Manifest| manifest.attachment.is_none();
            self.wait_for_manifest(volume, "unattended_attachment_expiry", has_expired).await;
        }
        if config.maintenance.schedule.interval_seconds > 0 {
            let has_scheduled_snapshot = |manifest: &Manifest, is_new: bool| {
                manifest.iterate_visible_snapshots().any(|snapshot| {
                    snapshot.kind == SnapshotKind::Scheduled
                        && (snapshot.id > initial.last_snapshot_id) == is_new
                })
            };
            // At twice the users' limit, a schedule waits for a collection, which is rate-limited.
            let is_full = |manifest: &Manifest| {
                manifest.snapshots.len() >= 2 * config.engine.max_snapshot_count
            };
            let is_created =
                |manifest: &Manifest| is_full(manifest) || has_scheduled_snapshot(manifest, true);
            self.wait_for_manifest(volume, "unattended_snapshot", is_created).await;
            if is_expiry_enabled && has_scheduled_snapshot(&initial, false) {
                let has_expired = |manifest: &Manifest| {
                    is_full(manifest) || !has_scheduled_snapshot(manifest, false)
                };
                self.wait_for_manifest(volume, "unattended_snapshot_expiry", has_expired).await;
            }
        }
        if config.cluster.idle_release_timeout <= MAX_AWAITED_TIMEOUT && initial.owner.is_some() {
            self.verify_idle_release(volume).await;
        }
    }

    /// A volume is not idle during its compaction, which can outlast the timeout with a small limit
    /// on a task's segments, since each task rewrites all snapshots. The timeout then starts again if
    /// a root was written in its second half, and the live roots have dropped one of their initial
    /// segments, which an endless compaction cannot keep doing.
    async fn verify_idle_release(&self, volume: &VolumeModel) {
        let get_limit = |config: &MaintenanceConfig| config.compaction.max_task_segment_count;
        let has_small_tasks = get_limit(&self.cluster.config.server.maintenance)
            < get_limit(&MaintenanceConfig::default());
        let list_segments =
            || self.cluster.store.list_segments(self.get_stored_manifest(volume).id);
        let mut remaining_segments = list_segments();
        let list_roots =
            |manifest: &Manifest| BTreeSet::from_iter(manifest.iterate_roots().map(|it| it.page));
        while self.get_stored_manifest(volume).owner.is_some() {
            let deadline = self.runtime.now() + UNATTENDED_TIMEOUT;
            let (midpoint, midpoint_roots) =
                (self.runtime.now() + UNATTENDED_TIMEOUT / 2, OnceLock::new());
            let is_released_or_compacting = |manifest: &Manifest| {
                manifest.owner.is_none()
                    || has_small_tasks
                        && self.runtime.now() >= midpoint
                        && !list_roots(manifest)
                            .is_subset(midpoint_roots.get_or_init(|| list_roots(manifest)))
                        && self.runtime.now() >= deadline
                        && !remaining_segments.is_subset(&list_segments())
            };
            self.wait_for_manifest(volume, "unattended_release", is_released_or_compacting).await;
            remaining_segments = &remaining_segments & &list_segments();
        }
    }

    async fn wait_for_manifest(
        &self,
        volume: &VolumeModel,
        event: &'static str,
        condition: impl Fn(&Manifest) -> bool,
    ) {
        let deadline = self.runtime.now() + UNATTENDED_TIMEOUT;
        loop {
            let manifest = self.get_stored_manifest(volume);
            if condition(&manifest) {
                return self.runtime.mark_coverage(event);
            }
            assert!(
                self.runtime.now() < deadline,
                "no {event} of {} within {UNATTENDED_TIMEOUT:?}\n{manifest:?}",
                volume.name
            );
            self.runtime.sleep(POLL_INTERVAL).await;
        }
    }

    fn get_stored_manifest(&self, volume: &VolumeModel) -> Manifest {
        let manifest = self.cluster.store.find_manifest(&volume.name);
        manifest.unwrap_or_else(|| panic!("volume {} has no manifest", volume.name))
    }
}
