//! Planned moves: warm the target, release the volume, and have the target acquire it.
//!
//! Between the last two steps the volume is ownerless. The old owner holds its connections and
//! callers back until the target has it, so that none of them acquires it first.

use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use futures::channel::oneshot;
use futures::future::join_all;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use snapdisk_api::{ApiError, ErrorCode, RequestId};
use snapdisk_catalog::{Edit, UserEdit, check_not_refused, is_request_applied};
use snapdisk_format::manifest::{Durability, Incarnation, Manifest};
use snapdisk_format::{Feature, VolumeId};
use snapdisk_runtime::{Instant, Watch};
use snapdisk_volume::edit_owned_volume;
use snapdisk_volume::volume::{ReleaseKind, Volume, VolumeError};

use crate::connections::HistorySummary;
use crate::error::OwnerError;
use crate::failure_detection::FailureDetector;
use crate::load::VolumeLoad;
use crate::membership::Membership;
use crate::node::{Node, Phase};
use crate::peers::Peers;
use crate::placement::AcquireVolume;
use crate::placement::load_sampling::{LoadSampler, Targets};
use crate::placement::warm_up::{PrepareAcquisition, WarmVolume};
use crate::probes::ConfirmOwnership;
use crate::request::{ServerRequest, VolumeRequest};

/// The time between the checks of a move's target, while its release waits for checkpoints or for the store.
const TARGET_CHECK_INTERVAL: Duration = Duration::from_secs(1);
/// A release needs an answer of its target that is at most this old. An unused replica set lasts twice as long.
const MAX_TARGET_CHECK_AGE: Duration = Duration::from_secs(5);

/// Returns the name of the new owner.
#[derive(Clone, Serialize, Deserialize)]
pub struct MoveVolume {
    /// `None` for a lightly loaded server.
    pub target: Option<Incarnation>,
    /// Recorded by the target or, if any server will do, by the release.
    pub request_id: Option<RequestId>,
}

impl VolumeRequest for MoveVolume {
    const NAME: &str = "MoveVolume";
    type Handler = Arc<Mover>;
    type Response = String;

    async fn execute(self, mover: &Arc<Mover>, volume: &Volume) -> Result<String, OwnerError> {
        if let Some(request_id) = self.request_id {
            let manifest = volume.get_manifest();
            check_not_refused(&manifest, request_id)?;
            if is_request_applied(&manifest, request_id) {
                ConfirmOwnership.execute(&mover.node, volume).await?;
                return Ok(mover.node.name.clone());
            }
        }
        let record = self.request_id.map(|id| Edit::User(id, UserEdit::RecordMove));
        let target = match &self.target {
            Some(target) => target,
            None => {
                mover.membership.try_refresh_members().await;
                let class = volume.get_manifest().settings.durability;
                let mut targets =
                    mover.sampler.sample_move_targets(class, Targets::SINGLE_SAMPLE_COUNT).await;
                let target = targets.assign_volume(&mover.node, volume).ok_or_else(|| {
                    if targets.has_member_without_lease {
                        ApiError::new(ErrorCode::Unavailable, "the other servers have no lease")
                    } else {
                        mover.create_no_target_error()
                    }
                })?;
                return Ok(mover.transfer_volume(volume, &target, record).await?.name);
            }
        };
        if target.address == mover.node.nbd_address {
            if let Some(record) = record {
                edit_owned_volume(&mover.node.runtime, volume, &record).await??;
            }
            return Ok(target.name.clone());
        }
        let owner = mover.transfer_volume(volume, target, None).await?;
        if owner.address != target.address {
            return Err(OwnerError::Retry(format!("server {} acquired it first", owner.name)));
        }
        match record {
            Some(_) => mover.peers.send_volume_request(&owner, volume.get_id(), self).await,
            None => Ok(owner.name),
        }
    }
}

/// Gives a released volume's write history to a server that may acquire it.
#[derive(Serialize, Deserialize)]
pub struct ImportHistory(VolumeId, HistorySummary);

impl ServerRequest for ImportHistory {
    const NAME: &str = "ImportHistory";
    type Handler = Arc<Node>;
    type Response = ();

    async fn execute(self, node: &Arc<Node>) -> Result<(), ApiError> {
        node.connections.import_history(self.0, self.1);
        Ok(())
    }
}

/// Moves the volumes of this server to other members.
pub struct Mover {
    node: Arc<Node>,
    membership: Arc<Membership>,
    peers: Arc<Peers>,
    failure_detector: Arc<FailureDetector>,
    sampler: Arc<LoadSampler>,
    /// The volumes that this server is handing over to another one.
    moving_volumes: Watch<BTreeSet<VolumeId>>,
}

impl Mover {
    pub(crate) fn new(
        node: &Arc<Node>,
        membership: &Arc<Membership>,
        peers: &Arc<Peers>,
        failure_detector: &Arc<FailureDetector>,
        sampler: &Arc<LoadSampler>,
    ) -> Arc<Self> {
        Arc::new(Self {
            node: node.clone(),
            membership: membership.clone(),
            peers: peers.clone(),
            failure_detector: failure_detector.clone(),
            sampler: sampler.clone(),
            moving_volumes: Watch::default(),
        })
    }

    pub(crate) fn is_moving(&self, id: VolumeId) -> bool {
        self.moving_volumes.lock().contains(&id)
    }

    pub(crate) async fn wait_for_all_moves(&self) {
        self.moving_volumes.wait_until(|volumes| volumes.is_empty()).await;
    }

    /// Waits until this server is not moving the volume, and returns whether it had to wait.
    pub async fn wait_for_move(&self, id: VolumeId) -> bool {
        let is_moving = self.is_moving(id);
        self.moving_volumes.wait_until(|volumes| !volumes.contains(&id)).await;
        is_moving
    }

    /// Returns the new owner. The release also commits `edit`. Cancellation does not stop a move that
    /// has begun to release.
    pub(crate) async fn transfer_volume(
        self: &Arc<Self>,
        volume: &Volume,
        target: &Incarnation,
        edit: Option<Edit>,
    ) -> Result<Incarnation, OwnerError> {
        self.failure_detector.call_peer(target, WarmVolume(volume.get_id())).await?;
        self.hand_over_volume(volume, target, edit).await
    }

    /// Commits `edit` with a release, and acquires the volume again in a new epoch.
    pub async fn reopen_volume(
        self: &Arc<Self>,
        volume: &Volume,
        edit: Edit,
    ) -> Result<(), OwnerError> {
        let engine = self.node.get_latest_engine();
        self.check_target(volume, engine.get_incarnation()).await?;
        self.hand_over_volume(volume, engine.get_incarnation(), Some(edit)).await.map(drop)
    }

    /// Succeeds if `target` is ready to acquire `volume`. This server is the target of a change of the class.
    async fn check_target(&self, volume: &Volume, target: &Incarnation) -> Result<(), ApiError> {
        let Node { runtime, store, config, .. } = &*self.node;
        let class = volume.get_manifest().settings.durability;
        if self.node.is_self(target) {
            if class == Durability::Store {
                let engine = self.node.get_latest_engine();
                runtime.timeout(config.handover_timeout, engine.prepare_replica_set()).await.ok();
            }
            return Ok(());
        }
        match store.is_feature_active(Feature::MoveTargetChecks) {
            true => self.failure_detector.call_peer(target, PrepareAcquisition(class)).await,
            false => self.failure_detector.call_peer(target, WarmVolume(volume.get_id())).await,
        }
    }

    /// Stores the time of each success in `checked_at`.
    async fn repeat_target_checks(
        &self,
        volume: &Volume,
        target: &Incarnation,
        checked_at: &Mutex<Instant>,
    ) -> Infallible {
        loop {
            self.node.runtime.sleep(TARGET_CHECK_INTERVAL).await;
            if self.check_target(volume, target).await.is_ok() {
                *checked_at.lock() = self.node.runtime.now();
            }
        }
    }

    async fn hand_over_volume(
        self: &Arc<Self>,
        volume: &Volume,
        target: &Incarnation,
        edit: Option<Edit>,
    ) -> Result<Incarnation, OwnerError> {
        let (id, checked_at) = (volume.get_id(), self.node.runtime.now());
        let moving_volumes = &self.moving_volumes;
        moving_volumes.wait_for(|volumes| volumes.insert(id).then_some(())).await;
        let (sender, receiver) = oneshot::channel();
        let (mover, volume, target) = (self.clone(), volume.clone(), target.clone());
        self.node.runtime.spawn_detached(async move {
            let result = mover.release_to_target(&volume, &target, checked_at, edit).await;
            mover.moving_volumes.update(|volumes| volumes.remove(&id));
            let _ = sender.send(result);
        });
        receiver.await.map_err(OwnerError::create_retry)?
    }

    /// `checked_at` is the time of the last answer of `target`.
    async fn release_to_target(
        &self,
        volume: &Volume,
        target: &Incarnation,
        checked_at: Instant,
        edit: Option<Edit>,
    ) -> Result<Incarnation, OwnerError> {
        let (runtime, name) = (self.node.runtime.clone(), target.name.clone());
        let checked_at = Arc::new(Mutex::new(checked_at));
        let checks = self.repeat_target_checks(volume, target, &checked_at);
        let last_check = checked_at.clone();
        let apply = move |manifest: &mut _| {
            if runtime.now() - *last_check.lock() > MAX_TARGET_CHECK_AGE {
                runtime.mark_coverage("move_target_lost");
                return Err(OwnerError::Retry(format!("server {name} cannot take the volume")));
            }
            Ok(edit.as_ref().map(|edit| edit.apply(&runtime, manifest)).transpose()?)
        };
        tokio::select! {
            biased;
            result = volume.release(ReleaseKind::Always, apply) => result??,
            never = Box::pin(checks) => match never {},
        };
        let manifest = volume.get_manifest();
        let mut request = AcquireVolume::new(&manifest);
        request.history = self.node.connections.export_history(manifest.id, manifest.epoch);
        request.gateway_write_age = volume.export_gateway_write_age();
        let load = self.node.load_meter.get_volume_measurement(manifest.id).load;
        request.load = VolumeLoad { previous_owner: Some(self.node.name.clone()), ..load };
        self.node.load_meter.set_volume_load(manifest.id, None);
        // This server acquires the volume again if the target fails.
        if let Some(summary) = request.history.clone() {
            self.node.connections.import_history(manifest.id, summary);
        }
        let (history, released_at) = (request.history.clone(), self.node.runtime.now());
        let acquisition = self.peers.send_server_request(target, request);
        let result =
            self.node.runtime.timeout(self.node.config.handover_timeout, acquisition).await;
        if let Some(mut history) = history.filter(|_| !matches!(result, Ok(Ok(_)))) {
            history.add_age(self.node.runtime.now() - released_at);
            Box::pin(self.preserve_history(&manifest, history)).await;
        }
        let owner = result.map_err(OwnerError::create_retry)?.map_err(OwnerError::create_retry)?;
        if !self.node.is_self(target) {
            self.node.runtime.record_event(&crate::events::VOLUME_MOVED);
            tracing::info!(volume = manifest.name, owner = owner.name, "moved a volume");
        }
        Ok(owner)
    }

    /// Follows a release without a target.
    pub(crate) async fn publish_history(&self, volume: &Volume) {
        let manifest = volume.get_manifest();
        if has_concurrent_writers(&manifest)
            && let Some(history) = self.node.connections.export_history(manifest.id, manifest.epoch)
        {
            Box::pin(self.preserve_history(&manifest, history)).await;
        }
    }

    /// After a failed handover, any server may acquire the volume. One without the `history` would
    /// close the connections of concurrent writers, whose writes have become old meanwhile.
    async fn preserve_history(&self, manifest: &Manifest, history: HistorySummary) {
        if manifest.connections.iter().all(|connection| connection.is_sole_writer) {
            return;
        }
        let Node { runtime, config, .. } = &*self.node;
        if self.node.get_phase() < Phase::Stopping {
            let engine = self.node.get_latest_engine();
            let acquisition = engine.acquire_volume(manifest.id, None);
            if let Ok(Ok(_)) = runtime.timeout(config.handover_timeout, acquisition).await {
                return;
            }
        }
        let servers = manifest.connections.iter().map(|it| (it.server.log, &it.server));
        let send =
            |server| self.peers.query_peer(server, ImportHistory(manifest.id, history.clone()));
        join_all(BTreeMap::from_iter(servers).into_values().map(send)).await;
    }

    pub(crate) fn create_no_target_error(&self) -> ApiError {
        let message = format!("no server other than {} can take volumes", self.node.name);
        ApiError::new(ErrorCode::FailedPrecondition, message)
    }
}

/// Reports whether a writer that will follow the volume needs the history of others' writes.
pub(crate) fn has_concurrent_writers(manifest: &Manifest) -> bool {
    manifest
        .connections
        .iter()
        .any(|it| !it.is_sole_writer && it.has_written && !it.is_server_stopping)
}

/// Checkpoints the volume and leaves it ownerless.
pub(crate) async fn release_volume(volume: &Volume, kind: ReleaseKind) -> Result<(), VolumeError> {
    volume.release(kind, |_| Ok::<(), VolumeError>(())).await?
}
