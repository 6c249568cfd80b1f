//! A network link of limited bandwidth, which all requests share in both directions.

use std::num::NonZeroU64;
use std::time::Duration;

use parking_lot::Mutex;
use snapdisk_runtime::{Instant, Runtime};

/// The headers of a request and of its response.
pub(super) const HEADER_BYTES: u64 = 2 << 10;
/// The bytes that one connection has in the link's queue at a time, like a TCP window.
const WINDOW_BYTES: u64 = 256 << 10;
/// The link drops a window that would wait longer than this.
const MAX_QUEUE_DELAY: Duration = Duration::from_millis(200);
/// TCP's lowest retransmission timeout on Linux. It doubles with each consecutive loss.
const RETRANSMISSION_TIMEOUT: Duration = Duration::from_millis(200);

#[derive(Default)]
pub(super) struct Link {
    idle_at: Mutex<Instant>,
}

impl Link {
    /// Concurrent transfers take turns. A cancelled one still uses the window that it has queued.
    pub(super) async fn transfer(
        &self,
        runtime: &Runtime,
        bytes_per_second: NonZeroU64,
        mut size_bytes: u64,
        record_progress: impl Fn(u64),
    ) {
        let mut retransmission_timeout = RETRANSMISSION_TIMEOUT;
        while size_bytes > 0 {
            let window_bytes = size_bytes.min(WINDOW_BYTES);
            let duration = Duration::from_nanos(window_bytes * 1_000_000_000 / bytes_per_second);
            if let Some(end) = self.enqueue(runtime.now(), duration) {
                runtime.sleep_until(end).await;
                size_bytes -= window_bytes;
                record_progress(window_bytes);
                retransmission_timeout = RETRANSMISSION_TIMEOUT;
            } else {
                runtime.sleep(retransmission_timeout).await;
                retransmission_timeout = retransmission_timeout.saturating_mul(2);
            }
        }
    }

    /// Returns the end of the transmission, or `None` if the queue is full.
    fn enqueue(&self, now: Instant, duration: Duration) -> Option<Instant> {
        let mut idle_at = self.idle_at.lock();
        (*idle_at - now <= MAX_QUEUE_DELAY).then(|| {
            *idle_at = now.max(*idle_at) + duration;
            *idle_at
        })
    }
}
