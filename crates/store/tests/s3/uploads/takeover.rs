//! The close of a log whose last entry is damaged, on a store that ignores checksums.

use snapdisk_format::block::ObjectBuilder;
use snapdisk_format::log::{BatchLayout, BatchRecord, EntryMetadata, LogPhase, StoredExtent};
use snapdisk_format::{
    BLOCK_SIZE, BlockIndex, EntryNumber, Epoch, Location, LogId, ObjectId, VolumeId, WriteSequence,
    keys,
};
use snapdisk_log::takeover::{close_own_log, read_log_state};
use snapdisk_log::{EntrySink, LogConfig, start_log};

use super::*;

struct UnusedSink;

impl EntrySink for UnusedSink {
    fn accept_entry(&mut self, _: LogId, _: EntryNumber, _: Bytes) {}
}

/// Waits only for the uploads of logs. A start-up request that times out on a busy host leaves its
/// staged upload to the hourly sweep.
async fn wait_for_deletion_of_staged_uploads(mock: &Mutex<MockStore>) {
    let is_staged = |key: &String| key.starts_with("store/uploads/") && key.contains("/logs/");
    wait_until(|| !mock.lock().objects.keys().any(is_staged)).await;
}

async fn create_fenced_log(store: &Store) -> LogId {
    let config = LogConfig {
        lease_duration: Duration::from_secs(60),
        entry_interval: Duration::ZERO,
        max_entries_in_flight: 1,
        entry_bytes: 1,
        index_interval: 1,
        cleanup_interval: Duration::from_secs(60),
        is_compression_enabled: false,
    };
    let log = start_log(create_runtime(), store.clone(), config, 0, Box::new(UnusedSink));
    let log = log.await.unwrap();
    log.get_lease().fence();
    log.get_id()
}

#[tokio::test]
async fn seal_replaces_a_damaged_entry_only_if_it_was_never_confirmed() {
    // Only an ETag that is the digest of the damaged body shows when the damage occurred.
    for (etag_salt, expected_end) in [("", 1), ("salt", 2)] {
        let (store, mock) = open_store(MockStore { etag_salt, ..Default::default() }).await;
        let log = create_fenced_log(&store).await;
        let keys = [0, 1].map(|number| keys::get_log_entry_key(log, EntryNumber(number)));
        for key in &keys {
            store.create_immutable(key, CONTENT).await.unwrap();
        }
        wait_for_deletion_of_staged_uploads(&mock).await;
        mock.lock().objects.insert(keys[1].clone(), "damaged".into());
        close_own_log(&create_runtime(), &store, log).await.unwrap();
        let phase = read_log_state(&store, log).await.unwrap().phase;
        assert_eq!(phase, LogPhase::Closed { end: EntryNumber(expected_end) });
    }
}

/// Returns an entry with one block, and the location of that block.
fn build_entry(object: ObjectId) -> (Bytes, Location) {
    let mut builder = ObjectBuilder::new(object, 0, false);
    let location = builder.append_block(BlockIndex(0), &[1; BLOCK_SIZE]);
    let extent =
        StoredExtent { first_block: BlockIndex(0), block_lengths: vec![location.length as u16] };
    let layout = BatchLayout {
        object,
        offset: location.offset,
        zero_ranges: Vec::new(),
        extents: vec![extent],
    };
    let batch = BatchRecord {
        volume: VolumeId(1),
        epoch: Epoch(1),
        previous_sequence: WriteSequence(0),
        last_sequence: WriteSequence(1),
        gateway_position: None,
        layout,
    };
    let entry = EntryMetadata { batches: vec![batch], ..Default::default() }.finish_entry(builder);
    (entry, location)
}

#[tokio::test]
async fn takeover_replaces_a_damaged_upload_with_its_copy() {
    let (store, mock) = open_store(MockStore { etag_salt: "salt", ..Default::default() }).await;
    let log = create_fenced_log(&store).await;
    let object = ObjectId::LogEntry { log, number: EntryNumber(0) };
    let (entry, location) = build_entry(object);
    let key = keys::get_object_key(object);
    for key in [&key, &keys::get_copy_key(&key)] {
        store.create_immutable(key, entry.clone()).await.unwrap();
    }
    wait_for_deletion_of_staged_uploads(&mock).await;
    // The metadata stays intact.
    let mut damaged = entry.to_vec();
    damaged[location.offset as usize + 100] ^= 1;
    mock.lock().objects.insert(key.clone(), damaged.into());
    close_own_log(&create_runtime(), &store, log).await.unwrap();
    assert!(mock.lock().objects[&key] == entry, "the damaged upload remains");
}

#[tokio::test]
async fn takeover_restores_a_damaged_upload_whose_second_object_never_arrived() {
    for is_copy in [false, true] {
        let (store, mock) = open_store(MockStore { etag_salt: "salt", ..Default::default() }).await;
        let log = create_fenced_log(&store).await;
        let object = ObjectId::LogEntry { log, number: EntryNumber(0) };
        let (entry, key) = (build_entry(object).0, keys::get_object_key(object));
        let damaged_key = if is_copy { keys::get_copy_key(&key) } else { key.clone() };
        interrupt_damaged_swap(&store, &mock, &damaged_key, None, entry.clone()).await;
        close_own_log(&create_runtime(), &store, log).await.unwrap();
        let phase = read_log_state(&store, log).await.unwrap().phase;
        assert_eq!(phase, LogPhase::Closed { end: EntryNumber(1) });
        assert!(mock.lock().objects[&key] == entry, "the closed log has a damaged entry");
    }
}
