//! Planned moves: warm the target, release the volume, and have the target acquire it.
//!
//! Between the last two steps the volume is ownerless. The old owner holds its connections and
//! callers back until the target has it, so that none of them acquires it first.

use futures::channel::oneshot;
use serde::{Deserialize, Serialize};
use snapdisk_api::{ApiError, ErrorCode, MoveVolumeRequest, MoveVolumeResponse, RequestId};
use snapdisk_engine::catalog::{
    Edit, UserEdit, check_not_refused, edit_owned_volume, find_volume, is_request_applied,
};
use snapdisk_engine::reader::VolumeReader;
use snapdisk_engine::records::read_manifest;
use snapdisk_engine::volume::{ReleaseKind, Volume, VolumeError};
use snapdisk_format::VolumeId;
use snapdisk_format::manifest::Incarnation;

use super::placement::{AcquireVolume, Placement, Targets};
use crate::Server;
use crate::error::OwnerError;
use crate::peer::{ConfirmOwnership, ServerRequest, VolumeRequest};
use crate::routing::{IfOwnerless, VolumeLocation};

/// Returns the name of the new owner.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct MoveVolume {
    /// `None` for a lightly loaded server.
    pub target: Option<Incarnation>,
    /// Recorded by the target or, if any server will do, by the release.
    pub request_id: Option<RequestId>,
}

impl VolumeRequest for MoveVolume {
    type Response = String;

    async fn execute(self, server: &Server, volume: &Volume) -> Result<String, OwnerError> {
        if let Some(request_id) = self.request_id {
            let manifest = volume.get_manifest();
            check_not_refused(&manifest, request_id)?;
            if is_request_applied(&manifest, request_id) {
                ConfirmOwnership.execute(server, volume).await?;
                return Ok(server.config.name.clone());
            }
        }
        let record = self.request_id.map(|id| Edit::User(id, UserEdit::RecordMove));
        let target = match &self.target {
            Some(target) => target,
            None => {
                server.refresh_members().await?;
                let mut targets = server.sample_move_targets(Targets::SINGLE_SAMPLE_COUNT).await;
                let target =
                    targets.assign_volume().ok_or_else(|| server.create_no_target_error())?;
                return Ok(server.transfer_volume(volume, &target, record).await?.name);
            }
        };
        if target.address == server.config.nbd_address {
            if let Some(record) = record {
                edit_owned_volume(&server.runtime, volume, &record).await??;
            }
            return Ok(target.name.clone());
        }
        let owner = server.transfer_volume(volume, target, None).await?;
        if owner.address != target.address {
            return Err(OwnerError::Retry(format!("server {} acquired it first", owner.name)));
        }
        match record {
            Some(_) => server.send_volume_request(&owner, volume.get_id(), self).await,
            None => Ok(owner.name),
        }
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
        let reader = VolumeReader::new(server.object_cache.clone(), self.0, origin);
        // A partly warm cache only costs time.
        let timeout = server.config.cluster.handover_timeout;
        let _ = server.runtime.timeout(timeout, reader.prefetch_working_set(&manifest.root)).await;
        Ok(())
    }
}

impl Server {
    /// Moves a volume. Unflushed writes and the connections to running servers survive.
    pub async fn move_volume(
        &self,
        request_id: RequestId,
        name: &str,
        request: MoveVolumeRequest,
    ) -> Result<MoveVolumeResponse, ApiError> {
        let attempt = || self.attempt_move(request_id, name, request.to.as_deref());
        Ok(MoveVolumeResponse {
            owner: self.creator.run_request(self, request_id, name, attempt).await?,
        })
    }

    async fn attempt_move(
        &self,
        request_id: RequestId,
        name: &str,
        target_name: Option<&str>,
    ) -> Result<String, ApiError> {
        let manifest = find_volume(&self.store, name).await?;
        let target = match target_name {
            _ if is_request_applied(&manifest, request_id) => None,
            Some(server_name) => Some(self.find_member(server_name).await?),
            None if manifest.owner.is_some() => None,
            None => Some(match self.locate_volume(manifest.id, Placement::LightlyLoaded).await? {
                VolumeLocation::Local(_) => self.get_latest_engine().get_incarnation().clone(),
                VolumeLocation::Remote(owner) => owner,
            }),
        };
        let request = MoveVolume { target, request_id: Some(request_id) };
        let routed = self.call_owner(manifest.id, request, IfOwnerless::Acquire(Placement::Local));
        Ok(routed.await?.into_done())
    }

    /// Waits until this server is not moving the volume, and returns whether it had to wait.
    pub(crate) async fn wait_for_move(&self, id: VolumeId) -> bool {
        let is_moving = self.cluster.moving_volumes.lock().contains(&id);
        self.cluster.moving_volumes.wait_until(|volumes| !volumes.contains(&id)).await;
        is_moving
    }

    /// Returns the new owner. The release also commits `edit`. Cancellation does not stop a move that
    /// has begun to release.
    pub(super) async fn transfer_volume(
        &self,
        volume: &Volume,
        target: &Incarnation,
        edit: Option<Edit>,
    ) -> Result<Incarnation, OwnerError> {
        let id = volume.get_id();
        self.call_peer(target, WarmVolume(id)).await?;
        let moving_volumes = &self.cluster.moving_volumes;
        moving_volumes.wait_for(|volumes| volumes.insert(id).then_some(())).await;
        let (sender, receiver) = oneshot::channel();
        let (server, volume, target) = (self.clone(), volume.clone(), target.clone());
        self.runtime.spawn_detached(async move {
            let result = server.release_to_target(&volume, &target, edit).await;
            server.cluster.moving_volumes.update(|volumes| volumes.remove(&id));
            let _ = sender.send(result);
        });
        receiver.await.map_err(OwnerError::create_retry)?
    }

    async fn release_to_target(
        &self,
        volume: &Volume,
        target: &Incarnation,
        edit: Option<Edit>,
    ) -> Result<Incarnation, OwnerError> {
        let runtime = self.runtime.clone();
        let apply =
            move |manifest: &mut _| edit.map(|edit| edit.apply(&runtime, manifest)).transpose();
        volume.release(ReleaseKind::Always, apply).await??;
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
