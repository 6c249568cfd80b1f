//! Application of an [`Edit`]: by the volume's owner or, without one, by a direct compare-and-swap.

use std::time::Duration;

use async_trait::async_trait;
use snapdisk_format::VolumeId;
use snapdisk_format::manifest::Manifest;
use snapdisk_model::CatalogError;
use snapdisk_records::{
    ObjectError, SwapOutcome, Versioned, advance_version_record, read_manifest, swap_manifest,
};
use snapdisk_runtime::{Backoff, Runtime};
use snapdisk_store::Store;

use crate::access_scope::{check_access, is_access_scoped};
use crate::errors::{create_missing_volume_error, create_unreadable_manifest_error};
use crate::lookup::{find_affected_volume, read_request_manifest, read_request_record};
use crate::name_repair::IndexListing;
use crate::request_ids::{check_archive, check_not_archived};
use crate::{Edit, EditOutcome, UserEdit, discard_damaged_manifest};

const INITIAL_BACKOFF: Duration = Duration::from_millis(50);
const MAX_BACKOFF: Duration = Duration::from_millis(800);
const MAX_BATCHABLE_CONFLICT_COUNT: u32 = 3;

/// Reaches a volume wherever it is owned.
#[async_trait]
pub trait Router: Send + Sync {
    /// Applies `edit`. `manifest` must have been read after the request for the edit arrived.
    async fn edit_volume(
        &self,
        manifest: Versioned<Manifest>,
        edit: Edit,
    ) -> Result<EditOutcome, CatalogError>;

    /// Returns once the owner of a volume with a damaged manifest has restored that manifest, or can
    /// no longer reply to clients. A router that delivers deletions to other servers must implement it.
    async fn repair_or_fence_owner(&self, _volume: VolumeId) -> Result<(), CatalogError> {
        Ok(())
    }
}

/// Applies `edit` to the newest volume called `name`, which may be any text. A repeated request
/// succeeds even if that volume is deleted.
pub async fn edit_named_volume(
    runtime: &Runtime,
    store: &Store,
    router: &dyn Router,
    name: &str,
    edit: Edit,
) -> Result<(VolumeId, EditOutcome), CatalogError> {
    edit_expected_volume(runtime, store, router, name, None, edit).await
}

/// Like [`edit_named_volume`], but changes no volume whose identifier differs from `expected_id`.
pub async fn edit_expected_volume(
    runtime: &Runtime,
    store: &Store,
    router: &dyn Router,
    name: &str,
    expected_id: Option<VolumeId>,
    edit: Edit,
) -> Result<(VolumeId, EditOutcome), CatalogError> {
    let require_expected_id = |id| match expected_id {
        Some(expected_id) if expected_id != id => Err(CatalogError::NotFound(format!(
            "volume {name} with the identifier {expected_id} does not exist"
        ))),
        _ => Ok(()),
    };
    let Edit::User(request_id, user_edit) = &edit else {
        return Err(CatalogError::Internal(format!("{edit:?} is not a user's edit")));
    };
    let request_id = *request_id;
    let record = read_request_record(store, name, IndexListing::AfterMiss, request_id)
        .await?
        .ok_or_else(|| create_missing_volume_error(name))?;
    let (manifest, was_archived) = read_request_manifest(store, name, &record, request_id).await?;
    let manifest = match (manifest, user_edit) {
        // Whether it is in use or has snapshots is unknown, so both must be accepted.
        (
            Err(ObjectError::Missing { .. } | ObjectError::Corrupt { .. }),
            UserEdit::Delete { with_snapshots: true, force: true },
        ) if !is_access_scoped() => {
            check_archive(store, name, request_id).await?;
            require_expected_id(record.volume)?;
            router.repair_or_fence_owner(record.volume).await?;
            discard_damaged_manifest(runtime, store, record.volume, name, Some(request_id)).await?
        }
        (result, _) => result.map_err(|error| create_unreadable_manifest_error(name, error))?,
    };
    let archive_result = check_not_archived(store, &manifest, request_id, was_archived).await;
    if let Err(CatalogError::FailedPrecondition(_)) = archive_result {
        // A refusal for lack of access is recorded only in the archive, and its cause persists.
        check_access(&manifest)?;
    }
    archive_result?;
    let manifest = find_affected_volume(store, manifest, request_id).await?;
    require_expected_id(manifest.id)?;
    match edit.complete_earlier_attempt(store, &manifest).await {
        Some(outcome) => {
            advance_version_record(store, &manifest).await.map_err(ObjectError::from)?;
            Ok((manifest.id, outcome))
        }
        None => Ok((manifest.id, router.edit_volume(manifest, edit).await?)),
    }
}

impl Edit {
    pub fn needs_unused_volume(&self) -> bool {
        match self {
            Edit::User(_, UserEdit::Restore { .. } | UserEdit::Delete { force: false, .. }) => true,
            _ => self.find_settings().is_some_and(|(_, it)| it.is_single_writer.is_some()),
        }
    }
}

/// Returns `None` if the volume has an owner, after replacing `manifest` with the one that says so.
/// It also does so if the volume should get an owner: for a batchable `edit` that keeps conflicting,
/// and to determine whether the connections of the last owner have ended.
pub async fn edit_ownerless_volume(
    runtime: &Runtime,
    store: &Store,
    manifest: &mut Versioned<Manifest>,
    edit: &Edit,
    max_snapshot_count: usize,
) -> Result<Option<EditOutcome>, CatalogError> {
    let mut backoff = Backoff::new(INITIAL_BACKOFF, MAX_BACKOFF);
    let mut conflict_count = 0;
    while manifest.owner.is_none() {
        let mut next = manifest.value.clone();
        // An owner may have written and released the volume since `edit` was planned.
        let unix_seconds = runtime.get_unix_time().as_secs();
        let outcome = edit.apply_to_root(runtime, &mut next, max_snapshot_count, unix_seconds)?;
        if next == manifest.value {
            edit.complete_earlier_attempt(store, manifest).await;
            return Ok(Some(outcome));
        }
        if edit.needs_unused_volume() && !manifest.connections.is_empty() {
            break;
        }
        // Only an owner can fence the server that the gateway may still read from.
        if manifest.confirming_log.is_some() && next.ends_attachment(manifest) {
            break;
        }
        if conflict_count >= MAX_BATCHABLE_CONFLICT_COUNT && edit.is_batchable() {
            runtime.mark_coverage("catalog_edit_contended");
            break;
        }
        match swap_manifest(runtime, store, manifest, next).await? {
            SwapOutcome::Applied(_) => return Ok(Some(outcome)),
            SwapOutcome::Superseded(current) => *manifest = current,
        }
        runtime.mark_coverage("catalog_edit_superseded");
        conflict_count += 1;
        if conflict_count > 1 {
            backoff.sleep_with_jitter(runtime).await;
            *manifest = read_manifest(store, manifest.id).await?;
        }
    }
    Ok(None)
}
