//! The limit on a request's latency in a run without faults.
//!
//! It counts round trips to the store and includes no interval of a background task. So a request
//! that waits for a timer, because a wake-up was lost, exceeds it in the seeds with a fast store.

use std::time::Duration;

use super::Workload;

/// With the smallest buffers, a request waits for those of all other connections, one at a time.
const MAX_ROUND_TRIP_COUNT: u32 = 100;
/// For the backoff after consecutive errors of the store, in the runs that have any.
const MAX_RETRY_DELAY: Duration = Duration::from_secs(1);

impl Workload {
    pub(super) async fn limit_latency<T>(&self, reply: impl Future<Output = T>) -> T {
        if self.config.is_fault_free { self.check_latency(reply).await } else { reply.await }
    }

    pub(super) async fn check_latency<T>(&self, reply: impl Future<Output = T>) -> T {
        let count_moves = || self.cluster.simulation.get_event_count("volume_moved") as u32;
        let (sent_at, initial_move_count) = (self.runtime.now(), count_moves());
        let output = reply.await;
        let latency = self.runtime.now() - sent_at;
        // A request starts again on each new owner, which has a cold cache.
        let limit = self.compute_latency_limit(1 + count_moves() - initial_move_count);
        assert!(
            latency <= limit,
            "a request took {latency:?} without a fault; the limit is {limit:?}"
        );
        output
    }

    fn compute_latency_limit(&self, attempt_count: u32) -> Duration {
        let config = &self.cluster.config;
        let round_trip = config.store.latency
            + config.store.jitter
            + *config.network.latency.end()
            + config.server.engine.log_entry_interval;
        let has_errors = config.store.applied_error_probability > 0.0;
        round_trip * MAX_ROUND_TRIP_COUNT * attempt_count + MAX_RETRY_DELAY * u32::from(has_errors)
    }
}
