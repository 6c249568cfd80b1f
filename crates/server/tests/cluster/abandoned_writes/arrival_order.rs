//! A client abandons a write before the stall limit, while that write waits in a server.

use std::time::Duration;

use futures::future::try_join_all;
use snapdisk_api::DurabilityClass;
use snapdisk_nbd::Client;

use super::{connect_twice, minimize_write_buffer};
use crate::harness::*;
use crate::replica_sets::set_durability;

/// The shortest timeout that `docs/nbd.md` states.
const TIMEOUT_SECONDS: f64 = 0.7;

/// Saves value 2 in block 0 after [`TIMEOUT_SECONDS`], and requires that it stays.
async fn overwrite_after_timeout(cluster: &Cluster, client: &Client) {
    cluster.sleep(TIMEOUT_SECONDS).await;
    client.write(0, create_block(2)).await.unwrap();
    cluster.sleep(5.0).await;
    let data = client.read(0, BLOCK_BYTES).await.unwrap();
    expect_fresh_block(&data, 2, 1, "an abandoned write replaced a saved one");
}

/// Server 1 is paused for 1.2 s with the abandoned write.
fn abandon_write_in_short_pause(should_move: bool) {
    // The phases of the heartbeats and ticks differ with `phase_index`.
    for (phase_index, server_index) in (0..10).flat_map(|index| [(index, 0), (index, 2)]) {
        run_cluster(3, async |cluster| {
            let [stalled, _] = connect_twice(cluster).await;
            let healthy = cluster.connect(server_index, "v0").await;
            cluster.sleep(f64::from(phase_index) * 0.053).await;
            cluster.nodes[1].process.pause();
            let abandoned_write = stalled.write(0, create_block(1));
            let move_volume = async {
                if should_move {
                    cluster.move_volume("v0", 0, 2).await;
                }
            };
            let resume_forwarder = async {
                cluster.sleep(1.2).await;
                cluster.nodes[1].process.resume();
            };
            futures::join!(
                overwrite_after_timeout(cluster, &healthy),
                move_volume,
                resume_forwarder
            );
            assert!(abandoned_write.await.is_ok() || should_move, "the connection was closed");
        });
    }
}

#[test]
fn write_in_a_briefly_paused_forwarder_precedes_a_later_write() {
    abandon_write_in_short_pause(false);
}

#[test]
#[should_panic(expected = "an abandoned write replaced a saved one")]
fn write_in_a_briefly_paused_forwarder_precedes_a_later_write_on_the_next_owner() {
    abandon_write_in_short_pause(true);
}

#[test]
fn write_from_the_start_of_a_short_pause_does_not_replace_one_from_its_end() {
    for (paused_index, server_indexes) in [(0, [0, 0]), (0, [0, 1]), (0, [1, 0]), (1, [1, 1])] {
        run_cluster(2, async |cluster| {
            drop(cluster.connect_new_volumes(0, 1).await);
            let stalled = cluster.connect(server_indexes[0], "v0").await;
            let healthy = cluster.connect(server_indexes[1], "v0").await;
            cluster.sleep(3.0).await;
            cluster.nodes[paused_index].process.pause();
            // These writes let the other connection overtake the last one.
            for index in (0..60).rev() {
                drop(
                    stalled.write(index * u64::from(BLOCK_BYTES), create_block(1).repeat(4).into()),
                );
            }
            cluster.sleep(TIMEOUT_SECONDS).await;
            let later_write = healthy.write(0, create_block(2));
            cluster.sleep(0.01).await;
            cluster.nodes[paused_index].process.resume();
            later_write.await.unwrap();
            cluster.sleep(5.0).await;
            let data = healthy.read(0, BLOCK_BYTES).await.unwrap();
            expect_fresh_block(&data, 2, 1, "an abandoned write replaced a saved one");
        });
    }
}

#[test]
fn client_that_awaits_each_reply_survives_a_short_pause() {
    let cases = [(0, [0, 0]), (0, [0, 1]), (1, [0, 1]), (1, [1, 1])];
    for ((paused_index, indexes), step) in cases.into_iter().cycle().zip(0..48) {
        run_cluster(2, async |cluster| {
            drop(cluster.connect_new_volumes(0, 1).await);
            let clients =
                [cluster.connect(indexes[0], "v0").await, cluster.connect(indexes[1], "v0").await];
            let rewrite_block = async {
                for client in clients.iter().cycle().take(40) {
                    client.write(0, create_block(1)).await.unwrap();
                }
            };
            let pause_server = async {
                cluster.sleep(0.5).await;
                cluster.nodes[paused_index].process.pause();
                cluster.sleep(0.55 + f64::from(step) / 100.0).await;
                cluster.nodes[paused_index].process.resume();
            };
            futures::join!(rewrite_block, pause_server);
        });
    }
}

async fn pause_owner(cluster: &Cluster, seconds: f64) {
    cluster.nodes[0].process.pause();
    cluster.sleep(seconds).await;
    cluster.nodes[0].process.resume();
}

#[test]
fn steady_writer_does_not_lag_after_a_pause() {
    for interval_seconds in [0.01, 0.0625, 0.25] {
        run_cluster(1, async |cluster| {
            let steady = cluster.connect_new_volumes(0, 1).await.remove(0);
            let other = cluster.connect(0, "v0").await;
            let write_steadily = async {
                loop {
                    drop(steady.write(1 << 20, vec![1; 128 << 10].into()));
                    cluster.sleep(interval_seconds).await;
                }
            };
            let rewrite_block = async {
                cluster.sleep(1.0).await;
                pause_owner(cluster, 1.1).await;
                cluster.sleep(2.0).await;
                other.write(0, create_block(1)).await.unwrap();
                steady.write(0, create_block(2)).await.expect("the steady writer was closed");
            };
            tokio::select! {
                biased;
                () = write_steadily => {}
                () = rewrite_block => {}
            }
            assert_eq!(cluster.get_event_count("write_waited_for_older_requests"), 0);
        });
    }
}

#[test]
fn second_pause_does_not_advance_the_resend_time_of_a_write_from_the_first() {
    run_configured_cluster(1, minimize_write_buffer, async |cluster| {
        let stalled = cluster.connect_new_volumes(0, 1).await.remove(0);
        let healthy = cluster.connect(0, "v0").await;
        for index in (0..48).rev() {
            drop(stalled.write(index * u64::from(BLOCK_BYTES), create_block(1)));
        }
        pause_owner(cluster, 0.75).await;
        cluster.sleep(0.5).await;
        let later_write = healthy.write(0, create_block(2));
        cluster.sleep(0.2).await;
        pause_owner(cluster, 0.75).await;
        later_write.await.unwrap();
        cluster.sleep(5.0).await;
        let data = healthy.read(0, BLOCK_BYTES).await.unwrap();
        expect_fresh_block(&data, 2, 1, "an abandoned write replaced a saved one");
    });
}

#[test]
fn write_behind_a_short_backlog_precedes_a_later_write() {
    for is_forwarded in [false, true] {
        run_configured_cluster(2, minimize_write_buffer, async |cluster| {
            let mut clients = connect_twice(cluster).await;
            if !is_forwarded {
                clients.reverse();
            }
            let [stalled, healthy] = clients;
            for index in 1..48 {
                drop(stalled.write(index * u64::from(BLOCK_BYTES), create_block(1)));
            }
            let (start, abandoned_write) =
                (cluster.runtime.now(), stalled.write(0, create_block(1)));
            let check_backlog = async {
                abandoned_write.await.unwrap();
                let seconds = (cluster.runtime.now() - start).as_secs_f64();
                assert!(seconds > TIMEOUT_SECONDS + 0.1, "the backlog lasted only {seconds} s");
            };
            futures::join!(overwrite_after_timeout(cluster, &healthy), check_backlog);
        });
    }
}

#[test]
fn deletion_ends_the_wait_of_an_acknowledgement_for_a_backlog() {
    run_configured_cluster(1, minimize_write_buffer, async |cluster| {
        let backlogged = cluster.connect_new_volumes(0, 1).await.remove(0);
        let healthy = cluster.connect(0, "v0").await;
        for index in 1..1000 {
            drop(backlogged.write(index * u64::from(BLOCK_BYTES), create_block(1)));
        }
        cluster.sleep(1.0).await;
        let write = healthy.write(0, create_block(2));
        let count_delays = || cluster.get_event_count("acknowledgement_delayed_by_backlog");
        cluster.wait_until(async || count_delays() > 0).await;
        cluster.sleep(1.0).await;
        cluster.delete_volume("v0", true).await.unwrap();
        let deleted_at = cluster.runtime.now();
        drop(write.await);
        drop(backlogged.flush().await);
        let delay = cluster.runtime.now() - deleted_at;
        assert!(delay < Duration::from_millis(500), "a reply waited {delay:?} after the deletion");
    });
}

/// After the release, the backlogged connections read no request until they have sent their replies. If those
/// waited for that backlog, the third connection would use the next epoch alone, and overwrite a block of it.
#[test]
fn backlogged_connections_survive_a_move_and_a_class_change() {
    for is_class_change in [false, true] {
        run_configured_cluster(2, minimize_write_buffer, async |cluster| {
            let healthy = cluster.connect_new_volumes(0, 1).await.remove(0);
            let backlogged = [cluster.connect(0, "v0").await, cluster.connect(0, "v0").await];
            healthy.write(0, create_block(1)).await.unwrap();
            let get_offset = |index: u64| index * u64::from(BLOCK_BYTES);
            let write =
                |index| backlogged[index as usize % 2].write(get_offset(index), create_block(1));
            let backlog = try_join_all((1..=1000).map(write));
            let count_delays = || cluster.get_event_count("acknowledgement_delayed_by_backlog");
            cluster.wait_until(async || count_delays() > 0).await;
            match is_class_change {
                true => drop(set_durability(cluster, 1, "v0", DurabilityClass::Replicated).await),
                false => cluster.move_volume("v0", 0, 1).await,
            }
            cluster.sleep(0.3).await;
            for offset in [0, get_offset(1000)] {
                healthy.write(offset, create_block(2)).await.unwrap();
            }
            expect_open_connection(backlog.await, "a connection with a backlog was closed");
            assert_eq!(healthy.read(get_offset(1000), BLOCK_BYTES).await.unwrap(), create_block(2));
        });
    }
}

#[test]
fn write_does_not_wait_for_a_connection_that_does_not_follow_a_move() {
    run_cluster(3, async |cluster| {
        let [_forwarded, direct] = connect_twice(cluster).await;
        cluster.nodes[1].process.pause();
        cluster.move_volume("v0", 0, 2).await;
        direct.write(0, create_block(1)).await.unwrap();
        assert_eq!(cluster.get_event_count("write_waited_for_older_requests"), 0);
    });
}

#[test]
fn write_does_not_wait_for_idle_connections() {
    run_cluster(3, async |cluster| {
        let _idle_clients = connect_twice(cluster).await;
        for server_index in 0..3 {
            let client = cluster.connect(server_index, "v0").await;
            for value in 0..50 {
                client.write(0, create_block(value)).await.unwrap();
            }
        }
        assert_eq!(cluster.get_event_count("write_waited_for_older_requests"), 0);
    });
}

#[test]
fn paused_forwarder_delays_the_writes_of_other_connections_once() {
    run_cluster(2, async |cluster| {
        let [_forwarded, direct] = connect_twice(cluster).await;
        cluster.nodes[1].process.pause();
        let mut stalls = Vec::new();
        for value in 0..100 {
            let start = cluster.runtime.now();
            direct.write(0, create_block(value)).await.unwrap();
            stalls.push(cluster.runtime.now() - start);
        }
        stalls.retain(|&stall| stall > Duration::from_millis(200));
        assert!(matches!(stalls[..], [stall] if stall < Duration::from_millis(1400)), "{stalls:?}");
    });
}
