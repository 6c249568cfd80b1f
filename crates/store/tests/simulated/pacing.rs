//! Paced uploads, and their effect on hedges.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use snapdisk_emulator::FaultConfig;
use snapdisk_store::{Operation, PacingPolicy};

use crate::reliable::{Fixture, run_with_faults};
use crate::{LATENCY, enable_all_faults};

const MAX_DURATION: Duration = Duration::from_secs(1);

#[test]
fn pacing_ends_when_awaited_and_causes_no_hedges() {
    let config = FaultConfig {
        max_bytes_per_second: 40_000_000.try_into().ok(),
        ..FaultConfig::with_latency(LATENCY)
    };
    for (awaited_after_ms, expected_ms) in [(5000, 1000..1060), (700, 750..800)] {
        run_with_faults(1, config.clone(), async |Fixture { runtime, counters, store, .. }| {
            let (start, clock) = (runtime.now(), runtime.clone());
            let is_awaited =
                Arc::new(move || (clock.now() - start).as_millis() >= awaited_after_ms);
            let paced_store =
                store.pace_uploads(PacingPolicy { max_duration: MAX_DURATION, is_awaited });
            let bytes = Bytes::from(vec![1; 4 << 20]);
            paced_store.create_immutable("paced", bytes.clone()).await.unwrap();
            assert!(expected_ms.contains(&(runtime.now() - start).as_millis()));
            store.create_immutable("unpaced", bytes).await.unwrap();
            assert_eq!(counters.get_counts(Operation::Put).request_count, 2);
        });
    }
}

#[test]
fn paced_upload_outlasts_faults() {
    run_with_faults(1, enable_all_faults(), async |Fixture { store, .. }| {
        let store = store.pace_uploads(PacingPolicy {
            max_duration: MAX_DURATION,
            is_awaited: Arc::new(|| false),
        });
        for index in 0..50 {
            let (key, bytes) = (index.to_string(), Bytes::from(vec![index; 300 << 10]));
            store.create_immutable(&key, bytes.clone()).await.unwrap();
            assert!(store.get(&key).await.unwrap().unwrap().bytes == bytes);
        }
    });
}
