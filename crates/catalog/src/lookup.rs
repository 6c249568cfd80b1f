//! Resolution of volume and snapshot names.

use snapdisk_format::catalog::NameRecord;
use snapdisk_format::manifest::{Manifest, Snapshot, VolumeState};
use snapdisk_model::{CatalogError, validate_name};
use snapdisk_records::{Versioned, read_manifest};
use snapdisk_store::Store;

use crate::errors::{create_missing_volume_error, create_unreadable_manifest_error};
use crate::name_repair::{IndexListing, read_or_rebuild_name_record};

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

/// Returns the visible snapshot `name`, which may be any text.
pub fn find_snapshot<'a>(manifest: &'a Manifest, name: &str) -> Result<&'a Snapshot, CatalogError> {
    validate_name("snapshot", name)?;
    manifest.iterate_visible_snapshots().find(|snapshot| snapshot.name == name).ok_or_else(|| {
        let message = format!("snapshot {}@{name} does not exist", manifest.name);
        CatalogError::NotFound(message)
    })
}
