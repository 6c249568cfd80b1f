//! Keeps the entries of a released volume until the manifest's version record has the release.

use std::collections::BTreeSet;
use std::sync::{Arc, Weak};

use parking_lot::Mutex;
use snapdisk_format::EntryNumber;

use crate::interface::RecordSource;

/// The entries that a source needed when the hold was created. Dropping the hold frees them.
pub struct TrimHold {
    first_needed_entry: Option<EntryNumber>,
    retained_entries: BTreeSet<EntryNumber>,
}

#[derive(Default)]
pub struct TrimHolds(Mutex<Vec<Weak<TrimHold>>>);

impl TrimHolds {
    /// Must precede the removal of `source` from the log.
    pub fn hold_needed_entries(&self, source: &dyn RecordSource) -> Arc<TrimHold> {
        let mut retained_entries = BTreeSet::new();
        let first_needed_entry = source.find_needed_entries(&mut retained_entries);
        let hold = Arc::new(TrimHold { first_needed_entry, retained_entries });
        self.0.lock().push(Arc::downgrade(&hold));
        hold
    }

    /// Like [`RecordSource::find_needed_entries`]. The caller must query the sources first, so that it
    /// sees either a source or its hold.
    pub(crate) fn find_needed_entries(
        &self,
        retained_entries: &mut BTreeSet<EntryNumber>,
    ) -> Option<EntryNumber> {
        let mut holds = self.0.lock();
        holds.retain(|hold| hold.strong_count() > 0);
        let get_first_entry = |hold: Arc<TrimHold>| {
            retained_entries.extend(&hold.retained_entries);
            hold.first_needed_entry
        };
        holds.iter().filter_map(Weak::upgrade).filter_map(get_first_entry).min()
    }
}
