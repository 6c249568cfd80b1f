//! Detects a standing queue on the path to a shard, from the latencies of small requests.
//! See `journal/slow-recovery-of-saturated-shards.md`.

use std::time::Duration;

use snapdisk_runtime::Instant;

/// The base latency is the lowest upper quartile of any block of this many requests. A mean would
/// include the queue of a shard that was already saturated, and a minimum no ordinary variation.
const BLOCK_SAMPLE_COUNT: usize = 16;
/// A request counts as delayed at this multiple of the base latency, and at least this much above it.
const DELAY_FACTOR: f64 = 1.5;
const MIN_DELAY: Duration = Duration::from_millis(50);
/// A queue delays every request, and a long tail hardly ever this many consecutive ones.
const MIN_DELAYED_COUNT: u32 = 6;
/// A delay is lasting after this multiple of its mean, so a longer queue has more time to drain.
const LASTING_DELAY_FACTOR: u32 = 24;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Delay {
    None,
    Queue,
    /// It has another cause than the requests that yield, such as a slower store or machine.
    Lasting,
}

/// Of one kind of request.
#[derive(Default)]
pub(super) struct QueueingDetector {
    block: Vec<Duration>,
    lowest_base_latency: Option<Duration>,
    /// Exceeds the lowest one after a lasting delay.
    base_latency: Option<Duration>,
    delayed_run: Option<DelayedRun>,
}

/// Consecutive delayed requests.
#[derive(Default)]
struct DelayedRun {
    start: Instant,
    count: u32,
    /// The sum of their latencies above the base.
    total_delay: Duration,
    /// One was sent after the first had completed. A single stall delays only the requests in flight.
    is_persistent: bool,
}

impl DelayedRun {
    fn is_queue(&self) -> bool {
        self.count >= MIN_DELAYED_COUNT && self.is_persistent
    }
}

impl QueueingDetector {
    /// Returns whether the last requests have waited in a queue.
    pub fn has_queue(&self) -> bool {
        self.delayed_run.as_ref().is_some_and(DelayedRun::is_queue)
    }

    /// Forgets all lasting delays.
    pub fn reset_base_latency(&mut self) {
        (self.base_latency, self.delayed_run) = (self.lowest_base_latency, None);
    }

    /// Takes the latency of the next requests as the base.
    pub fn accept_delay(&mut self) {
        *self = Self { lowest_base_latency: self.lowest_base_latency, ..Self::default() };
    }

    pub fn record_latency(&mut self, now: Instant, latency: Duration) -> Delay {
        self.block.push(latency);
        if self.block.len() == BLOCK_SAMPLE_COUNT {
            let quartile = *self.block.select_nth_unstable(BLOCK_SAMPLE_COUNT * 3 / 4).1;
            self.block.clear();
            for base in [&mut self.lowest_base_latency, &mut self.base_latency] {
                *base = Some(base.map_or(quartile, |base| base.min(quartile)));
            }
        }
        let is_delayed =
            |&base: &Duration| latency > base.mul_f64(DELAY_FACTOR).max(base + MIN_DELAY);
        let Some(base_latency) = self.base_latency.filter(is_delayed) else {
            self.delayed_run = None;
            return Delay::None;
        };
        let new_run = DelayedRun { start: now, ..DelayedRun::default() };
        let run = self.delayed_run.get_or_insert(new_run);
        (run.count, run.total_delay) = (run.count + 1, run.total_delay + (latency - base_latency));
        run.is_persistent |= now - run.start >= latency;
        let lasting_duration = run.total_delay / run.count * LASTING_DELAY_FACTOR;
        if !run.is_queue() {
            Delay::None
        } else if now - run.start <= lasting_duration || run.count < 2 * MIN_DELAYED_COUNT {
            Delay::Queue
        } else {
            Delay::Lasting
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_recent_delay_of_all_requests_is_a_queue() {
        let (mut detector, mut now) = (QueueingDetector::default(), Instant::default());
        // Records one request every 10 ms, and returns the counts of queued and lasting delays.
        let mut count_delays = |latencies_ms: &[u64]| {
            let delays = Vec::from_iter(latencies_ms.iter().map(|&latency_ms| {
                now = now + Duration::from_millis(10);
                detector.record_latency(now, Duration::from_millis(latency_ms))
            }));
            [Delay::Queue, Delay::Lasting]
                .map(|kind| delays.iter().filter(|it| **it == kind).count())
        };
        assert_eq!(count_delays(&[10, 80, 90, 100, 110, 120, 130, 900].repeat(100)), [0, 0]);
        assert_eq!(count_delays(&[50; 32]), [0, 0]);
        assert_eq!(count_delays(&[120; 100]), [88, 0]);
        assert_eq!(count_delays(&[120; 100]), [69, 31]);
    }
}
