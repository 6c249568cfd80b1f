//! Retries, hedges, concurrency limits and ambiguous results.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::{join, join_all};
use snapdisk_emulator::{DelayRange, FaultConfig, FaultyStore, MemoryStore};
use snapdisk_format::keys::{
    get_log_entry_key, get_log_state_key, get_manifest_key, get_segment_prefix,
};
use snapdisk_format::{EntryNumber, LogId, VolumeId};
use snapdisk_runtime::Runtime;
use snapdisk_sim_runtime::Simulation;
use snapdisk_store::{
    CountingStore, Operation, PutOutcome, Shard, Store, StoreConfig, open_backend,
};

use crate::{LATENCY, enable_all_faults};

const CONTENT: Bytes = Bytes::from_static(b"content");

pub struct Fixture {
    pub runtime: Runtime,
    pub faults: Arc<FaultyStore>,
    pub counters: Arc<CountingStore>,
    pub store: Store,
}

pub fn run_with_faults<T>(
    seed: u64,
    config: FaultConfig,
    test: impl AsyncFnOnce(Fixture) -> T,
) -> T {
    Simulation::run(seed, async |simulation| {
        let runtime = simulation.get_runtime();
        let backend = Arc::new(MemoryStore::with_page_size(3));
        let faults = Arc::new(FaultyStore::new(runtime.clone(), backend, config));
        let counters = Arc::new(CountingStore::new(faults.clone()));
        let store = Store::new(runtime.clone(), counters.clone(), StoreConfig::default());
        test(Fixture { runtime, faults, counters, store }).await
    })
}

/// Returns the sorted latencies of `count` consecutive PUTs, and the number of requests sent.
fn measure_puts(config: FaultConfig, count: usize) -> (Vec<Duration>, u64) {
    run_with_faults(1, config, async |Fixture { runtime, counters, store, .. }| {
        let mut latencies = Vec::new();
        for index in 0..count {
            let start = runtime.now();
            store.create_immutable(&index.to_string(), CONTENT).await.unwrap();
            latencies.push(runtime.now() - start);
        }
        latencies.sort();
        (latencies, counters.get_counts(Operation::Put).request_count)
    })
}

/// Appends `value` to the object's bytes, unless it is there already.
async fn append_value(store: &Store, value: u8) {
    let mut current = store.get("key").await.unwrap();
    loop {
        let bytes = current.as_ref().map_or(&[][..], |object| &object.bytes);
        if bytes.contains(&value) {
            return;
        }
        let (etag, bytes) =
            (current.as_ref().map(|object| &object.etag), [bytes, &[value]].concat());
        match store.compare_and_swap("key", etag, bytes.into()).await.unwrap() {
            PutOutcome::Applied(_) => return,
            PutOutcome::Superseded(object) => current = object,
        }
    }
}

#[test]
fn competing_writers_commit_each_change_once() {
    for seed in 0..200 {
        run_with_faults(seed, enable_all_faults(), async |Fixture { runtime, store, .. }| {
            let append_values = async |writer: u8| {
                for value in writer * 10..(writer + 1) * 10 {
                    append_value(&store, value).await;
                }
            };
            join_all((0..3).map(append_values)).await;
            runtime.sleep(Duration::from_secs(10)).await;
            let mut values = store.get("key").await.unwrap().unwrap().bytes.to_vec();
            values.sort_unstable();
            assert_eq!(values, Vec::from_iter(0..30), "seed {seed}");
        });
    }
}

#[test]
fn only_writer_is_never_superseded() {
    for seed in 0..200 {
        run_with_faults(seed, enable_all_faults(), async |Fixture { store, .. }| {
            let mut etag = None;
            for version in 0..30_u8 {
                match store.compare_and_swap("key", etag.as_ref(), vec![version].into()).await {
                    Ok(PutOutcome::Applied(new_etag)) => etag = Some(new_etag),
                    outcome => panic!("seed {seed}, version {version}: {outcome:?}"),
                }
            }
        });
    }
}

#[test]
fn listing_is_complete_under_faults() {
    for seed in 0..50 {
        run_with_faults(seed, enable_all_faults(), async |Fixture { store, .. }| {
            let keys: Vec<_> = (10..30).map(|index| format!("prefix/{index}")).collect();
            for key in &keys {
                store.create_immutable(key, CONTENT).await.unwrap();
            }
            let listing = store.list_all("prefix/", None).await.unwrap();
            assert!(listing.iter().map(|object| &object.key).eq(&keys), "seed {seed}");
        });
    }
}

#[test]
fn steady_latency_causes_no_hedges() {
    assert_eq!(measure_puts(FaultConfig::with_latency(LATENCY), 1000).1, 1000);
}

#[test]
fn hedges_cut_the_tail_with_few_extra_requests() {
    let config = FaultConfig { tail_probability: 0.02, ..FaultConfig::with_latency(LATENCY) };
    let (latencies, request_count) = measure_puts(config, 10_000);
    assert!(latencies[9980] < 3 * LATENCY, "p99.8 is {:?}", latencies[9980]);
    assert!(request_count < 10_300, "{request_count}");
}

#[test]
fn hangs_and_throttling_leave_latency_bounded() {
    let config = FaultConfig {
        hang_probability: 0.01,
        throttle_probability: 0.1,
        ..FaultConfig::with_latency(LATENCY)
    };
    let (latencies, _) = measure_puts(config, 100_000);
    assert!(latencies[99_999] < Duration::from_millis(1500), "{:?}", latencies[99_999]);
}

#[test]
fn request_outlasts_an_outage_with_bounded_retries() {
    let outages = [
        FaultConfig { is_unavailable: true, ..FaultConfig::default() },
        FaultConfig { hang_probability: 1.0, ..FaultConfig::default() },
    ];
    for (seed, outage) in (0..20).zip(outages.into_iter().cycle()) {
        run_with_faults(seed, outage, async |Fixture { runtime, faults, counters, store }| {
            let end_outage = async {
                runtime.sleep(Duration::from_secs(90)).await;
                faults.set_config(FaultConfig::with_latency(LATENCY));
                runtime.now()
            };
            let (result, ended_at) = join(store.create_immutable("key", CONTENT), end_outage).await;
            result.unwrap();
            let recovery_duration = runtime.now() - ended_at;
            assert!(recovery_duration < Duration::from_secs(3), "{recovery_duration:?}");
            assert!(counters.get_counts(Operation::Put).request_count < 500);
        });
    }
}

/// Returns how long it takes to read the manifests of `volumes` at once.
async fn measure_reads(runtime: &Runtime, store: &Store, volumes: &[VolumeId]) -> Duration {
    let start = runtime.now();
    join_all(volumes.iter().map(async |&id| store.get(&get_manifest_key(id)).await.unwrap())).await;
    runtime.now() - start
}

#[test]
fn failing_shard_gets_few_attempts_and_delays_no_other_shard() {
    run_with_faults(1, FaultConfig::with_latency(LATENCY), async |fixture| {
        let Fixture { runtime, faults, counters, .. } = fixture;
        let healthy = Arc::new(MemoryStore::new());
        let shards = vec![
            Shard { name: "failing".to_owned(), backend: counters.clone() },
            Shard { name: "healthy".to_owned(), backend: healthy.clone() },
        ];
        let backend = open_backend(&runtime, shards, None).await.unwrap();
        let store = Store::new(runtime.clone(), backend, StoreConfig::default());
        for id in (0..400).map(VolumeId) {
            store.create_immutable(&get_manifest_key(id), CONTENT).await.unwrap();
        }
        let (healthy_volumes, failing_volumes): (Vec<_>, Vec<_>) = (0..400)
            .map(VolumeId)
            .partition(|&id| !healthy.list_objects(&get_manifest_key(id)).is_empty());

        faults.set_config(FaultConfig { is_unavailable: true, ..FaultConfig::default() });
        let observe_outage = async {
            runtime.sleep(Duration::from_secs(10)).await;
            let earlier_count = counters.get_counts(Operation::Get).request_count;
            assert!(measure_reads(&runtime, &store, &healthy_volumes).await < LATENCY);
            runtime.sleep(Duration::from_secs(10)).await;
            // Without the limit, the 200 reads would make 8,000 attempts.
            let attempt_count = counters.get_counts(Operation::Get).request_count - earlier_count;
            assert!(attempt_count < 800, "{attempt_count}");
            faults.set_config(FaultConfig::with_latency(LATENCY));
        };
        let (duration, ()) =
            join(measure_reads(&runtime, &store, &failing_volumes), observe_outage).await;
        assert!(duration < Duration::from_millis(21_500), "{duration:?}");
        assert!(measure_reads(&runtime, &store, &failing_volumes).await <= 3 * LATENCY);
    });
}

#[test]
fn long_tail_and_sporadic_errors_leave_the_limit_unchanged() {
    let config = FaultConfig {
        tail_probability: 0.02,
        tail_delay: DelayRange::from_millis(100, 1500),
        error_probability: 0.02,
        ..FaultConfig::with_latency(LATENCY)
    };
    run_with_faults(1, config, async |Fixture { runtime, faults, store, .. }| {
        let volumes: Vec<_> = (0..256).map(VolumeId).collect();
        for _ in 0..50 {
            measure_reads(&runtime, &store, &volumes).await;
        }
        faults.set_config(FaultConfig::with_latency(LATENCY));
        assert!(measure_reads(&runtime, &store, &volumes).await < LATENCY * 11 / 10);
    });
}

#[test]
fn store_slower_than_the_request_timeout_makes_progress() {
    const MAX_REQUEST_DURATION: Duration = Duration::from_secs(20);
    let config = FaultConfig::with_latency(Duration::from_secs(5));
    run_with_faults(1, config.clone(), async |Fixture { runtime, store, .. }| {
        for index in 0..10 {
            let key = index.to_string();
            let put = store.put_hint(&key, CONTENT);
            runtime.timeout(MAX_REQUEST_DURATION, put).await.unwrap().unwrap();
        }
    });
    // The attempt that is answered gets status 412, so a GET follows it.
    let (latencies, _) = measure_puts(config, 10);
    assert!(latencies[9] < 2 * MAX_REQUEST_DURATION, "{latencies:?}");
}

#[test]
fn log_writes_do_not_queue_behind_other_requests() {
    run_with_faults(1, FaultConfig::with_latency(LATENCY), async |fixture| {
        let Fixture { runtime, counters, store, .. } = fixture;
        // Queueing for the last of these takes longer than the request timeout.
        let segment_count = 10_000;
        let prefix = get_segment_prefix(VolumeId(1));
        let uploads: Vec<_> = (0..segment_count)
            .map(|index| {
                let (store, key) = (store.clone(), format!("{prefix}{:016x}-{index:016x}", 1));
                runtime.spawn(async move { store.create_immutable(&key, CONTENT).await.unwrap() })
            })
            .collect();
        runtime.sleep(LATENCY).await;
        for key in [get_log_state_key(LogId(1)), get_log_entry_key(LogId(1), EntryNumber(0))] {
            let start = runtime.now();
            store.create_immutable(&key, CONTENT).await.unwrap();
            assert!(runtime.now() - start < LATENCY * 11 / 10);
        }
        assert!(counters.get_counts(Operation::Put).request_count < segment_count / 10);
        join_all(uploads).await;
        assert_eq!(counters.get_counts(Operation::Put).request_count, segment_count + 2);
    });
}
