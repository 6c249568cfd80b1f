//! Reads and conditional writes of metadata objects.

use std::ops::Deref;

use futures::future::try_join_all;
use snapdisk_format::envelope::{Record, get_frame_version};
use snapdisk_format::log::{BatchLayout, Spill};
use snapdisk_format::manifest::Manifest;
use snapdisk_format::{DecodeError, ObjectId, VolumeId, keys};
use snapdisk_runtime::Runtime;
use snapdisk_store::{ETag, Object, PutOutcome, Store};

use crate::error::ObjectError;

/// A record, with the ETag that conditions its replacement.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Versioned<T> {
    pub value: T,
    pub etag: ETag,
}

impl<T> Deref for Versioned<T> {
    type Target = T;

    fn deref(&self) -> &T {
        &self.value
    }
}

/// The certain outcome of a compare-and-swap. Both variants hold the stored record.
#[derive(Clone, Debug)]
pub enum SwapOutcome<T> {
    Applied(Versioned<T>),
    /// Another write is current. This one may have been applied before it.
    Superseded(Versioned<T>),
}

/// Returns `None` if the object does not exist. A wrong body for an intact record is an error of
/// the store, and not damage.
pub async fn read_record<T: Record>(
    store: &Store,
    key: &str,
) -> Result<Option<Versioned<T>>, ObjectError> {
    let decoded = store.get_decoded(key, |bytes| T::decode(key, bytes)).await?;
    let Some(decoded) = decoded else { return Ok(None) };
    Box::pin(verify_object(store, key, decoded.object, decoded.value)).await.map(Some)
}

/// Reads a record that is never deleted.
pub async fn read_required_record<T: Record>(
    store: &Store,
    key: &str,
) -> Result<Versioned<T>, ObjectError> {
    read_record(store, key).await?.ok_or_else(|| ObjectError::Missing { key: key.to_owned() })
}

/// Replaces the record with ETag `expected`, or for `None` creates it. `value` must be unique.
pub async fn swap_record<T: Record>(
    store: &Store,
    key: &str,
    expected: Option<&ETag>,
    value: T,
) -> Result<SwapOutcome<T>, ObjectError> {
    let bytes = value.encode_with_version(key, store.get_format_version());
    let validate = |bytes: &[u8]| T::decode(key, bytes).map(drop);
    match store.compare_and_swap_validated(key, expected, bytes, validate).await? {
        PutOutcome::Applied(etag) => Ok(SwapOutcome::Applied(Versioned { value, etag })),
        PutOutcome::Superseded(Some(object)) => {
            let stored = T::decode(key, &object.bytes);
            Box::pin(verify_object(store, key, object, stored)).await.map(SwapOutcome::Superseded)
        }
        PutOutcome::Superseded(None) => Err(ObjectError::Missing { key: key.to_owned() }),
    }
}

/// Replaces `current` with `next`. The outcome depends on the stored content and not on its ETag,
/// which changes when an object is copied or put back in a bucket with SSE-KMS.
pub async fn replace_record<T: Record + Clone + PartialEq>(
    runtime: &Runtime,
    store: &Store,
    key: &str,
    current: &Versioned<T>,
    next: T,
) -> Result<SwapOutcome<T>, ObjectError> {
    let mut etag = current.etag.clone();
    loop {
        match swap_record(store, key, Some(&etag), next.clone()).await? {
            SwapOutcome::Superseded(stored) if stored.value == current.value => etag = stored.etag,
            outcome => return Ok(outcome),
        }
        runtime.mark_coverage("record_etag_changed");
    }
}

pub async fn read_manifest(
    store: &Store,
    volume: VolumeId,
) -> Result<Versioned<Manifest>, ObjectError> {
    read_required_record(store, &keys::get_manifest_key(volume)).await
}

/// Returns the layouts of the spill of `manifest`, if it has one.
pub async fn read_spill(
    store: &Store,
    manifest: &Manifest,
) -> Result<Vec<BatchLayout>, ObjectError> {
    let Some(segment) = manifest.spill else { return Ok(Vec::new()) };
    let key = keys::get_object_key(ObjectId::Segment(segment));
    Ok(read_required_record::<Spill>(store, &key).await?.value.layouts)
}

/// Reports whether the version `etag` of `key` is still stored although it has had a
/// successor. Then the store has lost that successor, and applied a late duplicate of an old PUT.
pub(crate) async fn is_rolled_back(
    store: &Store,
    key: &str,
    successor_keys: Vec<String>,
    etag: &ETag,
) -> Result<bool, ObjectError> {
    let markers = try_join_all(successor_keys.iter().map(|key| store.get(key))).await?;
    Ok(markers.iter().any(Option::is_some)
        && Box::pin(store.get(key)).await?.is_some_and(|object| object.etag == *etag))
}

/// Reports a record that [`is_rolled_back`] as corrupt.
async fn verify_object<T: Record>(
    store: &Store,
    key: &str,
    object: Object,
    value: Result<T, DecodeError>,
) -> Result<Versioned<T>, ObjectError> {
    let record = convert_object(store, key, object, value)?;
    if is_rolled_back(store, key, record.list_successor_keys(), &record.etag).await? {
        return Err(ObjectError::Corrupt { key: key.to_owned(), cause: DecodeError::RolledBack });
    }
    Ok(record)
}

fn convert_object<T>(
    store: &Store,
    key: &str,
    object: Object,
    value: Result<T, DecodeError>,
) -> Result<Versioned<T>, ObjectError> {
    let value = value.map_err(|cause| ObjectError::from_decode_error(key.to_owned(), cause))?;
    // The frame proves that its version is active, so no record is replaced with an older version.
    store.raise_format_version(get_frame_version(&object.bytes));
    Ok(Versioned { value, etag: object.etag })
}
