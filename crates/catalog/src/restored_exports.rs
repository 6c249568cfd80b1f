//! The export names of volumes that were restored from another cluster's backup.
//!
//! The absence of a restore's marker permits the names, so the marker is two objects: either is enough.

use futures::future::try_join;
use snapdisk_format::manifest::{CLIENT_MARKER_PREFIX, Manifest, RestoreOrigin};
use snapdisk_format::request::{ResetTargets, get_reset_targets_key};
use snapdisk_model::RequestId;
use snapdisk_records::{ObjectError, SwapOutcome, swap_record};
use snapdisk_store::Store;

use crate::filter_index::create_empty_objects;

/// Must precede the creation of a volume whose [`RestoreOrigin::client_marker`] is `id`.
pub async fn create_client_marker(store: &Store, id: u64) -> Result<(), ObjectError> {
    create_empty_objects(store, &RestoreOrigin::get_client_marker_keys(id)).await
}

/// Returns the value that an export record of the volume needs as its `reset_copy_id`, or `None`
/// if all clients are known. `copy_id` identifies a copy of the bucket that has unknown clients.
pub async fn find_required_reset_id(
    store: &Store,
    copy_id: Option<u64>,
    manifest: &Manifest,
) -> Result<Option<u64>, ObjectError> {
    let Some(id) = manifest.restored_from.and_then(|origin| origin.client_marker) else {
        return Ok(copy_id);
    };
    let [key, copy_key] = RestoreOrigin::get_client_marker_keys(id);
    Ok(match try_join(store.get(&key), store.get(&copy_key)).await? {
        (None, None) => copy_id,
        // A reset that has excluded the clients of only one of the two does not count.
        _ => Some(id ^ copy_id.unwrap_or(0)),
    })
}

/// Records that all clients of the clusters whose backups were restored have been stopped. All
/// attempts with one `request_id` act on the restores of the first, and return its `copy_id`.
pub async fn reset_restored_exports(
    store: &Store,
    request_id: Option<RequestId>,
    copy_id: Option<u64>,
) -> Result<Option<u64>, ObjectError> {
    let markers = store.list_all(CLIENT_MARKER_PREFIX, None).await?;
    let marker_keys = markers.into_iter().map(|marker| marker.key).collect();
    let mut targets = ResetTargets { marker_keys, copy_id };
    if let Some(RequestId(id)) = request_id {
        let (SwapOutcome::Applied(stored) | SwapOutcome::Superseded(stored)) =
            swap_record(store, &get_reset_targets_key(id), None, targets).await?;
        targets = stored.value;
    }
    store.delete(&targets.marker_keys).await?;
    Ok(targets.copy_id)
}
