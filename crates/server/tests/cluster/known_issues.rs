//! Open bugs. Each test is named for the correct behaviour, and expects the symptom of its bug.

use std::time::Duration;

use snapdisk_api::{
    CreateSnapshotRequest, DetachVolumeRequest, ErrorCode, GcRequest, RequestId,
    format_export_snapshot_name,
};
use snapdisk_emulator::FaultConfig;
use snapdisk_format::keys::get_log_entry_prefix;
use snapdisk_server::Server;
use snapdisk_store::{Operation, PutCondition, StoreBackend};

use crate::damaged_manifests::Damage;
use crate::damaged_restore::{prepare_volume, write_through_crashing_gateway};
use crate::harness::*;

async fn create_snapshot(cluster: &Cluster, index: usize) -> Result<(), ErrorCode> {
    let request = CreateSnapshotRequest { name: "saved".into() };
    let call =
        async |server: Server| server.volumes.create_snapshot(RequestId(1), "v0", request).await;
    cluster.nodes[index].call(call).await.map(drop).map_err(|error| error.code)
}

fn fail_manifest_writes(node: &Node) {
    node.set_store_faults(FaultConfig {
        operations: vec![Operation::Put],
        key_substring: "/manifest".into(),
        is_unavailable: true,
        ..FaultConfig::default()
    });
}

#[test]
#[should_panic(expected = "the connection of a waiting client was closed")]
fn delayed_connection_survives_beside_another_writer() {
    run_cluster(2, async |cluster| {
        let other = cluster.connect_new_volumes(0, 1).await.remove(0);
        let delayed = cluster.connect(1, "v0").await;
        cluster.sleep(5.0).await;
        cluster.nodes[1].process.pause();
        let write = delayed.write(0, create_block(1));
        cluster.sleep(2.5).await;
        other.write(0, create_block(2)).await.unwrap();
        cluster.nodes[1].process.resume();
        assert!(write.await.is_ok(), "the connection of a waiting client was closed");
    });
}

#[test]
#[should_panic(expected = "the snapshot was refused although no write was lost")]
fn snapshot_succeeds_in_a_failover_that_loses_nothing() {
    run_cluster(3, async |cluster| {
        let client = cluster.connect_new_volumes(0, 1).await.remove(0);
        client.write(0, create_block(1)).await.unwrap();
        client.flush().await.unwrap();
        cluster.sleep(1.0).await;
        cluster.nodes[0].process.pause();
        let is_refused = create_snapshot(cluster, 1).await == Err(ErrorCode::FailedPrecondition);
        assert!(!is_refused, "the snapshot was refused although no write was lost");
    });
}

#[test]
#[should_panic(expected = "a read of a refused object has no reply")]
fn read_of_a_permanently_refused_object_fails() {
    run_cluster(2, async |cluster| {
        let client = cluster.connect_new_volumes(0, 1).await.remove(0);
        client.write(0, create_block(1)).await.unwrap();
        create_snapshot(cluster, 0).await.unwrap();
        cluster.move_volume("v0", 0, 1).await;
        let faults = FaultConfig {
            operations: vec![Operation::Get],
            key_substring: "/segments/".into(),
            rejection_probability: 1.0,
            ..FaultConfig::default()
        };
        cluster.nodes.iter().for_each(|node| node.set_store_faults(faults.clone()));
        let read = cluster.runtime.timeout(Duration::from_secs(600), client.read(0, BLOCK_BYTES));
        assert!(read.await.is_ok(), "a read of a refused object has no reply");
    });
}

#[test]
#[should_panic(expected = "the snapshot of a connected export has expired")]
fn slow_export_keeps_its_temporary_snapshot() {
    run_cluster(1, async |cluster| {
        cluster.create_volume("v0").await;
        let name = format_export_snapshot_name(1);
        let request = CreateSnapshotRequest { name: name.clone() };
        let create = async |server: Server| {
            server.volumes.create_snapshot_with(RequestId(1), "v0", request, true).await
        };
        let snapshot = cluster.nodes[0].call(create).await.unwrap();
        let _export = cluster.connect(0, &snapshot.export_name).await;
        cluster.nodes[0].process.set_wall_clock_error(2 * 3600);
        let collect = async |server: Server| {
            server
                .jobs
                .run_gc(GcRequest { volume: Some("v0".into()), dry_run: false }, &|_| ())
                .await
        };
        cluster.nodes[0].call(collect).await.unwrap();
        let manifest = cluster.read_manifest("v0").await;
        let exists = manifest.iterate_visible_snapshots().any(|snapshot| snapshot.name == name);
        assert!(exists, "the snapshot of a connected export has expired");
    });
}

#[test]
#[should_panic(expected = "the detach reported the loss of a restored entry")]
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
        fail_manifest_writes(&cluster.nodes[1]);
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
        let is_data_loss = result.is_err_and(|error| error.code == ErrorCode::DataLoss);
        assert!(!is_data_loss, "the detach reported the loss of a restored entry");
    });
}
