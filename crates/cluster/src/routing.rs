//! Finds a volume's owner, across moves and takeovers.

use std::convert::Infallible;
use std::future::pending;
use std::sync::Arc;
use std::time::Duration;

use snapdisk_api::{ApiError, ErrorCode};
use snapdisk_format::manifest::Manifest;
use snapdisk_format::{Epoch, LogId, VolumeId};
use snapdisk_log::fence::AWAITED_SERVERS_MESSAGE;
use snapdisk_records::{Versioned, read_manifest};
use snapdisk_runtime::{Backoff, Instant, TimeoutError, Watch};
use snapdisk_volume::volume::Volume;

use crate::error::OwnerError;
use crate::failure_detection::{ClosedLog, FailureDetector, LogWatch, OwnerLoss};
use crate::membership::Membership;
use crate::node::Node;
use crate::peers::Peers;
use crate::placement::moves::{Mover, has_concurrent_writers};
use crate::placement::{Placement, Placer, VolumeLocation};
use crate::probes::ConfirmOwnership;
use crate::request::VolumeRequest;

const ROUTE_BACKOFF: Backoff = Backoff::new(Duration::from_millis(10), Duration::from_millis(500));

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum IfOwnerless {
    Report,
    Acquire(Placement),
}

pub enum Routed<T> {
    Done(T),
    /// Only for [`IfOwnerless::Report`].
    Ownerless(Box<Versioned<Manifest>>),
}

impl<T> Routed<T> {
    /// Returns the result of a request that was routed with [`IfOwnerless::Acquire`].
    pub fn into_done(self) -> T {
        match self {
            Self::Done(result) => result,
            Self::Ownerless(manifest) => unreachable!("volume {} was not acquired", manifest.id),
        }
    }
}

/// State that persists across the attempts of one request.
struct RouteState {
    id: VolumeId,
    if_ownerless: IfOwnerless,
    /// Saves the first attempt a read.
    manifest: Option<Versioned<Manifest>>,
    /// The manifest that named the remote owner of the current attempt.
    routed_manifest: Option<Versioned<Manifest>>,
    /// Only the first attempt relies on a hint from the volume's last move.
    is_first_attempt: bool,
    /// Watches the owner that failed an attempt. Holding the watch keeps its takeover going.
    suspect: Option<LogWatch>,
    closed_log: Option<Arc<ClosedLog>>,
    /// An epoch that has ended with a release, and when this request first saw that.
    release: Option<(Epoch, Instant)>,
}

/// Delivers requests to a volume's owner.
pub struct VolumeRouter {
    node: Arc<Node>,
    membership: Arc<Membership>,
    peers: Arc<Peers>,
    failure_detector: Arc<FailureDetector>,
    placer: Arc<Placer>,
    mover: Arc<Mover>,
}

impl VolumeRouter {
    pub(crate) fn new(
        node: &Arc<Node>,
        membership: &Arc<Membership>,
        peers: &Arc<Peers>,
        failure_detector: &Arc<FailureDetector>,
        placer: &Arc<Placer>,
        mover: &Arc<Mover>,
    ) -> Arc<Self> {
        Arc::new(Self {
            node: node.clone(),
            membership: membership.clone(),
            peers: peers.clone(),
            failure_detector: failure_detector.clone(),
            placer: placer.clone(),
            mover: mover.clone(),
        })
    }

    /// Returns the volume's owner, which has just confirmed that it holds its lease.
    pub async fn locate_volume(
        &self,
        id: VolumeId,
        placement: Placement,
    ) -> Result<VolumeLocation, ApiError> {
        let confirm = |location| async move {
            let result = tokio::select! {
                biased;
                result = self.execute_at(&location, id, ConfirmOwnership) => result,
                never = self.watch_silent_owner(&location) => match never {},
            };
            result.map(|()| location)
        };
        self.route(id, None, IfOwnerless::Acquire(placement), confirm).await.map(Routed::into_done)
    }

    /// Starts the watch of the owner's lease sooner than for a request that needs the store. The
    /// owner's monitors may have failed with it, and the wait for the lease counts from this read.
    async fn watch_silent_owner(&self, location: &VolumeLocation) -> Infallible {
        let VolumeLocation::Remote(owner) = location else { return pending().await };
        self.node.runtime.sleep(self.node.config.monitor_interval / 32).await;
        let _watch = self.failure_detector.watch_log(owner);
        pending().await
    }

    /// Executes `request` on the volume's owner, at least once.
    pub async fn call_owner<R: VolumeRequest>(
        &self,
        id: VolumeId,
        request: R,
        if_ownerless: IfOwnerless,
    ) -> Result<Routed<R::Response>, ApiError> {
        self.call_known_owner(id, None, request, if_ownerless).await
    }

    /// Like [`Self::call_owner`]. A recent `manifest` saves a round trip.
    pub async fn call_known_owner<R: VolumeRequest>(
        &self,
        id: VolumeId,
        manifest: Option<Versioned<Manifest>>,
        request: R,
        if_ownerless: IfOwnerless,
    ) -> Result<Routed<R::Response>, ApiError> {
        let execute = |location| {
            let request = request.clone();
            async move { self.execute_at(&location, id, request).await }
        };
        let last_cause = Watch::default();
        let routing = self.route_with_cause(id, manifest, if_ownerless, execute, &last_cause);
        let (runtime, timeout) = (&self.node.runtime, self.node.config.request_timeout);
        // The CLI's last attempt ends before `timeout`, and only this error names the awaited servers.
        let wait_for_timeout = async {
            runtime.sleep(timeout / 2).await;
            let wait = last_cause.wait_until(|cause| cause.contains(AWAITED_SERVERS_MESSAGE));
            let is_early = runtime.timeout(timeout / 2, wait).await.is_ok();
            TimeoutError(if is_early { timeout / 2 } else { timeout })
        };
        let result = tokio::select! {
            biased;
            result = routing => Ok(result),
            error = wait_for_timeout => Err(error),
        };
        result.map_err(|timeout| {
            let last_cause = last_cause.lock();
            let separator = if last_cause.is_empty() { "" } else { ": " };
            let message = format!("the request to volume {id} {timeout}{separator}{}", *last_cause);
            ApiError::new(ErrorCode::Unavailable, message)
        })?
    }

    /// Calls `attempt` with the volume's location until it returns anything but
    /// [`OwnerError::Retry`]. It takes the volume over from an owner whose lease expires, and has
    /// no timeout. `manifest` is a recent version, if the caller has one.
    pub async fn route<T, F: Future<Output = Result<T, OwnerError>>>(
        &self,
        id: VolumeId,
        manifest: Option<Versioned<Manifest>>,
        if_ownerless: IfOwnerless,
        attempt: impl Fn(VolumeLocation) -> F,
    ) -> Result<Routed<T>, ApiError> {
        self.route_with_cause(id, manifest, if_ownerless, attempt, &Watch::default()).await
    }

    /// Like [`Self::route`], and stores the cause of each retry in `last_cause`.
    async fn route_with_cause<T, F: Future<Output = Result<T, OwnerError>>>(
        &self,
        id: VolumeId,
        manifest: Option<Versioned<Manifest>>,
        if_ownerless: IfOwnerless,
        attempt: impl Fn(VolumeLocation) -> F,
        last_cause: &Watch<String>,
    ) -> Result<Routed<T>, ApiError> {
        let mut state = RouteState {
            id,
            if_ownerless,
            manifest,
            routed_manifest: None,
            is_first_attempt: true,
            suspect: None,
            closed_log: None,
            release: None,
        };
        let mut backoff = ROUTE_BACKOFF;
        loop {
            match self.attempt_route(&mut state, &attempt).await {
                Ok(routed) => return Ok(routed),
                Err(OwnerError::Failed(error)) => return Err(error),
                Err(OwnerError::Retry(cause)) => {
                    self.node.runtime.mark_coverage("route_retried");
                    tracing::debug!(volume = %id, cause, "routing a request again");
                    last_cause.update(|last_cause| *last_cause = cause);
                }
            }
            if let Some(watch) = state.suspect.clone() {
                if let Ok(log) = self.node.runtime.timeout(backoff.get_delay(), watch).await {
                    (state.suspect, state.closed_log) = (None, Some(log));
                    backoff.reset_delay();
                }
            } else {
                self.node.runtime.sleep(backoff.get_delay()).await;
            }
            backoff.increase_delay();
        }
    }

    async fn attempt_route<T, F: Future<Output = Result<T, OwnerError>>>(
        &self,
        state: &mut RouteState,
        attempt: &impl Fn(VolumeLocation) -> F,
    ) -> Result<Routed<T>, OwnerError> {
        let owner = match self.find_location(state).await? {
            Routed::Ownerless(manifest) => return Ok(Routed::Ownerless(manifest)),
            Routed::Done(VolumeLocation::Remote(owner)) => owner,
            Routed::Done(local) => return attempt(local).await.map(Routed::Done),
        };
        let result = tokio::select! {
            biased;
            result = attempt(VolumeLocation::Remote(owner.clone())) => result,
            loss = self.failure_detector.wait_until_lost(&owner) => {
                if let OwnerLoss::LogClosed { log, .. } = &loss {
                    state.closed_log = Some(log.clone());
                    // The successor answers without a store request if it already has the volume. This
                    // server would first read the log, only to lose the CAS with a stale manifest.
                    let is_placed = state.if_ownerless == IfOwnerless::Acquire(Placement::LightlyLoaded);
                    state.manifest = state.routed_manifest.take().filter(|_| is_placed);
                }
                return Err(OwnerError::create_retry(loss));
            }
        };
        if let Err(OwnerError::Retry(_)) = result {
            state.suspect = Some(self.failure_detector.watch_log(&owner));
        }
        result.map(Routed::Done)
    }

    async fn find_location(
        &self,
        state: &mut RouteState,
    ) -> Result<Routed<VolumeLocation>, OwnerError> {
        let known_manifest = state.manifest.take();
        state.routed_manifest = None;
        let is_first_attempt = std::mem::take(&mut state.is_first_attempt);
        let engine = self.node.get_engine().await;
        if let Some(volume) = engine.get_volume(state.id) {
            return Ok(Routed::Done(VolumeLocation::Local(volume)));
        }
        let has_moved = self.mover.wait_for_move(state.id).await;
        let manifest = match known_manifest {
            Some(manifest) if !has_moved => manifest,
            _ => match self.mover.recent_moves.find_owner(state.id).filter(|_| is_first_attempt) {
                Some(owner) => return Ok(Routed::Done(VolumeLocation::Remote(owner))),
                None => read_manifest(&self.node.store, state.id).await?,
            },
        };
        let owner_log = manifest.owner.as_ref().map(|owner| owner.log);
        let closed_log = state.closed_log.clone().filter(|log| Some(log.id) == owner_log);
        let closed_log = closed_log.as_deref();
        let location = match (&manifest.owner, state.if_ownerless) {
            (Some(owner), _) if owner.log == engine.get_incarnation().log => {
                self.placer.acquire_locally(state.id, Some(manifest)).await?
            }
            (Some(owner), _) if closed_log.is_none() => {
                let location = VolumeLocation::Remote(owner.clone());
                state.routed_manifest = Some(manifest);
                location
            }
            (None, IfOwnerless::Report) => return Ok(Routed::Ownerless(Box::new(manifest))),
            (None, _) if self.is_handover_pending(state, &manifest) => {
                return Err(OwnerError::Retry(format!("volume {} is being moved", state.id)));
            }
            // This server could not acquire the volume before its log's shard returns.
            _ if engine.is_log_unavailable() => {
                self.placer.place_volume(manifest, closed_log, Placement::LightlyLoaded).await?
            }
            (_, IfOwnerless::Report) => {
                self.placer.place_volume(manifest, closed_log, Placement::Local).await?
            }
            (_, IfOwnerless::Acquire(placement)) => {
                self.placer.place_volume(manifest, closed_log, placement).await?
            }
        };
        Ok(Routed::Done(location))
    }

    /// A server that took a released volume from the target of its move would lack the write
    /// history, and close the connections of concurrent writers.
    fn is_handover_pending(&self, state: &mut RouteState, manifest: &Manifest) -> bool {
        let Node { runtime, config, connections, .. } = &*self.node;
        state.release.take_if(|(epoch, _)| *epoch != manifest.epoch);
        let (_, seen_at) = *state.release.get_or_insert((manifest.epoch, runtime.now()));
        has_concurrent_writers(manifest)
            && runtime.now() - seen_at < config.handover_timeout
            && connections.export_history(manifest.id, Epoch(manifest.epoch.0 + 1)).is_none()
    }

    pub async fn execute_at<R: VolumeRequest>(
        &self,
        location: &VolumeLocation,
        id: VolumeId,
        request: R,
    ) -> Result<R::Response, OwnerError> {
        let owner = match location {
            VolumeLocation::Local(volume) => return self.execute_locally(volume, request).await,
            VolumeLocation::Remote(owner) => owner,
        };
        self.peers.send_volume_request(owner, id, request).await
    }

    pub(crate) async fn execute_locally<R: VolumeRequest>(
        &self,
        volume: &Volume,
        request: R,
    ) -> Result<R::Response, OwnerError> {
        request.execute(&self.peers.get_handler()?, volume).await
    }

    /// Returns the volume if this server owns it. It never acquires an ownerless volume, which
    /// would take it from the target of a move.
    pub async fn get_owned_volume(&self, id: VolumeId) -> Result<Volume, OwnerError> {
        let engine = self.node.get_latest_engine();
        if let Some(volume) = engine.get_volume(id) {
            return Ok(volume);
        }
        self.mover.wait_for_move(id).await;
        let manifest = read_manifest(&self.node.store, id).await?;
        if manifest.owner.as_ref() == Some(engine.get_incarnation())
            && let VolumeLocation::Local(volume) =
                self.placer.acquire_locally(id, Some(manifest)).await?
        {
            return Ok(volume);
        }
        Err(OwnerError::Retry(format!("server {} does not own volume {id}", self.node.name)))
    }

    /// A caller abandons its attempt once `log` is closed. If a later incarnation at the same address
    /// executed it, a request could take effect after the caller's next attempt was refused.
    pub(crate) async fn get_addressed_volume(
        &self,
        log: LogId,
        id: VolumeId,
    ) -> Result<Volume, OwnerError> {
        let volume = self.get_owned_volume(id).await?;
        if volume.get_manifest().owner.as_ref().is_none_or(|owner| owner.log != log) {
            self.node.runtime.mark_coverage("request_to_former_owner_refused");
            return Err(OwnerError::Retry(format!("incarnation {log} does not own volume {id}")));
        }
        Ok(volume)
    }

    /// Takes a volume over if its owner is not a member. Returns whether it found a live owner.
    ///
    /// A member's recovery misses a volume that was acquired after its owner's last renewal,
    /// and that has no record in the log.
    pub async fn replace_departed_owner(&self, manifest: &Manifest) -> bool {
        if manifest.owner.as_ref().is_none_or(|owner| self.membership.get_members().contains(owner))
        {
            return false;
        }
        let takeover = self.locate_volume(manifest.id, Placement::LightlyLoaded);
        let result = self.node.runtime.timeout(self.node.config.request_timeout, takeover).await;
        matches!(result, Ok(Ok(_)))
    }
}
