//! One detected clock stop.

use std::time::Duration;

use snapdisk_runtime::Instant;

/// Linux's `TCP_RTO_MAX`.
pub const MAX_RETRANSMISSION_TIMEOUT: Duration = Duration::from_secs(120);

/// A pause that the monotonic clock has omitted, or a step of the store's clock.
#[derive(Clone, Copy, Debug)]
pub(crate) struct ClockStop {
    /// Precedes the pause.
    pub start: Instant,
    pub detected_at: Instant,
    pub max_duration: Duration,
}

impl ClockStop {
    /// Returns the last resend time of a write that its client can have sent during the pause.
    pub fn get_last_resend_time(&self, stall_limit: Duration) -> Instant {
        // With exponential backoff, the client's kernel retransmits within the length of the pause.
        self.detected_at + self.max_duration.min(MAX_RETRANSMISSION_TIMEOUT) + stall_limit * 2
    }
}
