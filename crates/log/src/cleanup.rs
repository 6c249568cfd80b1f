//! Deletion of trimmed log entries.

use std::collections::BTreeSet;
use std::ops::Range;

use snapdisk_format::log::SEAL_LENGTH;
use snapdisk_format::{EntryNumber, LogId, keys};
use snapdisk_records::ObjectError;
use snapdisk_store::Store;

use crate::recovery::list_pages;

/// A cleanup lists this many deleted entries again, to find late duplicates of their PUTs.
const CLEANUP_OVERLAP_ENTRY_COUNT: u64 = 1000;

/// Returns the first entry that can remain after a cleanup up to `trim_point`. In a versioned
/// bucket, a listing from entry 0 would pass a delete marker for each entry that the log ever had.
pub(crate) fn compute_cleanup_start(
    trim_point: EntryNumber,
    retained_entries: &[EntryNumber],
) -> EntryNumber {
    let start = EntryNumber(trim_point.0.saturating_sub(CLEANUP_OVERLAP_ENTRY_COUNT));
    retained_entries.iter().copied().fold(start, EntryNumber::min)
}

/// Deletes the entries within `numbers`, late duplicates included. A seal stays: without it, the
/// fenced server could create an entry under its key.
pub(crate) async fn delete_entries(
    store: &Store,
    log: LogId,
    numbers: Range<EntryNumber>,
    retained_entries: &[EntryNumber],
) -> Result<(), ObjectError> {
    if numbers.is_empty() {
        return Ok(());
    }
    let retained: BTreeSet<_> = retained_entries.iter().collect();
    let keys = (list_pages(store, log, numbers).await?.into_iter())
        .filter(|(number, size_bytes)| *size_bytes != SEAL_LENGTH && !retained.contains(number))
        .map(|(number, _)| keys::get_log_entry_key(log, number));
    Ok(store.delete(&keys.collect::<Vec<_>>()).await?)
}
