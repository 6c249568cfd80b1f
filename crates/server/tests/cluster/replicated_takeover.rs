//! Takeovers of `replicated` volumes whose last commits are only on replica disks.

mod damaged_state;
mod first_version;
mod last_replica;

use std::time::Duration;

use snapdisk_api::{
    CheckRequest, ClusterStatus, CreateVolumeRequest, DurabilityClass, ErrorCode, RequestId,
};
use snapdisk_attach::{GatewayConfig, NbdGateway};
use snapdisk_clock::ClockMonitor;
use snapdisk_emulator::FaultConfig;
use snapdisk_format::keys;
use snapdisk_format::manifest::Manifest;
use snapdisk_log::takeover::read_log_state;
use snapdisk_nbd::Client;
use snapdisk_replica::{ReplicaClient, ReplicaEnvironment};
use snapdisk_server::{Server, ServerConfig};

use crate::harness::*;

const VOLUME: &str = "database";

fn use_separate_domains(config: &mut ServerConfig) {
    config.cluster.failure_domain = Some(config.name.clone());
}

/// Creates a volume on server `index`, and waits until its log has a replica set.
pub async fn connect_replicated_volume(
    cluster: &Cluster,
    index: usize,
    name: &str,
    size_bytes: u64,
) -> Client {
    let durability = Some(DurabilityClass::Replicated);
    let request =
        CreateVolumeRequest { name: name.into(), size_bytes, durability, ..Default::default() };
    let id = RequestId(cluster.runtime.random_u64());
    let create = async move |server: Server| server.volumes.create_volume(id, request).await;
    cluster.nodes[index].call(create).await.unwrap();
    let client =
        cluster.connect(index, &get_write_back_name(&cluster.read_manifest(name).await)).await;
    let log = cluster.read_manifest(name).await.get_owner_log().unwrap();
    let read_state = async || read_log_state(&cluster.store, log).await.unwrap();
    cluster.wait_until(async || !read_state().await.get_replica_members().is_empty()).await;
    cluster.sleep(1.0).await;
    client
}

/// On server 0, commits the value 1 to the store, and then the value 2 only to the replicas.
async fn commit_to_replicas(cluster: &Cluster) -> Manifest {
    let client = connect_replicated_volume(cluster, 0, VOLUME, VOLUME_BYTES).await;
    client.write(0, create_block(1)).await.unwrap();
    client.flush().await.unwrap();
    cluster.sleep(1.0).await;
    cluster.nodes[0]
        .set_store_faults(FaultConfig { is_unavailable: true, ..FaultConfig::default() });
    client.write(0, create_block(2)).await.unwrap();
    client.flush().await.unwrap();
    cluster.read_manifest(VOLUME).await
}

/// Waits for the takeover that follows `previous`, and then reads the first block.
async fn expect_value(cluster: &Cluster, index: usize, previous: &Manifest, value: u64) {
    wait_for_takeover(cluster, previous).await;
    let export_name = get_write_back_name(&cluster.read_manifest(VOLUME).await);
    let client = cluster.connect(index, &export_name).await;
    assert!(client.read(0, BLOCK_BYTES).await.unwrap() == create_block(value));
}

async fn wait_for_takeover(cluster: &Cluster, previous: &Manifest) -> Duration {
    let start = cluster.runtime.now();
    cluster
        .wait_until(async || cluster.read_manifest(&previous.name).await.epoch > previous.epoch)
        .await;
    cluster.runtime.now() - start
}

async fn get_status(cluster: &Cluster, index: usize) -> ClusterStatus {
    cluster.nodes[index].call(async |server| server.get_status().await).await.unwrap()
}

async fn expect_awaited_servers(
    cluster: &Cluster,
    index: usize,
    manifest: &Manifest,
    names: &[&str],
) {
    cluster.sleep(20.0).await;
    assert_eq!(cluster.read_manifest(VOLUME).await.epoch, manifest.epoch);
    let [log] = get_status(cluster, index).await.waiting_logs.try_into().unwrap();
    assert_eq!((log.owner.as_str(), log.volume_count), ("server-0", 1));
    assert_eq!(log.awaited_servers, names);
}

async fn declare_lost(
    cluster: &Cluster,
    index: usize,
    name: &'static str,
) -> Result<u64, ErrorCode> {
    let declare = async move |server: Server| server.declare_server_lost(name).await;
    cluster.nodes[index]
        .call(declare)
        .await
        .map(|report| report.log_count)
        .map_err(|error| error.code)
}

#[test]
fn commit_survives_its_owner_and_both_logs_are_reclaimed() {
    run_configured_cluster(3, use_separate_domains, async |cluster| {
        let _clients = cluster.connect_new_volumes(0, 1).await;
        let manifest = commit_to_replicas(cluster).await;
        let store_manifest = cluster.read_manifest("v0").await;
        cluster.kill_node(0);
        let durations = futures::join!(
            wait_for_takeover(cluster, &store_manifest),
            wait_for_takeover(cluster, &manifest)
        );
        println!("takeover of a store and a replicated volume: {durations:?}");
        assert!(durations.1 < Duration::from_secs(3));
        expect_value(cluster, 1, &manifest, 2).await;
        let request = CheckRequest { volume: None, verify_data: true };
        let check = async |server: Server| server.jobs.run_check(request, &|_| ()).await;
        assert_eq!(cluster.nodes[1].call(check).await.unwrap().problems, []);

        cluster.wait_until(async || get_status(cluster, 1).await.servers.len() == 2).await;
        let prefix = keys::get_log_entry_prefix(manifest.get_owner_log().unwrap());
        assert_eq!(cluster.objects.list_objects(&prefix).len(), 1, "only the seal remains");
        cluster.move_volume(VOLUME, 1, 1).await;
        cluster.move_volume(VOLUME, 1, 2).await;
        expect_value(cluster, 2, &manifest, 2).await;
    });
}

#[test]
fn commit_survives_the_loss_of_an_entry_that_nothing_proves() {
    run_configured_cluster(3, use_separate_domains, async |cluster| {
        let client = connect_replicated_volume(cluster, 0, VOLUME, VOLUME_BYTES).await;
        let manifest = cluster.read_manifest(VOLUME).await;
        let log = manifest.get_owner_log().unwrap();
        let key_substring = keys::get_log_state_key(log);
        let faults = FaultConfig { key_substring, is_unavailable: true, ..FaultConfig::default() };
        cluster.nodes[0].set_store_faults(faults);
        client.write(0, create_block(1)).await.unwrap();
        client.flush().await.unwrap();
        cluster.sleep(1.0).await;
        cluster.kill_node(0);
        cluster.delete_entry_copies().await;
        let entry = cluster.objects.list_objects(&keys::get_log_entry_prefix(log)).remove(0);
        cluster.damage_object(entry.key, crate::damaged_manifests::Damage::Missing).await;
        expect_value(cluster, 1, &manifest, 1).await;
    });
}

#[test]
fn replicas_keep_a_commit_until_the_log_state_proves_its_entry() {
    run_configured_cluster(3, use_separate_domains, async |cluster| {
        let client = connect_replicated_volume(cluster, 0, VOLUME, VOLUME_BYTES).await;
        let other_client = connect_replicated_volume(cluster, 0, "other", VOLUME_BYTES).await;
        let manifest = cluster.read_manifest(VOLUME).await;
        let log = manifest.get_owner_log().unwrap();
        let key_substring = keys::get_log_state_key(log);
        let faults = FaultConfig { key_substring, is_unavailable: true, ..FaultConfig::default() };
        cluster.nodes[0].set_store_faults(faults);
        for client in [client, other_client] {
            client.write(0, create_block(1)).await.unwrap();
            client.flush().await.unwrap();
            cluster.sleep(1.0).await;
        }
        cluster.kill_node(0);
        cluster.delete_entry_copies().await;
        let entries = cluster.objects.list_objects(&keys::get_log_entry_prefix(log)).into_iter();
        cluster.store.delete(&Vec::from_iter(entries.map(|entry| entry.key))).await.unwrap();
        expect_value(cluster, 1, &manifest, 1).await;
    });
}

#[test]
fn log_state_proves_each_entry_within_a_renewal_interval() {
    run_configured_cluster(3, use_separate_domains, async |cluster| {
        let client = connect_replicated_volume(cluster, 0, VOLUME, VOLUME_BYTES).await;
        let log = cluster.read_manifest(VOLUME).await.get_owner_log().unwrap();
        for entry_count in 1..=10 {
            client.write(0, create_block(entry_count)).await.unwrap();
            client.flush().await.unwrap();
            // The entry's delay and the interval of 0.5 s, with a round trip for each of three requests.
            cluster.sleep(0.25 + 0.5 + 0.2).await;
            let state = read_log_state(&cluster.store, log).await.unwrap();
            assert_eq!(state.stored_end.0, entry_count);
        }
    });
}

#[test]
fn commit_survives_an_owner_that_is_cut_off_from_the_store() {
    run_configured_cluster(3, use_separate_domains, async |cluster| {
        let manifest = commit_to_replicas(cluster).await;
        expect_value(cluster, 1, &manifest, 2).await;
    });
}

#[test]
fn unreachable_owner_of_only_replicated_volumes_is_evicted() {
    run_configured_cluster(4, use_separate_domains, async |cluster| {
        let manifest = commit_to_replicas(cluster).await;
        cluster.nodes[0].set_store_faults(FaultConfig::default());
        (1..4).for_each(|index| cluster.set_link_blocked(0, index, true));
        cluster.wait_until(async || cluster.get_event_count("server_evicted") > 0).await;
        cluster.kill_node(0);
        expect_value(cluster, 1, &manifest, 2).await;
    });
}

#[test]
fn only_replicated_volumes_wait_for_the_last_restarted_member() {
    run_configured_cluster(3, use_separate_domains, async |cluster| {
        let _clients = cluster.connect_new_volumes(0, 1).await;
        let manifest = commit_to_replicas(cluster).await;
        (0..3).for_each(|index| cluster.kill_node(index));
        let store_manifest = cluster.read_manifest("v0").await;
        for index in 0..2 {
            cluster.nodes[index] = cluster.start_node(index).await;
        }
        wait_for_takeover(cluster, &store_manifest).await;
        expect_awaited_servers(cluster, 1, &manifest, &["server-2"]).await;
        assert!(cluster.get_event_count("replica_awaited") > 0);
        cluster.nodes[2] = cluster.start_node(2).await;
        expect_value(cluster, 1, &manifest, 2).await;
        assert_eq!(get_status(cluster, 1).await.waiting_logs, []);
    });
}

#[test]
fn awaited_owner_is_declared_lost_after_the_loss_of_its_member_entry() {
    run_configured_cluster(3, use_separate_domains, async |cluster| {
        let manifest = commit_to_replicas(cluster).await;
        (0..3).for_each(|index| cluster.kill_node(index));
        let prefix = format!("cluster/members/{}", manifest.owner.as_ref().unwrap().log);
        let entry = cluster.objects.list_objects(&prefix).remove(0);
        cluster.damage_object(entry.key, crate::damaged_manifests::Damage::Missing).await;
        for index in 1..3 {
            cluster.nodes[index] = cluster.start_node(index).await;
        }
        // Without the entry, only a client starts the takeover.
        let open = cluster.runtime.timeout(Duration::from_secs(20), cluster.open_export(1, VOLUME));
        assert!(!matches!(open.await, Ok(Ok(_))));
        expect_awaited_servers(cluster, 1, &manifest, &["server-0"]).await;
        assert_eq!(declare_lost(cluster, 1, "server-0").await, Ok(1));
        expect_value(cluster, 1, &manifest, 2).await;
    });
}

#[test]
fn commit_survives_the_loss_of_two_machines() {
    run_configured_cluster(3, use_separate_domains, async |cluster| {
        let manifest = commit_to_replicas(cluster).await;
        (0..3).for_each(|index| cluster.kill_node(index));
        cluster.nodes[1] = cluster.start_node(1).await;
        expect_awaited_servers(cluster, 1, &manifest, &["server-0", "server-2"]).await;
        assert_eq!(declare_lost(cluster, 1, "server-1").await, Err(ErrorCode::FailedPrecondition));
        assert_eq!(declare_lost(cluster, 1, "server-0").await, Ok(1));
        expect_awaited_servers(cluster, 1, &manifest, &["server-2"]).await;
        assert_eq!(declare_lost(cluster, 1, "server-2").await, Ok(1));
        expect_value(cluster, 1, &manifest, 2).await;
        assert_eq!(cluster.read_manifest(VOLUME).await.gateway_token, manifest.gateway_token);
    });
}

#[test]
fn loss_of_all_machines_ends_the_attachment() {
    run_configured_cluster(3, use_separate_domains, async |cluster| {
        connect_replicated_volume(cluster, 0, VOLUME, VOLUME_BYTES).await.disconnect().await;
        cluster.sleep(1.0).await;
        let config = GatewayConfig::new(VOLUME, vec!["server-0".to_owned()], "gateway");
        let network = cluster.network.get_host_network("gateway");
        let _gateway = NbdGateway::attach(cluster.runtime.clone(), network, config).await.unwrap();
        (0..3).for_each(|index| cluster.kill_node(index));
        let manifest = cluster.read_manifest(VOLUME).await;
        assert!(manifest.attachment.is_some());
        let node = cluster.start_node(3).await;
        cluster.nodes.push(node);
        let names = ["server-0", "server-1", "server-2"];
        expect_awaited_servers(cluster, 3, &manifest, &names).await;
        for name in names {
            assert_eq!(declare_lost(cluster, 3, name).await, Ok(1));
        }
        wait_for_takeover(cluster, &manifest).await;
        let next = cluster.read_manifest(VOLUME).await;
        assert_eq!(next.attachment, None);
        assert!(next.token != manifest.token && next.gateway_token != manifest.gateway_token);
    });
}

#[test]
fn missing_state_of_a_replicated_log_is_reported_as_data_loss() {
    run_configured_cluster(3, use_separate_domains, async |cluster| {
        let manifest = commit_to_replicas(cluster).await;
        cluster.kill_node(0);
        let key = keys::get_log_state_key(manifest.get_owner_log().unwrap());
        cluster.store.delete(&[key]).await.unwrap();
        let recover = async |server: Server| {
            server.volumes.recover_damaged_volume(RequestId(1), VOLUME).await
        };
        // The recovery is refused unless the acquisition has failed with `DataLoss`.
        while let Err(error) = cluster.nodes[1].call(recover).await {
            assert_eq!(error.code, ErrorCode::Unavailable, "{error}");
        }
        expect_value(cluster, 1, &manifest, 2).await;
        assert_ne!(cluster.read_manifest(VOLUME).await.gateway_token, manifest.gateway_token);
    });
}

/// A takeover needs the seal of only one member, and the peers of this owner keep granting its lease.
#[test]
fn owner_whose_own_replica_is_sealed_answers_no_read() {
    run_configured_cluster(3, use_separate_domains, async |cluster| {
        let client = connect_replicated_volume(cluster, 0, VOLUME, VOLUME_BYTES).await;
        let log = cluster.read_manifest(VOLUME).await.get_owner_log().unwrap();
        let state = read_log_state(&cluster.store, log).await.unwrap();
        cluster.nodes[0]
            .set_store_faults(FaultConfig { is_unavailable: true, ..FaultConfig::default() });
        client.read(0, BLOCK_BYTES).await.unwrap();
        let sealer = ReplicaClient::start(ReplicaEnvironment {
            runtime: cluster.runtime.clone(),
            store: cluster.store.clone(),
            clock_monitor: ClockMonitor::new(cluster.runtime.clone(), 1),
            network: cluster.network.get_host_network("sealer"),
            name: "sealer".into(),
            address: "sealer".into(),
            file: None,
        });
        let [owner, peer, ..] = state.get_replica_members() else { panic!("{state:?}") };
        sealer.seal_replica(peer.server.log, &owner.server, owner.replica).await.unwrap().unwrap();
        assert!(
            !cluster.nodes[0].server.get_statistics().engine.has_lease,
            "the seal has left the lease"
        );
        let read = cluster.runtime.timeout(Duration::from_secs(1), client.read(0, BLOCK_BYTES));
        assert!(!matches!(read.await, Ok(Ok(_))), "the owner has answered a read after its seal");
    });
}
