//! The writer, the lease and trimming, without volumes.
#![allow(clippy::unwrap_used)]

mod concurrent_takeovers;
mod fixture;
mod gate;
mod late_entries;
mod secondary;

use std::sync::Arc;

use snapdisk_format::log::encode_seal;
use snapdisk_format::{EntryNumber, keys};
use snapdisk_log::recovery::read_closed_log;
use snapdisk_log::takeover::{close_log, read_log_state, revoke_log};
use snapdisk_log::{Log, LogPositions};

use crate::fixture::{CONFIG, EPOCH, run_test};

/// Returns the appended, acknowledged and stored position.
fn get_positions(log: &Log) -> [u64; 3] {
    let LogPositions { appended, acknowledged, stored } = log.get_positions();
    [appended.0, acknowledged.0, stored.0]
}

#[test]
fn sources_share_entries_up_to_the_size_limit() {
    run_test(async |fixture| {
        let sources = [1, 2, 3, 4, 5].map(|volume| fixture.add_source(volume));
        let blocks = sources.each_ref().map(|source| source.submit_batch());
        fixture.wait_for_round_trip().await;
        assert!(sources.iter().all(|source| source.get_sequences() == (1, 1)));
        assert!(blocks.iter().all(|blocks| blocks.is_stored()));
        assert_eq!(fixture.count_entries(), 2);
        assert_eq!(get_positions(&fixture.log), [5, 5, 5]);
    });
}

#[test]
fn entry_is_acknowledged_only_after_all_earlier_entries() {
    run_test(async |fixture| {
        let sources = [1, 2].map(|volume| fixture.add_source(volume));
        fixture.block_entry(EntryNumber(0));
        for source in &sources {
            source.submit_batch();
            fixture.wait_for_round_trip().await;
        }
        assert_eq!(fixture.count_entries(), 1);
        assert_eq!(sources[1].get_sequences(), (0, 0));
        fixture.unblock_entry().await;
        assert_eq!(sources[1].get_sequences(), (1, 1));
        assert_eq!(*fixture.accepted_entries.lock(), [EntryNumber(0), EntryNumber(1)]);
    });
}

#[test]
fn acknowledged_record_keeps_its_memory_until_it_is_stored() {
    run_test(async |fixture| {
        let source = fixture.add_source(1);
        fixture.block_entry(EntryNumber(0));
        let blocks = source.submit_batch();
        fixture.wait_for_round_trip().await;
        let end = fixture.log.get_positions().appended;
        source.submit_batch();
        fixture.wait_for_round_trip().await;
        fixture.log.acknowledge_records(end);
        assert_eq!((source.get_sequences(), blocks.is_stored()), ((1, 0), false));
        assert_eq!(get_positions(&fixture.log), [2, 1, 0]);
        fixture.unblock_entry().await;
        assert_eq!((source.get_sequences(), blocks.is_stored()), ((2, 2), true));
        fixture.log.acknowledge_records(end);
        assert_eq!(get_positions(&fixture.log), [2, 2, 2]);
    });
}

#[test]
fn seal_fences_the_log_without_an_acknowledgement() {
    run_test(async |fixture| {
        let key = keys::get_log_entry_key(fixture.log.get_id(), EntryNumber(0));
        fixture.store.create_immutable(&key, encode_seal(&key)).await.unwrap();
        let source = fixture.add_source(1);
        source.submit_batch();
        fixture.runtime.sleep(CONFIG.lease_duration).await;
        assert!(fixture.log.get_lease().is_fenced());
        assert_eq!(source.get_sequences(), (0, 0));
    });
}

#[test]
fn takeover_fences_the_log_and_recovers_its_records() {
    run_test(async |fixture| {
        let (runtime, store, id) = (&fixture.runtime, &fixture.store, fixture.log.get_id());
        let source = fixture.add_source(1);
        for _ in 0..10 {
            source.submit_batch();
            fixture.wait_for_round_trip().await;
        }
        let state = revoke_log(runtime, store, id).await.unwrap();
        let state = close_log(runtime, store, id, state, runtime.now()).await.unwrap();
        assert!(fixture.log.get_lease().is_fenced());
        let closed_log = read_closed_log(store, id, &state).await.unwrap();
        let records = closed_log.iterate_batches(source.volume, EPOCH);
        let sequences: Vec<_> = records.map(|record| record.last_sequence.0).collect();
        assert_eq!(sequences, Vec::from_iter(1..=10));
    });
}

#[test]
fn trimming_keeps_needed_and_retained_entries() {
    run_test(async |fixture| {
        let source = fixture.add_source(1);
        for _ in 0..5 {
            source.submit_batch();
            fixture.wait_for_round_trip().await;
        }
        let get_result = async || {
            fixture.runtime.sleep(CONFIG.cleanup_interval * 2).await;
            let state = read_log_state(&fixture.store, fixture.log.get_id()).await.unwrap();
            (state.trim_point, fixture.count_entries(), state.value.volumes)
        };
        assert_eq!(get_result().await, (EntryNumber(0), 5, vec![source.volume]));
        source.state.lock().first_needed_entry = Some(EntryNumber(3));
        source.state.lock().retained_entries.push(EntryNumber(1));
        assert_eq!(get_result().await, (EntryNumber(3), 3, vec![source.volume]));
        fixture.log.remove_source(source.volume);
        // Only an empty entry 5 remains.
        assert_eq!(get_result().await, (EntryNumber(5), 1, vec![]));
    });
}

#[test]
fn first_version_of_the_state_hides_no_entry_after_the_trim_point() {
    run_test(async |fixture| {
        let (runtime, store, id) = (&fixture.runtime, &fixture.store, fixture.log.get_id());
        let key = keys::get_log_state_key(id);
        let first_version = store.get(&key).await.unwrap().unwrap().bytes;
        // Both entries are in flight together, so the second does not show that the first is stored.
        let sources = [1, 2].map(|volume| fixture.add_source(volume));
        fixture.block_entry(EntryNumber(0));
        for source in &sources {
            source.submit_batch();
            fixture.wait_for_round_trip().await;
        }
        fixture.unblock_entry().await;
        fixture.log.remove_source(sources[0].volume);
        runtime.sleep(CONFIG.cleanup_interval * 2).await;
        fixture.log.get_lease().fence();
        fixture.wait_for_round_trip().await;

        store.delete(std::slice::from_ref(&key)).await.unwrap();
        store.create_immutable(&key, first_version).await.unwrap();
        let state = read_log_state(store, id).await.unwrap();
        let state = close_log(runtime, store, id, state, runtime.now()).await.unwrap();
        let closed_log = read_closed_log(store, id, &state).await.unwrap();
        assert_eq!(closed_log.iterate_batches(sources[1].volume, EPOCH).count(), 1);
    });
}

#[test]
fn source_that_is_dropped_without_removal_fences_the_log() {
    run_test(async |fixture| {
        let source = fixture.add_source(1);
        source.submit_batch();
        fixture.wait_for_round_trip().await;
        drop(source);
        fixture.runtime.sleep(CONFIG.cleanup_interval * 2).await;
        assert!(fixture.log.get_lease().is_fenced());
        assert_eq!(fixture.count_entries(), 1);
    });
}

#[test]
fn fenced_log_releases_all_references() {
    run_test(async |fixture| {
        let source = fixture.add_source(1);
        fixture.block_entry(EntryNumber(0));
        source.submit_batch();
        fixture.wait_for_round_trip().await;
        source.submit_batch();
        fixture.log.get_lease().fence();
        drop(source);
        fixture.wait_for_round_trip().await;
        assert_eq!(Arc::strong_count(&fixture.log), 1);
    });
}
