//! The choice of owners for `replicated` volumes, if only some servers have replica disks.

use std::time::Duration;

use futures::future::join_all;
use snapdisk_api::{CreateVolumeRequest, DurabilityClass, RequestId};
use snapdisk_attach::{GatewayConfig, NbdGateway};
use snapdisk_nbd::Client;
use snapdisk_server::{Server, ServerConfig};

use crate::harness::*;

/// The servers before this one have no replica disk.
const FIRST_DISK_INDEX: usize = 4;
const VOLUME_COUNT: usize = 16;

fn configure_server(config: &mut ServerConfig) {
    let index: usize = config.name.trim_start_matches("server-").parse().unwrap();
    config.cluster.failure_domain = (index >= FIRST_DISK_INDEX).then(|| config.name.clone());
}

fn enable_rebalancing(config: &mut ServerConfig) {
    configure_server(config);
    config.cluster.rebalance_interval = Some(Duration::from_secs(5));
}

async fn create_volumes(cluster: &Cluster) -> Vec<String> {
    let create_volume = async |number| {
        let (name, durability) = (format!("v{number}"), Some(DurabilityClass::Replicated));
        let request = CreateVolumeRequest {
            name,
            size_bytes: VOLUME_BYTES,
            durability,
            ..Default::default()
        };
        let id = RequestId(cluster.runtime.random_u64());
        let create = async move |server: Server| server.volumes.create_volume(id, request).await;
        cluster.nodes[0].call(create).await.unwrap().name
    };
    join_all((0..VOLUME_COUNT).map(create_volume)).await
}

async fn connect_volumes(cluster: &Cluster, index: usize) -> Vec<Client> {
    let connect = async |name: String| {
        cluster.connect(index, &get_write_back_name(&cluster.read_manifest(&name).await)).await
    };
    join_all(create_volumes(cluster).await.into_iter().map(connect)).await
}

fn count_volumes(nodes: &[Node]) -> usize {
    nodes.iter().map(Node::get_volume_count).sum()
}

#[test]
fn connection_to_a_server_without_a_replica_disk_is_forwarded() {
    run_configured_cluster(7, configure_server, async |cluster| {
        let _clients = connect_volumes(cluster, 0).await;
        assert_eq!(count_volumes(&cluster.nodes[FIRST_DISK_INDEX..]), VOLUME_COUNT);
    });
}

#[test]
fn attachment_chooses_a_server_with_a_replica_disk() {
    run_configured_cluster(7, configure_server, async |cluster| {
        let attach = async |name: String| {
            let config = GatewayConfig::new(&name, vec!["server-0".to_owned()], "gateway");
            let network = cluster.network.get_host_network("gateway");
            NbdGateway::attach(cluster.runtime.clone(), network, config).await.unwrap()
        };
        let _gateways = join_all(create_volumes(cluster).await.into_iter().map(attach)).await;
        assert_eq!(count_volumes(&cluster.nodes[FIRST_DISK_INDEX..]), VOLUME_COUNT);
    });
}

#[test]
fn takeover_and_drain_choose_servers_with_replica_disks() {
    for is_killed in [false, true] {
        run_configured_cluster(8, configure_server, async |cluster| {
            let _clients = connect_volumes(cluster, 7).await;
            cluster.sleep(2.0).await;
            if is_killed {
                cluster.kill_node(7);
            } else {
                let drain = async |server: Server| server.drain_server("server-7").await;
                cluster.nodes[0].call(drain).await.unwrap();
            }
            cluster.sleep(10.0).await;
            assert_eq!(count_volumes(&cluster.nodes[FIRST_DISK_INDEX..7]), VOLUME_COUNT);
        });
    }
}

#[test]
fn rebalancing_moves_volumes_to_new_servers_with_replica_disks_and_not_back() {
    run_configured_cluster(FIRST_DISK_INDEX, enable_rebalancing, async |cluster| {
        let _clients = connect_volumes(cluster, 0).await;
        for index in FIRST_DISK_INDEX..FIRST_DISK_INDEX + 3 {
            let node = cluster.start_node(index).await;
            cluster.nodes.push(node);
        }
        cluster.sleep(40.0).await;
        let move_count = cluster.get_event_count("volume_moved");
        assert_eq!(count_volumes(&cluster.nodes[FIRST_DISK_INDEX..]), VOLUME_COUNT);
        cluster.sleep(40.0).await;
        assert_eq!(cluster.get_event_count("volume_moved"), move_count);
    });
}
