//! A network link of limited bandwidth, which all requests share in both directions.

use std::num::NonZeroU64;
use std::time::Duration;

use parking_lot::Mutex;
use snapdisk_runtime::{Instant, Runtime};

/// The headers of a request and of its response.
pub(super) const HEADER_BYTES: u64 = 2 << 10;
/// What one connection has in the link's queue at a time, like a TCP window.
const WINDOW_BYTES: u64 = 256 << 10;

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
    ) {
        while size_bytes > 0 {
            let window_bytes = size_bytes.min(WINDOW_BYTES);
            size_bytes -= window_bytes;
            let duration = Duration::from_nanos(window_bytes * 1_000_000_000 / bytes_per_second);
            let end = {
                let mut idle_at = self.idle_at.lock();
                *idle_at = runtime.now().max(*idle_at) + duration;
                *idle_at
            };
            runtime.sleep_until(end).await;
        }
    }
}
