//! Moves that follow from what commits wait: slow shards, machines and paths, and noise.

use std::time::Duration;

use futures::future::join_all;
use snapdisk_api::DurabilityClass::{Replicated, Store};
use snapdisk_emulator::{DelayRange, FaultConfig, LatencyProfile};
use snapdisk_format::keys::{get_log_state_key, get_manifest_key};
use snapdisk_store::Operation;

use super::configure_large_fleet;
use super::rebalancing::{
    RunningLoad, compute_p99_ms, create_load, list_volume_counts, stall_node,
};
use crate::harness::{Cluster, run_seed};

const LATENCY: Duration = Duration::from_millis(50);
const WARM_UP_SECONDS: u64 = 10;
const COMMITS_PER_SECOND: f64 = 2.0;

/// Returns the load, and the Unix second at which its warm-up has ended and `seconds` remain.
async fn start_load(
    cluster: &Cluster,
    volumes_per_server: usize,
    seconds: u64,
) -> (RunningLoad, u64) {
    let create_load = |_| create_load(COMMITS_PER_SECOND, WARM_UP_SECONDS + seconds);
    let volume_count = cluster.nodes.len() * volumes_per_server;
    let load = RunningLoad::start(cluster, volume_count, Store, create_load).await;
    cluster.sleep(WARM_UP_SECONDS as f64).await;
    (load, cluster.runtime.get_unix_time().as_secs())
}

fn list_servers_on_shard(cluster: &Cluster, shard_index: usize) -> Vec<usize> {
    let is_on_shard = |index: &usize| {
        let log = cluster.nodes[*index].server.get_statistics().engine.log;
        cluster.store.get_shard_index(&get_log_state_key(log)) == shard_index
    };
    (0..cluster.nodes.len()).filter(is_on_shard).collect()
}

fn create_jitter(jitter_ms: u64) -> FaultConfig {
    FaultConfig { jitter: Duration::from_millis(jitter_ms), ..FaultConfig::with_latency(LATENCY) }
}

#[test]
fn volumes_leave_a_slow_shard_and_its_servers_return_on_others() {
    (1..=8).for_each(check_slow_shard);
}

fn check_slow_shard(seed: u64) {
    run_seed(seed, 8, 4, configure_large_fleet, async |cluster| {
        let (load, start) = start_load(cluster, 10, 130).await;
        let slow_indexes = list_servers_on_shard(cluster, 1);
        let list_slow_counts =
            || Vec::from_iter(slow_indexes.iter().map(|&it| list_volume_counts(cluster)[it]));
        cluster.shards[1].set_config(create_jitter(200));
        cluster.sleep(15.0).await;
        assert_eq!(list_slow_counts(), [0, 0]);
        cluster.sleep(30.0).await;
        assert_eq!(cluster.get_event_count("volume_moved"), 20);
        assert_eq!(list_servers_on_shard(cluster, 1), [0; 0]);
        let timeline = load.finish(cluster).await;
        assert!(list_slow_counts().iter().all(|&count| count >= 7), "{:?}", list_slow_counts());
        assert_eq!(
            ["log_relocated", "server_rejoined", "moved_for_commits"]
                .map(|it| cluster.get_event_count(it)),
            [2, 0, 20]
        );
        let [before, after] = [start - WARM_UP_SECONDS..start, start + 15..start + 130]
            .map(|it| compute_p99_ms(&timeline, it));
        assert!(after <= before * 1.25, "p99 rose from {before} to {after} ms");
    });
}

#[test]
fn server_that_starts_on_a_slow_shard_relocates_its_log_before_it_has_volumes() {
    run_seed(1, 3, 4, configure_large_fleet, async |cluster| {
        let free_shard = (0..4).find(|&it| list_servers_on_shard(cluster, it).is_empty()).unwrap();
        cluster.shards[free_shard].set_config(create_jitter(200));
        let node = cluster.start_node(3).await;
        cluster.nodes.push(node);
        assert_eq!(list_servers_on_shard(cluster, free_shard), [3]);
        cluster.sleep(15.0).await;
        assert_eq!(list_servers_on_shard(cluster, free_shard), [0; 0]);
    });
}

/// Only its entries are slow, so the server looks healthy whenever it is empty.
#[test]
fn server_with_a_slow_path_is_tried_ever_more_rarely_and_with_few_volumes() {
    run_seed(1, 4, 0, configure_large_fleet, async |cluster| {
        let (load, _) = start_load(cluster, 10, 420).await;
        cluster.nodes[0].set_store_faults(FaultConfig {
            key_substring: "/entries/".into(),
            tail_probability: 1.0,
            tail_delay: DelayRange::from_millis(50, 200),
            ..FaultConfig::default()
        });
        cluster.sleep(12.0).await;
        let mut counts = Vec::new();
        for _ in 0..400 {
            counts.push(cluster.nodes[0].get_volume_count());
            cluster.sleep(1.0).await;
        }
        let trials =
            Vec::from_iter(counts.chunk_by(|a, b| (*a > 0) == (*b > 0)).filter(|it| it[0] > 0));
        assert!(counts[0] == 0 && trials.len() == 2, "{counts:?}");
        assert!(
            trials.iter().all(|it| it.len() <= 15 && it.iter().all(|&count| count <= 8)),
            "{trials:?}"
        );
        load.finish(cluster).await;
    });
}

/// Its stalls are too short for their own limit, and it sends its requests slowly.
#[test]
fn volumes_leave_a_slow_machine_in_batches_without_a_delay() {
    run_seed(1, 4, 0, configure_large_fleet, async |cluster| {
        let (load, _) = start_load(cluster, 40, 15).await;
        let node = &cluster.nodes[0];
        node.faults.set_config(create_jitter(150));
        stall_node(cluster, node, Duration::from_millis(20), || Duration::from_millis(300), 15)
            .await;
        assert_eq!(node.get_volume_count(), 0);
        assert_eq!(cluster.get_event_count("volume_moved"), 40);
        load.finish(cluster).await;
    });
}

#[test]
fn replicated_volumes_stay_on_a_moderately_slow_shard() {
    run_seed(1, 8, 4, configure_large_fleet, async |cluster| {
        let create_load = |_| create_load(COMMITS_PER_SECOND, 60);
        let load = RunningLoad::start(cluster, 32, Replicated, create_load).await;
        cluster.shards[1].set_config(create_jitter(200));
        load.finish(cluster).await;
        assert_eq!(cluster.get_event_count("volume_moved"), 0);
    });
}

#[test]
fn noise_of_the_whole_store_causes_no_moves_and_no_relocations() {
    let s3 = FaultConfig { profile: Some(LatencyProfile::AmazonS3), ..FaultConfig::default() };
    let long_tail = FaultConfig {
        tail_probability: 0.02,
        tail_delay: DelayRange::from_millis(100, 2000),
        ..s3.clone()
    };
    let fast = FaultConfig::with_latency(Duration::from_millis(2));
    let phases = [s3, long_tail, create_jitter(400), create_jitter(0), create_jitter(100), fast];
    run_seed(1, 8, 4, configure_large_fleet, async |cluster| {
        // Server `n` has 4^(n % 4) times the commits of server 0, and server 8 has none.
        let create_load = |index: usize| create_load(0.1 * f64::from(1 << (index % 4 * 2)), 240);
        let load = RunningLoad::start(cluster, 24, Store, create_load).await;
        let node = cluster.start_node(8).await;
        cluster.nodes.push(node);
        for faults in &phases {
            cluster.shards.iter().for_each(|shard| shard.set_config(faults.clone()));
            cluster.sleep(40.0).await;
            assert_eq!(
                ["volume_moved", "log_relocated"].map(|it| cluster.get_event_count(it)),
                [0, 0],
                "{faults:?}"
            );
        }
        load.finish(cluster).await;
    });
}

/// Every 20 s, another third of the servers has short stalls and another third of the shards has jitter.
/// One shard and one server are much slower throughout.
#[test]
fn only_the_slow_servers_of_a_fleet_with_shifting_noise_lose_their_volumes() {
    const PHASE_SECONDS: u64 = 20;
    run_seed(1, 36, 12, configure_large_fleet, async |cluster| {
        let (load, start) = start_load(cluster, 5, 3 * PHASE_SECONDS).await;
        let (runtime, mut slow_indexes) = (&cluster.runtime, list_servers_on_shard(cluster, 0));
        let slow_machine = list_servers_on_shard(cluster, 1)[0];
        slow_indexes.push(slow_machine);
        let draw_ms = |max_ms: u64| {
            if runtime.random_u64() % 3 == 0 { 1 + runtime.random_u64() % max_ms } else { 0 }
        };
        for _ in 0..3 {
            for (index, shard) in cluster.shards.iter().enumerate() {
                shard.set_config(create_jitter(if index == 0 { 250 } else { 10 + draw_ms(40) }));
            }
            let stalls = cluster.nodes.iter().enumerate().map(|(index, node)| {
                let stop_ms = if index == slow_machine { 150 } else { 3 + draw_ms(25) };
                let get_run_duration = || runtime.random_duration(Duration::from_millis(400));
                stall_node(
                    cluster,
                    node,
                    Duration::from_millis(stop_ms),
                    get_run_duration,
                    PHASE_SECONDS,
                )
            });
            join_all(stalls).await;
            let counts = list_volume_counts(cluster);
            assert!(
                slow_indexes.iter().all(|&index| counts[index] == 0),
                "{slow_indexes:?} of {counts:?}"
            );
        }
        let timeline = load.finish(cluster).await;
        let p99_ms = compute_p99_ms(&timeline, start + PHASE_SECONDS..start + 3 * PHASE_SECONDS);
        let move_count = cluster.get_event_count("volume_moved");
        println!("p99 {p99_ms} ms after {move_count} moves");
        assert!(p99_ms <= 160.0 && move_count <= 25, "p99 {p99_ms} ms after {move_count} moves");
    });
}

#[test]
fn move_that_waits_for_its_shard_delays_no_later_batch() {
    run_seed(1, 2, 0, configure_large_fleet, async |cluster| {
        let _clients = cluster.connect_new_volumes(0, 40).await;
        let ids = (0..40).map(async |index| cluster.read_manifest(&format!("v{index}")).await.id);
        let first_id = join_all(ids).await.into_iter().min().unwrap();
        cluster.nodes[0].set_store_faults(FaultConfig {
            key_substring: get_manifest_key(first_id),
            operations: vec![Operation::Put],
            hang_probability: 1.0,
            ..FaultConfig::default()
        });
        cluster.sleep(22.0).await;
        assert!(cluster.nodes[1].get_volume_count() >= 17, "{:?}", list_volume_counts(cluster));
    });
}

/// The rule for slow servers needs several seconds of samples, since a single pause must move nothing.
#[test]
#[should_panic(expected = "commits stayed slow for over 3 s after the server became slow")]
fn volumes_leave_a_suddenly_slow_server_within_3_seconds() {
    run_seed(1, 4, 0, configure_large_fleet, async |cluster| {
        let (load, start) = start_load(cluster, 10, 20).await;
        let (node, stop_duration) = (&cluster.nodes[0], Duration::from_millis(100));
        node.faults.set_config(create_jitter(300));
        stall_node(cluster, node, stop_duration, || stop_duration, 20).await;
        assert_eq!(node.get_volume_count(), 0);
        let timeline = load.finish(cluster).await;
        assert!(compute_p99_ms(&timeline, start + 15..start + 20) < 100.0);
        let p99_ms = compute_p99_ms(&timeline, start + 4..start + 10);
        assert!(
            p99_ms < 300.0,
            "commits stayed slow for over 3 s after the server became slow: {p99_ms} ms"
        );
    });
}
