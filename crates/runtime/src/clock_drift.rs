//! The bound on clock rates that safety arguments assume.

use std::time::Duration;

/// The clock rates of two processes differ by at most one part in this many, which is 5%.
const CLOCK_DRIFT_DIVISOR: u32 = 20;

/// Returns the most by which two processes' measurements of `duration` can differ.
pub fn get_max_clock_drift(duration: Duration) -> Duration {
    duration / CLOCK_DRIFT_DIVISOR
}

/// Returns the most that another process's clock can measure for `duration`.
pub fn add_max_clock_drift(duration: Duration) -> Duration {
    duration.saturating_add(get_max_clock_drift(duration))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn adds_five_percent_and_saturates() {
        assert_eq!(add_max_clock_drift(Duration::from_secs(100)), Duration::from_secs(105));
        assert_eq!(add_max_clock_drift(Duration::MAX), Duration::MAX);
    }
}
