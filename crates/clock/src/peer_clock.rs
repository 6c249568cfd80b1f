//! Detects clock stops from periodic samples of another server's clock.
//!
//! Unlike the store's dates, these show a stop far below 1 s, and also in a store outage.

use std::collections::VecDeque;
use std::time::Duration;

use snapdisk_format::manifest::Incarnation;
use snapdisk_runtime::{Instant, add_max_clock_drift};

use crate::stop::ClockStop;

/// The number of sampled servers. One may fail, or be paused together with this server.
pub const PEER_COUNT: usize = 2;
/// With the drift between two samples, a shorter stop is within the margin of a resend time.
const MIN_STOP_DURATION: Duration = Duration::from_millis(150);
const MAX_STOP_COUNT: usize = 32;

/// The peer's clock read `peer_time` between `sent_at` and `received_at`.
#[derive(Clone, Copy)]
pub struct PeerClockSample {
    pub sent_at: Instant,
    pub received_at: Instant,
    pub peer_time: Instant,
}

/// The comparison with one peer's clock.
pub struct PeerClock {
    pub peer: Incarnation,
    /// A stop after this time is in `stops`, or the store's dates have shown it.
    pub covered_since: Instant,
    pub latest: PeerClockSample,
    /// The oldest is first.
    pub(crate) stops: VecDeque<ClockStop>,
}

impl PeerClock {
    /// Returns whether `sample` shows a stop.
    pub(crate) fn add_sample(&mut self, sample: PeerClockSample) -> bool {
        // Concurrent requests can complete in any order.
        if sample.peer_time < self.latest.peer_time {
            return false;
        }
        let previous = std::mem::replace(&mut self.latest, sample);
        let elapsed = sample.peer_time - previous.peer_time;
        let max_counted = add_max_clock_drift(sample.received_at - previous.sent_at);
        if elapsed < max_counted + MIN_STOP_DURATION {
            return false;
        }
        let min_counted = sample.sent_at - previous.received_at;
        if self.stops.len() == MAX_STOP_COUNT {
            self.stops.pop_front();
        }
        self.stops.push_back(ClockStop {
            start: previous.sent_at,
            detected_at: sample.received_at,
            max_duration: add_max_clock_drift(elapsed).saturating_sub(min_counted),
        });
        true
    }

    /// Returns the recent stops that `predicate` accepts, as one stop with their total duration.
    pub(crate) fn merge_stops(&self, predicate: impl Fn(&ClockStop) -> bool) -> Option<ClockStop> {
        self.stops.iter().copied().filter(predicate).reduce(|first, next| ClockStop {
            start: first.start,
            detected_at: next.detected_at,
            max_duration: first.max_duration + next.max_duration,
        })
    }
}
