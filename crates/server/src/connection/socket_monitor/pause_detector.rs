//! Finds the end of this process's last long pause, from the gaps between the ticks of a timer.

use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use snapdisk_runtime::Instant;

/// Its times are in nanoseconds.
pub(super) struct PauseDetector {
    min_duration: u64,
    ticked_at: AtomicU64,
    /// Zero before the first pause.
    resumed_at: AtomicU64,
}

impl PauseDetector {
    pub fn new(now: Instant, min_duration: Duration) -> Self {
        Self {
            min_duration: min_duration.as_nanos() as u64,
            ticked_at: AtomicU64::new(now.0.as_nanos() as u64),
            resumed_at: AtomicU64::new(0),
        }
    }

    pub fn record_tick(&self, now: Instant) {
        self.find_last_pause_end(now);
        self.ticked_at.store(now.0.as_nanos() as u64, Ordering::SeqCst);
    }

    /// Also finds a pause whose next tick has yet to run.
    pub fn find_last_pause_end(&self, now: Instant) -> Option<Instant> {
        let (now, ticked_at) = (now.0.as_nanos() as u64, self.ticked_at.load(Ordering::SeqCst));
        let _ = self.resumed_at.fetch_update(Ordering::SeqCst, Ordering::SeqCst, |resumed_at| {
            (now >= ticked_at.max(resumed_at) + self.min_duration).then_some(now)
        });
        let resumed_at = self.resumed_at.load(Ordering::SeqCst);
        (resumed_at > 0).then(|| Instant(Duration::from_nanos(resumed_at)))
    }
}
