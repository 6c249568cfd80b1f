//! Planned moves: warm the target, release the volume, and have the target acquire it.
//!
//! Between the last two steps the volume is ownerless. The old owner holds its connections and
//! callers back until the target has it, so that none of them acquires it first.

use futures::channel::oneshot;
use serde::{Deserialize, Serialize};
use snapdisk_api::{ApiError, ErrorCode, MoveVolumeRequest, MoveVolumeResponse};
use snapdisk_engine::catalog::find_volume;
use snapdisk_engine::reader::VolumeReader;
use snapdisk_engine::records::read_manifest;
use snapdisk_engine::volume::{ReleaseKind, Volume, VolumeError};
use snapdisk_format::VolumeId;
use snapdisk_format::manifest::Owner;

use super::placement::{AcquireVolume, Placement, Targets};
use crate::Server;
use crate::error::OwnerError;
use crate::peer::{ServerRequest, VolumeRequest};
use crate::routing::{IfOwnerless, VolumeLocation};

/// Returns the name of the new owner.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct MoveVolume {
    /// `None` for a lightly loaded server.
    pub target: Option<Owner>,
}

impl VolumeRequest for MoveVolume {
    type Response = String;

    async fn execute(self, server: &Server, volume: &Volume) -> Result<String, OwnerError> {
        let target = match self.target {
            Some(target) => target,
            None => {
                server.refresh_members().await?;
                let mut targets = server.sample_move_targets(Targets::SINGLE_SAMPLE_COUNT).await;
                targets.assign_volume().ok_or_else(|| server.create_no_target_error())?
            }
        };
        if target.address != server.config.nbd_address {
            let owner = server.hand_over_volume(volume, &target).await?;
            if owner.address != target.address {
                return Err(OwnerError::Retry(format!("server {} acquired it first", owner.name)));
            }
        }
        Ok(target.name)
    }
}

/// Loads a volume's map and working set into the cache of a move's target.
#[derive(Serialize, Deserialize)]
pub(crate) struct WarmVolume(VolumeId);

impl ServerRequest for WarmVolume {
    type Response = ();

    async fn execute(self, server: &Server) -> Result<(), ApiError> {
        if server.is_draining() {
            let message = format!("server {} is draining", server.config.name);
            return Err(ApiError::new(ErrorCode::FailedPrecondition, message));
        }
        let manifest = read_manifest(&server.store, self.0).await?;
        let origin = manifest.origin.map(|origin| origin.volume);
        let reader = VolumeReader::new(server.storage.clone(), self.0, origin);
        // A partly warm cache only costs time.
        let timeout = server.config.cluster.handover_timeout;
        let _ = server.runtime.timeout(timeout, reader.warm_up(&manifest.root)).await;
        Ok(())
    }
}

impl Server {
    /// Moves a volume. Unflushed writes and the connections to running servers survive.
    pub async fn move_volume(
        &self,
        name: &str,
        request: MoveVolumeRequest,
    ) -> Result<MoveVolumeResponse, ApiError> {
        let manifest = find_volume(&self.store, name).await?;
        let target = match &request.to {
            Some(server_name) => Some(self.find_member(server_name).await?),
            None => None,
        };
        if target.is_none() && manifest.owner.is_none() {
            let owner = match self.locate_volume(manifest.id, Placement::LightlyLoaded).await? {
                VolumeLocation::Local(_) => self.config.name.clone(),
                VolumeLocation::Remote(owner) => owner.name,
            };
            return Ok(MoveVolumeResponse { owner });
        }
        let if_ownerless = IfOwnerless::Acquire(Placement::Local);
        let routed = self.call_owner(manifest.id, MoveVolume { target }, if_ownerless).await?;
        Ok(MoveVolumeResponse { owner: routed.into_done() })
    }

    /// Waits until this server is not moving the volume, and returns whether it had to wait.
    pub(crate) async fn wait_for_move(&self, id: VolumeId) -> bool {
        let is_moving = self.cluster.moving_volumes.lock().contains(&id);
        self.cluster.moving_volumes.wait_until(|volumes| !volumes.contains(&id)).await;
        is_moving
    }

    /// Returns the new owner. Cancellation does not stop a move that has begun to release.
    pub(super) async fn hand_over_volume(
        &self,
        volume: &Volume,
        target: &Owner,
    ) -> Result<Owner, OwnerError> {
        let id = volume.get_id();
        self.call_peer(target, WarmVolume(id)).await?;
        let moving_volumes = &self.cluster.moving_volumes;
        moving_volumes.wait_for(|volumes| volumes.insert(id).then_some(())).await;
        let (sender, receiver) = oneshot::channel();
        let (server, volume, target) = (self.clone(), volume.clone(), target.clone());
        self.runtime.spawn_detached(async move {
            let result = server.release_to_target(&volume, &target).await;
            server.cluster.moving_volumes.update(|volumes| volumes.remove(&id));
            let _ = sender.send(result);
        });
        receiver.await.map_err(OwnerError::create_retry)?
    }

    async fn release_to_target(
        &self,
        volume: &Volume,
        target: &Owner,
    ) -> Result<Owner, OwnerError> {
        release_volume(volume, ReleaseKind::Always).await?;
        let manifest = volume.get_manifest();
        let mut request = AcquireVolume::new(&manifest);
        request.history = self.connections.histories.export_summary(manifest.id, manifest.epoch);
        // After a timeout, the next client or request acquires the volume if the target has not.
        let acquisition = self.send_server_request(target, request);
        let result = self.runtime.timeout(self.config.cluster.handover_timeout, acquisition).await;
        let owner = result.map_err(OwnerError::create_retry)?.map_err(OwnerError::create_retry)?;
        self.runtime.count_event("volume_moved");
        tracing::info!(volume = manifest.name, owner = owner.name, "moved a volume");
        Ok(owner)
    }

    pub(super) fn create_no_target_error(&self) -> ApiError {
        let message = format!("no server other than {} can take volumes", self.config.name);
        ApiError::new(ErrorCode::FailedPrecondition, message)
    }
}

/// Checkpoints the volume and leaves it ownerless.
pub(super) async fn release_volume(volume: &Volume, kind: ReleaseKind) -> Result<(), VolumeError> {
    volume.release(kind, |_| Ok::<(), VolumeError>(())).await?
}
