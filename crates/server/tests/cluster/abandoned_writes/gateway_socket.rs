//! Abandoned writes, and healthy clients, on several connections to one gateway.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::join_all;
use snapdisk_attach::{GatewayConfig, NbdGateway};
use snapdisk_emulator::FaultConfig;
use snapdisk_nbd::{Client, ClientHandshake, ClientTransmission, Command, Cookie, Request};
use snapdisk_runtime::Connection;
use snapdisk_sim_runtime::{DiskFaults, Process, SimulatedDisk};
use tokio::io::{AsyncReadExt, AsyncWriteExt};

use super::{overwrite_block, write_like_a_filesystem};
use crate::harness::*;

const HOST: &str = "gateway";
const READ_BYTES: u32 = 24 << 20;

async fn start_gateway(cluster: &Cluster) -> Process {
    start_gateway_with_disk_faults(cluster, DiskFaults::default()).await
}

async fn start_gateway_with_disk_faults(cluster: &Cluster, faults: DiskFaults) -> Process {
    cluster.create_volume("work").await;
    let process = cluster.simulation.start_process(HOST, 0);
    let config = GatewayConfig::new("work", vec![cluster.nodes[0].name.clone()], HOST);
    let config = GatewayConfig { write_buffer_bytes: 256 << 10, ..config };
    let attach =
        NbdGateway::attach(process.get_runtime(), cluster.network.get_host_network(HOST), config);
    let gateway = process.run_task(attach).await.unwrap().unwrap();
    let simulation = cluster.simulation.clone();
    let gateway = gateway.with_spill_files(Arc::new(move || {
        let disk = SimulatedDisk::new(&simulation);
        disk.set_faults(faults.clone());
        Ok(disk)
    }));
    let listener = cluster.network.listen(HOST, HOST);
    drop(process.run_task(async move { gateway.serve(&*listener).await }));
    process
}

async fn open_socket(cluster: &Cluster) -> ClientTransmission {
    let connection = cluster.network.get_host_network(HOST).connect(HOST).await.unwrap();
    ClientHandshake::start(connection).await.unwrap().open_export("work").await.unwrap()
}

async fn connect_client(cluster: &Cluster) -> Client {
    Client::start(&cluster.runtime, open_socket(cluster).await)
}

fn encode_write(offset: u64) -> Vec<u8> {
    let header = Request::new(Command::Write, offset, BLOCK_BYTES).encode(Cookie(offset));
    [&header[..], &create_block(1)].concat()
}

/// Sends a write of value 1, behind reads whose replies exceed the connection's queue.
async fn send_write_behind_reads(cluster: &Cluster, offset: u64) -> Connection {
    let mut connection = open_socket(cluster).await.connection;
    let reads = Request::new(Command::Read, 0, READ_BYTES).encode(Cookie(1)).repeat(3);
    connection.writer.write_all(&[reads, encode_write(offset)].concat()).await.unwrap();
    connection
}

async fn discard_read_replies(cluster: &Cluster, connection: &mut Connection) {
    let mut replies = (&mut connection.reader).take(3 * u64::from(READ_BYTES));
    tokio::io::copy(&mut replies, &mut tokio::io::sink()).await.ok();
    cluster.sleep(1.0).await;
}

#[test]
fn write_behind_unread_replies_is_refused_only_if_its_range_was_written() {
    for (offset, expected_value) in [(0, 2), (BLOCK_BYTES.into(), 1)] {
        run_cluster(1, async |cluster| {
            start_gateway(cluster).await;
            let mut stalled = send_write_behind_reads(cluster, offset).await;
            cluster.sleep(3.0).await;
            let client = connect_client(cluster).await;
            client.write(0, create_block(2)).await.unwrap();
            discard_read_replies(cluster, &mut stalled).await;
            assert!(
                client.read(offset, BLOCK_BYTES).await.unwrap() == create_block(expected_value)
            );
        });
    }
}

#[test]
fn write_behind_unread_replies_does_not_replace_one_from_a_pause() {
    run_cluster(1, async |cluster| {
        let gateway = start_gateway(cluster).await;
        let client = connect_client(cluster).await;
        let mut stalled = send_write_behind_reads(cluster, 0).await;
        gateway.pause();
        cluster.sleep(3.0).await;
        let write = client.write(0, create_block(2));
        cluster.sleep(0.1).await;
        gateway.resume();
        write.await.unwrap();
        discard_read_replies(cluster, &mut stalled).await;
        assert!(client.read(0, BLOCK_BYTES).await.unwrap() == create_block(2));
    });
}

/// A Unix socket has no arrival times, so the gateway applies only one of the writes.
#[test]
fn write_from_the_start_of_a_pause_does_not_replace_one_from_its_end() {
    for (old_index, new_index) in [(0, 1), (1, 0)] {
        run_cluster(1, async |cluster| {
            let gateway = start_gateway(cluster).await;
            let clients = join_all([(); 2].map(|()| connect_client(cluster))).await;
            gateway.pause();
            let abandoned_write = clients[old_index].write(0, create_block(1));
            cluster.sleep(3.0).await;
            let write = clients[new_index].write(0, create_block(2));
            cluster.sleep(0.1).await;
            gateway.resume();
            let is_acknowledged = write.await.is_ok();
            cluster.sleep(1.0).await;
            let block = connect_client(cluster).await.read(0, BLOCK_BYTES).await.unwrap();
            let expected = create_block(if is_acknowledged { 2 } else { 1 });
            assert!(block == expected, "an abandoned write replaced a newer one");
            assert_ne!(abandoned_write.await.is_ok(), is_acknowledged);
        });
    }
}

#[test]
fn overlapping_writes_survive_a_short_pause_and_slow_handshakes() {
    run_cluster(1, async |cluster| {
        let gateway = start_gateway(cluster).await;
        let connect_slowly = async |()| {
            let connection = cluster.network.get_host_network(HOST).connect(HOST).await.unwrap();
            cluster.sleep(3.0).await;
            Client::connect(&cluster.runtime, connection, "work").await.unwrap()
        };
        let clients = join_all([(); 2].map(connect_slowly)).await;
        for pause_seconds in [0.05, 1.5] {
            gateway.pause();
            let writes: Vec<_> = clients.iter().map(|it| it.write(0, create_block(1))).collect();
            cluster.sleep(pause_seconds).await;
            gateway.resume();
            futures::future::try_join_all(writes).await.unwrap();
        }
    });
}

/// The simulator's latency limit allows each of these waits, so this test bounds their number.
#[test]
fn connection_waits_for_a_close_once_for_each_silence() {
    run_cluster(1, async |cluster| {
        start_gateway(cluster).await;
        let clients = [connect_client(cluster).await, connect_client(cluster).await];
        // The first connection is silent while the second one opens. Later both are silent for 3 s.
        for expected_count in [1, 2] {
            let start = cluster.runtime.now();
            for client in clients.iter().rev().cycle().take(20) {
                client.write(0, create_block(1)).await.unwrap();
            }
            assert_eq!(cluster.get_event_count("gateway_close_awaited"), expected_count);
            let duration = cluster.runtime.now() - start;
            assert!(duration < Duration::from_millis(150), "20 writes took {duration:?}");
            cluster.sleep(3.0).await;
        }
    });
}

#[test]
fn write_that_a_stalled_proxy_delivers_just_before_its_close_is_refused() {
    for (is_reconnection, timeout_seconds) in [(true, 0.1), (true, 3.0), (false, 3.0)] {
        run_cluster(1, async |cluster| {
            start_gateway(cluster).await;
            let mut client = connect_client(cluster).await;
            let mut proxy = open_socket(cluster).await.connection;
            cluster.sleep(timeout_seconds).await;
            if is_reconnection {
                client = connect_client(cluster).await;
            }
            let deliver_backlog = async {
                cluster.sleep(1.0).await;
                let backlog = [encode_write(BLOCK_BYTES.into()), encode_write(0)].concat();
                proxy.writer.write_all(&backlog).await.unwrap();
                cluster.sleep(0.05).await;
                drop(proxy);
            };
            futures::join!(overwrite_block(cluster, &client, 0, || ()), deliver_backlog);
        });
    }
}

/// Until the close, the gateway receives the same bytes as from a healthy client.
#[test]
#[should_panic(expected = "an abandoned write replaced a newer one")]
fn write_that_a_proxy_delivers_long_before_its_close_is_refused() {
    run_cluster(1, async |cluster| {
        start_gateway(cluster).await;
        let mut proxy = open_socket(cluster).await.connection;
        cluster.sleep(3.0).await;
        let client = connect_client(cluster).await;
        client.write(0, create_block(2)).await.unwrap();
        proxy.writer.write_all(&encode_write(0)).await.unwrap();
        cluster.sleep(1.0).await;
        drop(proxy);
        let block = client.read(0, BLOCK_BYTES).await.unwrap();
        expect_fresh_block(&block, 2, 1, "an abandoned write replaced a newer one");
    });
}

/// A proxy delivers `write_count` abandoned writes, and closes as soon as it has sent them.
fn deliver_abandoned_backlog(write_count: usize) {
    run_cluster(1, async |cluster| {
        start_gateway(cluster).await;
        let mut proxy = open_socket(cluster).await.connection;
        cluster.sleep(3.0).await;
        let client = connect_client(cluster).await;
        client.write(0, create_block(2)).await.unwrap();
        let backlog = encode_write(0).repeat(write_count);
        let send = proxy.writer.write_all(&backlog);
        cluster.runtime.timeout(Duration::from_secs(5), send).await.ok();
        drop(proxy);
        cluster.sleep(3.0).await;
        let block = client.read(0, BLOCK_BYTES).await.unwrap();
        expect_fresh_block(&block, 2, 1, "an abandoned write replaced a newer one");
    });
}

#[test]
fn proxy_backlog_above_the_socket_buffer_is_refused() {
    deliver_abandoned_backlog(1024);
}

#[test]
fn proxy_backlog_above_the_read_ahead_limit_is_refused() {
    deliver_abandoned_backlog(17 << 10);
    deliver_abandoned_backlog(34 << 10);
}

/// The backlog exceeds the read-ahead's memory, and looks like a proxy's until all of it has been read.
fn write_through_spill_file(faults: DiskFaults, expect_success: bool) {
    const WRITE_BYTES: u32 = 1 << 20;
    run_cluster(1, async move |cluster| {
        start_gateway_with_disk_faults(cluster, faults.clone()).await;
        let writer = connect_client(cluster).await;
        cluster.sleep(3.0).await;
        let client = connect_client(cluster).await;
        client.write(0, create_block(2)).await.unwrap();
        let get_offset = |value: u8| u64::from(value % 16) * u64::from(WRITE_BYTES);
        let create_data = |value: u8| Bytes::from(vec![value; WRITE_BYTES as usize]);
        let writes = (0..144).map(|value| writer.write(get_offset(value), create_data(value)));
        let results = join_all(writes).await;
        assert_eq!(results.iter().all(Result::is_ok), expect_success);
        for value in 128..144 {
            let data = client.read(get_offset(value), WRITE_BYTES).await.unwrap();
            assert!(data == create_data(value) || !expect_success);
            assert!(data[BLOCK_BYTES as usize..].iter().all(|byte| *byte == data[data.len() - 1]));
        }
    });
}

#[test]
fn healthy_backlog_above_the_read_ahead_memory_is_applied() {
    write_through_spill_file(DiskFaults::default(), true);
}

#[test]
fn faulty_spill_file_closes_only_its_connection() {
    write_through_spill_file(DiskFaults { error_probability: 1.0, ..DiskFaults::default() }, false);
    write_through_spill_file(
        DiskFaults { corruption_probability: 1.0, ..DiskFaults::default() },
        false,
    );
}

/// A proxy needs longer than the delay of its close for the writes before the overlapping one.
#[test]
fn proxy_backlog_that_starts_with_other_ranges_is_refused() {
    run_cluster(1, async |cluster| {
        start_gateway(cluster).await;
        let mut proxy = open_socket(cluster).await.connection;
        cluster.sleep(3.0).await;
        let client = connect_client(cluster).await;
        client.write(0, create_block(2)).await.unwrap();
        for block_index in (0..20).rev() {
            let write = encode_write(block_index * u64::from(BLOCK_BYTES));
            proxy.writer.write_all(&write).await.unwrap();
            cluster.sleep(0.02).await;
        }
        drop(proxy);
        cluster.sleep(3.0).await;
        let block = client.read(0, BLOCK_BYTES).await.unwrap();
        expect_fresh_block(&block, 2, 1, "an abandoned write replaced a newer one");
    });
}

#[test]
fn filesystem_on_several_connections_survives_a_pause_of_its_gateway() {
    run_cluster(1, async |cluster| {
        let gateway = start_gateway(cluster).await;
        let clients = join_all([(); 4].map(|()| connect_client(cluster))).await;
        let pause_gateway = async {
            cluster.sleep(3.0).await;
            gateway.pause();
            cluster.sleep(5.0).await;
            gateway.resume();
        };
        futures::join!(write_like_a_filesystem(cluster, &clients, 12), pause_gateway);
    });
}

#[test]
fn clients_that_overwrite_each_other_survive_a_store_outage() {
    run_cluster(1, async |cluster| {
        start_gateway(cluster).await;
        let clients = join_all([(); 3].map(|()| connect_client(cluster))).await;
        let node = &cluster.nodes[0];
        node.set_store_faults(FaultConfig { is_unavailable: true, ..FaultConfig::default() });
        let data = Bytes::from(vec![1; 16 << 10]);
        let mut writes = Vec::new();
        for (client, write_count) in clients.iter().zip([28, 8, 1]) {
            writes.extend((0..write_count).map(|_| client.write(0, data.clone())));
            cluster.runtime.sleep(Duration::from_secs(5)).await;
        }
        node.set_store_faults(FaultConfig::default());
        futures::future::try_join_all(writes).await.unwrap();
    });
}

/// The first write waits for a possible close, because another connection has written its range.
#[test]
fn write_before_disc_is_applied_beside_a_disjoint_writer() {
    run_cluster(1, async |cluster| {
        start_gateway(cluster).await;
        let mut connection = open_socket(cluster).await.connection;
        cluster.sleep(0.1).await;
        let (client, offset) = (connect_client(cluster).await, BLOCK_BYTES.into());
        client.write(0, create_block(2)).await.unwrap();
        cluster.sleep(3.0).await;
        let disconnect = Request::new(Command::Disconnect, 0, 0).encode(Cookie(1)).to_vec();
        let requests = [encode_write(0), encode_write(offset), disconnect].concat();
        connection.writer.write_all(&requests).await.unwrap();
        connection.writer.shutdown().await.unwrap();
        cluster.sleep(0.05).await;
        client.write(offset, create_block(3)).await.unwrap();
        cluster.sleep(1.0).await;
        let block = client.read(0, BLOCK_BYTES).await.unwrap();
        assert!(block == create_block(1), "a write before DISC was dropped");
        let block = client.read(offset, BLOCK_BYTES).await.unwrap();
        assert!(block == create_block(3), "an abandoned write replaced a newer one");
    });
}

/// Each write waits for a possible close, because a later connection has written its range.
#[test]
fn large_rewrites_on_several_connections_survive_a_long_store_outage() {
    run_cluster(1, async |cluster| {
        start_gateway(cluster).await;
        let clients = join_all([(); 4].map(|()| connect_client(cluster))).await;
        cluster.sleep(3.0).await;
        let (later_client, data) = (connect_client(cluster).await, Bytes::from(vec![1; 1 << 20]));
        later_client.write(0, vec![2; 4 << 20].into()).await.unwrap();
        let node = &cluster.nodes[0];
        node.set_store_faults(FaultConfig { is_unavailable: true, ..FaultConfig::default() });
        let mut writes = vec![later_client.write(4 << 20, data.clone())];
        cluster.sleep(0.1).await;
        writes
            .extend(clients.iter().zip(0..).map(|(it, index)| it.write(index << 20, data.clone())));
        cluster.sleep(90.0).await;
        node.set_store_faults(FaultConfig::default());
        futures::future::try_join_all(writes).await.unwrap();
    });
}

/// The longer delivery exceeds the limit on the wait for a close.
#[test]
fn slow_proxy_backlog_is_refused() {
    for duration_seconds in [5, 70] {
        run_cluster(1, async |cluster| {
            start_gateway(cluster).await;
            let mut proxy = open_socket(cluster).await.connection;
            cluster.sleep(3.0).await;
            let client = connect_client(cluster).await;
            client.write(0, create_block(2)).await.unwrap();
            for _ in 0..duration_seconds * 20 {
                proxy.writer.write_all(&encode_write(0).repeat(10)).await.ok();
                cluster.sleep(0.05).await;
            }
            drop(proxy);
            cluster.sleep(3.0).await;
            let block = client.read(0, BLOCK_BYTES).await.unwrap();
            expect_fresh_block(&block, 2, 1, "an abandoned write replaced a newer one");
        });
    }
}

/// The proxy cannot send the payload, and therefore its close, while the write buffer is full.
#[test]
fn large_write_that_a_proxy_delivers_in_a_store_outage_is_refused() {
    run_cluster(1, async |cluster| {
        start_gateway(cluster).await;
        let mut proxy = open_socket(cluster).await.connection;
        cluster.sleep(3.0).await;
        let client = connect_client(cluster).await;
        client.write(0, create_block(2)).await.unwrap();
        let node = &cluster.nodes[0];
        node.set_store_faults(FaultConfig { is_unavailable: true, ..FaultConfig::default() });
        let _write = client.write(16 << 20, vec![2; 1 << 20].into());
        cluster.sleep(3.0).await;
        let deliver_write = async {
            let header = Request::new(Command::Write, 0, 8 << 20).encode(Cookie(0));
            proxy.writer.write_all(&[&header[..], &vec![1; 8 << 20]].concat()).await.unwrap();
            cluster.sleep(0.05).await;
            drop(proxy);
        };
        let end_outage = async {
            cluster.sleep(3.0).await;
            node.set_store_faults(FaultConfig::default());
        };
        futures::join!(deliver_write, end_outage);
        cluster.sleep(3.0).await;
        let block = client.read(0, BLOCK_BYTES).await.unwrap();
        expect_fresh_block(&block, 2, 1, "an abandoned write replaced a newer one");
    });
}
