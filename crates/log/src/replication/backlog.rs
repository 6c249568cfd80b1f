//! The records of a replicated log that are not stored yet, and their division into entries.

use std::collections::VecDeque;

use snapdisk_format::{EntryNumber, RecordNumber};
use snapdisk_runtime::Instant;

use crate::handle::{Log, SourcedBatch};
use crate::interface::LogBatch;

/// The write buffer bounds it, since a batch keeps its share until it is stored.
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

    /// Returns the batches of entry `number`, and the end of their records.
    pub fn take_entry(&mut self, number: EntryNumber) -> Option<(Vec<SourcedBatch>, RecordNumber)> {
        let PendingEntry { start, end, .. } = self.entries.pop_front()?;
        assert_eq!(number, self.first_entry, "entries must be taken in order");
        self.first_entry = number.add_entries(1);
        let records = self.records.range(self.get_index(start)..self.get_index(end));
        Some((records.map(|(batch, _)| batch.clone()).collect(), end))
    }

    pub fn remove_stored_records(&mut self, end: RecordNumber) {
        self.records.drain(..self.get_index(end));
        self.start = end;
    }

    fn get_index(&self, number: RecordNumber) -> usize {
        (number.0 - self.start.0) as usize
    }
}
