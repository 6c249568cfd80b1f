//! The counters of one gateway process.

use std::time::Duration;

use serde::{Deserialize, Serialize};

/// A request that has waited this long is stalled.
const MIN_STALL_DURATION: Duration = Duration::from_millis(500);

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct GatewayStatistics {
    /// The periods in which some request was stalled.
    pub stall_count: u64,
    pub total_stall_duration: Duration,
    /// The age of the oldest request, or zero if it is not stalled.
    pub current_stall_duration: Duration,
    /// The links that have been opened, including the first.
    pub link_count: u64,
    /// The acknowledged writes that a new link's server lacked.
    pub replayed_write_count: u64,
    /// The payload of the writes that are not yet durable.
    pub retained_bytes: u64,
}

impl GatewayStatistics {
    /// Call it every `interval`, with the age of the oldest incomplete request.
    pub(crate) fn record_request_age(&mut self, age: Duration, interval: Duration) {
        if age < MIN_STALL_DURATION {
            self.current_stall_duration = Duration::ZERO;
            return;
        }
        self.stall_count += u64::from(self.current_stall_duration.is_zero());
        self.total_stall_duration += interval;
        self.current_stall_duration = age;
    }
}
