//! The bound on a request's latency in a run without faults.
//!
//! It counts round trips to the store and includes no interval of a background task. So a request
//! that waits for a timer, because a wake-up was lost, exceeds it in the seeds with a fast store.

use std::time::Duration;

use super::Workload;

const MAX_ROUND_TRIP_COUNT: u32 = 5000;

impl Workload {
    pub(super) fn check_latency(&self, latency: Duration) {
        if !self.config.is_fault_free {
            return;
        }
        let config = &self.cluster.config;
        let round_trip = config.store.latency
            + config.store.jitter
            + *config.network.latency.end()
            + config.server.engine.log_entry_interval;
        let limit = round_trip * MAX_ROUND_TRIP_COUNT;
        assert!(
            latency <= limit,
            "a request took {latency:?} without a fault; the limit is {limit:?}"
        );
    }
}
