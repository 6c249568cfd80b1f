//! Rounds in which an owner lacks a part of the store, or has been replaced without noticing it.

use std::time::Duration;

use bytes::Bytes;
use snapdisk_api::{CreateSnapshotRequest, RequestContext};
use snapdisk_emulator::FaultConfig;
use snapdisk_format::envelope::Record;
use snapdisk_format::keys::{get_log_state_key, get_manifest_key};
use snapdisk_format::manifest::Manifest;
use snapdisk_store::{Operation, StoreBackend};
use snapdisk_workload::BLOCK_BYTES;

use super::{
    DELIVERY_DELAY, MAX_FAULT_DURATION, NEW_VALUE, OLD_VALUE, Round, SNAPSHOT_NAME, VOLUME_BYTES,
    check_read_result, create_block, verify_value,
};
use crate::cluster::{CLIENT_HOST, Node};

/// Longer than the store's retries of a CAS, and than the two reads that prove damage.
const REPAIR_DURATION: Duration = Duration::from_millis(500);
const LATE_SNAPSHOT_NAME: &str = "late";

impl Round<'_> {
    pub(super) async fn run_stale_owner_round(&self) -> Option<()> {
        let result = match self.cluster.config.shard_count {
            1 => self.damage_manifest_after_takeover().await,
            _ => self.read_without_log_shard().await,
        };
        // The replaced server rejoins, and the next round needs a cluster without faults.
        self.cluster.runtime.sleep(MAX_FAULT_DURATION).await;
        result
    }

    /// The owner finds the shard of its log down, but can move no volume, and is replaced.
    async fn read_without_log_shard(&self) -> Option<()> {
        let Self { cluster, name, .. } = self;
        let runtime = &cluster.runtime;
        let (owner, taker) = (cluster.find_owner(name)?, self.find_non_owner()?);
        let reader = self.workload.connect_with_token(CLIENT_HOST, &owner, name).await?;
        let log = cluster.store.find_manifest(name)?.owner?.log;
        let shard_index = owner.shards.get_shard_index(&get_log_state_key(log));
        let outage = FaultConfig { is_unavailable: true, ..FaultConfig::default() };
        owner.shards.set_faults(runtime, shard_index, Some(outage));
        self.set_node_isolated(&owner, true);
        let overwrite = runtime.timeout(MAX_FAULT_DURATION * 2, self.overwrite_on_node(&taker));
        let (result, ()) = futures::join!(overwrite, runtime.sleep(MAX_FAULT_DURATION * 2));
        let data = runtime.timeout(DELIVERY_DELAY * 10, reader.read(0, BLOCK_BYTES as u32)).await;
        self.set_node_isolated(&owner, false);
        owner.shards.set_faults(runtime, shard_index, None);
        result.ok()??;
        runtime.mark_coverage("owner_without_log_shard_replaced");
        check_read_result(Ok(data.ok()?.ok()?), NEW_VALUE)
    }

    /// The clock of the owner stops during a CAS of the manifest. It resumes with a lease, after the
    /// store has corrupted its successor's manifest, and must not replace that with its own.
    async fn damage_manifest_after_takeover(&self) -> Option<()> {
        let Self { cluster, name, .. } = self;
        let runtime = &cluster.runtime;
        let (owner, taker) = (cluster.find_owner(name)?, self.find_non_owner()?);
        let Manifest { id, epoch, .. } = cluster.store.find_manifest(name)?;
        let key = get_manifest_key(id);
        let create_put_failures = |key_substring: &str| FaultConfig {
            error_probability: 1.0,
            ..self.select_requests(Operation::Put, key_substring)
        };
        owner.store.set_config(create_put_failures(&key));
        let (request_id, volume_name) = (self.workload.allocate_request_id(), name.clone());
        drop(owner.start_call(async move |server| {
            let request = CreateSnapshotRequest { name: SNAPSHOT_NAME.into() };
            server.volumes.create_snapshot(request_id, &volume_name, request).await
        }));
        runtime.sleep(REPAIR_DURATION / 2).await;
        owner.get_process().pause_and_stop_clock();
        self.set_node_isolated(&owner, true);
        let result = runtime.timeout(MAX_FAULT_DURATION * 2, self.overwrite_on_node(&taker)).await;
        let is_replaced = result.is_ok_and(|write| write.is_some());
        if is_replaced {
            cluster.damage.damage_object(&key, Some(Bytes::from_static(b"corrupt"))).await;
        }
        // A renewal would reveal the takeover.
        owner.store.set_config(create_put_failures("/state"));
        owner.get_process().resume();
        runtime.sleep(REPAIR_DURATION * 2).await;
        let stored = cluster.damage.get(&key, None).await;
        owner.store.set_config(self.healed_config.clone());
        self.set_node_isolated(&owner, false);
        if !is_replaced {
            return None;
        }
        cluster.damage.repair_object(&key).await;
        let stored_epoch = Manifest::decode(&key, &stored.ok()?.bytes).ok()?.epoch;
        assert!(stored_epoch > epoch, "the replaced owner of {name} has restored its manifest");
        Some(())
    }

    /// The manifest says that the volume has no write cache, and the CAS that would enable it fails.
    /// A snapshot that is requested after a write, and before the owner's crash, must have it or fail.
    pub(super) async fn write_with_disabled_cache(&self) -> Option<()> {
        let Self { cluster, workload, .. } = self;
        let name = workload.create_unchecked_volume(VOLUME_BYTES).await?;
        let first_client = workload.connect_with_token(CLIENT_HOST, self.node, &name).await?;
        first_client.write(0, create_block(OLD_VALUE)).await.ok()?;
        first_client.flush().await.ok()?;
        drop(first_client);
        workload.wait_for_close_delivery().await;
        let volume_name = name.clone();
        self.call_server(async move |server, id, _| {
            let request = CreateSnapshotRequest { name: SNAPSHOT_NAME.into() };
            server.volumes.create_snapshot(id, &volume_name, request).await
        })
        .await?;
        let manifest =
            cluster.store.find_manifest(&name).filter(|it| it.is_write_cache_disabled)?;
        let owner = cluster.find_owner(&name)?;
        let selection = self.select_requests(Operation::Put, &get_manifest_key(manifest.id));
        let fail_swaps = self.run_with_store_faults(
            FaultConfig { error_probability: 1.0, ..selection },
            async {
                cluster.runtime.sleep(REPAIR_DURATION).await;
                Some(())
            },
        );
        let write = async {
            let client = workload.connect_with_token(CLIENT_HOST, &owner, &name).await?;
            client.write(0, create_block(NEW_VALUE)).await.ok()?;
            let written_at = cluster.runtime.now();
            self.restart_volume_owner(&name).await.map(|()| written_at)
        };
        let written_at = futures::join!(fail_swaps, write).1?;
        let (runtime, export_name) =
            (cluster.runtime.clone(), format!("{name}@{LATE_SNAPSHOT_NAME}"));
        self.call_server(async move |server, id, _| {
            let context = RequestContext { age: runtime.now() - written_at, ..id.into() };
            let request = CreateSnapshotRequest { name: LATE_SNAPSHOT_NAME.into() };
            server.volumes.create_snapshot(context, &name, request).await
        })
        .await?;
        verify_value(&self.connect_without_token(&export_name).await?, NEW_VALUE).await
    }

    async fn overwrite_on_node(&self, node: &Node) -> Option<()> {
        let client =
            self.workload.open_export(CLIENT_HOST, &node.address, &self.name).await.ok()?;
        client.write(0, create_block(NEW_VALUE)).await.ok().map(drop)
    }

    /// Blocks both directions between `node` and the other servers.
    fn set_node_isolated(&self, node: &Node, is_isolated: bool) {
        self.set_node_unreachable(node, is_isolated);
        for peer in self.cluster.nodes.iter().filter(|peer| peer.name != node.name) {
            self.cluster.network.set_route_blocked(&node.name, &peer.name, is_isolated);
        }
    }
}
