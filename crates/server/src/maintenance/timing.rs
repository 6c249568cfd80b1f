//! The inputs of the times of scheduled snapshots, other than the volume's manifest.

use std::time::Duration;

use snapdisk_catalog::schedule::ScheduleState;
use snapdisk_format::manifest::{Manifest, Schedule};
use snapdisk_runtime::Instant;

/// A smaller step of the wall clock is an ordinary correction.
pub(super) const MAX_CLOCK_STEP: Duration = Duration::from_secs(60);

/// The cluster's schedule and the wall clock at one instant of the monotonic clock.
#[derive(Clone, Copy)]
pub(super) struct ScheduleTiming {
    pub cluster_schedule: Schedule,
    pub instant: Instant,
    pub unix_time: Duration,
}

impl ScheduleTiming {
    pub fn differs_from(&self, earlier: &Self) -> bool {
        let expected_time = earlier.unix_time + (self.instant - earlier.instant);
        self.cluster_schedule != earlier.cluster_schedule
            || self.unix_time.abs_diff(expected_time) > MAX_CLOCK_STEP
    }

    /// Returns the time from `now` until the first run after this reading, or `None` without a schedule.
    pub fn get_time_to_next_run(&self, manifest: &Manifest, now: Instant) -> Option<Duration> {
        let state = ScheduleState::new(manifest, self.cluster_schedule, self.unix_time.as_secs())?;
        let run_time = Duration::from_secs(state.find_next_run_time());
        Some(run_time.saturating_sub(self.unix_time + (now - self.instant)))
    }
}
