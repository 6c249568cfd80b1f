//! Application of a catalog [`Edit`] to an owned volume.

use snapdisk_catalog::{
    Edit, EditOutcome, UserEdit, create_in_use_error, create_pending_replay_error,
};
use snapdisk_format::manifest::Manifest;
use snapdisk_model::CatalogError;
use snapdisk_records::ObjectError;
use snapdisk_runtime::Runtime;

use crate::volume::{ReleaseKind, UpdateKind, Volume, VolumeError};

/// The outer error means that the edit should be sent to the next owner, or that the volume is damaged.
pub type EditResult = Result<Result<EditOutcome, CatalogError>, VolumeError>;

/// Applies `edit` on the owner.
pub async fn edit_owned_volume(runtime: &Runtime, volume: &Volume, edit: &Edit) -> EditResult {
    let bind_edit = |edit: Edit| {
        let (runtime, max_count) = (runtime.clone(), volume.get_max_snapshot_count());
        let freeze_unix_seconds = volume.share_freeze_time();
        move |manifest: &mut Manifest| {
            let root_unix_seconds = *freeze_unix_seconds.lock();
            edit.apply_to_root(&runtime, manifest, max_count, root_unix_seconds)
        }
    };
    let apply = bind_edit(edit.clone());
    // A repeated restore or delete must not release the volume, nor fail because it is in use.
    if let Some(outcome) = edit.find_earlier_outcome(&volume.get_manifest()) {
        return Ok(Ok(outcome));
    }
    if matches!(edit, Edit::Checkpoint | Edit::RunSchedule { .. }) {
        volume.prepare_job_checkpoint().await;
    }
    let result = match edit {
        _ if edit.changes_single_writer(&volume.get_manifest()) => {
            volume.release(ReleaseKind::IfUnused, apply).await
        }
        _ if edit.changes_durability(&volume.get_manifest()) => {
            volume.release(ReleaseKind::Always, apply).await
        }
        Edit::User(_, UserEdit::Restore { .. }) => {
            let try_restore = || async {
                let result = volume.release(ReleaseKind::IfUnused, bind_edit(edit.clone())).await;
                // The sessions of a stalled volume do not count if its checkpoint still fails.
                if matches!(result, Err(VolumeError::InUse))
                    && edit.permit_data_loss().is_some()
                    && volume.is_stalled_by_damage()
                {
                    volume.compact(Default::default()).await?;
                }
                result
            };
            let mut result = try_restore().await;
            // Wrong responses for an intact object are no reason to discard writes.
            if let Err(VolumeError::Object(ObjectError::Corrupt { .. })) = &result
                && edit.permit_data_loss().is_some()
            {
                let _guard = volume.require_damage_proofs();
                result = try_restore().await;
            }
            match (result, edit.permit_data_loss()) {
                (Err(VolumeError::Object(error)), Some(edit))
                    if error.is_damage() && !error.is_unproven_damage() =>
                {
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
        Edit::DropSnapshots(_) if volume.are_snapshots_held() => Ok(Ok(None)),
        _ => volume.update_manifest(choose_update_kind(edit), apply).await,
    };
    convert_refusal(volume, result)
}

pub(crate) fn choose_update_kind(edit: &Edit) -> UpdateKind {
    match edit {
        Edit::User(
            _,
            UserEdit::CreateSnapshot { .. } | UserEdit::Restore { .. } | UserEdit::Delete { .. },
        )
        | Edit::CreateForkSource
        | Edit::Checkpoint
        | Edit::RunSchedule { .. } => UpdateKind::Checkpoint,
        Edit::User(
            _,
            UserEdit::DeleteSnapshot { .. }
            | UserEdit::Resize { .. }
            | UserEdit::SetSchedule(_)
            | UserEdit::SetLabels(_)
            | UserEdit::Configure(_)
            | UserEdit::ConfigureWithLabels(..)
            | UserEdit::RecordMove,
        )
        | Edit::RefuseRequest(_)
        | Edit::RetireSnapshots(_)
        | Edit::DropSnapshots(_)
        | Edit::DropUnknownRoots
        | Edit::SetCompactionBound(_)
        | Edit::ReleaseOrigin => UpdateKind::Metadata,
    }
}

pub(crate) fn convert_refusal(volume: &Volume, result: EditResult) -> EditResult {
    match result {
        Err(VolumeError::InUse) => Ok(Err(create_in_use_error(&volume.get_manifest().name))),
        Err(VolumeError::ReplayPending) => {
            Ok(Err(create_pending_replay_error(&volume.get_manifest().name)))
        }
        result => result,
    }
}
