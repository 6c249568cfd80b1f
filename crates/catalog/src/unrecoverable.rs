//! Changes of a volume that no server can acquire, because its spill or a closed log is damaged.
//!
//! Its manifest keeps naming the dead owner. Like a takeover, each change needs its logs closed.

use snapdisk_format::manifest::Manifest;
use snapdisk_format::{AttachmentId, ExportToken, VolumeId};
use snapdisk_log::rebuild::{read_or_rebuild_closed_state, read_or_rebuild_log_state};
use snapdisk_log::recovery::ClosedLogCache;
use snapdisk_log::replay::{Replay, read_replay};
use snapdisk_model::{CatalogError, RequestId};
use snapdisk_records::{SwapOutcome, read_manifest, swap_manifest};
use snapdisk_runtime::Runtime;
use snapdisk_store::Store;

use crate::{Edit, EditOutcome, UserEdit, check_not_refused, is_request_applied, record_request};

/// Deletes or restores the volume, or records a refusal. Returns `None` if it has a live owner or
/// none, or if `edit` needs the damaged writes.
pub async fn edit_unrecoverable_volume(
    runtime: &Runtime,
    store: &Store,
    id: VolumeId,
    edit: &Edit,
) -> Result<Option<EditOutcome>, CatalogError> {
    if let Edit::RefuseRequest(_) = edit {
        return Ok(record_refusal(runtime, store, id, edit).await?.then_some(None));
    }
    let Some(ref edit @ Edit::User(request_id, ref user_edit)) = edit.permit_data_loss() else {
        return Ok(None);
    };
    let apply = |manifest: Manifest| async move {
        if matches!(user_edit, UserEdit::Restore { .. }) {
            require_unreadable_writes(runtime, store, manifest.clone()).await?;
        }
        let mut next = manifest;
        next.remove_owner();
        if matches!(user_edit, UserEdit::Restore { .. }) {
            end_sessions(runtime, &mut next);
        }
        edit.apply(runtime, &mut next).map(|_| next)
    };
    let manifest = change_manifest(runtime, store, id, request_id, apply).await?;
    Ok(manifest.and_then(|manifest| edit.find_earlier_outcome(&manifest)))
}

/// Fails unless proven damage prevents the replay of `manifest`, whose owner's logs are closed.
async fn require_unreadable_writes(
    runtime: &Runtime,
    store: &Store,
    mut manifest: Manifest,
) -> Result<(), CatalogError> {
    manifest.add_owner_to_replay();
    let closed_logs = ClosedLogCache::new(runtime.clone(), store.clone());
    match read_replay(store, &closed_logs, &mut manifest).await {
        Ok(Replay::Complete(_)) => Err(CatalogError::Unavailable(format!(
            "the writes of volume {} have become readable; repeat the request",
            manifest.name
        ))),
        Ok(Replay::Damaged(error)) | Err(error) => {
            (error.is_damage() && !error.is_unproven_damage()).then_some(()).ok_or(error.into())
        }
    }
}

/// Ends `attachment`, and keeps all writes. Returns `false` if the volume has a live owner or none.
pub async fn detach_unrecoverable_volume(
    runtime: &Runtime,
    store: &Store,
    id: VolumeId,
    request_id: RequestId,
    attachment: AttachmentId,
) -> Result<bool, CatalogError> {
    let detach = |mut manifest: Manifest| async move {
        if manifest.find_attachment(attachment).is_some() {
            runtime.mark_coverage("unrecoverable_volume_detached");
            end_sessions(runtime, &mut manifest);
        }
        Ok(manifest)
    };
    Ok(change_manifest(runtime, store, id, request_id, detach).await?.is_some())
}

/// Makes the longest readable prefix of the volume's writes its content, so that it can be acquired.
pub async fn discard_unreadable_writes(
    runtime: &Runtime,
    store: &Store,
    id: VolumeId,
    request_id: RequestId,
    name: &str,
) -> Result<(), CatalogError> {
    let truncate = |mut manifest: Manifest| async move {
        manifest.add_owner_to_replay();
        for source in &manifest.replay {
            read_or_rebuild_closed_state(runtime, store, source.log).await?;
        }
        let closed_logs = ClosedLogCache::new(runtime.clone(), store.clone());
        let Replay::Damaged(error) = read_replay(store, &closed_logs, &mut manifest).await? else {
            return Err(create_no_recovery_error(name));
        };
        if error.is_unproven_damage() {
            return Err(error.into());
        }
        tracing::warn!(volume = name, %error, "discarding the writes from the first unreadable one");
        runtime.mark_coverage("unreadable_writes_discarded");
        end_sessions(runtime, &mut manifest);
        Ok(manifest)
    };
    let manifest = change_manifest(runtime, store, id, request_id, truncate).await?;
    manifest.map(drop).ok_or_else(|| create_no_recovery_error(name))
}

pub fn create_no_recovery_error(name: &str) -> CatalogError {
    let message = format!(
        "volume {name} can be opened, so it needs no recovery; `snapdisk check` reports other damage"
    );
    CatalogError::FailedPrecondition(message)
}

/// No earlier client may continue, since the volume may lack writes that were acknowledged to it.
pub fn end_sessions(runtime: &Runtime, manifest: &mut Manifest) {
    manifest.attachment = None;
    manifest.revoke_all_tokens(ExportToken(runtime.random_u64()));
}

/// Applies `change` once for `request_id`, and returns a manifest that shows this. Returns `None`
/// if the volume has a live owner or none.
async fn change_manifest<F: Future<Output = Result<Manifest, CatalogError>>>(
    runtime: &Runtime,
    store: &Store,
    id: VolumeId,
    request_id: RequestId,
    change: impl Fn(Manifest) -> F,
) -> Result<Option<Manifest>, CatalogError> {
    let mut manifest = read_manifest(store, id).await?;
    while !is_request_applied(&manifest, request_id) {
        if !await_owner_expiry(runtime, store, &manifest).await? {
            return Ok(None);
        }
        let mut next = change(manifest.value.clone()).await?;
        check_not_refused(&next, request_id)?;
        record_request(&mut next, request_id);
        let (SwapOutcome::Applied(current) | SwapOutcome::Superseded(current)) =
            swap_manifest(runtime, store, &manifest, next).await?;
        manifest = current;
    }
    Ok(Some(manifest.value))
}

/// Returns `false` if the volume has a live owner or none.
async fn record_refusal(
    runtime: &Runtime,
    store: &Store,
    id: VolumeId,
    refusal: &Edit,
) -> Result<bool, CatalogError> {
    let mut manifest = read_manifest(store, id).await?;
    while await_owner_expiry(runtime, store, &manifest).await? {
        let mut next = manifest.value.clone();
        refusal.apply(runtime, &mut next)?;
        match swap_manifest(runtime, store, &manifest, next).await? {
            SwapOutcome::Applied(_) => return Ok(true),
            SwapOutcome::Superseded(current) => manifest = current,
        }
    }
    Ok(false)
}

/// Waits for the rest of the owner's lease. Returns `false` unless it has closed logs.
async fn await_owner_expiry(
    runtime: &Runtime,
    store: &Store,
    manifest: &Manifest,
) -> Result<bool, CatalogError> {
    let Some(owner) = &manifest.owner else { return Ok(false) };
    let replicated_log = manifest.get_owner_log().filter(|&log| log != owner.log);
    let mut lease_expiry = runtime.now();
    for log in std::iter::once(owner.log).chain(replicated_log) {
        let state = read_or_rebuild_log_state(runtime, store, log).await?;
        if !state.is_closed() {
            return Ok(false);
        }
        lease_expiry = lease_expiry.max(runtime.now() + state.get_remaining_lease());
    }
    runtime.sleep_until(lease_expiry).await;
    Ok(true)
}
