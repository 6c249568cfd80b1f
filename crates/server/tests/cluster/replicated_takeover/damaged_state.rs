//! Corrupt or lost states of replicated logs.

use std::time::Duration;

use snapdisk_api::{ErrorCode, GcRequest, RequestId, RestoreVolumeRequest};
use snapdisk_emulator::FaultConfig;
use snapdisk_format::LogId;
use snapdisk_format::keys::{get_log_state_key, get_manifest_key, get_replica_set_key};
use snapdisk_format::log::{LogPhase, LogState};
use snapdisk_log::takeover::{close_log, read_log_state};
use snapdisk_nbd::Client;
use snapdisk_records::swap_record;
use snapdisk_server::{Server, ServerConfig};

use super::{connect_replicated_volume, declare_lost, get_status};
use crate::damaged_manifests::Damage;
use crate::damaged_restore::create_snapshot;
use crate::harness::*;

const VOLUME: &str = "v0";

/// Without checkpoints, the volume keeps depending on its logs.
fn configure_server(config: &mut ServerConfig) {
    config.cluster.failure_domain = Some(config.name.clone());
    config.engine.checkpoint_interval *= 100;
}

/// Returns the members of the set of server 0, and the fourth server.
fn partition_servers(cluster: &Cluster) -> (Vec<usize>, usize) {
    let peers = cluster.nodes[0].server.get_statistics().replication.peers;
    let (members, others): (Vec<_>, _) =
        (0..4).partition(|&index| index == 0 || peers.contains(&cluster.nodes[index].name));
    (members, others[0])
}

fn cut_off_store(cluster: &Cluster, indexes: &[usize]) {
    let faults = FaultConfig { is_unavailable: true, ..FaultConfig::default() };
    indexes.iter().for_each(|&index| cluster.nodes[index].set_store_faults(faults.clone()));
}

async fn commit_value(client: &Client, value: u64) {
    client.write(0, create_block(value)).await.unwrap();
    client.flush().await.unwrap();
}

async fn damage_replicated_state(cluster: &Cluster, damage: Damage) {
    let log = cluster.read_manifest(VOLUME).await.get_owner_log().unwrap();
    cluster.damage_object(get_log_state_key(log), damage).await;
}

async fn damage_set_record(cluster: &Cluster, damage: Damage) {
    let log = cluster.read_manifest(VOLUME).await.get_owner_log().unwrap();
    cluster.damage_object(get_replica_set_key(log), damage).await;
}

async fn recover_volume(cluster: &Cluster, index: usize) {
    let recover =
        async |server: Server| server.volumes.recover_damaged_volume(RequestId(1), VOLUME).await;
    while let Err(error) = cluster.nodes[index].call(recover).await {
        assert_eq!(error.code, ErrorCode::Unavailable, "{error}");
    }
}

async fn expect_blocked_recovery(cluster: &Cluster, index: usize) {
    let recovery = recover_volume(cluster, index);
    assert!(cluster.runtime.timeout(Duration::from_secs(300), recovery).await.is_err());
    assert_eq!(get_status(cluster, index).await.waiting_logs[0].awaited_servers, ["server-0"]);
}

async fn expect_value(cluster: &Cluster, index: usize, value: u64) {
    let export_name = get_write_back_name(&cluster.read_manifest(VOLUME).await);
    let client = cluster.connect(index, &export_name).await;
    assert!(client.read(0, BLOCK_BYTES).await.unwrap() == create_block(value));
}

async fn expect_no_reply(cluster: &Cluster, client: &Client) {
    let read = cluster.runtime.timeout(Duration::from_secs(2), client.read(0, BLOCK_BYTES));
    assert!(!matches!(read.await, Ok(Ok(_))), "the replaced owner has replied");
}

#[test]
fn recovery_or_restore_fences_a_set_that_is_cut_off_from_the_store() {
    for (damage, is_restored) in [(Damage::Corrupt, false), (Damage::Missing, true)] {
        run_configured_cluster(4, configure_server, async |cluster| {
            let client = connect_replicated_volume(cluster, 0, VOLUME, VOLUME_BYTES).await;
            commit_value(&client, 1).await;
            create_snapshot(cluster, "earlier").await;
            let (members, taker) = partition_servers(cluster);
            cut_off_store(cluster, &members);
            cluster.set_link_blocked(0, taker, true);
            cluster.sleep(0.1).await;
            damage_replicated_state(cluster, damage).await;
            commit_value(&client, 2).await;
            if is_restored {
                cluster.sleep(90.0).await;
                let request = RestoreVolumeRequest { snapshot: "earlier".into(), force: true };
                let restore = async |server: Server| {
                    server.volumes.restore_volume(RequestId(2), VOLUME, request).await
                };
                cluster.nodes[taker].call(restore).await.unwrap();
            } else {
                recover_volume(cluster, taker).await;
            }
            expect_no_reply(cluster, &client).await;
            expect_value(cluster, taker, if is_restored { 1 } else { 2 }).await;
        });
    }
}

#[test]
fn recovery_waits_while_no_member_is_reachable() {
    for damage in [Damage::Corrupt, Damage::Missing] {
        run_configured_cluster(4, configure_server, async |cluster| {
            let client = connect_replicated_volume(cluster, 0, VOLUME, VOLUME_BYTES).await;
            let (members, taker) = partition_servers(cluster);
            cut_off_store(cluster, &members);
            members.iter().for_each(|&member| cluster.set_link_blocked(member, taker, true));
            cluster.sleep(0.1).await;
            damage_replicated_state(cluster, damage).await;
            let timeout = Duration::from_secs(150);
            assert!(
                cluster.runtime.timeout(timeout, recover_volume(cluster, taker)).await.is_err()
            );
            let status = cluster.nodes[taker].call(async |server| server.get_status().await).await;
            assert_eq!(status.unwrap().waiting_logs[0].awaited_servers.len(), 3);
            commit_value(&client, 1).await;

            cluster.set_link_blocked(members[1], taker, false);
            recover_volume(cluster, taker).await;
            expect_no_reply(cluster, &client).await;
            expect_value(cluster, taker, 1).await;
        });
    }
}

/// Returns a client that the owner still serves, and the listener that swallows its peers' calls.
async fn hide_takeover_from_owner(
    cluster: &Cluster,
    is_set_record_lost: bool,
) -> (Client, impl Sized) {
    let client = connect_replicated_volume(cluster, 0, VOLUME, VOLUME_BYTES).await;
    commit_value(&client, 1).await;
    cluster.sleep(0.5).await;
    cut_off_store(cluster, &[0]);
    cluster.sleep(0.1).await;
    let owner = cluster.read_manifest(VOLUME).await.owner.unwrap();
    cluster.damage_object(get_log_state_key(owner.log), Damage::Corrupt).await;
    damage_replicated_state(cluster, Damage::Corrupt).await;
    if is_set_record_lost {
        damage_set_record(cluster, Damage::Missing).await;
    }
    // No report of the takeover reaches the owner, whose own connections continue.
    for peer in ["server-1", "server-2"] {
        cluster.network.set_redirect(peer, "server-0", Some("unresponsive".into()));
        cluster.network.reset_connections("server-0", peer);
    }
    let listener = cluster.network.listen("unresponsive", "unresponsive");
    cluster.sleep(5.0).await;
    client.read(0, BLOCK_BYTES).await.unwrap();
    (client, listener)
}

#[test]
fn peers_stop_their_grants_if_both_states_of_the_owner_are_damaged() {
    run_configured_cluster(3, configure_server, async |cluster| {
        let (client, _listener) = hide_takeover_from_owner(cluster, false).await;
        recover_volume(cluster, 1).await;
        expect_no_reply(cluster, &client).await;
        expect_value(cluster, 1, 1).await;
    });
}

#[test]
fn peers_stop_their_grants_if_an_owner_with_an_unknown_set_is_falsely_declared_lost() {
    run_configured_cluster(3, configure_server, async |cluster| {
        let (client, _listener) = hide_takeover_from_owner(cluster, true).await;
        // The declaration is wrong, so only the peers stop the owner.
        expect_blocked_recovery(cluster, 1).await;
        assert_eq!(declare_lost(cluster, 1, "server-0").await, Ok(1));
        recover_volume(cluster, 1).await;
        expect_no_reply(cluster, &client).await;
        expect_value(cluster, 1, 1).await;
    });
}

#[test]
fn tail_survives_the_loss_of_the_closed_state_that_selected_it() {
    run_configured_cluster(3, configure_server, async |cluster| {
        let client = connect_replicated_volume(cluster, 0, VOLUME, VOLUME_BYTES).await;
        let log = cluster.read_manifest(VOLUME).await.get_owner_log().unwrap();
        cut_off_store(cluster, &[0]);
        commit_value(&client, 1).await;
        cluster.kill_node(0);
        // The peers discard their replicas meanwhile.
        cluster.sleep(20.0).await;
        assert!(read_log_state(&cluster.store, log).await.unwrap().is_closed());
        cluster.damage_object(get_log_state_key(log), Damage::Missing).await;
        let owner = if cluster.get_owner_name(VOLUME).await.unwrap() == "server-1" { 1 } else { 2 };
        cluster.kill_node(owner);
        cluster.sleep(40.0).await;
        expect_value(cluster, 3 - owner, 1).await;
    });
}

#[test]
fn collection_closes_a_rebuilt_log_without_a_member_entry() {
    expect_collection_to_close_log(async |cluster, _| {
        damage_replicated_state(cluster, Damage::Missing).await;
    });
}

#[test]
fn collection_closes_a_revoked_log_without_a_member_entry() {
    expect_collection_to_close_log(async |cluster, log| {
        let Cluster { runtime, store, .. } = cluster;
        let state = read_log_state(store, log).await.unwrap();
        close_log(runtime, store, log, state, runtime.now()).await.unwrap();
        let log = log.get_replicated_log();
        let state = read_log_state(store, log).await.unwrap();
        let (phase, version) = (LogPhase::Revoked, state.version + 1);
        let revoked = LogState { phase, version, ..state.value };
        swap_record(store, &get_log_state_key(log), Some(&state.etag), revoked).await.unwrap();
    });
}

/// `change_states` gets the log of a dead owner whose member entry is lost.
fn expect_collection_to_close_log(change_states: impl AsyncFn(&Cluster, LogId)) {
    run_configured_cluster(3, configure_server, async |cluster| {
        commit_value(&connect_replicated_volume(cluster, 0, VOLUME, VOLUME_BYTES).await, 1).await;
        cluster.sleep(1.0).await;
        (0..3).for_each(|index| cluster.kill_node(index));
        let log = cluster.read_manifest(VOLUME).await.owner.unwrap().log;
        let entry = cluster.objects.list_objects(&format!("cluster/members/{log}")).remove(0);
        cluster.damage_object(entry.key, Damage::Missing).await;
        change_states(cluster, log).await;
        // No acquisition closes the log either.
        let manifest_key = get_manifest_key(cluster.read_manifest(VOLUME).await.id);
        cluster.damage_object(manifest_key, Damage::Missing).await;
        for index in 0..3 {
            cluster.nodes[index] = cluster.start_node(index).await;
        }
        let request = GcRequest { volume: None, dry_run: false };
        let collect = async |server: Server| server.jobs.run_gc(request, &|_| ()).await;
        cluster.nodes[1].call(collect).await.unwrap();
        assert!(
            read_log_state(&cluster.store, log.get_replicated_log()).await.unwrap().is_closed()
        );
    });
}

/// Commits the value 1 on a set that lacks the store. Returns its client, and the fourth server.
async fn damage_both_states(cluster: &Cluster, damage: Damage) -> (Client, usize) {
    let client = connect_replicated_volume(cluster, 0, VOLUME, VOLUME_BYTES).await;
    let (members, taker) = partition_servers(cluster);
    cut_off_store(cluster, &members);
    cluster.set_link_blocked(0, taker, true);
    cluster.sleep(0.1).await;
    let owner = cluster.read_manifest(VOLUME).await.owner.unwrap();
    cluster.damage_object(get_log_state_key(owner.log), damage).await;
    damage_replicated_state(cluster, damage).await;
    commit_value(&client, 1).await;
    (client, taker)
}

#[test]
fn recovery_fences_a_set_without_the_store_if_both_states_are_damaged() {
    for damage in [Damage::Corrupt, Damage::Missing] {
        run_configured_cluster(4, configure_server, async |cluster| {
            let (client, taker) = damage_both_states(cluster, damage).await;
            recover_volume(cluster, taker).await;
            expect_no_reply(cluster, &client).await;
            expect_value(cluster, taker, 1).await;
        });
    }
}

#[test]
fn recovery_waits_while_the_set_record_is_corrupt_too() {
    run_configured_cluster(4, configure_server, async |cluster| {
        let (client, taker) = damage_both_states(cluster, Damage::Corrupt).await;
        damage_set_record(cluster, Damage::Corrupt).await;
        let recovery = recover_volume(cluster, taker);
        assert!(cluster.runtime.timeout(Duration::from_secs(300), recovery).await.is_err());
        commit_value(&client, 2).await;
    });
}

#[test]
fn recovery_fences_a_set_without_the_store_if_its_set_record_is_lost_too() {
    run_configured_cluster(4, configure_server, async |cluster| {
        let (client, taker) = damage_both_states(cluster, Damage::Missing).await;
        damage_set_record(cluster, Damage::Missing).await;
        expect_blocked_recovery(cluster, taker).await;
        commit_value(&client, 2).await;

        cluster.set_link_blocked(0, taker, false);
        recover_volume(cluster, taker).await;
        expect_no_reply(cluster, &client).await;
    });
}

#[test]
fn dead_owner_with_an_unknown_set_is_restarted_or_declared_lost() {
    for is_restarted in [false, true] {
        run_configured_cluster(4, configure_server, async |cluster| {
            let (_client, taker) = damage_both_states(cluster, Damage::Missing).await;
            damage_set_record(cluster, Damage::Missing).await;
            cluster.kill_node(0);
            cluster.set_link_blocked(0, taker, false);
            expect_blocked_recovery(cluster, taker).await;
            if is_restarted {
                cluster.nodes[0] = cluster.start_node(0).await;
                return recover_volume(cluster, 0).await;
            }
            for _ in 0..2 {
                assert_eq!(declare_lost(cluster, taker, "server-0").await, Ok(1));
            }
            recover_volume(cluster, taker).await;
        });
    }
}

#[test]
fn duplicate_of_a_declaration_does_not_apply_to_a_later_unknown_set() {
    run_configured_cluster(4, configure_server, async |cluster| {
        let declare = async |server: Server| {
            let result = server.declare_server_lost_once(Some(RequestId(1)), "server-0").await;
            result.map(|report| report.log_count).map_err(|error| error.code)
        };
        assert_eq!(cluster.nodes[1].call(declare).await, Err(ErrorCode::FailedPrecondition));
        let (_client, taker) = damage_both_states(cluster, Damage::Missing).await;
        damage_set_record(cluster, Damage::Missing).await;
        cluster.kill_node(0);
        cluster.set_link_blocked(0, taker, false);
        expect_blocked_recovery(cluster, taker).await;
        assert_eq!(cluster.nodes[taker].call(declare).await, Err(ErrorCode::FailedPrecondition));
        expect_blocked_recovery(cluster, taker).await;
    });
}
