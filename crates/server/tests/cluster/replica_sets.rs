//! The choice of replica sets, departures from them, and changes of a volume's class.

mod load;
mod placement;
mod slow_peers;

use std::time::Duration;

use futures::future::join_all;
use snapdisk_api::DurabilityClass::{self, Replicated, Store};
use snapdisk_api::{RequestId, ServerReplication, UpdateVolumeRequest};
use snapdisk_nbd::Client;
use snapdisk_server::{Server, ServerConfig};

use crate::harness::*;

const STORE_ROUND_TRIP: Duration = Duration::from_millis(50);

pub fn use_shared_domains<const DOMAIN_COUNT: usize>(config: &mut ServerConfig) {
    let index: usize = config.name.trim_start_matches("server-").parse().unwrap();
    config.cluster.failure_domain = Some(format!("domain-{}", index % DOMAIN_COUNT));
}

pub fn use_separate_domains(config: &mut ServerConfig) {
    config.cluster.failure_domain = Some(config.name.clone());
}

fn get_replication(cluster: &Cluster, index: usize) -> ServerReplication {
    cluster.nodes[index].server.get_statistics().replication
}

pub async fn set_durability(
    cluster: &Cluster,
    request_id: u64,
    name: &str,
    class: DurabilityClass,
) -> DurabilityClass {
    let (name, mut request) = (name.to_owned(), UpdateVolumeRequest::default());
    request.durability = Some(class);
    let call = async move |server: Server| {
        server.volumes.update_volume(RequestId(request_id), &name, request).await
    };
    cluster.nodes[1].call(call).await.unwrap().durability
}

async fn connect_replicated_volume(cluster: &Cluster, index: usize) -> Client {
    let manifest = cluster.create_volume(&format!("v{index}")).await;
    set_durability(cluster, 0, &manifest.name, Replicated).await;
    cluster.connect(index, &get_write_back_name(&manifest)).await
}

async fn wait_for_peers(cluster: &Cluster, index: usize) -> Vec<String> {
    cluster.wait_until(async || !get_replication(cluster, index).peers.is_empty()).await;
    get_replication(cluster, index).peers
}

async fn measure_commit(cluster: &Cluster, client: &Client) -> Duration {
    let start = cluster.runtime.now();
    client.write(0, create_block(1)).await.unwrap();
    client.flush().await.unwrap();
    cluster.runtime.now() - start
}

#[test]
fn connections_and_unflushed_writes_survive_changes_of_the_class() {
    run_configured_cluster(3, use_separate_domains, async |cluster| {
        let client = cluster.connect_new_volumes(0, 1).await.remove(0);
        let export_name = get_write_back_name(&cluster.read_manifest("v0").await);
        let mut loads = Vec::new();
        for (index, first_block) in [(0, 100), (2, 200)] {
            let client = cluster.connect(index, &export_name).await;
            loads.push(Load::start(&cluster.runtime, client, first_block));
        }
        for (request_id, class) in (10..).zip([Replicated, Store, Store, Replicated, Store]) {
            client.write(0, create_block(request_id)).await.unwrap();
            assert_eq!(set_durability(cluster, request_id, "v0", class).await, class);
            assert_eq!(client.read(0, BLOCK_BYTES).await.unwrap(), create_block(request_id));
            wait_for_peers(cluster, 0).await;
            let count_date_waits = || cluster.get_event_count("write_waited_for_date");
            let date_wait_count = count_date_waits();
            let mut latency = measure_commit(cluster, &client).await;
            // The first write of a replicated epoch can wait for one GET, which checks the clock.
            if class == Replicated && count_date_waits() > date_wait_count {
                assert!(latency < 2 * STORE_ROUND_TRIP, "the first commit took {latency:?}");
                latency = measure_commit(cluster, &client).await;
            }
            assert_eq!(latency < STORE_ROUND_TRIP, class == Replicated, "{class}: {latency:?}");
            assert_eq!(cluster.get_owner_name("v0").await.unwrap(), "server-0");
        }
        // A repetition of the first request has no effect.
        let durability = cluster.read_manifest("v0").await.settings.durability;
        assert_eq!(set_durability(cluster, 10, "v0", Replicated).await, Replicated);
        assert_eq!(cluster.read_manifest("v0").await.settings.durability, durability);
        assert_eq!(cluster.read_manifest("v0").await.epoch.0, 5);
        join_all(loads.into_iter().map(Load::finish)).await;
    });
}

/// Only a volume with several connections waits for the store's date.
#[test]
fn first_commit_of_a_sole_connection_after_a_change_to_replicated_skips_the_store() {
    run_configured_cluster(3, use_separate_domains, async |cluster| {
        let client = cluster.connect_new_volumes(0, 1).await.remove(0);
        for (request_id, class) in (10..).zip([Replicated, Store, Replicated]) {
            client.write(0, create_block(request_id)).await.unwrap();
            set_durability(cluster, request_id, "v0", class).await;
            assert_eq!(client.read(0, BLOCK_BYTES).await.unwrap(), create_block(request_id));
            wait_for_peers(cluster, 0).await;
            let latency = measure_commit(cluster, &client).await;
            assert_eq!(latency < STORE_ROUND_TRIP, class == Replicated, "{class}: {latency:?}");
        }
    });
}

#[test]
fn log_commits_through_the_store_until_a_third_failure_domain_joins() {
    let configure = |config: &mut ServerConfig| {
        let index: usize = config.name.trim_start_matches("server-").parse().unwrap();
        config.cluster.failure_domain = Some(format!("rack-{}", index / 2));
    };
    run_configured_cluster(4, configure, async |cluster| {
        let client = connect_replicated_volume(cluster, 0).await;
        cluster.sleep(10.0).await;
        assert!(get_replication(cluster, 0).peers.is_empty());
        assert!(measure_commit(cluster, &client).await >= STORE_ROUND_TRIP);
        let node = cluster.start_node(4).await;
        cluster.nodes.push(node);
        let mut peers = wait_for_peers(cluster, 0).await;
        peers.sort();
        assert!(peers[0] != "server-1" && peers[1] == "server-4", "{peers:?}");
        assert!(measure_commit(cluster, &client).await < STORE_ROUND_TRIP);
    });
}

#[test]
fn owner_drops_a_peer_before_its_drain_or_shutdown_returns() {
    run_configured_cluster(5, use_separate_domains, async |cluster| {
        let load = Load::start(&cluster.runtime, connect_replicated_volume(cluster, 0).await, 0);
        let drained = wait_for_peers(cluster, 0).await.remove(0);
        let name = drained.clone();
        let report = cluster.nodes[0].call(async move |server| server.drain_server(&name).await);
        assert_eq!(report.await.unwrap().remaining_replica_count, 0);
        let peers = get_replication(cluster, 0).peers;
        assert!(peers.len() == 2 && !peers.contains(&drained), "{peers:?}");

        let stopped = cluster.nodes.iter().find(|node| node.name == peers[0]).unwrap();
        let start = cluster.runtime.now();
        stopped.call(async |server| server.shut_down().await).await.unwrap();
        assert!(cluster.runtime.now() - start < Duration::from_secs(6));
        let peers = get_replication(cluster, 0).peers;
        assert!(peers.len() == 2 && !peers.contains(&drained) && !peers.contains(&stopped.name));
        let stall = load.finish().await.longest_stall;
        assert!(stall <= Duration::from_millis(150), "{stall:?}");
    });
}

#[test]
fn replica_load_is_even_and_spreads_to_new_servers() {
    run_configured_cluster(12, use_separate_domains, async |cluster| {
        let list_loads = |cluster: &Cluster| -> Vec<_> {
            let indexes = 0..cluster.nodes.len();
            indexes.map(|index| get_replication(cluster, index).peer_replica_count).collect()
        };
        let mut clients =
            join_all((0..12).map(|index| connect_replicated_volume(cluster, index))).await;
        cluster.sleep(3.0).await;
        assert_eq!(list_loads(cluster), [2; 12]);
        for index in 12..20 {
            let node = cluster.start_node(index).await;
            cluster.nodes.push(node);
            clients.push(connect_replicated_volume(cluster, index).await);
        }
        cluster.sleep(5.0).await;
        assert_eq!(list_loads(cluster), [2; 20]);
    });
}
