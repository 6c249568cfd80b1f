//! Reads and conditional writes of metadata objects.

use std::ops::Deref;

use futures::future::join;
use snapdisk_format::envelope::{FrameVersion, Record};
use snapdisk_format::log::{BatchLayout, Spill};
use snapdisk_format::manifest::Manifest;
use snapdisk_format::{DecodeError, ObjectId, VolumeId, keys};
use snapdisk_runtime::Runtime;
use snapdisk_store::{ETag, Object, PutOutcome, Store};

use crate::error::ObjectError;
use crate::rollback::{VersionBound, VersionUpdate};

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
    let read = || Box::pin(read_unverified_record::<T>(store, key));
    let (record, bound) = join(read(), VersionBound::read_bound::<T>(store, key)).await;
    let Some(record) = record? else { return Ok(None) };
    let bound = bound?;
    if !bound.excludes_commit(record.get_tracked_version()) {
        return Ok(Some(record));
    }
    reread_record(store, key, &bound).await
}

/// Like [`read_record`], but does not detect a rollback. The result must only serve as a hint.
pub async fn read_unverified_record<T: Record>(
    store: &Store,
    key: &str,
) -> Result<Option<Versioned<T>>, ObjectError> {
    let decoded = store.get_decoded(key, |bytes| T::decode(key, bytes)).await?;
    decoded.map(|decoded| convert_object(store, key, decoded.object, decoded.value)).transpose()
}

/// Distinguishes a rollback from a commit that was concurrent with the read of `bound`.
async fn reread_record<T: Record>(
    store: &Store,
    key: &str,
    bound: &VersionBound,
) -> Result<Option<Versioned<T>>, ObjectError> {
    match Box::pin(read_unverified_record::<T>(store, key)).await? {
        Some(record) if bound.excludes_commit(record.get_tracked_version()) => {
            Err(ObjectError::Corrupt { key: key.to_owned(), cause: DecodeError::RolledBack })
        }
        record => Ok(record),
    }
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
    let (outcome, update) = begin_swap(store, key, expected, value).await?;
    Box::pin(update.save_version(store)).await?;
    Ok(outcome)
}

/// Like [`swap_record`] for a key that no writer has used, so that no version record needs a read.
pub async fn create_unique_record<T: Record>(
    store: &Store,
    key: &str,
    value: T,
) -> Result<SwapOutcome<T>, ObjectError> {
    Box::pin(swap_unverified_record(store, key, None, value)).await
}

/// Replaces a record that has no version record yet. Returns `None` after a conflict.
pub(crate) async fn replace_first_version<T: Record>(
    store: &Store,
    key: &str,
    etag: &ETag,
    next: T,
) -> Result<Option<(SwapOutcome<T>, VersionUpdate)>, ObjectError> {
    let outcome = Box::pin(swap_unverified_record(store, key, Some(etag), next)).await?;
    let SwapOutcome::Applied(stored) = &outcome else { return Ok(None) };
    let update = VersionBound::default().plan_update::<T>(key, stored.get_tracked_version());
    Ok(Some((outcome, update)))
}

async fn begin_swap<T: Record>(
    store: &Store,
    key: &str,
    expected: Option<&ETag>,
    value: T,
) -> Result<(SwapOutcome<T>, VersionUpdate), ObjectError> {
    let swap = Box::pin(swap_unverified_record(store, key, expected, value));
    let (outcome, bound) = join(swap, VersionBound::read_bound::<T>(store, key)).await;
    // After a failed read, the conflict of the update returns the version record.
    let (outcome, bound) = (outcome?, bound.unwrap_or_default());
    let (SwapOutcome::Applied(stored) | SwapOutcome::Superseded(stored)) = &outcome;
    let commit = stored.get_tracked_version();
    if bound.excludes_commit(commit) {
        let current = reread_record::<T>(store, key, &bound).await?;
        current.ok_or_else(|| ObjectError::Missing { key: key.to_owned() })?;
    }
    // The writer of a superseding version records it.
    let commit = commit.filter(|_| matches!(outcome, SwapOutcome::Applied(_)));
    Ok((outcome, bound.plan_update::<T>(key, commit)))
}

pub(crate) async fn swap_unverified_record<T: Record>(
    store: &Store,
    key: &str,
    expected: Option<&ETag>,
    value: T,
) -> Result<SwapOutcome<T>, ObjectError> {
    let bytes = value.encode_with_version(key, store.get_frame_version());
    let validate = |bytes: &[u8]| T::decode(key, bytes).map(drop);
    match store.compare_and_swap_validated(key, expected, bytes, validate).await? {
        PutOutcome::Applied(etag) => Ok(SwapOutcome::Applied(Versioned { value, etag })),
        PutOutcome::Superseded(Some(object)) => {
            let stored = T::decode(key, &object.bytes);
            convert_object(store, key, object, stored).map(SwapOutcome::Superseded)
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
    let (outcome, update) = begin_replacement(runtime, store, key, current, next).await?;
    Box::pin(update.save_version(store)).await?;
    Ok(outcome)
}

/// Like [`replace_record`], but leaves the update of the version record to the caller.
pub async fn begin_replacement<T: Record + Clone + PartialEq>(
    runtime: &Runtime,
    store: &Store,
    key: &str,
    current: &Versioned<T>,
    next: T,
) -> Result<(SwapOutcome<T>, VersionUpdate), ObjectError> {
    let mut etag = current.etag.clone();
    loop {
        match begin_swap(store, key, Some(&etag), next.clone()).await? {
            (SwapOutcome::Superseded(stored), _) if stored.value == current.value => {
                etag = stored.etag
            }
            result => return Ok(result),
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

fn convert_object<T: Record>(
    store: &Store,
    key: &str,
    object: Object,
    value: Result<T, DecodeError>,
) -> Result<Versioned<T>, ObjectError> {
    let mut value = value.map_err(|cause| ObjectError::from_decode_error(key.to_owned(), cause))?;
    // So no record is replaced with an older version.
    store.raise_frame_version(FrameVersion::from_frame(&object.bytes));
    value.adopt_generation(store.get_generation());
    Ok(Versioned { value, etag: object.etag })
}
