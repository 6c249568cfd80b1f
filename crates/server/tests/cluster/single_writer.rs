//! A single-writer volume applies a write only if no other connection has written since the handshake
//! of its connection.

use std::time::Duration;

use snapdisk_api::{
    CreateSnapshotRequest, DurabilityClass, ErrorCode, ForkVolumeRequest, RequestId,
    UpdateVolumeRequest,
};
use snapdisk_attach::{GatewayConfig, NbdGateway};
use snapdisk_emulator::FaultConfig;
use snapdisk_nbd::{Client, ClientError, TransmissionFlags};
use snapdisk_server::{Server, ServerConfig};
use snapdisk_sim_runtime::Process;

use crate::harness::*;
use crate::replicated_takeover::connect_replicated_volume;

const VOLUME: &str = "v0";
const GATEWAY_HOST: &str = "gateway";

/// Returns the volume's setting afterwards.
async fn update_volume(
    cluster: &Cluster,
    name: &'static str,
    request: UpdateVolumeRequest,
) -> Result<bool, ErrorCode> {
    let id = RequestId(cluster.runtime.random_u64());
    let call = async move |server: Server| server.volumes.update_volume(id, name, request).await;
    cluster.nodes[0].call(call).await.map(|info| info.single_writer).map_err(|error| error.code)
}

pub async fn set_single_writer(
    cluster: &Cluster,
    name: &'static str,
    value: bool,
) -> Result<bool, ErrorCode> {
    update_volume(
        cluster,
        name,
        UpdateVolumeRequest { single_writer: Some(value), ..Default::default() },
    )
    .await
}

/// Returns the export name with its token. Server 0 owns the volume.
async fn create_single_writer_volume(cluster: &Cluster) -> String {
    let export_name = get_write_back_name(&cluster.create_volume(VOLUME).await);
    assert_eq!(set_single_writer(cluster, VOLUME, true).await, Ok(true));
    cluster.move_volume(VOLUME, 0, 0).await;
    export_name
}

async fn start_gateway(cluster: &Cluster) -> (Process, NbdGateway) {
    let process = cluster.simulation.start_process(GATEWAY_HOST, 0);
    let servers = cluster.nodes.iter().map(|node| node.name.clone()).collect();
    let network = cluster.network.get_host_network(GATEWAY_HOST);
    let attach = NbdGateway::attach(
        process.get_runtime(),
        network,
        GatewayConfig::new(VOLUME, servers, GATEWAY_HOST),
    );
    let gateway = process.run_task(attach).await.unwrap().unwrap();
    let (listener, server) = (cluster.network.listen(GATEWAY_HOST, GATEWAY_HOST), gateway.clone());
    drop(process.run_task(async move { server.serve(&*listener).await }));
    (process, gateway)
}

async fn connect_to_gateway(cluster: &Cluster) -> Client {
    let connection =
        cluster.network.get_host_network(GATEWAY_HOST).connect(GATEWAY_HOST).await.unwrap();
    Client::connect(&cluster.runtime, connection, VOLUME).await.unwrap()
}

fn has_multi_conn(client: &Client) -> bool {
    client.get_export().flags.contains(TransmissionFlags::CAN_MULTI_CONN)
}

async fn write_value(client: &Client, value: u64) {
    client.write(0, create_block(value)).await.unwrap();
}

async fn expect_value(client: &Client, expected: u64) {
    let data = client.read(0, BLOCK_BYTES).await.unwrap();
    assert!(data == create_block(expected), "block 0 has value {}, not {expected}", data[0]);
}

/// Uses a block that no connection has written, which a multi-writer volume would accept.
async fn expect_refusal(client: &Client, reader: &Client) {
    let offset = VOLUME_BYTES / 2;
    let result = client.write(offset, create_block(9)).await;
    assert!(matches!(result, Err(ClientError::Disconnected(_))), "{result:?}");
    assert!(reader.read(offset, BLOCK_BYTES).await.unwrap() == create_block(0));
}

/// For the receiver, a write that a proxy holds equals one that its client sends later.
async fn deliver_write_after_a_later_one(
    cluster: &Cluster,
    connect: impl AsyncFn(usize) -> Client,
) {
    for is_first_write in [false, true] {
        for delay_seconds in [0.0, 0.5, 3.0] {
            let proxied = connect(0).await;
            if !is_first_write {
                write_value(&proxied, 0).await;
            }
            cluster.sleep(delay_seconds).await;
            let healthy = connect(1).await;
            write_value(&healthy, 2).await;
            assert!(
                proxied.write(0, create_block(1)).await.is_err(),
                "an abandoned write was applied"
            );
            expect_value(&healthy, 2).await;
        }
    }
}

#[test]
fn write_that_a_proxy_delivers_to_a_server_without_a_close_is_refused() {
    run_cluster(2, async |cluster| {
        let export_name = create_single_writer_volume(cluster).await;
        for (server_indexes, name) in
            [([0, 0], VOLUME), ([0, 1], &export_name), ([1, 0], &export_name), ([1, 1], VOLUME)]
        {
            let connect = async |index: usize| cluster.connect(server_indexes[index], name).await;
            deliver_write_after_a_later_one(cluster, connect).await;
        }
    });
}

#[test]
fn write_that_a_proxy_delivers_to_a_gateway_without_a_close_is_refused() {
    run_cluster(1, async |cluster| {
        create_single_writer_volume(cluster).await;
        start_gateway(cluster).await;
        deliver_write_after_a_later_one(cluster, async |_| connect_to_gateway(cluster).await).await;
    });
}

#[test]
fn write_in_a_briefly_paused_forwarder_is_refused_by_the_next_owner() {
    for (phase_index, server_index) in (0..10).flat_map(|index| [(index, 0), (index, 2)]) {
        run_cluster(3, async |cluster| {
            create_single_writer_volume(cluster).await;
            let stalled = cluster.connect(1, VOLUME).await;
            cluster.sleep(5.0).await;
            let healthy = cluster.connect(server_index, VOLUME).await;
            cluster.sleep(f64::from(phase_index) * 0.053).await;
            cluster.nodes[1].process.pause();
            let abandoned_write = stalled.write(0, create_block(1));
            let overwrite = async {
                cluster.sleep(0.7).await;
                healthy.write(0, create_block(2)).await.is_ok()
            };
            let resume_forwarder = async {
                cluster.sleep(1.2).await;
                cluster.nodes[1].process.resume();
            };
            let (is_overwritten, (), ()) =
                futures::join!(overwrite, cluster.move_volume(VOLUME, 0, 2), resume_forwarder);
            assert_ne!(abandoned_write.await.is_ok(), is_overwritten);
            expect_value(&cluster.connect(2, VOLUME).await, if is_overwritten { 2 } else { 1 })
                .await;
        });
    }
}

#[test]
fn write_is_refused_after_a_stop_of_all_members_clocks_in_a_store_outage() {
    let configure =
        |config: &mut ServerConfig| config.cluster.failure_domain = Some(config.name.clone());
    run_configured_cluster(3, configure, async |cluster| {
        connect_replicated_volume(cluster, 0, VOLUME, VOLUME_BYTES).await.disconnect().await;
        assert_eq!(set_single_writer(cluster, VOLUME, true).await, Ok(true));
        let (first, second) = (cluster.connect(0, VOLUME).await, cluster.connect(0, VOLUME).await);
        let outage = FaultConfig { is_unavailable: true, ..FaultConfig::default() };
        cluster.nodes.iter().for_each(|node| node.set_store_faults(outage.clone()));
        cluster.sleep(3.0).await;
        cluster.nodes.iter().for_each(|node| node.process.pause_and_stop_clock());
        cluster.sleep(4.0).await;
        cluster.nodes.iter().for_each(|node| node.process.resume());
        write_value(&second, 2).await;
        assert!(first.write(0, create_block(1)).await.is_err());
        expect_value(&second, 2).await;
    });
}

#[test]
fn gateway_applies_only_one_of_two_writes_from_a_short_pause() {
    run_cluster(1, async |cluster| {
        create_single_writer_volume(cluster).await;
        let (process, _) = start_gateway(cluster).await;
        for (old_index, new_index) in [(0, 1), (1, 0)] {
            let clients = [connect_to_gateway(cluster).await, connect_to_gateway(cluster).await];
            process.pause();
            let abandoned_write = clients[old_index].write(0, create_block(1));
            cluster.sleep(1.0).await;
            let write = clients[new_index].write(0, create_block(2));
            cluster.sleep(0.01).await;
            process.resume();
            let is_overwritten = write.await.is_ok();
            assert_ne!(abandoned_write.await.is_ok(), is_overwritten);
            expect_value(&connect_to_gateway(cluster).await, if is_overwritten { 2 } else { 1 })
                .await;
        }
    });
}

#[test]
fn readers_neither_refuse_the_writer_nor_are_refused() {
    run_cluster(2, async |cluster| {
        let export_name = create_single_writer_volume(cluster).await;
        let previous_writer = cluster.connect(1, &export_name).await;
        write_value(&previous_writer, 1).await;
        let writer = cluster.connect(0, &export_name).await;
        for value in 2..5 {
            let new_reader = cluster.connect(value as usize % 2, VOLUME).await;
            write_value(&writer, value).await;
            for reader in [&previous_writer, &new_reader] {
                reader.flush().await.unwrap();
                expect_value(reader, value).await;
            }
        }
        expect_refusal(&previous_writer, &writer).await;
        write_value(&writer, 5).await;
    });
}

#[test]
fn rule_holds_across_moves_and_a_shutdown() {
    run_cluster(4, async |cluster| {
        let export_name = create_single_writer_volume(cluster).await;
        let mut older_clients = Vec::new();
        for server_index in 0..3 {
            older_clients.push(cluster.connect(server_index, &export_name).await);
        }
        let load = Load::start(&cluster.runtime, cluster.connect(1, &export_name).await, 0);
        for (target_index, older_client) in (1..).zip(older_clients) {
            cluster.sleep(1.0).await;
            cluster.move_volume(VOLUME, 0, target_index).await;
            if target_index == 3 {
                cluster.nodes[3].call(async |server| server.shut_down().await).await.unwrap();
            }
            expect_refusal(&older_client, &cluster.connect(0, &export_name).await).await;
        }
        load.finish().await;
    });
}

/// The next owner applies no write, so only the manifest can show that the connection is outdated.
#[test]
fn write_before_a_move_refuses_an_older_connection_after_it() {
    run_cluster(3, async |cluster| {
        let export_name = create_single_writer_volume(cluster).await;
        let older = cluster.connect(1, &export_name).await;
        let writer = cluster.connect(0, &export_name).await;
        write_value(&writer, 1).await;
        writer.disconnect().await;
        let newer = cluster.connect(1, &export_name).await;
        cluster.move_volume(VOLUME, 0, 2).await;
        expect_refusal(&older, &newer).await;
        write_value(&newer, 2).await;
    });
}

#[test]
fn write_of_a_paused_forwarder_is_refused_after_an_idle_release() {
    let configure =
        |config: &mut ServerConfig| config.cluster.idle_release_timeout = Duration::from_secs(5);
    run_configured_cluster(3, configure, async |cluster| {
        let export_name = create_single_writer_volume(cluster).await;
        let stalled = cluster.connect(1, &export_name).await;
        cluster.nodes[1].process.pause_and_stop_clock();
        cluster.move_volume(VOLUME, 0, 2).await;
        let writer = cluster.connect(2, &export_name).await;
        write_value(&writer, 2).await;
        writer.disconnect().await;
        cluster.wait_until(async || cluster.get_owner_name(VOLUME).await.is_none()).await;
        cluster.nodes[1].process.resume();
        expect_refusal(&stalled, &cluster.connect(0, &export_name).await).await;
    });
}

#[test]
fn rule_holds_for_plain_connections_after_a_failover() {
    run_cluster(3, async |cluster| {
        create_single_writer_volume(cluster).await;
        let before_failover = cluster.connect(1, VOLUME).await;
        write_value(&cluster.connect(0, VOLUME).await, 1).await;
        cluster.kill_node(0);
        let (older, writer) = (cluster.connect(1, VOLUME).await, cluster.connect(2, VOLUME).await);
        expect_refusal(&before_failover, &writer).await;
        write_value(&writer, 2).await;
        expect_refusal(&older, &writer).await;
    });
}

#[test]
fn rule_holds_on_a_gateway_across_a_move_and_a_failover() {
    run_cluster(3, async |cluster| {
        create_single_writer_volume(cluster).await;
        start_gateway(cluster).await;
        let (older, writer) =
            (connect_to_gateway(cluster).await, connect_to_gateway(cluster).await);
        assert!(!has_multi_conn(&writer));
        write_value(&writer, 1).await;
        cluster.move_volume(VOLUME, 0, 1).await;
        write_value(&writer, 2).await;
        cluster.kill_node(1);
        expect_value(&older, 2).await;
        expect_refusal(&older, &writer).await;
        write_value(&writer, 3).await;
    });
}

#[test]
fn write_between_the_accept_and_the_handshake_refuses_no_connection() {
    for address in ["server-0", GATEWAY_HOST] {
        run_cluster(1, async |cluster| {
            create_single_writer_volume(cluster).await;
            if address == GATEWAY_HOST {
                start_gateway(cluster).await;
            }
            let network = cluster.network.get_host_network(GATEWAY_HOST);
            let connections = [network.connect(address).await, network.connect(address).await];
            for (value, connection) in (1..).zip(connections) {
                let client = Client::connect(&cluster.runtime, connection.unwrap(), VOLUME).await;
                write_value(&client.unwrap(), value).await;
            }
        });
    }
}

#[test]
fn setting_changes_only_while_the_volume_is_unused() {
    run_cluster(3, async |cluster| {
        let mut export_name = get_write_back_name(&cluster.create_volume(VOLUME).await);
        for value in [true, false] {
            cluster.move_volume(VOLUME, 0, 0).await;
            let client = cluster.connect(1, &export_name).await;
            assert_eq!(has_multi_conn(&client), value);
            assert_eq!(set_single_writer(cluster, VOLUME, value).await, Err(ErrorCode::InUse));
            assert_eq!(set_single_writer(cluster, VOLUME, !value).await, Ok(!value));
            let request = UpdateVolumeRequest {
                durability: Some(DurabilityClass::Replicated),
                single_writer: Some(value),
                ..Default::default()
            };
            assert_eq!(update_volume(cluster, VOLUME, request).await, Err(ErrorCode::InUse));
            write_value(&client, 1).await;
            client.disconnect().await;

            let (_process, gateway) = start_gateway(cluster).await;
            assert_eq!(set_single_writer(cluster, VOLUME, value).await, Err(ErrorCode::InUse));
            gateway.detach().await.unwrap();
            cluster.sleep(1.0).await;
            export_name = get_write_back_name(&cluster.read_manifest(VOLUME).await);
            assert_eq!(set_single_writer(cluster, VOLUME, value).await, Ok(value));
        }
        let clients =
            [cluster.connect(0, &export_name).await, cluster.connect(1, &export_name).await];
        for (value, client) in (1..5).zip(clients.iter().cycle()) {
            write_value(client, value).await;
        }
    });
}

#[test]
fn fork_inherits_the_setting_and_a_snapshot_keeps_multi_conn() {
    run_cluster(1, async |cluster| {
        create_single_writer_volume(cluster).await;
        let create_forks = async |server: Server| {
            let request = CreateSnapshotRequest { name: "first".into() };
            server.volumes.create_snapshot(RequestId(1), VOLUME, request).await.unwrap();
            for (id, snapshot) in [(2, None), (3, Some("first".into()))] {
                let request = ForkVolumeRequest {
                    name: format!("fork-{id}"),
                    snapshot,
                    ..Default::default()
                };
                assert!(
                    server
                        .volumes
                        .fork_volume(RequestId(id), VOLUME, request)
                        .await
                        .unwrap()
                        .single_writer
                );
            }
        };
        cluster.nodes[0].call(create_forks).await;
        for name in ["fork-2", "fork-3"] {
            let (older, writer) = (cluster.connect(0, name).await, cluster.connect(0, name).await);
            write_value(&writer, 1).await;
            expect_refusal(&older, &writer).await;
        }
        assert!(has_multi_conn(&cluster.connect(0, "v0@first").await));
    });
}
