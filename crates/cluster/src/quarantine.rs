//! Keeps volumes away from a server that was slow. Without volumes it would look healthy at once.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use snapdisk_runtime::Instant;

/// The first quarantine, and the part of a longer one in which the server refuses all moves.
const MIN_DURATION: Duration = Duration::from_secs(60);
/// Each repetition doubles the quarantine, to at most 16 minutes.
const MAX_DOUBLING_COUNT: u32 = 4;
/// Each such period after a quarantine takes back one doubling.
const DECAY_INTERVAL: Duration = Duration::from_secs(600);
/// After a quarantine, the server must serve a few volumes for this long before it gets more.
const TRIAL_DURATION: Duration = Duration::from_secs(15);
const TRIAL_VOLUME_COUNT: u64 = 4;

/// Which moves of the rebalancing a server accepts.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Admission {
    #[default]
    Unlimited,
    /// At this volume count, it takes only those of a slow or busy server, as a last resort.
    UpTo(u64),
    Refused,
}

#[derive(Default)]
pub(crate) struct Quarantine {
    /// When the server was last found to be slow.
    slow_at: Option<Instant>,
    doubling_count: u32,
    remaining_trial: Duration,
}

impl Quarantine {
    /// Starts a quarantine, or extends the current one.
    pub fn record_slowness(&mut self, now: Instant) {
        if let Some(slow_at) = self.slow_at.filter(|&time| now - time >= MIN_DURATION) {
            let healthy_duration = now - (slow_at + self.get_duration());
            let decay_count = healthy_duration.div_duration_f64(DECAY_INTERVAL) as u32;
            self.doubling_count =
                (self.doubling_count + 1).min(MAX_DOUBLING_COUNT).saturating_sub(decay_count);
        }
        (self.slow_at, self.remaining_trial) = (Some(now), TRIAL_DURATION);
    }

    /// Records that the server has had volumes for the last `duration`.
    pub fn record_service(&mut self, now: Instant, duration: Duration) {
        if self.slow_at.is_some_and(|time| now - time >= self.get_duration()) {
            self.remaining_trial = self.remaining_trial.saturating_sub(duration);
        }
    }

    pub fn get_admission(&self, now: Instant) -> Admission {
        match self.slow_at.map(|time| now - time) {
            Some(age) if age < MIN_DURATION => Admission::Refused,
            Some(age) if age < self.get_duration() => Admission::UpTo(0),
            _ if !self.remaining_trial.is_zero() => Admission::UpTo(TRIAL_VOLUME_COUNT),
            _ => Admission::Unlimited,
        }
    }

    pub fn get_duration(&self) -> Duration {
        MIN_DURATION * (1 << self.doubling_count)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_time(seconds: u64) -> Instant {
        Instant(Duration::from_secs(seconds))
    }

    #[test]
    fn quarantine_doubles_with_each_repetition_and_shrinks_without_one() {
        let mut quarantine = Quarantine::default();
        let durations = [0, 10, 80, 300, 600, 1100, 2100, 5000].map(|seconds| {
            quarantine.record_slowness(create_time(seconds));
            quarantine.get_duration().as_secs()
        });
        assert_eq!(durations, [60, 60, 120, 240, 480, 960, 960, 120]);
    }

    #[test]
    fn only_service_after_the_quarantine_ends_the_trial() {
        let mut quarantine = Quarantine::default();
        [0, 100].into_iter().for_each(|seconds| quarantine.record_slowness(create_time(seconds)));
        quarantine.record_service(create_time(200), TRIAL_DURATION);
        assert_eq!(
            [159, 219, 9000].map(|seconds| quarantine.get_admission(create_time(seconds))),
            [Admission::Refused, Admission::UpTo(0), Admission::UpTo(TRIAL_VOLUME_COUNT)]
        );
        quarantine.record_service(create_time(9000), TRIAL_DURATION);
        assert_eq!(quarantine.get_admission(create_time(9000)), Admission::Unlimited);
    }
}
