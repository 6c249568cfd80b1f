//! The period in which no other server acquires this server's volumes, exclusive attachments aside.

use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use snapdisk_runtime::{Instant, Runtime, Watch};

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("this server has lost its lease")]
pub struct Fenced;

pub struct Lease {
    runtime: Runtime,
    duration: Duration,
    /// Read by every reply. Written only while `start` is locked.
    expiry_nanoseconds: AtomicU64,
    /// The start of the current or last period without a gap.
    start: Watch<Instant>,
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
        let expiry = Duration::from_nanos(self.expiry_nanoseconds.load(Ordering::Acquire));
        self.runtime.now() < Instant(expiry)
    }

    pub fn is_fenced(&self) -> bool {
        *self.is_fenced.lock()
    }

    pub fn get_start(&self) -> Option<Instant> {
        let start = self.start.lock();
        self.is_held().then_some(*start)
    }

    /// Records a confirmed renewal whose first attempt was sent at or after `sent_at`.
    pub(crate) fn extend(&self, sent_at: Instant) {
        self.start.update(|start| {
            if self.is_fenced() {
                return;
            }
            if !self.is_held() {
                *start = self.runtime.now();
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
