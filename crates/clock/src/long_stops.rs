//! Detects clock stops of at least 0.5 s, from the `Date` of the store's responses and from the
//! heartbeats of replica streams.

use std::collections::VecDeque;
use std::time::Duration;

use snapdisk_runtime::{Instant, add_max_clock_drift, get_max_clock_drift};
use snapdisk_store::MAX_DATE_LAG;

use crate::stop::ClockStop;

/// A shorter one can be a difference between the clocks of a store's machines.
const MIN_STOP_DURATION: Duration = Duration::from_millis(500);
const DATE_RESOLUTION: Duration = Duration::from_secs(1);
const MAX_STOP_COUNT: usize = 8;

/// A peer's monotonic clock read `peer_time` after this process's had read `sent_at`.
#[derive(Clone, Copy)]
pub struct ReplicaClockSample {
    pub sent_at: Instant,
    pub peer_time: Instant,
}

/// Bounds on a shard's Unix time at `time`.
#[derive(Clone, Copy)]
struct Reading {
    time: Instant,
    earliest: Duration,
    latest: Duration,
    /// Of the newest request that the bounds include.
    sent_at: Instant,
}

pub(crate) struct ClockStopDetector {
    /// By shard.
    readings: Vec<Option<Reading>>,
    /// The oldest is first.
    pub stops: VecDeque<ClockStop>,
}

impl ClockStopDetector {
    pub fn new(shard_count: usize) -> Self {
        Self { readings: vec![None; shard_count], stops: VecDeque::new() }
    }

    /// The shard's clock read `date` between `sent_at` and `now`. Returns whether that shows a stop.
    pub fn add_date(
        &mut self,
        shard: usize,
        sent_at: Instant,
        now: Instant,
        date: Duration,
    ) -> bool {
        let latest = date + DATE_RESOLUTION + (now - sent_at);
        let mut next = Reading { time: now, earliest: date, latest, sent_at };
        let mut has_stopped = false;
        if let Some(previous) = self.readings[shard] {
            let elapsed = now - previous.time;
            let drift = get_max_clock_drift(elapsed);
            let earliest = previous.earliest + elapsed - drift;
            let latest = previous.latest + elapsed + drift;
            has_stopped = next.earliest >= latest + MIN_STOP_DURATION;
            if has_stopped {
                let max_duration = next.latest - earliest;
                self.add_stop(ClockStop {
                    start: previous.sent_at,
                    detected_at: now,
                    max_duration,
                });
            } else if next.latest < earliest {
                if elapsed < MAX_DATE_LAG {
                    return false;
                }
            } else if next.earliest <= latest {
                next.earliest = next.earliest.max(earliest);
                next.latest = next.latest.min(latest);
                next.sent_at = sent_at.max(previous.sent_at);
            }
        }
        self.readings[shard] = Some(next);
        has_stopped
    }

    /// The peer's clock read `peer_time` before `now`. Returns whether that shows a stop.
    pub fn add_peer_time(
        &mut self,
        sample: ReplicaClockSample,
        peer_time: Instant,
        now: Instant,
    ) -> bool {
        let max_duration = peer_time - sample.peer_time;
        let has_stopped =
            max_duration >= add_max_clock_drift(now - sample.sent_at) + MIN_STOP_DURATION;
        if has_stopped {
            self.add_stop(ClockStop { start: sample.sent_at, detected_at: now, max_duration });
        }
        has_stopped
    }

    fn add_stop(&mut self, stop: ClockStop) {
        // The other shards would report the same stop again.
        self.readings.fill(None);
        if self.stops.len() == MAX_STOP_COUNT {
            self.stops.pop_front();
        }
        self.stops.push_back(stop);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Sends a request of 50 ms every 0.5 s for 200 s. `get_offset` maps its index to the seconds
    /// by which the store's clock is ahead.
    fn count_stops(get_offset: impl Fn(u32) -> f64) -> usize {
        let mut detector = ClockStopDetector::new(1);
        for index in 0..400 {
            let sent_at = Instant(Duration::from_millis(500) * index);
            let date =
                Duration::from_secs((1e6 + sent_at.0.as_secs_f64() + get_offset(index)) as u64);
            detector.add_date(0, sent_at, sent_at + Duration::from_millis(50), date);
        }
        detector.stops.len()
    }

    #[test]
    fn stop_is_detected_at_any_phase_of_the_date() {
        for (phase, stop_index) in (0..20).flat_map(|step| [100, 101].map(|it| (step, it))) {
            let get_stop = |index| if index >= stop_index { 2.2 } else { 0.0 };
            assert_eq!(count_stops(|index| f64::from(phase) / 20.0 + get_stop(index)), 1);
        }
    }

    #[test]
    fn drift_and_lagging_dates_are_no_stops() {
        for rate in [-0.05, 0.0, 0.05] {
            assert_eq!(count_stops(|index| f64::from(index) / 2.0 * rate), 0);
        }
        assert_eq!(count_stops(|index| if index % 10 == 0 { 0.0 } else { -3.0 }), 0);
    }

    #[test]
    fn stop_is_detected_after_the_stores_clock_was_set_back() {
        let get_offset = |index| match index {
            0..10 => 1000.0,
            10..300 => 0.0,
            _ => 3.0,
        };
        assert_eq!(count_stops(get_offset), 1);
    }
}
