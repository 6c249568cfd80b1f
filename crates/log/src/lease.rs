//! The period in which other servers close this server's log only if it refuses connections.

use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use snapdisk_runtime::{Instant, Runtime, Watch};

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("this server has lost its lease")]
pub struct Fenced;

/// The starts of the current or last periods of a lease.
#[derive(Clone, Copy, Default)]
struct LeaseStart {
    without_gap: Instant,
    /// Renewals that take over half a lease leave a gap before each response.
    without_late_renewal: Instant,
}

pub struct Lease {
    runtime: Runtime,
    duration: Duration,
    /// Read by every reply. Written only while `start` is locked.
    expiry_nanoseconds: AtomicU64,
    start: Watch<LeaseStart>,
    is_fenced: Watch<bool>,
}

impl Lease {
    pub(crate) fn new(runtime: Runtime, duration: Duration) -> Self {
        Self {
            runtime,
            duration,
            expiry_nanoseconds: 0.into(),
            start: Watch::default(),
            is_fenced: Watch::default(),
        }
    }

    pub fn is_held(&self) -> bool {
        let expiry = self.get_expiry();
        self.runtime.now() < expiry
    }

    fn get_expiry(&self) -> Instant {
        Instant(Duration::from_nanos(self.expiry_nanoseconds.load(Ordering::Acquire)))
    }

    pub fn is_fenced(&self) -> bool {
        *self.is_fenced.lock()
    }

    pub fn get_start(&self) -> Option<Instant> {
        let start = self.start.lock();
        self.is_held().then_some(start.without_gap)
    }

    /// Returns the time since which each renewal has been sent under the lease, and confirmed within
    /// the lease duration. The one in flight may still be.
    pub fn get_renewal_start(&self) -> Option<Instant> {
        let start = self.start.lock();
        let is_renewing =
            !self.is_fenced() && self.runtime.now() < self.get_expiry() + self.duration;
        is_renewing.then_some(start.without_late_renewal)
    }

    /// Records a confirmed renewal whose first attempt was sent at or after `sent_at`.
    pub(crate) fn extend(&self, sent_at: Instant) {
        self.start.update(|start| {
            if self.is_fenced() {
                return;
            }
            if !self.is_held() {
                let now = self.runtime.now();
                start.without_gap = now;
                if sent_at >= self.get_expiry() || now >= sent_at + self.duration {
                    start.without_late_renewal = now;
                }
            }
            self.expiry_nanoseconds
                .store((sent_at + self.duration).0.as_nanos() as u64, Ordering::Release);
        });
    }

    /// Ends the lease forever.
    pub fn fence(&self) {
        self.start.update(|_| {
            self.expiry_nanoseconds.store(0, Ordering::Release);
            self.is_fenced.update(|is_fenced| *is_fenced = true);
        });
    }

    pub async fn wait_until_held(&self) -> Result<(), Fenced> {
        if self.is_held() {
            return Ok(());
        }
        self.runtime.mark_coverage("lease_awaited");
        self.start
            .wait_for(|_| {
                if self.is_fenced() { Some(Err(Fenced)) } else { self.is_held().then_some(Ok(())) }
            })
            .await
    }

    pub async fn wait_until_fenced(&self) {
        self.is_fenced.wait_until(|&is_fenced| is_fenced).await;
    }
}
