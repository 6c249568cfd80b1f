//! The waits of healthy connections that overwrite each other's data.

use std::time::Duration;

use snapdisk_attach::{GatewayConfig, NbdGateway};
use snapdisk_nbd::Client;
use snapdisk_server::ServerConfig;

use crate::harness::*;
use crate::replicated_takeover::connect_replicated_volume;

/// Far below a round trip to the store, and below the waits for a close.
const MAX_UNDELAYED_LATENCY: Duration = Duration::from_millis(10);

fn use_separate_domains(config: &mut ServerConfig) {
    config.cluster.failure_domain = Some(config.name.clone());
}

/// The clients commit one block in turns. Returns the highest latency after the first of each.
async fn measure_overwrites(cluster: &Cluster, clients: &[Client], pause_seconds: f64) -> Duration {
    let mut latencies = Vec::new();
    for (value, client) in (1..12).zip(clients.iter().cycle()) {
        cluster.sleep(pause_seconds).await;
        let started_at = cluster.runtime.now();
        client.write(0, create_block(value)).await.unwrap();
        client.flush().await.unwrap();
        latencies.push(cluster.runtime.now() - started_at);
    }
    latencies.into_iter().skip(clients.len() + 1).max().unwrap()
}

async fn connect_plain_clients(cluster: &Cluster) -> [Client; 2] {
    let first = connect_replicated_volume(cluster, 0, "v0", VOLUME_BYTES).await;
    [first, cluster.connect(0, "v0").await]
}

#[test]
fn overwrite_after_a_store_round_trip_finds_its_date_prefetched() {
    run_configured_cluster(3, use_separate_domains, async |cluster| {
        let latency = measure_overwrites(cluster, &connect_plain_clients(cluster).await, 0.1).await;
        assert!(latency < MAX_UNDELAYED_LATENCY, "{latency:?}");
    });
}

#[test]
fn sole_writer_prefetches_no_date() {
    run_configured_cluster(3, use_separate_domains, async |cluster| {
        let clients = connect_plain_clients(cluster).await;
        let count_requests = async |clients: &[Client]| {
            let earlier_count = cluster.nodes[0].count_requests();
            measure_overwrites(cluster, clients, 0.1).await;
            cluster.nodes[0].count_requests() - earlier_count
        };
        let sole_count = count_requests(&clients[..1]).await;
        let shared_count = count_requests(&clients).await;
        assert!(sole_count + 5 < shared_count, "{sole_count} and {shared_count} requests");
    });
}

#[test]
fn server_skips_its_waits_on_request() {
    let configure = |config: &mut ServerConfig| {
        use_separate_domains(config);
        config.connections.skip_overwrite_waits = true;
    };
    run_configured_cluster(3, configure, async |cluster| {
        let clients = connect_plain_clients(cluster).await;
        for pause_seconds in [0.0, 3.0] {
            let latency = measure_overwrites(cluster, &clients, pause_seconds).await;
            assert!(latency < MAX_UNDELAYED_LATENCY, "{pause_seconds} s: {latency:?}");
        }
    });
}

#[test]
fn gateway_skips_its_wait_only_on_request() {
    for skip_overwrite_waits in [false, true] {
        run_configured_cluster(3, use_separate_domains, async |cluster| {
            drop(connect_replicated_volume(cluster, 0, "v0", VOLUME_BYTES).await);
            cluster.sleep(1.0).await;
            let config = GatewayConfig::new("v0", vec![cluster.nodes[0].name.clone()], "host");
            let config = GatewayConfig { skip_overwrite_waits, ..config };
            let network = cluster.network.get_host_network("host");
            let gateway =
                NbdGateway::attach(cluster.runtime.clone(), network.clone(), config).await;
            let (gateway, listener) = (gateway.unwrap(), cluster.network.listen("host", "socket"));
            let _task = cluster.runtime.spawn(async move { gateway.serve(&*listener).await });
            let connect_client = async || {
                let connection = network.connect("socket").await.unwrap();
                Client::connect(&cluster.runtime, connection, "v0").await.unwrap()
            };
            let clients = [connect_client().await, connect_client().await];
            let latency = measure_overwrites(cluster, &clients, 3.0).await;
            assert_eq!(latency < MAX_UNDELAYED_LATENCY, skip_overwrite_waits, "{latency:?}");
        });
    }
}
