//! Plans one batch of a server's rebalancing, without I/O, time or randomness.
//!
//! A move stalls its volume and leaves it with a cold cache, so each [`MoveReason`] has a threshold
//! that no other reason can undo. See `journal/placement-by-load.md`.

use std::cmp::Reverse;
use std::time::Duration;

use snapdisk_format::manifest::Durability;

use super::scoring::{Affinity, BUSY_UTILIZATION, Target, has_surplus, score_target};
use crate::lateness::{MIN_SOURCE_LATENESS, compute_source_limit};
use crate::load::{Lateness, VolumeLoad};

/// For a server that is slow, or that lacks its volumes' class.
const MAX_URGENT_BATCH_SIZE: usize = 32;
/// Several servers can select the same target before any of their moves counts in its load.
const MAX_BATCH_SIZE: usize = 8;
/// The cluster starts this many moves in 10 s, or one for [`VOLUMES_PER_ALLOWED_MOVE`] volumes.
const MIN_CLUSTER_MOVE_LIMIT: f64 = 64.0;
const VOLUMES_PER_ALLOWED_MOVE: f64 = 10.0;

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

/// In descending order of priority. A batch has one reason.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum MoveReason {
    /// The server's process stalls much more than the others'. All its volumes leave.
    Stalls,
    /// The server's log is much slower than the others'. Half of its volumes leave, since their own
    /// traffic may be the cause.
    SlowLog,
    /// The server has no replica disk for its `replicated` volumes.
    UnsupportedClass,
    /// The volumes' requests occupy much more of the server's CPUs than of a target's.
    Busy,
    /// The server has many more volumes in use than a target.
    Surplus,
}

const REASONS: [MoveReason; 5] = [
    MoveReason::Stalls,
    MoveReason::SlowLog,
    MoveReason::UnsupportedClass,
    MoveReason::Busy,
    MoveReason::Surplus,
];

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
}

/// Reports whether `source` may be slow or busy, which only a comparison with others can decide.
pub(crate) fn may_be_overloaded(source: &Target) -> bool {
    source.is_busy() || source.get_sustained_lateness().exceeds(MIN_SOURCE_LATENESS)
}

impl Planner<'_> {
    pub fn plan_moves(&self) -> Vec<PlannedMove> {
        let move_limit = self.compute_move_limit();
        let plans = REASONS.into_iter().map(|reason| self.clone().plan_batch(reason, move_limit));
        plans.into_iter().find(|moves| !moves.is_empty()).unwrap_or_default()
    }

    /// Returns this server's share of the moves that the cluster's limit still allows. The sample
    /// provides estimates of the cluster's volumes, its recent moves and its servers that need moves.
    fn compute_move_limit(&self) -> usize {
        let scale = self.member_count.saturating_sub(1) as f64 / self.targets.len().max(1) as f64;
        let estimate_total = |get_value: &dyn Fn(&Target) -> f64| {
            get_value(&self.source) + self.targets.iter().map(get_value).sum::<f64>() * scale
        };
        let volume_count = estimate_total(&|server| server.volume_count as f64);
        let move_count =
            estimate_total(&|it| it.load.map_or(0.0, |it| it.recent_move_count as f64));
        let emptiest = self.iterate_healthy_targets().min_by_key(|target| target.volume_count);
        let source_count = estimate_total(&|server| {
            let has_surplus = emptiest.is_some_and(|it| has_surplus(server.volume_count, it));
            let is_overloaded = server.volume_count > 0 && (server.is_slow || server.is_busy());
            f64::from(has_surplus || is_overloaded)
        });
        let limit = MIN_CLUSTER_MOVE_LIMIT.max(volume_count / VOLUMES_PER_ALLOWED_MOVE);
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
        let Lateness { stall_fraction, log_write_seconds } = self.source.get_sustained_lateness();
        let limits = compute_source_limit(self.targets.iter().filter_map(|target| target.load));
        let (applies, size) = match reason {
            MoveReason::Stalls => {
                (limits.is_some_and(|it| stall_fraction > it.stall_fraction), MAX_URGENT_BATCH_SIZE)
            }
            MoveReason::SlowLog => (
                limits.is_some_and(|it| log_write_seconds > it.log_write_seconds)
                    && self.source.load.is_some_and(|load| load.recent_move_count == 0),
                self.candidates.len().div_ceil(2).min(MAX_URGENT_BATCH_SIZE),
            ),
            MoveReason::UnsupportedClass => (!self.source.has_replica_disk, MAX_URGENT_BATCH_SIZE),
            MoveReason::Busy => (self.source.is_busy(), MAX_BATCH_SIZE),
            MoveReason::Surplus => (true, MAX_BATCH_SIZE),
        };
        if applies { size } else { 0 }
    }

    fn plan_batch(mut self, reason: MoveReason, move_limit: usize) -> Vec<PlannedMove> {
        let (mut moves, batch_size) = (Vec::new(), self.compute_batch_size(reason).min(move_limit));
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
        // congested, as another server's fast log on that shard proves.
        let is_shard_congested = volume.congested_shard.is_some_and(|shard_index| {
            !matches!(reason, MoveReason::Stalls | MoveReason::SlowLog)
                || !self.iterate_healthy_targets().any(|it| it.log_shard_index == shard_index)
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
            MoveReason::Stalls => has_capacity,
            MoveReason::SlowLog => has_capacity && has_settled,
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
