//! Abandoned writes whose delay is a pause that stops a server's clock, and its network stack.

use std::time::Duration;

use snapdisk_emulator::FaultConfig;
use snapdisk_format::keys::get_log_state_key;
use snapdisk_server::ServerConfig;
use snapdisk_store::Operation;

use crate::harness::*;
use crate::replicated_takeover::connect_replicated_volume;

/// Server 0 owns the volume. The client abandons a write to server `paused_index`, which its kernel
/// retransmits a second after the pause. Returns whether that write replaces a later one.
async fn is_abandoned_write_applied(cluster: &Cluster, paused_index: usize) -> bool {
    let second = cluster.connect_new_volumes(0, 1).await.remove(0);
    let first = cluster.connect(paused_index, "v0").await;
    cluster.sleep(3.0).await;
    let process = &cluster.nodes[paused_index].process;
    process.pause_and_stop_clock();
    cluster.sleep(3.0).await;
    let later_write = second.write(0, create_block(2));
    cluster.sleep(1.0).await;
    process.resume();
    later_write.await.unwrap();
    second.flush().await.unwrap();
    cluster.sleep(1.0).await;
    first.write(0, create_block(1)).await.ok();
    second.read(0, BLOCK_BYTES).await.unwrap() != create_block(2)
}

#[test]
fn age_of_a_write_includes_a_pause_that_stops_its_forwarders_clock() {
    run_cluster(2, async |cluster| assert!(!is_abandoned_write_applied(cluster, 1).await));
}

#[test]
fn age_of_a_write_includes_a_pause_that_stops_the_only_servers_clock() {
    run_cluster(1, async |cluster| {
        let is_applied = is_abandoned_write_applied(cluster, 0).await;
        assert!(!is_applied, "an abandoned write replaced a saved one");
    });
}

/// Both writes arrive at the end of the pause, before any response of the store.
#[test]
fn write_that_is_replaced_before_a_stop_is_detected_is_not_acknowledged() {
    check_write_before_detection(1);
}

/// The peers would confirm the later write at once, and their clocks reveal no stop.
#[test]
fn write_is_not_replaced_after_a_stop_of_the_whole_peer_sets_clocks() {
    check_write_before_detection(3);
}

fn check_write_before_detection(server_count: usize) {
    run_cluster(server_count, async |cluster| {
        let second = cluster.connect_new_volumes(0, 1).await.remove(0);
        let first = cluster.connect(0, "v0").await;
        cluster.sleep(3.0).await;
        cluster.nodes.iter().for_each(|node| node.process.pause_and_stop_clock());
        cluster.sleep(4.0).await;
        cluster.nodes.iter().for_each(|node| node.process.resume());
        let later_write = second.write(0, create_block(2));
        cluster.sleep(0.005).await;
        first.write(0, create_block(1)).await.ok();
        let is_acknowledged = later_write.await.is_ok();
        let data = cluster.connect(0, "v0").await.read(0, BLOCK_BYTES).await.unwrap();
        assert!(!is_acknowledged || data == create_block(2));
    });
}

#[test]
fn connections_that_follow_a_stop_of_the_clock_may_overwrite_each_other() {
    run_cluster(1, async |cluster| {
        cluster.create_volume("v0").await;
        cluster.nodes[0].process.pause_and_stop_clock();
        cluster.sleep(30.0).await;
        cluster.nodes[0].process.resume();
        let clients = [cluster.connect(0, "v0").await, cluster.connect(0, "v0").await];
        for (value, client) in (1..5).zip(clients.iter().cycle()) {
            client.write(0, create_block(value)).await.unwrap();
        }
        assert_eq!(cluster.get_event_count("clock_stop_detected"), 1);
    });
}

/// The link to the next owner has no sample of that owner's clock from before the pause.
#[test]
fn age_of_a_write_includes_a_stop_of_its_forwarders_clock_during_a_move() {
    run_cluster(3, async |cluster| {
        let second = cluster.connect_new_volumes(0, 1).await.remove(0);
        let first = cluster.connect(1, "v0").await;
        cluster.sleep(3.0).await;
        cluster.nodes[1].process.pause_and_stop_clock();
        let abandoned_write = first.write(0, create_block(1));
        cluster.move_volume("v0", 0, 2).await;
        cluster.sleep(3.0).await;
        second.write(0, create_block(2)).await.unwrap();
        second.flush().await.unwrap();
        cluster.sleep(1.0).await;
        cluster.nodes[1].process.resume();
        abandoned_write.await.ok();
        assert!(second.read(0, BLOCK_BYTES).await.unwrap() == create_block(2));
    });
}

/// The pause is too short for the store's dates to show it.
#[test]
fn write_before_disc_is_refused_after_a_short_stop_of_its_forwarders_clock() {
    for should_move in [false, true] {
        run_cluster(3, async |cluster| {
            let second = cluster.connect_new_volumes(0, 1).await.remove(0);
            let first = cluster.connect(1, "v0").await;
            cluster.sleep(3.0).await;
            cluster.nodes[1].process.pause_and_stop_clock();
            drop(first.write(0, create_block(1)));
            cluster.runtime.timeout(Duration::from_millis(20), first.disconnect()).await.ok();
            drop(first);
            if should_move {
                cluster.move_volume("v0", 0, 2).await;
            }
            second.write(0, create_block(2)).await.unwrap();
            second.flush().await.unwrap();
            cluster.sleep(0.6).await;
            cluster.nodes[1].process.resume();
            cluster.sleep(2.0).await;
            assert!(second.read(0, BLOCK_BYTES).await.unwrap() == create_block(2));
        });
    }
}

/// The manifest's shard has given the forwarder no date to compare with.
#[test]
fn stop_of_a_forwarders_clock_is_detected_before_its_writes_follow_a_move() {
    for seed in 0..8 {
        let scenario = async |cluster: &mut Cluster| {
            let second = cluster.connect_new_volumes(0, 1).await.remove(0);
            let first = cluster.connect(1, "v0").await;
            cluster.sleep(100.0 + seed as f64 / 16.0).await;
            cluster.nodes[1].process.pause_and_stop_clock();
            let abandoned_write = first.write(0, create_block(1));
            cluster.move_volume("v0", 0, 2).await;
            cluster.sleep(3.0).await;
            second.write(0, create_block(2)).await.unwrap();
            cluster.nodes[1].process.resume();
            abandoned_write.await.ok();
            assert!(second.read(0, BLOCK_BYTES).await.unwrap() == create_block(2), "seed {seed}");
        };
        let configure = |config: &mut ServerConfig| {
            config.engine.lease_duration = Duration::from_secs(6);
        };
        run_seed(seed, 3, 32, configure, scenario);
    }
}

#[test]
fn replicated_owner_detects_a_stop_of_its_clock_in_a_store_outage() {
    stop_member_clocks_in_a_store_outage(1);
}

#[test]
#[should_panic(expected = "an abandoned write replaced a saved one")]
fn stop_of_all_members_clocks_is_detected_in_a_store_outage() {
    stop_member_clocks_in_a_store_outage(3);
}

#[test]
fn stop_of_all_members_clocks_is_detected_with_an_available_store() {
    stop_member_clocks(3, false);
}

fn stop_member_clocks_in_a_store_outage(member_count: usize) {
    stop_member_clocks(member_count, true);
}

/// Pauses the first `member_count` members of a replica set, starting with its owner.
fn stop_member_clocks(member_count: usize, is_store_unavailable: bool) {
    let configure =
        |config: &mut ServerConfig| config.cluster.failure_domain = Some(config.name.clone());
    for is_write_through in [false, true] {
        run_configured_cluster(3, configure, async |cluster| {
            let first = connect_replicated_volume(cluster, 0, "v0", VOLUME_BYTES).await;
            let write_back_name = get_write_back_name(&cluster.read_manifest("v0").await);
            let second =
                cluster.connect(0, if is_write_through { "v0" } else { &write_back_name }).await;
            let outage =
                FaultConfig { is_unavailable: is_store_unavailable, ..FaultConfig::default() };
            cluster.nodes.iter().for_each(|node| node.set_store_faults(outage.clone()));
            cluster.sleep(3.0).await;
            let members = &cluster.nodes[..member_count];
            members.iter().for_each(|node| node.process.pause_and_stop_clock());
            cluster.sleep(4.0).await;
            members.iter().for_each(|node| node.process.resume());
            second.write(0, create_block(2)).await.unwrap();
            second.flush().await.unwrap();
            first.write(0, create_block(1)).await.ok();
            let data = second.read(0, BLOCK_BYTES).await.unwrap();
            assert!(data == create_block(2), "an abandoned write replaced a saved one");
        });
    }
}

#[test]
fn connections_of_a_replicated_volume_overwrite_each_other_in_a_store_outage() {
    let configure =
        |config: &mut ServerConfig| config.cluster.failure_domain = Some(config.name.clone());
    run_configured_cluster(3, configure, async |cluster| {
        let first = connect_replicated_volume(cluster, 0, "v0", VOLUME_BYTES).await;
        let clients = [first, cluster.connect(0, "v0").await];
        let outage = FaultConfig { is_unavailable: true, ..FaultConfig::default() };
        cluster.nodes.iter().for_each(|node| node.set_store_faults(outage.clone()));
        for (value, client) in (1..200).zip(clients.iter().cycle()) {
            let commit = async {
                client.write(0, create_block(value)).await.unwrap();
                client.flush().await.unwrap();
            };
            // Only the start of the outage may delay a commit.
            let timeout = Duration::from_millis(if value < 20 { 1500 } else { 50 });
            let result = cluster.runtime.timeout(timeout, commit).await;
            assert!(result.is_ok(), "commit {value} has waited for the store");
            cluster.sleep(0.1).await;
        }
    });
}

#[test]
fn busy_connections_of_a_replicated_volume_may_overwrite_each_other() {
    let configure =
        |config: &mut ServerConfig| config.cluster.failure_domain = Some(config.name.clone());
    run_configured_cluster(3, configure, async |cluster| {
        let mut clients = vec![connect_replicated_volume(cluster, 0, "v0", VOLUME_BYTES).await];
        for index in [0, 0, 1] {
            clients.push(cluster.connect(index, "v0").await);
        }
        let write_blocks = async |task_index: usize| {
            for value in 1..5 {
                let offset = cluster.runtime.random_u64() % 8 * u64::from(BLOCK_BYTES);
                let write = clients[task_index % clients.len()].write(offset, create_block(value));
                write.await.expect("a healthy connection was closed");
            }
        };
        futures::future::join_all((0..256).map(write_blocks)).await;
    });
}

/// Each connection keeps `queue_depth` writes to one block in flight, before and in a store outage.
/// The connections use the first `server_count` servers, of which server 0 owns the volume.
fn overwrite_shared_block(server_count: usize, connection_count: usize, queue_depth: usize) {
    let configure =
        |config: &mut ServerConfig| config.cluster.failure_domain = Some(config.name.clone());
    for latency in [50, 150, 350].map(Duration::from_millis) {
        run_configured_cluster(3, configure, async |cluster| {
            let mut clients = vec![connect_replicated_volume(cluster, 0, "v0", VOLUME_BYTES).await];
            for index in 1..connection_count {
                clients.push(cluster.connect(index % server_count, "v0").await);
            }
            let end_time = cluster.runtime.now() + Duration::from_secs(9);
            let write_blocks = async |task_index: usize| {
                while cluster.runtime.now() < end_time {
                    let write = clients[task_index % connection_count].write(0, create_block(1));
                    assert!(write.await.is_ok(), "a healthy connection was closed at {latency:?}");
                    cluster.sleep(0.01 * queue_depth as f64).await;
                }
            };
            let inject_faults = async {
                for (is_unavailable, seconds) in [(false, 6.0), (true, 3.0)] {
                    let faults = FaultConfig { latency, is_unavailable, ..FaultConfig::default() };
                    cluster.nodes.iter().for_each(|node| node.set_store_faults(faults.clone()));
                    cluster.sleep(seconds).await;
                }
            };
            let writers = (0..connection_count * queue_depth).map(write_blocks);
            futures::join!(inject_faults, futures::future::join_all(writers));
        });
    }
}

#[test]
fn waits_for_the_stores_date_close_no_direct_connection() {
    overwrite_shared_block(1, 16, 1);
    overwrite_shared_block(1, 8, 32);
}

#[test]
fn waits_for_the_stores_date_close_no_forwarded_connection() {
    overwrite_shared_block(3, 16, 1);
    overwrite_shared_block(3, 8, 32);
}

/// A write that waited for over 1 s would make its connection's next one look old.
#[test]
fn waits_for_the_stores_date_close_none_of_dozens_of_connections() {
    for (server_count, connection_count) in [(1, 24), (1, 48), (3, 32), (1, 64), (3, 64)] {
        overwrite_shared_block(server_count, connection_count, 1);
    }
}

/// The write is 2.1 s old, of which the owner's clock counts 1.4 s. The store's dates have whole seconds.
#[test]
fn age_of_a_write_includes_a_short_stop_of_its_owners_clock() {
    run_cluster(2, async |cluster| {
        let second = cluster.connect_new_volumes(0, 1).await.remove(0);
        let first = cluster.connect(1, "v0").await;
        cluster.sleep(3.0).await;
        cluster.set_link_blocked(0, 1, true);
        let abandoned_write = first.write(0, create_block(1));
        cluster.nodes[0].process.pause_and_stop_clock();
        cluster.sleep(0.7).await;
        cluster.nodes[0].process.resume();
        cluster.sleep(1.4).await;
        second.write(0, create_block(2)).await.unwrap();
        cluster.set_link_blocked(0, 1, false);
        abandoned_write.await.ok();
        let data = second.read(0, BLOCK_BYTES).await.unwrap();
        assert!(data == create_block(2), "an abandoned write replaced a saved one");
    });
}

#[test]
fn connections_may_overwrite_each_other_after_a_short_stop_of_their_owners_clock() {
    run_cluster(3, async |cluster| {
        let direct = cluster.connect_new_volumes(0, 1).await.remove(0);
        let clients = [direct, cluster.connect(1, "v0").await];
        cluster.sleep(3.0).await;
        cluster.nodes[0].process.pause_and_stop_clock();
        cluster.sleep(0.5).await;
        cluster.nodes[0].process.resume();
        for (value, client) in (1..50).zip(clients.iter().cycle()) {
            client.write(0, create_block(value)).await.unwrap();
            cluster.sleep(0.1).await;
        }
        assert_eq!(cluster.get_event_count("clock_stop_detected_by_sampling"), 2);
    });
}

#[test]
fn stop_of_a_forwarders_clock_is_detected_in_an_outage_of_its_shard() {
    run_cluster(3, async |cluster| {
        drop(cluster.connect_new_volumes(1, 1).await);
        let forwarder_log = cluster.read_manifest("v0").await.get_owner_log().unwrap();
        cluster.move_volume("v0", 1, 0).await;
        let (first, second) = (cluster.connect(1, "v0").await, cluster.connect(0, "v0").await);
        cluster.sleep(5.0).await;
        cluster.nodes[1].set_store_faults(FaultConfig {
            key_substring: get_log_state_key(forwarder_log),
            is_unavailable: true,
            ..FaultConfig::default()
        });
        // The clock omits 1.2 s of the pause, which no date of the store shows.
        let forwarder = &cluster.nodes[1].process;
        forwarder.pause_and_stop_clock();
        let abandoned_write = first.write(0, create_block(1));
        futures::join!(cluster.move_volume("v0", 0, 2), cluster.sleep(1.2));
        forwarder.resume();
        forwarder.pause();
        cluster.sleep(0.9).await;
        second.write(0, create_block(2)).await.unwrap();
        forwarder.resume();
        let result = cluster.runtime.timeout(Duration::from_secs(5), abandoned_write).await;
        assert!(result.expect("the write has waited for the forwarder's shard").is_err());
        assert!(second.read(0, BLOCK_BYTES).await.unwrap() == create_block(2));
    });
}

/// Moves a forwarded volume while the forwarder cannot read its log state for 70 s. Returns
/// whether a write has completed within that time.
async fn write_after_move_without_clock_check(cluster: &mut Cluster) -> bool {
    drop(cluster.connect_new_volumes(1, 1).await);
    let forwarder_log = cluster.read_manifest("v0").await.get_owner_log().unwrap();
    cluster.move_volume("v0", 1, 0).await;
    let client = cluster.connect(1, "v0").await;
    client.write(0, create_block(1)).await.unwrap();
    cluster.nodes[1].set_store_faults(FaultConfig {
        operations: vec![Operation::Get],
        key_substring: get_log_state_key(forwarder_log),
        is_unavailable: true,
        ..FaultConfig::default()
    });
    cluster.move_volume("v0", 0, 2).await;
    let mut write = std::pin::pin!(client.write(0, create_block(2)));
    let result = cluster.runtime.timeout(Duration::from_secs(70), &mut write).await;
    cluster.nodes[1].set_store_faults(FaultConfig::default());
    let has_completed = result.is_ok();
    let result = match result {
        Ok(result) => result,
        Err(_) => write.await,
    };
    assert!(result.is_ok(), "the forwarded connection was closed");
    assert!(client.read(0, BLOCK_BYTES).await.unwrap() == create_block(2));
    has_completed
}

#[test]
fn forwarded_connection_survives_a_long_clock_check_after_a_move() {
    run_cluster(3, async |cluster| {
        write_after_move_without_clock_check(cluster).await;
    });
}

#[test]
fn forwarded_connection_follows_a_move_in_an_outage_of_the_forwarders_shard() {
    run_cluster(3, async |cluster| {
        let has_completed = write_after_move_without_clock_check(cluster).await;
        assert!(has_completed, "the write has waited for the forwarder's shard");
    });
}
