//! A queue with an adjustable limit on the requests that it has admitted.

use std::collections::BTreeMap;
use std::time::Duration;

use snapdisk_runtime::Instant;
use tokio::sync::oneshot;

/// The position of a request in its queue. Lower values are admitted first.
pub(super) type Ticket = u64;

/// Bounds the pause after an attempt that has hung.
const MAX_PAUSE: Duration = Duration::from_secs(1);

pub(super) struct RequestQueue {
    /// Below 1, it is the share of the time in which one request may be in flight.
    limit: f64,
    next_send_time: Instant,
    max_limit: f64,
    /// The time of the last decrease by [`Self::scale_limit`].
    scaled_at: Instant,
    admitted_count: usize,
    /// Bounded by the callers, each of which has one entry.
    waiters: BTreeMap<Ticket, oneshot::Sender<()>>,
    next_ticket: Ticket,
}

impl RequestQueue {
    pub fn new(max_limit: f64) -> Self {
        Self {
            limit: max_limit,
            next_send_time: Instant::default(),
            max_limit,
            scaled_at: Instant::default(),
            admitted_count: 0,
            waiters: BTreeMap::new(),
            next_ticket: 0,
        }
    }

    pub fn get_limit(&self) -> f64 {
        self.limit
    }

    pub fn has_waiters(&self) -> bool {
        !self.waiters.is_empty()
    }

    /// Returns the time before which an admitted request must not be sent.
    pub fn get_next_send_time(&self) -> Instant {
        self.next_send_time
    }

    /// Follows an attempt that took `duration`.
    pub fn schedule_pause(&mut self, now: Instant, duration: Duration) {
        let pause = duration.mul_f64((1.0 / self.limit - 1.0).max(0.0));
        self.next_send_time = now + pause.min(MAX_PAUSE);
    }

    pub fn create_ticket(&mut self) -> Ticket {
        self.next_ticket += 1;
        self.next_ticket
    }

    /// Returns a receiver that completes at the admission. The caller must end with [`Self::remove`].
    pub fn insert(&mut self, ticket: Ticket) -> oneshot::Receiver<()> {
        let (sender, receiver) = oneshot::channel();
        self.waiters.insert(ticket, sender);
        receiver
    }

    /// Removes a request, whether it waits or has been admitted.
    pub fn remove(&mut self, ticket: Ticket) {
        if self.waiters.remove(&ticket).is_none() {
            self.admitted_count -= 1;
        }
    }

    pub fn admit_waiters(&mut self) {
        while self.admitted_count < (self.limit as usize).max(1)
            && let Some((_, sender)) = self.waiters.pop_first()
        {
            self.admitted_count += 1;
            // A cancelled request still calls `remove`.
            sender.send(()).ok();
        }
    }

    pub fn raise_limit(&mut self, step: f64) {
        self.limit = (self.limit + step * self.limit.min(1.0)).min(self.max_limit);
        self.admit_waiters();
    }

    /// Leaves a limit unchanged that is already below `min_limit`.
    pub fn lower_limit(&mut self, step: f64, min_limit: f64) {
        let used_limit = self.get_used_limit();
        self.limit = (used_limit - step * used_limit.min(1.0)).max(self.limit.min(min_limit));
    }

    /// Like [`Self::lower_limit`], but only once in a round trip: it ignores an attempt whose
    /// `duration` began before the last decrease, and so cannot show its effect.
    pub fn scale_limit(&mut self, factor: f64, min_limit: f64, now: Instant, duration: Duration) {
        if now - self.scaled_at >= duration {
            self.limit = (self.get_used_limit() * factor).max(self.limit.min(min_limit));
            self.scaled_at = now;
        }
    }

    /// The part of the limit that is not in use has no effect on the shard.
    fn get_used_limit(&self) -> f64 {
        self.limit.min(self.admitted_count as f64)
    }

    pub fn cap_limit(&mut self, max_limit: f64) {
        self.limit = self.limit.min(max_limit);
    }
}
