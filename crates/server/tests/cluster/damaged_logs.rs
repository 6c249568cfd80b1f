//! Corrupt or lost log entries, log states, spills and member entries.

mod last_entries;
mod replaced_owner;
mod wrong_bodies;

use snapdisk_api::{ApiError, ErrorCode, RequestId};
use snapdisk_format::keys::{
    ENTRY_COPIES_PREFIX, get_log_entry_prefix, get_log_state_key, get_object_key,
};
use snapdisk_format::log::SEAL_LENGTH;
use snapdisk_format::{LogId, ObjectId};
use snapdisk_server::Server;
use snapdisk_store::{PutCondition, StoreBackend};

use crate::damaged_manifests::Damage;
use crate::damaged_restore::{
    create_snapshot, delete_root_page, disable_cache, expect_block, force_detach, prepare_volume,
    write_block, write_through_crashing_gateway,
};
use crate::harness::*;

impl Cluster {
    /// Makes damage to the existing entries permanent, since a takeover cannot restore them.
    pub async fn delete_entry_copies(&self) {
        let copies = self.objects.list_objects(ENTRY_COPIES_PREFIX).into_iter();
        let keys = copies.filter(|copy| copy.size_bytes != SEAL_LENGTH).map(|copy| copy.key);
        self.objects.delete(&Vec::from_iter(keys)).await.unwrap();
    }
}

async fn get_owner_log(cluster: &Cluster) -> LogId {
    cluster.read_manifest("v0").await.owner.unwrap().log
}

async fn recover_volume(cluster: &Cluster, id: u64) -> Result<(), ApiError> {
    let call = async move |server: Server| {
        server.volumes.recover_damaged_volume(RequestId(id), "v0").await
    };
    cluster.nodes[1].call(call).await.map(drop)
}

/// Kills server 0 after it has logged two writes of another volume. Returns the key of the last entry,
/// which has no copy.
async fn crash_after_write_of_other_volume(cluster: &Cluster) -> String {
    cluster.create_volume("other").await;
    let client = cluster.connect(0, "other").await;
    for value in [8, 9] {
        client.write(0, create_block(value)).await.unwrap();
    }
    // A renewal records that the entry is committed.
    cluster.sleep(1.0).await;
    let prefix = get_log_entry_prefix(get_owner_log(cluster).await);
    cluster.kill_node(0);
    cluster.delete_entry_copies().await;
    cluster.objects.list_objects(&prefix).pop().unwrap().key
}

/// Also loses the next entry, which has its summary, so that it may have had writes of any volume.
pub async fn lose_log_entry_of_other_volume(cluster: &Cluster) {
    let prefix = get_log_entry_prefix(get_owner_log(cluster).await);
    cluster.damage_object(crash_after_write_of_other_volume(cluster).await, Damage::Missing).await;
    let key = cluster.objects.list_objects(&prefix).pop().unwrap().key;
    cluster.damage_object(key, Damage::Missing).await;
}

#[test]
fn recovery_keeps_the_writes_that_a_lost_entry_did_not_hold() {
    for is_detached_first in [false, true] {
        run_cluster(2, async |cluster| {
            prepare_volume(cluster).await;
            write_through_crashing_gateway(cluster, 3).await;
            let error = recover_volume(cluster, 1).await.unwrap_err();
            assert_eq!(error.code, ErrorCode::FailedPrecondition);
            let before = cluster.read_manifest("v0").await;
            lose_log_entry_of_other_volume(cluster).await;

            // A request that was refused never has an effect.
            recover_volume(cluster, 1).await.unwrap_err();
            if is_detached_first {
                force_detach(cluster).await;
            }
            let error = cluster.open_export(1, "v0").await.map(drop).unwrap_err();
            assert!(error.to_string().contains("volume recover"), "{error}");
            for _ in 0..2 {
                recover_volume(cluster, 2).await.unwrap();
            }
            let after = cluster.read_manifest("v0").await;
            assert!(after.attachment.is_none() && after.gateway_token != before.gateway_token);
            expect_block(cluster, "v0", 3).await;
        });
    }
}

#[test]
fn entry_that_is_lost_after_a_takeover_affects_only_its_own_volumes() {
    run_configured_cluster(
        2,
        |config| config.engine.checkpoint_interval *= 100,
        async |cluster| {
            prepare_volume(cluster).await;
            write_block(cluster, 3).await;
            let key = crash_after_write_of_other_volume(cluster).await;
            expect_block(cluster, "v0", 3).await;
            cluster.kill_node(1);
            cluster.damage_object(key, Damage::Missing).await;
            cluster.nodes[1] = cluster.start_node(1).await;
            expect_block(cluster, "v0", 3).await;
            assert!(cluster.open_export(1, "other").await.is_err());
        },
    );
}

#[test]
fn volume_survives_the_loss_of_its_owners_log_state() {
    for damage in [Damage::Corrupt, Damage::Missing] {
        run_cluster(3, async |cluster| {
            let client = cluster.connect_new_volumes(0, 1).await.remove(0);
            let load = Load::start(&cluster.runtime, client, 0);
            cluster.damage_object(get_log_state_key(get_owner_log(cluster).await), damage).await;
            cluster.sleep(10.0).await;
            load.finish().await;
            write_block(cluster, 3).await;
            cluster.kill_node(0);
            expect_block(cluster, "v0", 3).await;
        });
    }
}

#[test]
fn dead_owners_log_state_is_rebuilt_and_its_volume_needs_a_recovery() {
    for (damage, are_entries_lost) in [(Damage::Corrupt, false), (Damage::Missing, true)] {
        run_cluster(2, async |cluster| {
            prepare_volume(cluster).await;
            cluster.sleep(30.0).await;
            write_block(cluster, 3).await;
            let log = get_owner_log(cluster).await;
            cluster.kill_node(0);
            cluster.damage_object(get_log_state_key(log), damage).await;
            if are_entries_lost {
                cluster.delete_entry_copies().await;
                for entry in cluster.objects.list_objects(&get_log_entry_prefix(log)) {
                    cluster.damage_object(entry.key, Damage::Missing).await;
                }
            }
            cluster.nodes[0] = cluster.start_node(0).await;
            cluster.sleep(70.0).await;
            assert!(cluster.open_export(1, "v0").await.is_err());
            assert!(cluster.list_problems().await[0].message.contains(&get_log_state_key(log)));

            recover_volume(cluster, 1).await.unwrap();
            expect_block(cluster, "v0", if are_entries_lost { 2 } else { 3 }).await;
            let member_prefix = format!("cluster/members/{log}");
            cluster
                .wait_until(async || cluster.objects.list_objects(&member_prefix).is_empty())
                .await;
            assert_eq!(cluster.list_problems().await, []);
        });
    }
}

#[test]
fn rebuilt_log_without_a_monitor_is_closed_after_the_request_times_out() {
    // The next listing must precede the expiry of the lease, whatever the phase of its timer.
    let configure = |config: &mut snapdisk_server::ServerConfig| {
        config.cluster.member_refresh_interval = std::time::Duration::from_millis(200);
        // A scan would close the log too.
        config.maintenance.scan_interval = std::time::Duration::from_secs(24 * 3600);
    };
    run_configured_cluster(2, configure, async |cluster| {
        prepare_volume(cluster).await;
        write_block(cluster, 3).await;
        let log = get_owner_log(cluster).await;
        // An exit would make the monitor read the log state at once.
        cluster.nodes[0].process.pause();
        let entry = cluster.objects.list_objects(&format!("cluster/members/{log}")).remove(0);
        cluster.damage_object(entry.key, Damage::Missing).await;
        // The monitor is cancelled at the next listing of the members, and never sees the damage.
        cluster.sleep(0.5).await;
        cluster.damage_object(get_log_state_key(log), Damage::Missing).await;
        cluster.sleep(30.0).await;
        cluster.kill_node(0);
        assert_eq!(recover_volume(cluster, 1).await.unwrap_err().code, ErrorCode::Unavailable);
        cluster.sleep(10.0).await;
        recover_volume(cluster, 1).await.unwrap();
        expect_block(cluster, "v0", 3).await;
    });
}

/// A spill can be committed between the checks of the volume and of the log, so both must report it.
#[test]
fn check_of_a_log_names_a_volume_whose_spill_needs_its_lost_entry() {
    run_configured_cluster(2, disable_cache, async |cluster| {
        prepare_volume(cluster).await;
        cluster.sleep(40.0).await;
        write_block(cluster, 3).await;
        let prefix = get_log_entry_prefix(get_owner_log(cluster).await);
        let key = cluster.objects.list_objects(&prefix).pop().unwrap().key;
        cluster.sleep(1.0).await;
        cluster.kill_node(0);
        cluster.delete_entry_copies().await;
        let client = cluster.connect(1, "v0").await;
        cluster.damage_object(key, Damage::Missing).await;
        client.write(4096, create_block(4)).await.unwrap();
        cluster.nodes[0] = cluster.start_node(0).await;
        cluster.sleep(40.0).await;
        assert!(cluster.read_manifest("v0").await.spill.is_some());
        let problems = cluster.list_problems().await;
        assert_eq!(Vec::from_iter(problems.iter().map(|problem| &problem.volume)), ["v0", "v0"]);
    });
}

#[test]
fn recovery_from_a_lost_spill_returns_to_the_last_checkpoint() {
    run_configured_cluster(2, disable_cache, async |cluster| {
        prepare_volume(cluster).await;
        let page_key = get_object_key(cluster.read_manifest("v0").await.root.page.unwrap().object);
        let page_bytes = cluster.objects.get(&page_key, None).await.unwrap().bytes;
        delete_root_page(cluster).await;
        write_block(cluster, 3).await;
        cluster.sleep(40.0).await;
        write_block(cluster, 4).await;
        cluster.kill_node(0);
        let spill = ObjectId::Segment(cluster.read_manifest("v0").await.spill.unwrap());
        cluster.damage_object(get_object_key(spill), Damage::Missing).await;
        cluster.objects.put(&page_key, page_bytes, PutCondition::Always).await.unwrap();

        assert!(cluster.open_export(1, "v0").await.is_err());
        recover_volume(cluster, 1).await.unwrap();
        expect_block(cluster, "v0", 2).await;
        cluster.nodes[0] = cluster.start_node(0).await;
        create_snapshot(cluster, "recovered").await;
        assert_eq!(cluster.list_problems().await, []);
    });
}

#[test]
fn server_replaces_its_lost_member_entry() {
    run_cluster(2, async |cluster| {
        let members = cluster.objects.list_objects("cluster/members/");
        cluster.damage_object(members[0].key.clone(), Damage::Missing).await;
        cluster.sleep(10.0).await;
        assert_eq!(cluster.objects.list_objects("cluster/members/"), members);
    });
}

/// Without the record of its peer set, only `owner-process` identifies the process of the log's owner.
#[test]
fn restarted_owner_needs_no_declaration_after_the_loss_of_its_state_before_its_first_set() {
    run_cluster(2, async |cluster| {
        prepare_volume(cluster).await;
        write_block(cluster, 3).await;
        let log = get_owner_log(cluster).await;
        cluster.kill_node(0);
        cluster.damage_object(get_log_state_key(log), Damage::Corrupt).await;
        // As if the owner had crashed before it stored the record.
        cluster.damage_object(snapdisk_format::keys::get_peer_set_key(log), Damage::Missing).await;
        cluster.nodes[0] = cluster.start_node(0).await;
        cluster.sleep(70.0).await;
        recover_volume(cluster, 1).await.unwrap();
        expect_block(cluster, "v0", 3).await;
    });
}

/// A paused owner may still have peers, and no other process can prove its exit.
#[test]
fn paused_owner_without_a_record_of_its_set_blocks_the_recovery_until_it_is_restarted() {
    run_cluster(2, async |cluster| {
        prepare_volume(cluster).await;
        write_block(cluster, 3).await;
        let log = get_owner_log(cluster).await;
        cluster.nodes[0].process.pause();
        cluster.sleep(0.2).await;
        cluster.damage_object(get_log_state_key(log), Damage::Corrupt).await;
        cluster.damage_object(snapdisk_format::keys::get_peer_set_key(log), Damage::Missing).await;
        cluster.sleep(70.0).await;
        let error = recover_volume(cluster, 1).await.unwrap_err();
        assert!(error.message.contains("declare-lost"), "{error}");

        cluster.kill_node(0);
        cluster.nodes[0] = cluster.start_node(0).await;
        cluster.sleep(10.0).await;
        recover_volume(cluster, 2).await.unwrap();
        expect_block(cluster, "v0", 3).await;
    });
}
