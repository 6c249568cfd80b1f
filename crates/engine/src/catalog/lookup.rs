//! Resolution of volume and snapshot names.

use snapdisk_api::{ApiError, ErrorCode, validate_name};
use snapdisk_format::catalog::NameRecord;
use snapdisk_format::manifest::{Manifest, Snapshot, VolumeState};
use snapdisk_store::Store;

use super::errors::{report_missing_volume, report_unreadable_manifest};
use super::name_repair::{IndexListing, read_or_rebuild_name_record};
use crate::records::{Versioned, read_manifest};

/// A name record and the manifest that it leads to, in any state.
pub(super) struct Binding {
    pub record: Versioned<NameRecord>,
    pub manifest: Versioned<Manifest>,
}

/// Returns `None` if `name` has never been used.
pub(super) async fn read_binding(
    store: &Store,
    name: &str,
    listing: IndexListing,
) -> Result<Option<Binding>, ApiError> {
    let Some(record) = read_name_record(store, name, listing).await? else { return Ok(None) };
    let manifest = read_manifest(store, record.volume).await;
    let manifest = manifest.map_err(|error| report_unreadable_manifest(name, error))?;
    Ok(Some(Binding { record, manifest }))
}

pub(super) async fn read_name_record(
    store: &Store,
    name: &str,
    listing: IndexListing,
) -> Result<Option<Versioned<NameRecord>>, ApiError> {
    validate_name("volume", name)?;
    Ok(read_or_rebuild_name_record(store, name, listing).await?)
}

/// Returns the manifest of the ready volume `name`, in two round trips. `name` may be any text.
pub async fn find_volume(store: &Store, name: &str) -> Result<Versioned<Manifest>, ApiError> {
    read_binding(store, name, IndexListing::AfterMiss)
        .await?
        .map(|binding| binding.manifest)
        .filter(|manifest| manifest.state == VolumeState::Ready)
        .ok_or_else(|| report_missing_volume(name))
}

/// Returns the visible snapshot `name`, which may be any text.
pub fn find_snapshot<'a>(manifest: &'a Manifest, name: &str) -> Result<&'a Snapshot, ApiError> {
    validate_name("snapshot", name)?;
    manifest.iterate_visible_snapshots().find(|snapshot| snapshot.name == name).ok_or_else(|| {
        let message = format!("snapshot {}@{name} does not exist", manifest.name);
        ApiError::new(ErrorCode::NotFound, message)
    })
}
