//! Decides which servers are too late to receive volumes. A server is compared with the
//! median of a sample, so a slow store or noise on all servers excludes none of them.

use serde::{Deserialize, Serialize};

/// A server with less lateness keeps its volumes, whatever the others report.
pub(crate) const MIN_SOURCE_LATENESS: Lateness =
    Lateness { stall_fraction: 0.08, log_write_seconds: 0.25 };
pub(crate) const MEDIAN_FACTOR: f64 = 4.0;
/// The hysteresis: a target's limit is this fraction of the limit at which its volumes would leave.
const TARGET_LIMIT_FRACTION: f64 = 0.5;

/// Two kinds of delay that a server adds to the requests of all its volumes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Lateness {
    /// The fraction of the time in which a timer was due and the process did not run.
    pub stall_fraction: f64,
    /// The latency of the server's writes to its log.
    pub log_write_seconds: f64,
}

/// The measurements that a server reports to the others.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct ServerLoad {
    /// Always zero. A server of format version 4 requires the field, but reads only its own.
    pub sustained_lateness: Lateness,
    /// The higher one of the mean lateness of the last seconds and that of the last minute.
    pub usual_lateness: Lateness,
    /// The total cost of the server's volumes, in CPUs.
    pub cost: f64,
    pub cpu_count: usize,
    /// The moves that the server's rebalancing has started in the last 10 s.
    pub recent_move_count: usize,
}

impl Lateness {
    pub(crate) fn exceeds(self, limit: Self) -> bool {
        self.stall_fraction > limit.stall_fraction
            || self.log_write_seconds > limit.log_write_seconds
    }
}

/// Returns the usual lateness above which one of `servers` receives volumes only as a last resort.
pub(crate) fn compute_target_limit(servers: impl Iterator<Item = ServerLoad>) -> Option<Lateness> {
    let loads = Vec::from_iter(servers);
    let median_index = loads.len().checked_sub(1)? / 2;
    let compute_field = |get_field: fn(Lateness) -> f64| {
        let mut values = Vec::from_iter(loads.iter().map(|load| get_field(load.usual_lateness)));
        values.sort_by(f64::total_cmp);
        let limit = get_field(MIN_SOURCE_LATENESS).max(values.get(median_index)? * MEDIAN_FACTOR);
        Some(limit * TARGET_LIMIT_FRACTION)
    };
    Some(Lateness {
        stall_fraction: compute_field(|lateness| lateness.stall_fraction)?,
        log_write_seconds: compute_field(|lateness| lateness.log_write_seconds)?,
    })
}
