//! Losses of a replica set that exceed the promises. None may be silent.

use std::time::Duration;

use futures::future::join_all;
use snapdisk_attach::{GatewayError, NbdGateway, StartMode};
use snapdisk_emulator::FaultConfig;
use snapdisk_format::keys;
use snapdisk_sim_runtime::DiskImage;
use snapdisk_store::Operation;
use snapdisk_workload::{BLOCK_BYTES, CacheMode, CheckedClient, OperationError};

use super::{Round, VOLUME_BYTES, is_successful};
use crate::cluster::CrashKind;
use crate::workload::Workload;

/// In some commit modes, a write waits for the store.
const WRITE_TIMEOUT: Duration = Duration::from_millis(200);
/// Members discard the replicas of a closed log within about this time.
const DISCARD_DURATION: Duration = Duration::from_secs(4);

impl Round<'_> {
    /// Wipes or rolls back all replica disks while only they have a gateway's saved write. The
    /// gateway must fail, or else return that write.
    pub(super) async fn verify_gateway_detects_loss(&self) {
        let Workload { checker, cluster, random, runtime, .. } = self.workload;
        let host = &format!("gateway-{}", self.workload.allocate_number());
        let process = cluster.start_process(host);
        let start = NbdGateway::start(
            process.get_runtime(),
            cluster.network.get_host_network(host),
            self.workload.create_gateway_config(&self.name, host),
            StartMode::Volatile,
        );
        let gateway = process.run_task(start).await.expect("no fault kills the gateway");
        let gateway = gateway.unwrap_or_else(|error| panic!("{host} cannot attach: {error}"));
        self.workload.serve_gateway(host, &process, &gateway);
        let client = self.workload.open_export(host, host, &gateway.get_export_name()).await;
        let client = client.unwrap_or_else(|error| panic!("cannot connect to {host}: {error}"));
        let mode = CacheMode::WriteBack(host.clone());
        let session = checker.open_session(self.key, self.workload.allocate_number(), mode);
        let client = CheckedClient::new(client, checker.clone(), session);
        assert!(is_successful(client.write(0, VOLUME_BYTES, true)).await, "{host} disconnected");

        let set = self.wait_for_set().await;
        let is_rollback = random.draw_bool(0.5);
        let images = cluster.nodes.iter().map(|node| match is_rollback {
            true => node.replica_file.get_image(),
            false => DiskImage::default(),
        });
        let images: Vec<_> = images.collect();
        let store = &set.members[0].store;
        let healed_config = store.get_config();
        store.set_config(FaultConfig {
            operations: vec![Operation::Put],
            key_substring: keys::get_log_entry_prefix(set.log),
            error_probability: 1.0,
            ..healed_config.clone()
        });
        let write = is_successful(client.write(0, BLOCK_BYTES as u32, true));
        runtime.timeout(WRITE_TIMEOUT, write).await.ok();
        tracing::info!(is_rollback, "every server loses power and its latest replica records");
        for (node, image) in cluster.nodes.iter().zip(images) {
            cluster.crash_server(node, CrashKind::PowerLoss);
            node.replica_file.set_image(image);
        }
        store.set_config(healed_config);
        join_all(cluster.nodes.iter().map(|node| cluster.start_server(node))).await;

        match self.run_with_all_servers_lost(client.read(0, VOLUME_BYTES)).await {
            Err(OperationError::Violation(violation)) => panic!("{violation}"),
            Ok(()) | Err(OperationError::Client(_)) => {}
        }
        match process.run_task(async move { gateway.detach().await }).await {
            Some(Ok(())) => {}
            Some(Err(GatewayError::AttachmentEnded)) => {
                runtime.mark_coverage("replica_loss_ended_attachment");
            }
            Some(Err(GatewayError::WritesLost { .. })) if is_rollback => {
                runtime.mark_coverage("gateway_detected_replica_rollback");
            }
            result => panic!("{host} ended with {result:?} after the loss of all replicas"),
        }
        cluster.crash_process(host, &process, CrashKind::Kill);
    }

    /// Restores a backup of crashed servers' bucket, but not their replica disks. The backup has
    /// every write that was saved 0.5 s before the crash.
    pub(super) async fn verify_restore_without_replicas(&self) {
        let Workload { cluster, runtime, .. } = self.workload;
        let client = self.write_and_wait_for_upload().await;
        let backup = self.workload.run_without_servers(cluster.store.create_backup()).await;
        drop(client);
        self.wait_for_takeovers().await;
        runtime.sleep(runtime.random_duration(DISCARD_DURATION)).await;
        self.workload.run_without_servers(cluster.store.restore_backup(backup)).await;
        self.run_with_all_servers_lost(self.verify_volume()).await;
        runtime.mark_coverage("bucket_restored_without_replicas");
    }
}
