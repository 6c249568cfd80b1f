//! Polls instead of sleeping while requests arrive at short intervals.
//!
//! A request passes the gateway twice, and waking a sleeping thread takes longer than forwarding
//! it. See `journal/small-requests.md`.

use std::time::Duration;

use snapdisk_runtime::{Instant, Runtime};

/// More than the sends of one commit, so that a volume with only those never polls.
const MIN_SHORT_GAP_COUNT: usize = 16;

pub(crate) struct BusyPoller {
    runtime: Runtime,
    duration: Duration,
    last_sent_at: Instant,
    /// Rises with each gap between sends that is below `duration`, and halves with any other.
    short_gap_count: usize,
}

impl BusyPoller {
    pub fn new(runtime: Runtime, duration: Duration) -> Self {
        Self { runtime, duration, last_sent_at: Instant::default(), short_gap_count: 0 }
    }

    pub fn record_send(&mut self) {
        let now = self.runtime.now();
        let gap = now - std::mem::replace(&mut self.last_sent_at, now);
        self.short_gap_count = match gap < self.duration {
            true => (self.short_gap_count + 1).min(4 * MIN_SHORT_GAP_COUNT),
            false => self.short_gap_count / 2,
        };
    }

    /// Polls the sockets for as long as the next send is expected, and then sleeps for ever.
    pub async fn poll_sockets(&self) {
        while self.should_poll() {
            self.runtime.yield_now().await;
        }
        std::future::pending().await
    }

    fn should_poll(&self) -> bool {
        self.short_gap_count >= MIN_SHORT_GAP_COUNT
            && self.runtime.now() < self.last_sent_at + self.duration
    }
}

#[cfg(test)]
mod tests {
    use snapdisk_sim_runtime::Simulation;

    use super::*;

    const DURATION: Duration = Duration::from_millis(10);

    #[test]
    fn polls_only_shortly_after_a_long_burst() {
        Simulation::run(0, async |simulation| {
            let runtime = simulation.get_runtime();
            let mut poller = BusyPoller::new(runtime.clone(), DURATION);
            for _ in 0..100 {
                runtime.sleep(2 * DURATION).await;
                (0..6).for_each(|_| poller.record_send());
                assert!(!poller.should_poll(), "a commit is too short a burst");
            }
            (0..MIN_SHORT_GAP_COUNT).for_each(|_| poller.record_send());
            assert!(poller.should_poll());
            runtime.sleep(DURATION).await;
            assert!(!poller.should_poll());
        });
    }

    #[test]
    fn zero_duration_never_polls() {
        Simulation::run(0, async |simulation| {
            let mut poller = BusyPoller::new(simulation.get_runtime(), Duration::ZERO);
            (0..100).for_each(|_| poller.record_send());
            assert!(!poller.should_poll());
        });
    }
}
