//! Edits that a [`LossGuard`] refuses after a failover.

use async_trait::async_trait;
use snapdisk_api::{ApiError, CatalogError, LossReading, LossReadingId, RequestContext};
use snapdisk_catalog::{
    Edit, EditOutcome, LOSS_REPLY_DELAY, LossGuard, Router, UserEdit, WriteLossSource,
    convert_loss_id, edit_named_volume, find_volume, has_recent_write_loss,
};
use snapdisk_cluster::Placement;
use snapdisk_format::VolumeId;
use snapdisk_format::manifest::Manifest;
use snapdisk_format::manifest::write_loss::WriteLoss;
use snapdisk_records::Versioned;

use super::VolumeOperations;
use crate::edit_router::EditRouter;
use crate::loss_source::OwnerLossSource;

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
            UserEdit::CreateSnapshot { precondition, .. } | UserEdit::Restore { precondition, .. },
        ) = &mut edit
        {
            *precondition = self.guard.check_manifest(&manifest).await?;
        }
        self.inner.edit_volume(manifest, edit).await
    }
}

impl VolumeOperations {
    /// Returns `None` if the volume is missing or damaged. The caller's next call reports such an
    /// error, or returns its earlier result.
    pub async fn read_write_loss(&self, name: &str) -> Result<Option<LossReading>, ApiError> {
        match Box::pin(self.find_current_loss(name)).await {
            Err(error @ CatalogError::Unavailable(_)) => Err(error.into()),
            result => Ok(result.ok()),
        }
    }

    /// Returns the last loss of `manifest` with its current age, if this server serves that epoch.
    pub fn find_owned_write_loss(&self, manifest: &Manifest) -> Option<WriteLoss> {
        let volume = self.node.get_latest_engine().get_volume(manifest.id)?;
        Some(volume.get_last_write_loss()).filter(|loss| {
            loss.get_id() == manifest.last_write_loss.get_id()
                && volume.get_manifest().epoch == manifest.epoch
        })
    }

    async fn find_current_loss(&self, name: &str) -> Result<LossReading, CatalogError> {
        let manifest = find_volume(&self.node.store, name).await?;
        let earlier_logs = self.node.get_latest_engine().list_earlier_logs();
        if manifest.has_earlier_incarnation_as_owner(&earlier_logs)
            && manifest.may_have_unsaved_writes()
        {
            let running_at = self.node.get_rejoin_time().max(self.node.started_at);
            let min_age = self.node.runtime.now() - running_at;
            let id = LossReadingId::Pending { ended_token: manifest.token.0 };
            return Ok(LossReading { id, min_age });
        }
        let loss = match self.find_owned_write_loss(&manifest) {
            None if has_recent_write_loss(&manifest) => {
                let loss = self.create_loss_source().query_last_loss(&manifest).await?;
                // Another failover has followed the read of `manifest`.
                if loss.get_id() != manifest.last_write_loss.get_id() {
                    return Err(CatalogError::Unavailable(format!(
                        "the owner and the manifest of volume {name} differ in the last write loss"
                    )));
                }
                loss
            }
            loss => loss.unwrap_or(manifest.last_write_loss),
        };
        Ok(LossReading { id: convert_loss_id(loss.get_id()), min_age: loss.get_min_age() })
    }

    /// Acquires a volume that an edit has released soon after a loss. Without an owner, the age of
    /// that loss would not increase, and the loss would refuse requests indefinitely.
    pub(super) async fn resume_loss_aging(&self, manifest: &Manifest) {
        if has_recent_write_loss(manifest)
            && self.volume_router.locate_volume(manifest.id, Placement::Local).await.is_ok()
            && !manifest.last_write_loss.is_older_than(LOSS_REPLY_DELAY)
        {
            self.node.runtime.sleep(LOSS_REPLY_DELAY).await;
        }
    }

    fn create_loss_source(&self) -> OwnerLossSource {
        OwnerLossSource { node: self.node.clone(), volume_router: self.volume_router.clone() }
    }

    pub(super) fn create_loss_guard(
        &self,
        context: &RequestContext,
    ) -> Result<LossGuard, ApiError> {
        let guard = self.creator.create_loss_guard(context)?;
        let guard = guard.with_loss_source(self.create_loss_source());
        let earlier_logs = self.node.get_latest_engine().list_earlier_logs();
        Ok(guard
            .with_recipient(earlier_logs, self.node.get_rejoin_time().max(self.node.started_at)))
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
