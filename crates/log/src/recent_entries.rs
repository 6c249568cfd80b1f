//! The last entries of a log that this process writes, whose existence no later entry proves.

use std::collections::{BTreeMap, VecDeque};

use snapdisk_format::EntryNumber;
use snapdisk_format::log::{BatchRecord, EntrySummary};

#[derive(Default)]
pub(crate) struct RecentEntries {
    /// The stored entries from the highest `stored_end` of a stored entry on.
    summaries: VecDeque<EntrySummary>,
    /// The entries that are built, but not stored.
    unstored_summaries: VecDeque<EntrySummary>,
    stored_end: EntryNumber,
    /// The `stored_end` of the last entry that was built.
    summarized_end: EntryNumber,
}

impl RecentEntries {
    /// Returns the `stored_end` and the `summaries` of the next entry.
    pub fn start_entry(&mut self) -> (EntryNumber, Vec<EntrySummary>) {
        let start = std::mem::replace(&mut self.summarized_end, self.stored_end);
        let summaries = self.summaries.iter().filter(|summary| summary.number >= start);
        (self.stored_end, summaries.cloned().collect())
    }

    pub fn record_built_entry(&mut self, number: EntryNumber, records: &[BatchRecord]) {
        let last_sequences =
            BTreeMap::from_iter(records.iter().map(|record| (record.volume, record.last_sequence)));
        self.unstored_summaries.push_back(EntrySummary { number, last_sequences });
    }

    /// Returns the entries that only `acknowledged_end` proves. Without their summaries, the loss of one
    /// would affect all volumes of the log.
    pub fn list_unstored_summaries(
        &self,
        acknowledged_end: Option<EntryNumber>,
    ) -> Vec<EntrySummary> {
        let summaries = self.unstored_summaries.iter();
        summaries.take_while(|summary| Some(summary.number) < acknowledged_end).cloned().collect()
    }

    /// Records that the oldest entry in flight is stored. `proven_end` is its `stored_end`.
    pub fn finish_entry(&mut self, proven_end: EntryNumber) {
        self.summaries.retain(|summary| summary.number >= proven_end);
        self.summaries.extend(self.unstored_summaries.pop_front());
        self.stored_end = self.stored_end.add_entries(1);
    }

    /// Returns the `summaries` of a log state with `acknowledged_end`.
    pub fn list_summaries(&self, acknowledged_end: Option<EntryNumber>) -> Vec<EntrySummary> {
        self.summaries
            .iter()
            .cloned()
            .chain(self.list_unstored_summaries(acknowledged_end))
            .collect()
    }

    /// Returns the highest `stored_end` of a stored entry.
    pub fn find_proven_end(&self) -> Option<EntryNumber> {
        self.summaries.front().map(|summary| summary.number)
    }

    /// Trimming up to the result leaves the last stored entry, and those that it does not prove. Without
    /// the log state, only they show a takeover where to seal. See `models/rebuilt-logs.pml`.
    pub fn limit_trim_point(&self, trim_point: EntryNumber) -> EntryNumber {
        self.find_proven_end().map_or(trim_point, |proven_end| trim_point.min(proven_end))
    }

    /// Reports whether an entry that [`Self::limit_trim_point`] keeps has a batch.
    pub fn has_batches(&self) -> bool {
        self.summaries.iter().any(|summary| !summary.last_sequences.is_empty())
    }
}
