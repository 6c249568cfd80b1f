//! What a replicated volume promises without the store, and with only the store.

use std::time::Duration;

use futures::future::join_all;
use snapdisk_emulator::FaultConfig;
use snapdisk_sim_runtime::DiskImage;
use snapdisk_workload::{BLOCK_BYTES, CheckedClient};

use super::{BLOCK_COUNT, ObservedSet, Round};
use crate::cluster::CrashKind;
use crate::workload::{RETRY_DELAY, Workload};

/// A saved write is in a healthy store after this time.
const UPLOAD_DELAY: Duration = Duration::from_millis(500);
/// What a slow member may add to the latency of a commit through the store.
const MAX_FALLBACK_DELAY: Duration = Duration::from_millis(100);
/// The writes of an outage span more than the longest lease.
const OUTAGE_WRITE_COUNT: u64 = 8;
const OUTAGE_WRITE_INTERVAL: Duration = Duration::from_millis(500);
/// These further writes exceed the small write buffers.
const OVERFLOW_WRITE_COUNT: u64 = 32;

impl Round<'_> {
    /// Returns a client of the owner that has saved a write while the volume had a set.
    async fn write_through_set(&self) -> CheckedClient {
        let Workload { cluster, runtime, .. } = self.workload;
        let mut node = cluster.pick_node();
        loop {
            let client = self.connect_and_read(&node).await;
            let set = self.find_set();
            // The owner learns of its set one response later than the store has it.
            runtime.sleep(RETRY_DELAY).await;
            // After a move in that time, `node` only forwards the client, and may be a peer of the set.
            let is_same_owner = |set: &ObservedSet| {
                self.find_set().is_none_or(|next| next.members[0].name == set.members[0].name)
            };
            match (client, set.filter(is_same_owner)) {
                (_, Some(set)) if set.members[0].name != node.name => node = set.members[0].clone(),
                (Some(client), Some(_)) if self.write_block(&client).await => return client,
                _ => {}
            }
        }
    }

    pub(super) async fn write_and_wait_for_upload(&self) -> CheckedClient {
        let client = self.write_through_set().await;
        self.workload.runtime.sleep(UPLOAD_DELAY).await;
        client
    }

    /// A write may wait only once it exceeds one of the seed's limits.
    pub(super) async fn verify_commits_in_outage(&self) {
        let Workload { cluster, runtime, .. } = self.workload;
        let engine = &cluster.config.server.engine;
        let are_limits_sufficient = engine.max_inline_batch_bytes.min(engine.bulk_batch_bytes)
            >= 2 * BLOCK_BYTES
            && engine.write_buffer_bytes >= 4 * OUTAGE_WRITE_COUNT * BLOCK_BYTES;
        // A replica of an earlier round can fill a small disk until its half-open stream times out.
        let count_full_disks = || cluster.simulation.get_event_count("replica_disk_full");
        let client = loop {
            let initial_count = count_full_disks();
            let client = self.write_through_set().await;
            if count_full_disks() == initial_count {
                break client;
            }
        };
        let healed_config = cluster.nodes[0].store.get_config();
        let outage_config = FaultConfig { is_unavailable: true, ..healed_config.clone() };
        cluster.nodes.iter().for_each(|node| node.store.set_config(outage_config.clone()));
        for index in 0..OUTAGE_WRITE_COUNT + OVERFLOW_WRITE_COUNT {
            let is_required = are_limits_sufficient && index < OUTAGE_WRITE_COUNT;
            if index < OUTAGE_WRITE_COUNT {
                runtime.sleep(OUTAGE_WRITE_INTERVAL).await;
            }
            let result = runtime.timeout(OUTAGE_WRITE_INTERVAL, self.write_block(&client)).await;
            if !result.unwrap_or(false) {
                assert!(!is_required, "write {index} to {} failed in an outage", self.name);
            }
            // It is checked even if it has to wait for the store.
            drop(client.read(index % BLOCK_COUNT * BLOCK_BYTES, BLOCK_BYTES as u32));
        }
        cluster.nodes.iter().for_each(|node| node.store.set_config(healed_config.clone()));
        if are_limits_sufficient {
            runtime.mark_coverage("client_committed_in_outage");
        }
    }

    pub(super) async fn verify_fallback_to_store(&self) {
        let Workload { cluster, runtime, .. } = self.workload;
        let client = self.write_through_set().await;
        let Some(set) = self.find_set() else { return };
        let count_moves = || cluster.simulation.get_event_count("volume_moved");
        let (peer, initial_move_count) = (set.members[1].get_process(), count_moves());
        peer.pause();
        // A checkpoint for each flush, behind a running one, takes the most round trips.
        let round_trip = cluster.config.store.latency + cluster.config.store.jitter;
        let timeout = MAX_FALLBACK_DELAY + round_trip * 10;
        let result = runtime.timeout(timeout, self.write_block(&client)).await;
        peer.resume();
        runtime.sleep(RETRY_DELAY * 10).await;
        assert!(
            result.unwrap_or(false) || count_moves() > initial_move_count,
            "a paused member delays a write to {} by more than {timeout:?}",
            self.name
        );
        runtime.mark_coverage("client_committed_without_member");
    }

    /// No server can know that the store had every write, so the tokens must change too.
    pub(super) async fn verify_loss_of_all_disks(&self) {
        let Workload { cluster, runtime, .. } = self.workload;
        let _client = self.write_and_wait_for_upload().await;
        let get_manifest = || cluster.store.find_manifest(&self.name).expect("the volume exists");
        let before = get_manifest();
        tracing::info!("every server loses power and its replica disk");
        for node in &cluster.nodes {
            cluster.crash_server(node, CrashKind::PowerLoss);
            node.replica_file.set_image(DiskImage::default());
        }
        join_all(cluster.nodes.iter().map(|node| cluster.start_server(node))).await;
        self.run_with_all_servers_lost(self.verify_volume()).await;
        runtime.mark_coverage("replica_set_lost");
        let after = get_manifest();
        assert!(
            after.token != before.token && after.gateway_token != before.gateway_token,
            "a client of {} can reconnect after the loss of all its replicas",
            self.name
        );
    }
}
