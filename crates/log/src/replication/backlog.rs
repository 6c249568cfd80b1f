//! The records of a replicated log that are not stored yet, and their division into entries.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use snapdisk_format::{EntryNumber, LogId, RecordNumber};
use snapdisk_runtime::Instant;

use super::encoded_blocks::EncodedBlocks;
use crate::handle::{Log, SourcedBatch};
use crate::interface::{BatchContent, InlineBlocks, LogBatch};

/// The limit for streamed records that are kept for their entries. It covers two full entries of
/// typical data. The blocks of further records are compressed a second time.
const MAX_RETAINED_BYTES: usize = 4 << 20;

/// The write buffer bounds it, and the replica disk its evicted records.
#[derive(Default)]
pub(super) struct Backlog {
    /// The number of the first of `records`.
    start: RecordNumber,
    /// Each record, with the time at which it was appended.
    records: VecDeque<(SourcedBatch, Instant)>,
    /// The entries that the writer has not taken. Only the last one can grow.
    entries: VecDeque<PendingEntry>,
    /// The number of the first of `entries`.
    first_entry: EntryNumber,
    /// The records whose blocks are not in memory. The writer has not taken their entries.
    evicted: Range<RecordNumber>,
    /// The records that an entry in flight contains, and whose blocks may still be in memory too.
    encoded: Range<RecordNumber>,
    /// Some of the streamed records of `entries`, so that the writer need not compress their blocks.
    retained_records: BTreeMap<RecordNumber, Bytes>,
    retained_bytes: usize,
}

pub(super) struct PendingEntry {
    start: RecordNumber,
    pub end: RecordNumber,
    pub payload_bytes: u64,
    pub created_at: Instant,
}

impl Backlog {
    /// Returns the first record that is not stored.
    pub fn get_start(&self) -> RecordNumber {
        self.start
    }

    pub fn get_end(&self) -> RecordNumber {
        RecordNumber(self.start.0 + self.records.len() as u64)
    }

    pub fn get_oldest_append_time(&self) -> Option<Instant> {
        self.records.front().map(|&(_, appended_at)| appended_at)
    }

    pub fn get_next_entry(&self) -> Option<&PendingEntry> {
        self.entries.front()
    }

    /// Returns `None` if record `number` is stored.
    pub fn get_batch(&self, number: RecordNumber) -> Option<&LogBatch> {
        let ((_, batch), _) = self.records.get(number.0.checked_sub(self.start.0)? as usize)?;
        Some(batch)
    }

    /// Takes due batches from the sources of `log`. Their entry is decided now, so that each source
    /// holds the trim point before any of its records is acknowledged.
    pub fn append_batches(&mut self, log: &Log) {
        let has_open_entry =
            self.entries.back().is_some_and(|entry| entry.payload_bytes < log.config.entry_bytes);
        let index = self.entries.len() - usize::from(has_open_entry);
        let batches = log.append_batches(self.first_entry.add_entries(index as u64));
        if batches.is_empty() {
            return;
        }
        let (start, now) = (self.get_end(), log.runtime.now());
        if !has_open_entry {
            let entry = PendingEntry { start, end: start, payload_bytes: 0, created_at: now };
            self.entries.push_back(entry);
        }
        let entry = &mut self.entries[index];
        for (source, batch) in batches {
            entry.end.0 += 1;
            entry.payload_bytes += batch.get_inline_bytes();
            self.records.push_back(((source, batch), now));
        }
    }

    /// Keeps the streamed form of record `number`, unless the writer has taken its entry.
    pub fn retain_record(&mut self, number: RecordNumber, record: Bytes) {
        if self.entries.front().is_some_and(|entry| entry.start <= number)
            && self.retained_bytes + record.len() <= MAX_RETAINED_BYTES
        {
            self.retained_bytes += record.len();
            // A new set streams the records of the previous one again.
            let previous = self.retained_records.insert(number, record);
            self.retained_bytes -= previous.map_or(0, |record| record.len());
        }
    }

    fn take_retained_record(&mut self, number: RecordNumber) -> Option<Bytes> {
        let record = self.retained_records.remove(&number)?;
        self.retained_bytes -= record.len();
        Some(record)
    }

    /// Returns the batches of entry `number`, and the end of their records. Returns `None` if one
    /// of them has been evicted since the writer found the entry due.
    pub fn take_entry(
        &mut self,
        log: LogId,
        number: EntryNumber,
    ) -> Option<(Vec<SourcedBatch>, RecordNumber)> {
        if !self.get_reload_range().is_empty() {
            return None;
        }
        let PendingEntry { start, end, .. } = self.entries.pop_front()?;
        assert_eq!(number, self.first_entry, "entries must be taken in order");
        self.first_entry = number.add_entries(1);
        let take_batch = |number| {
            let ((source, mut batch), _) = self.records[self.get_index(number)].clone();
            if let Some(record) = self.take_retained_record(number)
                && let BatchContent::Inline { blocks, .. } = &mut batch.content
            {
                *blocks = Arc::new(EncodedBlocks::new(log, record, blocks.clone()));
            }
            (source, batch)
        };
        Some(((start.0..end.0).map(RecordNumber).map(take_batch).collect(), end))
    }

    /// Skips entry `number` and returns the end of all records, unless that entry has a batch.
    pub fn take_empty_entry(&mut self, number: EntryNumber) -> Option<RecordNumber> {
        assert_eq!(number, self.first_entry, "entries must be taken in order");
        self.entries.is_empty().then(|| {
            self.first_entry = number.add_entries(1);
            self.get_end()
        })
    }

    pub fn mark_records_encoded(&mut self, end: RecordNumber) {
        self.encoded.end = end;
    }

    /// Returns at most `max_count` further encoded records among `numbers`. They need no reload.
    pub fn take_encoded_records(
        &mut self,
        numbers: Range<RecordNumber>,
        max_count: u64,
    ) -> Range<RecordNumber> {
        let start = self.encoded.start.max(numbers.start);
        let end = self.encoded.end.min(numbers.end);
        self.encoded.start = end.clamp(start, RecordNumber(start.0 + max_count));
        start..self.encoded.start
    }

    /// Marks at most `max_count` further records below `end` as evicted, and returns them.
    pub fn evict_records(&mut self, end: RecordNumber, max_count: u64) -> Range<RecordNumber> {
        if self.evicted.is_empty() {
            let next_entry_start = self.entries.front().map_or(self.get_end(), |entry| entry.start);
            // A reloaded record is not evicted again.
            let start = self.evicted.end.max(next_entry_start);
            self.evicted = start..start;
        }
        let start = self.evicted.end;
        self.evicted.end = end.clamp(start, RecordNumber(start.0 + max_count));
        start..self.evicted.end
    }

    /// Returns the size of the entries that wait for the writer and follow all evicted records.
    pub fn count_resident_bytes(&self) -> u64 {
        let entries = self.entries.iter().rev().take_while(|entry| entry.start >= self.evicted.end);
        entries.map(|entry| entry.payload_bytes).sum()
    }

    /// Returns the size of the next entry, and the time in which its records were appended.
    pub fn measure_next_entry(&self) -> Option<(u64, Duration)> {
        let (entry, successor) = (self.entries.front()?, self.entries.get(1)?);
        Some((entry.payload_bytes, successor.created_at - entry.created_at))
    }

    pub fn has_evicted_records(&self) -> bool {
        !self.evicted.is_empty()
    }

    /// Returns the evicted records of the next entry.
    pub fn get_reload_range(&self) -> Range<RecordNumber> {
        let entry_end = self.entries.front().map(|entry| entry.end).unwrap_or_default();
        self.evicted.start..self.evicted.end.min(entry_end)
    }

    /// Returns the blocks of those of `numbers` that are not in a segment.
    pub fn iterate_inline_blocks(
        &self,
        numbers: Range<RecordNumber>,
    ) -> impl Iterator<Item = (RecordNumber, Arc<dyn InlineBlocks>)> {
        (numbers.start.0..numbers.end.0).map(RecordNumber).filter_map(|number| {
            match &self.get_batch(number)?.content {
                BatchContent::Inline { blocks, .. } => Some((number, blocks.clone())),
                BatchContent::Uploaded(_) => None,
            }
        })
    }

    /// `reloaded` has the blocks of all evicted records below `end`.
    pub fn restore_records(
        &mut self,
        end: RecordNumber,
        reloaded: Vec<(RecordNumber, Arc<dyn InlineBlocks>)>,
    ) {
        for (number, reloaded_blocks) in reloaded {
            self.take_retained_record(number);
            let index = self.get_index(number);
            let ((_, batch), _) = &mut self.records[index];
            if let BatchContent::Inline { blocks, .. } = &mut batch.content {
                *blocks = reloaded_blocks;
            }
        }
        self.evicted.start = end;
    }

    pub fn remove_stored_records(&mut self, end: RecordNumber) {
        self.records.drain(..self.get_index(end));
        self.start = end;
    }

    fn get_index(&self, number: RecordNumber) -> usize {
        (number.0 - self.start.0) as usize
    }
}
