//! Commit latency while the host of each server withholds its processors for short periods.

use std::time::Duration;

use futures::future::join_all;
use snapdisk_api::{DurabilityClass, ServerReplication};
use snapdisk_runtime::{Instant, Runtime};
use snapdisk_sim_runtime::Random;

use super::{Event, Fleet, REBALANCE_INTERVAL};
use crate::harness::{Cluster, Node};
use crate::replica_sets::use_separate_domains;

/// A machine keeps its level of noise for up to this long.
const MAX_LEVEL_DURATION: Duration = Duration::from_secs(40);
/// The fractions of the time that machines are stalled. Each is equally likely.
const STALL_FRACTIONS: [f64; 10] = [0.002, 0.002, 0.005, 0.005, 0.01, 0.01, 0.02, 0.03, 0.1, 0.3];
const STALL_MILLISECONDS: [u64; 8] = [3, 3, 5, 5, 10, 15, 30, 80];

async fn stall_server(runtime: &Runtime, random: Random, node: &Node, end: Instant) {
    let mean_stall =
        Duration::from_millis(STALL_MILLISECONDS.iter().sum()) / STALL_MILLISECONDS.len() as u32;
    let draw_time = |max_delay: Duration| {
        runtime.now() + Duration::from_micros(random.draw_number(0..=max_delay.as_micros() as u64))
    };
    while runtime.now() < end {
        let level_end = end.min(draw_time(MAX_LEVEL_DURATION));
        let fraction = random.pick_item(&STALL_FRACTIONS);
        let max_interval = mean_stall.mul_f64(2.0 * (1.0 - fraction) / fraction);
        while let Some(time) = Some(draw_time(max_interval)).filter(|&time| time < level_end) {
            runtime.sleep_until(time).await;
            node.process.pause();
            runtime.sleep(Duration::from_millis(random.pick_item(&STALL_MILLISECONDS))).await;
            node.process.resume();
        }
        runtime.sleep_until(level_end).await;
    }
}

/// The stalls do not depend on the servers' own random draws, so that two builds are comparable.
pub(super) async fn stall_servers(cluster: &Cluster, end: Instant) {
    let sum_counts = |get_count: fn(ServerReplication) -> u64| {
        cluster.nodes.iter().map(|node| get_count(node.server.get_statistics().replication)).sum()
    };
    let list_counts = || {
        [
            sum_counts(|status| status.set_change_count),
            sum_counts(|status| status.store_commit_count),
            cluster.get_event_count("volume_moved"),
        ]
    };
    let (earlier_counts, random) = (list_counts(), Random::new(0));
    let stall = |node| stall_server(&cluster.runtime, random.fork_stream(), node, end);
    join_all(cluster.nodes.iter().map(stall)).await;
    let [changes, commits, moves] =
        std::array::from_fn(|index| list_counts()[index] - earlier_counts[index]);
    println!("{changes} set changes, {commits} commits through the store, {moves} moves");
}

#[test]
#[ignore = "prints measurements, and takes minutes"]
fn measure_replicated_commits_on_noisy_machines() {
    let fleet = Fleet {
        server_count: 18,
        volumes_per_server: 8,
        durability: DurabilityClass::Replicated,
        commits_per_second: 20.0,
        reads_per_second: 2.0,
        configure: |config| {
            use_separate_domains(config);
            config.cluster.rebalance_interval = Some(REBALANCE_INTERVAL);
        },
        shard_count: 2,
        shard_bytes_per_second: 0,
    };
    for seed in 1..=3 {
        fleet.run_seeded_events(seed, &[Event::Wait(3), Event::Noise(60)], |outcomes| {
            let percentiles = [90.0, 95.0, 98.0, 99.0, 99.9];
            let latencies = percentiles.map(|it| outcomes[1].latencies.get_percentile_ms(it));
            println!("percentiles {percentiles:?}: {latencies:.0?} ms");
        });
    }
}
