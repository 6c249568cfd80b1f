//! Edits of a manifest that another attempt or another server overtakes.

use std::time::Duration;

use snapdisk_api::{DeleteVolumeRequest, RequestId, RestoreVolumeRequest};
use snapdisk_emulator::FaultConfig;
use snapdisk_format::keys::get_log_entry_prefix;
use snapdisk_server::Server;
use snapdisk_store::{Operation, PutCondition, StoreBackend};

use crate::damaged_manifests::Damage;
use crate::damaged_restore::{expect_block, prepare_volume, write_block};
use crate::harness::*;

/// The later attempt can read the manifest before the deletion, and be routed after it.
#[test]
fn both_attempts_of_a_deletion_succeed() {
    for delay_ms in (0..400).step_by(10) {
        run_cluster(1, async |cluster| {
            let _client = cluster.connect_new_volumes(0, 1).await;
            cluster.nodes[0].set_store_faults(FaultConfig {
                operations: vec![Operation::Get],
                key_substring: "/manifest".into(),
                slow_response_probability: 1.0,
                ..FaultConfig::default()
            });
            let send_attempt = async |delay_ms| {
                cluster.runtime.sleep(Duration::from_millis(delay_ms)).await;
                let request = DeleteVolumeRequest { with_snapshots: true, force: true };
                let delete = async |server: Server| {
                    server.volumes.delete_volume(RequestId(1), "v0", request).await
                };
                cluster.nodes[0].call(delete).await
            };
            let results = futures::join!(send_attempt(0), send_attempt(delay_ms));
            assert_eq!(results, (Ok(()), Ok(())), "with a delay of {delay_ms} ms");
        });
    }
}

#[test]
fn forced_restore_succeeds_if_another_server_acquires_its_damaged_volume() {
    run_cluster(3, async |cluster| {
        prepare_volume(cluster).await;
        write_block(cluster, 3).await;
        // A renewal records that the entry is committed.
        cluster.sleep(1.0).await;
        let log = cluster.read_manifest("v0").await.get_owner_log().unwrap();
        cluster.kill_node(0);
        cluster.delete_entry_copies().await;
        let key = cluster.objects.list_objects(&get_log_entry_prefix(log)).pop().unwrap().key;
        let entry = cluster.objects.get(&key, None).await.unwrap().bytes;
        cluster.damage_object(key.clone(), Damage::Missing).await;
        cluster.nodes[1].set_store_faults(FaultConfig {
            operations: vec![Operation::Put],
            key_substring: "/manifest".into(),
            is_unavailable: true,
            ..FaultConfig::default()
        });
        let request = RestoreVolumeRequest { snapshot: "intact".into(), force: true };
        let restore =
            async |server: Server| server.volumes.restore_volume(RequestId(1), "v0", request).await;
        let acquire_volume = async {
            cluster.sleep(10.0).await;
            cluster.objects.put(&key, entry, PutCondition::Always).await.unwrap();
            cluster.move_volume("v0", 2, 2).await;
            cluster.nodes[1].set_store_faults(FaultConfig::default());
        };
        let (result, ()) = futures::join!(cluster.nodes[1].call(restore), acquire_volume);
        let backup = result.unwrap().backup_snapshot;
        expect_block(cluster, "v0", 1).await;
        expect_block(cluster, &format!("v0@{backup}"), 3).await;
    });
}
