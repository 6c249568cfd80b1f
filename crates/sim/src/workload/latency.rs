//! The limit on a request's latency in a run without faults.
//!
//! It counts round trips to the store and includes no interval of a background task. So a request
//! that waits for a timer, because a wake-up was lost, exceeds it in the seeds with a fast store.
//! The exception is a gateway's wait for the close of a silent connection, which `docs/nbd.md` states.

use std::time::Duration;

use super::Workload;
use super::operations::MAX_QUEUE_DEPTH;

/// With the smallest buffers, a request waits for those of all other connections, one at a time.
const MAX_ROUND_TRIP_COUNT: u32 = 100;
/// For the backoff after consecutive errors of the store, in the runs that have any.
const MAX_RETRY_DELAY: Duration = Duration::from_secs(1);
/// The documented duration of one wait for a close.
const GATEWAY_CLOSE_DELAY: Duration = Duration::from_millis(100);
/// A wait is repeated only if its connection has sent more input, which its queue depth limits.
const MAX_CLOSE_WAIT_COUNT: u32 = MAX_QUEUE_DEPTH as u32;
/// Marks the end of a wait for a close.
pub(super) const CLOSE_WAIT_EVENT: &str = "gateway_close_awaited";

impl Workload {
    pub(super) async fn limit_latency<T>(
        &self,
        reply: impl Future<Output = T>,
        gateway_host: Option<&str>,
    ) -> T {
        match self.config.is_fault_free {
            true => self.check_client_latency(reply, gateway_host).await,
            false => reply.await,
        }
    }

    pub(super) async fn check_latency<T>(&self, reply: impl Future<Output = T>) -> T {
        self.check_client_latency(reply, None).await
    }

    async fn check_client_latency<T>(
        &self,
        reply: impl Future<Output = T>,
        gateway_host: Option<&str>,
    ) -> T {
        let count_moves = || self.cluster.simulation.get_event_count("volume_moved") as u32;
        let (sent_at, initial_move_count) = (self.runtime.now(), count_moves());
        let output = reply.await;
        let latency = self.runtime.now() - sent_at;
        // A request starts again on each new owner, which has a cold cache.
        let limit = self.compute_latency_limit(1 + count_moves() - initial_move_count)
            + gateway_host.map_or(Duration::ZERO, |host| self.measure_close_waits(host, latency));
        assert!(
            latency <= limit,
            "a request took {latency:?} without a fault; the limit is {limit:?}"
        );
        output
    }

    /// Returns the part of the last `duration` in which the gateway on `host` waited for a close.
    /// Concurrent waits count once.
    fn measure_close_waits(&self, host: &str, duration: Duration) -> Duration {
        let simulation = &self.cluster.simulation;
        let mut counted_until = simulation.get_time().saturating_sub(duration);
        let mut total = Duration::ZERO;
        for end in simulation.list_event_times(CLOSE_WAIT_EVENT, host) {
            total += end.saturating_sub(counted_until).min(GATEWAY_CLOSE_DELAY);
            counted_until = counted_until.max(end);
        }
        total.min(GATEWAY_CLOSE_DELAY * MAX_CLOSE_WAIT_COUNT)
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
