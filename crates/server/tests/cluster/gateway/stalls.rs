//! Limits, damage and outages that may delay a gateway's requests, but must not end its attachment.

use std::time::Duration;

use futures::FutureExt;
use futures::future::{join_all, try_join_all};
use snapdisk_attach::{GatewayConfig, GatewayError, NbdGateway, StartMode};
use snapdisk_format::LogId;
use snapdisk_format::keys::get_object_key;
use snapdisk_nbd::option::ReplyType;
use snapdisk_nbd::{
    Client, ClientError, Command, CommandFlags, Cookie, ErrorCode, Request, ServerHandshake,
    TransportError,
};
use snapdisk_protocol::encode_message;
use snapdisk_protocol::gateway::Refusal;
use snapdisk_runtime::{Connection, Task};
use snapdisk_server::ServerConfig;
use snapdisk_store::StoreBackend;
use tokio::io::{AsyncReadExt, AsyncWriteExt};

use super::shared_memory::TestMemory;
use super::{GATEWAY_HOST, cut_off_store, open_socket, serve_socket};
use crate::damaged_restore::{create_snapshot, disable_cache, write_block};
use crate::harness::{BLOCK_BYTES, Cluster, create_block, run_cluster, run_configured_cluster};
use crate::isolation::{create_data, measure_seconds, set_limits};

const MIB: u64 = 1 << 20;
const STALL_TIMEOUT: Duration = Duration::from_secs(20);

async fn attach_target(cluster: &Cluster, target: &str) -> (NbdGateway, Client, Task<()>) {
    start_gateway(cluster, target, StartMode::Volatile).await
}

/// The gateway starts with the address of server 0.
async fn start_gateway(
    cluster: &Cluster,
    target: &str,
    mode: StartMode,
) -> (NbdGateway, Client, Task<()>) {
    let config = GatewayConfig {
        stall_timeout: STALL_TIMEOUT,
        write_buffer_bytes: 64 << 20,
        ..GatewayConfig::new(target, vec![cluster.nodes[0].name.clone()], GATEWAY_HOST)
    };
    let network = cluster.network.get_host_network(GATEWAY_HOST);
    let gateway = NbdGateway::start(cluster.runtime.clone(), network, config, mode).await.unwrap();
    let task = serve_socket(cluster, &gateway);
    let transmission = open_socket(cluster, &gateway.get_export_name()).await.unwrap();
    (gateway, Client::start(&cluster.runtime, transmission), task)
}

async fn attach_limited_volume(cluster: &Cluster) -> (NbdGateway, Client, Task<()>) {
    cluster.create_volume("v0").await;
    set_limits(cluster, None, Some(MIB)).await.unwrap();
    attach_target(cluster, "v0").await
}

#[test]
fn reads_of_other_connections_do_not_stall_a_limited_gateway() {
    for is_cancelled in [true, false] {
        run_cluster(1, async |cluster| {
            let (_gateway, client, _task) = attach_limited_volume(cluster).await;
            let reader = cluster.connect(0, "v0").await;
            let reads = join_all((0..60).map(|index| reader.read(index * MIB, MIB as u32)));
            cluster.runtime.timeout(Duration::from_millis(200), reads).await.unwrap_err();
            let _reader = (!is_cancelled).then_some(reader);
            cluster.sleep(5.0).await;
            let write = async { client.write(0, create_block(1)).await.unwrap() };
            let seconds = measure_seconds(cluster, write).await;
            assert!(seconds < if is_cancelled { 0.1 } else { 2.1 }, "{seconds} s");
        });
    }
}

#[test]
fn steady_reader_does_not_starve_the_writes_of_a_limited_volume() {
    run_cluster(1, async |cluster| {
        let (_gateway, client, _task) = attach_limited_volume(cluster).await;
        let readers = join_all((0..16).map(async |_| {
            loop {
                client.read(0, MIB as u32 / 4).await.unwrap();
            }
        }));
        let writes = try_join_all((0..64).map(|_| client.write(0, create_data(1, MIB / 4))));
        let seconds = tokio::select! {
            biased;
            seconds = measure_seconds(cluster, writes.map(Result::unwrap)) => seconds,
            _ = readers => unreachable!(),
        };
        // The writes get half of the limit, after the first 4 MiB of reads.
        assert!(seconds < 40.0, "{seconds} s");
    });
}

#[test]
fn queue_that_makes_progress_outlasts_the_stall_timeout() {
    run_cluster(1, async |cluster| {
        let (gateway, client, _task) = attach_limited_volume(cluster).await;
        try_join_all((0..30).map(|index| client.read(index * MIB, MIB as u32))).await.unwrap();
        let writes = try_join_all((0..30).map(|_| client.write(0, create_data(1, MIB))));
        futures::try_join!(writes, client.flush()).unwrap();
        gateway.detach().await.unwrap();
    });
}

#[test]
fn gateway_of_a_snapshot_leaves_a_server_without_the_store() {
    run_configured_cluster(3, disable_cache, async |cluster| {
        cluster.create_volume("v0").await;
        write_block(cluster, 1).await;
        create_snapshot(cluster, "a").await;
        let (_gateway, client, _task) = attach_target(cluster, "v0@a").await;
        cluster.sleep(1.0).await;
        let mut statistics = cluster.nodes.iter().map(|node| node.server.get_statistics());
        cut_off_store(cluster, statistics.position(|it| it.connection_count > 0).unwrap());
        assert!(client.read(0, BLOCK_BYTES).await.unwrap() == create_block(1));
    });
}

/// Reads a snapshot, whose gateway starts before or after the store's latency becomes `latency_ms`.
fn read_snapshot_on_slow_store(latency_ms: u64, is_attached_before: bool) {
    run_configured_cluster(3, disable_cache, async |cluster| {
        cluster.create_volume("v0").await;
        write_block(cluster, 1).await;
        create_snapshot(cluster, "a").await;
        let set_latency = async || {
            let latency = Duration::from_millis(latency_ms);
            cluster.nodes.iter().for_each(|node| node.set_store_latency(latency));
            cluster.sleep(4.0).await;
        };
        if !is_attached_before {
            set_latency().await;
        }
        let (_gateway, client, _task) = attach_target(cluster, "v0@a").await;
        set_latency().await;
        assert!(client.read(0, BLOCK_BYTES).await.unwrap() == create_block(1));
    });
    println!("passed at {latency_ms} ms");
}

#[test]
fn snapshot_is_readable_while_the_store_is_too_slow_for_a_lease() {
    for latency_ms in [800, 1600, 3000] {
        read_snapshot_on_slow_store(latency_ms, true);
    }
}

#[test]
fn snapshot_can_be_attached_while_the_store_is_too_slow_for_a_lease() {
    for latency_ms in [800, 1600] {
        read_snapshot_on_slow_store(latency_ms, false);
    }
}

#[test]
fn snapshot_can_be_attached_at_a_store_latency_of_three_seconds() {
    read_snapshot_on_slow_store(3000, false);
}

#[test]
fn only_a_client_that_waits_starts_the_stall_timeout() {
    run_cluster(1, async |cluster| {
        cluster.create_volume("v0").await;
        let (gateway, client, _task) = attach_target(cluster, "v0").await;
        cut_off_store(cluster, 0);
        // The gateway flushes by itself after each write.
        for value in [1, 2] {
            client.write(0, create_data(value, 20 * MIB)).await.unwrap();
        }
        cluster.runtime.sleep(2 * STALL_TIMEOUT).await;
        assert_eq!(gateway.wait_until_failed().now_or_never(), None);

        // This write waits for the write buffer, outside the queue.
        let write = async { client.write(0, create_data(3, 32 * MIB)).await.unwrap_err() };
        let seconds = measure_seconds(cluster, write).await;
        assert!((20.0..22.0).contains(&seconds), "{seconds} s");
        assert!(matches!(gateway.wait_until_failed().await, GatewayError::Stalled { .. }));
    });
}

/// Answers one call as a server of a release without introductions does.
async fn reject_call(connection: Connection, message: &str) -> Result<(), TransportError> {
    let mut handshake = ServerHandshake::start(connection).await?;
    handshake.read_event().await?;
    handshake.send_reply(ReplyType::ACK, &encode_message(&LogId(1))).await?;
    handshake.read_event().await?;
    let response = encode_message(&Err::<(), _>(Refusal::Rejected(message.to_owned())));
    handshake.send_reply(ReplyType::ACK, &response).await
}

#[test]
fn rejection_by_one_server_is_not_final() {
    const FORMAT_ERROR: &str = "object names/0/v0 has format version 2, but this release reads \
                                only versions up to 1; upgrade snapdisk";
    for message in [FORMAT_ERROR, "credential \"host\" has no access to volume 1"] {
        run_cluster(2, async |cluster| {
            cluster.create_volume("v0").await;
            cluster.move_volume("v0", 0, 0).await;
            let (gateway, client, _task) = attach_target(cluster, "v0").await;
            client.write(0, create_block(1)).await.unwrap();
            cluster.kill_node(0);
            let listener = cluster.network.listen("stale-server", &cluster.nodes[0].name);
            let _stale_server = cluster.runtime.spawn(async move {
                loop {
                    let _ = reject_call(listener.accept().await.unwrap(), message).await;
                }
            });
            assert!(client.read(0, BLOCK_BYTES).await.unwrap() == create_block(1));
            gateway.detach().await.unwrap();

            let servers = cluster.nodes.iter().map(|node| node.name.clone()).collect();
            let config = GatewayConfig::new("v0", servers, GATEWAY_HOST);
            let network = cluster.network.get_host_network(GATEWAY_HOST);
            let result = NbdGateway::attach(cluster.runtime.clone(), network, config).await;
            assert_eq!(result.is_ok(), message == FORMAT_ERROR);
        });
    }
}

/// Leaves value 1 in block 0 of `v0`, and value 2 in block 1. Returns the key of a segment that only
/// block 1 depends on.
async fn write_two_segments(cluster: &Cluster) -> String {
    cluster.create_volume("v0").await;
    let client = cluster.connect(0, "v0").await;
    client.write(BLOCK_BYTES.into(), create_block(2)).await.unwrap();
    client.disconnect().await;
    create_snapshot(cluster, "first").await;
    let key = get_object_key(cluster.read_manifest("v0").await.root.page.unwrap().object);
    write_block(cluster, 1).await;
    create_snapshot(cluster, "second").await;
    key
}

#[test]
fn partial_write_to_a_damaged_block_fails_alone() {
    run_configured_cluster(2, disable_cache, async |cluster| {
        let key = write_two_segments(cluster).await;
        cluster.objects.delete(&[key]).await.unwrap();
        let (gateway, client, _task) = attach_target(cluster, "v0").await;
        for (value, flags) in [(3, CommandFlags::empty()), (4, CommandFlags::FUA)] {
            let request =
                Request { flags, ..Request::new(Command::Write, BLOCK_BYTES.into(), 512) };
            let (failure, later_write, flush) = futures::join!(
                client.send(request, create_block(value).slice(..512)),
                client.write(0, create_block(value)),
                client.flush()
            );
            assert!(matches!(failure, Err(ClientError::Server(ErrorCode::Io))), "{failure:?}");
            later_write.and(flush).unwrap();
        }
        cluster.kill_node(0);
        assert!(client.read(0, BLOCK_BYTES).await.unwrap() == create_block(4));
        gateway.detach().await.unwrap();
    });
}

fn disable_cache_and_write_back(config: &mut ServerConfig) {
    disable_cache(config);
    config.engine.write_back_delay = Duration::from_secs(3600);
}

#[test]
fn acknowledged_write_to_a_block_that_is_damaged_later_waits_for_the_repair() {
    run_configured_cluster(2, disable_cache_and_write_back, async |cluster| {
        let key = write_two_segments(cluster).await;
        let (_gateway, client, _task) = attach_target(cluster, "v0").await;
        let sector = create_block(3).slice(..512);
        client.write(BLOCK_BYTES.into(), sector.clone()).await.unwrap();
        let segment = cluster.store.get(&key).await.unwrap().unwrap().bytes;
        cluster.objects.delete(std::slice::from_ref(&key)).await.unwrap();
        cluster.kill_node(0);
        let mut flush = std::pin::pin!(client.flush());
        assert!(cluster.runtime.timeout(STALL_TIMEOUT / 2, &mut flush).await.is_err());
        cluster.store.put_hint(&key, segment).await.unwrap();
        flush.await.unwrap();
        assert!(client.read(BLOCK_BYTES.into(), 512).await.unwrap() == sector);
    });
}

/// Attaches `v0`, and kills the gateway after `workload`. Returns the mode that resumes it.
async fn run_and_kill_gateway(
    cluster: &Cluster,
    workload: impl AsyncFnOnce(&NbdGateway, &Client),
) -> StartMode {
    let memory = Box::<TestMemory>::default();
    let (gateway, client, task) =
        start_gateway(cluster, "v0", StartMode::Resumable(memory.clone())).await;
    workload(&gateway, &client).await;
    let content = memory.copy_content();
    let mode = StartMode::Resume(gateway.get_resume_state(), Box::new(content));
    drop((gateway, client, task));
    cluster.sleep(0.1).await;
    mode
}

#[test]
fn resume_fails_an_unacknowledged_write_to_a_damaged_block() {
    run_configured_cluster(1, disable_cache_and_write_back, async |cluster| {
        let key = write_two_segments(cluster).await;
        cluster.objects.delete(&[key]).await.unwrap();
        let mode = run_and_kill_gateway(cluster, async |_, client| {
            client.write(0, create_block(3)).await.unwrap();
            let write = client.write(BLOCK_BYTES.into(), create_block(4).slice(..512));
            cluster.runtime.timeout(Duration::from_millis(20), write).await.unwrap_err();
        });
        let (gateway, client, _task) = start_gateway(cluster, "v0", mode.await).await;
        assert!(client.read(0, BLOCK_BYTES).await.unwrap() == create_block(3));
        gateway.detach().await.unwrap();
    });
}

#[test]
fn resume_keeps_an_acknowledged_write_to_a_damaged_block() {
    run_configured_cluster(2, disable_cache_and_write_back, async |cluster| {
        let key = write_two_segments(cluster).await;
        let sector = create_block(3).slice(..512);
        let mode = run_and_kill_gateway(cluster, async |_, client| {
            client.write(BLOCK_BYTES.into(), sector.clone()).await.unwrap();
            cluster.kill_node(0);
        })
        .await;
        let segment = cluster.store.get(&key).await.unwrap().unwrap().bytes;
        cluster.objects.delete(std::slice::from_ref(&key)).await.unwrap();
        let (_gateway, client, _task) = start_gateway(cluster, "v0", mode).await;
        let mut flush = std::pin::pin!(client.flush());
        assert!(cluster.runtime.timeout(STALL_TIMEOUT / 2, &mut flush).await.is_err());
        cluster.store.put_hint(&key, segment).await.unwrap();
        flush.await.unwrap();
        assert!(client.read(BLOCK_BYTES.into(), 512).await.unwrap() == sector);
    });
}

#[test]
fn failed_write_is_not_replayed_after_a_kill_of_the_gateway_and_the_owner() {
    run_configured_cluster(2, disable_cache_and_write_back, async |cluster| {
        let key = write_two_segments(cluster).await;
        cluster.objects.delete(&[key]).await.unwrap();
        let mode = run_and_kill_gateway(cluster, async |gateway, client| {
            let write = client.write(BLOCK_BYTES.into(), create_block(4).slice(..512));
            cluster.runtime.timeout(Duration::from_millis(20), write).await.unwrap_err();
            while gateway.get_statistics().link_count < 2 {
                cluster.sleep(0.0001).await;
            }
            // The owner applies the empty write, but cannot make it durable.
            cut_off_store(cluster, 0);
            cluster.sleep(0.02).await;
            cluster.kill_node(0);
        });
        let (_gateway, client, _task) = start_gateway(cluster, "v0", mode.await).await;
        client.read(0, BLOCK_BYTES).await.expect("the record of a failed write stalls the resume");
    });
}

#[test]
fn pause_of_the_gateway_within_a_payload_is_only_a_stall() {
    run_cluster(1, async |cluster| {
        cluster.create_volume("v0").await;
        let process = cluster.simulation.start_process(GATEWAY_HOST, 0);
        let config = GatewayConfig::new("v0", vec![cluster.nodes[0].name.clone()], GATEWAY_HOST);
        let network = cluster.network.get_host_network(GATEWAY_HOST);
        let attach = process.run_task(NbdGateway::attach(process.get_runtime(), network, config));
        let gateway = attach.await.unwrap().unwrap();
        let listener = cluster.network.listen(GATEWAY_HOST, "socket");
        drop(process.run_task(async move { gateway.serve(&*listener).await }));
        let mut connection = open_socket(cluster, "v0").await.unwrap().connection;
        let header = Request::new(Command::Write, 0, BLOCK_BYTES).encode(Cookie(0));
        connection.writer.write_all(&header).await.unwrap();
        cluster.sleep(0.1).await;
        process.pause();
        cluster.sleep(65.0).await;
        process.resume();
        cluster.sleep(0.1).await;
        connection.writer.write_all(&create_block(1)).await.unwrap();
        let mut reply = [0; 16];
        connection.reader.read_exact(&mut reply).await.unwrap();
        assert_eq!(reply[4..8], [0; 4], "the reply has an error code");
    });
}

#[test]
fn gateway_that_is_cut_off_from_its_owner_fails_over_within_5_seconds() {
    run_cluster(3, async |cluster| {
        let (load, _task) = super::start_loads(cluster, 1).await.remove(0);
        super::cut_off_gateways(cluster, 0);
        cluster.sleep(1.0).await;
        let seconds = load.finish().await.longest_stall.as_secs_f64();
        assert!(seconds < 5.0, "the gateway stalled beside two reachable servers: {seconds} s");
    });
}
