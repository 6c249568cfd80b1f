//! A write that its client gave up on never replaces that client's later writes, and a healthy
//! client is never mistaken for such a client.

use bytes::Bytes;
use futures::future::try_join_all;
use snapdisk_emulator::FaultConfig;
use snapdisk_nbd::Client;
use snapdisk_server::ServerConfig;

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
    let end = cluster.runtime.now() + std::time::Duration::from_secs(seconds);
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
