//! A write that its client gave up on never replaces that client's later writes, and a healthy
//! client is never mistaken for such a client.

mod arrival_order;
mod gateway_socket;
mod overwrite_waits;
mod slow_moves;

use std::time::Duration;

use bytes::Bytes;
use futures::future::try_join_all;
use snapdisk_attach::{GatewayConfig, NbdGateway};
use snapdisk_emulator::FaultConfig;
use snapdisk_nbd::{Client, ClientTransmission, Command, Cookie, Request};
use snapdisk_runtime::{Connection, ReadHalf};
use snapdisk_server::ServerConfig;
use snapdisk_sim_runtime::{NetworkConfig, SimulatedNetwork};
use tokio::io::{AsyncReadExt, AsyncWriteExt};

use crate::harness::*;

/// Sends value 1 on `stalled` and gives up on it after `timeout_seconds`. Then it resends it on
/// `healthy`, writes value 2, calls `end_stall`, and requires that value 2 stays.
async fn abandon_write(
    cluster: &Cluster,
    [stalled, healthy]: [Client; 2],
    timeout_seconds: f64,
    should_close: bool,
    end_stall: impl Fn(),
) {
    drop(stalled.write(0, create_block(1)));
    cluster.sleep(timeout_seconds).await;
    let _stalled = (!should_close).then_some(stalled);
    for value in [1, 2] {
        healthy.write(0, create_block(value)).await.unwrap();
    }
    healthy.flush().await.unwrap();
    end_stall();
    cluster.sleep(5.0).await;
    assert_eq!(healthy.read(0, BLOCK_BYTES).await.unwrap(), create_block(2));
    let events = ["abandoned_write_refused", "abandoned_write_not_forwarded"];
    assert_eq!(events.map(|name| cluster.get_event_count(name)).iter().sum::<u64>(), 1);
}

/// Returns a connection that server 1 forwards, and a direct one to the owner, server 0.
async fn connect_twice(cluster: &Cluster) -> [Client; 2] {
    let direct = cluster.connect_new_volumes(0, 1).await.remove(0);
    let forwarded = cluster.connect(1, "v0").await;
    cluster.sleep(5.0).await;
    [forwarded, direct]
}

#[test]
fn write_in_a_paused_forwarder_is_refused() {
    for (timeout_seconds, should_close) in [(3.0, false), (30.0, false), (0.1, true)] {
        run_cluster(2, async |cluster| {
            let clients = connect_twice(cluster).await;
            let forwarder = &cluster.nodes[1].process;
            forwarder.pause();
            abandon_write(cluster, clients, timeout_seconds, should_close, || forwarder.resume())
                .await;
        });
    }
}

#[test]
fn write_delayed_between_forwarder_and_owner_is_refused() {
    run_cluster(2, async |cluster| {
        let clients = connect_twice(cluster).await;
        cluster.set_link_blocked(0, 1, true);
        abandon_write(cluster, clients, 3.0, false, || cluster.set_link_blocked(0, 1, false)).await;
    });
}

#[test]
fn write_delayed_between_client_and_server_is_refused() {
    for (server_name, is_forwarded) in [("server-0", false), ("server-1", true)] {
        for should_close in [false, true] {
            run_cluster(2, async |cluster| {
                let mut clients = connect_twice(cluster).await;
                if !is_forwarded {
                    clients.reverse();
                }
                let set_blocked = |it| cluster.network.set_route_blocked("client", server_name, it);
                set_blocked(true);
                abandon_write(cluster, clients, 2.1, should_close, || set_blocked(false)).await;
            });
        }
    }
}

#[test]
fn connection_can_overwrite_newer_data_some_time_after_a_partition() {
    run_cluster(2, async |cluster| {
        let [forwarded, direct] = connect_twice(cluster).await;
        for (is_blocked, seconds) in [(true, 5.0), (false, 8.0)] {
            cluster.network.set_route_blocked("client", "server-0", is_blocked);
            cluster.sleep(seconds).await;
        }
        forwarded.write(0, create_block(1)).await.unwrap();
        direct.write(0, create_block(2)).await.unwrap();
        assert_eq!(forwarded.read(0, BLOCK_BYTES).await.unwrap(), create_block(2));
    });
}

#[test]
fn write_in_a_paused_forwarder_is_refused_by_the_next_owner() {
    run_cluster(3, async |cluster| {
        let [stalled, healthy] = connect_twice(cluster).await;
        cluster.nodes[1].process.pause();
        drop(stalled.write(0, create_block(1)));
        cluster.sleep(3.0).await;
        healthy.write(0, create_block(2)).await.unwrap();
        cluster.move_volume("v0", 0, 2).await;
        cluster.nodes[1].process.resume();
        stalled.wait_until_closed().await;
        assert_eq!(healthy.read(0, BLOCK_BYTES).await.unwrap(), create_block(2));
        assert_eq!(cluster.get_event_count("abandoned_write_refused"), 1);
    });
}

#[test]
fn delayed_write_without_a_conflict_is_applied() {
    run_cluster(2, async |cluster| {
        let [forwarded, direct] = connect_twice(cluster).await;
        cluster.nodes[1].process.pause();
        let write = forwarded.write(0, create_block(1));
        cluster.sleep(10.0).await;
        direct.write(BLOCK_BYTES.into(), create_block(2)).await.unwrap();
        cluster.nodes[1].process.resume();
        write.await.unwrap();
    });
}

/// Like a filesystem on a kernel client: deep queues on four connections, and a few hot blocks
/// that move from connection to connection, with never two writes of one block in flight.
async fn write_like_a_filesystem(cluster: &Cluster, clients: &[Client], seconds: u64) {
    let end = cluster.runtime.now() + Duration::from_secs(seconds);
    let write_range = async |queue: usize| {
        let is_hot = queue < 4;
        let data = Bytes::from(vec![1; if is_hot { 4096 } else { 32 << 10 }]);
        let mut index = queue;
        while cluster.runtime.now() < end {
            // The first connection has the deepest queue, so its backlog lasts longest.
            index = if is_hot { index + 1 } else { queue % 8 / 2 * (queue % 2) };
            clients[index % clients.len()].write((queue as u64) << 20, data.clone()).await?;
        }
        Ok::<_, snapdisk_nbd::ClientError>(())
    };
    try_join_all((0..128).map(write_range)).await.unwrap();
}

fn shrink_write_buffer(config: &mut ServerConfig) {
    config.engine.write_buffer_bytes = 256 << 10;
}

#[test]
fn healthy_connections_survive_backpressure_and_a_store_outage() {
    for index in 0..2 {
        run_configured_cluster(2, shrink_write_buffer, async |cluster| {
            let export_name = get_write_back_name(&cluster.create_volume("a").await);
            drop(cluster.connect(0, &export_name).await);
            let connections = (0..4).map(|_| cluster.connect(index, &export_name));
            let clients = futures::future::join_all(connections).await;
            let interrupt_store = async {
                for is_unavailable in [true, false] {
                    cluster.sleep(10.0).await;
                    let faults = FaultConfig { is_unavailable, ..FaultConfig::default() };
                    cluster.nodes.iter().for_each(|node| node.set_store_faults(faults.clone()));
                }
            };
            futures::join!(write_like_a_filesystem(cluster, &clients, 30), interrupt_store);
        });
    }
}

#[test]
fn saturated_connection_survives_a_move() {
    run_configured_cluster(2, shrink_write_buffer, async |cluster| {
        let clients = cluster.connect_new_volumes(0, 1).await;
        let move_volume = async {
            cluster.sleep(5.0).await;
            cluster.move_volume("v0", 0, 1).await;
        };
        futures::join!(write_like_a_filesystem(cluster, &clients, 10), move_volume);
    });
}

#[test]
fn delayed_write_without_a_conflict_is_applied_by_the_next_owner() {
    run_cluster(3, async |cluster| {
        let [forwarded, direct] = connect_twice(cluster).await;
        cluster.nodes[1].process.pause();
        let write = forwarded.write(0, create_block(1));
        cluster.sleep(10.0).await;
        direct.write(BLOCK_BYTES.into(), create_block(2)).await.unwrap();
        cluster.move_volume("v0", 0, 2).await;
        cluster.nodes[1].process.resume();
        write.await.unwrap();
    });
}

/// Requires that `client` saves value 2 at `offset`, and that it stays after `end_stall`.
async fn overwrite_block(cluster: &Cluster, client: &Client, offset: u64, end_stall: impl Fn()) {
    client.write(offset, create_block(2)).await.unwrap();
    client.flush().await.unwrap();
    end_stall();
    cluster.sleep(15.0).await;
    assert!(client.read(offset, BLOCK_BYTES).await.unwrap() == create_block(2));
}

#[test]
fn write_of_a_stalled_forwarder_does_not_replace_a_write_that_follows_the_close() {
    for (is_first_write, is_already_connected) in [(false, true), (true, true), (true, false)] {
        run_cluster(2, async |cluster| {
            let [forwarded, mut direct] = connect_twice(cluster).await;
            if !is_first_write {
                forwarded.write(0, create_block(0)).await.unwrap();
            }
            cluster.set_link_blocked(0, 1, true);
            drop(forwarded.write(0, create_block(1)));
            cluster.sleep(0.01).await;
            cluster.nodes[1].process.pause();
            drop(forwarded);
            if !is_already_connected {
                direct = cluster.connect(0, "v0").await;
            }
            overwrite_block(cluster, &direct, 0, || cluster.set_link_blocked(0, 1, false)).await;
        });
    }
}

#[test]
fn write_at_the_end_of_a_large_socket_buffer_is_refused() {
    const BACKLOG_MIB: u64 = 64;
    let configure = |config: &mut ServerConfig| config.engine.write_buffer_bytes = 512 << 10;
    run_seed(0, 0, 0, configure, async |cluster| {
        let config = NetworkConfig { socket_buffer_bytes: 128 << 20, ..NetworkConfig::default() };
        cluster.network = SimulatedNetwork::new(&cluster.simulation, config);
        cluster.nodes = vec![cluster.start_node(0).await];
        let stalled = cluster.connect_new_volumes(0, 1).await.remove(0);
        let data = Bytes::from(vec![1; 64 << 10]);
        for index in (0..BACKLOG_MIB * 16).rev() {
            drop(stalled.write(index << 16, data.clone()));
        }
        cluster.sleep(3.0).await;
        overwrite_block(cluster, &cluster.connect(0, "v0").await, 0, || ()).await;
        assert_eq!(cluster.get_event_count("abandoned_write_refused"), 1);
    });
}

/// Starts `server_count` servers on a network that carries about 3 MB/s on each connection.
async fn start_nodes_on_slow_network(cluster: &mut Cluster, server_count: usize) {
    let latency = Duration::from_millis(10);
    let config = NetworkConfig {
        latency: latency..=latency,
        socket_buffer_bytes: 32 << 10,
        ..NetworkConfig::default()
    };
    cluster.network = SimulatedNetwork::new(&cluster.simulation, config);
    for index in 0..server_count {
        cluster.nodes.push(cluster.start_node(index).await);
    }
}

#[test]
fn write_that_waited_behind_a_closed_window_is_refused_on_a_slow_network() {
    for write_bytes in [2 << 20, 4096] {
        run_cluster(0, async |cluster| {
            start_nodes_on_slow_network(cluster, 2).await;
            let client = cluster.connect_new_volumes(1, 1).await.remove(0);
            client.write(VOLUME_BYTES / 2, create_block(1)).await.unwrap();
            client.disconnect().await;
            cluster.move_volume("v0", 1, 0).await;
            let (stalled, healthy) =
                (cluster.connect(0, "v0").await, cluster.connect(0, "v0").await);
            cluster.nodes[0].set_store_faults(FaultConfig {
                operations: vec![snapdisk_store::Operation::Get],
                key_substring: "/segments/".into(),
                is_unavailable: true,
                ..FaultConfig::default()
            });
            // The server reads nothing behind a write to a part of an uncached block.
            drop(stalled.write(VOLUME_BYTES / 2, vec![1; 512].into()));
            for offset in (0..2_u32 << 20).step_by(write_bytes).rev() {
                drop(stalled.write(offset.into(), vec![1; write_bytes].into()));
            }
            cluster.sleep(5.0).await;
            let end_stall = || cluster.nodes[0].set_store_faults(FaultConfig::default());
            overwrite_block(cluster, &healthy, 0, end_stall).await;
            assert_eq!(cluster.get_event_count("abandoned_write_refused"), 1);
        });
    }
}

#[test]
fn write_behind_many_short_stalls_is_refused_on_a_slow_network() {
    run_configured_cluster(0, shrink_write_buffer, async |cluster| {
        start_nodes_on_slow_network(cluster, 1).await;
        let stalled = cluster.connect_new_volumes(0, 1).await.remove(0);
        let healthy = cluster.connect(0, "v0").await;
        // Each write waits for the upload of the previous one.
        cluster.nodes[0].set_store_latency(Duration::from_millis(400));
        for index in (0..14).rev() {
            drop(stalled.write(index << 20, vec![1; 256 << 10].into()));
        }
        cluster.sleep(2.5).await;
        overwrite_block(cluster, &healthy, 0, || ()).await;
        assert_eq!(cluster.get_event_count("abandoned_write_refused"), 1);
    });
}

#[test]
fn age_of_a_write_includes_the_transfer_of_its_payload() {
    run_cluster(0, async |cluster| {
        start_nodes_on_slow_network(cluster, 1).await;
        let slow = cluster.connect_new_volumes(0, 1).await.remove(0);
        let healthy = cluster.connect(0, "v0").await;
        drop(slow.write(0, vec![1; 16 << 20].into()));
        cluster.sleep(2.1).await;
        overwrite_block(cluster, &healthy, 0, || ()).await;
        assert_eq!(cluster.get_event_count("abandoned_write_refused"), 1);
    });
}

#[test]
fn busy_connections_survive_a_short_pause_of_their_forwarder() {
    run_cluster(2, async |cluster| {
        let export_name = get_write_back_name(&cluster.create_volume("a").await);
        drop(cluster.connect(0, &export_name).await);
        let clients =
            futures::future::join_all((0..4).map(|_| cluster.connect(1, &export_name))).await;
        let pause_forwarder = async {
            cluster.sleep(1.0).await;
            cluster.nodes[1].process.pause();
            cluster.sleep(1.1).await;
            cluster.nodes[1].process.resume();
        };
        // Too slow for the byte count to advance the resend time, and too fast to be quiet.
        let rewrite_range = async {
            for client in clients.iter().cycle().take(150) {
                client.write(0, vec![1; 64 << 10].into()).await.unwrap();
            }
        };
        futures::join!(rewrite_range, pause_forwarder);
    });
}

#[test]
fn busy_writers_of_disjoint_ranges_survive_a_partition() {
    run_cluster(1, async |cluster| {
        let export_name = get_write_back_name(&cluster.create_volume("a").await);
        let clients =
            [cluster.connect(0, &export_name).await, cluster.connect(0, &export_name).await];
        let write_blocks = async |queue: u64| {
            let offset = queue % 2 * VOLUME_BYTES / 2 + queue * u64::from(BLOCK_BYTES);
            for _ in 0..40 {
                clients[queue as usize % 2].write(offset, create_block(1)).await.unwrap();
            }
        };
        let interrupt_network = async {
            for (seconds, is_blocked) in [(0.2, true), (5.0, false)] {
                cluster.sleep(seconds).await;
                cluster.network.set_route_blocked("client", "server-0", is_blocked);
            }
        };
        futures::join!(futures::future::join_all((0..128).map(write_blocks)), interrupt_network);
    });
}

fn minimize_write_buffer(config: &mut ServerConfig) {
    config.engine.write_buffer_bytes = 16 << 10;
}

#[test]
fn backlog_of_a_dead_forwarder_does_not_replace_a_write_on_an_open_connection() {
    run_configured_cluster(2, minimize_write_buffer, async |cluster| {
        let [forwarded, direct] = connect_twice(cluster).await;
        for index in (0..16).rev() {
            drop(forwarded.write(index * u64::from(BLOCK_BYTES), create_block(1)));
        }
        cluster.sleep(0.01).await;
        // The owner has the backlog, but does not receive the close.
        cluster.set_link_blocked(0, 1, true);
        cluster.kill_node(1);
        forwarded.wait_until_closed().await;
        overwrite_block(cluster, &direct, 0, || ()).await;
    });
}

#[test]
fn forwarded_write_is_not_starved_by_rewrites_of_its_block() {
    run_cluster(3, async |cluster| {
        let [forwarded, direct] = connect_twice(cluster).await;
        let clients = [forwarded, direct, cluster.connect(2, "v0").await];
        let end = cluster.runtime.now() + Duration::from_millis(300);
        let rewrite_block = async |client: &Client| {
            while cluster.runtime.now() < end {
                let start = cluster.runtime.now();
                client.write(0, create_block(1)).await.unwrap();
                assert!(cluster.runtime.now() - start < Duration::from_millis(150));
            }
        };
        let queues = [0, 1, 1, 1, 1, 2].map(|index| rewrite_block(&clients[index]));
        futures::future::join_all(queues).await;
    });
}

/// Sends a write of value 1 to each of the first `block_count` blocks and, optionally, DISC. Then
/// it closes the sending direction, and returns the other one.
pub async fn send_writes_and_half_close(
    transmission: ClientTransmission,
    block_count: u64,
    should_disconnect: bool,
) -> ReadHalf {
    let mut bytes = Vec::new();
    for index in 0..block_count {
        let request = Request::new(Command::Write, index * u64::from(BLOCK_BYTES), BLOCK_BYTES);
        bytes.extend(request.encode(Cookie(index)));
        bytes.extend(create_block(1));
    }
    if should_disconnect {
        bytes.extend(Request::new(Command::Disconnect, 0, 0).encode(Cookie(block_count)));
    }
    let Connection { reader, mut writer, .. } = transmission.connection;
    writer.write_all(&bytes).await.unwrap();
    writer.shutdown().await.unwrap();
    reader
}

#[test]
fn writes_before_a_half_close_are_applied_only_if_disc_follows_them() {
    const BLOCK_COUNT: u64 = 40;
    let cases = [0, 1].into_iter().flat_map(|index| [(index, false), (index, true)]);
    for (index, should_disconnect) in cases {
        run_cluster(2, async |cluster| {
            let direct = cluster.connect_new_volumes(0, 1).await.remove(0);
            let transmission = cluster.open_export(index, "v0").await.unwrap();
            // An overlapping write of another connection, which precedes those of this one.
            direct.write(0, create_block(0)).await.unwrap();
            cluster.sleep(1.0).await;
            cluster.nodes[index].process.pause();
            let mut reader =
                send_writes_and_half_close(transmission, BLOCK_COUNT, should_disconnect).await;
            cluster.sleep(0.01).await;
            cluster.nodes[index].process.resume();
            let mut replies = Vec::new();
            let _ = reader.read_to_end(&mut replies).await;
            assert_eq!(!replies.is_empty(), should_disconnect);
            for offset in (0..BLOCK_COUNT).map(|index| index * u64::from(BLOCK_BYTES)) {
                let block = direct.read(offset, BLOCK_BYTES).await.unwrap();
                assert!(block == create_block(should_disconnect.into()), "offset {offset}");
            }
        });
    }
}

#[test]
fn forwarded_writes_before_disc_are_applied_right_after_the_handshake() {
    run_cluster(2, async |cluster| {
        let export_name = get_write_back_name(&cluster.create_volume("v0").await);
        cluster.move_volume("v0", 0, 0).await;
        let transmission = cluster.open_export(1, &export_name).await.unwrap();
        // The margin for clock drift grows with the delay, until it precedes the handshake.
        cluster.network.set_route_blocked("server-1", "server-0", true);
        let mut reader = send_writes_and_half_close(transmission, 8, true).await;
        cluster.sleep(1.7).await;
        cluster.network.set_route_blocked("server-1", "server-0", false);
        let _ = reader.read_to_end(&mut Vec::new()).await;
        let direct = cluster.connect(0, &export_name).await;
        assert!(direct.read(0, BLOCK_BYTES).await.unwrap() == create_block(1));
    });
}

#[test]
fn write_before_disc_does_not_replace_a_write_that_follows_the_close() {
    for index in 0..2 {
        run_configured_cluster(2, minimize_write_buffer, async |cluster| {
            let direct = cluster.connect_new_volumes(0, 1).await.remove(0);
            let transmission = cluster.open_export(index, "v0").await.unwrap();
            let _reader = send_writes_and_half_close(transmission, 16, true).await;
            cluster.sleep(0.001).await;
            overwrite_block(cluster, &direct, 15 * u64::from(BLOCK_BYTES), || ()).await;
            assert_eq!(cluster.get_event_count("abandoned_write_refused"), 1);
        });
    }
}

#[test]
fn write_in_a_paused_forwarder_does_not_outlast_an_attachment() {
    run_cluster(2, async |cluster| {
        cluster.create_volume("a").await;
        drop(cluster.connect(0, "a").await);
        let stalled = cluster.connect(1, "a").await;
        cluster.nodes[1].process.pause();
        drop(stalled.write(0, create_block(1)));
        cluster.sleep(3.0).await;

        let network = cluster.network.get_host_network("gateway");
        let config = GatewayConfig::new("a", vec![cluster.nodes[0].name.clone()], "gateway");
        let gateway =
            NbdGateway::attach(cluster.runtime.clone(), network.clone(), config).await.unwrap();
        let listener = cluster.network.listen("gateway", "gateway");
        let write_and_detach = async {
            let connection = network.connect("gateway").await.unwrap();
            let client =
                Client::connect(&cluster.runtime, connection, &gateway.get_export_name()).await;
            client.unwrap().write(0, create_block(2)).await.unwrap();
            gateway.detach().await.unwrap();
        };
        futures::join!(gateway.serve(&*listener), write_and_detach);

        cluster.nodes[1].process.resume();
        cluster.sleep(5.0).await;
        let client =
            cluster.connect(0, &get_write_back_name(&cluster.read_manifest("a").await)).await;
        assert!(client.read(0, BLOCK_BYTES).await.unwrap() == create_block(2));
    });
}

#[test]
fn write_that_a_stalled_proxy_delivers_to_a_server_just_before_its_close_is_refused() {
    for server_index in [0, 1] {
        run_cluster(2, async |cluster| {
            let direct = cluster.connect_new_volumes(0, 1).await.remove(0);
            let proxy = cluster.connect(server_index, "v0").await;
            cluster.sleep(3.0).await;
            direct.write(0, create_block(2)).await.unwrap();
            cluster.sleep(1.0).await;
            drop([BLOCK_BYTES.into(), 0].map(|offset| proxy.write(offset, create_block(1))));
            cluster.sleep(0.01).await;
            drop(proxy);
            cluster.sleep(1.0).await;
            assert!(direct.read(0, BLOCK_BYTES).await.unwrap() == create_block(2));
        });
    }
}
