//! The admission of a new volume, and the wait of any request for its tenant's quota.

use std::sync::Arc;
use std::time::Duration;

use futures::future::{join, try_join_all};
use snapdisk_format::VolumeId;
use snapdisk_format::manifest::{Manifest, VolumeState};
use snapdisk_model::{CatalogError, RequestId};
use snapdisk_records::{SwapOutcome, Versioned, read_manifest, swap_manifest};
use snapdisk_runtime::{Backoff, Runtime};
use snapdisk_store::Store;

use super::{CreationConfig, Creator, FreeName, INITIAL_POLL_INTERVAL, abandon_creation};
use crate::filter_index::{create_empty_objects, maintain_filter_indexes};
use crate::request_ids::check_refused_ids;
use crate::tenants::{
    PendingChange, QuotaDecision, QuotaRequest, QuotaRouter, check_creation_quota,
    check_tenant_identity,
};
use crate::{Edit, NewVolume};

const MAX_POLL_INTERVAL: Duration = Duration::from_secs(1);

impl Creator {
    #[must_use]
    pub fn with_quota_router(mut self, router: Arc<dyn QuotaRouter>) -> Self {
        self.quota_router = Some(router);
        self
    }

    /// Fails if `request_id` was refused. It gets the error of its quota while that cause persists.
    pub(super) async fn check_earlier_refusal(
        &self,
        request_id: RequestId,
        free_name: &FreeName,
        volume: NewVolume<'_>,
        source_tenant: Option<&str>,
        size_bytes: u64,
    ) -> Result<(), CatalogError> {
        let Err(error) = check_refused_ids(&free_name.refused_request_ids, volume.name, request_id)
        else {
            return Ok(());
        };
        let mut content = Manifest::new(VolumeId(0), volume.name, VolumeState::Creating);
        volume.apply_to_draft(&mut content, source_tenant);
        (content.size_bytes, content.is_temporary) = (size_bytes, volume.is_temporary);
        Box::pin(check_creation_quota(&self.runtime, &self.store, &content)).await.and(Err(error))
    }

    /// Creates the index entries of `content`, and reserves its quota. A failure abandons `draft`.
    /// The name is bound first, so the loser of a race for a name takes no quota from another request.
    pub(super) async fn admit_volume(
        &self,
        draft: &Versioned<Manifest>,
        content: &Manifest,
        tenant_creation_time: Option<u64>,
    ) -> Result<(), CatalogError> {
        let Self { runtime, store, config, .. } = self;
        let reserve = async {
            let Some(request) = QuotaRequest::for_creation(content) else { return Ok(()) };
            let router = self.quota_router.as_deref().ok_or_else(|| {
                CatalogError::Internal("this creator has no router for quota requests".to_owned())
            })?;
            let tenant = request.tenant.clone();
            reserve_quota(runtime, store, config, router, request).await?;
            // The reservation prevents the tenant's deletion for as long as `draft` can become ready.
            match tenant_creation_time {
                Some(expected_time) => check_tenant_identity(store, &tenant, expected_time).await,
                None => Ok(()),
            }
        };
        let keys = content.list_filter_index_keys();
        let (indexing, reservation) = join(create_empty_objects(store, &keys), reserve).await;
        let Err(error) = reservation.and(indexing.map_err(CatalogError::from)) else {
            return Ok(());
        };
        let (SwapOutcome::Applied(current) | SwapOutcome::Superseded(current)) =
            swap_manifest(runtime, store, draft, draft.value.clone().into_tombstone()).await?;
        maintain_filter_indexes(store, &current, &[]).await?;
        Err(error)
    }
}

/// Returns once the tenant's record covers `request`.
///
/// A refusal waits for the outcomes of the changes that were pending at the first attempt, and
/// cancels those that have none after `config.timeout`. So a crashed request uses no quota.
pub async fn reserve_quota(
    runtime: &Runtime,
    store: &Store,
    config: &CreationConfig,
    router: &dyn QuotaRouter,
    request: QuotaRequest,
) -> Result<(), CatalogError> {
    let mut backoff = Backoff::new(INITIAL_POLL_INTERVAL, MAX_POLL_INTERVAL);
    let mut awaited = None;
    loop {
        let QuotaDecision::Exceeded { message, pending_changes, is_record_full } =
            router.request_quota(request.clone()).await?
        else {
            return Ok(());
        };
        let (deadline, awaited_changes) = awaited
            .get_or_insert_with(|| (runtime.now() + config.timeout, pending_changes.clone()));
        awaited_changes.retain(|change| pending_changes.contains(change));
        if awaited_changes.is_empty() && is_record_full {
            return Err(CatalogError::Unavailable(message));
        } else if awaited_changes.is_empty() {
            runtime.mark_coverage("quota_exceeded");
            return Err(CatalogError::LimitExceeded(message));
        }
        if runtime.now() >= *deadline {
            let cancel = |&change| cancel_change(runtime, store, router, change);
            try_join_all(awaited_changes.iter().map(cancel)).await?;
        }
        runtime.sleep(backoff.take_delay()).await;
    }
}

/// Afterwards the manifest shows the final outcome of the change.
async fn cancel_change(
    runtime: &Runtime,
    store: &Store,
    router: &dyn QuotaRouter,
    (volume, request_id): PendingChange,
) -> Result<(), CatalogError> {
    runtime.mark_coverage("quota_pending_change_cancelled");
    let manifest = read_manifest(store, volume).await?;
    match request_id {
        None => {
            let config = CreationConfig { timeout: Duration::ZERO };
            abandon_creation(runtime, store, &config, manifest).await?;
        }
        Some(request_id) if manifest.state == VolumeState::Ready => {
            match router.edit_volume(manifest, Edit::RefuseRequest(request_id)).await {
                Ok(_) | Err(CatalogError::NotFound(_)) => {}
                Err(error) => return Err(error),
            }
        }
        Some(_) => {}
    }
    Ok(())
}
