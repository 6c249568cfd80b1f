//! The second object of each entry, which is stored before the entry is acknowledged.
//!
//! With one object, the loss of a log's last entry would look like a PUT that never arrived. So an
//! entry belongs to the log if either key has it, and a log ends where both keys have a seal. See
//! `models/entry-copies.pml`.

use bytes::Bytes;
use futures::future::try_join;
use snapdisk_format::log::{EntryMetadata, SEAL_LENGTH, encode_seal, verify_entry};
use snapdisk_format::{DecodeError, EntryNumber, LogId, keys};
use snapdisk_records::ObjectError;
use snapdisk_runtime::Runtime;
use snapdisk_store::{Object, PutOutcome, Store};

use crate::lease::Fenced;
use crate::recorded_end::RecordedEnd;
use crate::retried_writes::retry_write;

/// Returns the keys of entry `number` and of its copy.
pub(crate) fn get_primary_keys(log: LogId, number: EntryNumber) -> [String; 2] {
    let key = keys::get_log_entry_key(log, number);
    let copy_key = keys::get_copy_key(&key);
    [key, copy_key]
}

/// Stores the `bytes` of an entry under both keys, unless one has a seal.
pub(crate) async fn upload_pair(
    runtime: &Runtime,
    store: &Store,
    [key, copy_key]: &[String; 2],
    bytes: &Bytes,
) -> Result<(), Fenced> {
    let upload_copy = upload_object(runtime, store, copy_key, bytes);
    try_join(upload_object(runtime, store, key, bytes), upload_copy).await.map(drop)
}

async fn upload_object(
    runtime: &Runtime,
    store: &Store,
    key: &str,
    bytes: &Bytes,
) -> Result<(), Fenced> {
    let validate = |stored: &[u8]| verify_seal(key, stored);
    let create = || store.compare_and_swap_validated(key, None, bytes.clone(), validate);
    match retry_write(runtime, create).await {
        PutOutcome::Applied(_) => Ok(()),
        PutOutcome::Superseded(_) => {
            tracing::warn!(key, "another server has sealed this server's log");
            runtime.mark_coverage("fenced_by_seal");
            Err(Fenced)
        }
    }
}

/// Returns the object under `key`, which is a new seal unless the key existed. Another server's seal has
/// the same bytes, and counts as this one.
pub(crate) async fn create_seal(
    store: &Store,
    key: &str,
    validate: impl Fn(&[u8]) -> Result<(), DecodeError>,
) -> Result<Object, ObjectError> {
    loop {
        let bytes = encode_seal(key);
        match store.compare_and_swap_validated(key, None, bytes.clone(), &validate).await? {
            PutOutcome::Applied(etag) => return Ok(Object { bytes, etag }),
            PutOutcome::Superseded(Some(object)) => return Ok(object),
            PutOutcome::Superseded(None) => {}
        }
    }
}

/// Tries to end the log at `number`. Returns `false` if that entry exists, which may be because
/// this call has restored it. Also returns `true` if `recorded_end` ends the attempt.
pub(crate) async fn try_seal_entry(
    runtime: &Runtime,
    store: &Store,
    log: LogId,
    number: EntryNumber,
    recorded_end: &RecordedEnd<'_>,
) -> Result<bool, ObjectError> {
    let [key, copy_key] = get_primary_keys(log, number);
    let validate = |bytes: &[u8]| verify_entry(log, number, bytes).map(drop);
    let create_seal = |key| create_seal(store, key, validate);
    loop {
        let (entry, copy) = try_join(create_seal(&key), create_seal(&copy_key)).await?;
        let is_replaced = match (is_seal(&entry.bytes), is_seal(&copy.bytes)) {
            (true, true) => return Ok(true),
            // An invalid copy may be a wrong response. The entry exists, and each replay reads it again.
            (_, false) => validate(&entry.bytes).is_err() && validate(&copy.bytes).is_ok(),
            (false, true) => false,
        };
        if !is_replaced {
            return Ok(false);
        }
        let end = number.add_entries(1);
        if is_seal(&entry.bytes) && !recorded_end.try_include_entry(number, end).await? {
            return Ok(true);
        }
        runtime.mark_coverage("log_entry_restored_at_seal");
        let outcome = store.compare_and_swap(&key, Some(&entry.etag), copy.bytes).await?;
        if matches!(outcome, PutOutcome::Applied(_)) {
            return Ok(false);
        }
    }
}

/// Replaces the damaged entry `number`, which precedes the end of a closed log. Returns `None` if it
/// has no intact copy.
pub(crate) async fn restore_entry(
    store: &Store,
    log: LogId,
    number: EntryNumber,
) -> Result<Option<EntryMetadata>, ObjectError> {
    let Some((metadata, bytes)) = read_copy(store, log, number).await? else { return Ok(None) };
    store.create_immutable(&keys::get_log_entry_key(log, number), bytes).await?;
    Ok(Some(metadata))
}

/// Like [`restore_entry`] for any entry. It keeps a seal, at which another takeover may close the log.
pub(crate) async fn restore_unsealed_entry(
    store: &Store,
    log: LogId,
    number: EntryNumber,
) -> Result<(), ObjectError> {
    let Some((_, bytes)) = read_copy(store, log, number).await? else { return Ok(()) };
    let (key, mut etag) = (keys::get_log_entry_key(log, number), None);
    let validate = |stored: &[u8]| verify_seal(&key, stored);
    loop {
        match store.compare_and_swap_validated(&key, etag.as_ref(), bytes.clone(), validate).await?
        {
            PutOutcome::Superseded(Some(object)) if validate(&object.bytes).is_ok() => {
                return Ok(());
            }
            PutOutcome::Superseded(object) => etag = object.map(|object| object.etag),
            PutOutcome::Applied(_) => return Ok(()),
        }
    }
}

/// Returns the intact copy of a damaged entry. Fails if the damage of that copy is unproven, so that no
/// recovery discards it.
async fn read_copy(
    store: &Store,
    log: LogId,
    number: EntryNumber,
) -> Result<Option<(EntryMetadata, Bytes)>, ObjectError> {
    let [key, copy_key] = get_primary_keys(log, number);
    let decode = |bytes: &[u8]| match is_seal(bytes) {
        true => Ok(None),
        false => verify_entry(log, number, bytes).map(Some),
    };
    let Some(copy) = store.get_decoded(&copy_key, decode).await? else { return Ok(None) };
    let metadata = match copy.value {
        Ok(Some(metadata)) => metadata,
        Err(cause @ DecodeError::Unproven(_)) => {
            return Err(ObjectError::from_decode_error(copy_key, cause));
        }
        _ => return Ok(None),
    };
    tracing::warn!(key, "replacing a corrupt or missing log entry with its copy");
    Ok(Some((metadata, copy.object.bytes)))
}

/// Returns `false` if the key of entry `number` is missing, or provably has other bytes than its seal.
pub(crate) async fn has_seal(
    store: &Store,
    log: LogId,
    number: EntryNumber,
) -> Result<bool, ObjectError> {
    let key = keys::get_log_entry_key(log, number);
    let decode = |bytes: &[u8]| verify_seal(&key, bytes);
    match store.get_decoded(&key, decode).await?.map(|object| object.value) {
        Some(Err(cause @ DecodeError::Unproven(_))) => {
            Err(ObjectError::from_decode_error(key, cause))
        }
        value => Ok(matches!(value, Some(Ok(())))),
    }
}

fn verify_seal(key: &str, bytes: &[u8]) -> Result<(), DecodeError> {
    match bytes == encode_seal(key) {
        true => Ok(()),
        false => Err(DecodeError::Malformed("it is neither this entry nor a seal".to_owned())),
    }
}

/// The length identifies a seal even if its bytes are damaged, as it does in a listing.
pub(crate) fn is_seal(bytes: &[u8]) -> bool {
    bytes.len() as u64 == SEAL_LENGTH
}
