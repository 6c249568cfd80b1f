//! The export names of volumes that were restored from another cluster's backup.

use snapdisk_format::manifest::{CLIENT_MARKER_PREFIX, Manifest, RestoreOrigin};
use snapdisk_records::ObjectError;
use snapdisk_store::Store;

/// Returns the restore's marker if a client of the original volume may still use its export names.
pub(crate) async fn find_unreset_restore(
    store: &Store,
    manifest: &Manifest,
) -> Result<Option<u64>, ObjectError> {
    let Some(id) = manifest.restored_from.and_then(|origin| origin.client_marker) else {
        return Ok(None);
    };
    Ok(store.get(&RestoreOrigin::get_client_marker_key(id)).await?.map(|_| id))
}

/// Records that all clients of the clusters whose backups were restored have been stopped.
pub(crate) async fn reset_restored_exports(store: &Store) -> Result<(), ObjectError> {
    let markers = store.list_all(CLIENT_MARKER_PREFIX, None).await?;
    Ok(store.delete(&Vec::from_iter(markers.into_iter().map(|marker| marker.key))).await?)
}
