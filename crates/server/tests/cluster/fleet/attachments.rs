//! The cost of a server with 160 idle attachments, by the size of its fleet.

use std::time::Duration;

use futures::future::join_all;
use snapdisk_attach::{GatewayConfig, NbdGateway};
use snapdisk_server::ServerConfig;
use snapdisk_store::Operation;

use crate::harness::{Cluster, Node, run_seed};

const ATTACHMENTS_PER_SERVER: usize = 160;
/// Each server attaches this many volumes at once.
const ATTACHMENT_BATCH_SIZE: usize = 16;
const IDLE_SECONDS: f64 = 20.0;

/// Returns the CPU seconds of this thread, which runs the whole simulation, and the process's RSS in MiB.
#[allow(clippy::disallowed_methods)]
fn read_host_usage() -> (f64, f64) {
    let read_field = |path: &str, index: usize| -> f64 {
        let text = std::fs::read_to_string(path).unwrap();
        text.split_whitespace().nth(index).unwrap().parse().unwrap()
    };
    (read_field("/proc/thread-self/schedstat", 0) / 1e9, read_field("/proc/self/statm", 1) / 256.0)
}

async fn attach_volume(cluster: &Cluster, index: usize) -> NbdGateway {
    let name = cluster.create_volume(&format!("v{index}")).await.name;
    let server = &cluster.nodes[index % cluster.nodes.len()].name;
    let host = format!("host-of-{server}");
    let config = GatewayConfig::new(&name, vec![server.clone()], &host);
    let network = cluster.network.get_host_network(&host);
    NbdGateway::attach(cluster.runtime.clone(), network, config).await.unwrap()
}

/// Prints the means for each server, and checks its store requests and the duration of a takeover.
fn check_idle_attachments(server_count: usize) {
    let configure = |config: &mut ServerConfig| {
        config.cluster.rebalance_interval = Some(super::REBALANCE_INTERVAL);
    };
    run_seed(0, server_count, 0, configure, async |cluster| {
        let indexes = Vec::from_iter(0..server_count * ATTACHMENTS_PER_SERVER);
        let mut gateways = Vec::new();
        for batch in indexes.chunks(server_count * ATTACHMENT_BATCH_SIZE) {
            gateways.extend(join_all(batch.iter().map(|&it| attach_volume(cluster, it))).await);
        }
        cluster.sleep(5.0).await;
        let read_counters = || {
            let count_listings = |it: &Node| it.requests.get_counts(Operation::List).request_count;
            [
                cluster.nodes.iter().map(Node::count_requests).sum::<u64>() as f64,
                cluster.nodes.iter().map(count_listings).sum::<u64>() as f64,
                cluster.get_event_count("peer_called") as f64,
                read_host_usage().0 * 1000.0,
            ]
        };
        let initial_counters = read_counters();
        cluster.sleep(IDLE_SECONDS).await;
        let counters = read_counters();
        let [requests, listings, calls, cpu_ms] = std::array::from_fn(|index| {
            (counters[index] - initial_counters[index]) / IDLE_SECONDS / server_count as f64
        });
        println!(
            "{server_count} servers, each a second: {requests:.1} store requests, {listings:.2} of \
             them LISTs, {calls:.1} peer calls, {cpu_ms:.2} ms of CPU; {:.1} MiB each",
            read_host_usage().1 / server_count as f64
        );
        assert!(requests <= 15.0);

        cluster.kill_node(0);
        let start = cluster.runtime.now();
        let count_volumes = || cluster.nodes[1..].iter().map(Node::get_volume_count).sum::<usize>();
        while count_volumes() < gateways.len() {
            cluster.sleep(0.1).await;
        }
        let duration = cluster.runtime.now() - start;
        println!("recovery took {duration:?}");
        assert!(duration <= Duration::from_secs(3));
    });
}

#[test]
#[ignore = "a reference for the larger fleets; see docs/fleet.md"]
fn attachments_of_10_servers_keep_to_the_idle_rate() {
    check_idle_attachments(10);
}

#[test]
#[ignore = "takes minutes; see docs/fleet.md"]
fn attachments_of_100_servers_keep_to_the_idle_rate() {
    check_idle_attachments(100);
}
