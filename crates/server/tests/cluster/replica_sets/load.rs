//! The distribution of replicas over servers that all own a `replicated` volume.

use std::time::Duration;

use futures::future::join_all;
use snapdisk_nbd::Client;

use super::{connect_replicated_volume, get_replication, use_separate_domains, use_shared_domains};
use crate::harness::*;

const CONVERGENCE_SECONDS: f64 = 7.0;

/// Adds servers within 1 s. Each server then gets a volume within 0.3 s, while member lists are stale.
async fn start_servers(cluster: &mut Cluster, server_count: usize) -> Vec<Client> {
    let runtime = cluster.runtime.clone();
    let sleep_randomly = |limit| runtime.sleep(Duration::from_millis(runtime.random_u64() % limit));
    let nodes = join_all((cluster.nodes.len()..server_count).map(async |index| {
        sleep_randomly(1000).await;
        cluster.start_node(index).await
    }));
    let nodes = nodes.await;
    cluster.nodes.extend(nodes);
    let clients = join_all((0..server_count).map(async |index| {
        sleep_randomly(300).await;
        connect_replicated_volume(cluster, index).await
    }));
    clients.await
}

fn list_change_counts(cluster: &Cluster) -> Vec<u64> {
    (0..cluster.nodes.len()).map(|index| get_replication(cluster, index).set_change_count).collect()
}

/// Returns each server's load after `seconds`, and requires that no set changes for 5 s afterwards.
async fn list_stable_loads(cluster: &Cluster, seconds: f64) -> Vec<u64> {
    let (mut change_counts, mut last_step) = (list_change_counts(cluster), 0);
    for step in 1..=(seconds * 10.0) as u64 {
        cluster.sleep(0.1).await;
        if std::mem::replace(&mut change_counts, list_change_counts(cluster)) != change_counts {
            last_step = step;
        }
    }
    let get_load = |index| get_replication(cluster, index).peer_replica_count;
    let loads: Vec<_> = (0..cluster.nodes.len()).map(get_load).collect();
    println!(
        "{} servers, {} uneven, last change after {} ms, {} sets in total",
        loads.len(),
        loads.iter().filter(|&&load| load != 2).count(),
        last_step * 100,
        change_counts.iter().sum::<u64>(),
    );
    cluster.sleep(5.0).await;
    assert_eq!(list_change_counts(cluster), change_counts);
    loads
}

async fn assert_even_load(cluster: &Cluster, seconds: f64) {
    assert_eq!(list_stable_loads(cluster, seconds).await, vec![2; cluster.nodes.len()]);
}

async fn check_start_and_failure(cluster: &mut Cluster, server_count: usize) {
    let _clients = start_servers(cluster, server_count).await;
    assert_even_load(cluster, CONVERGENCE_SECONDS).await;
    assert!(list_change_counts(cluster).iter().all(|&count| count <= 3));
    let index = server_count - 1;
    cluster.kill_node(index);
    cluster.nodes.pop();
    assert_even_load(cluster, CONVERGENCE_SECONDS).await;
    let node = cluster.start_node(index).await;
    cluster.nodes.push(node);
    cluster.move_volume(&format!("v{index}"), index, index).await;
    assert_even_load(cluster, CONVERGENCE_SECONDS).await;
}

#[test]
fn load_is_even_after_a_simultaneous_start_a_failure_and_a_restart() {
    run_configured_cluster(1, use_separate_domains, async |cluster| {
        check_start_and_failure(cluster, 8).await;
    });
}

#[test]
fn first_sets_of_new_servers_form_at_once() {
    run_configured_cluster(3, use_separate_domains, async |cluster| {
        for node in std::mem::take(&mut cluster.nodes) {
            node.call(async |server| server.shut_down().await).await.unwrap();
            node.process.crash();
            cluster.network.close_sockets(&node.name);
        }
        let _clients = start_servers(cluster, 3).await;
        assert_even_load(cluster, 0.3).await;
    });
}

#[test]
fn load_is_even_on_150_servers() {
    run_seed(0, 1, 0, use_separate_domains, async |cluster| {
        check_start_and_failure(cluster, 150).await;
    });
}

#[test]
fn load_is_even_after_a_rolling_restart() {
    run_configured_cluster(8, use_separate_domains, async |cluster| {
        let _clients = start_servers(cluster, 8).await;
        for index in 0..8 {
            cluster.nodes[index].call(async |server| server.shut_down().await).await.unwrap();
            cluster.kill_node(index);
            cluster.nodes[index] = cluster.start_node(index).await;
            cluster.move_volume(&format!("v{index}"), index, index).await;
        }
        assert_even_load(cluster, CONVERGENCE_SECONDS).await;
    });
}

#[test]
fn load_is_even_in_three_failure_domains_of_equal_size() {
    run_configured_cluster(1, use_shared_domains::<3>, async |cluster| {
        let _clients = start_servers(cluster, 24).await;
        assert_even_load(cluster, 20.0).await;
    });
}

#[test]
fn load_is_within_one_of_the_mean_in_six_failure_domains() {
    run_configured_cluster(1, use_shared_domains::<6>, async |cluster| {
        let _clients = start_servers(cluster, 24).await;
        let loads = list_stable_loads(cluster, 20.0).await;
        assert!(loads.iter().all(|load| (1..=3).contains(load)), "{loads:?}");
    });
}
