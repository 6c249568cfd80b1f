//! The fault model, in virtual time.
#![allow(clippy::unwrap_used)]

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use futures::future::join_all;
use snapdisk_emulator::{DelayRange, FaultConfig, FaultyStore, LatencyProfile, MemoryStore};
use snapdisk_runtime::Runtime;
use snapdisk_sim_runtime::Simulation;
use snapdisk_store::{ETag, Operation, PutCondition, RequestError, StoreBackend};

const LATENCY: Duration = Duration::from_millis(50);
const SECOND: Duration = Duration::from_secs(1);

struct Fixture {
    runtime: Runtime,
    backend: Arc<MemoryStore>,
    store: FaultyStore,
}

impl Fixture {
    async fn create_object(&self, key: &str) -> Result<ETag, RequestError> {
        self.store.put(key, Bytes::from_static(b"content"), PutCondition::IfAbsent).await
    }
}

fn run_with_faults(configure: impl FnOnce(&mut FaultConfig), test: impl AsyncFnOnce(Fixture)) {
    let mut config = FaultConfig::with_latency(LATENCY);
    config.late_delay = DelayRange::from_millis(500, 600);
    configure(&mut config);
    Simulation::run(1, async |simulation| {
        let (runtime, backend) = (simulation.get_runtime(), Arc::new(MemoryStore::new()));
        let store = FaultyStore::new(runtime.clone(), backend.clone(), config);
        test(Fixture { runtime, backend, store }).await;
    });
}

#[test]
fn tail_delays_the_configured_share_of_requests() {
    run_with_faults(
        |config| config.tail_probability = 0.1,
        async |Fixture { runtime, store, .. }| {
            let mut delayed_count = 0;
            for _ in 0..1000 {
                let start = runtime.now();
                assert_eq!(store.get("key", None).await, Err(RequestError::NotFound));
                let latency_ms = (runtime.now() - start).as_millis();
                assert!(matches!(latency_ms, 50 | 150..=450), "{latency_ms}");
                delayed_count += usize::from(latency_ms > 50);
            }
            assert!((70..130).contains(&delayed_count), "{delayed_count}");
        },
    );
}

#[test]
fn concurrent_transfers_share_the_bandwidth() {
    run_with_faults(
        |config| config.max_bytes_per_second = std::num::NonZeroU64::new(4 << 20),
        async |Fixture { runtime, store, .. }| {
            let start = runtime.now();
            let upload = async |key, size_bytes| {
                store.put(key, vec![0; size_bytes].into(), PutCondition::Always).await.unwrap();
                (runtime.now() - start).as_millis()
            };
            let durations_ms = futures::join!(upload("large", 4 << 20), upload("small", 1));
            assert!(matches!(durations_ms, (1050..1060, 150..200)), "{durations_ms:?}");
            store.get("large", None).await.unwrap();
            assert!((2100..2120).contains(&(runtime.now() - start).as_millis()));
        },
    );
}

#[test]
fn cancelled_request_is_still_applied() {
    run_with_faults(
        |_| {},
        async |fixture| {
            assert!(fixture.create_object("key").now_or_never().is_none());
            assert_eq!(fixture.backend.get_object_count(), 0);
            fixture.runtime.sleep(LATENCY).await;
            assert_eq!(fixture.backend.get_object_count(), 1);
        },
    );
}

#[test]
fn each_fault_has_its_response_and_effect() {
    type Case = (fn(&mut FaultConfig), &'static str, u64);
    let cases: [Case; 7] = [
        (|config| config.is_unavailable = true, "Unavailable", 0),
        (|config| config.error_probability = 1.0, "Unavailable", 0),
        (|config| config.throttle_probability = 1.0, "Throttled", 0),
        (|config| config.conflict_probability = 1.0, "Conflict", 0),
        (|config| config.hang_probability = 1.0, "TimeoutError", 0),
        (|config| config.lost_response_probability = 1.0, "TimeoutError", 1),
        (|config| config.applied_error_probability = 1.0, "Ok(Err(", 1),
    ];
    for (configure, expected_text, expected_object_count) in cases {
        run_with_faults(configure, async |fixture| {
            let result = fixture.runtime.timeout(SECOND, fixture.create_object("key")).await;
            assert!(format!("{result:?}").contains(expected_text), "{result:?}");
            fixture.runtime.sleep(SECOND).await;
            assert_eq!(fixture.backend.get_object_count(), expected_object_count, "{result:?}");
        });
    }
}

#[test]
fn late_request_is_applied_after_its_error() {
    run_with_faults(
        |config| config.late_probability = 1.0,
        async |fixture| {
            assert!(fixture.create_object("key").await.unwrap_err().is_transient());
            assert_eq!(fixture.backend.get_object_count(), 0);
            fixture.runtime.sleep(SECOND).await;
            assert_eq!(fixture.backend.get_object_count(), 1);
        },
    );
}

#[test]
fn duplicate_recreates_a_deleted_key() {
    run_with_faults(
        |config| (config.duplicate_probability, config.operations) = (1.0, vec![Operation::Put]),
        async |fixture| {
            fixture.create_object("key").await.unwrap();
            fixture.store.delete(&["key".to_owned()]).await.unwrap();
            assert_eq!(fixture.backend.get_object_count(), 0);
            fixture.runtime.sleep(SECOND).await;
            assert_eq!(fixture.backend.get_object_count(), 1);
        },
    );
}

#[test]
fn slow_response_is_stale_on_arrival() {
    run_with_faults(
        |config| config.slow_response_probability = 1.0,
        async |Fixture { runtime, backend, store }| {
            let write = async {
                runtime.sleep(LATENCY).await;
                backend.put("key", Bytes::new(), PutCondition::Always).await.unwrap();
                runtime.now()
            };
            let (result, written_at) = futures::join!(store.get("key", None), write);
            assert_eq!(result, Err(RequestError::NotFound));
            assert!(runtime.now() - written_at >= LATENCY);
        },
    );
}

#[test]
fn prefix_rate_limit_spares_other_prefixes() {
    run_with_faults(
        |config| config.max_prefix_writes_per_second = Some(100),
        async |fixture| {
            for round in 0..200 {
                let mut keys: Vec<_> =
                    (0..50).map(|index| format!("busy/{round}-{index}")).collect();
                keys.push(format!("quiet/{round}"));
                join_all(keys.iter().map(|key| fixture.create_object(key))).await;
            }
            let busy_count = fixture.backend.list_objects("busy/").len();
            assert!((1000..1050).contains(&busy_count), "{busy_count} PUTs in 10 s");
            assert_eq!(fixture.backend.list_objects("quiet/").len(), 200);
        },
    );
}

#[test]
fn amazon_s3_profile_has_the_published_percentiles_and_connection_bandwidth() {
    let profile = Some(LatencyProfile::AmazonS3);
    run_with_faults(
        |config| *config = FaultConfig { profile, ..FaultConfig::default() },
        async |fixture| {
            let etag = fixture.create_object("small").await.unwrap();
            let Fixture { runtime, store, .. } = &fixture;
            for (upload, expected_ms) in [
                (None, [27.0, 113.0]),
                (Some((100, PutCondition::IfMatch(etag))), [65.0, 112.0]),
                (Some((128 << 10, PutCondition::IfAbsent)), [30.0, 88.0]),
                (Some((500 << 10, PutCondition::IfAbsent)), [70.0, 137.0]),
                // A further 1,843 KiB take 20 ms at 90 MiB/s.
                (Some((2343 << 10, PutCondition::IfAbsent)), [90.0, 157.0]),
            ] {
                let upload = upload.map(|(length, it)| (Bytes::from(vec![0; length]), it));
                let measure_latency = async |_| {
                    let start = runtime.now();
                    match upload.clone() {
                        Some((bytes, condition)) => {
                            drop(store.put("small", bytes, condition).await)
                        }
                        None => drop(store.get("small", None).await),
                    }
                    runtime.now() - start
                };
                let mut latencies = join_all((0..3000).map(measure_latency)).await;
                latencies.sort();
                for (index, expected_ms) in [1500, 2970].into_iter().zip(expected_ms) {
                    let latency_ms = latencies[index].as_secs_f64() * 1000.0;
                    let error = (latency_ms / expected_ms - 1.0).abs();
                    assert!(error < 0.12, "{latency_ms} ms, expected {expected_ms} ms");
                }
            }
        },
    );
}
