//! Edits that a [`LossGuard`] refuses after a failover.

use async_trait::async_trait;
use snapdisk_api::{ApiError, CatalogError, RequestContext};
use snapdisk_catalog::{Edit, EditOutcome, LossGuard, Router, UserEdit, edit_named_volume};
use snapdisk_format::VolumeId;
use snapdisk_format::manifest::Manifest;
use snapdisk_records::Versioned;

use super::VolumeOperations;
use crate::edit_router::EditRouter;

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
            UserEdit::CreateSnapshot { last_loss, .. } | UserEdit::Restore { last_loss, .. },
        ) = &mut edit
        {
            *last_loss = self.guard.check_manifest(&manifest)?;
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
        Ok(guard.with_recipient(self.node.get_latest_engine().get_incarnation().clone()))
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
        Ok(self.creator.run_request(&self.edit_router, context.id, name, attempt).await?)
    }
}
