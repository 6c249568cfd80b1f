//! The measurements with which a server compares the ages of a request and a loss of writes.

use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use serde::{Deserialize, Serialize};
use snapdisk_api::{ApiError, CatalogError};
use snapdisk_catalog::WriteLossSource;
use snapdisk_cluster::{IfOwnerless, Node, OwnerError, Placement, VolumeRequest, VolumeRouter};
use snapdisk_format::Epoch;
use snapdisk_format::keys::get_log_state_key;
use snapdisk_format::manifest::Manifest;
use snapdisk_format::manifest::write_loss::WriteLoss;
use snapdisk_records::{ObjectError, Versioned};
use snapdisk_runtime::Instant;
use snapdisk_volume::volume::Volume;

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

#[derive(Clone)]
pub(crate) struct OwnerLossSource {
    pub node: Arc<Node>,
    pub volume_router: Arc<VolumeRouter>,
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
        // Only the shard of the log state has a recent date to compare the response's with.
        let key = get_log_state_key(self.node.get_latest_engine().get_incarnation().log);
        self.node.store.get(&key).await.map_err(ObjectError::from)?;
        Ok(self.node.clock_monitor.sum_long_stops(since))
    }
}
