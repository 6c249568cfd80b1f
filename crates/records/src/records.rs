//! Reads and conditional writes of metadata objects.

use std::ops::Deref;

use snapdisk_format::envelope::{Record, get_frame_version};
use snapdisk_format::log::{BatchLayout, Spill};
use snapdisk_format::manifest::Manifest;
use snapdisk_format::{DecodeError, ObjectId, VolumeId, keys};
use snapdisk_runtime::Runtime;
use snapdisk_store::{ETag, Object, PutOutcome, Store};

use crate::error::ObjectError;
use crate::version::VersionedRecord;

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
    decoded.map(|decoded| convert_object(store, key, decoded.object, decoded.value)).transpose()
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

/// Replaces `current` with `next`, which gets a new version and commit identifier.
pub async fn swap_manifest(
    runtime: &Runtime,
    store: &Store,
    current: &Versioned<Manifest>,
    next: Manifest,
) -> Result<SwapOutcome<Manifest>, ObjectError> {
    let earlier_lease = current.get_earlier_lease();
    if !earlier_lease.is_zero() && next.ends_attachment(current) {
        runtime.sleep(earlier_lease).await;
    }
    let mut next = Manifest { version: current.version, ..next };
    next.advance_version(runtime);
    // Writes that the store lacks can exist only in an owner, or in a gateway that will resend them.
    let are_writes_kept = match current.attachment {
        Some(_) => next.attachment.is_some(),
        None => current.owner.is_none(),
    };
    next.record_write_loss(current, are_writes_kept);
    next.record_superseded_result(current);
    replace_record(runtime, store, &keys::get_manifest_key(current.id), current, next).await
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
