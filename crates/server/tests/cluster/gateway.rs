//! The stalls that a gateway's client sees. It must see no error.

mod clones;
mod expiry;
pub mod forks;
pub(crate) mod handover;
mod handover_triggers;
mod idle_links;
mod interrupted_attach;
mod long_outage;
mod lost_log_state;
mod rejections;
mod sector_size;
pub mod shared_memory;
mod snapshot_holds;
pub mod snapshot_leases;
mod stalls;
mod warm_up;

use std::time::Duration;

use futures::future::join_all;
use snapdisk_api::{
    CreateSnapshotRequest, DeleteVolumeRequest, DetachVolumeRequest, RequestId,
    RestoreVolumeRequest,
};
use snapdisk_attach::{GatewayConfig, NbdGateway};
use snapdisk_emulator::FaultConfig;
use snapdisk_nbd::{
    Client, ClientHandshake, ClientTransmission, Command, HandshakeError, Request, Response,
};
use snapdisk_runtime::Task;
use snapdisk_server::Server;
use snapdisk_sim_runtime::SimulatedDisk;

use crate::abandoned_writes::send_writes_and_half_close;
use crate::harness::{BLOCK_BYTES, Cluster, Load, VOLUME_BYTES, create_block, run_cluster};

const GATEWAY_HOST: &str = "gateway";

/// Attaches volumes `v0`, `v1`, ... on server 0, each under load.
pub async fn start_loads(cluster: &Cluster, count: usize) -> Vec<(Load, Task<()>)> {
    start_configured_loads(cluster, count, |_| {}).await
}

async fn start_configured_loads(
    cluster: &Cluster,
    count: usize,
    configure: fn(&mut GatewayConfig),
) -> Vec<(Load, Task<()>)> {
    let start_load = async |index| {
        let name = format!("v{index}");
        cluster.create_volume(&name).await;
        cluster.move_volume(&name, 0, 0).await;
        let network = cluster.network.get_host_network(GATEWAY_HOST);
        let mut config =
            GatewayConfig::new(&name, vec![cluster.nodes[0].name.clone()], GATEWAY_HOST);
        configure(&mut config);
        let gateway = NbdGateway::attach(cluster.runtime.clone(), network.clone(), config).await;
        let (gateway, listener) = (gateway.unwrap(), cluster.network.listen(GATEWAY_HOST, &name));
        let export_name = gateway.get_export_name();
        let task = cluster.runtime.spawn(async move { gateway.serve(&*listener).await });
        let connection = network.connect(&name).await.unwrap();
        let client = Client::connect(&cluster.runtime, connection, &export_name).await.unwrap();
        (Load::start(&cluster.runtime, client, 0), task)
    };
    let loads = join_all((0..count).map(start_load)).await;
    cluster.sleep(1.0).await;
    loads
}

pub async fn expect_longest_stall(loads: Vec<(Load, Task<()>)>, limit_seconds: f64) {
    let reports = join_all(loads.into_iter().map(async |(load, _task)| load.stop().await)).await;
    let longest_stall = reports.iter().map(|report| report.longest_stall).max().unwrap();
    println!("longest stall: {longest_stall:?}");
    assert!(reports.iter().all(|report| !report.is_disconnected));
    assert!(longest_stall <= Duration::from_secs_f64(limit_seconds), "{longest_stall:?}");
}

async fn force_attach(cluster: &Cluster, name: &str) -> NbdGateway {
    let network = cluster.network.get_host_network(GATEWAY_HOST);
    let config = GatewayConfig::new(name, vec![cluster.nodes[0].name.clone()], GATEWAY_HOST);
    let config = GatewayConfig { is_forced: true, ..config };
    NbdGateway::attach(cluster.runtime.clone(), network, config).await.unwrap()
}

fn cut_off_store(cluster: &Cluster, index: usize) {
    cluster.nodes[index]
        .set_store_faults(FaultConfig { hang_probability: 1.0, ..Default::default() });
}

fn cut_off_gateways(cluster: &Cluster, index: usize) {
    cluster.network.set_route_blocked(GATEWAY_HOST, &cluster.nodes[index].name, true);
    cluster.network.set_route_blocked(&cluster.nodes[index].name, GATEWAY_HOST, true);
}

fn check_owner_loss(inject_fault: fn(&Cluster), limit_seconds: f64) {
    run_cluster(3, async |cluster| {
        let loads = start_loads(cluster, 40).await;
        inject_fault(cluster);
        cluster.sleep(1.0).await;
        expect_longest_stall(loads, limit_seconds).await;
    });
}

#[test]
fn successive_moves_cause_no_backoff() {
    run_cluster(3, async |cluster| {
        // No link lasts long enough to count as stable.
        let configure =
            |config: &mut GatewayConfig| config.heartbeat_timeout = Duration::from_secs(5);
        let loads = start_configured_loads(cluster, 1, configure).await;
        for number in 1..=10 {
            let target = number % 3;
            cluster.move_volume("v0", 0, target).await;
            cluster.sleep(0.12).await;
            let connection_count = cluster.nodes[target].server.get_statistics().connection_count;
            assert_eq!(connection_count, 1, "the gateway has not followed move {number}");
        }
        expect_longest_stall(loads, 1.0).await;
    });
}

#[test]
fn killed_owner_is_replaced() {
    check_owner_loss(|cluster| cluster.kill_node(0), 3.0);
}

#[test]
fn paused_owner_is_replaced() {
    check_owner_loss(|cluster| cluster.nodes[0].process.pause(), 3.0);
}

#[test]
fn owner_without_the_store_is_replaced() {
    check_owner_loss(|cluster| cut_off_store(cluster, 0), 3.0);
}

#[test]
fn owner_that_reaches_only_the_store_is_replaced() {
    let isolate_owner = |cluster: &Cluster| {
        cut_off_gateways(cluster, 0);
        (1..3).for_each(|index| cluster.set_link_blocked(0, index, true));
    };
    check_owner_loss(isolate_owner, 5.0);
}

#[test]
fn volume_leaves_an_owner_that_only_its_gateway_cannot_reach() {
    check_owner_loss(|cluster| cut_off_gateways(cluster, 0), 30.0);
}

#[test]
fn moves_are_followed() {
    run_cluster(3, async |cluster| {
        let loads = start_loads(cluster, 40).await;
        let move_volume = async |index| cluster.move_volume(&format!("v{index}"), 2, 1).await;
        join_all((0..40).map(move_volume)).await;
        expect_longest_stall(loads, 0.5).await;
        assert_eq!(cluster.nodes[1].get_volume_count(), 40);
    });
}

/// A client of the attachment that lost writes may still be reconnecting, however many follow it.
#[test]
fn export_name_changes_with_each_unclean_end_and_with_no_clean_one() {
    run_cluster(1, async |cluster| {
        cluster.create_volume("work").await;
        let attach = async || force_attach(cluster, "work").await;
        let first_name = attach().await.get_export_name();
        let second = attach().await;
        assert_ne!(second.get_export_name(), first_name);
        second.detach().await.unwrap();
        assert_eq!(attach().await.get_export_name(), second.get_export_name());
        let last_name = attach().await.get_export_name();
        assert!(last_name != first_name && last_name != second.get_export_name(), "{last_name}");
    });
}

/// A client that stayed mounted through a clean detach must not reconnect to other content.
#[test]
fn export_name_changes_with_each_restore() {
    run_cluster(1, async |cluster| {
        cluster.create_volume("work").await;
        let create_snapshot = async |server: Server| {
            let request = CreateSnapshotRequest { name: "empty".to_owned() };
            server.volumes.create_snapshot(RequestId(0), "work", request).await
        };
        cluster.nodes[0].call(create_snapshot).await.unwrap();
        let mut earlier_names = Vec::new();
        for request_id in (1..=3).map(RequestId) {
            let gateway = force_attach(cluster, "work").await;
            let export_name = gateway.get_export_name();
            assert!(!earlier_names.contains(&export_name), "{export_name:?} was reused");
            earlier_names.push(export_name);
            gateway.detach().await.unwrap();
            let restore = async move |server: Server| {
                let request = RestoreVolumeRequest { snapshot: "empty".to_owned(), force: false };
                server.volumes.restore_volume(request_id, "work", request).await
            };
            cluster.nodes[0].call(restore).await.unwrap();
        }
    });
}

#[test]
fn repeated_detach_does_not_end_a_later_attachment() {
    run_cluster(2, async |cluster| {
        cluster.create_volume("work").await;
        let _first = force_attach(cluster, "work").await;
        let get_volume = async |server: Server| server.volumes.get_volume("work").await;
        let attachment = cluster.nodes[0].call(get_volume).await.unwrap().attachment.unwrap();
        let request = DetachVolumeRequest { attachment_id: attachment.id, force: true };
        let detach = async |index: usize| {
            let request = request.clone();
            let call = async move |server: Server| {
                server.volumes.detach_volume(RequestId(0), "work", request).await
            };
            cluster.nodes[index].call(call).await.unwrap();
            cluster.read_manifest("work").await.attachment
        };
        assert_eq!(detach(0).await, None);
        let second = force_attach(cluster, "work").await;
        assert!(detach(1).await.is_some(), "the duplicate ended the second attachment");
        second.detach().await.unwrap();
    });
}

/// Serves `gateway` at the address `socket`, until the task is dropped.
fn serve_socket(cluster: &Cluster, gateway: &NbdGateway) -> Task<()> {
    let (gateway, listener) = (gateway.clone(), cluster.network.listen(GATEWAY_HOST, "socket"));
    cluster.runtime.spawn(async move { gateway.serve(&*listener).await })
}

async fn open_socket(cluster: &Cluster, name: &str) -> Result<ClientTransmission, HandshakeError> {
    let connection = cluster.network.get_host_network(GATEWAY_HOST).connect("socket").await?;
    ClientHandshake::start(connection).await?.open_export(name).await
}

/// A client that stayed mounted must not reconnect to what is attached on its socket path next.
#[test]
fn export_name_identifies_the_volume_or_snapshot() {
    run_cluster(1, async |cluster| {
        let node = &cluster.nodes[0];
        let create_id = || RequestId(cluster.runtime.random_u64());
        let mut earlier_names = Vec::<String>::new();
        let mut attach = async |target| {
            let gateway = force_attach(cluster, target).await;
            let task = serve_socket(cluster, &gateway);
            open_socket(cluster, &gateway.get_export_name()).await.unwrap();
            for name in &earlier_names {
                assert!(open_socket(cluster, name).await.is_err(), "{target} accepts {name:?}");
            }
            earlier_names.push(gateway.get_export_name());
            gateway.detach().await.unwrap();
            task.await;
        };
        for _ in 0..2 {
            cluster.create_volume("work").await;
            attach("work").await;
            for _ in 0..2 {
                let (id, request) = (create_id(), CreateSnapshotRequest { name: "a".to_owned() });
                node.call(async move |it| it.volumes.create_snapshot(id, "work", request).await)
                    .await
                    .unwrap();
                attach("work@a").await;
                let id = create_id();
                node.call(async move |it| it.volumes.delete_snapshot(id, "work", "a").await)
                    .await
                    .unwrap();
            }
            let (id, request) = (create_id(), DeleteVolumeRequest::default());
            node.call(async move |it| it.volumes.delete_volume(id, "work", request).await)
                .await
                .unwrap();
        }
    });
}

#[test]
fn writes_before_disc_and_a_half_close_are_applied_after_another_connection_has_written() {
    run_cluster(1, async |cluster| {
        cluster.create_volume("work").await;
        let gateway = force_attach(cluster, "work").await;
        let (_task, name) = (serve_socket(cluster, &gateway), gateway.get_export_name());
        let transmission = open_socket(cluster, &name).await.unwrap();
        let client = Client::start(&cluster.runtime, open_socket(cluster, &name).await.unwrap());
        client.write(0, create_block(0)).await.unwrap();
        cluster.sleep(1.0).await;
        // The close arrives with the requests.
        cluster.network.set_route_blocked(GATEWAY_HOST, GATEWAY_HOST, true);
        let _reader = send_writes_and_half_close(transmission, 1, true).await;
        cluster.sleep(0.01).await;
        cluster.network.set_route_blocked(GATEWAY_HOST, GATEWAY_HOST, false);
        cluster.sleep(1.0).await;
        assert!(client.read(0, BLOCK_BYTES).await.unwrap() == create_block(1));
    });
}

/// Otherwise it would answer EPERM for a volume that has no attachment.
#[test]
fn read_only_connection_to_the_bare_name_closes_when_the_attachment_ends() {
    for index in 0..2 {
        run_cluster(2, async |cluster| {
            cluster.create_volume("work").await;
            cluster.move_volume("work", 0, 0).await;
            let gateway = force_attach(cluster, "work").await;
            let client = cluster.connect(index, "work").await;
            assert!(client.get_export().is_read_only());
            gateway.detach().await.unwrap();
            cluster.sleep(1.0).await;
            assert!(client.get_close_reason().is_some());
            cluster.connect(index, "work").await.write(0, create_block(1)).await.unwrap();
        });
    }
}

#[test]
fn long_block_status_of_an_ephemeral_attachment_reports_no_data_as_a_hole() {
    run_cluster(1, async |cluster| {
        cluster.create_volume("work").await;
        let (id, request) = (RequestId(1), CreateSnapshotRequest { name: "a".to_owned() });
        let create =
            async move |server: Server| server.volumes.create_snapshot(id, "work", request).await;
        cluster.nodes[0].call(create).await.unwrap();
        let overlay_file = SimulatedDisk::new(&cluster.simulation);
        let gateway = force_attach(cluster, "work@a").await.into_ephemeral(overlay_file);
        let _task = serve_socket(cluster, &gateway);
        let network = cluster.network.get_host_network(GATEWAY_HOST);
        let (connection, name) = (network.connect("socket").await, gateway.get_export_name());
        let mut handshake = ClientHandshake::start(connection.unwrap()).await.unwrap();
        handshake.negotiate_features(&name).await.unwrap();
        let client = Client::start(&cluster.runtime, handshake.open_export(&name).await.unwrap());
        let data_offsets = [0, VOLUME_BYTES / 2];
        for offset in data_offsets {
            client.write(offset, "data".into()).await.unwrap();
        }

        let request = Request::new(Command::BlockStatus, 0, VOLUME_BYTES as u32);
        let response = client.send(request, Default::default()).await.unwrap();
        let Response::Extents(extents) = response else { panic!("unexpected {response:?}") };
        assert!(!extents.is_empty());
        let mut start = 0;
        for extent in extents {
            let range = start..start + u64::from(extent.length);
            let has_data = data_offsets.iter().any(|offset| range.contains(offset));
            assert!(!has_data || extent.flags.is_empty(), "{range:?} is reported as a hole");
            start = range.end;
        }
    });
}

#[test]
fn attached_snapshot_survives_an_unforced_deletion() {
    run_cluster(1, async |cluster| {
        cluster.create_volume("work").await;
        let (id, request) = (RequestId(1), CreateSnapshotRequest { name: "a".to_owned() });
        let create =
            async move |server: Server| server.volumes.create_snapshot(id, "work", request).await;
        cluster.nodes[0].call(create).await.unwrap();
        let gateway = force_attach(cluster, "work@a").await;
        let delete =
            async |server: Server| server.volumes.delete_snapshot(RequestId(2), "work", "a").await;
        // A refusal would also be correct.
        let _ = cluster.nodes[0].call(delete).await;
        cluster.kill_node(0);
        cluster.nodes[0] = cluster.start_node(0).await;
        let failure = cluster.runtime.timeout(Duration::from_secs(60), gateway.wait_until_failed());
        assert!(failure.await.is_err(), "an unforced deletion ended the attachment of a snapshot");
    });
}

#[test]
fn client_that_pauses_within_a_payload_is_closed_only_for_a_waiting_writer() {
    use tokio::io::{AsyncReadExt, AsyncWriteExt};

    const BUFFER_BYTES: u32 = 1 << 20;
    for paused_count in [1, 8] {
        run_cluster(1, async |cluster| {
            cluster.create_volume("work").await;
            let network = cluster.network.get_host_network(GATEWAY_HOST);
            let servers = vec![cluster.nodes[0].name.clone()];
            let config = GatewayConfig::new("work", servers, GATEWAY_HOST);
            let config = GatewayConfig { write_buffer_bytes: BUFFER_BYTES, ..config };
            let gateway = NbdGateway::attach(cluster.runtime.clone(), network, config).await;
            let _task = serve_socket(cluster, &gateway.unwrap());
            let request = Request::new(Command::Write, 0, BUFFER_BYTES / 4);
            let mut connections = Vec::new();
            for _ in 0..paused_count {
                let mut connection = open_socket(cluster, "").await.unwrap().connection;
                let header = request.encode(snapdisk_nbd::Cookie(0));
                connection.writer.write_all(&header).await.unwrap();
                connections.push(connection);
            }
            cluster.sleep(75.0).await;
            let first = &mut connections[0];
            let _ = first.writer.write_all(&vec![1; request.length as usize]).await;
            // A reply starts with its magic number and its error code.
            let error_code = first.reader.read_u64().await.ok().map(|header| header as u32);
            assert_eq!(error_code, (paused_count == 1).then_some(0), "{paused_count} clients");
        });
    }
}
