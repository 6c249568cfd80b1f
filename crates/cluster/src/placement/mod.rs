//! Chooses the owner of a volume, and has it acquire the volume.

pub(crate) mod balancing;
pub(crate) mod drain;
pub(crate) mod load_sampling;
pub(crate) mod log_relocation;
pub(crate) mod moves;
mod planning;
pub(crate) mod recovery;
mod scoring;
pub(crate) mod store_path;
mod successors;
pub(crate) mod warm_up;

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use snapdisk_api::{ApiError, ErrorCode};
use snapdisk_format::log::LogState;
use snapdisk_format::manifest::{Durability, Incarnation, Manifest};
use snapdisk_format::{Epoch, LogId, VolumeId};
use snapdisk_log::takeover::CloseError;
use snapdisk_records::{ObjectError, Versioned, read_manifest};
use snapdisk_store::ETag;
use snapdisk_volume::AcquireError;
use snapdisk_volume::volume::{GatewayWriteAge, Volume};

use crate::connections::HistorySummary;
use crate::error::OwnerError;
use crate::failure_detection::{ClosedLog, FailureDetector};
use crate::load::VolumeLoad;
use crate::membership::Membership;
use crate::node::{Node, Phase};
use crate::peer_sets::Fencer;
use crate::peers::Peers;
use crate::placement::load_sampling::{LoadSampler, Targets};
use crate::placement::scoring::Target;
use crate::placement::successors::find_successors;
use crate::probes::GetStatus;
use crate::replication::unknown_sets::require_fenced_owner;
use crate::request::ServerRequest;

/// A manifest with more snapshots may not fit into a call, so its recipient reads it itself.
const MAX_SENT_SNAPSHOT_COUNT: usize = 1000;

pub enum VolumeLocation {
    Local(Volume),
    Remote(Incarnation),
}

/// The server that acquires a volume that has no live owner.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Placement {
    /// This server, unless it is draining, or only others support the volume's class.
    Local,
    LightlyLoaded,
}

/// Returns the volume's owner, which is another server if that one was faster.
#[derive(Serialize, Deserialize)]
pub struct AcquireVolume {
    id: VolumeId,
    /// With its ETag. It saves the recipient a read.
    #[serde(rename = "versioned_manifest")]
    manifest: Option<(Manifest, String)>,
    /// The log of the manifest's owner, in a takeover. It saves the recipient a read too.
    closed_log: Option<(LogId, LogState)>,
    /// The writes of the previous owner's connections, in a planned move.
    pub history: Option<HistorySummary>,
    /// The recipient's initial measurements of the volume.
    #[serde(default)]
    load: VolumeLoad,
    /// In a planned move. A server of format version 4 ignores it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    gateway_write_age: Option<GatewayWriteAge>,
}

impl AcquireVolume {
    pub fn new(manifest: &Versioned<Manifest>) -> Self {
        let is_small = manifest.snapshots.len() <= MAX_SENT_SNAPSHOT_COUNT;
        let sent_manifest = is_small.then(|| (manifest.value.clone(), manifest.etag.0.clone()));
        let previous_owner = manifest.owner.as_ref().map(|owner| owner.name.clone());
        let load = VolumeLoad { previous_owner, ..VolumeLoad::default() };
        Self {
            id: manifest.id,
            manifest: sent_manifest,
            closed_log: None,
            history: None,
            load,
            gateway_write_age: None,
        }
    }

    pub(crate) fn with_closed_log(self, log: Option<&ClosedLog>) -> Self {
        let describe =
            |log: &ClosedLog| (log.id, LogState { volumes: Vec::new(), ..log.state.clone() });
        Self { closed_log: log.map(describe), ..self }
    }
}

impl ServerRequest for AcquireVolume {
    const NAME: &str = "AcquireVolume";
    type Handler = Arc<Placer>;
    type Response = Incarnation;

    async fn execute(self, placer: &Arc<Placer>) -> Result<Incarnation, ApiError> {
        // The caller chose this server before it began to drain.
        if placer.node.is_draining() {
            let message = format!("server {} is draining", placer.node.name);
            return Err(ApiError::new(ErrorCode::Unavailable, message));
        }
        let received_at = placer.node.runtime.now();
        if let Some(summary) = self.history {
            placer.node.connections.import_history(self.id, summary);
        }
        let engine = placer.node.get_latest_engine();
        if let Some((log, state)) = self.closed_log.filter(|_| engine.get_volume(self.id).is_none())
        {
            placer.fencer.start_fence(log, &state);
            engine.prefetch_closed_log(log, state);
        }
        if engine.get_volume(self.id).is_none() {
            placer.node.load_meter.set_volume_load(self.id, Some(self.load));
        }
        let manifest = self.manifest.map(|(value, etag)| Versioned { value, etag: ETag(etag) });
        Ok(match placer.acquire_locally(self.id, manifest).await? {
            VolumeLocation::Local(volume) => {
                if let Some(age) = self.gateway_write_age {
                    volume.import_gateway_write_age(age, received_at);
                }
                placer.node.get_latest_engine().get_incarnation().clone()
            }
            VolumeLocation::Remote(owner) => owner,
        })
    }
}

/// Assigns owners to the volumes that have no live one.
pub struct Placer {
    node: Arc<Node>,
    membership: Arc<Membership>,
    peers: Arc<Peers>,
    failure_detector: Arc<FailureDetector>,
    sampler: Arc<LoadSampler>,
    fencer: Arc<Fencer>,
}

impl Placer {
    pub(crate) fn new(
        node: &Arc<Node>,
        membership: &Arc<Membership>,
        peers: &Arc<Peers>,
        failure_detector: &Arc<FailureDetector>,
        sampler: &Arc<LoadSampler>,
        fencer: &Arc<Fencer>,
    ) -> Arc<Self> {
        Arc::new(Self {
            node: node.clone(),
            membership: membership.clone(),
            peers: peers.clone(),
            failure_detector: failure_detector.clone(),
            sampler: sampler.clone(),
            fencer: fencer.clone(),
        })
    }

    /// Has a server acquire a volume that is ownerless, or whose owner's log is `closed_log`.
    pub(crate) async fn place_volume(
        &self,
        manifest: Versioned<Manifest>,
        closed_log: Option<&ClosedLog>,
        placement: Placement,
    ) -> Result<VolumeLocation, OwnerError> {
        let class = manifest.settings.durability;
        let prefers_local = placement == Placement::Local && !self.node.is_draining();
        if !prefers_local || !self.node.supports_class(class) {
            let accept_target = |target: &Target| {
                (!prefers_local || target.supports_class(class)).then(|| target.server.clone())
            };
            let target = match closed_log {
                Some(log) => find_successors(&self.node, &self.membership, &self.sampler, log)
                    .await
                    .assign_volume(&manifest)
                    .and_then(accept_target),
                None => {
                    let load = self.node.load_meter.get_volume_measurement(manifest.id).load;
                    self.select_target(class, &load, accept_target).await
                }
            };
            if target.is_none() && self.is_drained_after_outage() {
                let message =
                    format!("server {} is draining, and the store has failed", self.node.name);
                return Err(OwnerError::Retry(message));
            }
            if let Some(target) = target.filter(|target| !self.node.is_self(target)) {
                let mut request = AcquireVolume::new(&manifest).with_closed_log(closed_log);
                request.history = self.find_imported_history(&manifest);
                return match self.failure_detector.call_peer(&target, request).await {
                    Ok(owner) if !self.node.is_self(&owner) => Ok(VolumeLocation::Remote(owner)),
                    Ok(_) => self.acquire_locally(manifest.id, None).await,
                    Err(error) if error.is_retryable() => Err(OwnerError::create_retry(error)),
                    Err(error) => Err(error.into()),
                };
            }
        }
        if let Some(log) = closed_log {
            self.fencer.start_fence(log.id, &log.state);
            self.node.get_latest_engine().prefetch_closed_log(log.id, log.state.clone());
        }
        self.acquire_locally(manifest.id, Some(manifest)).await
    }

    async fn select_target(
        &self,
        class: Durability,
        load: &VolumeLoad,
        accept_target: impl FnOnce(&Target) -> Option<Incarnation>,
    ) -> Option<Incarnation> {
        let preferred = self.sampler.select_preferred_members([load], 1);
        (self.sampler)
            .sample_targets(class, Targets::SINGLE_SAMPLE_COUNT, None, &preferred)
            .await
            .select_best_target(class, load)
            .and_then(|target| accept_target(target))
    }

    /// Returns a lightly loaded server for a volume that does not exist yet.
    pub async fn select_first_owner(&self, class: Durability) -> Option<Incarnation> {
        self.select_target(class, &VolumeLoad::default(), |it| Some(it.server.clone())).await
    }

    /// Reports whether this server may acquire a new volume of `class` without a placement.
    pub fn is_taking_class(&self, class: Durability) -> bool {
        !self.node.is_draining()
            && self.node.supports_class(class)
            && !self.node.get_latest_engine().is_log_unavailable()
    }

    /// Returns the write history that the last owner sent to this server after a failed handover.
    fn find_imported_history(&self, manifest: &Manifest) -> Option<HistorySummary> {
        let next_epoch = Epoch(manifest.epoch.0 + 1);
        let summary = self.node.connections.export_history(manifest.id, next_epoch)?;
        // This server's clock is not that of the owner of `next_epoch`.
        let reference_time = None;
        manifest.owner.is_none().then_some(HistorySummary { next_epoch, reference_time, ..summary })
    }

    /// The other servers may then lack their leases only for a moment.
    fn is_drained_after_outage(&self) -> bool {
        let Node { runtime, config, .. } = &*self.node;
        let engine = self.node.get_latest_engine();
        let start = engine.get_lease_start().and(engine.get_renewal_start());
        self.node.get_phase() == Phase::Draining
            && start.is_none_or(|start| runtime.now() - start < config.member_refresh_interval)
    }

    /// Makes the wait of `log`, the replicated log of the owner of volume `id`, visible to operators.
    async fn restore_awaiting_owner(&self, id: VolumeId, log: LogId) -> Result<(), ObjectError> {
        let is_owner = |server: &Incarnation| server.log.get_replicated_log() == log;
        if !self.membership.get_members().iter().any(is_owner)
            && let Some(owner) = read_manifest(&self.node.store, id).await?.value.owner
            && is_owner(&owner)
        {
            self.membership.restore_member(&owner).await?;
        }
        Ok(())
    }

    pub(crate) async fn acquire_locally(
        &self,
        id: VolumeId,
        manifest: Option<Versioned<Manifest>>,
    ) -> Result<VolumeLocation, OwnerError> {
        if self.node.get_phase() >= Phase::Stopping {
            return Err(self.node.create_stopping_error().into());
        }
        let engine = self.node.get_latest_engine();
        let mut result = engine.acquire_volume(id, manifest.clone()).await;
        if let Err(AcquireError::ReplicatedLogNotClosed(log)) = result {
            let closed = self.membership.replicated_logs.close_required_log(log).await;
            if let Err(CloseError::AwaitingServers(_)) = closed {
                Box::pin(self.restore_awaiting_owner(id, log)).await?;
            }
            engine.prefetch_closed_log(log, closed?);
            result = engine.acquire_volume(id, manifest).await;
        }
        match result {
            Ok(volume) => Ok(VolumeLocation::Local(volume)),
            Err(AcquireError::OwnedBy(owner)) => Ok(VolumeLocation::Remote(owner)),
            Err(AcquireError::Object(error)) if error.is_damage() => {
                Box::pin(require_fenced_owner(&self.node, &self.peers, &self.fencer, id)).await?;
                let message =
                    format!("{error}; restore that object, or run `snapdisk volume recover`");
                Err(ApiError::new(ErrorCode::DataLoss, message).into())
            }
            Err(AcquireError::Object(error)) => Err(error.into()),
            Err(error @ AcquireError::NotReady(_)) => {
                Err(ApiError::new(ErrorCode::NotFound, format!("volume {id}: {error}")).into())
            }
            Err(error) => Err(OwnerError::create_retry(error)),
        }
    }

    /// Reports whether `member` answers, holds its lease and is not draining.
    pub async fn is_taking_volumes(&self, member: &Incarnation) -> bool {
        let status = self.peers.query_peer(member, GetStatus).await;
        status.is_some_and(|status| status.is_taking_volumes(member, &self.node.store))
    }
}
