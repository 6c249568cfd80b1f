//! Holds the batch records of a closed log in little memory, while its entries are read.
//!
//! One read serves all volumes, since a successor learns of its own only later. A log that has not been
//! trimmed mostly has records that checkpoints cover, and the manifests tell which those are.

use std::collections::BTreeMap;

use futures::future::BoxFuture;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, Stream, StreamExt};
use snapdisk_format::log::{BatchRecord, PackedBatchRecord};
use snapdisk_format::{EntryNumber, Epoch, VolumeId, WriteSequence};
use snapdisk_records::read_manifest;
use snapdisk_store::Store;

/// Up to this size of all records, a read of the manifests would cost more than it saves.
const MAX_UNFILTERED_LOG_BYTES: usize = 8 << 20;
/// The same for the records of one volume.
const MAX_UNFILTERED_VOLUME_BYTES: usize = 4 << 10;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum RecordSelection {
    /// At least the records that their volume's manifest does not cover.
    Uncovered,
    /// No record, but an empty [`VolumeRecords`] for each volume.
    VolumeIds,
}

#[derive(Default)]
pub(crate) struct VolumeRecords {
    /// In log order, once [`RecordCollector::finish`] has returned them.
    pub records: Vec<(EntryNumber, PackedBatchRecord)>,
    /// `records` may lack the writes up to this one, which a manifest covers.
    pub covered_sequence: WriteSequence,
    /// The last entry with a record of each epoch, including the discarded records.
    pub last_entries: BTreeMap<Epoch, EntryNumber>,
    /// `None` once the manifest has been requested.
    unfiltered_bytes: Option<usize>,
}

pub(crate) struct RecordCollector<'a> {
    store: &'a Store,
    selection: RecordSelection,
    volumes: BTreeMap<VolumeId, VolumeRecords>,
    /// The size of all records so far, including those that have been discarded since.
    inserted_bytes: usize,
    /// Nothing waits for these, so an unavailable manifest only leaves its volume's records in memory.
    manifest_reads: FuturesUnordered<BoxFuture<'a, Option<(VolumeId, WriteSequence)>>>,
}

impl<'a> RecordCollector<'a> {
    pub fn new(store: &'a Store, selection: RecordSelection) -> Self {
        let (volumes, manifest_reads) = Default::default();
        Self { store, selection, volumes, inserted_bytes: 0, manifest_reads }
    }

    /// Returns the next item of `entry_reads`, and discards covered records meanwhile.
    pub async fn await_next_entry<S: Stream + Unpin>(
        &mut self,
        entry_reads: &mut S,
    ) -> Option<S::Item> {
        loop {
            tokio::select! {
                biased;
                Some(coverage) = self.manifest_reads.next() => {
                    if let Some((volume, sequence)) = coverage {
                        self.discard_covered_records(volume, sequence);
                    }
                }
                entry = entry_reads.next() => return entry,
            }
        }
    }

    /// Takes each entry at most once, in any order.
    pub fn insert_entry(&mut self, number: EntryNumber, batches: Vec<BatchRecord>) {
        for batch in batches {
            let volume = self.volumes.entry(batch.volume).or_insert_with(|| VolumeRecords {
                unfiltered_bytes: Some(0),
                ..VolumeRecords::default()
            });
            let last_entry = volume.last_entries.entry(batch.epoch).or_insert(number);
            *last_entry = number.max(*last_entry);
            if self.selection == RecordSelection::VolumeIds
                || batch.last_sequence <= volume.covered_sequence
            {
                continue;
            }
            let (store, id, record) = (self.store, batch.volume, PackedBatchRecord::new(&batch));
            self.inserted_bytes += record.get_memory_bytes();
            if let Some(bytes) = &mut volume.unfiltered_bytes {
                *bytes += record.get_memory_bytes();
            }
            volume.records.push((number, record));
            if self.inserted_bytes > MAX_UNFILTERED_LOG_BYTES
                && volume.unfiltered_bytes.take_if(|it| *it > MAX_UNFILTERED_VOLUME_BYTES).is_some()
            {
                let read = async move {
                    Some((id, read_manifest(store, id).await.ok()?.covered_sequence))
                };
                self.manifest_reads.push(read.boxed());
            }
        }
    }

    fn discard_covered_records(&mut self, volume: VolumeId, covered_sequence: WriteSequence) {
        let volume = self.volumes.entry(volume).or_default();
        volume.covered_sequence = covered_sequence;
        volume.records.retain(|(_, record)| record.last_sequence > covered_sequence);
        volume.records.shrink_to_fit();
    }

    pub fn finish(mut self) -> BTreeMap<VolumeId, VolumeRecords> {
        for volume in self.volumes.values_mut() {
            volume.records.sort_by_key(|&(number, _)| number);
        }
        self.volumes
    }
}
