//! Bulk transfers on links of little bandwidth, and on fast ones.

use std::time::Duration;

use bytes::Bytes;
use futures::future::{join, join_all};
use futures::{StreamExt, stream};
use snapdisk_emulator::FaultConfig;
use snapdisk_format::keys::get_log_entry_key;
use snapdisk_format::{EntryNumber, LogId};
use snapdisk_runtime::Runtime;
use snapdisk_store::{Operation, Store, StoreConfig};

use crate::LATENCY;
use crate::reliable::{Fixture, run_with_faults};

const MIB: u64 = 1 << 20;
const SECOND: Duration = Duration::from_secs(1);
const CONCURRENCY: usize = 16;

fn create_link(megabits_per_second: u64) -> FaultConfig {
    let max_bytes_per_second = (megabits_per_second * 125_000).try_into().ok();
    FaultConfig { max_bytes_per_second, ..FaultConfig::with_latency(LATENCY) }
}

fn create_body(size_bytes: u64) -> Bytes {
    vec![1; size_bytes as usize].into()
}

async fn measure_duration(runtime: &Runtime, work: impl Future) -> Duration {
    let start = runtime.now();
    work.await;
    runtime.now() - start
}

/// Uploads or downloads `count` objects of `size_bytes` under `prefix`.
async fn transfer_objects(
    store: &Store,
    operation: Operation,
    prefix: &str,
    count: u64,
    size_bytes: u64,
) {
    let body = create_body(size_bytes);
    let transfer = async |index| {
        let key = format!("{prefix}/{index}");
        match operation {
            Operation::Put => store.create_immutable(&key, body.clone()).await.unwrap(),
            _ => assert!(store.get_range(&key, 0..size_bytes).await.unwrap().unwrap() == body),
        }
    };
    stream::iter(0..count).for_each_concurrent(CONCURRENCY, transfer).await;
}

/// Returns the sorted latencies of five log entries a second during `work`.
async fn measure_commits(fixture: &Fixture, log: u64, work: impl Future) -> Vec<Duration> {
    let Fixture { runtime, store, .. } = fixture;
    let mut latencies = Vec::new();
    let commit_forever = async {
        for number in 0.. {
            runtime.sleep(SECOND / 5).await;
            let key = get_log_entry_key(LogId(log), EntryNumber(number));
            let commit = store.create_immutable(&key, create_body(4096));
            latencies.push(measure_duration(runtime, commit).await);
        }
    };
    tokio::select! {
        biased;
        _ = work => {}
        () = commit_forever => {}
    }
    latencies.sort();
    latencies
}

#[test]
fn bulk_transfers_fill_a_link_and_send_each_byte_once() {
    for (megabits, size_bytes, count) in [
        (25, 8 * MIB, 16),
        (50, 8 * MIB, 32),
        (50, MIB, 256),
        (100, 8 * MIB, 32),
        (500, 4 * MIB, 96),
    ] {
        run_with_faults(1, create_link(megabits), async |fixture| {
            for (log, operation) in [(1, Operation::Put), (2, Operation::Get)] {
                let start = fixture.runtime.now();
                let work = transfer_objects(&fixture.store, operation, "a", count, size_bytes);
                let latencies = measure_commits(&fixture, log, work).await;
                let seconds = (fixture.runtime.now() - start).as_secs_f64();
                let utilization =
                    (count * size_bytes * 8) as f64 / seconds / (megabits as f64 * 1e6);
                let (median, max) =
                    (latencies[latencies.len() / 2], latencies[latencies.len() - 1]);
                let counts = fixture.counters.get_counts(operation);
                println!(
                    "{megabits} Mbit/s, {operation:?}: {utilization:.2}, commits {median:?}, {max:?}, {counts:?}"
                );
                assert!(utilization > 0.85);
                assert!(counts.byte_count < count * size_bytes * 11 / 10);
                // The same bytes in small transfers need enough connections to fill the link's queue.
                assert!(size_bytes == MIB || (median < SECOND / 4 && max < SECOND / 2));
            }
        });
    }
}

/// Each client starts with a limit that is far above its share of the link.
#[test]
fn many_clients_share_a_slow_link() {
    run_with_faults(1, create_link(100), async |Fixture { runtime, counters, .. }| {
        let upload = async |index: u64| {
            let store = Store::new(runtime.clone(), counters.clone(), StoreConfig::default());
            transfer_objects(&store, Operation::Put, &index.to_string(), 12, 8 * MIB).await;
        };
        let duration = measure_duration(&runtime, join_all((0..8).map(upload))).await;
        let utilization = (96 * 8 * MIB * 8) as f64 / duration.as_secs_f64() / 100e6;
        println!("{utilization} {:?}", counters.get_counts(Operation::Put));
        assert!(utilization > 0.8, "{utilization}");
    });
}

#[test]
fn limit_follows_a_link_whose_bandwidth_changes() {
    run_with_faults(1, create_link(0), async |Fixture { runtime, faults, store, .. }| {
        let upload = async |prefix, count| {
            let work = transfer_objects(&store, Operation::Put, prefix, count, 8 * MIB);
            measure_duration(&runtime, work).await
        };
        assert!(upload("a", 32).await <= 3 * LATENCY);
        faults.set_config(create_link(100));
        let duration = upload("b", 32).await;
        assert!(duration.as_secs_f64() < (32 * 8 * MIB * 8) as f64 / 100e6 / 0.8, "{duration:?}");
        faults.set_config(create_link(0));
        assert!(upload("c", 32).await <= 3 * LATENCY);
    });
}

/// An upload takes 2 s however many are in flight, as if each connection had 2 MiB/s.
#[test]
fn limit_grows_if_only_each_connection_is_slow() {
    let config = FaultConfig::with_latency(2 * SECOND);
    run_with_faults(1, config, async |Fixture { runtime, store, .. }| {
        transfer_objects(&store, Operation::Put, "a", 64, 4 * MIB).await;
        let work = transfer_objects(&store, Operation::Put, "b", CONCURRENCY as u64, 4 * MIB);
        assert_eq!(measure_duration(&runtime, work).await, 2 * SECOND);
    });
}

#[test]
fn small_upload_does_not_wait_for_the_queue_of_large_ones() {
    run_with_faults(1, create_link(100), async |Fixture { runtime, store, .. }| {
        let upload_small_object = async {
            runtime.sleep(8 * SECOND).await;
            let work = transfer_objects(&store, Operation::Put, "small", 1, 3 * MIB / 2);
            let duration = measure_duration(&runtime, work).await;
            assert!(duration < SECOND * 6 / 10, "{duration:?}");
        };
        join(transfer_objects(&store, Operation::Put, "a", 32, 8 * MIB), upload_small_object).await;
    });
}

#[test]
fn hanging_uploads_neither_block_others_nor_avoid_their_timeouts() {
    let key_substring = "hanging/".to_owned();
    let config = FaultConfig { hang_probability: 1.0, key_substring, ..create_link(0) };
    run_with_faults(1, config, async |Fixture { runtime, counters, store, .. }| {
        let hanging_store = store.clone();
        let _hanging_uploads = runtime.spawn(async move {
            let upload = |index| {
                let store = hanging_store.clone();
                async move {
                    store.create_immutable(&format!("hanging/{index}"), create_body(8 * MIB)).await
                }
            };
            join_all((0..8).map(upload)).await
        });
        runtime.sleep(5 * SECOND).await;
        for index in 0..20 {
            let prefix = index.to_string();
            let work = transfer_objects(&store, Operation::Put, &prefix, 1, 8 * MIB);
            assert_eq!(measure_duration(&runtime, work).await, LATENCY);
            runtime.sleep(SECOND).await;
        }
        assert!(counters.get_counts(Operation::Put).error_count >= 8);
    });
}

/// The object takes 7 s, and the timeout of a request of unknown size is 2 s.
#[test]
fn get_of_a_whole_object_is_not_repeated_while_its_body_arrives() {
    run_with_faults(1, create_link(10), async |Fixture { counters, store, .. }| {
        store.create_immutable("object", create_body(8 * MIB)).await.unwrap();
        store.get("object").await.unwrap().unwrap();
        assert_eq!(counters.get_counts(Operation::Get).request_count, 1);
    });
}

/// An eighth of the object takes 17 s, which exceeds its timeout of 10 s.
#[test]
fn upload_that_only_trickles_times_out() {
    let config = FaultConfig { max_bytes_per_second: 60_000.try_into().ok(), ..create_link(0) };
    run_with_faults(1, config, async |Fixture { runtime, counters, store, .. }| {
        let upload = store.create_immutable("object", create_body(8 * MIB));
        runtime.timeout(11 * SECOND, upload).await.unwrap_err();
        assert_eq!(counters.get_counts(Operation::Put).error_count, 1);
    });
}

/// The link needs 5 s for these entries, and each has a timeout of 4 s.
#[test]
fn large_commits_do_not_congest_a_slow_link() {
    const ENTRY_COUNT: u64 = 30;
    run_with_faults(1, create_link(100), async |Fixture { counters, store, .. }| {
        let commit = async |number| {
            let key = get_log_entry_key(LogId(1), EntryNumber(number));
            store.create_immutable(&key, create_body(2 * MIB)).await.unwrap();
        };
        join_all((0..ENTRY_COUNT).map(commit)).await;
        let sent_mib = counters.get_counts(Operation::Put).byte_count / MIB;
        assert!(sent_mib < ENTRY_COUNT * 3, "the log entries timed out and were sent again");
    });
}
