//! Polls instead of sleeping while requests arrive at short intervals.
//!
//! A request passes the gateway twice, and waking a sleeping thread takes longer than forwarding
//! it. But a thread that never sleeps loses the scheduler's preference, and takes time from others,
//! so it polls only while it has a CPU to itself. See `journal/gateway-throughput.md`.

use std::time::Duration;

use snapdisk_runtime::{Instant, Runtime, TokenBucket};

/// More than the sends of one commit, so that a volume with only those never polls.
const MIN_SHORT_GAP_COUNT: usize = 16;
/// A shorter loss of the CPU is an interrupt or a short-lived thread.
const MIN_PREEMPTION_DURATION: Duration = Duration::from_micros(20);
/// Polling continues while preemptions take at most one part in this many of the time.
const PREEMPTION_COST_FACTOR: u32 = 16;
/// The cost that may accumulate before polling stops.
const MAX_PREEMPTION_BACKLOG: Duration = Duration::from_millis(20);
/// It bounds the effect of a stopped process.
const MAX_PREEMPTION_COST: Duration = Duration::from_secs(1);

pub(crate) struct BusyPoller {
    runtime: Runtime,
    duration: Duration,
    last_sent_at: Instant,
    /// Rises with each gap between sends that is below `duration`, and halves with any other.
    short_gap_count: usize,
    /// The clock and the thread's CPU time at the last poll, unless it may have slept since.
    last_poll: Option<(Instant, Duration)>,
    preemptions: TokenBucket,
}

impl BusyPoller {
    pub fn new(runtime: Runtime, duration: Duration) -> Self {
        Self {
            runtime,
            duration,
            last_sent_at: Instant::default(),
            short_gap_count: 0,
            last_poll: None,
            preemptions: TokenBucket::default(),
        }
    }

    pub fn record_send(&mut self) {
        let now = self.runtime.now();
        let gap = now - std::mem::replace(&mut self.last_sent_at, now);
        self.short_gap_count = match gap < self.duration {
            true => (self.short_gap_count + 1).min(4 * MIN_SHORT_GAP_COUNT),
            false => self.short_gap_count / 2,
        };
    }

    /// Call it after any other wait, which is no preemption.
    pub fn record_sleep(&mut self) {
        self.last_poll = None;
    }

    /// Polls the sockets for as long as the next send is expected, and then sleeps for ever.
    pub async fn poll_sockets(&mut self) {
        while self.short_gap_count >= MIN_SHORT_GAP_COUNT
            && let Some(cpu_time) = self.runtime.get_thread_cpu_time()
            && self.record_poll(cpu_time)
        {
            self.runtime.yield_now().await;
        }
        self.record_sleep();
        std::future::pending().await
    }

    /// Returns whether to poll again.
    fn record_poll(&mut self, cpu_time: Duration) -> bool {
        let now = self.runtime.now();
        if let Some((polled_at, previous_cpu_time)) = self.last_poll.replace((now, cpu_time)) {
            let run_time = cpu_time.saturating_sub(previous_cpu_time);
            let preemption = (now - polled_at).saturating_sub(run_time);
            if preemption >= MIN_PREEMPTION_DURATION {
                let cost = (preemption * PREEMPTION_COST_FACTOR).min(MAX_PREEMPTION_COST);
                self.preemptions.take_tokens(now, cost);
            }
        }
        self.should_poll()
    }

    fn should_poll(&self) -> bool {
        let now = self.runtime.now();
        self.short_gap_count >= MIN_SHORT_GAP_COUNT
            && now < self.last_sent_at + self.duration
            && self.preemptions.get_full_time() - now <= MAX_PREEMPTION_BACKLOG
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
    fn preemption_suspends_polling() {
        Simulation::run(0, async |simulation| {
            let runtime = simulation.get_runtime();
            let mut poller = BusyPoller::new(runtime.clone(), Duration::from_secs(60));
            (0..=MIN_SHORT_GAP_COUNT).for_each(|_| poller.record_send());
            for _ in 0..2 {
                runtime.sleep(DURATION).await;
                assert!(poller.record_poll(runtime.now().0), "the thread has run all the time");
            }
            let cpu_time = runtime.now().0;
            runtime.sleep(DURATION).await;
            assert!(!poller.record_poll(cpu_time));
            runtime.sleep(DURATION * PREEMPTION_COST_FACTOR * 2).await;
            assert!(poller.should_poll());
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
