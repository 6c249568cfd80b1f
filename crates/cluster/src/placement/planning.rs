//! Plans one batch of a server's rebalancing, without I/O, time or randomness.
//!
//! A move stalls its volume and leaves it with a cold cache, so each [`MoveReason`] has a threshold
//! that no other reason can undo. See `journal/placement-by-load.md` and `journal/slow-servers.md`.

use std::cmp::Reverse;
use std::time::Duration;

use snapdisk_format::manifest::Durability;

use super::scoring::{Affinity, BUSY_UTILIZATION, Target, has_surplus, score_target};
use crate::delays::Signal;
use crate::load::VolumeLoad;

/// For a server that is slow, or that lacks its volumes' class.
const MAX_URGENT_BATCH_SIZE: usize = 32;
/// Several servers can select the same target before any of their moves counts in its load.
const MAX_BATCH_SIZE: usize = 8;
/// The cluster starts this many moves in 10 s, or one for [`VOLUMES_PER_ALLOWED_MOVE`] volumes.
const MIN_CLUSTER_MOVE_LIMIT: f64 = 64.0;
const VOLUMES_PER_ALLOWED_MOVE: f64 = 10.0;
/// Multiplies that limit for slow servers, so that other moves cannot exhaust theirs.
const SLOW_SERVER_LIMIT_FACTOR: f64 = 2.0;
/// A server may be slow by its own traffic if its cost is this multiple of the others' mean, and at
/// least [`MIN_HEAVY_COST`], which is about 5 MB/s of writes.
const HEAVY_COST_FACTOR: f64 = 2.0;
const MIN_HEAVY_COST: f64 = 0.02;

/// The volumes of a slow server may raise a target's utilization to this.
const MAX_TARGET_UTILIZATION: f64 = 0.8;
/// A busy server gives volumes to a target whose utilization is lower by this much.
const MIN_UTILIZATION_GAP: f64 = 0.25;
/// The move of a volume with less of a busy server's capacity is not worth its stall.
const MIN_RELIEVED_UTILIZATION: f64 = 0.005;
/// A volume may itself cause its owner's load, and then must not visit one server after another.
const MIN_RESIDENCE_TIME: Duration = Duration::from_secs(30);
/// A server keeps this share of the mean, so that it does not become a target itself.
const MIN_SHARE_OF_MEAN: f64 = 0.9;

/// A batch has one reason.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum MoveReason {
    /// The server's delays exceed the others'. All affected volumes leave.
    Slow(Signal),
    /// The same, but the server has far more traffic than the others, which may be the cause. Half of
    /// the affected volumes leave, and the server then measures again.
    SlowUnderLoad(Signal),
    /// The server has no replica disk for its `replicated` volumes.
    UnsupportedClass,
    /// The volumes' requests occupy much more of the server's CPUs than of a target's.
    Busy,
    /// The server has many more volumes in use than a target.
    Surplus,
}

impl MoveReason {
    pub fn get_signal(self) -> Option<Signal> {
        match self {
            Self::Slow(signal) | Self::SlowUnderLoad(signal) => Some(signal),
            _ => None,
        }
    }
}

/// A volume that is in use on the planning server.
#[derive(Clone, Default)]
pub(crate) struct Candidate {
    pub class: Durability,
    /// In CPUs.
    pub cost: f64,
    pub residence_time: Duration,
    pub load: VolumeLoad,
    /// The store shard of the volume's checkpoints, if the server finds that shard congested.
    pub congested_shard: Option<usize>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct PlannedMove {
    pub reason: MoveReason,
    pub candidate_index: usize,
    pub target_index: usize,
}

/// A server's view of the cluster, which the planned moves update.
#[derive(Clone)]
pub(crate) struct Planner<'a> {
    /// Its `volume_count` is the number of `candidates`.
    pub source: Target,
    pub candidates: &'a [Candidate],
    /// A sample of the other servers.
    pub targets: Vec<Target>,
    pub member_count: usize,
    /// The signals by which `source` is slow, compared with `targets`.
    pub slow_signals: Vec<Signal>,
}

impl Planner<'_> {
    pub fn plan_moves(&self) -> Vec<PlannedMove> {
        let plans = self.list_reasons().into_iter().map(|reason| self.clone().plan_batch(reason));
        plans.into_iter().find(|moves| !moves.is_empty()).unwrap_or_default()
    }

    /// In descending order of priority. A busy server is relieved before its commits count, since
    /// its load may explain them.
    fn list_reasons(&self) -> Vec<MoveReason> {
        let has_stalls = self.slow_signals.contains(&Signal::Stalls);
        let mut reasons = Vec::from_iter(has_stalls.then_some(MoveReason::Slow(Signal::Stalls)));
        reasons.extend((!self.source.has_replica_disk).then_some(MoveReason::UnsupportedClass));
        reasons.extend(self.source.is_busy().then_some(MoveReason::Busy));
        let targets = || self.iterate_healthy_targets();
        let mean_cost = targets().map(Target::get_cost).sum::<f64>() / targets().count() as f64;
        let is_heavy = self.source.get_cost() > MIN_HEAVY_COST.max(mean_cost * HEAVY_COST_FACTOR);
        let signals = self.slow_signals.iter().copied().filter(|&it| it != Signal::Stalls);
        reasons.extend(signals.map(if is_heavy {
            MoveReason::SlowUnderLoad
        } else {
            MoveReason::Slow
        }));
        reasons.push(MoveReason::Surplus);
        reasons
    }

    /// Returns this server's share of the moves that the cluster's limit still allows. The sample
    /// provides estimates of the cluster's volumes, its recent moves and its servers that need moves.
    fn compute_move_limit(&self, reason: MoveReason) -> usize {
        let scale = self.member_count.saturating_sub(1) as f64 / self.targets.len().max(1) as f64;
        let estimate_total = |get_value: &dyn Fn(&Target) -> f64| {
            get_value(&self.source) + self.targets.iter().map(get_value).sum::<f64>() * scale
        };
        let volume_count = estimate_total(&|server| server.volume_count as f64);
        let move_count =
            estimate_total(&|it| it.load.map_or(0.0, |it| it.recent_move_count as f64));
        let is_source_slow = reason.get_signal().is_some();
        let open_targets = self.iterate_healthy_targets().filter(|it| !it.is_quarantined());
        let emptiest = open_targets.min_by_key(|it| it.volume_count).filter(|_| !is_source_slow);
        let source_count = estimate_total(&|server| {
            let has_surplus = emptiest.is_some_and(|it| has_surplus(server.volume_count, it));
            let is_overloaded = server.volume_count > 0 && (server.is_slow || server.is_busy());
            f64::from(has_surplus || is_overloaded)
        });
        let factor = if is_source_slow { SLOW_SERVER_LIMIT_FACTOR } else { 1.0 };
        let limit = MIN_CLUSTER_MOVE_LIMIT.max(volume_count / VOLUMES_PER_ALLOWED_MOVE) * factor;
        ((limit - move_count) / source_count.max(1.0)).ceil() as usize
    }

    fn iterate_healthy_targets(&self) -> impl Iterator<Item = &Target> {
        self.targets.iter().filter(|target| !target.is_slow)
    }

    fn compute_mean(&self, get_value: impl Fn(&Target) -> f64) -> f64 {
        let servers = || self.iterate_healthy_targets().chain([&self.source]);
        servers().map(get_value).sum::<f64>() / servers().count() as f64
    }

    /// Returns the number of moves that `reason` justifies in one batch.
    fn compute_batch_size(&self, reason: MoveReason) -> usize {
        match reason {
            MoveReason::Slow(_) | MoveReason::UnsupportedClass => MAX_URGENT_BATCH_SIZE,
            MoveReason::SlowUnderLoad(signal) => {
                let affected = self.candidates.iter().filter(|it| signal.affects_class(it.class));
                affected.count().div_ceil(2).min(MAX_URGENT_BATCH_SIZE)
            }
            MoveReason::Busy | MoveReason::Surplus => MAX_BATCH_SIZE,
        }
    }

    fn plan_batch(mut self, reason: MoveReason) -> Vec<PlannedMove> {
        let batch_size = self.compute_batch_size(reason).min(self.compute_move_limit(reason));
        if reason.get_signal().is_some_and(Signal::depends_on_log_shard) {
            self.avoid_log_shard();
        }
        let mut moves = Vec::new();
        let mut remaining_indexes = Vec::from_iter(0..self.candidates.len());
        while moves.len() < batch_size && self.is_above_mean(reason) {
            let options = remaining_indexes.iter().filter_map(|&candidate_index| {
                let target_index = self.select_target(reason, &self.candidates[candidate_index])?;
                Some(PlannedMove { reason, candidate_index, target_index })
            });
            let Some(best) = options.min_by_key(|option| self.rank_move(option)) else { break };
            let cost = self.candidates[best.candidate_index].cost;
            self.source.remove_volume(cost);
            self.targets[best.target_index].add_volume(cost);
            remaining_indexes.retain(|&index| index != best.candidate_index);
            moves.push(best);
        }
        moves
    }

    /// The other logs on the shard of the source's may be as slow, and not know it yet.
    fn avoid_log_shard(&mut self) {
        let shard_index = self.source.log_shard_index;
        if self.iterate_healthy_targets().any(|target| target.log_shard_index != shard_index) {
            self.targets.iter_mut().for_each(|it| it.is_slow |= it.log_shard_index == shard_index);
        }
    }

    fn is_above_mean(&self, reason: MoveReason) -> bool {
        let get_value: fn(&Target) -> f64 = match reason {
            MoveReason::Busy => |server| server.get_utilization(0.0),
            MoveReason::Surplus => |server| server.volume_count as f64,
            _ => return true,
        };
        get_value(&self.source) > self.compute_mean(get_value) * MIN_SHARE_OF_MEAN
    }

    fn select_target(&self, reason: MoveReason, volume: &Candidate) -> Option<usize> {
        let targets = self.targets.iter().enumerate();
        let eligible = targets.filter(|(_, target)| self.is_move_useful(reason, volume, target));
        let compute_score = |target: &Target| {
            let utilization = (reason == MoveReason::Busy).then(|| target.get_utilization(0.0));
            (utilization.map(convert_to_key), score_target(target, volume.class, &volume.load))
        };
        eligible.min_by_key(|(_, target)| compute_score(target)).map(|(index, _)| index)
    }

    fn is_move_useful(&self, reason: MoveReason, volume: &Candidate, target: &Target) -> bool {
        let source = &self.source;
        let loses_class =
            source.supports_class(volume.class) && !target.supports_class(volume.class);
        // A move pauses the volume for a checkpoint. A slow server may be alone in finding a shard
        // congested, as another server's fast log on that shard proves. If its own log is there, the
        // volume already waits for that shard.
        let is_shard_congested = volume.congested_shard.is_some_and(|shard_index| {
            let mut servers = self.iterate_healthy_targets().chain([source]);
            reason.get_signal().is_none() || !servers.any(|it| it.log_shard_index == shard_index)
        });
        if target.is_slow || loses_class || is_shard_congested {
            return false;
        }
        let (source_before, target_before) =
            (source.get_utilization(0.0), target.get_utilization(0.0));
        let source_after = source.get_utilization(-volume.cost);
        let target_after = target.get_utilization(volume.cost);
        // A slow server cannot serve the volume well either, so an idle target takes any volume.
        let has_capacity =
            target_after <= MAX_TARGET_UTILIZATION || target_before <= MIN_UTILIZATION_GAP;
        let has_settled =
            volume.load.previous_owner.is_none() || volume.residence_time >= MIN_RESIDENCE_TIME;
        match reason {
            MoveReason::Slow(signal) => has_capacity && signal.affects_class(volume.class),
            // A volume that causes most of the load would make its target slow, so it leaves last.
            MoveReason::SlowUnderLoad(signal) => {
                let mut affected =
                    self.candidates.iter().filter(|it| signal.affects_class(it.class));
                let total_cost: f64 = self.candidates.iter().map(|it| it.cost).sum();
                has_capacity
                    && signal.affects_class(volume.class)
                    && (volume.cost <= total_cost / 2.0 || has_settled && affected.nth(1).is_none())
            }
            MoveReason::UnsupportedClass => {
                !source.supports_class(volume.class) && target.supports_class(volume.class)
            }
            MoveReason::Busy => {
                target.load.is_some()
                    && has_settled
                    && source_before - target_before >= MIN_UTILIZATION_GAP
                    && source_before - source_after >= MIN_RELIEVED_UTILIZATION
                    && target_after <= source_after + MIN_UTILIZATION_GAP / 2.0
            }
            // The source keeps a volume that causes most of its load.
            MoveReason::Surplus => {
                has_surplus(source.volume_count, target)
                    && !target.is_quarantined()
                    && source_after >= source_before / 2.0
                    && target_after <= source_after.max(BUSY_UTILIZATION / 2.0)
            }
        }
    }

    /// The move with the lowest rank is planned first.
    fn rank_move(&self, planned: &PlannedMove) -> impl Ord + use<> {
        let (source, target) = (&self.source, &self.targets[planned.target_index]);
        let Candidate { load, cost, .. } = &self.candidates[planned.candidate_index];
        let [source_rank, target_rank] =
            [source, target].map(|it| Affinity::compute(load, &it.server));
        let cost_rank = match planned.reason {
            // Volumes of this cost equalize the two servers' volume counts and costs together.
            MoveReason::Surplus => {
                let count_gap = (source.volume_count - target.volume_count) as f64;
                (cost - (source.get_cost() - target.get_cost()) / count_gap).abs()
            }
            _ => -cost,
        };
        (Reverse(target_rank as i8 - source_rank as i8), convert_to_key(cost_rank))
    }
}

fn convert_to_key(value: f64) -> i64 {
    (value * 1e6) as i64
}

#[cfg(test)]
mod tests;
