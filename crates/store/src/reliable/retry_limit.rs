//! Ends the retries of a request that keeps failing while the store serves others.

use std::time::Duration;

use parking_lot::Mutex;
use snapdisk_runtime::Instant;

const INITIAL_TIMEOUT: Duration = Duration::from_secs(60);
/// Applies for `INITIAL_TIMEOUT` after an expiry, so that a job does not wait that long for each of
/// thousands of objects.
const REPEATED_TIMEOUT: Duration = Duration::from_secs(3);
/// Applies for this long after a recovery: the success of a request that had failed for
/// `REPEATED_TIMEOUT`. The store then serves a fraction of the attempts, as under heavy throttling.
const EXTENDED_TIMEOUT: Duration = Duration::from_secs(600);

#[derive(Default)]
pub(crate) struct RetryLimit {
    last_event: Mutex<Option<(RetryEvent, Instant)>>,
}

#[derive(Clone, Copy)]
enum RetryEvent {
    Expiry,
    Recovery,
}

impl RetryLimit {
    /// Returns whether a request that has failed since `failing_since` must end.
    pub(crate) fn check_expiry(&self, failing_since: Instant, now: Instant) -> bool {
        let mut last_event = self.last_event.lock();
        let timeout = match *last_event {
            Some((RetryEvent::Expiry, time)) if now - time < INITIAL_TIMEOUT => REPEATED_TIMEOUT,
            Some((RetryEvent::Recovery, time)) if now - time < EXTENDED_TIMEOUT => EXTENDED_TIMEOUT,
            _ => INITIAL_TIMEOUT,
        };
        let has_expired = now - failing_since >= timeout;
        if has_expired {
            *last_event = Some((RetryEvent::Expiry, now));
        }
        has_expired
    }

    /// Follows the success of a request that had failed since `failing_since`.
    pub(crate) fn record_success(&self, failing_since: Instant, now: Instant) {
        if now - failing_since >= REPEATED_TIMEOUT {
            *self.last_event.lock() = Some((RetryEvent::Recovery, now));
        }
    }
}
