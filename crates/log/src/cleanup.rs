//! Deletion of trimmed log entries.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use futures::future::try_join;
use snapdisk_format::log::SEAL_LENGTH;
use snapdisk_format::{EntryNumber, LogId, keys};
use snapdisk_records::ObjectError;
use snapdisk_store::Store;

use crate::recovery::{get_previous_entry_key, list_pages, parse_entry_sizes};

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

/// Deletes the entries within `numbers` and their copies, late duplicates included. A seal stays:
/// without it, the fenced server could create an entry under its key.
pub(crate) async fn delete_entries(
    store: &Store,
    log: LogId,
    numbers: Range<EntryNumber>,
    retained_entries: &[EntryNumber],
) -> Result<(), ObjectError> {
    if numbers.is_empty() {
        return Ok(());
    }
    let (entry_sizes, copy_sizes) =
        try_join(list_pages(store, log, numbers.clone()), list_copies(store, log, numbers)).await?;
    let retained: BTreeSet<_> = retained_entries.iter().collect();
    let list_keys = |sizes: BTreeMap<EntryNumber, u64>| {
        (sizes.into_iter())
            .filter(|(number, size_bytes)| *size_bytes != SEAL_LENGTH && !retained.contains(number))
            .map(|(number, _)| keys::get_log_entry_key(log, number))
            .collect::<Vec<_>>()
    };
    // The copies are first, so that a concurrent replay restores no deleted entry.
    let copy_keys = list_keys(copy_sizes).into_iter().map(|key| keys::get_copy_key(&key));
    Ok(store.delete(&Vec::from_iter(copy_keys.chain(list_keys(entry_sizes)))).await?)
}

/// The result may be incomplete, which only delays a deletion.
async fn list_copies(
    store: &Store,
    log: LogId,
    numbers: Range<EntryNumber>,
) -> Result<BTreeMap<EntryNumber, u64>, ObjectError> {
    let [start_after, last_key] = [numbers.start, numbers.end]
        .map(|number| get_previous_entry_key(log, number).map(|key| keys::get_copy_key(&key)));
    let prefix = keys::get_copy_key(&keys::get_log_entry_prefix(log));
    let objects =
        store.list_unverified(&prefix, start_after.as_deref(), last_key.as_deref()).await?;
    Ok(parse_entry_sizes(objects.iterate_found_objects(), numbers))
}
