//! Drains a server, on request or before it exits.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::future::{BoxFuture, join_all};
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt, stream};
use serde::{Deserialize, Serialize};
use snapdisk_api::{ApiError, DrainReport, ErrorCode};
use snapdisk_format::keys::get_manifest_key;
use snapdisk_format::manifest::{Durability, Incarnation};
use snapdisk_records::ObjectError;
use snapdisk_runtime::{Backoff, Instant};
use snapdisk_volume::Engine;
use snapdisk_volume::volume::{ReleaseKind, Volume, VolumeError};

use crate::error::OwnerError;
use crate::membership::Membership;
use crate::node::{Node, Phase};
use crate::placement::load_sampling::{LoadSampler, Targets};
use crate::placement::moves::{Mover, release_volume};
use crate::replication::replica_sets::ReplicaSets;
use crate::request::ServerRequest;

/// For each batch, and for each shard including the slow moves of earlier batches.
const MAX_CONCURRENT_MOVES: usize = 16;
const MAX_CONCURRENT_RELEASES: usize = 128;
const RELEASE_RETRY_DELAY: Duration = Duration::from_secs(1);
/// The time for which the last flushes of a stopping server need not compete with unpaced uploads.
const FINAL_FLUSH_TIMEOUT: Duration = Duration::from_secs(2);
/// After this time, the slow moves of a batch no longer delay the next one.
const BATCH_TIMEOUT: Duration = Duration::from_secs(4);

/// Between the attempts to move a volume that has remained, each of which may pause it.
const MAX_MOVE_BACKOFF: Duration = Duration::from_secs(60);

/// Each round samples new targets for the volumes that the previous one could not move.
const MAX_ROUND_COUNT: usize = 5;

/// A drain request fails once no volume has left for this long. The moves continue without it.
const STALL_TIMEOUT: Duration = Duration::from_secs(100);
const STALL_POLL_INTERVAL: Duration = Duration::from_secs(5);
const MAX_NAMED_VOLUME_COUNT: usize = 8;

#[derive(Serialize, Deserialize)]
pub struct Drain;

impl ServerRequest for Drain {
    const NAME: &str = "Drain";
    type Handler = Arc<Drainer>;
    type Response = DrainReport;

    async fn execute(self, drainer: &Arc<Drainer>) -> Result<DrainReport, ApiError> {
        drainer.membership.try_refresh_members().await;
        let _request_lock = drainer.request_lock.read().await;
        // Others see this server as draining from now on, so no two count on each other.
        let check_lock = drainer.node.drain_check_lock.write().await;
        if drainer.sample_targets().await.loads.is_empty() {
            return Err(drainer.mover.create_no_target_error());
        }
        drainer.node.advance_phase(Phase::Draining);
        drop(check_lock);
        let moved_volume_count = tokio::select! {
            biased;
            result = drainer.move_owned_and_acquired_volumes() => result?,
            error = drainer.wait_for_stall() => return Err(error),
        };
        Box::pin(drainer.node.replicas.discard_replicas_of_unknown_logs()).await;
        let remaining_replica_count = drainer.replica_sets.leave_sets().await;
        let other_bucket_replica_count =
            Box::pin(drainer.node.replicas.count_replicas_of_other_buckets()).await;
        Ok(DrainReport { moved_volume_count, remaining_replica_count, other_bucket_replica_count })
    }
}

/// Moves or releases all volumes of this server.
pub struct Drainer {
    node: Arc<Node>,
    membership: Arc<Membership>,
    sampler: Arc<LoadSampler>,
    mover: Arc<Mover>,
    replica_sets: Arc<ReplicaSets>,
    /// Held for reading by each drain request, which reports the moves.
    request_lock: tokio::sync::RwLock<()>,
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
            request_lock: Default::default(),
        })
    }

    /// Moves the volumes that a draining server has had to keep or to acquire.
    pub(crate) async fn move_remaining_volumes(self: Arc<Self>) {
        let node = &self.node;
        let initial_backoff = Backoff::new(node.config.member_refresh_interval, MAX_MOVE_BACKOFF);
        let move_volumes = async {
            let mut backoff = initial_backoff;
            loop {
                node.runtime.sleep(backoff.take_delay()).await;
                let has_failed = node.is_draining()
                    && self.request_lock.try_write().is_ok()
                    && !node.get_latest_engine().list_volumes().is_empty()
                    && Box::pin(self.move_all_volumes()).await.is_err();
                if !has_failed {
                    backoff = initial_backoff;
                }
            }
        };
        tokio::select! {
            biased;
            () = node.wait_until_stopping() => {}
            () = move_volumes => {}
        }
    }

    pub(crate) async fn shut_down(&self, cancel_tasks: impl FnOnce()) -> Result<(), ApiError> {
        self.node.advance_phase(Phase::Stopping);
        let initial_engine = self.node.get_latest_engine();
        let config = &self.node.config;
        initial_engine.stop_backlog_pacing();
        // An acquisition that is under way adds its volume later. The others do not wait for it.
        let deadline = self.node.runtime.now() + config.shutdown_timeout;
        futures::join!(
            self.release_all_volumes(&initial_engine, deadline),
            initial_engine.stop_acquisitions()
        );
        self.release_all_volumes(&initial_engine, deadline).await;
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
        Ok(())
    }

    /// An acquisition that is under way adds its volume later. The other volumes do not wait for it.
    async fn move_owned_and_acquired_volumes(&self) -> Result<u64, ApiError> {
        let (engine, mut moved_count) = (self.node.get_latest_engine(), 0);
        if engine.count_running_acquisitions() > 0 {
            let moves = Box::pin(self.move_all_volumes());
            // The next call repeats the moves that have failed.
            moved_count = futures::join!(moves, engine.wait_for_acquisitions()).0.unwrap_or(0);
        }
        Ok(moved_count + self.move_all_volumes().await?)
    }

    /// Returns the number of moved volumes.
    pub(crate) async fn move_all_volumes(&self) -> Result<u64, ApiError> {
        let mut moved_count = 0;
        let mut last_error = self.mover.create_no_target_error();
        for _ in 0..MAX_ROUND_COUNT {
            let mut volumes = self.node.get_latest_engine().list_volumes();
            if volumes.is_empty() {
                break;
            }
            // A shutdown may lack the time to move all, and only the clients would notice.
            volumes.sort_by_cached_key(|volume| volume.get_status().session_count == 0);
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

    /// Returns an error that names the remaining volumes, once their count has not fallen for `STALL_TIMEOUT`.
    async fn wait_for_stall(&self) -> ApiError {
        let runtime = &self.node.runtime;
        let (mut min_count, mut progress_time) = (usize::MAX, runtime.now());
        loop {
            runtime.sleep(STALL_POLL_INTERVAL).await;
            let volumes = self.node.get_latest_engine().list_volumes();
            if volumes.len() < min_count {
                (min_count, progress_time) = (volumes.len(), runtime.now());
            } else if runtime.now() - progress_time >= STALL_TIMEOUT {
                let named = volumes.iter().take(MAX_NAMED_VOLUME_COUNT);
                let names = Vec::from_iter(named.map(|volume| volume.get_manifest().name.clone()));
                let message = format!(
                    "no move from server {} has completed for {STALL_TIMEOUT:?}, and it still has {} \
                     volumes {names:?} and {} unfinished acquisitions; it keeps trying, and its log \
                     names the failing objects",
                    self.node.name,
                    volumes.len(),
                    self.node.get_latest_engine().count_running_acquisitions()
                );
                return ApiError::new(ErrorCode::Unavailable, message);
            }
        }
    }

    /// After a store outage, a drain waits for a target to regain its lease. A shutdown does not,
    /// since it can release its volumes.
    async fn sample_targets(&self) -> Targets {
        let Node { runtime, config, .. } = &*self.node;
        let start = runtime.now();
        loop {
            let targets = self
                .sampler
                .sample_move_targets(Durability::Store, Targets::BATCH_SAMPLE_COUNT)
                .await;
            let lease_start = self.node.get_latest_engine().get_lease_start();
            let has_timed_out = lease_start
                .is_some_and(|time| runtime.now() - time.max(start) >= config.outage_grace_period);
            if !targets.loads.is_empty()
                || !targets.has_member_without_lease
                || has_timed_out
                || self.node.get_phase() >= Phase::Stopping
            {
                return targets;
            }
            runtime.sleep(config.monitor_interval).await;
        }
    }

    /// Samples the loads again for each batch. With one sample, all servers that drain at the same
    /// time would each fill the same empty target.
    async fn move_volumes(&self, volumes: &[Volume]) -> Vec<Result<Incarnation, OwnerError>> {
        let (mut moves, mut results) =
            (FuturesUnordered::<BoxFuture<(usize, _)>>::new(), Vec::new());
        let mut pending_counts = vec![0; self.node.store.get_shard_count()];
        let mut remaining = Vec::from_iter(volumes.iter().map(|it| (self.get_shard_index(it), it)));
        while !remaining.is_empty() {
            // The moves of one shard may hang throughout its outage.
            remaining.sort_by_key(|&(shard, _)| pending_counts[shard]);
            if pending_counts[remaining[0].0] >= MAX_CONCURRENT_MOVES
                && let Some((shard, result)) = moves.next().await
            {
                pending_counts[shard] -= 1;
                results.push(result);
                continue;
            }
            let mut targets = self.sample_targets().await;
            // Each further sample would wait for the same silent members.
            if targets.loads.is_empty() {
                break;
            }
            let slow_count = moves.len();
            let mut planned_counts = pending_counts.clone();
            let batch = remaining.extract_if(.., |&mut (shard, _)| {
                planned_counts[shard] += 1;
                planned_counts[shard] <= MAX_CONCURRENT_MOVES
            });
            for (shard, volume) in batch.take(MAX_CONCURRENT_MOVES) {
                if let Some(target) = targets.assign_volume(&self.node, volume) {
                    pending_counts[shard] += 1;
                    let transfer = async move {
                        (shard, self.mover.transfer_volume(volume, &target, None).await)
                    };
                    moves.push(transfer.boxed());
                }
            }
            let finish_batch = async {
                while moves.len() > slow_count
                    && let Some((shard, result)) = moves.next().await
                {
                    pending_counts[shard] -= 1;
                    results.push(result);
                }
            };
            self.node.runtime.timeout(BATCH_TIMEOUT, finish_batch).await.ok();
        }
        results.extend(moves.map(|(_, result)| result).collect::<Vec<_>>().await);
        results
    }

    /// A volume that no server has taken by `deadline` stops serving, and becomes ownerless. That
    /// has no timeout, since an exit would lose acknowledged writes and change the token.
    async fn release_all_volumes(&self, engine: &Engine, deadline: Instant) {
        let runtime = &self.node.runtime;
        let move_volumes = async {
            if !engine.list_volumes().is_empty() {
                self.membership.try_refresh_members().await;
            }
            self.move_all_volumes().await
        };
        let result = runtime.timeout(deadline - runtime.now(), move_volumes).await;
        let volumes = engine.list_volumes();
        if !volumes.is_empty() {
            tracing::info!(count = volumes.len(), ?result, "releasing the remaining volumes");
            let flushes = join_all(volumes.iter().map(Volume::stop_requests));
            runtime.timeout(FINAL_FLUSH_TIMEOUT, flushes).await.ok();
            self.node.object_cache.remove_bandwidth_limit();
        }
        // The releases of one shard may hang throughout its outage.
        let mut shards = BTreeMap::<_, Vec<_>>::new();
        for volume in volumes {
            shards.entry(self.get_shard_index(&volume)).or_default().push(volume);
        }
        let mut releases = Vec::new();
        for volumes in shards.into_values() {
            let release = |volume| self.release_stopped_volume(volume);
            releases.push(
                stream::iter(volumes).for_each_concurrent(MAX_CONCURRENT_RELEASES, release).boxed(),
            );
        }
        join_all(releases).await;
        self.mover.wait_for_all_moves().await;
    }

    fn get_shard_index(&self, volume: &Volume) -> usize {
        self.node.store.get_shard_index(&get_manifest_key(volume.get_id()))
    }

    /// Returns once the volume's epoch has ended.
    async fn release_stopped_volume(&self, volume: Volume) {
        loop {
            let result = match release_volume(&volume, ReleaseKind::Always).await {
                Err(VolumeError::Object(error)) if !matches!(error, ObjectError::Store(_)) => {
                    tracing::warn!(volume = %volume.get_id(), %error, "spilling a volume's writes");
                    volume.complete_epoch().await
                }
                result => result,
            };
            if result.is_ok() {
                self.mover.publish_history(&volume).await;
            }
            let Err(VolumeError::Object(error)) = result else { return };
            tracing::warn!(volume = %volume.get_id(), %error, "retrying the release of a volume");
            self.node.runtime.sleep(RELEASE_RETRY_DELAY).await;
        }
    }
}
