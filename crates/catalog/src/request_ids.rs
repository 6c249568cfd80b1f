//! The applied and the refused requests that a manifest records, which make requests idempotent.

use snapdisk_format::manifest::{Manifest, Snapshot};
use snapdisk_model::{CatalogError, RequestId};

/// How many requests per volume name are recognized when they are repeated, and as many refused ones.
const MAX_REQUEST_ID_COUNT: usize = 256;

pub(crate) fn find_created_snapshot(
    manifest: &Manifest,
    request_id: RequestId,
) -> Option<&Snapshot> {
    manifest.snapshots.iter().find(|snapshot| snapshot.request_id == Some(request_id.0))
}

pub fn is_request_applied(manifest: &Manifest, request_id: RequestId) -> bool {
    manifest.request_ids.contains(&request_id.0)
        || manifest.creation_request_id == Some(request_id.0)
        || find_created_snapshot(manifest, request_id).is_some()
}

pub fn record_request(manifest: &mut Manifest, request_id: RequestId) {
    push_request_id(&mut manifest.request_ids, request_id);
}

pub(crate) fn push_request_id(ids: &mut Vec<u64>, request_id: RequestId) {
    if !ids.contains(&request_id.0) {
        ids.push(request_id.0);
        ids.drain(..ids.len().saturating_sub(MAX_REQUEST_ID_COUNT));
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
