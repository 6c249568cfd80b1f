//! Unforced requests that need an unused volume, while its clients are between two owners.

use snapdisk_api::{
    ApiError, DeleteVolumeRequest, DetachVolumeRequest, ErrorCode, RequestId, RestoreVolumeRequest,
};
use snapdisk_attach::{GatewayConfig, GatewayError, NbdGateway};
use snapdisk_nbd::Client;
use snapdisk_server::Server;

use crate::damaged_restore::create_snapshot;
use crate::harness::*;

async fn delete_volume(cluster: &Cluster, index: usize) -> Result<(), ApiError> {
    let id = RequestId(cluster.runtime.random_u64());
    let request = DeleteVolumeRequest { with_snapshots: true, force: false };
    let call = async move |server: Server| server.volumes.delete_volume(id, "v0", request).await;
    cluster.nodes[index].call(call).await
}

async fn restore_volume(cluster: &Cluster, index: usize) -> Result<(), ApiError> {
    let id = RequestId(cluster.runtime.random_u64());
    let request = RestoreVolumeRequest { snapshot: "empty".into(), force: false };
    let call = async move |server: Server| server.volumes.restore_volume(id, "v0", request).await;
    cluster.nodes[index].call(call).await.map(drop)
}

async fn attach_volume(cluster: &Cluster, index: usize) -> Result<NbdGateway, GatewayError> {
    let config = GatewayConfig::new("v0", vec![cluster.nodes[index].name.clone()], "gateway");
    let network = cluster.network.get_host_network("gateway");
    NbdGateway::attach(cluster.runtime.clone(), network, config).await
}

async fn detach_volume(cluster: &Cluster, index: usize) -> Result<(), ApiError> {
    let id = RequestId(cluster.runtime.random_u64());
    let attachment = cluster.read_manifest("v0").await.attachment.unwrap().position.attachment;
    let request = DetachVolumeRequest { attachment_id: attachment.to_string(), force: false };
    let call = async move |server: Server| server.volumes.detach_volume(id, "v0", request).await;
    cluster.nodes[index].call(call).await
}

/// Server 0 owns the volume, and server 2 forwards the connection.
async fn connect_forwarded_writer(cluster: &Cluster) -> Client {
    let export_name = get_write_back_name(&cluster.create_volume("v0").await);
    create_snapshot(cluster, "empty").await;
    cluster.move_volume("v0", 0, 0).await;
    let client = cluster.connect(2, &export_name).await;
    client.write(0, create_block(1)).await.unwrap();
    client
}

#[test]
fn forwarded_connection_counts_right_after_a_move() {
    run_cluster(3, async |cluster| {
        let client = connect_forwarded_writer(cluster).await;
        for index in 1..=30 {
            cluster.sleep(0.01 * index as f64).await;
            let target = index % 2;
            cluster.move_volume("v0", target, target).await;
            match index % 3 {
                0 => assert_eq!(
                    delete_volume(cluster, target).await.unwrap_err().code,
                    ErrorCode::InUse
                ),
                1 => assert_eq!(
                    restore_volume(cluster, target).await.unwrap_err().code,
                    ErrorCode::InUse
                ),
                _ => assert!(attach_volume(cluster, target).await.is_err()),
            }
            assert!(client.read(0, BLOCK_BYTES).await.unwrap() == create_block(1));
        }
    });
}

#[test]
fn connection_of_a_paused_forwarder_counts_across_moves_and_a_restart() {
    run_cluster(3, async |cluster| {
        let _client = connect_forwarded_writer(cluster).await;
        cluster.nodes[2].process.pause();
        for index in [0, 1] {
            cluster.nodes[index].call(async |server| server.shut_down().await).await.unwrap();
            cluster.kill_node(index);
        }
        assert_eq!(cluster.get_owner_name("v0").await, None);
        cluster.nodes[0] = cluster.start_node(0).await;
        let error = delete_volume(cluster, 0).await.unwrap_err();
        assert!(
            error.code == ErrorCode::Unavailable && error.message.contains("server-2"),
            "{error}"
        );
        assert_eq!(restore_volume(cluster, 0).await.unwrap_err().code, ErrorCode::Unavailable);
        assert!(attach_volume(cluster, 0).await.is_err());
        cluster.sleep(60.0).await;
        delete_volume(cluster, 0).await.unwrap();
    });
}

#[test]
fn connection_that_ends_between_two_owners_does_not_count() {
    for is_forwarder_killed in [false, true] {
        run_cluster(3, async |cluster| {
            let client = connect_forwarded_writer(cluster).await;
            cluster.nodes[2].process.pause();
            cluster.move_volume("v0", 0, 1).await;
            drop(client);
            match is_forwarder_killed {
                true => cluster.kill_node(2),
                false => cluster.nodes[2].process.resume(),
            }
            cluster.sleep(3.0).await;
            delete_volume(cluster, 1).await.unwrap();
        });
    }
}

#[test]
fn unforced_detach_waits_for_the_gateway_after_a_move_and_a_failover() {
    for is_failover in [false, true] {
        run_cluster(3, async |cluster| {
            cluster.create_volume("v0").await;
            cluster.move_volume("v0", 0, 0).await;
            let gateway = attach_volume(cluster, 0).await.unwrap();
            cluster.sleep(3.0).await;
            let set_gateway_blocked = |is_blocked| {
                for node in &cluster.nodes {
                    cluster.network.set_route_blocked("gateway", &node.name, is_blocked);
                }
            };
            set_gateway_blocked(true);
            match is_failover {
                true => cluster.kill_node(0),
                false => cluster.move_volume("v0", 0, 1).await,
            }
            let unblock_gateway = async {
                cluster.sleep(8.0).await;
                set_gateway_blocked(false);
            };
            let (result, ()) = futures::join!(detach_volume(cluster, 1), unblock_gateway);
            assert_eq!(result.unwrap_err().code, ErrorCode::InUse);
            drop(gateway);
            cluster.sleep(0.1).await;
            detach_volume(cluster, 1).await.unwrap();
        });
    }
}

#[test]
fn unforced_detach_waits_for_a_gateway_whose_link_has_timed_out() {
    run_cluster(1, async |cluster| {
        cluster.create_volume("v0").await;
        let _gateway = attach_volume(cluster, 0).await.unwrap();
        cluster.network.set_route_blocked("gateway", "server-0", true);
        cluster.sleep(12.0).await;
        let unblock_gateway = async {
            cluster.sleep(8.0).await;
            cluster.network.set_route_blocked("gateway", "server-0", false);
        };
        let (result, ()) = futures::join!(detach_volume(cluster, 0), unblock_gateway);
        assert_eq!(result.unwrap_err().code, ErrorCode::InUse);
    });
}

#[test]
fn connection_of_a_server_that_has_shut_down_and_lost_power_does_not_count() {
    run_cluster(1, async |cluster| {
        let client = cluster.connect_new_volumes(0, 1).await.remove(0);
        client.write(0, create_block(1)).await.unwrap();
        cluster.nodes[0].call(async |server| server.shut_down().await).await.unwrap();
        cluster.kill_node(0);
        cluster.nodes.push(cluster.start_node(1).await);
        cluster.set_link_blocked(0, 1, true);
        delete_volume(cluster, 1).await.unwrap();
    });
}

#[test]
#[should_panic(expected = "a client whose host has vanished still counts as connected")]
fn client_of_a_vanished_host_does_not_block_a_deletion() {
    run_cluster(1, async |cluster| {
        let _client = cluster.connect_new_volumes(0, 1).await;
        cluster.network.set_route_blocked("client", "server-0", true);
        cluster.network.set_route_blocked("server-0", "client", true);
        cluster.sleep(120.0).await;
        let is_in_use =
            delete_volume(cluster, 0).await.is_err_and(|it| it.code == ErrorCode::InUse);
        assert!(!is_in_use, "a client whose host has vanished still counts as connected");
    });
}

#[test]
#[should_panic(expected = "the volume stays on an owner that its plain client cannot reach")]
fn plain_client_reaches_its_volume_in_a_partitioned_pair() {
    run_cluster(2, async |cluster| {
        let _client = cluster.connect_new_volumes(0, 1).await;
        cluster.set_link_blocked(0, 1, true);
        let is_served = cluster.open_export(1, "v0").await.is_ok();
        assert!(is_served || cluster.get_owner_name("v0").await.unwrap() == "server-0");
        assert!(is_served, "the volume stays on an owner that its plain client cannot reach");
    });
}
