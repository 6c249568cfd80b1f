//! Ends the retries of a request that keeps failing while the store serves others.

use std::time::Duration;

use parking_lot::Mutex;
use snapdisk_runtime::Instant;

const INITIAL_TIMEOUT: Duration = Duration::from_secs(60);
/// Applies for `INITIAL_TIMEOUT` after an expiry, so that a job does not wait that long for each of
/// thousands of objects.
const REPEATED_TIMEOUT: Duration = Duration::from_secs(3);

#[derive(Default)]
pub(crate) struct RetryLimit {
    last_expiry_at: Mutex<Option<Instant>>,
}

impl RetryLimit {
    /// Returns whether a request that has failed since `failing_since` must end.
    pub(crate) fn check_expiry(&self, failing_since: Instant, now: Instant) -> bool {
        let mut last_expiry_at = self.last_expiry_at.lock();
        let is_repeated = last_expiry_at.is_some_and(|time| now - time < INITIAL_TIMEOUT);
        let timeout = if is_repeated { REPEATED_TIMEOUT } else { INITIAL_TIMEOUT };
        let has_expired = now - failing_since >= timeout;
        if has_expired {
            *last_expiry_at = Some(now);
        }
        has_expired
    }
}
