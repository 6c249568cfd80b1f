//! Lease renewals on real threads, while the request thread is blocked.
#![allow(clippy::unwrap_used, clippy::disallowed_methods)]

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use snapdisk_emulator::MemoryStore;
use snapdisk_format::{EntryNumber, LogId};
use snapdisk_log::takeover::read_log_state;
use snapdisk_log::{EntrySink, LogConfig, start_log};
use snapdisk_runtime::system::create_runtime;
use snapdisk_store::{Store, StoreConfig};

struct UnusedSink;

impl EntrySink for UnusedSink {
    fn accept_entry(&mut self, _: LogId, _: EntryNumber, _: Bytes) {}
}

#[tokio::test]
async fn renewals_outlast_a_stall_of_the_request_threads_but_not_a_hang() {
    let runtime = create_runtime();
    let store = Store::new(runtime.clone(), Arc::new(MemoryStore::new()), StoreConfig::default());
    let config = LogConfig {
        lease_duration: Duration::from_millis(1500),
        entry_interval: Duration::ZERO,
        max_entries_in_flight: 1,
        entry_bytes: 1,
        index_interval: 1,
        cleanup_interval: Duration::from_secs(60),
        is_compression_enabled: false,
    };
    let log =
        start_log(runtime.clone(), store.clone(), config, 0, Box::new(UnusedSink)).await.unwrap();
    let read_state = async || read_log_state(&store, log.get_id()).await.unwrap();
    while read_state().await.version == 0 {
        runtime.sleep(Duration::from_millis(10)).await;
    }
    let initial_version = read_state().await.version;

    std::thread::sleep(Duration::from_secs(15));
    assert!(!log.get_lease().is_held());
    let state = read_state().await;
    assert!(state.version > initial_version + 1 && state.is_overloaded, "{state:?}");
    log.get_lease().wait_until_held().await.unwrap();
}
