//! The limit on a request's latency in a run without faults.
//!
//! It counts round trips to the store and includes no interval of a background task. So a request
//! that waits for a timer, because a wake-up was lost, exceeds it in the seeds with a fast store.
//! The exception is a gateway's wait for the close of a silent connection, which `docs/nbd.md` states.

use std::time::Duration;

use super::Workload;

/// With the smallest buffers, a request waits for those of all other connections, one at a time.
const MAX_ROUND_TRIP_COUNT: u32 = 100;
/// For the backoff after consecutive errors of the store, in the runs that have any.
const MAX_RETRY_DELAY: Duration = Duration::from_secs(1);
/// The documented duration of one wait for a close.
const GATEWAY_CLOSE_DELAY: Duration = Duration::from_millis(100);

impl Workload {
    pub(super) async fn limit_latency<T>(
        &self,
        reply: impl Future<Output = T>,
        is_gateway: bool,
    ) -> T {
        match self.config.is_fault_free {
            true => self.check_client_latency(reply, is_gateway).await,
            false => reply.await,
        }
    }

    pub(super) async fn check_latency<T>(&self, reply: impl Future<Output = T>) -> T {
        self.check_client_latency(reply, false).await
    }

    async fn check_client_latency<T>(&self, reply: impl Future<Output = T>, is_gateway: bool) -> T {
        let observe_event = |name| {
            let get_count = move || self.cluster.simulation.get_event_count(name) as u32;
            let initial_count = get_count();
            move || get_count() - initial_count
        };
        let count_moves = observe_event("volume_moved");
        let count_close_waits = observe_event("gateway_close_awaited");
        let sent_at = self.runtime.now();
        let output = reply.await;
        let latency = self.runtime.now() - sent_at;
        // A request starts again on each new owner, which has a cold cache.
        let limit = self.compute_latency_limit(1 + count_moves())
            + GATEWAY_CLOSE_DELAY * if is_gateway { count_close_waits() } else { 0 };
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
