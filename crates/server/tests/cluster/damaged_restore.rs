//! A restore to an intact snapshot, when the volume's current content is damaged.

use snapdisk_api::{
    ApiError, CheckRequest, CreateSnapshotRequest, DetachVolumeRequest, ErrorCode, GcRequest,
    RequestId, RestoreVolumeRequest,
};
use snapdisk_attach::{GatewayConfig, NbdGateway};
use snapdisk_emulator::FaultConfig;
use snapdisk_format::keys::{get_log_entry_prefix, get_object_key};
use snapdisk_nbd::Client;
use snapdisk_server::{Server, ServerConfig};
use snapdisk_store::{Operation, PutCondition, StoreBackend};

use crate::damaged_logs::lose_log_entry_of_other_volume;
use crate::damaged_manifests::Damage;
use crate::harness::*;

pub fn disable_cache(config: &mut ServerConfig) {
    config.object_cache.memory_cache_bytes = 0;
}

/// Saves `value` in the first block of `v0`, through server 0.
pub async fn write_block(cluster: &Cluster, value: u64) {
    let client = cluster.connect(0, "v0").await;
    client.write(0, create_block(value)).await.unwrap();
    client.disconnect().await;
}

pub async fn create_snapshot(cluster: &Cluster, name: &str) {
    let (id, request) =
        (RequestId(cluster.runtime.random_u64()), CreateSnapshotRequest { name: name.into() });
    let call = async move |server: Server| server.volumes.create_snapshot(id, "v0", request).await;
    cluster.nodes[0].call(call).await.unwrap();
}

/// Returns the name of the backup snapshot.
async fn restore_volume(cluster: &Cluster, force: bool) -> Result<String, ApiError> {
    let id = RequestId(cluster.runtime.random_u64());
    let request = RestoreVolumeRequest { snapshot: "intact".into(), force };
    let call = async move |server: Server| server.volumes.restore_volume(id, "v0", request).await;
    Ok(cluster.nodes[1].call(call).await?.backup_snapshot)
}

pub async fn expect_block(cluster: &Cluster, export_name: &str, value: u64) {
    let client = cluster.connect(1, export_name).await;
    assert!(client.read(0, BLOCK_BYTES).await.unwrap() == create_block(value));
    client.disconnect().await;
}

/// Leaves value 1 in the snapshot `intact`, and value 2 in the root.
pub async fn prepare_volume(cluster: &Cluster) {
    cluster.create_volume("v0").await;
    for (value, snapshot) in [(1, "intact"), (2, "later")] {
        write_block(cluster, value).await;
        create_snapshot(cluster, snapshot).await;
    }
}

pub async fn delete_root_page(cluster: &Cluster) {
    let page = cluster.read_manifest("v0").await.root.page.unwrap();
    cluster.objects.delete(&[get_object_key(page.object)]).await.unwrap();
}

#[test]
fn restore_needs_no_page_of_a_checkpointed_head() {
    run_configured_cluster(2, disable_cache, async |cluster| {
        prepare_volume(cluster).await;
        delete_root_page(cluster).await;
        restore_volume(cluster, false).await.unwrap();
        expect_block(cluster, "v0", 1).await;
    });
}

#[test]
fn only_a_forced_restore_discards_writes_that_cannot_be_checkpointed() {
    run_configured_cluster(2, disable_cache, async |cluster| {
        prepare_volume(cluster).await;
        // Server 0 has cached no page after this.
        cluster.nodes[0].call(async |server| server.shut_down().await).await.unwrap();
        cluster.kill_node(0);
        cluster.nodes[0] = cluster.start_node(0).await;
        delete_root_page(cluster).await;
        write_block(cluster, 3).await;

        let error = restore_volume(cluster, false).await.unwrap_err();
        assert!(error.code == ErrorCode::DataLoss && error.message.contains("--force"), "{error}");
        let client = cluster.connect(0, "v0").await;
        assert!(client.read(0, BLOCK_BYTES).await.unwrap() == create_block(3));
        assert_eq!(restore_volume(cluster, true).await.unwrap_err().code, ErrorCode::InUse);
        client.disconnect().await;

        let backup = restore_volume(cluster, true).await.unwrap();
        assert!(backup.starts_with("before-restore-incomplete-"), "{backup}");
        expect_block(cluster, "v0", 1).await;
        write_block(cluster, 4).await;
        create_snapshot(cluster, "repaired").await;
        expect_block(cluster, "v0@repaired", 4).await;
    });
}

#[test]
fn forced_restore_of_an_intact_volume_keeps_every_write_in_its_backup() {
    run_cluster(2, async |cluster| {
        prepare_volume(cluster).await;
        write_block(cluster, 3).await;
        let backup = restore_volume(cluster, true).await.unwrap();
        expect_block(cluster, &format!("v0@{backup}"), 3).await;
    });
}

#[test]
fn forced_restore_replaces_a_volume_whose_log_is_lost() {
    run_cluster(2, async |cluster| {
        prepare_volume(cluster).await;
        write_block(cluster, 3).await;
        // A renewal records that the entry is committed.
        cluster.sleep(1.0).await;
        let log = cluster.read_manifest("v0").await.owner.unwrap().log;
        cluster.kill_node(0);
        cluster.delete_entry_copies().await;
        let entries = cluster.objects.list_objects(&format!("logs/{log}/entries/"));
        cluster.objects.delete(&[entries.last().unwrap().key.clone()]).await.unwrap();

        let error = restore_volume(cluster, false).await.unwrap_err();
        assert!(error.code == ErrorCode::DataLoss && error.message.contains("--force"), "{error}");
        let backup = restore_volume(cluster, true).await.unwrap();
        expect_block(cluster, "v0", 1).await;
        expect_block(cluster, &format!("v0@{backup}"), 2).await;
        let request = CheckRequest { volume: Some("v0".into()), verify_data: true };
        let check = async |server: Server| server.jobs.run_check(request, &|_| ()).await;
        assert_eq!(cluster.nodes[1].call(check).await.unwrap().problems, []);
    });
}

/// Saves `value` through a gateway, and then drops that gateway as a crash would.
pub async fn write_through_crashing_gateway(cluster: &Cluster, value: u64) {
    let host = &format!("gateway-{value}");
    let config = GatewayConfig::new("v0", vec![cluster.nodes[0].name.clone()], host);
    let network = cluster.network.get_host_network(host);
    let gateway =
        NbdGateway::attach(cluster.runtime.clone(), network.clone(), config).await.unwrap();
    let (served, listener) = (gateway.clone(), cluster.network.listen(host, host));
    let _task = cluster.runtime.spawn(async move { served.serve(&*listener).await });
    let connection = network.connect(host).await.unwrap();
    let client =
        Client::connect(&cluster.runtime, connection, &gateway.get_export_name()).await.unwrap();
    client.write(0, create_block(value)).await.unwrap();
    client.flush().await.unwrap();
}

pub async fn force_detach(cluster: &Cluster) {
    let attachment = cluster.read_manifest("v0").await.attachment.unwrap().position.attachment;
    let id = RequestId(cluster.runtime.random_u64());
    let request = DetachVolumeRequest { attachment_id: attachment.to_string(), force: true };
    let call = async move |server: Server| server.volumes.detach_volume(id, "v0", request).await;
    cluster.nodes[1].call(call).await.unwrap();
    assert_eq!(cluster.read_manifest("v0").await.attachment, None);
}

#[test]
fn attached_volume_with_a_damaged_map_can_be_restored() {
    for has_failover in [false, true] {
        run_configured_cluster(2, disable_cache, async |cluster| {
            prepare_volume(cluster).await;
            delete_root_page(cluster).await;
            write_through_crashing_gateway(cluster, 3).await;
            force_detach(cluster).await;
            write_through_crashing_gateway(cluster, 4).await;
            if has_failover {
                cluster.kill_node(0);
            }
            force_detach(cluster).await;
            expect_block(cluster, "v0", 4).await;
            cluster.sleep(1.0).await;
            restore_volume(cluster, true).await.unwrap();
            expect_block(cluster, "v0", 1).await;
        });
    }
}

#[test]
fn attached_volume_with_a_damaged_log_can_be_restored() {
    run_cluster(2, async |cluster| {
        prepare_volume(cluster).await;
        write_through_crashing_gateway(cluster, 3).await;
        lose_log_entry_of_other_volume(cluster).await;
        restore_volume(cluster, true).await.unwrap();
        assert_eq!(cluster.read_manifest("v0").await.attachment, None);
        expect_block(cluster, "v0", 1).await;
    });
}

#[test]
fn gc_drops_the_deleted_snapshots_of_a_volume_that_cannot_checkpoint() {
    run_configured_cluster(2, disable_cache, async |cluster| {
        prepare_volume(cluster).await;
        delete_root_page(cluster).await;
        write_block(cluster, 3).await;
        let call = async |server: Server| {
            server.volumes.delete_snapshot(RequestId(1), "v0", "later").await?;
            server.jobs.run_gc(GcRequest::default(), &|_| ()).await
        };
        assert!(!cluster.nodes[0].call(call).await.unwrap().problems.is_empty());
        assert_eq!(cluster.read_manifest("v0").await.snapshots.len(), 1);
    });
}

#[test]
fn detach_succeeds_if_a_recovery_overtakes_it() {
    run_cluster(3, async |cluster| {
        prepare_volume(cluster).await;
        write_through_crashing_gateway(cluster, 3).await;
        // A renewal records that the entry is committed.
        cluster.sleep(1.0).await;
        let manifest = cluster.read_manifest("v0").await;
        cluster.kill_node(0);
        let prefix = get_log_entry_prefix(manifest.get_owner_log().unwrap());
        let key = cluster.objects.list_objects(&prefix).pop().unwrap().key;
        let entry = cluster.objects.get(&key, None).await.unwrap().bytes;
        cluster.delete_entry_copies().await;
        cluster.damage_object(key.clone(), Damage::Missing).await;
        cluster.nodes[1].set_store_faults(FaultConfig {
            operations: vec![Operation::Put],
            key_substring: "/manifest".into(),
            is_unavailable: true,
            ..FaultConfig::default()
        });
        let attachment_id = manifest.attachment.unwrap().position.attachment.to_string();
        let request = DetachVolumeRequest { attachment_id, force: true };
        let detach =
            async |server: Server| server.volumes.detach_volume(RequestId(99), "v0", request).await;
        let recover = async {
            cluster.sleep(10.0).await;
            cluster.objects.put(&key, entry, PutCondition::Always).await.unwrap();
            cluster.move_volume("v0", 2, 2).await;
            cluster.nodes[1].set_store_faults(FaultConfig::default());
        };
        let (result, ()) = futures::join!(cluster.nodes[1].call(detach), recover);
        assert_eq!(result, Ok(()));
        assert_eq!(cluster.read_manifest("v0").await.attachment, None);
    });
}
