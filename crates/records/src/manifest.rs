//! The replacement of a manifest by a server that does not own the volume.

use bytes::Bytes;
use futures::future::join;
use snapdisk_format::catalog::get_origin_marker_key;
use snapdisk_format::keys::get_manifest_key;
use snapdisk_format::manifest::write_loss::Committer;
use snapdisk_format::manifest::{Manifest, VolumeState};
use snapdisk_runtime::Runtime;
use snapdisk_store::Store;

use crate::error::ObjectError;
use crate::records::{SwapOutcome, Versioned, begin_replacement};
use crate::requests::archive_manifest_requests;
use crate::rollback::VersionUpdate;
use crate::snapshot_copy::update_snapshot_copy;
use crate::version::VersionedRecord;

/// Replaces `current` with `next`, which gets a new version and commit identifier.
pub async fn swap_manifest(
    runtime: &Runtime,
    store: &Store,
    current: &Versioned<Manifest>,
    next: Manifest,
) -> Result<SwapOutcome<Manifest>, ObjectError> {
    let (outcome, update) = begin_manifest_swap(runtime, store, current, next).await?;
    let (SwapOutcome::Applied(stored) | SwapOutcome::Superseded(stored)) = &outcome;
    Box::pin(join(update.save_version(store), update_snapshot_copy(store, current, stored)))
        .await
        .0?;
    Ok(outcome)
}

/// Like [`swap_manifest`], but leaves the version record and the copy of the snapshots to the caller.
pub async fn begin_manifest_swap(
    runtime: &Runtime,
    store: &Store,
    current: &Versioned<Manifest>,
    next: Manifest,
) -> Result<(SwapOutcome<Manifest>, VersionUpdate), ObjectError> {
    let earlier_lease = current.get_earlier_lease();
    if !earlier_lease.is_zero() && next.ends_attachment(current) {
        runtime.sleep(earlier_lease).await;
    }
    let mut next = Manifest { version: current.version, ..next };
    archive_manifest_requests(store, current, &mut next).await?;
    next.advance_version(runtime);
    next.record_write_loss(current, Committer::NonOwner);
    next.record_superseded_result(current);
    let (outcome, update) =
        begin_replacement(runtime, store, &get_manifest_key(current.id), current, next).await?;
    let (SwapOutcome::Applied(stored) | SwapOutcome::Superseded(stored)) = &outcome;
    if current.state == VolumeState::Creating && stored.state == VolumeState::Ready {
        let (store, key) =
            (store.clone(), get_origin_marker_key(stored.id, stored.get_origin_pin()));
        runtime.spawn_detached(async move {
            if let Err(error) = store.create_immutable(&key, Bytes::new()).await {
                tracing::warn!(%error, "cannot create a marker of a manifest");
            }
        });
    }
    Ok((outcome, update))
}
