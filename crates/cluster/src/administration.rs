//! The administration calls that concern servers and attachments.

use std::sync::Arc;

use futures::future::join_all;
use futures::{StreamExt, stream};
use serde::{Deserialize, Serialize};
use snapdisk_api::{
    ApiError, ClusterStatus, DetachVolumeRequest, DrainReport, ErrorCode, LostServerReport,
    MoveVolumeRequest, MoveVolumeResponse, RequestId, ServerState, ServerStatus,
};
use snapdisk_catalog::{
    Creator, Router, detach_unrecoverable_volume, find_request_volume, is_request_applied,
};
use snapdisk_format::AttachmentId;
use snapdisk_format::manifest::Incarnation;
use snapdisk_records::bind_request_targets;
use snapdisk_volume::volume::{DetachKind, Displacement, Volume, VolumeError};

use crate::error::OwnerError;
use crate::failure_detection::FailureDetector;
use crate::membership::Membership;
use crate::node::Node;
use crate::peer_sets::Fencer;
use crate::peers::Peers;
use crate::placement::drain::Drain;
use crate::placement::moves::MoveVolume;
use crate::placement::{Placement, VolumeLocation};
use crate::probes::GetStatus;
use crate::replication::waiting_logs::{declare_lost_server, list_waiting_logs};
use crate::request::VolumeRequest;
use crate::routing::{IfOwnerless, VolumeRouter};
use crate::settings::upgrade::FormatUpgrader;

const MAX_CONCURRENT_QUERIES: usize = 64;

#[derive(Clone, Serialize, Deserialize)]
pub struct DetachVolume {
    request_id: RequestId,
    attachment: AttachmentId,
    is_forced: bool,
}

impl VolumeRequest for DetachVolume {
    const NAME: &str = "DetachVolume";
    type Handler = Arc<Node>;
    type Response = ();

    async fn execute(self, _: &Arc<Node>, volume: &Volume) -> Result<(), OwnerError> {
        // Only `detach` can tell that the attachment has ended: this server may be a replaced owner.
        let displacement = match self.is_forced {
            true => Displacement::Any,
            false => (volume.confirm_gateway_absence(self.attachment, false).await?)
                .map_or(Displacement::None, Displacement::AbsentGateway),
        };
        let kind = DetachKind::Requested(self.attachment, self.request_id, displacement);
        match volume.detach(kind).await {
            Err(VolumeError::AttachmentEnded) => Ok(()),
            Err(VolumeError::InUse) => {
                let manifest = volume.get_manifest();
                let Some(attachment) = manifest.find_attachment(self.attachment) else {
                    return Ok(());
                };
                let message = format!(
                    "volume {} is attached by {}; stop that gateway, or use --force and lose its \
                     unsent writes",
                    manifest.name, attachment.holder
                );
                Err(ApiError::new(ErrorCode::InUse, message).into())
            }
            result => Ok(result?),
        }
    }
}

/// Executes the administration calls of the cluster.
pub struct Administration {
    node: Arc<Node>,
    membership: Arc<Membership>,
    peers: Arc<Peers>,
    failure_detector: Arc<FailureDetector>,
    router: Arc<VolumeRouter>,
    upgrader: Arc<FormatUpgrader>,
    fencer: Arc<Fencer>,
}

impl Administration {
    pub(crate) fn new(
        node: &Arc<Node>,
        membership: &Arc<Membership>,
        peers: &Arc<Peers>,
        failure_detector: &Arc<FailureDetector>,
        router: &Arc<VolumeRouter>,
        upgrader: &Arc<FormatUpgrader>,
        fencer: &Arc<Fencer>,
    ) -> Arc<Self> {
        Arc::new(Self {
            node: node.clone(),
            membership: membership.clone(),
            peers: peers.clone(),
            failure_detector: failure_detector.clone(),
            router: router.clone(),
            upgrader: upgrader.clone(),
            fencer: fencer.clone(),
        })
    }

    pub async fn get_status(&self) -> Result<ClusterStatus, ApiError> {
        let members = self.membership.refresh_members().await?;
        let mut servers: Vec<ServerStatus> = stream::iter(members.to_vec())
            .map(|member| self.get_member_status(member))
            .buffered(MAX_CONCURRENT_QUERIES)
            .collect()
            .await;
        let unreachable_members: Vec<_> = (members.iter().zip(&servers))
            .filter(|(_, server)| server.state == ServerState::Unreachable)
            .map(|(member, _)| member.clone())
            .collect();
        let (mut waiting_logs, unfenced_logs) = futures::try_join!(
            list_waiting_logs(&self.node.store, unreachable_members.clone()),
            self.fencer.list_awaited_logs(unreachable_members, None)
        )?;
        waiting_logs.extend(unfenced_logs.into_iter().map(|(_, log)| log));
        // A restarted server is listed twice until its previous log has been reclaimed.
        let get_key = |server: &ServerStatus| (server.name.clone(), server.nbd_address.clone());
        servers.sort_by_key(|server| (get_key(server), server.state == ServerState::Unreachable));
        servers.dedup_by(|later, earlier| get_key(later) == get_key(earlier));
        Ok(ClusterStatus {
            format_version: self.node.store.get_format_version(),
            outdated_servers: self.upgrader.list_outdated_servers().await?,
            servers,
            waiting_logs,
        })
    }

    /// Lets the logs that wait for the replica disk of server `name` close without it.
    pub async fn declare_server_lost(
        &self,
        request_id: Option<RequestId>,
        name: &str,
    ) -> Result<LostServerReport, ApiError> {
        let members = self.membership.refresh_members().await?;
        declare_lost_server(
            &self.node,
            &self.peers,
            &self.fencer,
            members.to_vec(),
            request_id,
            name,
        )
        .await
    }

    /// Moves all volumes off a server, which then takes none until it restarts. All attempts with
    /// `request_id` act on one incarnation.
    pub async fn drain_server(
        &self,
        request_id: Option<RequestId>,
        name: &str,
    ) -> Result<DrainReport, ApiError> {
        let member = match self.find_drain_target(name).await {
            Err(error) if error.is_retryable() => return Err(error),
            result => result,
        };
        let logs = member.iter().map(|member| member.log).collect();
        let targets = bind_request_targets(&self.node.store, request_id, logs).await?;
        let member = member?;
        if !targets.contains(&member.log) {
            return Err(create_restart_error(name));
        }
        self.failure_detector.call_peer(&member, Drain).await
    }

    /// Like [`Self::find_member`], but fails for a process that has started after this call.
    async fn find_drain_target(&self, name: &str) -> Result<Incarnation, ApiError> {
        let received_at = self.node.runtime.now();
        let member = self.find_member(name).await?;
        let uptime = self.failure_detector.call_peer(&member, GetStatus).await?.uptime;
        if uptime < self.node.runtime.now() - received_at {
            return Err(create_restart_error(name));
        }
        Ok(member)
    }

    /// Moves a volume. Unflushed writes and the connections to running servers survive.
    pub async fn move_volume(
        &self,
        creator: &Creator,
        edit_router: &dyn Router,
        request_id: RequestId,
        name: &str,
        request: MoveVolumeRequest,
    ) -> Result<MoveVolumeResponse, ApiError> {
        let attempt = || self.attempt_move(request_id, name, request.to.as_deref());
        Ok(MoveVolumeResponse {
            owner: creator.run_request(edit_router, request_id, name, attempt).await?,
        })
    }

    async fn attempt_move(
        &self,
        request_id: RequestId,
        name: &str,
        target_name: Option<&str>,
    ) -> Result<String, ApiError> {
        let manifest = find_request_volume(&self.node.store, name, request_id).await?;
        let target = match target_name {
            _ if is_request_applied(&manifest, request_id) => None,
            Some(server_name) => Some(self.find_member(server_name).await?),
            None if manifest.owner.is_some() => None,
            None => Some(
                match self.router.locate_volume(manifest.id, Placement::LightlyLoaded).await? {
                    VolumeLocation::Local(_) => {
                        self.node.get_latest_engine().get_incarnation().clone()
                    }
                    VolumeLocation::Remote(owner) => owner,
                },
            ),
        };
        let request = MoveVolume { target, request_id: Some(request_id) };
        let routed =
            self.router.call_owner(manifest.id, request, IfOwnerless::Acquire(Placement::Local));
        match routed.await {
            // The volume was deleted after this request had moved it.
            Err(error)
                if error.code == ErrorCode::NotFound
                    && is_request_applied(&manifest, request_id) =>
            {
                Ok(target_name.unwrap_or_default().to_owned())
            }
            // The owner has not yet seen the commit of the release that records this request.
            Err(error)
                if error.code == ErrorCode::FailedPrecondition
                    && is_request_applied(&manifest, request_id) =>
            {
                let message = format!("an earlier attempt of this request is moving volume {name}");
                Err(ApiError::new(ErrorCode::Unavailable, message))
            }
            result => Ok(result?.into_done()),
        }
    }

    /// Ends the attachment that `request` names. It succeeds if that one has already ended.
    pub async fn detach_volume(
        &self,
        creator: &Creator,
        edit_router: &dyn Router,
        request_id: RequestId,
        name: &str,
        request: DetachVolumeRequest,
    ) -> Result<(), ApiError> {
        let DetachVolumeRequest { attachment_id, force } = request;
        let attachment: AttachmentId = attachment_id.parse().map_err(|_| {
            let message =
                format!("attachment_id is {attachment_id:?}; expected 16 hexadecimal digits");
            ApiError::new(ErrorCode::InvalidArgument, message)
        })?;
        let request = DetachVolume { request_id, attachment, is_forced: force };
        // A duplicate names an attachment that has ended, so its success needs no record.
        creator
            .run_attempt(edit_router, request_id, name, || self.attempt_detach(name, &request))
            .await
    }

    async fn attempt_detach(&self, name: &str, request: &DetachVolume) -> Result<(), ApiError> {
        let Node { runtime, store, .. } = &*self.node;
        let &DetachVolume { request_id, attachment, is_forced } = request;
        let mut damage = None;
        loop {
            let manifest = find_request_volume(store, name, request_id).await?;
            // The gateway of an expired attachment must not return after this call either.
            if manifest.find_attachment(attachment).is_none()
                && manifest.find_expired_attachment(attachment).is_none()
            {
                return Ok(());
            }
            // Another server may have acquired the volume since, if it could read the object.
            if let Some((_, error)) = damage.take_if(|(epoch, _)| *epoch == manifest.epoch) {
                return Err(error);
            }
            let (id, acquire) = (manifest.id, IfOwnerless::Acquire(Placement::Local));
            match self.router.call_owner(id, request.clone(), acquire).await {
                // Only an owner could tell whether the gateway still waits with its writes.
                Err(mut error) if error.code == ErrorCode::DataLoss && !is_forced => {
                    error.message += "; --force detaches it, and loses the gateway's unsent writes";
                    return Err(error);
                }
                Err(error) if error.code == ErrorCode::DataLoss => {
                    if detach_unrecoverable_volume(runtime, store, id, request_id, attachment)
                        .await?
                    {
                        return Ok(());
                    }
                    damage = Some((manifest.epoch, error));
                }
                result => return result.map(drop),
            }
        }
    }

    /// Returns the running incarnation of the server named `name`.
    async fn find_member(&self, name: &str) -> Result<Incarnation, ApiError> {
        let is_refreshed = self.membership.try_refresh_members().await;
        match self.select_member(&self.membership.get_members(), name).await {
            // A refusal needs a current list.
            Err(_) if !is_refreshed => {
                self.select_member(&self.membership.refresh_members().await?, name).await
            }
            result => result,
        }
    }

    async fn select_member(
        &self,
        members: &[Incarnation],
        name: &str,
    ) -> Result<Incarnation, ApiError> {
        let named: Vec<_> = members.iter().filter(|member| member.name == name).collect();
        let answers = join_all(named.iter().map(|member| self.peers.is_reachable(member))).await;
        let running = named.iter().zip(answers).filter(|(_, is_reachable)| *is_reachable);
        let running: Vec<_> = running.map(|(member, _)| *member).collect();
        let (code, message) = match (&running[..], named.last()) {
            ([member], _) => return Ok((*member).clone()),
            ([first, second, ..], _) => (
                ErrorCode::FailedPrecondition,
                format!(
                    "the servers at {} and {} are both named {name}; restart one with another name",
                    first.address, second.address
                ),
            ),
            ([], Some(member)) => (
                ErrorCode::Unavailable,
                format!("server {name} at {} does not answer", member.address),
            ),
            ([], None) => (ErrorCode::NotFound, format!("server {name:?} does not exist")),
        };
        Err(ApiError::new(code, message))
    }

    async fn get_member_status(&self, member: Incarnation) -> ServerStatus {
        match self.peers.query_peer(&member, GetStatus).await {
            Some(status) if status.log == member.log => status.summary,
            _ => ServerStatus {
                name: member.name,
                nbd_address: member.address,
                state: ServerState::Unreachable,
                ..ServerStatus::default()
            },
        }
    }
}

fn create_restart_error(name: &str) -> ApiError {
    let message = format!(
        "server {name} has started or rejoined since the first attempt of this request, so this \
         attempt changed nothing; a new request drains it"
    );
    ApiError::new(ErrorCode::FailedPrecondition, message)
}
