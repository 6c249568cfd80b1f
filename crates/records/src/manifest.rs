//! The replacement of a manifest by a server that does not own the volume.

use bytes::Bytes;
use snapdisk_format::catalog::get_origin_marker_key;
use snapdisk_format::envelope::Record;
use snapdisk_format::keys::get_manifest_key;
use snapdisk_format::manifest::{MANIFEST_REDUNDANCY_FORMAT_VERSION, Manifest, VolumeState};
use snapdisk_runtime::Runtime;
use snapdisk_store::Store;

use crate::error::ObjectError;
use crate::records::{SwapOutcome, Versioned, replace_record};
use crate::requests::archive_manifest_requests;
use crate::snapshot_copy::update_snapshot_copy;
use crate::version::VersionedRecord;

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
    archive_manifest_requests(store, current, &mut next).await?;
    next.advance_version(runtime);
    // Writes that the store lacks can exist only in an owner, or in a gateway that will resend them.
    let are_writes_kept = match current.attachment {
        Some(_) => next.attachment.is_some(),
        None => current.owner.is_none(),
    };
    next.record_write_loss(current, are_writes_kept);
    next.record_superseded_result(current);
    let outcome =
        replace_record(runtime, store, &get_manifest_key(current.id), current, next).await?;
    let (SwapOutcome::Applied(stored) | SwapOutcome::Superseded(stored)) = &outcome;
    if let Some(key) = current.list_successor_keys().into_iter().next()
        && stored.state == VolumeState::Ready
        && stored.version > current.version
        && store.is_format_active(MANIFEST_REDUNDANCY_FORMAT_VERSION)
    {
        let origin_key = (current.state == VolumeState::Creating)
            .then(|| get_origin_marker_key(stored.id, stored.get_origin_pin()));
        for key in std::iter::once(key).chain(origin_key) {
            let store = store.clone();
            runtime.spawn_detached(async move {
                if let Err(error) = store.create_immutable(&key, Bytes::new()).await {
                    tracing::warn!(%error, "cannot create a marker of a manifest");
                }
            });
        }
    }
    update_snapshot_copy(store, current, stored).await;
    Ok(outcome)
}
