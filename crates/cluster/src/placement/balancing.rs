//! Background tasks that balance the load: they release idle volumes, and execute the moves that
//! [`super::planning`] chooses.

use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use snapdisk_format::keys;
use snapdisk_format::manifest::{Durability, Incarnation};
use snapdisk_volume::volume::{ReleaseKind, Volume, VolumeError};

use crate::load::VolumeMeasurement;
use crate::node::Node;
use crate::placement::load_sampling::{LoadSampler, Targets};
use crate::placement::moves::{Mover, release_volume};
use crate::placement::planning::{Candidate, MoveReason, PlannedMove, Planner, may_be_overloaded};
use crate::placement::scoring::{MIN_SURPLUS_COUNT, Target};
use crate::volume_tasks::VolumeTasks;

const MAX_CONCURRENT_RELEASES: usize = 16;
/// A release whose checkpoint fails leaves its segments as garbage.
const MIN_RELEASE_RETRY_INTERVAL: Duration = Duration::from_secs(5);
const RELEASE_SLOT_TIMEOUT: Duration = Duration::from_secs(30);

/// A server that may be slow or busy starts its next round after this fraction of the usual delay.
const OVERLOAD_CHECKS_PER_ROUND: u32 = 4;
const MAX_PREFERRED_MEMBER_COUNT: usize = 8;
const BATCH_TIMEOUT: Duration = Duration::from_secs(30);

/// Reduces this server's load.
pub(crate) struct Balancer {
    node: Arc<Node>,
    sampler: Arc<LoadSampler>,
    mover: Arc<Mover>,
}

impl Balancer {
    pub(crate) fn new(
        node: &Arc<Node>,
        sampler: &Arc<LoadSampler>,
        mover: &Arc<Mover>,
    ) -> Arc<Self> {
        Arc::new(Self { node: node.clone(), sampler: sampler.clone(), mover: mover.clone() })
    }

    pub(crate) async fn release_idle_volumes(self: Arc<Self>) {
        let timeout = self.node.config.idle_release_timeout;
        let is_idle = |volume: &Volume| {
            let status = volume.get_status();
            status.session_count == 0
                && status.idle_duration >= timeout
                && volume.get_manifest().attachment.is_none()
        };
        let mut tasks =
            VolumeTasks::new(&self.node.runtime, MAX_CONCURRENT_RELEASES, RELEASE_SLOT_TIMEOUT);
        loop {
            self.node.runtime.sleep(timeout / 4).await;
            let engine = self.node.get_engine().await;
            self.node.connections.retain_histories(&|id| engine.get_volume(id).is_some());
            for volume in engine.list_volumes() {
                if !is_idle(&volume) {
                    continue;
                }
                let (id, runtime) = (volume.get_id(), self.node.runtime.clone());
                let release = async move {
                    match release_volume(&volume, ReleaseKind::IfUnused).await {
                        Ok(()) => runtime.mark_coverage("idle_volume_released"),
                        Err(error) => {
                            tracing::debug!(volume = %id, %error, "kept an idle volume");
                            if matches!(error, VolumeError::Object(_)) {
                                let delay = MIN_RELEASE_RETRY_INTERVAL.saturating_sub(timeout / 4);
                                runtime.sleep(delay).await;
                            }
                        }
                    }
                };
                tasks.start_task(id, release).await;
            }
        }
    }

    pub(crate) async fn rebalance_volumes(self: Arc<Self>) {
        let Some(interval) = self.node.config.rebalance_interval else { return };
        let runtime = &self.node.runtime;
        loop {
            let (start, delay) = (runtime.now(), interval / 2 + runtime.random_duration(interval));
            while runtime.now() - start < delay {
                runtime.sleep(delay / OVERLOAD_CHECKS_PER_ROUND).await;
                if may_be_overloaded(&self.describe_source(0)) {
                    break;
                }
            }
            let mut targets = Vec::new();
            while let Some(used_targets) = Box::pin(self.move_batch(targets)).await {
                targets = used_targets;
            }
        }
    }

    /// Returns the batch's targets if all its moves have succeeded. Without the `previous_targets` of
    /// an earlier batch, a small sample first decides whether a large one is needed.
    async fn move_batch(&self, previous_targets: Vec<Incarnation>) -> Option<Vec<Incarnation>> {
        let mut volumes = self.node.get_engine().await.list_volumes();
        // An unused volume is released soon, and a move would abort its compaction.
        volumes
            .retain(|it| it.get_status().session_count > 0 && !self.mover.is_moving(it.get_id()));
        let candidates = Vec::from_iter(volumes.iter().map(|it| self.describe_candidate(it)));
        let mut included = previous_targets;
        if included.is_empty() {
            let moves = self.plan_moves(&candidates, Targets::SINGLE_SAMPLE_COUNT, &[]).await;
            included.push(moves.into_iter().next()?.1);
        }
        let loads = candidates.iter().map(|candidate| &candidate.load);
        included.extend(self.sampler.select_preferred_members(loads, MAX_PREFERRED_MEMBER_COUNT));
        let included = remove_duplicates(included);
        let moves = self.plan_moves(&candidates, Targets::BATCH_SAMPLE_COUNT, &included).await;
        let reason = moves.first()?.0.reason;
        tracing::info!(?reason, count = moves.len(), load = ?self.node.load_meter.get_server_load(), "rebalancing");
        if matches!(reason, MoveReason::Stalls | MoveReason::SlowLog) {
            self.node.runtime.record_event(&crate::events::SERVER_SLOW);
        }
        let transfers =
            moves.iter().map(|(it, target)| self.move_volume(&volumes[it.candidate_index], target));
        // After the timeout the moves continue, and the next batch omits their volumes.
        let results = self.node.runtime.timeout(BATCH_TIMEOUT, join_all(transfers)).await.ok()?;
        let targets = remove_duplicates(moves.into_iter().map(|(_, target)| target).collect());
        results.into_iter().all(|is_moved| is_moved).then_some(targets)
    }

    /// Returns each move with its target.
    async fn plan_moves(
        &self,
        candidates: &[Candidate],
        sample_count: usize,
        included: &[Incarnation],
    ) -> Vec<(PlannedMove, Incarnation)> {
        let source = self.describe_source(candidates.len());
        let mut classes = candidates.iter().map(|candidate| candidate.class);
        let unsupported_class = classes.find(|&class| !source.supports_class(class));
        let may_move = source.volume_count >= MIN_SURPLUS_COUNT
            || unsupported_class.is_some()
            || source.volume_count > 0 && may_be_overloaded(&source);
        if !may_move || self.node.is_draining() {
            return Vec::new();
        }
        let (class, own_log) = (unsupported_class.unwrap_or_default(), Some(source.server.log));
        let targets =
            self.sampler.sample_targets(class, sample_count, own_log, included).await.loads;
        let member_count = self.sampler.get_member_count();
        let planner = Planner { source, candidates, targets, member_count };
        let moves = planner.plan_moves().into_iter();
        moves.map(|it| (it, planner.targets[it.target_index].server.clone())).collect()
    }

    fn describe_source(&self, volume_count: usize) -> Target {
        let server = self.node.get_latest_engine().get_incarnation().clone();
        Target {
            volume_count: volume_count as u64,
            has_replica_disk: self.node.supports_class(Durability::Replicated),
            log_shard_index: self.node.store.get_shard_index(&keys::get_log_state_key(server.log)),
            load: self.node.load_meter.get_server_load(),
            is_slow: false,
            server,
        }
    }

    fn describe_candidate(&self, volume: &Volume) -> Candidate {
        let Node { store, load_meter, .. } = &*self.node;
        let VolumeMeasurement { load, cost, residence_time } =
            load_meter.get_volume_measurement(volume.get_id());
        let key = keys::get_manifest_key(volume.get_id());
        Candidate {
            class: volume.get_manifest().settings.durability,
            cost,
            residence_time,
            load,
            congested_shard: store.is_congested(&key).then(|| store.get_shard_index(&key)),
        }
    }

    /// Returns whether the move has succeeded.
    async fn move_volume(&self, volume: &Volume, target: &Incarnation) -> bool {
        self.node.load_meter.record_move();
        let transfer = async {
            volume.prepare_checkpoint().await?;
            self.mover.transfer_volume(volume, target, None).await
        };
        let result = transfer.await;
        match &result {
            Ok(_) => self.node.runtime.mark_coverage("volume_rebalanced"),
            Err(error) => tracing::warn!(volume = %volume.get_id(), %error, "cannot rebalance"),
        }
        result.is_ok()
    }
}

fn remove_duplicates(mut servers: Vec<Incarnation>) -> Vec<Incarnation> {
    servers.sort_by_key(|server| server.log);
    servers.dedup();
    servers
}
