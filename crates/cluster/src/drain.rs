//! Drains a server, on request or before it exits.

use std::sync::Arc;
use std::time::Duration;

use futures::stream::FuturesUnordered;
use futures::{StreamExt, stream};
use serde::{Deserialize, Serialize};
use snapdisk_api::{ApiError, DrainReport, ErrorCode};
use snapdisk_format::manifest::{Durability, Incarnation};
use snapdisk_volume::volume::{ReleaseKind, Volume, VolumeError};

use crate::error::OwnerError;
use crate::load_sampling::{LoadSampler, Targets};
use crate::membership::Membership;
use crate::moves::{Mover, release_volume};
use crate::node::{Node, Phase};
use crate::replica_sets::ReplicaSets;
use crate::request::ServerRequest;

const MAX_CONCURRENT_MOVES: usize = 16;
/// After this time, the slow moves of a batch no longer delay the next one.
const BATCH_TIMEOUT: Duration = Duration::from_secs(4);

/// Each round samples new targets for the volumes that the previous one could not move.
const MAX_ROUND_COUNT: usize = 5;

#[derive(Serialize, Deserialize)]
pub struct Drain;

impl ServerRequest for Drain {
    const NAME: &str = "Drain";
    type Handler = Arc<Drainer>;
    type Response = DrainReport;

    async fn execute(self, drainer: &Arc<Drainer>) -> Result<DrainReport, ApiError> {
        drainer.membership.refresh_members().await?;
        let targets = drainer
            .sampler
            .sample_move_targets(Durability::Store, Targets::BATCH_SAMPLE_COUNT)
            .await;
        if targets.loads.is_empty() {
            return Err(drainer.mover.create_no_target_error());
        }
        drainer.node.advance_phase(Phase::Draining);
        drainer.node.get_latest_engine().wait_for_acquisitions().await;
        let moved_volume_count = drainer.move_all_volumes().await?;
        let remaining_replica_count = drainer.replica_sets.leave_sets().await;
        Ok(DrainReport { moved_volume_count, remaining_replica_count })
    }
}

/// Moves or releases all volumes of this server.
pub struct Drainer {
    node: Arc<Node>,
    membership: Arc<Membership>,
    sampler: Arc<LoadSampler>,
    mover: Arc<Mover>,
    replica_sets: Arc<ReplicaSets>,
}

impl Drainer {
    pub(crate) fn new(
        node: &Arc<Node>,
        membership: &Arc<Membership>,
        sampler: &Arc<LoadSampler>,
        mover: &Arc<Mover>,
        replica_sets: &Arc<ReplicaSets>,
    ) -> Arc<Self> {
        Arc::new(Self {
            node: node.clone(),
            membership: membership.clone(),
            sampler: sampler.clone(),
            mover: mover.clone(),
            replica_sets: replica_sets.clone(),
        })
    }

    pub(crate) async fn shut_down(&self, cancel_tasks: impl FnOnce()) -> Result<(), ApiError> {
        self.node.advance_phase(Phase::Stopping);
        let initial_engine = self.node.get_latest_engine();
        let config = &self.node.config;
        let release = async {
            // An acquisition that is under way adds its volume later. The others do not wait for it.
            let (result, ()) =
                futures::join!(self.release_all_volumes(), initial_engine.stop_acquisitions());
            if initial_engine.list_volumes().is_empty() {
                return result;
            }
            self.release_all_volumes().await
        };
        let release = self.node.runtime.timeout(config.shutdown_timeout, release).await;
        let was_fenced = initial_engine.is_fenced();
        // A takeover can seal a replica only while the listener runs.
        self.replica_sets.leave_sets().await;
        // A forwarder can follow a move only after it has an answer to each of its requests.
        let _ = self
            .node
            .runtime
            .timeout(config.handover_timeout, self.node.connections.wait_for_forwarders())
            .await;
        self.node.advance_phase(Phase::Stopped);
        cancel_tasks();
        let engine = self.node.get_latest_engine();
        let departure = async {
            engine.shut_down().await?;
            self.membership.reclaim_member(engine.get_incarnation()).await
        };
        let result = self.node.runtime.timeout(config.handover_timeout, departure).await;
        if !matches!(result, Ok(Ok(_))) {
            tracing::warn!(?result, "leaving the log for another server to reclaim");
        }
        if was_fenced {
            let message =
                format!("server {} lost its lease before it had moved its volumes", self.node.name);
            return Err(ApiError::new(ErrorCode::Unavailable, message));
        }
        release.map_err(|timeout| OwnerError::Retry(format!("releasing the volumes {timeout}")))?
    }

    /// Returns the number of moved volumes.
    pub(crate) async fn move_all_volumes(&self) -> Result<u64, ApiError> {
        let mut moved_count = 0;
        let mut last_error = self.mover.create_no_target_error();
        for _ in 0..MAX_ROUND_COUNT {
            let volumes = self.node.get_latest_engine().list_volumes();
            if volumes.is_empty() {
                break;
            }
            for result in self.move_volumes(&volumes).await {
                match result {
                    Ok(_) => moved_count += 1,
                    Err(error) => last_error = error.into(),
                }
            }
        }
        // Another task may have released a volume, and not yet passed it on.
        self.mover.wait_for_all_moves().await;
        if self.node.get_latest_engine().list_volumes().is_empty() {
            Ok(moved_count)
        } else {
            Err(last_error)
        }
    }

    /// Samples the loads again for each batch. With one sample, all servers that drain at the same
    /// time would each fill the same empty target.
    async fn move_volumes(&self, volumes: &[Volume]) -> Vec<Result<Incarnation, OwnerError>> {
        let (mut moves, mut results) = (FuturesUnordered::new(), Vec::new());
        for batch in volumes.chunks(MAX_CONCURRENT_MOVES) {
            let mut targets = self
                .sampler
                .sample_move_targets(Durability::Store, Targets::BATCH_SAMPLE_COUNT)
                .await;
            for volume in batch {
                if let Some(target) = targets.assign_volume(volume.get_manifest().durability) {
                    moves.push(
                        async move { self.mover.transfer_volume(volume, &target, None).await },
                    );
                }
            }
            let finish_batch = async {
                while let Some(result) = moves.next().await {
                    results.push(result);
                }
            };
            self.node.runtime.timeout(BATCH_TIMEOUT, finish_batch).await.ok();
        }
        results.extend(moves.collect::<Vec<_>>().await);
        results
    }

    /// A volume that no server takes becomes ownerless.
    async fn release_all_volumes(&self) -> Result<(), ApiError> {
        self.membership.refresh_members().await?;
        let Err(error) = self.move_all_volumes().await else { return Ok(()) };
        tracing::info!(%error, "releasing the remaining volumes");
        let results: Vec<_> = stream::iter(self.node.get_latest_engine().list_volumes())
            .map(|volume| async move { release_volume(&volume, ReleaseKind::Always).await })
            .buffer_unordered(MAX_CONCURRENT_MOVES)
            .collect()
            .await;
        let mut errors = results.into_iter().filter_map(Result::err);
        match errors.find(|error| !matches!(error, VolumeError::Released)) {
            Some(error) => Err(OwnerError::from(error).into()),
            None => Ok(()),
        }
    }
}
