//! The second object of each entry, which is stored before the entry is acknowledged.
//!
//! With one object, the loss of a log's last entry would look like a PUT that never arrived. So an
//! entry belongs to the log if either key has it, and a log ends where both keys have a seal. See
//! `models/entry-copies.pml`.

use futures::future::try_join;
use snapdisk_format::log::{EntryMetadata, SEAL_LENGTH, encode_seal, verify_entry};
use snapdisk_format::{DecodeError, EntryNumber, LogId, keys};
use snapdisk_records::ObjectError;
use snapdisk_runtime::Runtime;
use snapdisk_store::{Object, PutOutcome, Store};

/// Tries to end the log at `number`. Returns `false` if that entry exists, which may be because
/// this call has restored it.
pub(crate) async fn try_seal_entry(
    runtime: &Runtime,
    store: &Store,
    log: LogId,
    number: EntryNumber,
) -> Result<bool, ObjectError> {
    let key = keys::get_log_entry_key(log, number);
    let copy_key = keys::get_copy_key(&key);
    let validate = |bytes: &[u8]| verify_entry(log, number, bytes).map(drop);
    // Another server's seal has the same bytes, and counts as this one.
    let create_seal = async |key: &str| loop {
        let bytes = encode_seal(key);
        match store.compare_and_swap_validated(key, None, bytes.clone(), validate).await? {
            PutOutcome::Applied(etag) => break Ok::<_, ObjectError>(Object { bytes, etag }),
            PutOutcome::Superseded(Some(object)) => break Ok(object),
            PutOutcome::Superseded(None) => {}
        }
    };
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
        runtime.mark_coverage("log_entry_restored_at_seal");
        let outcome = store.compare_and_swap(&key, Some(&entry.etag), copy.bytes).await?;
        if matches!(outcome, PutOutcome::Applied(_)) {
            return Ok(false);
        }
    }
}

/// Replaces the damaged entry `number` of a closed log. Returns `None` if it has no intact copy,
/// and fails if the damage of its copy is unproven, so that no recovery discards it.
pub(crate) async fn restore_entry(
    store: &Store,
    log: LogId,
    number: EntryNumber,
) -> Result<Option<EntryMetadata>, ObjectError> {
    let key = keys::get_log_entry_key(log, number);
    let copy_key = keys::get_copy_key(&key);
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
    store.create_immutable(&key, copy.object.bytes).await?;
    Ok(Some(metadata))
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

pub(crate) fn verify_seal(key: &str, bytes: &[u8]) -> Result<(), DecodeError> {
    match bytes == encode_seal(key) {
        true => Ok(()),
        false => Err(DecodeError::Malformed("it is neither this entry nor a seal".to_owned())),
    }
}

/// The length identifies a seal even if its bytes are damaged, as it does in a listing.
fn is_seal(bytes: &[u8]) -> bool {
    bytes.len() as u64 == SEAL_LENGTH
}
