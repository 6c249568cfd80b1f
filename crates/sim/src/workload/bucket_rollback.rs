//! A backup of the bucket and its later restore, while the servers keep their cache disks.

use std::collections::BTreeSet;
use std::time::Duration;

use futures::future::join_all;
use snapdisk_api::{CreateSnapshotRequest, ErrorCode};
use snapdisk_format::cluster::{COPY_MARKER_PREFIX, COPY_RECORD_KEY, CopyPosition};
use snapdisk_format::{SnapshotId, VolumeId};
use snapdisk_nbd::ClientError;
use snapdisk_server::Server;
use snapdisk_store::StoreBackend;
use snapdisk_workload::{CacheMode, CheckedClient, VolumeKey};

use super::model::VolumeModel;
use super::operations::Failure;
use super::plain::PROGRESS_TIMEOUT;
use super::{RETRY_DELAY, Workload};
use crate::cluster::{CLIENT_HOST, CrashKind};
use crate::copy_knowledge::CopyKnowledge;

/// The share of the seeds with faults and cache disks.
const ROLLBACK_PROBABILITY: f64 = 0.6;
/// Exceeds the time for which a store request can outlive its sender.
const REQUEST_DRAIN_DURATION: Duration = Duration::from_secs(15);
const SNAPSHOT_NAME: &str = "rollback";

impl Workload {
    /// Decides whether the seed has a rollback.
    pub fn draw_rollback(&self) -> bool {
        !self.config.is_fault_free
            && self.cluster.config.has_disks
            && self.random.draw_bool(ROLLBACK_PROBABILITY)
    }

    /// Overwrites every volume after a backup, and again after its restore. Both histories take the
    /// same steps, so they would give the same identifiers to different data if those were counters.
    pub async fn roll_back_bucket(&self) {
        self.runtime.mark_coverage("fault_bucket_rollback");
        let store = &self.cluster.store;
        let nodes = &self.cluster.nodes;
        // The logs of killed servers need their replicas, so those belong to the backup.
        let create_backup = async {
            let images = Vec::from_iter(nodes.iter().map(|node| node.replica_file.get_image()));
            (store.create_backup().await, images, self.list_stored_export_names())
        };
        let (backup, images, export_names) = self.run_without_servers(create_backup).await;
        let discarded_snapshots = self.overwrite_volumes(|_| self.checker.create_volume()).await;
        let positions = Vec::from_iter(self.get_copy_position().await);
        let restore_backup = async {
            nodes.iter().zip(images).for_each(|(node, image)| node.replica_file.set_image(image));
            store.restore_backup(backup).await;
            *self.cluster.copy_knowledge.lock() = self.leave_copy_evidence(positions).await;
        };
        self.run_without_servers(restore_backup).await;
        *self.cluster.copy_knowledge.lock() = CopyKnowledge::default();
        for name in export_names {
            let client =
                self.open_export(CLIENT_HOST, &self.cluster.pick_node().address, &name).await;
            assert!(client.is_err(), "the restored bucket accepts the original's export {name}");
        }
        let reset =
            |server: Server| async move { server.volumes.reset_exports_after_restore().await };
        self.cluster.call_api(reset).await.result.expect("the reset has no precondition");
        if self.random.draw_bool(0.7) {
            let snapshots = self.overwrite_volumes(|volume| volume.key).await;
            assert!(
                snapshots.is_disjoint(&discarded_snapshots),
                "a restored bucket reuses a snapshot identifier: {snapshots:?}"
            );
            self.run_without_servers(async {}).await;
        }
        if self.random.draw_bool(0.3) {
            self.rewrite_bucket_after_crash().await;
        }
    }

    fn list_stored_export_names(&self) -> Vec<String> {
        let volumes = self.state.lock().volumes.clone();
        let manifests = volumes.iter().filter_map(|it| self.cluster.store.find_manifest(&it.name));
        manifests.map(|manifest| format!("{}+{}", manifest.name, manifest.token)).collect()
    }

    async fn get_copy_position(&self) -> Option<CopyPosition> {
        let get_position = |server: Server| async move { Ok(server.get_copy_position()) };
        self.cluster.call_api(get_position).await.result.expect("the call cannot fail")
    }

    /// Selects how the backup was restored: as a disk image, by a complete copy, or by a copy that lacks
    /// the marker or its record.
    async fn leave_copy_evidence(&self, known_positions: Vec<CopyPosition>) -> CopyKnowledge {
        let store = &self.cluster.store;
        if self.random.draw_bool(0.25) {
            return CopyKnowledge { known_positions, is_copy: None };
        }
        store.rewrite_objects();
        let markers = store.get_memory_store().list_objects(COPY_MARKER_PREFIX);
        let omitted_keys = match self.random.draw_index(3) {
            0 => Vec::new(),
            1 => vec![COPY_RECORD_KEY.to_owned()],
            _ => markers.into_iter().map(|marker| marker.key).collect(),
        };
        store.delete(&omitted_keys).await.expect("a memory store has no faults");
        CopyKnowledge { known_positions: Vec::new(), is_copy: Some(true) }
    }

    async fn rewrite_bucket_after_crash(&self) {
        let cluster = &self.cluster;
        let get_generation = async || self.get_copy_position().await.map(|it| it.generation);
        let generation = get_generation().await;
        cluster.nodes.iter().for_each(|node| cluster.crash_server(node, CrashKind::Kill));
        cluster.copy_knowledge.lock().is_copy = Some(false);
        self.run_without_servers(async {
            cluster.store.rewrite_objects();
            if self.random.draw_bool(0.5) {
                let keys = [COPY_RECORD_KEY.to_owned()];
                cluster.store.delete(&keys).await.expect("a memory store has no faults");
            }
        })
        .await;
        cluster.copy_knowledge.lock().is_copy = None;
        assert_eq!(
            get_generation().await,
            generation,
            "the original bucket has changed its generation"
        );
    }

    pub(super) async fn run_without_servers<T>(&self, action: impl Future<Output = T>) -> T {
        let cluster = &self.cluster;
        for node in &cluster.nodes {
            if self.random.draw_bool(0.5) {
                node.call_server(async |server| server.shut_down().await).await;
            }
            cluster.crash_server(node, CrashKind::Kill);
        }
        self.runtime.sleep(REQUEST_DRAIN_DURATION).await;
        let output = action.await;
        join_all(cluster.nodes.iter().map(|node| cluster.start_server(node))).await;
        output
    }

    /// Returns the snapshots that moved the writes into segments.
    async fn overwrite_volumes(
        &self,
        get_key: impl Fn(&VolumeModel) -> VolumeKey,
    ) -> BTreeSet<(VolumeId, SnapshotId)> {
        let volumes = self.state.lock().volumes.clone();
        let overwrites = volumes.iter().map(async |volume| {
            self.overwrite_volume(volume, get_key(volume)).await;
            self.create_temporary_snapshot(volume).await
        });
        join_all(overwrites).await.into_iter().flatten().collect()
    }

    async fn overwrite_volume(&self, volume: &VolumeModel, key: VolumeKey) {
        // A delayed request of a killed gateway can start an attachment until the servers stop.
        self.end_leftover_attachment(volume).await;
        let client_id = self.allocate_number();
        let session = self.checker.open_session(key, client_id, CacheMode::WriteThrough);
        loop {
            let node = self.cluster.pick_node();
            if let Ok(client) = self.open_export(CLIENT_HOST, &node.address, &volume.name).await {
                let size_bytes = client.get_export().size_bytes as u32;
                let client = CheckedClient::new(client, self.checker.clone(), session);
                match self.await_reply(client.write(0, size_bytes, true), PROGRESS_TIMEOUT).await {
                    Ok(()) => return,
                    Err(Failure::Client(ClientError::Disconnected(_))) => {}
                    Err(failure) => panic!("overwriting {} failed: {failure:?}", volume.name),
                }
            }
            self.runtime.sleep(RETRY_DELAY).await;
        }
    }

    async fn create_temporary_snapshot(
        &self,
        volume: &VolumeModel,
    ) -> Option<(VolumeId, SnapshotId)> {
        let (creation_id, deletion_id) = (self.allocate_request_id(), self.allocate_request_id());
        let was_limit_reached = self.observe_snapshot_limit(&volume.name);
        let creation = self.cluster.call_api(|server| {
            let name = volume.name.clone();
            let request = CreateSnapshotRequest { name: SNAPSHOT_NAME.into() };
            async move { server.volumes.create_snapshot(creation_id, &name, request).await }
        });
        let result = creation.await.result;
        let allowed_codes = was_limit_reached().then_some(ErrorCode::LimitExceeded);
        self.accept_result("snapshot", volume, result, allowed_codes.as_slice())?;
        let manifest = self.cluster.store.find_manifest(&volume.name).expect("the volume exists");
        let snapshot = manifest.iterate_visible_snapshots().find(|it| it.name == SNAPSHOT_NAME);
        let snapshot_id = snapshot.expect("the snapshot has been created").id;
        let deletion = self.cluster.call_api(|server| {
            let name = volume.name.clone();
            async move { server.volumes.delete_snapshot(deletion_id, &name, SNAPSHOT_NAME).await }
        });
        self.accept_result("snapshot deletion", volume, deletion.await.result, &[]);
        Some((manifest.id, snapshot_id))
    }
}
