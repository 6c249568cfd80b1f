//! Commit latency and set changes while servers stall.

use std::convert::Infallible;
use std::time::Duration;

use futures::future::{join_all, select_all};
use snapdisk_nbd::Client;
use snapdisk_server::ServerConfig;
use snapdisk_sim_runtime::DiskFaults;

use super::{
    connect_replicated_volume, get_replication, measure_commit, use_separate_domains,
    wait_for_peers,
};
use crate::harness::*;

const COMMIT_INTERVAL: Duration = Duration::from_millis(10);
/// A commit without a stall takes a fraction of this.
const MAX_UNDISTURBED_LATENCY: Duration = Duration::from_millis(10);
/// The duration and the period of a server's stalls, in milliseconds.
const STALL_PATTERNS: [(u64, u64); 3] = [(30, 100), (300, 1000), (1200, 2000)];

/// Keeps volumes on their servers, so that only the replica sets respond to the stalls.
fn configure_server(config: &mut ServerConfig) {
    use_separate_domains(config);
    config.cluster.rebalance_interval = None;
}

/// Servers measure their stalls only if they rebalance.
fn use_separate_domains_with_rebalancing(config: &mut ServerConfig) {
    use_separate_domains(config);
    config.cluster.rebalance_interval = Some(Duration::from_secs(5));
}

/// Returns a client of server 0, and the index of one of that server's peers.
async fn connect_owner(cluster: &Cluster) -> (Client, usize) {
    let client = connect_replicated_volume(cluster, 0).await;
    wait_for_peers(cluster, 0).await;
    measure_commits(cluster, &client, 3).await;
    let peer_name = get_replication(cluster, 0).peers.remove(0);
    (client, cluster.nodes.iter().position(|node| node.name == peer_name).unwrap())
}

/// Commits for `seconds`, and returns the latencies in ascending order. A commit that starts late
/// counts from its scheduled time, so a stall weighs by its duration.
async fn measure_commits(cluster: &Cluster, client: &Client, seconds: u32) -> Vec<Duration> {
    let (runtime, start) = (&cluster.runtime, cluster.runtime.now());
    let mut latencies = Vec::new();
    let mut index = 0;
    while COMMIT_INTERVAL * index < Duration::from_secs(seconds.into()) {
        runtime.sleep_until(start + COMMIT_INTERVAL * index).await;
        let sent_at = runtime.now();
        measure_commit(cluster, client).await;
        while start + COMMIT_INTERVAL * index <= sent_at {
            latencies.push(runtime.now() - (start + COMMIT_INTERVAL * index));
            index += 1;
        }
    }
    latencies.sort();
    latencies
}

/// Pauses server `index` for `stall_milliseconds` after each interval of `draw_interval`.
async fn stall_server(
    cluster: &Cluster,
    index: usize,
    stall_milliseconds: u64,
    draw_interval: impl Fn() -> Duration,
) -> Infallible {
    loop {
        cluster.runtime.sleep(draw_interval()).await;
        cluster.nodes[index].process.pause();
        cluster.runtime.sleep(Duration::from_millis(stall_milliseconds)).await;
        cluster.nodes[index].process.resume();
    }
}

async fn run_with_periodic_stalls<T>(
    cluster: &Cluster,
    index: usize,
    (stall_milliseconds, period_milliseconds): (u64, u64),
    scenario: impl Future<Output = T>,
) -> T {
    let get_interval = || Duration::from_millis(period_milliseconds - stall_milliseconds);
    tokio::select! {
        biased;
        output = scenario => output,
        never = stall_server(cluster, index, stall_milliseconds, get_interval) => match never {},
    }
}

fn count_set_changes(cluster: &Cluster) -> u64 {
    get_replication(cluster, 0).set_change_count
}

#[test]
fn commits_avoid_a_stalling_peer_after_three_seconds() {
    for pattern in STALL_PATTERNS {
        run_configured_cluster(6, configure_server, async |cluster| {
            let (client, peer_index) = connect_owner(cluster).await;
            let scenario = async {
                measure_commits(cluster, &client, 3).await;
                measure_commits(cluster, &client, 10).await
            };
            let latencies = run_with_periodic_stalls(cluster, peer_index, pattern, scenario).await;
            let max_latency = latencies[latencies.len() - 1];
            assert!(max_latency < MAX_UNDISTURBED_LATENCY, "{pattern:?}: {max_latency:?}");
        });
    }
}

#[test]
fn slow_peer_is_not_chosen_again_after_the_avoidance_of_a_failed_one() {
    // A peer that stalls for 1.2 s has failed, so it gets one more attempt.
    for (pattern, expected_change_count) in STALL_PATTERNS.into_iter().zip([1, 1, 3]) {
        run_seed(0, 6, 0, configure_server, async |cluster| {
            let (client, peer_index) = connect_owner(cluster).await;
            let initial_count = count_set_changes(cluster);
            let commits = measure_commits(cluster, &client, 150);
            run_with_periodic_stalls(cluster, peer_index, pattern, commits).await;
            let change_count = count_set_changes(cluster) - initial_count;
            assert!((1..=expected_change_count).contains(&change_count), "{change_count} changes");
        });
    }
}

#[test]
fn no_commit_waits_for_the_store_while_a_healthy_set_changes() {
    run_configured_cluster(6, configure_server, async |cluster| {
        let (client, peer_index) = connect_owner(cluster).await;
        let (earlier, name) = (get_replication(cluster, 0), cluster.nodes[peer_index].name.clone());
        let drain = cluster.nodes[0].call(async move |server| server.drain_server(&name).await);
        let (report, latencies) = futures::join!(drain, measure_commits(cluster, &client, 5));
        assert_eq!(report.unwrap().remaining_replica_count, 0);
        let later = get_replication(cluster, 0);
        assert_eq!(later.set_change_count, earlier.set_change_count + 1);
        assert_eq!(later.store_commit_count, earlier.store_commit_count);
        assert!(latencies[latencies.len() - 1] < MAX_UNDISTURBED_LATENCY, "{latencies:?}");
    });
}

/// With five servers, each replacement after the second needs a server that has been slow.
#[test]
fn owner_follows_noise_that_shifts_between_its_peers() {
    run_seed(0, 5, 0, configure_server, async |cluster| {
        let (client, _) = connect_owner(cluster).await;
        for round in 0..7 {
            let name = get_replication(cluster, 0).peers.remove(0);
            let index = cluster.nodes.iter().position(|node| node.name == name).unwrap();
            let commits = measure_commits(cluster, &client, 4);
            run_with_periodic_stalls(cluster, index, STALL_PATTERNS[0], commits).await;
            cluster.nodes[index].process.resume();
            assert!(!get_replication(cluster, 0).peers.contains(&name), "round {round}");
            measure_commits(cluster, &client, 30).await;
        }
    });
}

/// Neither peer is later than the other, and the next server on the ring has a few stalls too.
#[test]
fn two_peers_that_report_stalls_are_replaced_by_servers_that_report_none() {
    run_configured_cluster(9, use_separate_domains_with_rebalancing, async |cluster| {
        let (client, _) = connect_owner(cluster).await;
        let cluster = &*cluster;
        let members = cluster.store.list_all("cluster/members/", None).await.unwrap();
        let find_index = |key: &str| {
            let mut nodes = cluster.nodes.iter();
            nodes.position(|node| key.contains(&format!("!{}!", node.name))).unwrap()
        };
        let ring = members.iter().map(|member| find_index(&member.key)).cycle();
        let noisy_indexes = Vec::from_iter(ring.skip_while(|&index| index != 0).skip(1).take(3));
        let stalls = noisy_indexes.iter().zip([200, 200, 1000]).map(|(&index, interval)| {
            Box::pin(stall_server(cluster, index, 20, move || Duration::from_millis(interval)))
        });
        tokio::select! {
            biased;
            _ = measure_commits(cluster, &client, 10) => {}
            (never, ..) = select_all(stalls) => match never {},
        }
        noisy_indexes.iter().for_each(|&index| cluster.nodes[index].process.resume());
        let peers = get_replication(cluster, 0).peers;
        let is_peer = |&index: &usize| peers.contains(&cluster.nodes[index].name);
        assert!(peers.len() == 2 && !noisy_indexes.iter().any(is_peer), "{peers:?}");
    });
}

#[test]
fn peer_with_a_slow_disk_is_replaced() {
    run_configured_cluster(6, configure_server, async |cluster| {
        let (client, peer_index) = connect_owner(cluster).await;
        let faults = DiskFaults { max_latency: Duration::from_millis(15), ..DiskFaults::default() };
        cluster.get_replica_file(peer_index).set_faults(faults);
        measure_commits(cluster, &client, 3).await;
        assert!(!get_replication(cluster, 0).peers.contains(&cluster.nodes[peer_index].name));
        assert_eq!(cluster.get_event_count("slow_peer_replaced"), 1);
    });
}

#[test]
fn set_stays_if_the_owner_stalls_or_no_other_server_exists() {
    for (server_count, is_owner_stalled) in [(6, true), (3, false)] {
        for &pattern in &STALL_PATTERNS[..2] {
            run_configured_cluster(server_count, configure_server, async |cluster| {
                let (client, peer_index) = connect_owner(cluster).await;
                let initial_count = count_set_changes(cluster);
                let index = if is_owner_stalled { 0 } else { peer_index };
                let commits = measure_commits(cluster, &client, 15);
                run_with_periodic_stalls(cluster, index, pattern, commits).await;
                assert_eq!(count_set_changes(cluster), initial_count, "{pattern:?}");
            });
        }
    }
}

#[test]
fn stalls_of_all_servers_cause_few_set_changes() {
    // The last value is the limit of replacements by six owners in 60 s.
    for (stall_milliseconds, max_interval, max_count) in
        [(20, 2000, 0), (30, 140, 0), (300, 1400, 0)]
    {
        run_seed(0, 6, 0, configure_server, async |cluster| {
            let cluster = &*cluster;
            let clients = join_all((0..6).map(|it| connect_replicated_volume(cluster, it))).await;
            cluster.sleep(5.0).await;
            let draw_interval =
                || cluster.runtime.random_duration(Duration::from_millis(max_interval));
            let stalls = (0..6)
                .map(|it| Box::pin(stall_server(cluster, it, stall_milliseconds, draw_interval)));
            let commits = clients.iter().map(|client| measure_commits(cluster, client, 60));
            let mut latencies = tokio::select! {
                biased;
                latencies = join_all(commits) => latencies.concat(),
                (never, ..) = select_all(stalls) => match never {},
            };
            latencies.sort();
            let count = cluster.get_event_count("slow_peer_replaced");
            let p99 = latencies[latencies.len() * 99 / 100];
            println!("stalls of {stall_milliseconds} ms: {count} replacements, p99 {p99:?}");
            assert!(count <= max_count, "{count} replacements");
        });
    }
}
