//! Decides which servers are slow, from the delays that each has measured in the last seconds.
//!
//! Each second is compared with the median of a sample of servers, so a slow store or noise on all
//! servers makes none of them slow. The excess accumulates until it outweighs the pause of a move:
//! within four seconds for a large one, and never for a single pause. See `journal/slow-servers.md`.

use serde::{Deserialize, Serialize};
use snapdisk_format::manifest::Durability;

use crate::lateness::{MEDIAN_FACTOR, MIN_SOURCE_LATENESS, ServerLoad};
use crate::quarantine::Admission;

/// The seconds that a [`DelayReport`] covers.
pub(crate) const REPORTED_SAMPLE_COUNT: usize = 30;
const RECENT_SAMPLE_COUNT: usize = 5;

const COMMIT_WAIT_FACTOR: f32 = 1.5;
/// On a fast store, the pacing of entries alone multiplies the waits of a busy server.
const MIN_COMMIT_EXCESS_SECONDS: f32 = 0.04;
/// The lowest limit of [`Signal::Stalls`] in a second in which no stall reaches
/// [`MIN_COMMIT_EXCESS_SECONDS`]. No request waits long then, so only the lost capacity counts.
const MIN_SHORT_STALL_LIMIT: f32 = 0.12;
/// Estimates the commit waits of a server that has measured none, from its log writes.
const COMMIT_WAIT_PER_LOG_WRITE: f32 = 2.0;
/// With this many servers that have measured a signal, the reference needs no estimates.
const MIN_MEASURED_COUNT: usize = 3;

/// What one second can add to the accumulated excess, in multiples of its limit.
const EXCESS_RANGE: (f32, f32) = (-0.5, 1.0);
/// Bounds the time for which a score remains above 1 after a recovery.
const MAX_SCORE: f32 = 1.5;

/// A delay that a server measures for each second.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Signal {
    /// The fraction of the time in which the process did not run. No commit wait includes the time
    /// of a request in its socket.
    Stalls,
    /// The 90th percentile of the waits of small commits, in seconds.
    StoreCommits,
    ReplicatedCommits,
    /// The median latency of log entries or lease renewals, in seconds. A server without commits
    /// has it too.
    LogWrites,
}

impl Signal {
    pub const ALL: [Self; 4] =
        [Self::Stalls, Self::StoreCommits, Self::ReplicatedCommits, Self::LogWrites];

    pub fn affects_class(self, class: Durability) -> bool {
        match self {
            Self::StoreCommits => class == Durability::Store,
            Self::ReplicatedCommits => class == Durability::Replicated,
            Self::Stalls | Self::LogWrites => true,
        }
    }

    /// Reports whether a slow shard of the server's log can be the cause.
    pub fn depends_on_log_shard(self) -> bool {
        matches!(self, Self::StoreCommits | Self::LogWrites)
    }

    fn compute_limit(self, median: f32) -> f32 {
        let multiple = median * MEDIAN_FACTOR as f32;
        match self {
            Self::Stalls => multiple.max(MIN_SOURCE_LATENESS.stall_fraction as f32),
            Self::LogWrites => multiple.max(MIN_SOURCE_LATENESS.log_write_seconds as f32),
            Self::StoreCommits | Self::ReplicatedCommits => {
                (median * COMMIT_WAIT_FACTOR).max(median + MIN_COMMIT_EXCESS_SECONDS)
            }
        }
    }

    /// Returns the accumulated excess at which a server is slow.
    fn get_excess_threshold(self) -> f32 {
        match self {
            // The replacement of a slow peer is cheaper, so it has time to help first.
            Self::ReplicatedCommits => 8.0,
            _ => 4.0,
        }
    }

    fn estimate_value(self, load: &ServerLoad) -> f32 {
        let log_write_seconds = load.usual_lateness.log_write_seconds as f32;
        match self {
            Self::Stalls => load.usual_lateness.stall_fraction as f32,
            Self::LogWrites => log_write_seconds,
            _ => log_write_seconds * COMMIT_WAIT_PER_LOG_WRITE,
        }
    }
}

/// The value of each [`Signal`] in one second. A class without commits has none.
pub(crate) type DelaySample = [Option<f32>; Signal::ALL.len()];

/// A server of format version 4 reports none.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct DelayReport {
    /// Newest first.
    pub samples: Vec<DelaySample>,
    pub admission: Admission,
    /// The longest stall of each sample, in seconds. It is not sent, so a server with short stalls
    /// stops being a target before its volumes leave.
    #[serde(skip)]
    pub max_stall_seconds: Vec<f32>,
}

impl DelayReport {
    pub fn get_value(&self, signal: Signal, age: usize) -> Option<f32> {
        self.samples.get(age)?[signal as usize]
    }

    /// Returns the value of `signal` at `age` as a multiple of its limit.
    fn compute_ratio(&self, signal: Signal, age: usize, limit: f32) -> Option<f32> {
        let has_short_stalls = signal == Signal::Stalls
            && self.max_stall_seconds.get(age).is_some_and(|&it| it < MIN_COMMIT_EXCESS_SECONDS);
        let limit = if has_short_stalls { limit.max(MIN_SHORT_STALL_LIMIT) } else { limit };
        Some(self.get_value(signal, age)? / limit)
    }

    /// Returns the higher one of the mean of the last seconds and that of all.
    pub fn compute_usual_value(&self, signal: Signal) -> Option<f32> {
        let compute_mean = |sample_count| {
            let values = (0..sample_count).filter_map(|age| self.get_value(signal, age));
            let count = values.clone().count();
            (count > 0).then(|| values.sum::<f32>() / count as f32)
        };
        let means = [RECENT_SAMPLE_COUNT, REPORTED_SAMPLE_COUNT].map(compute_mean);
        means.into_iter().flatten().reduce(f32::max)
    }
}

/// The limit of each signal in each of the last seconds, newest first.
#[derive(Clone, Debug)]
pub(crate) struct DelayLimits([[f32; REPORTED_SAMPLE_COUNT]; Signal::ALL.len()]);

impl DelayLimits {
    /// Returns the limits that no sample of servers can undercut.
    pub fn create_lowest() -> Self {
        Self(Signal::ALL.map(|signal| [signal.compute_limit(0.0); REPORTED_SAMPLE_COUNT]))
    }

    /// Returns `None` if `servers` is empty, or if half of them were slow lately. Each such server
    /// raises the limits, so moves cannot concentrate the volumes on ever fewer servers.
    pub fn compute(servers: &[(&ServerLoad, Option<&DelayReport>)]) -> Option<Self> {
        let (mut servers, server_count) = (servers.to_vec(), servers.len());
        servers.retain(|(_, report)| report.is_none_or(|it| it.admission != Admission::Refused));
        let slow_count = server_count - servers.len();
        if slow_count * 2 >= server_count {
            return None;
        }
        let quantile = (server_count / 2) as f32 / servers.len() as f32;
        Some(Self(Signal::ALL.map(|signal| compute_signal_limits(signal, &servers, quantile))))
    }

    /// Returns the newest limits for all seconds. Unlike `self`, they need no alignment in time.
    pub fn repeat_newest(&self) -> Self {
        Self(self.0.map(|limits| [limits[0]; REPORTED_SAMPLE_COUNT]))
    }

    pub fn get_newest_limit(&self, signal: Signal) -> f32 {
        self.0[signal as usize][0]
    }

    /// Returns the accumulated excess of `report` over the limits. From 1 on, the server is slow.
    pub fn compute_score(&self, report: &DelayReport, signal: Signal) -> f32 {
        let limits = self.0[signal as usize].iter().enumerate().rev();
        let ratios = limits.filter_map(|(age, &limit)| report.compute_ratio(signal, age, limit));
        ratios.fold(0.0, |score, ratio| {
            let excess = (ratio - 1.0).clamp(EXCESS_RANGE.0, EXCESS_RANGE.1);
            (score + excess / signal.get_excess_threshold()).clamp(0.0, MAX_SCORE)
        })
    }

    pub fn list_slow_signals(&self, report: &DelayReport) -> Vec<Signal> {
        Vec::from_iter(Signal::ALL.into_iter().filter(|&it| self.compute_score(report, it) >= 1.0))
    }
}

fn compute_signal_limits(
    signal: Signal,
    servers: &[(&ServerLoad, Option<&DelayReport>)],
    quantile: f32,
) -> [f32; REPORTED_SAMPLE_COUNT] {
    let measure = |report: Option<&DelayReport>| report?.compute_usual_value(signal);
    let measured_count = servers.iter().filter_map(|(_, report)| measure(*report)).count();
    let usual_values = Vec::from_iter(servers.iter().filter_map(|&(load, report)| {
        let estimate = (measured_count < MIN_MEASURED_COUNT).then(|| signal.estimate_value(load));
        Some((report, measure(report).or(estimate)?))
    }));
    let select_quantile = |mut values: Vec<f32>| {
        let index = ((values.len() as f32 * quantile + 0.01) as usize).min(values.len() - 1);
        *values.select_nth_unstable_by(index, f32::total_cmp).1
    };
    let usual_median = select_quantile(usual_values.iter().map(|(_, value)| *value).collect());
    let medians: [f32; REPORTED_SAMPLE_COUNT] = std::array::from_fn(|age| {
        let get_value = |&(report, usual_value): &(Option<&DelayReport>, f32)| {
            report.and_then(|report| report.get_value(signal, age)).unwrap_or(usual_value)
        };
        select_quantile(usual_values.iter().map(get_value).collect())
    });
    // The seconds of two servers are offset by up to one.
    std::array::from_fn(|age| {
        let neighbours = &medians[age.saturating_sub(1)..(age + 2).min(REPORTED_SAMPLE_COUNT)];
        signal.compute_limit(neighbours.iter().copied().fold(usual_median, f32::max))
    })
}

#[cfg(test)]
mod tests;
