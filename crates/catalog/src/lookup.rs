//! Resolution of volume and snapshot names.

use snapdisk_format::catalog::NameRecord;
use snapdisk_format::manifest::{Manifest, Snapshot, VolumeState};
use snapdisk_model::{CatalogError, RequestId, validate_name};
use snapdisk_records::{Versioned, read_manifest, read_snapshot_source};
use snapdisk_store::Store;

use crate::errors::{
    create_missing_volume_error, create_unknown_result_error, create_unreadable_manifest_error,
};
use crate::name_repair::{IndexListing, read_or_rebuild_name_record};
use crate::request_ids::{check_not_archived, is_request_applied, is_request_inherited};

/// A name record and the manifest that it leads to, in any state.
pub(crate) struct Binding {
    pub record: Versioned<NameRecord>,
    pub manifest: Versioned<Manifest>,
}

/// Returns `None` if `name` has never been used.
pub(crate) async fn read_binding(
    store: &Store,
    name: &str,
    listing: IndexListing,
) -> Result<Option<Binding>, CatalogError> {
    let Some(record) = read_name_record(store, name, listing).await? else { return Ok(None) };
    let manifest = read_manifest(store, record.volume).await;
    let manifest = manifest.map_err(|error| create_unreadable_manifest_error(name, error))?;
    Ok(Some(Binding { record, manifest }))
}

pub(crate) async fn read_name_record(
    store: &Store,
    name: &str,
    listing: IndexListing,
) -> Result<Option<Versioned<NameRecord>>, CatalogError> {
    validate_name("volume", name)?;
    Ok(read_or_rebuild_name_record(store, name, listing).await?)
}

/// Returns the manifest of the ready volume `name`, in two round trips. `name` may be any text.
pub async fn find_volume(store: &Store, name: &str) -> Result<Versioned<Manifest>, CatalogError> {
    read_binding(store, name, IndexListing::AfterMiss)
        .await?
        .map(|binding| binding.manifest)
        .filter(|manifest| manifest.state == VolumeState::Ready)
        .ok_or_else(|| create_missing_volume_error(name))
}

/// Like [`find_volume`], for a caller that needs only the snapshots. See [`read_snapshot_source`].
pub async fn find_snapshot_source(
    store: &Store,
    name: &str,
) -> Result<Versioned<Manifest>, CatalogError> {
    let record = read_name_record(store, name, IndexListing::AfterMiss).await?;
    let id = record.ok_or_else(|| create_missing_volume_error(name))?.volume;
    let source = read_snapshot_source(store, id).await;
    Some(source.map_err(|error| create_unreadable_manifest_error(name, error))?)
        .filter(|source| source.state == VolumeState::Ready)
        .ok_or_else(|| create_missing_volume_error(name))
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
    match read_binding(store, name, IndexListing::AfterMiss).await?.map(|found| found.manifest) {
        Some(manifest) if is_request_applied(&manifest, request_id) => {
            find_affected_volume(store, manifest, request_id).await
        }
        Some(manifest) if manifest.state == VolumeState::Ready => {
            check_not_archived(store, &manifest, request_id).await.map(|()| manifest)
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
    Ok(manifest)
}

/// Returns the visible snapshot `name`, which may be any text.
pub fn find_snapshot<'a>(manifest: &'a Manifest, name: &str) -> Result<&'a Snapshot, CatalogError> {
    validate_name("snapshot", name)?;
    manifest.iterate_visible_snapshots().find(|snapshot| snapshot.name == name).ok_or_else(|| {
        let message = format!("snapshot {}@{name} does not exist", manifest.name);
        CatalogError::NotFound(message)
    })
}
