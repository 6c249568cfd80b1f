//! Spreads an upload for which nothing waits over time.
//!
//! TCP sends megabytes as fast as the link allows, and so fills the queues that log entries, replica
//! records and replies also pass. A paced upload needs little more than the average bandwidth of
//! its kind, whatever the link's is. See `journal/upload-pacing.md`.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use bytes::Bytes;
use futures::stream::{self, BoxStream, StreamExt};
use snapdisk_runtime::{Instant, Runtime};

const CHUNK_BYTES: usize = 56 << 10;
/// A smaller upload is too short to build a queue.
const MIN_PACED_BYTES: usize = 256 << 10;
const MIN_BYTES_PER_SECOND: f64 = (4 << 20) as f64;
const POLL_INTERVAL: Duration = Duration::from_millis(10);

/// Permits an upload to take longer than necessary.
#[derive(Clone)]
pub struct PacingPolicy {
    pub max_duration: Duration,
    /// Once this returns `true`, the rest of the upload is sent without delay.
    pub is_awaited: Arc<dyn Fn() -> bool + Send + Sync>,
}

/// The schedule of one request body.
#[derive(Clone)]
pub struct UploadPacer {
    runtime: Runtime,
    policy: PacingPolicy,
    start: Instant,
    duration: Duration,
    was_awaited: Arc<AtomicBool>,
}

impl UploadPacer {
    /// Returns `None` if an upload of `length` bytes that starts now is not to be delayed.
    pub fn start(runtime: &Runtime, policy: &PacingPolicy, length: usize) -> Option<Self> {
        let duration = Duration::from_secs_f64(length as f64 / MIN_BYTES_PER_SECOND);
        (length >= MIN_PACED_BYTES && !(policy.is_awaited)()).then(|| Self {
            runtime: runtime.clone(),
            policy: policy.clone(),
            start: runtime.now(),
            duration: duration.min(policy.max_duration),
            was_awaited: Arc::default(),
        })
    }

    /// Returns the chunks of `body`, each at its time.
    pub fn stream_body(self, body: Bytes) -> BoxStream<'static, Bytes> {
        let offsets = stream::iter((0..body.len()).step_by(CHUNK_BYTES));
        let get_chunk = move |offset| {
            let (pacer, length) = (self.clone(), body.len());
            let chunk = body.slice(offset..length.min(offset + CHUNK_BYTES));
            async move {
                pacer.wait_for_fraction(offset as f64 / length as f64).await;
                chunk
            }
        };
        offsets.then(get_chunk).boxed()
    }

    /// Waits until `fraction` of the body may be sent. Returns `false` if the pacing has ended early.
    pub(crate) async fn wait_for_fraction(&self, fraction: f64) -> bool {
        let deadline = self.start + self.duration.mul_f64(fraction);
        while self.runtime.now() < deadline {
            if self.was_awaited.load(Ordering::Relaxed) || (self.policy.is_awaited)() {
                self.was_awaited.store(true, Ordering::Relaxed);
                return false;
            }
            self.runtime.sleep(POLL_INTERVAL.min(deadline - self.runtime.now())).await;
        }
        true
    }
}
