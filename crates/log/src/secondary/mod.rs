//! The secondary shard, on which a log repeats the entries that its own shard stores late.
//!
//! An entry is acknowledged once either shard has both of its objects, and all earlier entries are
//! acknowledged. It is stored only once the log's own, primary shard has them. A takeover copies the missing
//! ones there, so nothing else reads the secondary shard. See `journal/secondary-shard.md`.

pub(crate) mod objects;
pub(crate) mod policy;
pub(crate) mod sealing;

use std::collections::BTreeMap;

use snapdisk_format::{EntryNumber, LogId, RecordNumber};
use snapdisk_runtime::Watch;
use snapdisk_store::Store;

use self::objects::SecondaryObjects;
use self::policy::RepeatPolicy;

/// The secondary shard of a log that this process writes.
pub(crate) struct SecondaryShard {
    pub objects: SecondaryObjects,
    pub state: Watch<SecondaryState>,
}

impl SecondaryShard {
    /// Returns `None` if `store` has one shard.
    pub fn new(store: &Store, log: LogId) -> Option<Self> {
        Some(Self { objects: SecondaryObjects::new(store, log)?, state: Watch::default() })
    }
}

#[derive(Default)]
pub(crate) struct SecondaryState {
    pub policy: RepeatPolicy,
    /// Entries may be repeated, since a takeover would seal the secondary shard.
    pub is_active: bool,
    /// No entry from this one on has been sent to the secondary shard.
    pub repeated_end: EntryNumber,
    acknowledged_end: EntryNumber,
    /// The end of the records of each entry that is confirmed, but follows an unconfirmed one.
    confirmed_entries: BTreeMap<EntryNumber, RecordNumber>,
}

impl SecondaryState {
    /// Records that a shard has both objects of entry `number`, whose records end at `end`. Returns the
    /// end of the acknowledged records, if this call has advanced it.
    pub fn confirm_entry(
        &mut self,
        number: EntryNumber,
        end: RecordNumber,
    ) -> Option<RecordNumber> {
        if number >= self.acknowledged_end {
            self.confirmed_entries.insert(number, end);
        }
        let mut acknowledged_records_end = None;
        while let Some(end) = self.confirmed_entries.remove(&self.acknowledged_end) {
            acknowledged_records_end = Some(end);
            self.acknowledged_end = self.acknowledged_end.add_entries(1);
        }
        acknowledged_records_end
    }

    /// Returns `None` unless an entry from `stored_end` on is acknowledged, and one has been repeated.
    pub fn find_acknowledged_end(&self, stored_end: EntryNumber) -> Option<EntryNumber> {
        (self.acknowledged_end.min(self.repeated_end) > stored_end).then_some(self.acknowledged_end)
    }
}
