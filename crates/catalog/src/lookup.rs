//! Resolution of volume and snapshot names.

use futures::future::{join, try_join};
use snapdisk_format::catalog::NameRecord;
use snapdisk_format::manifest::{Manifest, Snapshot, VolumeState};
use snapdisk_model::{CatalogError, RequestId, validate_name};
use snapdisk_records::{ObjectError, Versioned, read_manifest, read_snapshot_source};
use snapdisk_store::Store;

use crate::access_scope::check_access;
use crate::errors::{
    create_missing_volume_error, create_unknown_result_error, create_unreadable_manifest_error,
};
use crate::name_repair::{IndexListing, read_or_rebuild_name_record};
use crate::request_ids::{
    check_archive, check_not_archived, is_outcome_archived, is_request_applied,
    is_request_inherited,
};

/// A name record and the manifest that it leads to, in any state.
pub(crate) struct Binding {
    pub record: Versioned<NameRecord>,
    pub manifest: Versioned<Manifest>,
    /// See [`check_not_archived`].
    pub was_archived: bool,
}

/// Returns `None` if `name` has never been used. Fails like [`read_request_record`].
pub(crate) async fn read_binding(
    store: &Store,
    name: &str,
    listing: IndexListing,
    request_id: RequestId,
) -> Result<Option<Binding>, CatalogError> {
    let Some(record) = read_request_record(store, name, listing, request_id).await? else {
        return Ok(None);
    };
    let (manifest, was_archived) = read_request_manifest(store, name, &record, request_id).await?;
    let manifest = manifest.map_err(|error| create_unreadable_manifest_error(name, error))?;
    Ok(Some(Binding { record, manifest, was_archived }))
}

/// Fails if `request_id` has had an outcome although the name has no record.
pub(crate) async fn read_request_record(
    store: &Store,
    name: &str,
    listing: IndexListing,
    request_id: RequestId,
) -> Result<Option<Versioned<NameRecord>>, CatalogError> {
    validate_name("volume", name)?;
    let (mut record, was_archived) = Box::pin(try_join(
        read_or_rebuild_name_record(store, name, listing),
        is_outcome_archived(store, name, request_id),
    ))
    .await?;
    if record.is_none() && was_archived && listing == IndexListing::Deferred {
        record = Box::pin(read_name_record(store, name, IndexListing::AfterMiss)).await?;
    }
    if record.is_none() && was_archived {
        Box::pin(check_archive(store, name, request_id)).await?;
    }
    Ok(record)
}

/// Also returns whether `request_id` is archived. That read follows the one of `record`, so it finds
/// the requests of all earlier volumes of `name`.
pub(crate) async fn read_request_manifest(
    store: &Store,
    name: &str,
    record: &NameRecord,
    request_id: RequestId,
) -> Result<(Result<Versioned<Manifest>, ObjectError>, bool), CatalogError> {
    let lookup = is_outcome_archived(store, name, request_id);
    let (manifest, was_archived) =
        Box::pin(join(read_manifest(store, record.volume), lookup)).await;
    Ok((manifest, was_archived?))
}

async fn read_name_record(
    store: &Store,
    name: &str,
    listing: IndexListing,
) -> Result<Option<Versioned<NameRecord>>, CatalogError> {
    validate_name("volume", name)?;
    Ok(read_or_rebuild_name_record(store, name, listing).await?)
}

/// Returns the manifest of the ready volume `name`, in two round trips. `name` may be any text.
pub async fn find_volume(store: &Store, name: &str) -> Result<Versioned<Manifest>, CatalogError> {
    let record = read_name_record(store, name, IndexListing::AfterMiss).await?;
    let record = record.ok_or_else(|| create_missing_volume_error(name))?;
    let manifest = read_manifest(store, record.volume).await;
    require_ready_volume(name, manifest)
}

fn require_ready_volume(
    name: &str,
    manifest: Result<Versioned<Manifest>, ObjectError>,
) -> Result<Versioned<Manifest>, CatalogError> {
    let manifest = manifest.map_err(|error| create_unreadable_manifest_error(name, error))?;
    if manifest.state != VolumeState::Ready {
        return Err(create_missing_volume_error(name));
    }
    check_access(&manifest).map(|()| manifest)
}

/// Like [`find_volume`], for a caller that needs only the snapshots. See [`read_snapshot_source`].
pub async fn find_snapshot_source(
    store: &Store,
    name: &str,
) -> Result<Versioned<Manifest>, CatalogError> {
    let record = read_name_record(store, name, IndexListing::AfterMiss).await?;
    let id = record.ok_or_else(|| create_missing_volume_error(name))?.volume;
    require_ready_volume(name, read_snapshot_source(store, id).await)
}

/// Returns the manifest that has the snapshot `snapshot_name` or, for `None`, the head of `name`.
pub async fn find_content_source(
    store: &Store,
    name: &str,
    snapshot_name: Option<&str>,
) -> Result<Versioned<Manifest>, CatalogError> {
    match snapshot_name {
        Some(_) => Box::pin(find_snapshot_source(store, name)).await,
        None => find_volume(store, name).await,
    }
}

/// Like [`find_volume`], but if `request_id` has had its effect, returns the volume that it had it
/// on, in any state.
pub async fn find_request_volume(
    store: &Store,
    name: &str,
    request_id: RequestId,
) -> Result<Versioned<Manifest>, CatalogError> {
    let binding = read_binding(store, name, IndexListing::AfterMiss, request_id).await?;
    match binding {
        Some(Binding { manifest, .. }) if is_request_applied(&manifest, request_id) => {
            find_affected_volume(store, manifest, request_id).await
        }
        Some(Binding { manifest, was_archived, .. }) if manifest.state == VolumeState::Ready => {
            check_access(&manifest)?;
            check_not_archived(store, &manifest, request_id, was_archived).await.map(|()| manifest)
        }
        _ => Err(create_missing_volume_error(name)),
    }
}

/// Returns `manifest`, or the predecessor from which it has inherited `request_id`.
pub(crate) async fn find_affected_volume(
    store: &Store,
    mut manifest: Versioned<Manifest>,
    request_id: RequestId,
) -> Result<Versioned<Manifest>, CatalogError> {
    while is_request_inherited(&manifest, request_id) {
        let name = &manifest.name;
        let id = manifest.predecessor.ok_or_else(|| create_unknown_result_error(name))?;
        manifest = Some(read_manifest(store, id).await?)
            .filter(|predecessor| is_request_applied(predecessor, request_id))
            .ok_or_else(|| create_unknown_result_error(name))?;
    }
    check_access(&manifest).map(|()| manifest)
}

/// Returns the visible snapshot `name`, which may be any text.
pub fn find_snapshot<'a>(manifest: &'a Manifest, name: &str) -> Result<&'a Snapshot, CatalogError> {
    validate_name("snapshot", name)?;
    manifest.iterate_visible_snapshots().find(|snapshot| snapshot.name == name).ok_or_else(|| {
        let message = format!("snapshot {}@{name} does not exist", manifest.name);
        CatalogError::NotFound(message)
    })
}
