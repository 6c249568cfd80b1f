//! The takeover of a log that has not been trimmed, so that checkpoints cover most of its records.
#![allow(clippy::unwrap_used)]

use std::sync::Arc;

use snapdisk_emulator::MemoryStore;
use snapdisk_format::block::ObjectBuilder;
use snapdisk_format::log::{BatchLayout, BatchRecord, EntryMetadata, LogPhase, LogState};
use snapdisk_format::manifest::{Incarnation, Manifest, VolumeState};
use snapdisk_format::{
    BlockIndex, EntryNumber, Epoch, LogId, ObjectId, VolumeId, WriteSequence, keys,
};
use snapdisk_log::recovery::ClosedLogCache;
use snapdisk_log::replay::{Replay, read_replay};
use snapdisk_log::takeover::reclaim_log;
use snapdisk_records::{ObjectError, swap_record};
use snapdisk_runtime::Runtime;
use snapdisk_sim_runtime::Simulation;
use snapdisk_store::{Store, StoreConfig};

const LOG: LogId = LogId(7);
const VOLUME_COUNT: u64 = 100;
const ENTRY_COUNT: u64 = 2000;
const INDEX_INTERVAL: u64 = 32;
const COVERED_COUNT: u64 = 1900;
/// No checkpoint covers a write of this volume.
const FAILING_VOLUME: VolumeId = VolumeId(0);

/// Each entry has one write of each volume.
fn create_batches(number: EntryNumber) -> Vec<BatchRecord> {
    let create_batch = |index: u64| BatchRecord {
        volume: VolumeId(index),
        epoch: Epoch(0),
        previous_sequence: WriteSequence(number.0),
        last_sequence: WriteSequence(number.0 + 1),
        gateway_position: None,
        layout: BatchLayout {
            object: ObjectId::LogEntry { log: LOG, number },
            offset: 0,
            zero_ranges: vec![BlockIndex(index)..BlockIndex(index + number.0 + 1)],
            extents: Vec::new(),
        },
    };
    (0..VOLUME_COUNT).map(create_batch).collect()
}

fn create_manifest(id: VolumeId, covered_count: u64) -> Manifest {
    Manifest {
        owner: Some(Incarnation { log: LOG, name: "server".into(), address: "server".into() }),
        covered_sequence: WriteSequence(covered_count),
        ..Manifest::new(id, "", VolumeState::Ready)
    }
}

async fn write_closed_log(store: &Store) {
    let state = LogState {
        version: 0,
        commit_id: 0,
        phase: LogPhase::Closed { end: EntryNumber(ENTRY_COUNT) },
        trim_point: EntryNumber(0),
        trimmed_ranges: Vec::new(),
        retained_entries: Vec::new(),
        stored_end: EntryNumber(ENTRY_COUNT),
        acknowledged_end: None,
        uses_secondary_shard: false,
        index_interval: INDEX_INTERVAL,
        remaining_lease_milliseconds: 0,
        lease_milliseconds: 1500,
        volumes: Vec::new(),
        is_rebuilt: false,
        is_overloaded: false,
        summaries: Vec::new(),
        replica_set_copy: None,
        peer_set: None,
        fence_status: Default::default(),
        replication: None,
    };
    swap_record(store, &keys::get_log_state_key(LOG), None, state).await.unwrap();
    for id in (0..VOLUME_COUNT).map(VolumeId) {
        let manifest = create_manifest(id, if id == FAILING_VOLUME { 0 } else { COVERED_COUNT });
        swap_record(store, &keys::get_manifest_key(id), None, manifest).await.unwrap();
    }
    for number in (0..ENTRY_COUNT).map(EntryNumber) {
        let indexed_count =
            if number.0.is_multiple_of(INDEX_INTERVAL) { INDEX_INTERVAL } else { 0 };
        let indexed = EntryNumber(number.0.saturating_sub(indexed_count)).iterate_until(number);
        let metadata = EntryMetadata {
            batches: create_batches(number),
            index: indexed.map(|number| (number, create_batches(number))).collect(),
            ..EntryMetadata::default()
        };
        let object = ObjectId::LogEntry { log: LOG, number };
        let entry = metadata.finish_entry(ObjectBuilder::new(object, 0, false));
        store.create_immutable(&keys::get_object_key(object), entry).await.unwrap();
    }
}

fn run_test(test: impl AsyncFnOnce(Runtime, Store, ClosedLogCache)) {
    Simulation::run(1, async |simulation| {
        let runtime = simulation.get_runtime();
        let objects = Arc::new(MemoryStore::new());
        let store = Store::new(runtime.clone(), objects, StoreConfig::default());
        write_closed_log(&store).await;
        test(runtime.clone(), store.clone(), ClosedLogCache::new(runtime, store)).await;
    });
}

async fn replay_volume(
    store: &Store,
    cache: &ClosedLogCache,
    id: VolumeId,
    covered_count: u64,
) -> Result<Vec<BatchRecord>, ObjectError> {
    let mut manifest = create_manifest(id, covered_count);
    manifest.add_owner_to_replay();
    match read_replay(store, cache, &mut manifest).await? {
        Replay::Complete(batches) => Ok(batches),
        Replay::Damaged(error) => panic!("the replay of volume {id} has found damage: {error}"),
    }
}

#[test]
fn takeover_holds_no_record_that_a_checkpoint_covers() {
    run_test(async |_, store, cache| {
        let log = cache.read_log(LOG).await.unwrap();
        for index in 0..VOLUME_COUNT {
            let id = VolumeId(index);
            let covered_count = if id == FAILING_VOLUME { 0 } else { COVERED_COUNT };
            let record_count = log.iterate_batches(id, Epoch(0)).count() as u64;
            assert_eq!(record_count, ENTRY_COUNT - covered_count, "volume {id}");
            let expected_batches = (covered_count..ENTRY_COUNT)
                .map(|number| create_batches(EntryNumber(number)).swap_remove(index as usize));
            let batches = replay_volume(&store, &cache, id, covered_count).await.unwrap();
            assert!(batches.into_iter().eq(expected_batches), "volume {id}");
        }
    });
}

#[test]
fn replay_of_a_replaced_manifest_reports_no_damage_and_omits_no_write() {
    run_test(async |_, store, cache| {
        let result = replay_volume(&store, &cache, VolumeId(1), COVERED_COUNT - 1).await;
        assert!(matches!(result, Err(ObjectError::Superseded { .. })), "{result:?}");
    });
}

#[test]
fn reclamation_finds_each_volume_of_a_long_log() {
    run_test(async |runtime, store, _| {
        let dependents = reclaim_log(&runtime, &store, LOG).await.unwrap();
        assert_eq!(dependents.len() as u64, VOLUME_COUNT);
    });
}
