//! The limit on a request's latency in a run without faults.
//!
//! It counts round trips to the store and includes no interval of a background task. So a request
//! that waits for a timer, because a wake-up was lost, exceeds it in the seeds with a fast store.
//! The exceptions are the waits that `docs/nbd.md` states: a gateway's for the close of a silent
//! connection, and a server's for the older requests of another connection. Both are measured.

use std::sync::Arc;
use std::time::Duration;

use snapdisk_workload::BLOCK_BYTES;

use super::Workload;
use super::operations::{AllowedWait, MAX_QUEUE_DEPTH};
use crate::cluster::Node;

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
/// The documented limit of a write's wait for older requests.
const MAX_ORDER_WAIT: Duration = Duration::from_millis(1200);
const ORDER_POLL_INTERVAL: Duration = Duration::from_millis(5);
/// Marks the start of each [`ORDER_POLL_INTERVAL`] of that wait.
pub(super) const ORDER_WAIT_EVENT: &str = "write_waited_for_older_requests";
/// A checkpoint stores a segment, the manifest and its version record in sequence.
const CHECKPOINT_ROUND_TRIP_COUNT: u32 = 3;

impl Workload {
    pub(super) async fn limit_latency<T>(
        &self,
        reply: impl Future<Output = T>,
        allowed_wait: Option<AllowedWait<'_>>,
        queued_count: usize,
    ) -> T {
        match self.config.is_fault_free {
            true => self.check_client_latency(reply, allowed_wait, queued_count).await,
            false => reply.await,
        }
    }

    pub(super) async fn check_latency<T>(&self, reply: impl Future<Output = T>) -> T {
        self.check_client_latency(reply, None, 0).await
    }

    async fn check_client_latency<T>(
        &self,
        reply: impl Future<Output = T>,
        allowed_wait: Option<AllowedWait<'_>>,
        queued_count: usize,
    ) -> T {
        let count_moves = || self.cluster.simulation.get_event_count("volume_moved") as u32;
        let (sent_at, initial_move_count) = (self.runtime.now(), count_moves());
        let find_owner = || match allowed_wait {
            Some(AllowedWait::OlderRequests { volume_name }) => {
                self.cluster.find_owner(volume_name)
            }
            _ => None,
        };
        let initial_owner = find_owner();
        let output = reply.await;
        let latency = self.runtime.now() - sent_at;
        // A request starts again on each new owner, which has a cold cache.
        let mut limit = self.compute_latency_limit(1 + count_moves() - initial_move_count);
        if latency > limit {
            limit += self.compute_queue_time(queued_count);
            limit += match allowed_wait {
                Some(AllowedWait::Close { gateway_host }) => {
                    self.measure_close_waits(gateway_host, latency)
                }
                _ => self.measure_order_waits([initial_owner, find_owner()], latency),
            };
        }
        assert!(
            latency <= limit,
            "a request took {latency:?} without a fault; the limit is {limit:?}"
        );
        output
    }

    /// Returns the part of the last `duration` in which the gateway on `host` waited for a close.
    fn measure_close_waits(&self, host: &str, duration: Duration) -> Duration {
        let ends = self.cluster.simulation.list_event_times(CLOSE_WAIT_EVENT, host);
        self.measure_waits(ends, GATEWAY_CLOSE_DELAY, duration)
            .min(GATEWAY_CLOSE_DELAY * MAX_CLOSE_WAIT_COUNT)
    }

    /// Returns the longest part of the last `duration` in which the writes on one of `owners` waited for older requests.
    fn measure_order_waits(&self, owners: [Option<Arc<Node>>; 2], duration: Duration) -> Duration {
        let waits = owners.iter().flatten().map(|node| {
            let starts = self.cluster.simulation.list_event_times(ORDER_WAIT_EVENT, &node.name);
            self.measure_waits(starts, ORDER_POLL_INTERVAL, duration)
        });
        waits.max().unwrap_or_default().min(MAX_ORDER_WAIT)
    }

    /// Sums the waits of `wait_duration` at `times` within the last `duration`. Concurrent waits count once.
    fn measure_waits(
        &self,
        times: Vec<Duration>,
        wait_duration: Duration,
        duration: Duration,
    ) -> Duration {
        let mut counted_until = self.cluster.simulation.get_time().saturating_sub(duration);
        let mut total = Duration::ZERO;
        for time in times {
            total += time.saturating_sub(counted_until).min(wait_duration);
            counted_until = counted_until.max(time);
        }
        total
    }

    /// If the write buffer cannot hold one request of each volume, each of the `queued_count` earlier
    /// requests of a volume can wait for a checkpoint of every volume.
    fn compute_queue_time(&self, queued_count: usize) -> Duration {
        let volume_count = self.config.max_volume_count;
        let needed_bytes = volume_count as u64 * self.config.max_request_block_count * BLOCK_BYTES;
        if self.cluster.config.server.engine.write_buffer_bytes >= needed_bytes {
            return Duration::ZERO;
        }
        self.compute_round_trip()
            * CHECKPOINT_ROUND_TRIP_COUNT
            * (queued_count * volume_count) as u32
    }

    fn compute_round_trip(&self) -> Duration {
        let config = &self.cluster.config;
        config.store.latency
            + config.store.jitter
            + *config.network.latency.end()
            + config.server.engine.log_entry_interval
    }

    fn compute_latency_limit(&self, attempt_count: u32) -> Duration {
        let has_errors = self.cluster.config.store.applied_error_probability > 0.0;
        self.compute_round_trip() * MAX_ROUND_TRIP_COUNT * attempt_count
            + MAX_RETRY_DELAY * u32::from(has_errors)
    }
}
