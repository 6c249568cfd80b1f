//! The copy of a volume's visible snapshots, which outlasts the loss of its manifest.
//!
//! It follows each commit that changes them. A collector also saves it before it lists the pins, so
//! its roots are intact even if it has missed a commit, and a fork can pin them as usual.

use snapdisk_format::VolumeId;
use snapdisk_format::keys::get_snapshot_copy_key;
use snapdisk_format::manifest::Manifest;
use snapdisk_store::{ETag, Store};

use crate::error::ObjectError;
use crate::records::{
    SwapOutcome, Versioned, read_manifest, read_record, read_required_record, swap_record,
};
use crate::repair::find_record_damage;

/// Returns the manifest of `volume` or, if that is damaged, the copy of its snapshots. The copy has
/// no head, owner or requests, and cannot be edited.
pub async fn read_snapshot_source(
    store: &Store,
    volume: VolumeId,
) -> Result<Versioned<Manifest>, ObjectError> {
    match read_manifest(store, volume).await {
        Err(error) if error.is_damage() => {
            Box::pin(read_record(store, &get_snapshot_copy_key(volume))).await?.ok_or(error)
        }
        result => result,
    }
}

/// Follows the commit of `stored`, which a failure cannot undo. The next collection repeats it.
pub async fn update_snapshot_copy(store: &Store, previous: &Manifest, stored: &Manifest) {
    if !have_equal_snapshots(previous, stored) {
        attempt_snapshot_copy(store, stored).await;
    }
}

/// Like [`save_snapshot_copy`], but only logs a failure.
pub async fn attempt_snapshot_copy(store: &Store, stored: &Manifest) {
    if let Err(error) = Box::pin(save_snapshot_copy(store, stored)).await {
        tracing::warn!(volume = %stored.id, %error, "cannot copy the list of snapshots");
    }
}

/// Makes the copy at least as new as `manifest`, which must have been stored.
pub async fn save_snapshot_copy(store: &Store, manifest: &Manifest) -> Result<(), ObjectError> {
    replace_snapshot_copy(store, manifest, None).await.map(drop)
}

/// Like [`save_snapshot_copy`], but returns the ETag if it has written the copy. With the result for
/// an earlier version as `known_etag`, it needs no read.
pub(crate) async fn replace_snapshot_copy(
    store: &Store,
    manifest: &Manifest,
    known_etag: Option<&ETag>,
) -> Result<Option<ETag>, ObjectError> {
    let &Manifest { id, version, .. } = manifest;
    let key = get_snapshot_copy_key(id);
    if known_etag.is_some()
        && let Ok(SwapOutcome::Applied(copy)) =
            swap_record(store, &key, known_etag, manifest.create_snapshot_copy()).await
    {
        return Ok(Some(copy.etag));
    }
    loop {
        let etag = match read_listed_copy(store, &key).await {
            Ok(Some(copy)) if copy.version >= version => return Ok(None),
            // With an equal `last_snapshot_id`, no delayed copy of a version in between differs.
            Ok(Some(copy))
                if copy.last_snapshot_id == manifest.last_snapshot_id
                    && have_equal_snapshots(&copy, manifest) =>
            {
                return Ok(None);
            }
            Ok(copy) => copy.map(|copy| copy.etag),
            Err(error @ ObjectError::Corrupt { .. }) => {
                let damage = find_record_damage::<Manifest>(store, &key).await?;
                damage.ok_or(error)?.get_etag().cloned()
            }
            Err(error) => return Err(error),
        };
        match swap_record(store, &key, etag.as_ref(), manifest.create_snapshot_copy()).await {
            Ok(SwapOutcome::Applied(copy)) => return Ok(Some(copy.etag)),
            Ok(SwapOutcome::Superseded(_)) => {}
            // Another collector has deleted the copy of a tombstone.
            Err(ObjectError::Missing { .. }) if etag.is_some() => {}
            Err(error) => return Err(error),
        }
    }
}

/// The creation of an object that exists, but reads as missing, would never end.
async fn read_listed_copy(
    store: &Store,
    key: &str,
) -> Result<Option<Versioned<Manifest>>, ObjectError> {
    match read_record(store, key).await? {
        None if store.list_unverified(key, None, None).await?.iterate_found_objects().count()
            > 0 =>
        {
            read_required_record(store, key).await.map(Some)
        }
        copy => Ok(copy),
    }
}

pub fn have_equal_snapshots(first: &Manifest, second: &Manifest) -> bool {
    first.iterate_visible_snapshots().eq(second.iterate_visible_snapshots())
}
