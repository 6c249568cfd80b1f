//! The end of a log that may have entries on its secondary shard.
//!
//! An entry belongs to the log if any of its four keys has it, and the log ends where all have a seal. See
//! `models/secondary-entries.pml` and `models/secondary-use.pml`.

use std::collections::{BTreeMap, BTreeSet};

use futures::future::{try_join, try_join_all};
use futures::{StreamExt, TryStreamExt, stream};
use snapdisk_format::log::{EntryMetadata, LogState, SEAL_LENGTH, SecondaryUse, verify_entry};
use snapdisk_format::{DecodeError, EntryNumber, Feature, LogId, keys};
use snapdisk_records::{ObjectError, read_record};
use snapdisk_runtime::Runtime;
use snapdisk_store::{PutOutcome, Store};

use super::objects::{SecondaryObjects, find_entry_number};
use crate::entry_copy::{create_seal, get_primary_keys, is_seal};
use crate::recorded_end::RecordedEnd;
use crate::recovery::read_entry_metadata;

/// Each holds up to four objects in memory.
const MAX_CONCURRENT_ENTRY_COUNT: usize = 8;

/// Reports whether `state` alone shows that a takeover needs the secondary shard.
pub(crate) fn is_secondary_required(store: &Store, state: &LogState) -> bool {
    state.uses_secondary_shard
        || state.is_rebuilt && store.is_feature_active(Feature::SecondaryShard)
}

/// Reports whether the [`SecondaryUse`] of `log` is enabled, or is damaged.
pub(crate) async fn read_secondary_use(store: &Store, log: LogId) -> Result<bool, ObjectError> {
    match read_record::<SecondaryUse>(store, &keys::get_secondary_use_key(log)).await {
        Err(error) if error.is_damage() => Ok(true),
        result => Ok(result?.is_some_and(|record| record.is_enabled)),
    }
}

/// Returns the number of the seal, which is at least `min_end`. The primary shard then has both objects of
/// each earlier entry, unless all are lost. `primary_sizes` is its listing from the `stored_end` of `state`.
pub(crate) async fn seal_both_shards(
    runtime: &Runtime,
    secondary: &SecondaryObjects,
    state: &LogState,
    primary_sizes: &BTreeMap<EntryNumber, u64>,
    min_end: EntryNumber,
    recorded_end: &RecordedEnd<'_>,
) -> Result<EntryNumber, ObjectError> {
    runtime.mark_coverage("secondary_shard_sealed");
    let SecondaryObjects { store, prefix, .. } = secondary;
    let listing =
        store.list_all(prefix, secondary.get_previous_key(state.stored_end).as_deref()).await?;
    let primary_entries = primary_sizes.iter().filter(|&(_, &size)| size != SEAL_LENGTH);
    let mut listed = BTreeSet::from_iter(primary_entries.map(|(&number, _)| number));
    listed.extend(listing.iter().filter_map(find_entry_number));

    let last_entry = read_last_entry(secondary, primary_sizes, &listed).await?;
    let start = match &last_entry {
        Some(entry) => entry.stored_end.max(state.stored_end),
        // The entries of a rebuilt log can start at any number.
        None if state.is_rebuilt => min_end,
        None => state.stored_end,
    };
    // Four seals below this end hide an entry that the store has lost, which the replay then reports.
    let proven_ends = [state.acknowledged_end, last_entry.and_then(|entry| entry.acknowledged_end)];
    let proven_end = proven_ends.into_iter().flatten().fold(min_end.max(start), EntryNumber::max);
    let mut unlisted = proven_end.iterate_until(EntryNumber::MAX).filter(|it| !listed.contains(it));
    let listed_end = unlisted.next().unwrap_or(proven_end);
    let mut numbers = start..listed_end.add_entries(1);
    loop {
        let seal = |number| async move {
            let is_sealed =
                try_seal_all_keys(runtime, secondary, number, listed_end, recorded_end).await?;
            Ok::<_, ObjectError>(Some(number).filter(|_| is_sealed && number >= proven_end))
        };
        let attempts = stream::iter(numbers.start.iterate_until(numbers.end)).map(seal);
        let seals: Vec<_> = attempts.buffered(MAX_CONCURRENT_ENTRY_COUNT).try_collect().await?;
        if let Some(end) = seals.into_iter().flatten().next() {
            return Ok(end);
        }
        numbers = numbers.end..numbers.end.add_entries(1);
    }
}

/// Returns the metadata of the last readable entry of `numbers`, from either shard.
async fn read_last_entry(
    secondary: &SecondaryObjects,
    primary_sizes: &BTreeMap<EntryNumber, u64>,
    numbers: &BTreeSet<EntryNumber>,
) -> Result<Option<EntryMetadata>, ObjectError> {
    let SecondaryObjects { store, log, .. } = secondary;
    for &number in numbers.iter().rev() {
        if let Some(&size) = primary_sizes.get(&number).filter(|&&size| size != SEAL_LENGTH) {
            match read_entry_metadata(store, *log, number, size, false).await {
                Err(error) if error.is_damage() => {}
                result => return result.map(Some),
            }
        }
        for key in secondary.get_keys(number) {
            if let Some(Ok(Some(metadata))) = read_entry(secondary, number, &key).await? {
                return Ok(Some(metadata));
            }
        }
    }
    Ok(None)
}

/// Decodes the object under `key`, if it exists. A seal has no metadata.
async fn read_entry(
    SecondaryObjects { store, log, .. }: &SecondaryObjects,
    number: EntryNumber,
    key: &str,
) -> Result<Option<Result<Option<EntryMetadata>, DecodeError>>, ObjectError> {
    let decode =
        |bytes: &[u8]| (!is_seal(bytes)).then(|| verify_entry(*log, number, bytes)).transpose();
    Ok(store.get_decoded(key, decode).await?.map(|object| object.value))
}

/// Tries to end the log at `number`. Returns `false` if that entry exists, after storing it under both
/// primary keys. The entries below `listed_end` have existed. Also returns `true` if `recorded_end` ends the
/// attempt.
async fn try_seal_all_keys(
    runtime: &Runtime,
    secondary: &SecondaryObjects,
    number: EntryNumber,
    listed_end: EntryNumber,
    recorded_end: &RecordedEnd<'_>,
) -> Result<bool, ObjectError> {
    let SecondaryObjects { store, log, .. } = secondary;
    let (primary_keys, secondary_keys) =
        (get_primary_keys(*log, number), secondary.get_keys(number));
    let validate = |bytes: &[u8]| verify_entry(*log, number, bytes).map(drop);
    let create_seals =
        |keys| try_join_all(<[String]>::iter(keys).map(|key| create_seal(store, key, validate)));
    loop {
        let (primary_objects, secondary_objects) =
            try_join(create_seals(&primary_keys), create_seals(&secondary_keys)).await?;
        let mut objects = primary_objects.iter().chain(&secondary_objects);
        if objects.clone().all(|object| is_seal(&object.bytes)) {
            return Ok(true);
        }
        let Some(intact) = objects.find(|object| validate(&object.bytes).is_ok()) else {
            match has_intact_object(secondary, number, &secondary_keys).await? {
                true => continue,
                false => return Ok(false),
            }
        };
        let end = listed_end.max(number.add_entries(1));
        if primary_objects.iter().any(|object| is_seal(&object.bytes))
            && !recorded_end.try_include_entry(number, end).await?
        {
            return Ok(true);
        }
        let objects = primary_keys.iter().zip(&primary_objects);
        let replacements =
            objects.filter(|(_, object)| object.bytes != intact.bytes).map(|(key, object)| {
                if primary_objects.iter().all(|object| is_seal(&object.bytes)) {
                    runtime.mark_coverage("log_entry_restored_from_secondary");
                }
                store.compare_and_swap(key, Some(&object.etag), intact.bytes.clone())
            });
        let outcomes = try_join_all(replacements).await?;
        if outcomes.iter().all(|outcome| matches!(outcome, PutOutcome::Applied(_))) {
            return Ok(false);
        }
    }
}

/// No replay reads the secondary `keys` again, so this fails if the damage of one is unproven.
async fn has_intact_object(
    secondary: &SecondaryObjects,
    number: EntryNumber,
    keys: &[String],
) -> Result<bool, ObjectError> {
    for key in keys {
        match read_entry(secondary, number, key).await? {
            Some(Ok(Some(_))) => return Ok(true),
            Some(Err(cause @ DecodeError::Unproven(_))) => {
                return Err(ObjectError::from_decode_error(key.clone(), cause));
            }
            _ => {}
        }
    }
    Ok(false)
}
