//! The administration calls that concern servers and attachments.

use futures::future::join_all;
use futures::{StreamExt, stream};
use serde::{Deserialize, Serialize};
use snapdisk_api::{
    ApiError, ClusterStatus, DetachVolumeRequest, DrainReport, ErrorCode, RequestId, ServerState,
    ServerStatus,
};
use snapdisk_engine::catalog::{detach_unrecoverable_volume, find_volume};
use snapdisk_engine::volume::{DetachKind, Volume, VolumeError};
use snapdisk_format::manifest::Incarnation;
use snapdisk_format::{AttachmentId, BASE_FORMAT_VERSION, BLOCK_SIZE, FORMAT_VERSION, LogId};

use super::placement::{Placement, Targets};
use crate::Server;
use crate::error::OwnerError;
use crate::peer::{ServerRequest, VolumeRequest};
use crate::routing::IfOwnerless;
use crate::server::Phase;

const MAX_CONCURRENT_QUERIES: usize = 64;

#[derive(Serialize, Deserialize)]
pub(crate) struct GetStatus;

#[derive(Serialize, Deserialize)]
pub(crate) struct MemberStatus {
    log: LogId,
    has_lease: bool,
    /// The newest format version that the member supports. A server of version 1 sends none.
    format_version: Option<u16>,
    pub summary: ServerStatus,
}

impl MemberStatus {
    pub(super) fn supports_format(&self, version: u16) -> bool {
        self.format_version.unwrap_or(BASE_FORMAT_VERSION) >= version
    }

    pub(super) fn is_taking_volumes(&self, member: &Incarnation) -> bool {
        self.log == member.log && self.has_lease && self.summary.state == ServerState::Serving
    }
}

impl ServerRequest for GetStatus {
    type Response = MemberStatus;

    async fn execute(self, server: &Server) -> Result<MemberStatus, ApiError> {
        let engine = server.get_latest_engine();
        let volumes = engine.list_volumes();
        let summary = ServerStatus {
            name: server.config.name.clone(),
            nbd_address: server.config.nbd_address.clone(),
            state: if server.is_draining() { ServerState::Draining } else { ServerState::Serving },
            volume_count: volumes.len() as u64,
            connection_count: server.get_connection_count() as u64,
            dirty_bytes: volumes
                .iter()
                .map(|volume| volume.get_status().dirty_block_count * BLOCK_SIZE as u64)
                .sum(),
        };
        let has_lease = engine.get_lease_start().is_some();
        Ok(MemberStatus {
            log: engine.get_incarnation().log,
            has_lease,
            format_version: Some(FORMAT_VERSION),
            summary,
        })
    }
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Drain;

impl ServerRequest for Drain {
    type Response = DrainReport;

    async fn execute(self, server: &Server) -> Result<DrainReport, ApiError> {
        server.refresh_members().await?;
        let targets = server.sample_move_targets(Targets::BATCH_SAMPLE_COUNT).await;
        if targets.get_least_loaded().is_none() {
            return Err(server.create_no_target_error());
        }
        server.advance_phase(Phase::Draining);
        server.get_latest_engine().wait_for_acquisitions().await;
        Ok(DrainReport { moved_volume_count: server.move_all_volumes().await? })
    }
}

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct DetachVolume {
    request_id: RequestId,
    attachment: AttachmentId,
    is_forced: bool,
}

impl VolumeRequest for DetachVolume {
    type Response = ();

    async fn execute(self, _: &Server, volume: &Volume) -> Result<(), OwnerError> {
        let manifest = volume.get_manifest();
        let Some(attachment) = manifest.find_attachment(self.attachment) else { return Ok(()) };
        if !self.is_forced && volume.get_status().is_gateway_connected {
            let message = format!(
                "volume {} is attached by {}; stop that gateway, or use --force and lose its \
                 unsent writes",
                manifest.name, attachment.holder
            );
            return Err(ApiError::new(ErrorCode::InUse, message).into());
        }
        match volume.detach(DetachKind::Requested(self.attachment, self.request_id)).await {
            Err(VolumeError::AttachmentEnded) => Ok(()),
            result => Ok(result?),
        }
    }
}

impl Server {
    pub async fn get_status(&self) -> Result<ClusterStatus, ApiError> {
        let members = self.refresh_members().await?;
        let mut servers: Vec<ServerStatus> = stream::iter(members.to_vec())
            .map(|member| self.get_member_status(member))
            .buffer_unordered(MAX_CONCURRENT_QUERIES)
            .collect()
            .await;
        // A restarted server is listed twice until its previous log has been reclaimed.
        let get_key = |server: &ServerStatus| (server.name.clone(), server.nbd_address.clone());
        servers.sort_by_key(|server| (get_key(server), server.state == ServerState::Unreachable));
        servers.dedup_by(|later, earlier| get_key(later) == get_key(earlier));
        Ok(ClusterStatus {
            format_version: self.store.get_format_version(),
            outdated_servers: self.list_outdated_servers().await?,
            servers,
        })
    }

    /// Moves all volumes off a server, which then takes none until it restarts.
    pub async fn drain_server(&self, name: &str) -> Result<DrainReport, ApiError> {
        self.call_peer(&self.find_member(name).await?, Drain).await
    }

    /// Ends the attachment that `request` names. It succeeds if that one has already ended.
    pub async fn detach_volume(
        &self,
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
        let attempt = || async {
            let manifest = find_volume(&self.store, name).await?;
            if manifest.find_attachment(attachment).is_none() {
                return Ok(());
            }
            let (id, request) =
                (manifest.id, DetachVolume { request_id, attachment, is_forced: force });
            match self.call_owner(id, request, IfOwnerless::Acquire(Placement::Local)).await {
                Err(error) if error.code == ErrorCode::DataLoss => {
                    let detach = detach_unrecoverable_volume(
                        &self.runtime,
                        &self.store,
                        id,
                        request_id,
                        attachment,
                    );
                    detach.await?.then_some(()).ok_or(error)
                }
                result => result.map(drop),
            }
        };
        self.creator.run_request(self, request_id, name, attempt).await
    }

    /// Returns the running incarnation of the server named `name`.
    pub(super) async fn find_member(&self, name: &str) -> Result<Incarnation, ApiError> {
        let members = self.refresh_members().await?;
        let named: Vec<_> = members.iter().filter(|member| member.name == name).collect();
        let answers = join_all(named.iter().map(|member| self.is_reachable(member))).await;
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
        match self.query_peer(&member, GetStatus).await {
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
