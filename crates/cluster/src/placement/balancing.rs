//! Background tasks that balance the load: they release idle volumes, and execute the moves that
//! [`super::planning`] chooses.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::join_all;
use parking_lot::Mutex;
use snapdisk_format::manifest::{Durability, Incarnation};
use snapdisk_format::{VolumeId, keys};
use snapdisk_runtime::{Instant, Task};
use snapdisk_volume::volume::{ReleaseKind, Volume, VolumeError};

use crate::delays::{DelayLimits, Signal};
use crate::error::OwnerError;
use crate::events;
use crate::load::VolumeMeasurement;
use crate::node::Node;
use crate::placement::load_sampling::{LoadSampler, Targets};
use crate::placement::log_relocation::LogRelocator;
use crate::placement::moves::{Mover, release_volume};
use crate::placement::planning::{Candidate, MoveReason, PlannedMove, Planner};
use crate::placement::scoring::{MIN_SURPLUS_COUNT, Target};
use crate::quarantine::Admission;
use crate::volume_tasks::VolumeTasks;

const MAX_CONCURRENT_RELEASES: usize = 16;
/// A release whose checkpoint fails leaves its segments as garbage.
const MIN_RELEASE_RETRY_INTERVAL: Duration = Duration::from_secs(5);
const RELEASE_SLOT_TIMEOUT: Duration = Duration::from_secs(30);

/// A server that may be slow or busy starts its next round after this fraction of the usual delay.
const OVERLOAD_CHECKS_PER_ROUND: u32 = 4;
const MAX_PREFERRED_MEMBER_COUNT: usize = 8;
/// After this time, the slow moves of a batch continue beside later batches.
const BATCH_TIMEOUT: Duration = Duration::from_secs(3);
/// A move that has not begun to release its volume by then is cancelled.
const MOVE_TIMEOUT: Duration = Duration::from_secs(30);
/// No batch starts while this many moves are running.
const MAX_RUNNING_MOVE_COUNT: usize = 64;
/// For this long, the limits of a sample decide whether the server may be slow.
const DELAY_LIMIT_LIFETIME: Duration = Duration::from_secs(30);

/// A move whose task returns whether it has succeeded. Dropping it cancels the move.
struct RunningMove {
    target: Incarnation,
    cost: f64,
    task: Task<bool>,
}

type RunningMoves = BTreeMap<VolumeId, RunningMove>;

/// Reduces this server's load.
pub(crate) struct Balancer {
    node: Arc<Node>,
    sampler: Arc<LoadSampler>,
    mover: Arc<Mover>,
    relocator: Arc<LogRelocator>,
    /// The limits of the last sample, and its time.
    delay_limits: Mutex<Option<(DelayLimits, Instant)>>,
}

impl Balancer {
    pub(crate) fn new(
        node: &Arc<Node>,
        sampler: &Arc<LoadSampler>,
        mover: &Arc<Mover>,
        relocator: &Arc<LogRelocator>,
    ) -> Arc<Self> {
        Arc::new(Self {
            node: node.clone(),
            sampler: sampler.clone(),
            mover: mover.clone(),
            relocator: relocator.clone(),
            delay_limits: Mutex::default(),
        })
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
        let (runtime, mut running) = (&self.node.runtime, RunningMoves::new());
        loop {
            let (start, delay) = (runtime.now(), interval / 2 + runtime.random_duration(interval));
            while runtime.now() - start < delay {
                runtime.sleep(delay / OVERLOAD_CHECKS_PER_ROUND).await;
                if self.may_be_overloaded(&self.describe_source(0)) {
                    break;
                }
            }
            let mut targets = Vec::new();
            while let Some(used_targets) = Box::pin(self.move_batch(targets, &mut running)).await {
                targets = used_targets;
            }
        }
    }

    /// Reports whether `source` may be slow or busy, which only a new sample can decide.
    fn may_be_overloaded(&self, source: &Target) -> bool {
        let (now, limits) = (self.node.runtime.now(), self.delay_limits.lock().clone());
        let limits = limits.filter(|(_, time)| now - *time < DELAY_LIMIT_LIFETIME);
        let limits = limits.map_or_else(DelayLimits::create_lowest, |(limits, _)| limits);
        source.is_busy()
            || !limits.list_slow_signals(&self.node.load_meter.get_delay_report()).is_empty()
    }

    /// Returns the batch's targets if another batch may follow at once. Without the `previous_targets`
    /// of an earlier batch, a small sample first decides whether a large one is needed.
    async fn move_batch(
        self: &Arc<Self>,
        previous_targets: Vec<Incarnation>,
        running: &mut RunningMoves,
    ) -> Option<Vec<Incarnation>> {
        running.retain(|_, it| (&mut it.task).now_or_never().is_none());
        if running.len() >= MAX_RUNNING_MOVE_COUNT {
            return None;
        }
        let mut volumes = self.node.get_engine().await.list_volumes();
        // An unused volume is released soon, and a move would abort its compaction.
        volumes.retain(|it| {
            it.get_status().session_count > 0
                && !self.mover.is_moving(it.get_id())
                && !running.contains_key(&it.get_id())
        });
        let candidates = Vec::from_iter(volumes.iter().map(|it| self.describe_candidate(it)));
        let mut included = previous_targets;
        if included.is_empty() {
            let plan = self.plan_moves(&candidates, Targets::SINGLE_SAMPLE_COUNT, &[], running);
            included.push(plan.await.into_iter().next()?.1);
        }
        let loads = candidates.iter().map(|candidate| &candidate.load);
        included.extend(self.sampler.select_preferred_members(loads, MAX_PREFERRED_MEMBER_COUNT));
        let included = remove_duplicates(included);
        let moves =
            self.plan_moves(&candidates, Targets::BATCH_SAMPLE_COUNT, &included, running).await;
        let reason = moves.first()?.0.reason;
        self.record_batch(reason, moves.len());
        let start_move = |(planned, target): (PlannedMove, Incarnation)| {
            let index = planned.candidate_index;
            let transfer = self.clone().move_volume(volumes[index].clone(), target.clone(), reason);
            let (cost, task) = (candidates[index].cost, self.node.runtime.spawn(transfer));
            (volumes[index].get_id(), RunningMove { target, cost, task })
        };
        let batch = Vec::from_iter(moves.into_iter().map(start_move));
        let targets = remove_duplicates(batch.iter().map(|(_, it)| it.target.clone()).collect());
        let results = self.wait_for_batch(batch, running).await;
        if matches!(reason, MoveReason::Busy | MoveReason::SlowUnderLoad(_)) {
            self.node.load_meter.record_load_change();
        }
        // A slow server's remaining volumes do not wait for its slow moves.
        let is_urgent = matches!(reason, MoveReason::Slow(_));
        results.into_iter().all(|result| result.unwrap_or(is_urgent)).then_some(targets)
    }

    /// Returns whether each move has succeeded, or `None` for one that it has added to `running`.
    async fn wait_for_batch(
        &self,
        batch: Vec<(VolumeId, RunningMove)>,
        running: &mut RunningMoves,
    ) -> Vec<Option<bool>> {
        let wait = async |(id, mut started): (VolumeId, RunningMove)| {
            let result = self.node.runtime.timeout(BATCH_TIMEOUT, &mut started.task).await;
            result.map_err(|_| (id, started))
        };
        let results = join_all(batch.into_iter().map(wait)).await.into_iter();
        results.map(|result| result.map_err(|slow_move| running.extend([slow_move])).ok()).collect()
    }

    fn record_batch(&self, reason: MoveReason, count: usize) {
        let Node { runtime, load_meter, .. } = &*self.node;
        let load = load_meter.get_server_load();
        let Some(signal) = reason.get_signal() else {
            return tracing::info!(?reason, count, ?load, "rebalancing");
        };
        let report = load_meter.get_delay_report();
        let values =
            Vec::from_iter((0..report.samples.len()).map(|age| report.get_value(signal, age)));
        let values =
            Vec::from_iter(values.into_iter().flatten().map(|it| (it * 1e3).round() / 1e3));
        let limit = self.delay_limits.lock().as_ref().map(|(it, _)| it.get_newest_limit(signal));
        let quarantine = load_meter.record_slowness();
        tracing::info!(?reason, count, limit, ?values, ?quarantine, ?load, "rebalancing");
        runtime.record_event(&events::SERVER_SLOW);
        if signal.depends_on_log_shard() {
            self.relocator.suspect_log_shard();
        }
    }

    /// Returns each move with its target.
    async fn plan_moves(
        &self,
        candidates: &[Candidate],
        sample_count: usize,
        included: &[Incarnation],
        running: &RunningMoves,
    ) -> Vec<(PlannedMove, Incarnation)> {
        let mut source = self.describe_source(candidates.len());
        let mut classes = candidates.iter().map(|candidate| candidate.class);
        let unsupported_class = classes.find(|&class| !source.supports_class(class));
        let may_move = source.volume_count >= MIN_SURPLUS_COUNT
            || unsupported_class.is_some()
            || source.volume_count > 0 && self.may_be_overloaded(&source);
        if !may_move || self.node.is_draining() {
            return Vec::new();
        }
        let (class, own_log) = (unsupported_class.unwrap_or_default(), Some(source.server.log));
        let Targets { loads: mut targets, delay_limits, .. } =
            self.sampler.sample_targets(class, sample_count, own_log, included).await;
        for RunningMove { target, cost, .. } in running.values() {
            source.load.iter_mut().for_each(|load| load.cost = (load.cost - cost).max(0.0));
            let sampled = targets.iter_mut().filter(|it| it.server == *target);
            sampled.for_each(|it| it.add_volume(*cost));
        }
        let mut slow_signals = Vec::new();
        if let Some(limits) = delay_limits {
            slow_signals = limits.list_slow_signals(&self.node.load_meter.get_delay_report());
            *self.delay_limits.lock() = Some((limits.repeat_newest(), self.node.runtime.now()));
        }
        let member_count = self.sampler.get_member_count();
        let planner = Planner { source, candidates, targets, member_count, slow_signals };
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
            admission: Admission::Unlimited,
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
    async fn move_volume(
        self: Arc<Self>,
        volume: Volume,
        target: Incarnation,
        reason: MoveReason,
    ) -> bool {
        let Node { runtime, load_meter, .. } = &*self.node;
        load_meter.record_move();
        let transfer = async {
            volume.prepare_checkpoint().await?;
            self.mover.transfer_volume(&volume, &target, None).await
        };
        let result =
            runtime.timeout(MOVE_TIMEOUT, transfer).await.map_err(OwnerError::create_retry);
        if let Err(error) = result.flatten() {
            tracing::warn!(volume = %volume.get_id(), %error, "cannot rebalance");
            return false;
        }
        runtime.mark_coverage("volume_rebalanced");
        match reason {
            MoveReason::Slow(Signal::Stalls) => runtime.record_event(&events::MOVED_FOR_STALLS),
            MoveReason::Slow(_) | MoveReason::SlowUnderLoad(_) => {
                runtime.record_event(&events::MOVED_FOR_COMMITS)
            }
            MoveReason::UnsupportedClass => runtime.record_event(&events::MOVED_FOR_CLASS),
            MoveReason::Busy => runtime.record_event(&events::MOVED_FOR_LOAD),
            MoveReason::Surplus => runtime.record_event(&events::MOVED_FOR_SURPLUS),
        }
        true
    }
}

fn remove_duplicates(mut servers: Vec<Incarnation>) -> Vec<Incarnation> {
    servers.sort_by_key(|server| server.log);
    servers.dedup();
    servers
}
