//! Decides when a device can be resized.
//!
//! On Linux 6.12 a resize waits for the device's requests while it holds the lock of generic netlink.
//! No socket of any NBD device can be replaced meanwhile. If that of the resized device closes, its
//! requests wait for the replacement, and the driver deadlocks.

use std::fs;
use std::time::{Duration, Instant};

use super::device_path::DevicePath;

/// The last release that is known to resize a device without waiting.
const LAST_NONBLOCKING_RELEASE: (u32, u32) = (6, 1);
const MEASUREMENT_PERIOD: Duration = Duration::from_secs(1);
/// In `/sys/block/NAME/stat`, the first fields of reads, writes and discards.
const COUNT_FIELD_INDEXES: [usize; 3] = [0, 4, 11];
/// From each of those to the total latency.
const LATENCY_FIELD_DISTANCE: usize = 3;

pub(super) fn is_resize_blocking() -> bool {
    let release = fs::read_to_string("/proc/sys/kernel/osrelease").unwrap_or_default();
    let mut numbers =
        release.split(|it: char| !it.is_ascii_digit()).map_while(|it| it.parse().ok());
    numbers.next().zip(numbers.next()).is_none_or(|release| release > LAST_NONBLOCKING_RELEASE)
}

/// The completed requests of a device at one time.
pub(super) struct RequestLoad {
    path: DevicePath,
    measured_at: Instant,
    completed_count: u64,
    total_latency: Duration,
}

impl RequestLoad {
    pub fn measure_device(path: DevicePath) -> Self {
        let fields = read_counters(path, "stat");
        let sum_fields = |distance| {
            COUNT_FIELD_INDEXES.iter().filter_map(|index| fields.get(index + distance)).sum()
        };
        Self {
            path,
            measured_at: Instant::now(),
            completed_count: sum_fields(0),
            total_latency: Duration::from_millis(sum_fields(LATENCY_FIELD_DISTANCE)),
        }
    }

    /// Reports whether the device is idle, or is expected to complete its requests within
    /// [`MEASUREMENT_PERIOD`]. Call it repeatedly.
    pub fn is_drain_short(&mut self) -> bool {
        let pending_count: u64 = read_counters(self.path, "inflight").iter().sum();
        let current = Self::measure_device(self.path);
        let completed_count = current.completed_count.saturating_sub(self.completed_count);
        let total_latency = current.total_latency.saturating_sub(self.total_latency);
        if self.measured_at.elapsed() > MEASUREMENT_PERIOD {
            *self = current;
            return pending_count == 0;
        }
        pending_count == 0
            || pending_count <= completed_count
                && total_latency < MEASUREMENT_PERIOD.mul_f64(completed_count as f64)
    }
}

pub(super) fn read_counters(path: DevicePath, attribute: &str) -> Vec<u64> {
    let text = fs::read_to_string(format!("/sys/block/{}/{attribute}", path.get_name()));
    text.unwrap_or_default().split_whitespace().map_while(|field| field.parse().ok()).collect()
}
