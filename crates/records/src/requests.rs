//! Permanent records of administration requests.
//!
//! A record lists its recent requests, and each of them is archived before it leaves that list. So
//! a request that is neither in a record nor, after the read of that record, in the archive has had
//! no outcome as of that record, and a compare-and-swap of the record can give it one.
//!
//! A manifest or a name record can be lost, so a volume's requests are also archived before their replies.

use futures::future::{try_join_all, try_join3};
use snapdisk_format::LogId;
use snapdisk_format::cluster::MAX_REQUEST_ID_COUNT;
use snapdisk_format::envelope::Record;
use snapdisk_format::manifest::Manifest;
use snapdisk_format::request::{
    ArchivedRequest, RequestTargets, get_archived_request_key, get_request_targets_key,
};
use snapdisk_model::{CatalogError, RequestId};
use snapdisk_store::Store;

use crate::error::ObjectError;
use crate::records::{SwapOutcome, read_record, swap_record};

/// The archived requests of one volume name, or of the cluster's settings.
#[derive(Clone, Copy)]
pub struct RequestArchive<'a> {
    pub store: &'a Store,
    pub scope: &'a str,
}

impl RequestArchive<'_> {
    /// Fails if `id` is archived. `recent_ids` are the lists of the record that it would change.
    pub async fn check_request(
        self,
        recent_ids: &[&[u64]],
        RequestId(id): RequestId,
    ) -> Result<(), CatalogError> {
        match needs_lookup(recent_ids, id) {
            true => self.require_unarchived(RequestId(id)).await,
            false => Ok(()),
        }
    }

    /// Fails, with the outcome of the request, if `id` is archived.
    pub async fn require_unarchived(self, RequestId(id): RequestId) -> Result<(), CatalogError> {
        match self.find_request(id).await? {
            None => Ok(()),
            Some(archived) if archived.outcome_id == id => Err(CatalogError::Internal(format!(
                "an earlier attempt of this request took effect, and its result was discarded after \
                 {MAX_REQUEST_ID_COUNT} later requests or with a lost record; this attempt \
                 changed nothing"
            ))),
            Some(_) => Err(CatalogError::FailedPrecondition(
                "an earlier attempt of this request was refused; use a new idempotency key".into(),
            )),
        }
    }

    /// Fails if one of `next_ids` is archived and not among `recent_ids`.
    pub async fn check_new_requests(
        self,
        recent_ids: &[&[u64]],
        next_ids: &[u64],
    ) -> Result<(), ObjectError> {
        let check_id = |id| async move {
            let key = get_archived_request_key(self.scope, id);
            let archived = self.find_request(id).await?;
            archived.map_or(Ok(()), |_| Err(ObjectError::RepeatedRequest { key }))
        };
        let mut new_ids = next_ids.to_vec();
        new_ids.retain(|&id| needs_lookup(recent_ids, id));
        try_join_all(new_ids.into_iter().map(check_id)).await.map(drop)
    }

    /// `outcome_id` must have been committed. See [`ArchivedRequest`].
    pub async fn archive_request(self, outcome_id: u64) -> Result<(), ObjectError> {
        let key = get_archived_request_key(self.scope, outcome_id);
        Ok(self.store.create_immutable(&key, ArchivedRequest { outcome_id }.encode(&key)).await?)
    }

    /// Moves the oldest of `next_ids` to the archive. `next_ids` must extend `stored_ids`, and only
    /// those are moved, since the others may never be committed.
    pub async fn trim_requests(
        self,
        stored_ids: &[u64],
        next_ids: &mut Vec<u64>,
        get_outcome_id: impl Fn(u64) -> u64,
    ) -> Result<(), ObjectError> {
        let count = next_ids.len().saturating_sub(MAX_REQUEST_ID_COUNT).min(stored_ids.len());
        let outcome_ids: Vec<_> = next_ids.drain(..count).map(get_outcome_id).collect();
        try_join_all(outcome_ids.into_iter().map(|id| self.archive_request(id))).await?;
        Ok(())
    }

    pub async fn find_request(self, id: u64) -> Result<Option<ArchivedRequest>, ObjectError> {
        let key = get_archived_request_key(self.scope, id);
        Ok(Box::pin(read_record(self.store, &key)).await?.map(|record| record.value))
    }
}

/// A list that has been trimmed stays full.
fn needs_lookup(recent_ids: &[&[u64]], id: u64) -> bool {
    recent_ids.iter().any(|ids| ids.len() >= MAX_REQUEST_ID_COUNT)
        && !recent_ids.iter().any(|ids| ids.contains(&id))
}

/// Reports whether `id` may have left the lists of `manifest` for the archive.
pub fn may_be_archived(manifest: &Manifest, RequestId(id): RequestId) -> bool {
    needs_lookup(&[&manifest.request_ids, &manifest.refused_request_ids], id)
}

/// Must precede the compare-and-swap of `current` with `next`.
pub async fn archive_manifest_requests(
    store: &Store,
    current: &Manifest,
    next: &mut Manifest,
) -> Result<(), ObjectError> {
    let recent_ids = [&current.request_ids[..], &current.refused_request_ids];
    let next_ids = [&next.request_ids[..], &next.refused_request_ids];
    if next_ids == recent_ids {
        return Ok(());
    }
    let (archive, next_ids) = (RequestArchive { store, scope: &current.name }, next_ids.concat());
    Box::pin(try_join3(
        archive.check_new_requests(&recent_ids, &next_ids),
        archive.trim_requests(recent_ids[0], &mut next.request_ids, |id| id),
        archive.trim_requests(recent_ids[1], &mut next.refused_request_ids, |id| !id),
    ))
    .await
    .map(drop)
}

/// Returns the logs on which the request may act: the `logs` of the first attempt that called this.
/// A request without an identifier cannot be repeated.
pub async fn bind_request_targets(
    store: &Store,
    request_id: Option<RequestId>,
    logs: Vec<LogId>,
) -> Result<Vec<LogId>, ObjectError> {
    let Some(RequestId(id)) = request_id else { return Ok(logs) };
    let (SwapOutcome::Applied(targets) | SwapOutcome::Superseded(targets)) =
        swap_record(store, &get_request_targets_key(id), None, RequestTargets { logs }).await?;
    Ok(targets.value.logs)
}
