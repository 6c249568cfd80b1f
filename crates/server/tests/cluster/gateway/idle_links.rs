//! A link without requests carries few heartbeats, and still detects failures and resizes.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use snapdisk_api::{RequestId, ResizeVolumeRequest};
use snapdisk_attach::{GatewayConfig, NbdGateway};
use snapdisk_nbd::Client;
use snapdisk_runtime::{Connection, Network, Task};
use snapdisk_server::Server;
use tokio_util::io::InspectReader;

use super::{GATEWAY_HOST, cut_off_gateways};
use crate::harness::{Cluster, VOLUME_BYTES, create_block, run_cluster};

/// Counts the successful reads of its connections.
struct CountingNetwork(Arc<dyn Network>, Arc<AtomicU64>);

#[async_trait::async_trait]
impl Network for CountingNetwork {
    async fn connect(&self, address: &str) -> std::io::Result<Connection> {
        let (connection, read_count) = (self.0.connect(address).await?, self.1.clone());
        let count_read = move |_: &[u8]| _ = read_count.fetch_add(1, Ordering::Relaxed);
        let reader = Box::new(InspectReader::new(connection.reader, count_read));
        Ok(Connection { reader, ..connection })
    }
}

struct IdleAttachment {
    gateway: NbdGateway,
    client: Client,
    read_count: Arc<AtomicU64>,
    _server: Task<()>,
}

/// Attaches `v0` on server 0, and leaves it without requests for `idle_seconds`.
async fn start_idle_attachment(cluster: &Cluster, idle_seconds: f64) -> IdleAttachment {
    cluster.create_volume("v0").await;
    cluster.move_volume("v0", 0, 0).await;
    let (network, read_count) = (cluster.network.get_host_network(GATEWAY_HOST), Arc::default());
    let counting_network = Arc::new(CountingNetwork(network.clone(), Arc::clone(&read_count)));
    let config = GatewayConfig::new("v0", vec![cluster.nodes[0].name.clone()], GATEWAY_HOST);
    let gateway =
        NbdGateway::attach(cluster.runtime.clone(), counting_network, config).await.unwrap();
    let (served, listener) = (gateway.clone(), cluster.network.listen(GATEWAY_HOST, "v0"));
    let _server = cluster.runtime.spawn(async move { served.serve(&*listener).await });
    let connection = network.connect("v0").await.unwrap();
    let client = Client::connect(&cluster.runtime, connection, "").await.unwrap();
    client.write(0, create_block(1)).await.unwrap();
    cluster.sleep(idle_seconds).await;
    IdleAttachment { gateway, client, read_count, _server }
}

#[test]
fn server_heartbeats_stop_while_the_link_is_idle() {
    run_cluster(3, async |cluster| {
        let attachment = start_idle_attachment(cluster, 10.0).await;
        let count_reads = async |seconds| {
            attachment.read_count.store(0, Ordering::Relaxed);
            cluster.sleep(seconds).await;
            attachment.read_count.load(Ordering::Relaxed)
        };
        assert!((29..=31).contains(&count_reads(60.0).await));
        attachment.client.write(0, create_block(2)).await.unwrap();
        assert!(count_reads(4.0).await >= 19);
        assert_eq!(attachment.gateway.get_statistics().link_count, 1);
        assert_eq!(cluster.get_event_count("gateway_owner_silent"), 0);
    });
}

#[test]
fn idle_gateway_sees_a_resize_at_once() {
    run_cluster(3, async |cluster| {
        let attachment = start_idle_attachment(cluster, 10.0).await;
        for factor in 2..6 {
            let request = ResizeVolumeRequest { size_bytes: factor * VOLUME_BYTES };
            let start = cluster.runtime.now();
            let resize = async move |server: Server| {
                server.volumes.resize_volume(RequestId(factor), "v0", request).await
            };
            cluster.nodes[0].call(resize).await.unwrap();
            assert!(cluster.runtime.now() - start < Duration::from_millis(700));
            assert_eq!(attachment.gateway.get_export_info().size_bytes, factor * VOLUME_BYTES);
            cluster.sleep(4.3).await;
        }
    });
}

#[test]
fn idle_gateway_follows_the_takeover_of_a_paused_owner() {
    run_cluster(3, async |cluster| {
        let attachment = start_idle_attachment(cluster, 10.0).await;
        cluster.nodes[0].process.pause();
        cluster.sleep(4.0).await;
        assert_eq!(attachment.gateway.get_statistics().link_count, 2);
    });
}

#[test]
fn first_request_of_an_idle_link_has_the_stall_of_a_busy_one() {
    type Fault = fn(&Cluster);
    let faults: [(Fault, f64); 2] = [
        (|cluster| cluster.nodes[0].process.pause(), 3.0),
        (|cluster| cut_off_gateways(cluster, 0), 5.0),
    ];
    for ((inject_fault, limit_seconds), idle_seconds) in
        faults.into_iter().flat_map(|fault| [10.0, 10.7, 11.4].map(|it| (fault, it)))
    {
        run_cluster(3, async |cluster| {
            let attachment = start_idle_attachment(cluster, idle_seconds).await;
            inject_fault(cluster);
            let start = cluster.runtime.now();
            assert_eq!(attachment.client.read(0, 4096).await.unwrap(), create_block(1));
            let stall = cluster.runtime.now() - start;
            assert!(stall <= Duration::from_secs_f64(limit_seconds), "{stall:?}");
        });
    }
}
