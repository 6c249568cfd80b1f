//! Edits that a [`LossGuard`] refuses after a failover.

use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use serde::{Deserialize, Serialize};
use snapdisk_api::{ApiError, CatalogError, LossReading, RequestContext};
use snapdisk_catalog::{
    Edit, EditOutcome, LossGuard, Router, UserEdit, WriteLossSource, edit_named_volume,
    find_volume, get_pending_loss_id, has_recent_write_loss,
};
use snapdisk_cluster::{IfOwnerless, Node, OwnerError, Placement, VolumeRequest, VolumeRouter};
use snapdisk_format::Epoch;
use snapdisk_format::VolumeId;
use snapdisk_format::keys::get_log_state_key;
use snapdisk_format::manifest::Manifest;
use snapdisk_format::write_loss::WriteLoss;
use snapdisk_records::{ObjectError, Versioned};
use snapdisk_runtime::Instant;
use snapdisk_volume::volume::Volume;

use super::VolumeOperations;
use crate::edit_router::EditRouter;

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct GetLastWriteLoss {
    min_epoch: Epoch,
}

impl VolumeRequest for GetLastWriteLoss {
    const NAME: &str = "GetLastWriteLoss";
    type Handler = EditRouter;
    type Response = WriteLoss;

    async fn execute(self, _: &EditRouter, volume: &Volume) -> Result<WriteLoss, OwnerError> {
        // A replaced owner has an earlier loss, for which every guard would refuse the request.
        if volume.get_manifest().epoch < self.min_epoch {
            return Err(OwnerError::create_retry("this server has been replaced as the owner"));
        }
        Ok(volume.get_last_write_loss())
    }
}

struct OwnerLossSource {
    node: Arc<Node>,
    volume_router: Arc<VolumeRouter>,
}

#[async_trait]
impl WriteLossSource for OwnerLossSource {
    async fn query_last_loss(
        &self,
        manifest: &Versioned<Manifest>,
    ) -> Result<WriteLoss, CatalogError> {
        let acquire = IfOwnerless::Acquire(Placement::Local);
        let (id, known) = (manifest.id, Some(manifest.clone()));
        let request = GetLastWriteLoss { min_epoch: manifest.epoch };
        let routed = self.volume_router.call_known_owner(id, known, request, acquire).await;
        Ok(routed.map_err(ApiError::into_catalog_error)?.into_done())
    }

    async fn measure_clock_stops(&self, since: Instant) -> Result<Duration, CatalogError> {
        if self.node.engine_config.is_clock_trusted {
            return Ok(Duration::ZERO);
        }
        // Only the shard of the log state has a recent date to compare the response's with.
        let key = get_log_state_key(self.node.get_latest_engine().get_incarnation().log);
        self.node.store.get(&key).await.map_err(ObjectError::from)?;
        Ok(self.node.clock_monitor.sum_long_stops(since))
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
    /// Returns `None` if the volume has no reading, because it is missing or
    /// damaged. The caller's next call reports such an error, or returns its earlier result.
    pub async fn read_write_loss(&self, name: &str) -> Result<Option<LossReading>, ApiError> {
        match Box::pin(self.find_current_loss(name)).await {
            Err(error @ CatalogError::Unavailable(_)) => Err(error.into()),
            result => Ok(result.ok().flatten()),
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

    async fn find_current_loss(&self, name: &str) -> Result<Option<LossReading>, CatalogError> {
        let manifest = find_volume(&self.node.store, name).await?;
        let earlier_logs = self.node.get_latest_engine().list_earlier_logs();
        if manifest.has_earlier_incarnation_as_owner(&earlier_logs) && !manifest.is_epoch_complete {
            let running_at = self.node.get_rejoin_time().max(self.node.started_at);
            let min_age = self.node.runtime.now() - running_at;
            return Ok(Some(LossReading { id: get_pending_loss_id(&manifest), min_age }));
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
        Ok(Some(LossReading {
            id: loss.get_id().0.0,
            min_age: Duration::from_millis(loss.min_age_milliseconds),
        }))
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
