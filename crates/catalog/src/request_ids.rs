//! The applied and the refused requests that a manifest records, which make requests idempotent.

use snapdisk_format::catalog::{NameRecord, get_name_key};
use snapdisk_format::manifest::{Manifest, Snapshot};
use snapdisk_format::root::Root;
use snapdisk_model::{CatalogError, RequestId};
use snapdisk_records::{
    ObjectError, RequestArchive, may_be_archived, read_manifest, read_required_record,
};
use snapdisk_store::Store;

use crate::damage::DISCARDED_EPOCH;

tokio::task_local! {
    /// The request of the current task, if it has no idempotency key.
    pub(crate) static KEYLESS_REQUEST: Option<RequestId>;
}

/// Reports whether the outcome of `request_id` was archived before its reply, which that of a request
/// without an idempotency key never is.
pub(crate) async fn is_outcome_archived(
    store: &Store,
    name: &str,
    request_id: RequestId,
) -> Result<bool, ObjectError> {
    Ok(!KEYLESS_REQUEST.try_with(|id| *id == Some(request_id)).unwrap_or(false)
        && RequestArchive { store, scope: name }.find_request(request_id.0).await?.is_some())
}

/// Fails if `request_id` has had an outcome that `manifest` no longer records. `was_archived` is from
/// an earlier read, which finds the requests of a lost manifest or name record.
pub(crate) async fn check_not_archived(
    store: &Store,
    manifest: &Manifest,
    request_id: RequestId,
    was_archived: bool,
) -> Result<(), CatalogError> {
    if is_request_applied(manifest, request_id)
        || manifest.refused_request_ids.contains(&request_id.0)
        || !(was_archived || may_be_archived(manifest, request_id))
    {
        return Ok(());
    }
    check_archive(store, &manifest.name, request_id).await
}

/// Fails if `request_id`, which the last read of the manifest of `name` has not found, is archived.
pub(crate) async fn check_archive(
    store: &Store,
    name: &str,
    request_id: RequestId,
) -> Result<(), CatalogError> {
    let Err(error) = RequestArchive { store, scope: name }.require_unarchived(request_id).await
    else {
        return Ok(());
    };
    let key = get_name_key(name);
    let record = read_required_record::<NameRecord>(store, &key);
    let current = Box::pin(async { read_manifest(store, record.await?.volume).await }).await;
    let current = match current {
        // The record may list the request.
        Err(error) if !error.is_damage() => return Err(error.into()),
        result => result,
    };
    if current.is_ok_and(|current| {
        is_request_applied(&current, request_id)
            || current.refused_request_ids.contains(&request_id.0)
    }) {
        let message = "another attempt of this request has just ended; a retry gets its result";
        return Err(CatalogError::Unavailable(message.to_owned()));
    }
    Err(error)
}

pub(crate) fn find_created_snapshot(
    manifest: &Manifest,
    request_id: RequestId,
) -> Option<&Snapshot> {
    let mut snapshots = manifest.snapshots.iter().chain(&manifest.dropped_snapshots);
    snapshots.find(|snapshot| snapshot.request_id == Some(request_id.0))
}

/// Keeps the description of each snapshot for as long as a repetition of its request is recognized.
pub(crate) fn record_dropped_snapshots(manifest: &mut Manifest, dropped: Vec<Snapshot>) {
    let Manifest { dropped_snapshots, request_ids, .. } = manifest;
    dropped_snapshots
        .extend(dropped.into_iter().map(|old| Snapshot { root: Root::default(), ..old }));
    dropped_snapshots.retain(|old| old.request_id.is_some_and(|id| request_ids.contains(&id)));
}

/// Reports whether `request_id` took effect on an earlier volume of the same name.
pub(crate) fn is_request_inherited(manifest: &Manifest, request_id: RequestId) -> bool {
    let find_index = |id| manifest.request_ids.iter().position(|&other| other == id);
    find_index(request_id.0).is_some_and(|index| match manifest.creation_request_id {
        Some(creation_id) => find_index(creation_id).is_some_and(|creation| index < creation),
        // The deletion of a volume with a damaged manifest is the only request that it records.
        None => manifest.epoch != DISCARDED_EPOCH,
    })
}

pub fn is_request_applied(manifest: &Manifest, request_id: RequestId) -> bool {
    manifest.request_ids.contains(&request_id.0)
        || manifest.creation_request_id == Some(request_id.0)
        || find_created_snapshot(manifest, request_id).is_some()
}

pub fn record_request(manifest: &mut Manifest, request_id: RequestId) {
    push_request_id(&mut manifest.request_ids, request_id);
}

/// The commit moves the oldest of `ids` to the [`RequestArchive`].
pub(crate) fn push_request_id(ids: &mut Vec<u64>, request_id: RequestId) {
    if !ids.contains(&request_id.0) {
        ids.push(request_id.0);
    }
}

/// Fails if the refusal of `request_id` has been recorded.
pub fn check_not_refused(manifest: &Manifest, request_id: RequestId) -> Result<(), CatalogError> {
    check_refused_ids(&manifest.refused_request_ids, &manifest.name, request_id)
}

pub(crate) fn check_refused_ids(
    ids: &[u64],
    name: &str,
    request_id: RequestId,
) -> Result<(), CatalogError> {
    if !ids.contains(&request_id.0) {
        return Ok(());
    }
    let message = format!(
        "an earlier attempt of this request to volume {name} was refused; use a new idempotency key"
    );
    Err(CatalogError::FailedPrecondition(message))
}
