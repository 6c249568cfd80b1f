//! GET responses with the right ETag and a wrong body, for objects that are intact.

use std::time::Duration;

use snapdisk_api::{
    DeleteVolumeRequest, ErrorCode, ForkVolumeRequest, GcRequest, RequestId, RestoreVolumeRequest,
};
use snapdisk_emulator::{FaultConfig, Misread};
use snapdisk_format::catalog::get_name_key;
use snapdisk_format::cluster::{CLUSTER_RECORD_KEY, ClusterRecord};
use snapdisk_format::keys::{
    get_copy_key, get_log_entry_prefix, get_log_state_key, get_manifest_key, get_object_key,
};
use snapdisk_log::takeover::read_log_state;
use snapdisk_records::read_required_record;
use snapdisk_server::Server;

use super::{get_owner_log, recover_volume};
use crate::damaged_manifests::Damage;
use crate::damaged_restore::{
    create_snapshot, disable_cache, expect_block, prepare_volume, write_block,
};
use crate::harness::*;
use crate::settings::{get_settings, set_retention};

/// Runs `scenario` with empty and with corrupt bodies, in buckets whose ETags are digests or unique.
fn run_with_wrong_bodies(server_count: usize, scenario: impl AsyncFn(&mut Cluster, FaultConfig)) {
    for (empty_body_probability, has_unique_etags) in [(1.0, false), (0.0, false), (0.0, true)] {
        run_cluster(server_count, async |cluster| {
            if has_unique_etags {
                cluster.objects.enable_unique_etags();
            }
            let faults = FaultConfig {
                empty_body_probability,
                corrupt_body_probability: 1.0,
                ..FaultConfig::default()
            };
            scenario(cluster, faults).await;
            cluster.sleep(5.0).await;
            assert_eq!(cluster.objects.list_objects("probes/"), []);
        });
    }
}

fn select_keys(key_substring: &str, faults: FaultConfig) -> FaultConfig {
    FaultConfig { key_substring: key_substring.to_owned(), ..faults }
}

async fn show_volume(node: &Node) -> Result<(), ErrorCode> {
    let show = async |server: Server| server.volumes.get_volume("v0").await;
    node.call(show).await.map(drop).map_err(|error| error.code)
}

async fn delete_volume(cluster: &Cluster, index: usize) {
    let id = RequestId(cluster.runtime.random_u64());
    let request = DeleteVolumeRequest { with_snapshots: true, force: true };
    let delete = async move |server: Server| server.volumes.delete_volume(id, "v0", request).await;
    cluster.nodes[index].call(delete).await.unwrap();
}

/// Leaves deleted volumes of the name `v0`, whose forks keep them in the index.
async fn create_deleted_predecessors(cluster: &Cluster) {
    for index in 0..4 {
        cluster.create_volume("v0").await;
        write_block(cluster, index + 1).await;
        let id = RequestId(cluster.runtime.random_u64());
        let request = ForkVolumeRequest {
            name: format!("fork-{index}"),
            snapshot: None,
            ..Default::default()
        };
        let fork = async move |server: Server| server.volumes.fork_volume(id, "v0", request).await;
        cluster.nodes[0].call(fork).await.unwrap();
        delete_volume(cluster, 0).await;
    }
}

#[test]
fn intact_log_state_of_a_dead_owner_is_not_rebuilt() {
    run_with_wrong_bodies(2, async |cluster, faults| {
        prepare_volume(cluster).await;
        write_block(cluster, 3).await;
        let log = get_owner_log(cluster).await;
        cluster.nodes[1].set_store_faults(select_keys("/state", faults));
        cluster.kill_node(0);
        cluster.sleep(20.0).await;
        cluster.nodes[1].set_store_faults(FaultConfig::default());
        assert!(!read_log_state(&cluster.store, log).await.unwrap().is_rebuilt);
        expect_block(cluster, "v0", 3).await;
    });
}

#[test]
fn collection_does_not_fence_a_running_owner() {
    run_with_wrong_bodies(2, async |cluster, faults| {
        let client = cluster.connect_new_volumes(0, 1).await.remove(0);
        let load = Load::start(&cluster.runtime, client, 0);
        cluster.sleep(1.0).await;
        cluster.nodes[1].set_store_faults(select_keys("/state", faults));
        for _ in 0..4 {
            let request = GcRequest { volume: None, dry_run: false };
            let collect = async |server: Server| server.jobs.run_gc(request, &|_| ()).await;
            cluster.nodes[1].call(collect).await.unwrap();
        }
        cluster.nodes[1].set_store_faults(FaultConfig::default());
        load.finish().await;
        assert_eq!(cluster.get_event_count("damaged_record_replaced"), 0);
    });
}

#[test]
fn owner_does_not_take_its_own_log_entry_for_a_seal() {
    run_with_wrong_bodies(1, async |cluster, faults| {
        let client = cluster.connect_new_volumes(0, 1).await.remove(0);
        let load = Load::start(&cluster.runtime, client, 0);
        let faults = FaultConfig { applied_error_probability: 0.3, ..faults };
        cluster.nodes[0].set_store_faults(select_keys("/entries/", faults));
        cluster.sleep(5.0).await;
        cluster.nodes[0].set_store_faults(FaultConfig::default());
        cluster.sleep(3.0).await;
        load.finish().await;
    });
}

#[test]
fn takeover_does_not_take_its_own_seal_for_a_log_entry() {
    run_with_wrong_bodies(2, async |cluster, faults| {
        prepare_volume(cluster).await;
        write_block(cluster, 3).await;
        let faults = FaultConfig { applied_error_probability: 0.8, ..faults };
        cluster.nodes[1].set_store_faults(select_keys("/entries/", faults));
        cluster.kill_node(0);
        cluster.sleep(20.0).await;
        cluster.nodes[1].set_store_faults(FaultConfig::default());
        expect_block(cluster, "v0", 3).await;
    });
}

#[test]
fn intact_name_record_is_not_bound_to_a_deleted_volume() {
    run_with_wrong_bodies(2, async |cluster, faults| {
        create_deleted_predecessors(cluster).await;
        let id = cluster.create_volume("v0").await.id;
        cluster.nodes[1].set_store_faults(faults);
        let result = show_volume(&cluster.nodes[1]).await;
        cluster.nodes[1].set_store_faults(FaultConfig::default());
        assert_eq!(cluster.read_manifest("v0").await.id, id);
        assert_eq!(result, Err(ErrorCode::Unavailable));
    });
}

#[test]
fn intact_cluster_record_is_not_replaced_by_an_older_copy() {
    const RETENTION_SECONDS: u64 = 100 * 86_400;
    run_with_wrong_bodies(2, async |cluster, faults| {
        cluster.nodes[1].set_store_faults(select_keys(CLUSTER_RECORD_KEY, faults));
        set_retention(&cluster.nodes[0], 1, RETENTION_SECONDS).await.unwrap();
        cluster.sleep(10.0).await;
        cluster.nodes[1].set_store_faults(FaultConfig::default());
        let settings = get_settings(&cluster.nodes[1]).await;
        assert_eq!(settings.snapshot_retention_seconds, RETENTION_SECONDS);
    });
}

/// Only one key is affected, so no control object shows that the responses are at fault.
#[test]
fn corrupt_bodies_that_contradict_their_etags_change_no_record() {
    run_cluster(2, async |cluster| {
        create_deleted_predecessors(cluster).await;
        prepare_volume(cluster).await;
        write_block(cluster, 3).await;
        let (id, log) = (cluster.read_manifest("v0").await.id, get_owner_log(cluster).await);
        cluster.kill_node(0);
        cluster.sleep(0.1).await;
        let objects = cluster.objects.list_objects("volumes/").into_iter();
        let mut keys = vec![get_name_key("v0"), get_log_state_key(log)];
        keys.extend(objects.map(|object| object.key).filter(|key| key.ends_with("/manifest")));
        keys.iter().for_each(|key| cluster.objects.invert_last_byte(key));
        assert_eq!(show_volume(&cluster.nodes[1]).await, Err(ErrorCode::Unavailable));
        cluster.sleep(20.0).await;
        keys.iter().for_each(|key| cluster.objects.invert_last_byte(key));
        assert_eq!(cluster.read_manifest("v0").await.id, id);
        expect_block(cluster, "v0", 3).await;
    });
}

#[test]
fn damage_that_keeps_the_etag_is_repaired_where_that_cannot_undo_a_change() {
    run_cluster(1, async |cluster| {
        let id = cluster.create_volume("v0").await.id;
        cluster.objects.invert_last_byte(&get_name_key("v0"));
        cluster.objects.invert_last_byte(CLUSTER_RECORD_KEY);
        show_volume(&cluster.nodes[0]).await.unwrap();
        cluster.sleep(5.0).await;
        read_required_record::<ClusterRecord>(&cluster.store, CLUSTER_RECORD_KEY).await.unwrap();
        cluster.objects.invert_last_byte(&get_manifest_key(id));
        assert_eq!(show_volume(&cluster.nodes[0]).await, Err(ErrorCode::DataLoss));
        delete_volume(cluster, 0).await;
    });
}

#[test]
fn damaged_log_states_are_replaced_in_a_bucket_whose_etags_are_not_digests() {
    run_cluster(2, async |cluster| {
        cluster.objects.enable_unique_etags();
        prepare_volume(cluster).await;
        let log = get_owner_log(cluster).await;
        cluster.damage_object(get_log_state_key(log), Damage::Corrupt).await;
        cluster.sleep(10.0).await;
        write_block(cluster, 3).await;
        assert_eq!(get_owner_log(cluster).await, log);
        cluster.kill_node(0);
        cluster.damage_object(get_log_state_key(log), Damage::Corrupt).await;
        cluster.runtime.sleep(Duration::from_secs(90)).await;
        recover_volume(cluster, 1).await.unwrap();
        expect_block(cluster, "v0", 3).await;
    });
}

async fn force_restore(node: &Node) -> Result<(), ErrorCode> {
    let request = RestoreVolumeRequest { snapshot: "earlier".into(), force: true };
    let restore =
        async |server: Server| server.volumes.restore_volume(RequestId(9), "v0", request).await;
    node.call(restore).await.map(drop).map_err(|error| error.code)
}

#[test]
fn recovery_and_forced_restore_keep_a_log_entry_that_may_be_intact() {
    for is_deleted in [false, true] {
        run_cluster(2, async |cluster| {
            prepare_volume(cluster).await;
            create_snapshot(cluster, "earlier").await;
            write_block(cluster, 3).await;
            let prefix = get_log_entry_prefix(get_owner_log(cluster).await);
            let key = cluster.objects.list_objects(&prefix).pop().unwrap().key;
            cluster.delete_entry_copies().await;
            cluster.objects.invert_last_byte(&key);
            cluster.kill_node(0);
            let error = recover_volume(cluster, 1).await.unwrap_err();
            assert!(error.message.contains("may be intact"), "{error}");
            assert_eq!(force_restore(&cluster.nodes[1]).await, Err(ErrorCode::DataLoss));
            if is_deleted {
                return delete_volume(cluster, 1).await;
            }
            cluster.objects.invert_last_byte(&key);
            expect_block(cluster, "v0", 3).await;
        });
    }
}

#[test]
fn forced_restore_keeps_the_writes_of_an_owner_whose_page_may_be_intact() {
    run_configured_cluster(2, disable_cache, async |cluster| {
        prepare_volume(cluster).await;
        create_snapshot(cluster, "earlier").await;
        write_block(cluster, 3).await;
        let key = get_object_key(cluster.read_manifest("v0").await.root.page.unwrap().object);
        cluster.objects.invert_last_byte(&key);
        cluster.kill_node(0);
        assert_eq!(force_restore(&cluster.nodes[1]).await, Err(ErrorCode::DataLoss));
        cluster.objects.invert_last_byte(&key);
        expect_block(cluster, "v0", 3).await;
    });
}

#[test]
fn forced_restore_of_a_stalled_volume_needs_proof_of_damage() {
    let configure = |config: &mut snapdisk_server::ServerConfig| {
        disable_cache(config);
        config.engine.dirty_block_budget = 1;
    };
    for is_page_lost in [false, true] {
        run_configured_cluster(2, configure, async |cluster| {
            prepare_volume(cluster).await;
            create_snapshot(cluster, "earlier").await;
            write_block(cluster, 3).await;
            create_snapshot(cluster, "last").await;
            let key = get_object_key(cluster.read_manifest("v0").await.root.page.unwrap().object);
            cluster.objects.invert_last_byte(&key);
            cluster.kill_node(0);
            let client = cluster.connect(1, "v0").await;
            let write_blocks = async {
                for index in 1..100 {
                    client.write(index * u64::from(BLOCK_BYTES), create_block(4)).await.unwrap();
                }
            };
            cluster.runtime.timeout(Duration::from_secs(60), write_blocks).await.unwrap_err();
            if is_page_lost {
                cluster.store.delete(&[key]).await.unwrap();
                force_restore(&cluster.nodes[1]).await.unwrap();
                return;
            }
            assert_eq!(force_restore(&cluster.nodes[1]).await, Err(ErrorCode::DataLoss));
            cluster.objects.invert_last_byte(&key);
            assert!(client.read(BLOCK_BYTES.into(), BLOCK_BYTES).await.unwrap() == create_block(4));
        });
    }
}

#[test]
fn forced_restore_keeps_the_writes_of_an_owner_whose_range_reads_are_wrong() {
    run_configured_cluster(2, disable_cache, async |cluster| {
        prepare_volume(cluster).await;
        create_snapshot(cluster, "earlier").await;
        write_block(cluster, 3).await;
        let key = get_object_key(cluster.read_manifest("v0").await.root.page.unwrap().object);
        cluster.objects.set_misread(Some(Misread { key, is_limited_to_parts: true }));
        cluster.kill_node(0);
        force_restore(&cluster.nodes[1]).await.unwrap();
        cluster.objects.set_misread(None);
        let backup = cluster.read_manifest("v0").await.snapshots.last().unwrap().name.clone();
        assert!(!backup.contains("incomplete"), "the restore discarded an intact write");
        expect_block(cluster, &format!("v0@{backup}"), 3).await;
        expect_block(cluster, "v0", 2).await;
    });
}

#[test]
fn recovery_keeps_an_intact_log_entry_whose_etag_is_no_digest() {
    run_cluster(2, async |cluster| {
        cluster.objects.enable_unique_etags();
        prepare_volume(cluster).await;
        write_block(cluster, 3).await;
        let prefix = get_log_entry_prefix(get_owner_log(cluster).await);
        let key = cluster.objects.list_objects(&prefix).pop().unwrap().key;
        cluster.objects.set_misread(Some(Misread { key, is_limited_to_parts: false }));
        cluster.delete_entry_copies().await;
        cluster.kill_node(0);
        let result = recover_volume(cluster, 1).await;
        assert!(result.is_err(), "the recovery discarded an intact log entry");
        cluster.objects.set_misread(None);
        expect_block(cluster, "v0", 3).await;
    });
}

#[test]
fn forced_restore_needs_proof_of_the_damage_of_an_entrys_copy() {
    for damage in [Damage::Missing, Damage::Corrupt] {
        run_configured_cluster(2, disable_cache, async |cluster| {
            prepare_volume(cluster).await;
            create_snapshot(cluster, "earlier").await;
            write_block(cluster, 3).await;
            let prefix = get_log_entry_prefix(get_owner_log(cluster).await);
            let key = cluster.objects.list_objects(&prefix).pop().unwrap().key;
            let misread = Misread { key: get_copy_key(&key), is_limited_to_parts: true };
            cluster.objects.set_misread(Some(misread));
            cluster.damage_object(key, damage).await;
            force_restore(&cluster.nodes[0]).await.unwrap();
            let backup = cluster.read_manifest("v0").await.snapshots.last().unwrap().name.clone();
            assert!(!backup.contains("incomplete"), "the restore discarded an intact copy");
            expect_block(cluster, &format!("v0@{backup}"), 3).await;
        });
    }
}

#[test]
fn store_without_digests_or_copy_object_recovers_from_a_corrupt_entry() {
    for has_copy in [true, false] {
        run_cluster(2, async |cluster| {
            cluster.objects.enable_unique_etags();
            cluster.objects.disable_copy_object();
            prepare_volume(cluster).await;
            write_block(cluster, 3).await;
            cluster.sleep(1.0).await;
            let prefix = get_log_entry_prefix(get_owner_log(cluster).await);
            let key = cluster.objects.list_objects(&prefix).pop().unwrap().key;
            cluster.kill_node(0);
            cluster.damage_object(key.clone(), Damage::Corrupt).await;
            if !has_copy {
                cluster.delete_entry_copies().await;
                // Nothing proves the damage, so only the operator can discard the entry.
                let error = recover_volume(cluster, 1).await.unwrap_err();
                assert!(error.message.contains(&key), "{error:?}");
                assert!(error.message.contains("delete it"), "{error:?}");
                cluster.damage_object(key, Damage::Missing).await;
                recover_volume(cluster, 2).await.unwrap();
            }
            expect_block(cluster, "v0", if has_copy { 3 } else { 2 }).await;
        });
    }
}
