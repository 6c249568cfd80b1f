//! The server's side of the gateway protocol.

mod attach;
mod authorization;
mod discovery;
mod flush_predictor;
mod handover;
mod link;
mod refusal;
mod sector_size;
mod snapshot;
mod snapshot_lease;

use std::sync::Arc;
use std::time::Duration;

use snapdisk_api::{Access, ApiError, ErrorCode, Grant, split_snapshot_name};
use snapdisk_catalog::{find_content_source, find_snapshot};
use snapdisk_cluster::{
    IfOwnerless, MoveVolume, Node, OwnerError, Phase, Placement, VolumeLocation,
};
use snapdisk_format::manifest::Incarnation;
use snapdisk_format::{Feature, LogId, VolumeId};
use snapdisk_nbd::ServerHandshake;
use snapdisk_nbd::option::ReplyType;
use snapdisk_protocol::encode_message;
use snapdisk_protocol::gateway::{
    AttachForkRequest, AttachRequest, Attached, Call, Export as ExportId, Forked, Opened,
    OpenedSnapshot, Refusal, Resolved,
};
use snapdisk_records::read_manifest;
use snapdisk_runtime::Task;
use snapdisk_volume::volume::{Reply, SessionKind, Volume};
use tokio::sync::OwnedSemaphorePermit;

use crate::admission::CallAdmission;
use crate::connection::{ConnectionContext, ConnectionError, SocketMonitor};
use crate::export::{Export, ExportSource};
use crate::grant_scope::GrantScope;
use crate::operations::VolumeOperations;
pub(crate) use attach::AttachVolume;
use authorization::{authorize_call, authorize_volume_id, get_call_subject, is_relocation_allowed};
pub(crate) use discovery::sample_server_addresses;
pub(crate) use handover::HandOverAttachment;
use link::{get_progress, serve_link};
use refusal::{convert_api_error, convert_attachment_error, convert_volume_error};
pub(crate) use sector_size::RecordSectorSize;
use snapshot::{
    HeldLink, LinkHolds, delete_hold, open_held_snapshot, open_leased_snapshot, release_hold,
    write_hold,
};

/// A gateway calls other servers meanwhile, and so prefers one with a lease for its snapshot.
const LOCATE_DELAY_WITHOUT_LEASE: Duration = Duration::from_secs(2);
/// Exceeds the time in which a gateway calls both servers of a pair.
const EVICTION_VOTE_INTERVAL: Duration = Duration::from_secs(3);
/// Equals a gateway's `call_timeout`, so no link can be opened with a slower store.
const STORE_PROBE_TIMEOUT: Duration = Duration::from_secs(10);

/// Reports whether this server can read the manifest of `volume`. A store can be too slow for a
/// lease, and still serve a snapshot.
async fn probe_store(node: &Node, volume: VolumeId) -> bool {
    let read = Box::pin(read_manifest(&node.store, volume));
    matches!(node.runtime.timeout(STORE_PROBE_TIMEOUT, read).await, Ok(Ok(_)))
}

/// Describes the link that `call` opens, without an attachment's identifier.
fn describe_link(call: &Call) -> String {
    match call {
        Call::Open(ExportId::Volume { volume, attachment })
        | Call::OpenExpired { volume, attachment } => {
            format!("volume {volume}, attachment {}", attachment.compute_digest())
        }
        Call::OpenIncoming { volume, source, .. } => {
            format!("volume {volume}, incoming from attachment {}", source.compute_digest())
        }
        snapshot_call => format!("{snapshot_call:?}"),
    }
}

/// The resources that a link holds until it closes.
struct LinkGuard {
    _permit: OwnedSemaphorePermit,
    _lease_task: Option<Task<()>>,
    held_link: Option<HeldLink>,
}

pub(crate) struct GatewayService {
    context: Arc<ConnectionContext>,
    node: Arc<Node>,
    admission: Arc<CallAdmission>,
    volumes: Arc<VolumeOperations>,
    link_holds: LinkHolds,
}

impl GatewayService {
    pub fn new(
        context: Arc<ConnectionContext>,
        admission: Arc<CallAdmission>,
        volumes: Arc<VolumeOperations>,
    ) -> Self {
        Self {
            node: context.cluster.node.clone(),
            context,
            admission,
            volumes,
            link_holds: LinkHolds::default(),
        }
    }

    /// Answers a gateway's call, and serves its link if it opens one.
    pub async fn serve_gateway(
        &self,
        mut handshake: ServerHandshake,
        grant: &Grant,
        call: Call,
        monitor: SocketMonitor,
    ) -> Result<(), ConnectionError> {
        let is_peer_closed = handshake.get_connection().is_peer_closed.clone();
        let peer = handshake.get_connection().peer_address.clone();
        // A gateway sends its call to several servers, and closes the connections of the slow ones.
        let wait_until_abandoned = async {
            while !is_peer_closed() {
                self.node.runtime.sleep(self.context.config.heartbeat_interval).await;
            }
        };
        let attachment = match call {
            Call::Open(ExportId::Volume { attachment, .. })
            | Call::OpenExpired { attachment, .. } => Some(attachment),
            _ => None,
        };
        let (response, opened) = tokio::select! {
            biased;
            () = wait_until_abandoned => return Ok(()),
            output = self.answer_gateway(grant, &peer, call) => output,
        };
        handshake.send_reply(ReplyType::ACK, &response).await?;
        let Some((export, _guard)) = opened else { return Ok(()) };
        serve_link(&self.context.cluster, export, attachment, handshake.into_connection(), monitor)
            .await
    }

    async fn answer_gateway(
        &self,
        grant: &Grant,
        peer: &str,
        call: Call,
    ) -> (Vec<u8>, Option<(Export, LinkGuard)>) {
        let _memory = self.admission.admit_call(get_call_subject(&call).1).await;
        if let Err(error) = authorize_call(&self.node, grant, &call).await {
            if error.code == ErrorCode::PermissionDenied {
                tracing::info!(peer, %error, "refused a gateway");
            }
            return (encode_message(&Err::<(), _>(convert_api_error(error))), None);
        }
        if let Call::Open(ExportId::Volume { volume, .. })
        | Call::Attach(AttachRequest { volume, .. }) = call
        {
            self.node.load_meter.record_client_address(volume, peer);
        }
        let response = match call {
            Call::Resolve { target } => {
                let resolve =
                    GrantScope::new(grant, Access::Read).run_request(self.resolve_target(&target));
                encode_message(&resolve.await.map_err(convert_api_error))
            }
            Call::Attach(request) => {
                encode_message(&self.attach_volume(grant, peer, request).await)
            }
            Call::AttachFork(request) => {
                encode_message(&Box::pin(self.attach_fork(grant, peer, request)).await)
            }
            Call::Locate(export) => {
                encode_message(&self.locate_export(export).await.map_err(convert_attachment_error))
            }
            Call::Relocate { export, unreachable } => {
                let relocate = async {
                    let is_allowed = is_relocation_allowed(&self.node, grant, export).await;
                    if !is_allowed.map_err(convert_api_error)?
                        && let ExportId::Volume { volume, attachment } = export
                    {
                        // Only the owner tells a gateway that its attachment has ended.
                        self.open_volume(volume, SessionKind::Gateway { attachment }).await?;
                        return Err(Refusal::Unavailable(format!(
                            "cannot confirm the attachment of volume {volume}"
                        )));
                    }
                    let result = self.relocate_export(export, unreachable).await;
                    result.map_err(convert_attachment_error)
                };
                encode_message(&Box::pin(relocate).await)
            }
            Call::RecordSectorSize { volume, attachment, record } => {
                let route_request = async {
                    let request = RecordSectorSize { attachment, record };
                    let if_ownerless = IfOwnerless::Acquire(Placement::LightlyLoaded);
                    let routed =
                        self.context.cluster.router.call_owner(volume, request, if_ownerless);
                    routed.await.map_err(convert_attachment_error)?.into_done()
                };
                encode_message(&Box::pin(route_request).await)
            }
            Call::Echo { padding, .. } => encode_message(&Ok::<_, Refusal>(padding)),
            Call::StoreHold { hold, holder } => {
                encode_message(&write_hold(&self.node, hold, &holder).await)
            }
            Call::ReleaseHold(hold) => {
                encode_message(&release_hold(&self.node, &self.link_holds, hold).await)
            }
            Call::DiscardHold(hold) => encode_message(&delete_hold(&self.node.store, hold).await),
            Call::TakeOver(request) => {
                let route_request = async {
                    let (volume, router) = (request.volume, &self.context.cluster.router);
                    let if_ownerless = IfOwnerless::Acquire(Placement::LightlyLoaded);
                    let request = HandOverAttachment::new(request, &self.node.runtime);
                    let routed = router.call_owner(volume, request, if_ownerless);
                    routed.await.map_err(convert_attachment_error)?.into_done()
                };
                encode_message(&Box::pin(route_request).await)
            }
            Call::Open(_)
            | Call::OpenExpired { .. }
            | Call::OpenIncoming { .. }
            | Call::OpenSnapshot { .. } => {
                let result = Box::pin(self.open_link(&call)).await;
                if result.is_ok() {
                    let link = describe_link(&call);
                    tracing::info!(link, credential = grant.name, peer, "a gateway connected");
                }
                let response = match &result {
                    Ok((opened, (_, LinkGuard { held_link: Some(link), .. }))) => {
                        encode_message(&Ok::<_, Refusal>(OpenedSnapshot {
                            opened: *opened,
                            hold: link.hold,
                        }))
                    }
                    result => encode_message(&result.as_ref().map(|(opened, _)| opened)),
                };
                return (response, result.ok().map(|(_, link)| link));
            }
        };
        (response, None)
    }

    async fn open_link(&self, call: &Call) -> Result<(Opened, (Export, LinkGuard)), Refusal> {
        let permit = self.context.registry.reserve_connection();
        let _permit = permit.map_err(|error| Refusal::Unavailable(error.message))?;
        let (mut _lease_task, mut held_link) = (None, None);
        let source = match *call {
            Call::Open(ExportId::Volume { volume, attachment }) => {
                self.open_volume(volume, SessionKind::Gateway { attachment }).await?
            }
            Call::OpenExpired { volume, attachment } => {
                let owned = self.get_owned_volume(volume).await?;
                owned.reverse_expiry(attachment).await.map_err(convert_volume_error)?;
                self.open_volume(volume, SessionKind::Gateway { attachment }).await?
            }
            Call::OpenIncoming { volume, source, detached_source } => {
                self.open_volume(volume, SessionKind::Incoming { source, detached_source }).await?
            }
            Call::Open(ExportId::Snapshot { volume, snapshot }) => {
                let (reader, task) = open_leased_snapshot(&self.node, volume, snapshot).await?;
                _lease_task = Some(task);
                ExportSource::Snapshot(reader)
            }
            Call::OpenSnapshot { hold, ref holder, is_confirmed } => {
                let (reader, link) =
                    open_held_snapshot(&self.node, &self.link_holds, hold, holder, is_confirmed)
                        .await?;
                held_link = Some(link);
                ExportSource::Snapshot(reader)
            }
            _ => unreachable!("{call:?} opens no link"),
        };
        let export = Export::create_for_gateway(self.context.exports.clone(), source);
        Ok((get_progress(&export).await?, (export, LinkGuard { _permit, _lease_task, held_link })))
    }

    async fn resolve_target(&self, target: &str) -> Result<Resolved, ApiError> {
        let (name, snapshot_name) = split_snapshot_name(target);
        let manifest = find_content_source(&self.node.store, name, snapshot_name).await?;
        let snapshot = snapshot_name.map(|name| find_snapshot(&manifest, name)).transpose()?;
        Ok(Resolved {
            volume: manifest.id,
            token: manifest.token,
            snapshot: snapshot.map(|snapshot| snapshot.id),
            sector_size: Some(snapshot.map_or(manifest.sector_size, |it| it.sector_size)),
            supports_handover: self.node.store.is_feature_active(Feature::Handover),
            clean_ends: manifest.clean_ends.clone(),
            servers: sample_server_addresses(&self.context.cluster, self.node.runtime.random_u64()),
        })
    }

    /// A gateway also asks the owner, and ends its other calls at the first answer. So a call that
    /// lasts shows that the gateway cannot reach the owner.
    async fn locate_owner(&self, volume: VolumeId) -> Result<VolumeLocation, ApiError> {
        let cluster = &self.context.cluster;
        let vote = async {
            loop {
                self.node.runtime.sleep(EVICTION_VOTE_INTERVAL).await;
                let manifest = Box::pin(read_manifest(&self.node.store, volume)).await;
                if let Some(owner) = manifest.ok().and_then(|manifest| manifest.value.owner) {
                    cluster.evictor.record_gateway_vote(owner.log);
                }
            }
        };
        // In a store outage, the owner of a replicated volume serves it without a lease.
        let confirm_without_lease = async {
            let volume = self.node.get_latest_engine().get_volume(volume)?;
            volume.wait_for_store_outage().await;
            let location = VolumeLocation::Local(volume.clone());
            Box::pin(volume.confirm_reply(Reply::ManifestLookup, location)).await.ok()
        };
        tokio::select! {
            biased;
            // The gateway's `Open` confirms it.
            Some(owner) = cluster.mover.find_move_target(volume) => Ok(VolumeLocation::Remote(owner)),
            result = cluster.router.locate_volume(volume, Placement::LightlyLoaded) => result,
            Some(location) = confirm_without_lease => Ok(location),
            never = vote => never,
        }
    }

    async fn locate_export(&self, export: ExportId) -> Result<Incarnation, ApiError> {
        if let ExportId::Volume { volume, .. } = export
            && let VolumeLocation::Remote(owner) = self.locate_owner(volume).await?
        {
            return Ok(owner);
        }
        if let ExportId::Snapshot { volume, .. } = export
            && !self.node.is_ready()
        {
            let node = &self.node;
            let answer_at = node.runtime.now() + LOCATE_DELAY_WITHOUT_LEASE;
            if node.get_phase() >= Phase::Stopping || !probe_store(node, volume).await {
                let message = format!("server {} cannot read the store, or is stopping", node.name);
                return Err(ApiError::new(ErrorCode::Unavailable, message));
            }
            node.runtime.sleep_until(answer_at).await;
        }
        Ok(self.node.get_engine().await.get_incarnation().clone())
    }

    /// For a gateway that is cut off from an owner which the cluster can still reach.
    async fn relocate_export(
        &self,
        export: ExportId,
        unreachable: LogId,
    ) -> Result<Incarnation, ApiError> {
        let owner = self.locate_export(export).await?;
        let ExportId::Volume { volume, .. } = export else { return Ok(owner) };
        if owner.log != unreachable {
            return Ok(owner);
        }
        let target = self.node.get_engine().await.get_incarnation().clone();
        let request = MoveVolume { target: Some(target.clone()), request_id: None };
        self.context
            .cluster
            .router
            .call_owner(volume, request, IfOwnerless::Acquire(Placement::Local))
            .await?;
        Ok(target)
    }

    async fn open_volume(
        &self,
        volume: VolumeId,
        kind: SessionKind,
    ) -> Result<ExportSource, Refusal> {
        let session = self.get_owned_volume(volume).await?.open_session(kind).await;
        Ok(ExportSource::Volume(session.map_err(convert_volume_error)?))
    }

    async fn get_owned_volume(&self, volume: VolumeId) -> Result<Volume, Refusal> {
        self.context.cluster.router.get_owned_volume(volume).await.map_err(|error| match error {
            OwnerError::Retry(_) => Refusal::NotOwner,
            OwnerError::Failed(error) => convert_attachment_error(error),
        })
    }

    /// Displacing another host or a plain writer is an administrative operation.
    async fn attach_volume(
        &self,
        grant: &Grant,
        peer: &str,
        mut request: AttachRequest,
    ) -> Result<Attached, Refusal> {
        let mut force_denial = None;
        if request.is_forced {
            match authorize_volume_id(&self.node, grant, Access::Write, request.volume).await {
                Err(error) if error.code == ErrorCode::PermissionDenied => {
                    (request.is_forced, force_denial) = (false, Some(error.message));
                }
                result => result.map_err(convert_api_error)?,
            }
        }
        let AttachRequest { volume, attachment, holder, is_forced, .. } = request.clone();
        let (credential, attachment) = (&grant.name, attachment.compute_digest());
        let mut result = self.route_attach_request(request).await;
        match &mut result {
            Ok(_) => {
                tracing::info!(%volume, %attachment, holder, credential, peer, is_forced, "accepted an attach");
            }
            Err(Refusal::Rejected(cause)) => {
                cause.extend(force_denial.map(|denial| format!(", but {denial}")));
                tracing::info!(%volume, holder, credential, peer, cause, "refused an attach");
            }
            Err(_) => {}
        }
        result
    }

    /// Needs the access of a fork, which includes that of an attach.
    async fn attach_fork(
        &self,
        grant: &Grant,
        peer: &str,
        request: AttachForkRequest,
    ) -> Result<Forked, Refusal> {
        let AttachForkRequest { name, source, attachment, holder, .. } = request.clone();
        let (source_name, _) = split_snapshot_name(&source);
        GrantScope::new(grant, Access::Read)
            .grant
            .authorize_volume(Access::Read, source_name)
            .map_err(convert_api_error)?;
        let mut forked =
            self.volumes.attach_fork(grant, request).await.map_err(convert_api_error)?;
        if forked.attached.is_some() {
            let (volume, credential) = (forked.resolved.volume, &grant.name);
            let attachment = attachment.compute_digest();
            tracing::info!(%volume, name, source, %attachment, holder, credential, peer, "attached a new fork");
        }
        let seed = self.node.runtime.random_u64();
        forked.resolved.servers = sample_server_addresses(&self.context.cluster, seed);
        Ok(forked)
    }

    async fn route_attach_request(&self, request: AttachRequest) -> Result<Attached, Refusal> {
        let if_ownerless = IfOwnerless::Acquire(Placement::LightlyLoaded);
        let routed = self
            .context
            .cluster
            .router
            .call_owner(request.volume, AttachVolume(request), if_ownerless)
            .await;
        routed.map_err(convert_api_error)?.into_done()
    }
}
