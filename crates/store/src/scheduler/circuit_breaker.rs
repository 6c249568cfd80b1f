//! Reduces the retries to a shard that serves no request to a few probes.

use std::time::Duration;

use snapdisk_runtime::{Instant, Runtime, Watch};

/// The breaker opens once this many consecutive attempts have failed, over at least this duration.
const MIN_FAILURE_COUNT: u32 = 8;
const MIN_FAILURE_DURATION: Duration = Duration::from_millis(500);
const MIN_PROBE_INTERVAL: Duration = Duration::from_millis(100);
/// Bounds the time until a shard that gets only large probes is known to have recovered.
const MAX_PROBE_INTERVAL: Duration = Duration::from_secs(1);
const PROBE_BYTES_PER_SECOND: f64 = (2 << 20) as f64;

#[derive(Default)]
pub(super) struct CircuitBreaker(Watch<State>);

#[derive(Default)]
struct State {
    is_open: bool,
    /// The failed attempts since the last success.
    failure_count: u32,
    first_failure_at: Instant,
    next_probe_at: Instant,
}

impl CircuitBreaker {
    pub fn is_open(&self) -> bool {
        self.0.lock().is_open
    }

    pub fn record_success(&self) {
        if std::mem::take(&mut *self.0.lock()).is_open {
            self.0.update(|_| ());
        }
    }

    pub fn record_failure(&self, now: Instant) {
        let state = &mut *self.0.lock();
        if state.failure_count == 0 {
            state.first_failure_at = now;
        }
        state.failure_count = state.failure_count.saturating_add(1);
        state.is_open = state.failure_count >= MIN_FAILURE_COUNT
            && now - state.first_failure_at >= MIN_FAILURE_DURATION;
    }

    /// Returns whether a request of `size_bytes` may be repeated now. If the breaker is open, that
    /// request is its next probe.
    pub fn try_admit_retry(&self, now: Instant, size_bytes: u64) -> bool {
        let state = &mut *self.0.lock();
        if state.is_open {
            if now < state.next_probe_at {
                return false;
            }
            let transfer_time = Duration::from_secs_f64(size_bytes as f64 / PROBE_BYTES_PER_SECOND);
            state.next_probe_at =
                now + (MIN_PROBE_INTERVAL + transfer_time).min(MAX_PROBE_INTERVAL);
        }
        true
    }

    /// Returns once [`Self::try_admit_retry`] succeeds. The probe is a random one of the waiting
    /// requests, since only some of their keys may fail.
    pub async fn wait_for_retry(&self, runtime: &Runtime, size_bytes: u64) {
        while !self.try_admit_retry(runtime.now(), size_bytes) {
            runtime.mark_coverage("store_retry_awaited_circuit_breaker");
            let delay = self.0.lock().next_probe_at - runtime.now();
            let delay = delay + runtime.random_duration(MIN_PROBE_INTERVAL);
            runtime.timeout(delay, self.0.wait_until(|state| !state.is_open)).await.ok();
        }
    }
}
