//! The server's side of the gateway protocol.

mod attach;
mod authorization;
mod link;
mod source;

use snapdisk_api::{ApiError, ErrorCode, Grant};
use snapdisk_engine::catalog::{find_snapshot, find_volume};
use snapdisk_engine::reader::SnapshotReader;
use snapdisk_engine::records::read_manifest;
use snapdisk_engine::volume::{SessionKind, VolumeError};
use snapdisk_format::LogId;
use snapdisk_format::manifest::Incarnation;
use snapdisk_nbd::ServerHandshake;
use snapdisk_nbd::option::ReplyType;
use snapdisk_protocol::encode_message;
use snapdisk_protocol::gateway::{Call, Export, Refusal, Resolved};
use tokio::sync::OwnedSemaphorePermit;

use crate::Server;
use crate::cluster::{MoveVolume, Placement};
use crate::connection::{ConnectionError, Origin, SocketMonitor};
use crate::error::OwnerError;
use crate::routing::{IfOwnerless, VolumeLocation};
pub(crate) use attach::AttachVolume;
use authorization::get_call_subject;
use source::Source;

/// The number of members that a gateway is told about. It only needs one that is alive.
const REPORTED_SERVER_COUNT: usize = 8;

impl Server {
    /// Answers a gateway's call, and serves its link if it opens one.
    pub(crate) async fn serve_gateway(
        &self,
        mut handshake: ServerHandshake,
        grant: &Grant,
        call: Call,
        monitor: SocketMonitor,
    ) -> Result<(), ConnectionError> {
        let is_peer_closed = handshake.get_connection().is_peer_closed.clone();
        // A gateway sends its call to several servers, and closes the connections of the slow ones.
        let wait_until_abandoned = async {
            while !is_peer_closed() {
                self.runtime.sleep(self.config.connections.heartbeat_interval).await;
            }
        };
        let (response, source) = tokio::select! {
            biased;
            () = wait_until_abandoned => return Ok(()),
            output = self.answer_gateway(grant, call) => output,
        };
        handshake.send_reply(ReplyType::ACK, &response).await?;
        let Some((source, _permit)) = source else { return Ok(()) };
        let origin = Origin::new(monitor);
        link::serve_link(self, source, handshake.into_connection(), origin).await
    }

    async fn answer_gateway(
        &self,
        grant: &Grant,
        call: Call,
    ) -> (Vec<u8>, Option<(Source, OwnedSemaphorePermit)>) {
        let _memory = self.connections.admission.admit_call(get_call_subject(&call).1).await;
        if let Err(error) = self.authorize_call(grant, &call).await {
            return (encode_message(&Err::<(), _>(refuse_request(error))), None);
        }
        let response = match call {
            Call::Resolve { target } => {
                encode_message(&self.resolve_target(&target).await.map_err(refuse_request))
            }
            Call::Attach(request) => encode_message(&self.attach_volume(request).await),
            Call::Locate(export) => {
                encode_message(&self.locate_export(export).await.map_err(refuse_request))
            }
            Call::Relocate { export, unreachable } => {
                let result = self.relocate_export(export, unreachable).await;
                // A refused move, as to a draining server, leaves other servers to try.
                encode_message(&result.map_err(|error| match error.code {
                    ErrorCode::FailedPrecondition => Refusal::Unavailable(error.message),
                    _ => refuse_request(error),
                }))
            }
            Call::Open(export) => {
                let open = async {
                    let permit = self.reserve_connection();
                    let permit = permit.map_err(|error| Refusal::Unavailable(error.message))?;
                    let source = self.open_source(export).await?;
                    Ok::<_, Refusal>((source.get_progress().await?, (source, permit)))
                };
                let result = open.await;
                let response = encode_message(&result.as_ref().map(|(progress, _)| progress));
                return (response, result.ok().map(|(_, source)| source));
            }
        };
        (response, None)
    }

    async fn resolve_target(&self, target: &str) -> Result<Resolved, ApiError> {
        let (name, snapshot_name) = target
            .split_once('@')
            .map_or((target, None), |(name, snapshot)| (name, Some(snapshot)));
        let manifest = find_volume(&self.store, name).await?;
        let snapshot = snapshot_name.map(|name| find_snapshot(&manifest, name)).transpose()?;
        Ok(Resolved {
            volume: manifest.id,
            token: manifest.token,
            snapshot: snapshot.map(|snapshot| snapshot.id),
            servers: self.sample_server_addresses(self.runtime.random_u64()),
        })
    }

    async fn locate_export(&self, export: Export) -> Result<Incarnation, ApiError> {
        if let Export::Volume { volume, .. } = export
            && let VolumeLocation::Remote(owner) =
                self.locate_volume(volume, Placement::LightlyLoaded).await?
        {
            return Ok(owner);
        }
        Ok(self.get_engine().await.get_incarnation().clone())
    }

    /// For a gateway that is cut off from an owner which the cluster can still reach.
    async fn relocate_export(
        &self,
        export: Export,
        unreachable: LogId,
    ) -> Result<Incarnation, ApiError> {
        let owner = self.locate_export(export).await?;
        let Export::Volume { volume, .. } = export else { return Ok(owner) };
        if owner.log != unreachable {
            return Ok(owner);
        }
        let target = self.get_engine().await.get_incarnation().clone();
        let request = MoveVolume { target: Some(target.clone()), request_id: None };
        self.call_owner(volume, request, IfOwnerless::Acquire(Placement::Local)).await?;
        Ok(target)
    }

    async fn open_source(&self, export: Export) -> Result<Source, Refusal> {
        match export {
            Export::Volume { volume, attachment } => {
                let volume = self.get_owned_volume(volume).await.map_err(|error| match error {
                    OwnerError::Retry(_) => Refusal::NotOwner,
                    OwnerError::Failed(error) => refuse_request(error),
                })?;
                let session = volume.open_session(SessionKind::Gateway { attachment }).await;
                Ok(Source::Volume { session: session.map_err(refuse_session)?, attachment })
            }
            Export::Snapshot { volume, snapshot: id } => {
                let manifest = read_manifest(&self.store, volume).await;
                let manifest = manifest.map_err(|error| refuse_request(error.into()))?;
                let snapshot = manifest.iterate_visible_snapshots().find(|found| found.id == id);
                let snapshot = snapshot
                    .ok_or_else(|| Refusal::Rejected("the snapshot has been deleted".to_owned()))?;
                Ok(Source::Snapshot(SnapshotReader::new(
                    self.object_cache.clone(),
                    volume,
                    snapshot,
                )))
            }
        }
    }

    /// Different seeds give different members, which spreads the gateways of a failed server.
    fn sample_server_addresses(&self, seed: u64) -> Vec<String> {
        let members = self.get_members();
        let members = self.select_confirmed_members(&members);
        let start = (seed % members.len().max(1) as u64) as usize;
        let sample = members[start..].iter().chain(&members[..start]).take(REPORTED_SERVER_COUNT);
        sample.map(|member| member.address.clone()).collect()
    }
}

/// A failure of one server's store access must not end an attachment that another can serve.
fn refuse_request(error: ApiError) -> Refusal {
    match error.code {
        ErrorCode::Unavailable | ErrorCode::Internal | ErrorCode::DataLoss => {
            Refusal::Unavailable(error.message)
        }
        _ => Refusal::Rejected(error.message),
    }
}

fn refuse_session(error: VolumeError) -> Refusal {
    match error {
        VolumeError::Released | VolumeError::Fenced => Refusal::NotOwner,
        VolumeError::AttachmentEnded => Refusal::AttachmentEnded,
        VolumeError::TokenMismatch => Refusal::TokenChanged,
        // The gateway repeats the command on a new link, until its stall timeout.
        error => Refusal::Unavailable(error.to_string()),
    }
}
