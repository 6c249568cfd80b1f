//! What a replicated volume promises without the store, and with only the store.

use std::time::Duration;

use futures::future::join_all;
use snapdisk_emulator::FaultConfig;
use snapdisk_sim_runtime::DiskImage;
use snapdisk_volume::CommitMode;
use snapdisk_workload::{BLOCK_BYTES, CheckedClient};

use super::Round;
use crate::cluster::CrashKind;
use crate::workload::{RETRY_DELAY, Workload};

/// A saved write is in a healthy store after this time.
const UPLOAD_DELAY: Duration = Duration::from_millis(500);
/// The writes of an outage span more than the longest lease.
const OUTAGE_WRITE_COUNT: u64 = 8;
const OUTAGE_WRITE_INTERVAL: Duration = Duration::from_millis(500);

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
            match (client, set) {
                (_, Some(set)) if set.members[0].name != node.name => node = set.members[0].clone(),
                (Some(client), Some(_)) if self.write_block(&client).await => return client,
                _ => {}
            }
        }
    }

    /// Does nothing if the seed's limits send a few small writes to the store.
    pub(super) async fn verify_commits_in_outage(&self) {
        let Workload { cluster, runtime, .. } = self.workload;
        let engine = &cluster.config.server.engine;
        if engine.commit_mode != CommitMode::SharedLog
            || engine.max_inline_batch_bytes.min(engine.bulk_batch_bytes) < 2 * BLOCK_BYTES
            || engine.write_buffer_bytes < 4 * OUTAGE_WRITE_COUNT * BLOCK_BYTES
        {
            return;
        }
        let client = self.write_through_set().await;
        let healed_config = cluster.nodes[0].store.get_config();
        let outage_config = FaultConfig { is_unavailable: true, ..healed_config.clone() };
        cluster.nodes.iter().for_each(|node| node.store.set_config(outage_config.clone()));
        for index in 0..OUTAGE_WRITE_COUNT {
            runtime.sleep(OUTAGE_WRITE_INTERVAL).await;
            let result = runtime.timeout(OUTAGE_WRITE_INTERVAL, self.write_block(&client)).await;
            assert!(result.unwrap_or(false), "write {index} to {} failed in an outage", self.name);
        }
        cluster.nodes.iter().for_each(|node| node.store.set_config(healed_config.clone()));
        runtime.mark_coverage("client_committed_in_outage");
    }

    /// No server can know that the store had every write, so the tokens must change too.
    pub(super) async fn verify_loss_of_all_disks(&self) {
        let Workload { cluster, runtime, .. } = self.workload;
        let _client = self.write_through_set().await;
        runtime.sleep(UPLOAD_DELAY).await;
        let get_manifest = || cluster.store.find_manifest(&self.name).expect("the volume exists");
        let before = get_manifest();
        tracing::info!("every server loses power and its replica disk");
        for node in &cluster.nodes {
            cluster.crash_server(node, CrashKind::PowerLoss);
            node.replica_file.set_image(DiskImage::default());
        }
        join_all(cluster.nodes.iter().map(|node| cluster.start_server(node))).await;
        let names: Vec<_> = cluster.nodes.iter().map(|node| node.name.clone()).collect();
        let recovery = async {
            self.verify_volume().await;
            self.wait_for_takeovers().await;
        };
        tokio::select! {
            biased;
            () = recovery => runtime.mark_coverage("replica_set_lost"),
            never = self.run_operator(&names) => match never {},
        }
        let after = get_manifest();
        assert!(
            after.token != before.token && after.gateway_token != before.gateway_token,
            "a client of {} can reconnect after the loss of all its replicas",
            self.name
        );
    }
}
