//! Edits that a [`LossGuard`] refuses after a failover.

use std::sync::Arc;

use async_trait::async_trait;
use serde::{Deserialize, Serialize};
use snapdisk_api::{ApiError, CatalogError, RequestContext};
use snapdisk_catalog::{
    Edit, EditOutcome, LossGuard, Router, UserEdit, WriteLossSource, edit_named_volume,
};
use snapdisk_cluster::{IfOwnerless, OwnerError, Placement, VolumeRequest, VolumeRouter};
use snapdisk_format::VolumeId;
use snapdisk_format::manifest::Manifest;
use snapdisk_format::write_loss::WriteLoss;
use snapdisk_records::Versioned;
use snapdisk_store::Store;
use snapdisk_volume::volume::Volume;

use super::VolumeOperations;
use crate::edit_router::EditRouter;

/// The first format version whose servers know [`GetLastWriteLoss`].
const LOSS_QUERY_FORMAT_VERSION: u16 = 3;

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct GetLastWriteLoss;

impl VolumeRequest for GetLastWriteLoss {
    const NAME: &str = "GetLastWriteLoss";
    type Handler = EditRouter;
    type Response = WriteLoss;

    async fn execute(self, _: &EditRouter, volume: &Volume) -> Result<WriteLoss, OwnerError> {
        Ok(volume.get_last_write_loss())
    }
}

struct OwnerLossSource {
    store: Store,
    volume_router: Arc<VolumeRouter>,
}

#[async_trait]
impl WriteLossSource for OwnerLossSource {
    async fn query_last_loss(
        &self,
        manifest: &Versioned<Manifest>,
    ) -> Result<Option<WriteLoss>, CatalogError> {
        if !self.store.is_format_active(LOSS_QUERY_FORMAT_VERSION) {
            return Ok(None);
        }
        let acquire = IfOwnerless::Acquire(Placement::Local);
        let (id, known) = (manifest.id, Some(manifest.clone()));
        let routed =
            self.volume_router.call_known_owner(id, known, GetLastWriteLoss, acquire).await;
        Ok(Some(routed.map_err(ApiError::into_catalog_error)?.into_done()))
    }
}

/// Checks the manifest that an edit starts from, and makes its commit depend on the result.
struct GuardedRouter<'a> {
    inner: &'a EditRouter,
    guard: LossGuard,
}

#[async_trait]
impl Router for GuardedRouter<'_> {
    async fn edit_volume(
        &self,
        manifest: Versioned<Manifest>,
        mut edit: Edit,
    ) -> Result<EditOutcome, CatalogError> {
        if let Edit::User(
            _,
            UserEdit::CreateSnapshot { last_loss, expected_token, .. }
            | UserEdit::Restore { last_loss, expected_token, .. },
        ) = &mut edit
        {
            *last_loss = self.guard.check_manifest(&manifest).await?;
            *expected_token = self.guard.get_expected_token();
        }
        self.inner.edit_volume(manifest, edit).await
    }
}

impl VolumeOperations {
    pub(super) fn create_loss_guard(
        &self,
        context: &RequestContext,
    ) -> Result<LossGuard, ApiError> {
        let guard =
            self.creator.create_loss_guard(context, self.node.engine_config.lease_duration)?;
        let (store, volume_router) = (self.node.store.clone(), self.volume_router.clone());
        let guard = guard.with_unrecorded_losses(!store.is_format_active(2));
        let guard = guard.with_loss_source(OwnerLossSource { store, volume_router });
        let incarnation = self.node.get_latest_engine().get_incarnation().clone();
        Ok(guard.with_recipient(incarnation, self.node.get_rejoin_time().max(self.started_at)))
    }

    pub(super) async fn apply_guarded_edit(
        &self,
        context: &RequestContext,
        name: &str,
        edit: UserEdit,
    ) -> Result<(VolumeId, EditOutcome), ApiError> {
        let router =
            GuardedRouter { inner: &self.edit_router, guard: self.create_loss_guard(context)? };
        let attempt = || {
            let edit = Edit::User(context.id, edit.clone());
            edit_named_volume(&self.node.runtime, &self.node.store, &router, name, edit)
        };
        let (id, outcome) =
            self.creator.run_request(&self.edit_router, context.id, name, attempt).await?;
        // An owner of an earlier release ignores `expected_token`.
        if let Some(snapshot) = &outcome
            && let Some((token, expected)) = snapshot.token.zip(router.guard.get_expected_token())
            && token != expected
        {
            let message = format!(
                "an outdated server has created snapshot {name}@{} with token {token}, although \
                 expected_token is {expected}; it may lack writes to that export",
                snapshot.name
            );
            return Err(CatalogError::Internal(message).into());
        }
        Ok((id, outcome))
    }
}
