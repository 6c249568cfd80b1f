//! When scheduled snapshots are due, and when they expire.
//!
//! Time is divided into periods of one interval, and a volume gets one snapshot in each. A snapshot
//! expires only if it is old by both the wall clock and the store's clock, and newer ones cover a
//! full history of periods. So even two wrong clocks remove no more snapshots than they add.

use std::collections::{BTreeMap, BTreeSet};

use snapdisk_format::SnapshotId;
use snapdisk_format::manifest::{Manifest, Schedule, Snapshot, SnapshotKind};
use snapdisk_model::CatalogError;

use crate::MAX_SNAPSHOT_COUNT;

const SECONDS_PER_DAY: u64 = 24 * 60 * 60;

/// Nightly, kept for 30 days.
pub const DEFAULT_SCHEDULE: Schedule =
    Schedule { interval_seconds: SECONDS_PER_DAY, retention_seconds: 30 * SECONDS_PER_DAY };

/// The periods of different volumes start within this fraction of the interval: for nightly
/// snapshots, from 00:00 to 06:00 UTC.
const SPREAD_DIVISOR: u64 = 4;

/// A snapshot is overdue once it has been due for this fraction of the interval, and for this long.
const OVERDUE_DIVISOR: u64 = 4;
const MIN_OVERDUE_SECONDS: u64 = 600;

/// Only the periods of this many last snapshots get no other, so a schedule continues after its clock
/// steps back. With 1, two servers whose clocks disagree would take snapshots alternately.
const RECENT_SNAPSHOT_COUNT: usize = 2;

/// The snapshot of an idle volume waits for an expiry for at most this fraction of the interval.
const EXPIRY_WAIT_DIVISOR: u64 = 64;
/// The store's `Date`, which must also reach the retention, is rounded down and may lag.
const EXPIRY_MARGIN_SECONDS: u64 = 2;

/// Reserves capacity for manual and retired snapshots.
const MAX_RETAINED_COUNT: u64 = MAX_SNAPSHOT_COUNT as u64 / 2;

pub fn validate_schedule(schedule: Schedule) -> Result<(), CatalogError> {
    let Schedule { interval_seconds, retention_seconds } = schedule;
    let cause = if interval_seconds == 0 {
        return Ok(());
    } else if retention_seconds < interval_seconds {
        "keeps no snapshot".to_owned()
    } else if get_retained_count(schedule) > MAX_RETAINED_COUNT {
        format!("keeps more than {MAX_RETAINED_COUNT} snapshots")
    } else {
        return Ok(());
    };
    let message = format!(
        "a retention of {retention_seconds} s at an interval of {interval_seconds} s {cause}"
    );
    Err(CatalogError::InvalidArgument(message))
}

/// One volume's schedule at one reading of the wall clock.
pub struct ScheduleState<'a> {
    manifest: &'a Manifest,
    schedule: Schedule,
    unix_seconds: u64,
}

impl<'a> ScheduleState<'a> {
    /// Returns `None` if the volume has no scheduled snapshots.
    pub fn new(
        manifest: &'a Manifest,
        cluster_schedule: Schedule,
        unix_seconds: u64,
    ) -> Option<Self> {
        let schedule = manifest.schedule.unwrap_or(cluster_schedule);
        (schedule.interval_seconds > 0).then_some(Self { manifest, schedule, unix_seconds })
    }

    /// Periods are compared for equality, so a snapshot dated in the future blocks no other.
    pub fn is_snapshot_due(&self) -> bool {
        self.get_age_in_periods(self.manifest.created_at_unix_seconds) > 0
            && self
                .iterate_recent()
                .all(|snapshot| self.get_age_in_periods(snapshot.created_at_unix_seconds) > 0)
    }

    /// Returns the next time, in Unix seconds, at which a snapshot is due or may expire. A snapshot
    /// waits for an expiry that follows it closely, so that one commit has both.
    pub fn find_next_run_time(&self) -> u64 {
        let Schedule { interval_seconds, retention_seconds } = self.schedule;
        let get_period_start = |unix_seconds, period_count: u64| {
            let period = self.get_period(unix_seconds).saturating_add(period_count);
            period.saturating_mul(interval_seconds).saturating_add(self.get_offset_seconds())
        };
        let expiry_times = self.iterate_scheduled().map(|snapshot| {
            let created_at = snapshot.created_at_unix_seconds;
            (created_at.saturating_add(retention_seconds).saturating_add(EXPIRY_MARGIN_SECONDS))
                .max(get_period_start(created_at, get_retained_count(self.schedule)))
        });
        let due_time = get_period_start(self.unix_seconds, 1);
        let latest_time = due_time.saturating_add(interval_seconds / EXPIRY_WAIT_DIVISOR);
        let expiry_time = expiry_times.filter(|&time| time > self.unix_seconds).min();
        expiry_time.filter(|&time| time <= latest_time).unwrap_or(due_time)
    }

    pub fn is_snapshot_overdue(&self) -> bool {
        let delay = (self.schedule.interval_seconds / OVERDUE_DIVISOR).max(MIN_OVERDUE_SECONDS);
        let earlier = Self { unix_seconds: self.unix_seconds.saturating_sub(delay), ..*self };
        let last_unix_seconds = (self.iterate_scheduled().next_back())
            .map_or(self.manifest.created_at_unix_seconds, |last| last.created_at_unix_seconds);
        last_unix_seconds < earlier.unix_seconds && earlier.is_snapshot_due()
    }

    /// `store_unix_seconds` is the store's `Date`, or `None` if its responses have none.
    pub fn list_expired_snapshots(&self, store_unix_seconds: Option<u64>) -> Vec<SnapshotId> {
        let retained_count = get_retained_count(self.schedule);
        let mut counts_by_period = BTreeMap::<u64, usize>::new();
        for snapshot in self.iterate_scheduled() {
            *counts_by_period
                .entry(self.get_period(snapshot.created_at_unix_seconds))
                .or_default() += 1;
        }
        let store_state =
            Self { unix_seconds: store_unix_seconds.unwrap_or(self.unix_seconds), ..*self };
        let mut visited_periods = BTreeSet::new();
        (self.iterate_scheduled().rev().zip(self.iterate_confirmed_ages()))
            .filter(|(snapshot, age_seconds)| {
                let period = self.get_period(snapshot.created_at_unix_seconds);
                visited_periods.insert(period);
                // The count of periods does not protect a period of several snapshots.
                let is_age_confirmed = counts_by_period[&period] == 1
                    || *age_seconds >= self.schedule.retention_seconds;
                is_age_confirmed && visited_periods.len() as u64 > retained_count
            })
            .map(|(snapshot, _)| snapshot)
            .filter(|old| self.get_age_in_periods(old.created_at_unix_seconds) >= retained_count)
            // The snapshots of an earlier, shorter interval may be from the very end of a period.
            .filter(|old| self.has_reached_retention(old))
            .filter(|old| store_state.has_reached_retention(old))
            .map(|snapshot| snapshot.id)
            .collect()
    }

    /// Returns the ages in seconds of the scheduled snapshots, newest first, as sums of the steps
    /// between them. A step that skips a period may come from a wrong date, so the newest such step
    /// adds nothing, and each other only one interval.
    fn iterate_confirmed_ages(&self) -> impl Iterator<Item = u64> {
        let (mut newer, mut age_seconds, mut gap_seconds) = (self.unix_seconds, 0u64, 0);
        self.iterate_scheduled().rev().map(move |snapshot| {
            let older = snapshot.created_at_unix_seconds;
            let step_seconds = match self.get_period(newer).saturating_sub(self.get_period(older)) {
                0 | 1 => newer.saturating_sub(older),
                _ => std::mem::replace(&mut gap_seconds, self.schedule.interval_seconds),
            };
            (newer, age_seconds) = (older, age_seconds.saturating_add(step_seconds));
            age_seconds
        })
    }

    fn has_reached_retention(&self, snapshot: &Snapshot) -> bool {
        let age_seconds = self.unix_seconds.abs_diff(snapshot.created_at_unix_seconds);
        age_seconds >= self.schedule.retention_seconds
    }

    fn iterate_recent(&self) -> impl Iterator<Item = &Snapshot> {
        self.iterate_scheduled().rev().take(RECENT_SNAPSHOT_COUNT)
    }

    fn iterate_scheduled(&self) -> impl DoubleEndedIterator<Item = &Snapshot> {
        let snapshots = self.manifest.iterate_visible_snapshots();
        snapshots.filter(|snapshot| snapshot.kind == SnapshotKind::Scheduled)
    }

    fn get_age_in_periods(&self, unix_seconds: u64) -> u64 {
        self.get_period(self.unix_seconds).abs_diff(self.get_period(unix_seconds))
    }

    fn get_period(&self, unix_seconds: u64) -> u64 {
        unix_seconds.saturating_sub(self.get_offset_seconds()) / self.schedule.interval_seconds
    }

    fn get_offset_seconds(&self) -> u64 {
        self.manifest.id.0 % self.schedule.interval_seconds.div_ceil(SPREAD_DIVISOR)
    }
}

fn get_retained_count(schedule: Schedule) -> u64 {
    schedule.retention_seconds.div_ceil(schedule.interval_seconds).max(1)
}

/// Returns a name such as `auto-20270107T034500Z`.
pub(crate) fn format_snapshot_name(prefix: &str, unix_seconds: u64) -> String {
    /// The end of the year 9999, the last time that RFC 3339 can represent.
    const MAX_UNIX_SECONDS: u64 = 253_402_300_799;
    let elapsed = std::time::Duration::from_secs(unix_seconds.min(MAX_UNIX_SECONDS));
    let time = humantime::format_rfc3339_seconds(std::time::UNIX_EPOCH + elapsed);
    format!("{prefix}-{}", time.to_string().replace(['-', ':'], ""))
}
