//! The space that 60 days of writes take, with nightly snapshots kept for 30 days.
//!
//! To run the measurement `compare_policies` or `measure_large_volume`:
//! `cargo test --release -p snapdisk-maintenance --test life_cycle NAME -- --ignored --nocapture`

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use snapdisk_blockmap::object_cache::ObjectCacheConfig;
use snapdisk_catalog::schedule::DEFAULT_SCHEDULE;
use snapdisk_catalog::{Edit, Router};
use snapdisk_emulator::MemoryStore;
use snapdisk_format::BLOCK_SIZE;
use snapdisk_maintenance::{CompactionConfig, CompactionPolicy};
use snapdisk_sim_runtime::Simulation;

use crate::host::*;

const DAY: Duration = Duration::from_secs(24 * 3600);
const SESSIONS_PER_DAY: usize = 3;
const RETAINED_DAY_COUNT: usize = 30;

#[derive(Clone, Copy, Debug)]
enum Pattern {
    /// Single blocks, anywhere.
    Uniform,
    /// Single blocks: the address is the cube of a uniform fraction, scattered by a permutation.
    Skewed,
    /// Runs of 1 to 64 blocks, like files, starting at a skewed address.
    Extents,
}

#[derive(Clone, Copy)]
struct Scenario {
    policy: CompactionPolicy,
    pattern: Pattern,
    /// The blocks written in a day, as a share of the volume.
    churn: f64,
    /// A power of two.
    block_count: usize,
    day_count: usize,
}

struct DayResult {
    /// Stored bytes over the bytes of the distinct block versions in the head and the snapshots.
    space_ratio: f64,
    /// Bytes copied by compaction over bytes written by the client, so far.
    copy_ratio: f64,
}

fn simulate_history(scenario: Scenario) -> Vec<DayResult> {
    let Scenario { policy, pattern, churn, block_count, day_count } = scenario;
    Simulation::run(1, async |simulation| {
        let memory = Arc::new(MemoryStore::new());
        let object_cache = ObjectCacheConfig {
            is_compression_enabled: false,
            memory_cache_bytes: 16 << 20,
            segment_bytes: (block_count * BLOCK_SIZE / 32) as u64,
            ..ObjectCacheConfig::default()
        };
        let compaction = CompactionConfig { policy, ..CompactionConfig::default() };
        let host =
            Host::start_with(simulation.get_runtime(), memory.clone(), object_cache, compaction)
                .await;
        let runtime = &host.runtime;
        let size_bytes = (block_count * BLOCK_SIZE) as u64;
        host.creator.create_volume(host.draw_request_id(), "a", size_bytes).await.unwrap();
        host.write_blocks("a", 0..block_count, 255).await;
        runtime.sleep(DAY / 2).await;

        // The session that last wrote each block, in the head and in each retained snapshot.
        let mut versions = vec![0; block_count];
        let mut snapshots = VecDeque::new();
        let (mut written_count, mut copied_bytes) = (0, 0);
        let mut results = Vec::new();
        for day in 0..day_count {
            for session in day * SESSIONS_PER_DAY..(day + 1) * SESSIONS_PER_DAY {
                let mut blocks = BTreeSet::new();
                while (blocks.len() as f64) < churn * (block_count / SESSIONS_PER_DAY) as f64 {
                    let fraction = runtime.random_u64() as f64 / u64::MAX as f64;
                    let skewed = (fraction.powi(3) * block_count as f64) as usize;
                    let (start, length) = match pattern {
                        Pattern::Uniform => ((fraction * block_count as f64) as usize, 1),
                        Pattern::Skewed => (skewed * 40_503, 1),
                        Pattern::Extents => (skewed, 1 + runtime.random_u64() as usize % 64),
                    };
                    blocks.extend((start..start + length).map(|block| block % block_count));
                }
                blocks.iter().for_each(|&block| versions[block] = session + 1);
                written_count += blocks.len();
                host.write_blocks("a", blocks, get_fill_value(session + 1)).await;
                copied_bytes += host.run_gc().await.rewritten_bytes;
            }
            runtime.sleep(DAY).await;
            let unix_seconds = runtime.get_unix_time().as_secs();
            let edit = Edit::RunSchedule {
                cluster_schedule: DEFAULT_SCHEDULE,
                unix_seconds,
                store_unix_seconds: None,
                is_expiry_enabled: true,
            };
            let snapshot =
                host.edit_volume(host.find_volume("a").await, edit).await.unwrap().unwrap();
            snapshots.push_back((snapshot.name, versions.clone()));
            snapshots.drain(..snapshots.len().saturating_sub(RETAINED_DAY_COUNT));
            copied_bytes += host.run_gc().await.rewritten_bytes;

            let changed_counts = snapshots
                .iter()
                .zip(snapshots.iter().skip(1))
                .map(|(old, new)| old.1.iter().zip(&new.1).filter(|(old, new)| old != new).count());
            let unique_bytes = (block_count + changed_counts.sum::<usize>()) * BLOCK_SIZE;
            let stored_bytes: u64 =
                memory.list_objects("volumes/").iter().map(|object| object.size_bytes).sum();
            results.push(DayResult {
                space_ratio: stored_bytes as f64 / unique_bytes as f64,
                copy_ratio: copied_bytes as f64 / (written_count * BLOCK_SIZE) as f64,
            });
        }
        assert_eq!(host.find_volume("a").await.snapshots.len(), RETAINED_DAY_COUNT);
        for (name, versions) in snapshots {
            let expected: Vec<_> = versions.into_iter().map(get_fill_value).collect();
            assert!(host.read_values(&format!("a@{name}")).await == expected, "snapshot {name}");
        }
        results
    })
}

fn get_fill_value(version: usize) -> u8 {
    255 - (version % 255) as u8
}

#[test]
fn history_takes_at_most_one_and_a_half_times_its_unique_bytes() {
    for (pattern, churn) in
        [(Pattern::Uniform, 0.01), (Pattern::Skewed, 0.1), (Pattern::Uniform, 0.3)]
    {
        let policy = CompactionPolicy::default();
        let results =
            simulate_history(Scenario { policy, pattern, churn, block_count: 2048, day_count: 60 });
        let space_ratio = results[59].space_ratio;
        assert!(space_ratio <= 1.5, "{pattern:?} churn {churn}: {space_ratio}");
    }
}

/// Returns the space ratio on day 60, its later maximum, and the final copy ratio.
fn summarize_history(scenario: Scenario) -> String {
    let results = simulate_history(scenario);
    let later_max = results[60..].iter().map(|day| day.space_ratio).fold(0.0, f64::max);
    let copy_ratio = results[scenario.day_count - 1].copy_ratio;
    format!("{:.2} / {later_max:.2} / {copy_ratio:.2}", results[59].space_ratio)
}

/// 512 MiB, for which the segments have their default size.
#[test]
#[ignore = "a measurement that takes minutes and 8 GiB of memory"]
fn measure_large_volume() {
    for pattern in [Pattern::Uniform, Pattern::Skewed, Pattern::Extents] {
        for churn in [0.01, 0.03, 0.1, 0.3] {
            let policy = CompactionPolicy::default();
            let scenario = Scenario { policy, pattern, churn, block_count: 1 << 17, day_count: 90 };
            println!("{pattern:?}, churn {churn}: {}", summarize_history(scenario));
        }
    }
}

#[test]
#[ignore = "a measurement that takes minutes"]
fn compare_policies() {
    let policies = [
        (0.0, 0.0),
        (0.75, 1e9),
        (0.5, 0.15),
        (0.75, 0.05),
        (0.75, 0.15),
        (0.75, 0.25),
        (0.85, 0.15),
        (0.85, 0.25),
    ];
    println!("ratio on day 60 / maximum of days 61 to 150 / bytes copied per byte written");
    for pattern in [Pattern::Uniform, Pattern::Skewed, Pattern::Extents] {
        println!(
            "\n| {pattern:?} | 1% | 2% | 3% | 5% | 10% | 30% |\n|---|---|---|---|---|---|---|"
        );
        for (sparse_threshold, history_threshold) in policies {
            let policy = CompactionPolicy { sparse_threshold, history_threshold };
            let measure = |churn| {
                summarize_history(Scenario {
                    policy,
                    pattern,
                    churn,
                    block_count: 4096,
                    day_count: 150,
                })
            };
            let cells = std::thread::scope(|scope| {
                let threads = [0.01, 0.02, 0.03, 0.05, 0.1, 0.3]
                    .map(|churn| scope.spawn(move || measure(churn)));
                threads.map(|thread| thread.join().unwrap())
            });
            println!("| {sparse_threshold}, {history_threshold} | {} |", cells.join(" | "));
        }
    }
}
