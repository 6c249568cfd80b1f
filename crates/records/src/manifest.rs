//! The compare-and-swap of a manifest.

use std::time::Duration;

use bytes::Bytes;
use futures::future::join;
use snapdisk_format::catalog::get_origin_marker_key;
use snapdisk_format::keys::get_manifest_key;
use snapdisk_format::manifest::write_loss::Committer;
use snapdisk_format::manifest::{Manifest, VolumeState};
use snapdisk_runtime::Runtime;
use snapdisk_store::Store;

use crate::error::ObjectError;
use crate::records::{SwapOutcome, Versioned, begin_replacement, replace_without_version_read};
use crate::requests::archive_manifest_requests;
use crate::rollback::VersionUpdate;
use crate::snapshot_copy::update_snapshot_copy;

/// The successor of a stored manifest, with verified invariants.
pub struct ManifestCommit<'a> {
    current: &'a Versioned<Manifest>,
    next: Manifest,
}

impl<'a> ManifestCommit<'a> {
    /// Sets the fields of `next` that derive from the change, and checks its invariants. Every
    /// replacement of a readable manifest starts here.
    pub fn prepare(
        current: &'a Versioned<Manifest>,
        next: Manifest,
        commit_id: u64,
        committer: Committer,
    ) -> Result<Self, ObjectError> {
        let mut next = Manifest { version: current.version.wrapping_add(1), commit_id, ..next };
        next.record_write_loss(current, committer);
        next.record_superseded_result(current);
        next.check_transition(current).map_err(|cause| {
            tracing::error!(volume = %current.id, %cause, "refused an invalid change of a manifest");
            ObjectError::InvalidCommit { key: get_manifest_key(current.id), cause }
        })?;
        Ok(Self { current, next })
    }

    pub fn get_manifests(&self) -> (&Versioned<Manifest>, &Manifest) {
        (self.current, &self.next)
    }

    /// Sends the compare-and-swap, and leaves the update of the version record to the caller. A
    /// repetition sends the same bytes.
    pub async fn begin_swap(
        &self,
        runtime: &Runtime,
        store: &Store,
    ) -> Result<(SwapOutcome<Manifest>, VersionUpdate), ObjectError> {
        let key = get_manifest_key(self.current.id);
        // A draft has no version record, and a tombstone needs none.
        if (self.current.state == VolumeState::Creating && self.next.state == VolumeState::Ready
            || self.next.state == VolumeState::Tombstone)
            && let Some(result) =
                replace_without_version_read(store, &key, &self.current.etag, self.next.clone())
                    .await?
        {
            return Ok(result);
        }
        begin_replacement(runtime, store, &key, self.current, self.next.clone()).await
    }
}

/// Replaces `current` with `next`, on a server that does not own the volume.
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
    mut next: Manifest,
) -> Result<(SwapOutcome<Manifest>, VersionUpdate), ObjectError> {
    // No owner tracks the earlier lease that a server of format version 3 may have recorded, so the
    // first commit outlasts that lease and removes it.
    let milliseconds = current.attachment.as_ref().map_or(0, |it| it.earlier_lease_milliseconds);
    if milliseconds > 0 {
        runtime.sleep(Duration::from_millis(milliseconds)).await;
        next.attachment.iter_mut().for_each(|it| it.earlier_lease_milliseconds = 0);
    }
    archive_manifest_requests(store, current, &mut next).await?;
    let commit = ManifestCommit::prepare(current, next, runtime.random_u64(), Committer::NonOwner)?;
    let (outcome, update) = commit.begin_swap(runtime, store).await?;
    let (SwapOutcome::Applied(stored) | SwapOutcome::Superseded(stored)) = &outcome;
    // A volume with child entries has one at its parent, so its marker can wait for a collection.
    if current.state == VolumeState::Creating
        && stored.state == VolumeState::Ready
        && !stored.has_child_entries
    {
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
