//! A move stops a volume's replies for longer than a client is assumed to wait.

use std::cell::Cell;
use std::ops::Range;
use std::time::Duration;

use futures::future::{join_all, try_join_all};
use snapdisk_emulator::{DelayRange, FaultConfig};
use snapdisk_nbd::Client;
use snapdisk_store::Operation;
use tokio::io::AsyncReadExt;

use super::send_writes_and_half_close;
use crate::harness::*;

const SERVER_COUNT: usize = 3;

fn create_manifest_faults() -> FaultConfig {
    FaultConfig {
        operations: vec![Operation::Put],
        key_substring: "/manifest".into(),
        ..FaultConfig::default()
    }
}

/// Moves the volume from server 0 to server 1, whose release waits for the store for `seconds`.
/// `during_pause` starts with that wait.
async fn move_slowly<T>(
    cluster: &Cluster,
    seconds: f64,
    during_pause: impl Future<Output = T>,
) -> T {
    let (source, version) = (&cluster.nodes[0], cluster.read_manifest("v0").await.version);
    let end_outage = async {
        cluster.sleep(seconds).await;
        source.set_store_faults(FaultConfig::default());
    };
    let stall_release = async {
        // The move first rewrites the manifest, without a pause.
        cluster.wait_until(async || cluster.read_manifest("v0").await.version > version).await;
        source.set_store_faults(FaultConfig { is_unavailable: true, ..create_manifest_faults() });
        cluster.sleep(0.2).await;
        futures::join!(during_pause, end_outage).0
    };
    futures::join!(stall_release, cluster.move_volume("v0", 0, 1)).0
}

/// Returns a write-back connection through each of `server_indexes` to a new volume of server 0.
async fn connect_writers(cluster: &Cluster, server_indexes: &[usize]) -> Vec<Client> {
    let export_name = get_write_back_name(&cluster.create_volume("v0").await);
    cluster.move_volume("v0", 0, 0).await;
    let clients =
        join_all(server_indexes.iter().map(|&index| cluster.connect(index, &export_name))).await;
    for client in &clients {
        client.write(0, create_block(0)).await.unwrap();
    }
    clients
}

/// The clients write the same few blocks independently, with queues of different depths. Each of the
/// concurrent requests of a client is followed by a pause of up to `max_interval`.
fn check_overlapping_writers(max_interval: Duration) {
    for (release_ms, acquisition_ms) in [(900, 0), (1300, 0), (0, 1500), (1000, 1000), (1700, 1700)]
    {
        run_cluster(SERVER_COUNT, async |cluster| {
            let (runtime, clients) =
                (&cluster.runtime, connect_writers(cluster, &[0, 0, 1, 2]).await);
            let (is_running, longest_write) = (Cell::new(true), Cell::new(Duration::ZERO));
            let write_blocks = async |client: &Client| {
                while is_running.get() {
                    let [index, count] = [16, 32].map(|limit| runtime.random_u64() % limit);
                    let data = vec![1; (count + 1) as usize * BLOCK_BYTES as usize];
                    let (offset, start) = (index * u64::from(BLOCK_BYTES), runtime.now());
                    let result = client.write(offset, data.into()).await;
                    expect_open_connection(result, "a slow move closed a connection");
                    longest_write.set(longest_write.get().max(runtime.now() - start));
                    runtime.sleep(runtime.random_duration(max_interval)).await;
                }
            };
            let queues = clients.iter().zip([1, 8, 4, 8]);
            let writes = queues.flat_map(|(client, depth)| vec![client; depth]).map(write_blocks);
            let move_volume = async {
                cluster.sleep(0.5).await;
                for (node, delay_ms) in cluster.nodes.iter().zip([release_ms, acquisition_ms]) {
                    node.set_store_faults(FaultConfig {
                        tail_probability: 1.0,
                        tail_delay: DelayRange::from_millis(delay_ms, delay_ms),
                        ..create_manifest_faults()
                    });
                }
                cluster.move_volume("v0", 0, 1).await;
                cluster.sleep(3.0).await;
                is_running.set(false);
            };
            futures::join!(join_all(writes), move_volume);
            assert!(
                longest_write.get() >= Duration::from_millis(release_ms + acquisition_ms) * 3 / 4
            );
        });
    }
}

#[test]
fn overlapping_writers_with_full_queues_survive_a_slow_move() {
    check_overlapping_writers(Duration::from_millis(200));
}

#[test]
fn overlapping_writers_that_keep_sending_survive_a_slow_move() {
    check_overlapping_writers(Duration::from_millis(2500));
}

/// The overlapping writes are beyond those that a server reads ahead.
#[test]
#[should_panic(expected = "a slow move closed a connection with a large backlog")]
fn overlapping_writers_with_large_backlogs_survive_a_slow_move() {
    run_cluster(SERVER_COUNT, async |cluster| {
        let clients = connect_writers(cluster, &[0, 0]).await;
        let write_backlog = async |(index, client): (usize, &Client)| {
            let write_own_range =
                |()| client.write((index as u64 + 1) << 24, vec![1; 5 << 20].into());
            let backlog = try_join_all([(); 3].map(write_own_range));
            futures::try_join!(backlog, client.write(0, create_block(1)))
        };
        let writes = async { try_join_all(clients.iter().enumerate().map(write_backlog)).await };
        let result = move_slowly(cluster, 3.0, writes).await;
        expect_open_connection(result, "a slow move closed a connection with a large backlog");
    });
}

/// In a move of 3 s, a client abandons value 1 on one connection, and sends value 2 on another after
/// 2 s. `fault` starts with the first write. Returns whether both connections have stayed open.
async fn abandon_write_in_move(
    cluster: &Cluster,
    server_indexes: [usize; 2],
    fault: impl Future<Output = ()>,
) -> bool {
    let clients = connect_writers(cluster, &server_indexes).await;
    let abandon_write = async {
        let abandoned_write = clients[0].write(0, create_block(1));
        let overwrite = async {
            cluster.sleep(2.0).await;
            clients[1].write(0, create_block(2)).await.is_ok()
        };
        let (is_acknowledged, ()) = futures::join!(overwrite, fault);
        let is_open = abandoned_write.await.is_ok();
        cluster.sleep(1.0).await;
        if is_acknowledged && let Ok(data) = clients[1].read(0, BLOCK_BYTES).await {
            expect_fresh_block(&data, 2, 1, "an abandoned write replaced a later one");
        }
        is_open && is_acknowledged
    };
    move_slowly(cluster, 3.0, abandon_write).await
}

async fn pause_server(
    cluster: &Cluster,
    index: usize,
    seconds: Range<f64>,
    should_stop_clock: bool,
) {
    let process = &cluster.nodes[index].process;
    cluster.sleep(seconds.start).await;
    match should_stop_clock {
        true => process.pause_and_stop_clock(),
        false => process.pause(),
    }
    cluster.sleep(seconds.end - seconds.start).await;
    process.resume();
}

#[test]
fn write_that_is_abandoned_in_a_slow_move_precedes_its_replacement() {
    for index in 0..SERVER_COUNT * SERVER_COUNT {
        run_cluster(SERVER_COUNT, async |cluster| {
            let server_indexes = [index / SERVER_COUNT, index % SERVER_COUNT];
            assert!(abandon_write_in_move(cluster, server_indexes, async {}).await);
        });
    }
}

/// Its forwarder is paused after it has read the write, and for longer than the next owner waits.
#[test]
fn write_that_follows_a_slow_move_late_does_not_replace_one_from_that_move() {
    for (server_index, should_stop_clock) in [(0, false), (0, true), (1, false), (1, true)] {
        run_cluster(SERVER_COUNT, async |cluster| {
            let pause = pause_server(cluster, 2, 2.5..6.0, should_stop_clock);
            assert!(!abandon_write_in_move(cluster, [2, server_index], pause).await);
            assert_eq!(cluster.get_event_count("abandoned_write_refused"), 1);
        });
    }
}

/// Each server in turn misses 0.9 s of the writes' ages.
#[test]
fn stop_of_a_clock_in_a_slow_move_hides_no_abandoned_write() {
    for (index, server_indexes) in
        [[0, 2], [2, 0], [1, 2], [2, 1]].into_iter().cycle().take(60).enumerate()
    {
        run_seed(
            index as u64,
            SERVER_COUNT,
            0,
            |_| {},
            async |cluster| {
                let start = [0.5, 1.5, 2.2, 3.1, 3.5][index % 5];
                let pause = pause_server(cluster, index % SERVER_COUNT, start..start + 0.9, true);
                abandon_write_in_move(cluster, server_indexes, pause).await;
            },
        );
    }
}

/// The next owner does not wait for a connection that has yet to write, so only the ages protect the later write.
#[test]
fn short_stop_of_a_forwarders_clock_is_detected_before_its_first_write_follows_a_slow_move() {
    for step in 0..16 {
        run_seed(
            step,
            SERVER_COUNT,
            0,
            |_| {},
            async |cluster| {
                let healthy = connect_writers(cluster, &[step as usize % 2]).await.remove(0);
                let stalled = cluster.connect(2, "v0").await;
                let abandon_write = async {
                    let abandoned_write = stalled.write(0, create_block(1));
                    cluster.sleep(2.0).await;
                    let later_write = healthy.write(0, create_block(2));
                    let start = 0.6 + 0.06 * step as f64;
                    pause_server(cluster, 2, start..start + 0.9, true).await;
                    later_write.await.unwrap();
                    abandoned_write.await.ok();
                };
                move_slowly(cluster, 3.0, abandon_write).await;
                let data = healthy.read(0, BLOCK_BYTES).await.unwrap();
                expect_fresh_block(&data, 2, 1, "an abandoned write replaced a later one");
            },
        );
    }
}

#[test]
fn write_before_disc_and_a_half_close_is_applied_after_a_move() {
    for server_index in 0..SERVER_COUNT {
        run_cluster(SERVER_COUNT, async |cluster| {
            let other = cluster.connect_new_volumes(0, 1).await.remove(0);
            let transmission = cluster.open_export(server_index, "v0").await.unwrap();
            other.write(1 << 20, create_block(2)).await.unwrap();
            cluster.sleep(3.0).await;
            let send_write = send_writes_and_half_close(transmission, 1, true);
            let (mut reader, mut replies) =
                (move_slowly(cluster, 0.3, send_write).await, Vec::new());
            reader.read_to_end(&mut replies).await.ok();
            assert!(!replies.is_empty(), "a move dropped a write that preceded DISC");
            assert_eq!(other.read(0, BLOCK_BYTES).await.unwrap(), create_block(1));
        });
    }
}

/// The pause stops the forwarder's clock, and the replacement precedes the move or follows it.
#[test]
fn write_before_disc_does_not_replace_a_later_write_across_a_move() {
    for (server_index, is_replaced_first) in [(1, true), (2, true), (2, false)] {
        run_cluster(SERVER_COUNT, async |cluster| {
            let other = connect_writers(cluster, &[0]).await.remove(0);
            let transmission = cluster.open_export(server_index, "v0").await.unwrap();
            cluster.sleep(3.0).await;
            let write_twice = async {
                cluster.sleep(0.01).await;
                let reader = send_writes_and_half_close(transmission, 1, true).await;
                cluster.sleep(0.01).await;
                let replace_block = async || other.write(0, create_block(2)).await.unwrap();
                if is_replaced_first {
                    replace_block().await;
                }
                cluster.move_volume("v0", 0, 1).await;
                if !is_replaced_first {
                    replace_block().await;
                }
                reader
            };
            let pause = pause_server(cluster, server_index, 0.0..0.9, true);
            let mut reader = futures::join!(write_twice, pause).0;
            reader.read_to_end(&mut Vec::new()).await.ok();
            assert_eq!(other.read(0, BLOCK_BYTES).await.unwrap(), create_block(2));
        });
    }
}
