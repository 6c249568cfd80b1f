//! Application of an [`Edit`]: by the volume's owner or, without one, by a direct compare-and-swap.

use std::time::Duration;

use async_trait::async_trait;
use snapdisk_api::ApiError;
use snapdisk_format::VolumeId;
use snapdisk_format::manifest::Manifest;
use snapdisk_runtime::Runtime;
use snapdisk_store::Store;

use super::errors::{
    report_missing_volume, report_pending_replay, report_unreadable_manifest, report_volume_in_use,
};
use super::lookup::read_name_record;
use super::name_repair::IndexListing;
use super::{Edit, EditOutcome, UserEdit, discard_damaged_manifest};
use crate::error::ObjectError;
use crate::maintenance::CompactionTask;
use crate::records::{SwapOutcome, Versioned, read_manifest, swap_manifest};
use crate::volume::{CommitKind, ReleaseKind, Volume, VolumeError};

const INITIAL_BACKOFF: Duration = Duration::from_millis(25);
const MAX_BACKOFF_EXPONENT: u32 = 5;

/// Reaches a volume wherever it is owned.
#[async_trait]
pub trait Router: Send + Sync {
    /// Applies `edit`. `manifest` must have been read after the request for the edit arrived.
    async fn edit_volume(
        &self,
        manifest: Versioned<Manifest>,
        edit: Edit,
    ) -> Result<EditOutcome, ApiError>;

    /// Runs `task` on the owner. An ownerless volume is acquired for it, and then released.
    /// Returns the rewritten bytes.
    async fn compact_volume(&self, volume: VolumeId, task: CompactionTask)
    -> Result<u64, ApiError>;
}

/// Applies `edit` to the newest volume called `name`, which may be any text. A repeated request
/// succeeds even if that volume is deleted.
pub async fn edit_named_volume(
    runtime: &Runtime,
    store: &Store,
    router: &dyn Router,
    name: &str,
    edit: Edit,
) -> Result<(VolumeId, EditOutcome), ApiError> {
    let id = read_name_record(store, name, IndexListing::AfterMiss)
        .await?
        .ok_or_else(|| report_missing_volume(name))?
        .volume;
    let manifest = match (read_manifest(store, id).await, &edit) {
        // Whether it is in use or has snapshots is unknown, so both must be accepted.
        (
            Err(ObjectError::Missing { .. } | ObjectError::Corrupt { .. }),
            &Edit::User(request_id, UserEdit::Delete { with_snapshots: true, force: true }),
        ) => discard_damaged_manifest(runtime, store, id, name, Some(request_id)).await?,
        (result, _) => result.map_err(|error| report_unreadable_manifest(name, error))?,
    };
    match edit.find_earlier_outcome(&manifest) {
        Some(outcome) => Ok((manifest.id, outcome)),
        None => Ok((manifest.id, router.edit_volume(manifest, edit).await?)),
    }
}

/// Returns `None` if the volume has an owner, after replacing `manifest` with the one that says so.
pub async fn edit_ownerless_volume(
    runtime: &Runtime,
    store: &Store,
    manifest: &mut Versioned<Manifest>,
    edit: &Edit,
    max_snapshot_count: usize,
) -> Result<Option<EditOutcome>, ApiError> {
    let mut conflict_count = 0;
    while manifest.owner.is_none() {
        let mut next = manifest.value.clone();
        let outcome = edit.apply_with_limit(runtime, &mut next, max_snapshot_count)?;
        if next == manifest.value {
            return Ok(Some(outcome));
        }
        match swap_manifest(runtime, store, manifest, next).await? {
            SwapOutcome::Applied(_) => return Ok(Some(outcome)),
            SwapOutcome::Superseded(current) => *manifest = current,
        }
        runtime.mark_coverage("catalog_edit_superseded");
        if conflict_count > 0 {
            let backoff = INITIAL_BACKOFF * 2_u32.pow(conflict_count.min(MAX_BACKOFF_EXPONENT));
            runtime.sleep(runtime.random_duration(backoff)).await;
            *manifest = read_manifest(store, manifest.id).await?;
        }
        conflict_count += 1;
    }
    Ok(None)
}

/// Applies `edit` on the owner. The outer error means that it should be sent to the next owner, or
/// that the volume is damaged.
pub async fn edit_owned_volume(
    runtime: &Runtime,
    volume: &Volume,
    edit: &Edit,
) -> Result<Result<EditOutcome, ApiError>, VolumeError> {
    let bind_edit = |edit: Edit| {
        let (runtime, max_count) = (runtime.clone(), volume.get_max_snapshot_count());
        move |manifest: &mut Manifest| edit.apply_with_limit(&runtime, manifest, max_count)
    };
    let apply = bind_edit(edit.clone());
    // A repeated restore or delete must not release the volume, nor fail because it is in use.
    if let Some(outcome) = edit.find_earlier_outcome(&volume.get_manifest()) {
        return Ok(Ok(outcome));
    }
    let result = match edit {
        Edit::User(_, UserEdit::Restore { .. }) => {
            match (volume.release(ReleaseKind::IfUnused, apply).await, edit.permit_data_loss()) {
                (
                    Err(VolumeError::Object(
                        ObjectError::Missing { .. } | ObjectError::Corrupt { .. },
                    )),
                    Some(edit),
                ) => volume.release(ReleaseKind::DiscardIfUnused, bind_edit(edit)).await,
                (Err(VolumeError::InUse), Some(edit)) if volume.is_stalled_by_damage() => {
                    volume.release(ReleaseKind::DiscardIfUnused, bind_edit(edit)).await
                }
                (result, _) => result,
            }
        }
        Edit::User(_, UserEdit::Delete { force: false, .. }) => {
            volume.release(ReleaseKind::IfUnused, apply).await
        }
        Edit::User(_, UserEdit::Delete { force: true, .. }) => {
            volume.release(ReleaseKind::Discard, apply).await
        }
        Edit::User(_, UserEdit::CreateSnapshot { .. })
        | Edit::CreateForkSource
        | Edit::Checkpoint
        | Edit::RunSchedule { .. } => volume.commit(CommitKind::Checkpoint, apply).await,
        Edit::User(
            _,
            UserEdit::DeleteSnapshot { .. }
            | UserEdit::Resize { .. }
            | UserEdit::SetSchedule(_)
            | UserEdit::RecordMove,
        )
        | Edit::RefuseRequest(_)
        | Edit::RetireSnapshots(_)
        | Edit::DropSnapshots(_)
        | Edit::DropUnknownRoots
        | Edit::ReleaseOrigin => volume.commit(CommitKind::Metadata, apply).await,
    };
    match result {
        Err(VolumeError::InUse) => Ok(Err(report_volume_in_use(&volume.get_manifest().name))),
        Err(VolumeError::ReplayPending) => {
            Ok(Err(report_pending_replay(&volume.get_manifest().name)))
        }
        result => result,
    }
}
