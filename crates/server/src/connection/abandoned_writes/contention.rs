//! Protects a write that the peers have confirmed from an abandoned write, if a pause has stopped
//! the clocks of the owner and all of its peers. Only the date of a store response reveals that.
//!
//! A write that overlaps another connection's write since the last date first waits for a date. Such
//! waits would limit connections that keep overwriting each other to one write for each round trip.
//! So the overlap also starts a period in which the store confirms the volume's writes. Those need no
//! such protection, since a date precedes their replies.

use std::ops::Range;
use std::time::Duration;

use snapdisk_runtime::Instant;

/// The store confirms writes until it has sent a date this long after the last overlap.
const CONTENTION_DURATION: Duration = Duration::from_secs(1);

/// Each `checked_at` is a time before which the store's dates have revealed all stops of the clock.
pub(super) struct Contention {
    /// Earlier writes were applied by other owners.
    created_at: Instant,
    period: Range<Instant>,
}

impl Contention {
    pub fn new(now: Instant) -> Self {
        Self { created_at: now, period: Range::default() }
    }

    pub fn needs_store_confirmation(&self, checked_at: Instant) -> bool {
        checked_at < self.period.end
    }

    /// Returns the time since which an overlapping write of another connection requires a new date,
    /// or `None` if no write does. `has_overlap` reports whether there is one since the given time.
    pub fn record_write(
        &mut self,
        now: Instant,
        checked_at: Instant,
        has_overlap: impl FnOnce(Instant) -> bool,
    ) -> Option<Instant> {
        let since = checked_at.max(self.created_at);
        if has_overlap(since) {
            if !self.needs_store_confirmation(checked_at) {
                self.period.start = now;
            }
            self.period.end = now + CONTENTION_DURATION;
        }
        (!self.period.contains(&checked_at)).then_some(since)
    }
}
