//! The circuit breaker and the priorities of a shard.

use std::time::Duration;

use bytes::Bytes;
use futures::future::{join, join_all};
use snapdisk_emulator::FaultConfig;
use snapdisk_format::keys::get_log_entry_key;
use snapdisk_format::{EntryNumber, LogId};
use snapdisk_runtime::{Runtime, Task};
use snapdisk_store::{Operation, Priority, Store, StoreConfig};

use crate::LATENCY;
use crate::reliable::{Fixture, run_with_faults};

const SECOND: Duration = Duration::from_secs(1);

fn get_entry_key(log: u64, number: u64) -> String {
    get_log_entry_key(LogId(log), EntryNumber(number))
}

#[test]
fn shard_that_refuses_all_writes_gets_few_uploads_until_it_recovers() {
    let outages = [
        FaultConfig { is_unavailable: true, ..FaultConfig::default() },
        FaultConfig { throttle_probability: 1.0, ..FaultConfig::default() },
        FaultConfig { rejection_probability: 1.0, ..FaultConfig::default() },
    ];
    for outage in outages {
        let config = FaultConfig { operations: vec![Operation::Put], latency: LATENCY, ..outage };
        run_with_faults(1, config, async |Fixture { runtime, faults, counters, store }| {
            let body = Bytes::from(vec![1; 2 << 20]);
            let upload = async |number| {
                store.create_immutable(&get_entry_key(1, number), body.clone()).await.unwrap();
            };
            let observe_outage = async {
                runtime.sleep(3 * SECOND).await;
                let earlier_count = counters.get_counts(Operation::Put).request_count;
                for _ in 0..20 {
                    runtime.sleep(SECOND).await;
                    store.get("key").await.unwrap();
                }
                let attempt_count =
                    counters.get_counts(Operation::Put).request_count - earlier_count;
                assert!(attempt_count <= 25, "{attempt_count} PUTs in 21 s");
                assert!(store.get_shard_outage(0).is_none(), "the shard serves reads");
                faults.set_config(FaultConfig::with_latency(LATENCY));
                runtime.now()
            };
            let (_, outage_end) = join(join_all((0..32).map(upload)), observe_outage).await;
            assert!(runtime.now() - outage_end < 2 * SECOND, "{:?}", runtime.now() - outage_end);
        });
    }
}

#[test]
fn failing_keys_delay_no_commit_of_another_log() {
    let key_substring = LogId(0xabc).to_string();
    let config =
        FaultConfig { is_unavailable: true, key_substring, ..FaultConfig::with_latency(LATENCY) };
    run_with_faults(1, config, async |Fixture { runtime, store, .. }| {
        let upload = |log, number| {
            let (store, key) = (store.clone(), get_entry_key(log, number));
            async move { store.create_immutable(&key, Bytes::from_static(b"entry")).await.unwrap() }
        };
        let _failing_uploads = Vec::from_iter((0..32).map(|it| runtime.spawn(upload(0xabc, it))));
        for number in 0..10 {
            runtime.sleep(3 * SECOND).await;
            runtime.timeout(LATENCY * 11 / 10, upload(2, number)).await.unwrap();
        }
    });
}

/// The client's reads use half of the limit, and the background reads would use 100 times the limit.
#[test]
fn background_reads_yield_to_a_client_under_a_request_limit() {
    let config =
        FaultConfig { max_requests_per_second: Some(100), ..FaultConfig::with_latency(LATENCY) };
    run_with_faults(1, config, async |Fixture { runtime, counters, store, .. }| {
        let read_in_background = |number| {
            let store = store.override_priority(|| Some(Priority::Background));
            runtime.spawn(async move {
                loop {
                    store.get(&get_entry_key(1, number)).await.unwrap();
                }
            })
        };
        let _background_reads = Vec::from_iter((0..500).map(read_in_background));
        runtime.sleep(5 * SECOND).await;
        let earlier_counts = counters.get_counts(Operation::Get);
        let measure_read = async |number: u32| {
            runtime.sleep(SECOND / 50 * number).await;
            let start = runtime.now();
            store.get(&get_entry_key(2, number.into())).await.unwrap();
            runtime.now() - start
        };
        let mut latencies = join_all((0..1000).map(measure_read)).await;
        latencies.sort();
        let counts = counters.get_counts(Operation::Get);
        let request_count = counts.request_count - earlier_counts.request_count;
        let refused_count = counts.error_count - earlier_counts.error_count;
        println!("p99 {:?}, {request_count} GETs, {refused_count} refused", latencies[989]);
        assert!(latencies[989] < 6 * LATENCY, "{:?}", latencies[989]);
        assert!(request_count - refused_count > 1500, "the background reads have starved");
    });
}

#[test]
fn short_stalls_after_an_outage_do_not_limit_reads() {
    let config = FaultConfig::with_latency(LATENCY);
    run_with_faults(1, config.clone(), async |Fixture { runtime, faults, counters, store }| {
        let key = get_entry_key(1, 0);
        store.create_immutable(&key, Bytes::from(vec![1; 4096])).await.unwrap();
        let read_blocks = async |_| loop {
            store.get_range(&key, 0..4096).await.unwrap();
        };
        // Each stall delays all requests in flight, and none that follows their responses.
        let count_reads_beside_stalls = async || {
            let earlier_bytes = counters.get_counts(Operation::Get).byte_count;
            for _ in 0..10 {
                faults.set_config(FaultConfig::with_latency(LATENCY + SECOND / 10));
                runtime.sleep(LATENCY).await;
                faults.set_config(config.clone());
                runtime.sleep(SECOND * 3 / 2).await;
            }
            (counters.get_counts(Operation::Get).byte_count - earlier_bytes) / 4096
        };
        let measure = async {
            runtime.sleep(SECOND).await;
            let baseline_count = count_reads_beside_stalls().await;
            faults.set_config(FaultConfig { is_unavailable: true, ..config.clone() });
            runtime.sleep(2 * SECOND).await;
            faults.set_config(config.clone());
            runtime.sleep(5 * SECOND).await;
            (baseline_count, count_reads_beside_stalls().await)
        };
        let (baseline_count, read_count) = tokio::select! {
            biased;
            counts = measure => counts,
            _ = join_all((0..32).map(read_blocks)) => unreachable!(),
        };
        println!("{baseline_count} reads before the outage, and {read_count} after it");
        assert!(read_count > baseline_count * 9 / 10, "{read_count} of {baseline_count} reads");
    });
}

/// The readers write no log to this shard, so only the latency of their reads shows its queue.
#[test]
fn backlog_of_other_servers_reads_yields_to_commits_after_an_outage() {
    let config = create_limited_config(1_000_000);
    run_with_faults(1, config.clone(), async |Fixture { runtime, faults, counters, store }| {
        let body = Bytes::from(vec![1; 4096]);
        store.create_immutable(&get_entry_key(1, 0), body.clone()).await.unwrap();
        let read_forever = |_| {
            let reader = Store::new(runtime.clone(), counters.clone(), StoreConfig::default());
            let (clock, key) = (runtime.clone(), get_entry_key(1, 0));
            runtime.spawn(async move {
                let read_block = async || reader.get_range(&key, 0..4096).await.unwrap();
                for _ in 0..32 {
                    read_block().await;
                }
                clock.sleep(2 * SECOND).await;
                let read_blocks = async |_| loop {
                    read_block().await;
                };
                join_all((0..64).map(read_blocks)).await;
            })
        };
        let _readers = Vec::from_iter((0..4).map(read_forever));
        runtime.sleep(3 * SECOND).await;
        faults.set_config(FaultConfig { is_unavailable: true, ..config.clone() });
        runtime.sleep(10 * SECOND).await;
        faults.set_config(config.clone());
        runtime.sleep(5 * SECOND).await;
        let (start, earlier_bytes) =
            (runtime.now(), counters.get_counts(Operation::Get).byte_count);
        let mut max_latency = Duration::ZERO;
        for number in 0..200 {
            let commit_start = runtime.now();
            store.create_immutable(&get_entry_key(2, number), body.clone()).await.unwrap();
            max_latency = max_latency.max(runtime.now() - commit_start);
        }
        let read_bytes = counters.get_counts(Operation::Get).byte_count - earlier_bytes;
        let read_rate = read_bytes as f64 / (runtime.now() - start).as_secs_f64();
        println!("longest commit {max_latency:?}, {read_rate:.0} bytes a second read");
        assert!(max_latency < SECOND * 4 / 10, "{max_latency:?}");
        assert!(read_rate > 450_000.0, "the reads have left the shard idle: {read_rate}");
    });
}

fn create_limited_config(bytes_per_second: u64) -> FaultConfig {
    FaultConfig {
        max_bytes_per_second: bytes_per_second.try_into().ok(),
        ..FaultConfig::with_latency(LATENCY)
    }
}

/// Lets `store` measure the idle shard, and then keeps 256 reads of 2 KiB pending.
async fn start_read_backlog(runtime: &Runtime, store: &Store) -> Task<()> {
    let (store, key) = (store.clone(), get_entry_key(1, 0));
    store.create_immutable(&key, Bytes::from(vec![1; 2048])).await.unwrap();
    for _ in 0..32 {
        store.get_range(&key, 0..2048).await.unwrap();
    }
    runtime.spawn(async move {
        let read_blocks = async |_| loop {
            store.get_range(&key, 0..2048).await.unwrap();
        };
        join_all((0..256).map(read_blocks)).await;
    })
}

/// Such backlogs follow a restart or a takeover. The entries alone would take 4 s.
#[test]
fn backlog_of_reads_yields_to_a_backlog_of_commits_without_an_outage() {
    let config = create_limited_config(3_200_000);
    run_with_faults(1, config, async |Fixture { runtime, store, .. }| {
        let _reads = start_read_backlog(&runtime, &store).await;
        runtime.sleep(2 * SECOND).await;
        let (start, body) = (runtime.now(), Bytes::from(vec![1; 200 << 10]));
        for round in 0..10 {
            let keys = [0, 1, 2, 3, 4, 5].map(|index| get_entry_key(2, round * 6 + index));
            let puts = keys.iter().map(|key| store.create_immutable(key, body.clone()));
            join_all(puts).await.into_iter().for_each(Result::unwrap);
        }
        let duration = runtime.now() - start;
        assert!(duration < SECOND * 15 / 2, "the commits took {duration:?}");
    });
}

#[test]
fn reads_use_the_spare_bandwidth_beside_frequent_commits_after_an_outage() {
    let config = create_limited_config(1_600_000);
    run_with_faults(1, config.clone(), async |Fixture { runtime, faults, counters, store }| {
        let _reads = start_read_backlog(&runtime, &store).await;
        faults.set_config(FaultConfig { is_unavailable: true, ..config.clone() });
        runtime.sleep(10 * SECOND).await;
        faults.set_config(config.clone());
        let earlier_count = counters.get_counts(Operation::Get).request_count;
        let commit = async |number: u64| {
            runtime.sleep(SECOND / 80 * number as u32).await;
            let (key, body) = (get_entry_key(2, number), Bytes::from(vec![1; 4096]));
            store.create_immutable(&key, body).await.unwrap();
        };
        join_all((0..80 * 30).map(commit)).await;
        let rate = (counters.get_counts(Operation::Get).request_count - earlier_count) / 30;
        assert!(rate > 200, "{rate} reads a second");
    });
}
