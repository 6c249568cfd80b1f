//! The progress of a request's or a response's body, which a backend reports and timeouts follow.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use snapdisk_runtime::{Instant, Runtime, TimeoutError};

/// Each such part of a body restarts its timeout. So a connection that only trickles times out.
const STEP_COUNT: u64 = 8;
const MIN_STEP_BYTES: u64 = 128 << 10;

tokio::task_local! {
    static CURRENT_PROGRESS: Option<TransferProgress>;
}

/// Of one copy of a request.
#[derive(Clone)]
pub struct TransferProgress(Arc<Shared>);

struct Shared {
    runtime: Runtime,
    /// Zero if unknown.
    size_bytes: u64,
    state: Mutex<ProgressState>,
}

#[derive(Clone, Copy, Default)]
pub(crate) struct ProgressState {
    pub byte_count: u64,
    pub first_byte_at: Option<Instant>,
    pub last_byte_at: Option<Instant>,
    pub last_step_at: Option<Instant>,
}

impl TransferProgress {
    /// `size_bytes` is the length of the body, or zero if that is unknown.
    pub fn new(runtime: Runtime, size_bytes: u64) -> Self {
        Self(Arc::new(Shared { runtime, size_bytes, state: Mutex::default() }))
    }

    /// Returns the progress of the [`crate::StoreBackend`] call that is being polled, if it has one.
    pub fn get_current() -> Option<Self> {
        CURRENT_PROGRESS.try_with(Clone::clone).ok().flatten()
    }

    /// Makes `progress` the current one of `request`, through any wrappers of the backend.
    pub fn track_request<F: Future>(
        progress: Option<Self>,
        request: F,
    ) -> impl Future<Output = F::Output> {
        CURRENT_PROGRESS.scope(progress, request)
    }

    /// Records that `length` further bytes were received, or passed to the connection.
    pub fn record_bytes(&self, length: u64) {
        let (now, state) = (self.0.runtime.now(), &mut *self.0.state.lock());
        let step_bytes = (self.0.size_bytes / STEP_COUNT).max(MIN_STEP_BYTES);
        if state.byte_count % step_bytes + length >= step_bytes {
            state.last_step_at = Some(now);
        }
        state.byte_count += length;
        state.first_byte_at.get_or_insert(now);
        state.last_byte_at = Some(now);
    }

    pub fn get_byte_count(&self) -> u64 {
        self.get_state().byte_count
    }

    pub(crate) fn get_size_bytes(&self) -> u64 {
        self.0.size_bytes
    }

    pub(crate) fn get_state(&self) -> ProgressState {
        *self.0.state.lock()
    }

    /// Returns whether the body has completed a step within the last `duration`.
    pub(crate) fn has_advanced_within(&self, duration: Duration) -> bool {
        self.get_state().last_step_at.is_some_and(|time| self.0.runtime.now() - time < duration)
    }

    pub(crate) fn is_complete(&self) -> bool {
        (1..=self.get_byte_count()).contains(&self.0.size_bytes)
    }
}

/// Runs `request` until `timeout` has passed since both this call and the last step of `progress`.
pub(crate) async fn run_until_stalled<F: Future>(
    runtime: &Runtime,
    progress: Option<&TransferProgress>,
    timeout: Duration,
    request: F,
) -> Result<F::Output, TimeoutError> {
    let (mut request, mut remaining) = (pin!(request), timeout);
    loop {
        if let Ok(output) = runtime.timeout(remaining, &mut request).await {
            return Ok(output);
        }
        match progress.and_then(|progress| progress.get_state().last_step_at) {
            Some(time) if runtime.now() < time + timeout => {
                remaining = time + timeout - runtime.now();
            }
            _ => return Err(TimeoutError(timeout)),
        }
    }
}
