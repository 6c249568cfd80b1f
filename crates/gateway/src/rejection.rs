//! Detects that the cluster rejects a gateway for a reason that no retry ends.
//!
//! Only the address of the last owner counts, since any other may belong to another cluster by now.
//! See `journal/rejected-gateway-blocked-its-device.md`.

use std::ops::Range;
use std::time::Duration;

use parking_lot::Mutex;
use snapdisk_protocol::CallError;
use snapdisk_runtime::Instant;

/// It leaves the time to reinstate or renew a credential, or to correct a server's bucket.
pub(crate) const REJECTION_TIMEOUT: Duration = Duration::from_secs(5 * 60);
/// A longer time between two rejections starts a new period.
const MAX_REJECTION_INTERVAL: Duration = Duration::from_secs(30);

// Released servers distinguish these rejections only by their messages.
pub(crate) const MISSING_LOG_TEXT: &str = "its bucket has no log";
/// The name of the TLS alert.
const REVOCATION_TEXT: &str = "CertificateRevoked";

#[derive(Default)]
pub(crate) struct RejectionTracker {
    owner_address: Mutex<String>,
    /// The period in which the last owner has rejected the gateway, and no server has accepted it.
    period: Mutex<Option<Range<Instant>>>,
}

impl RejectionTracker {
    pub fn set_owner_address(&self, address: &str) {
        address.clone_into(&mut self.owner_address.lock());
    }

    pub fn record_error(&self, address: &str, error: &CallError, now: Instant) {
        if *self.owner_address.lock() != address {
            return;
        }
        let message = error.to_string();
        if [MISSING_LOG_TEXT, REVOCATION_TEXT].iter().any(|text| message.contains(text)) {
            let mut period = self.period.lock();
            let current = period.take().filter(|it| now - it.end <= MAX_REJECTION_INTERVAL);
            *period = Some(current.map_or(now, |it| it.start)..now);
        }
    }

    pub fn record_acceptance(&self) {
        *self.period.lock() = None;
    }

    pub fn is_permanent(&self, now: Instant) -> bool {
        self.period.lock().as_ref().is_some_and(|period| {
            period.end - period.start >= REJECTION_TIMEOUT
                && now - period.end <= MAX_REJECTION_INTERVAL
        })
    }
}
