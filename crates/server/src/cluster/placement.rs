//! Chooses an owner from a small random sample of members, so that the cost of a choice does not
//! grow with the cluster.

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use serde::{Deserialize, Serialize};
use snapdisk_api::{ApiError, ErrorCode};
use snapdisk_engine::AcquireError;
use snapdisk_engine::records::Versioned;
use snapdisk_format::log::LogState;
use snapdisk_format::manifest::{Incarnation, Manifest};
use snapdisk_format::{LogId, VolumeId};
use snapdisk_store::ETag;

use super::{ClosedLog, GetStatus};
use crate::Server;
use crate::connection::HistorySummary;
use crate::error::OwnerError;
use crate::peer::ServerRequest;
use crate::routing::VolumeLocation;
use crate::server::Phase;

/// A manifest with more snapshots may not fit into a call, so its recipient reads it itself.
const MAX_SENT_SNAPSHOT_COUNT: usize = 1000;

/// Who acquires a volume that has no live owner.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Placement {
    /// This server, unless it is draining.
    Local,
    LightlyLoaded,
}

/// Servers that take volumes, with their volume counts.
pub(super) struct Targets {
    loads: Vec<(Incarnation, u64)>,
    /// Less than a third of the other members in the sample answered.
    pub is_isolated: bool,
}

impl Targets {
    pub const SINGLE_SAMPLE_COUNT: usize = 3;
    pub const BATCH_SAMPLE_COUNT: usize = 16;

    pub fn get_least_loaded(&self) -> Option<&(Incarnation, u64)> {
        self.loads.iter().min_by_key(|(_, volume_count)| *volume_count)
    }

    pub fn list_members(&self) -> impl Iterator<Item = &Incarnation> {
        self.loads.iter().map(|(member, _)| member)
    }

    /// Returns the least loaded server, and counts one more volume for it.
    pub fn assign_volume(&mut self) -> Option<Incarnation> {
        let (target, volume_count) = self.loads.iter_mut().min_by_key(|(_, count)| *count)?;
        *volume_count += 1;
        Some(target.clone())
    }
}

/// Returns the volume's owner, which is another server if that one was faster.
#[derive(Serialize, Deserialize)]
pub(crate) struct AcquireVolume {
    id: VolumeId,
    /// With its ETag. It saves the recipient a read.
    /// A server of format version 1 would drop its newer fields, and does not know this name.
    #[serde(rename = "versioned_manifest", alias = "manifest")]
    manifest: Option<(Manifest, String)>,
    /// The log of the manifest's owner, in a takeover. It saves the recipient a read too.
    closed_log: Option<(LogId, LogState)>,
    /// The writes of the previous owner's connections, in a planned move.
    pub history: Option<HistorySummary>,
}

impl AcquireVolume {
    pub fn new(manifest: &Versioned<Manifest>) -> Self {
        let is_small = manifest.snapshots.len() <= MAX_SENT_SNAPSHOT_COUNT;
        let sent_manifest = is_small.then(|| (manifest.value.clone(), manifest.etag.0.clone()));
        Self { id: manifest.id, manifest: sent_manifest, closed_log: None, history: None }
    }

    pub(super) fn with_closed_log(self, log: Option<&ClosedLog>) -> Self {
        let describe =
            |log: &ClosedLog| (log.id, LogState { volumes: Vec::new(), ..log.state.clone() });
        Self { closed_log: log.map(describe), ..self }
    }
}

impl ServerRequest for AcquireVolume {
    type Response = Incarnation;

    async fn execute(self, server: &Server) -> Result<Incarnation, ApiError> {
        // The caller chose this server before it began to drain.
        if server.is_draining() {
            let message = format!("server {} is draining", server.config.name);
            return Err(ApiError::new(ErrorCode::Unavailable, message));
        }
        if let Some(summary) = self.history {
            server.connections.histories.import_summary(self.id, summary);
        }
        let engine = server.get_latest_engine();
        if let Some((log, state)) = self.closed_log.filter(|_| engine.get_volume(self.id).is_none())
        {
            engine.prefetch_closed_log(log, state);
        }
        let manifest = self.manifest.map(|(value, etag)| Versioned { value, etag: ETag(etag) });
        Ok(match server.acquire_locally(self.id, manifest).await? {
            VolumeLocation::Local(_) => server.get_latest_engine().get_incarnation().clone(),
            VolumeLocation::Remote(owner) => owner,
        })
    }
}

impl Server {
    /// Has a server acquire a volume that is ownerless, or whose owner's log is `closed_log`.
    pub(crate) async fn place_volume(
        &self,
        manifest: Versioned<Manifest>,
        closed_log: Option<&ClosedLog>,
        placement: Placement,
    ) -> Result<VolumeLocation, OwnerError> {
        if placement == Placement::LightlyLoaded || self.is_draining() {
            let target = match closed_log {
                Some(log) => self.find_successors(log).await.assign_volume(manifest.id).cloned(),
                None => {
                    self.sample_targets(Targets::SINGLE_SAMPLE_COUNT, None).await.assign_volume()
                }
            };
            if let Some(target) = target.filter(|target| !self.is_self(target)) {
                let request = AcquireVolume::new(&manifest).with_closed_log(closed_log);
                return match self.call_peer(&target, request).await {
                    Ok(owner) if !self.is_self(&owner) => Ok(VolumeLocation::Remote(owner)),
                    Ok(_) => self.acquire_locally(manifest.id, None).await,
                    Err(error) if error.is_retryable() => Err(OwnerError::create_retry(error)),
                    Err(error) => Err(error.into()),
                };
            }
        }
        if let Some(log) = closed_log {
            self.get_latest_engine().prefetch_closed_log(log.id, log.state.clone());
        }
        self.acquire_locally(manifest.id, Some(manifest)).await
    }

    pub(crate) async fn acquire_locally(
        &self,
        id: VolumeId,
        manifest: Option<Versioned<Manifest>>,
    ) -> Result<VolumeLocation, OwnerError> {
        if self.get_phase() >= Phase::Stopping {
            return Err(self.create_stopping_error().into());
        }
        match self.get_latest_engine().acquire_volume(id, manifest).await {
            Ok(volume) => Ok(VolumeLocation::Local(volume)),
            Err(AcquireError::OwnedBy(owner)) => Ok(VolumeLocation::Remote(owner)),
            Err(AcquireError::Object(error)) if error.is_damage() => {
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

    pub(crate) fn create_stopping_error(&self) -> ApiError {
        let message = format!("server {} is shutting down", self.config.name);
        ApiError::new(ErrorCode::Unavailable, message)
    }

    /// Asks this server and up to `sample_count` others for their load, except `excluded_log`.
    pub(super) async fn sample_targets(
        &self,
        sample_count: usize,
        excluded_log: Option<LogId>,
    ) -> Targets {
        let members = self.get_members();
        let own_member = self.get_latest_engine().get_incarnation().clone();
        let mut others: Vec<&Incarnation> = members
            .iter()
            .filter(|member| member.address != own_member.address)
            .filter(|member| Some(member.log) != excluded_log)
            .collect();
        // This server comes first, so it wins a tie.
        let mut sample =
            Vec::from_iter((Some(own_member.log) != excluded_log).then_some(&own_member));
        for _ in 0..sample_count.min(others.len()) {
            let index = self.runtime.random_u64() % others.len() as u64;
            sample.push(others.swap_remove(index as usize));
        }
        self.query_targets(sample).await
    }

    /// Returns the servers in the order of their answers, this one first.
    pub(super) async fn query_targets(&self, sample: Vec<&Incarnation>) -> Targets {
        let is_peer = |member: &Incarnation| member.address != self.config.nbd_address;
        let peer_count = sample.iter().filter(|member| is_peer(member)).count();
        let (mut loads, mut answer_count) = (Vec::new(), 0);
        let query = |member| async move { (member, self.query_peer(member, GetStatus).await) };
        let mut queries: FuturesUnordered<_> = sample.into_iter().map(query).collect();
        let mut deadline = None;
        loop {
            let answer = match deadline {
                Some(deadline) => {
                    let remaining = deadline - self.runtime.now();
                    self.runtime.timeout(remaining, queries.next()).await.unwrap_or(None)
                }
                None => queries.next().await,
            };
            let Some((member, status)) = answer else { break };
            answer_count += usize::from(status.is_some() && is_peer(member));
            let status =
                status.filter(|status| status.supports_format(self.store.get_format_version()));
            if let Some(status) = status.filter(|status| status.is_taking_volumes(member)) {
                loads.push((member.clone(), status.summary.volume_count));
                if is_peer(member) {
                    // There is a target now, so a dead member is not worth its whole timeout.
                    deadline
                        .get_or_insert(self.runtime.now() + self.config.cluster.peer_timeout / 8);
                }
            }
        }
        Targets { loads, is_isolated: answer_count * 3 < peer_count }
    }

    /// Reports whether `member` answers, holds its lease and is not draining.
    pub(crate) async fn is_taking_volumes(&self, member: &Incarnation) -> bool {
        let status = self.query_peer(member, GetStatus).await;
        status.is_some_and(|status| status.is_taking_volumes(member))
    }

    /// Samples the servers that this one can move volumes to.
    pub(super) async fn sample_move_targets(&self, sample_count: usize) -> Targets {
        self.sample_targets(sample_count, Some(self.get_latest_engine().get_incarnation().log))
            .await
    }
}
