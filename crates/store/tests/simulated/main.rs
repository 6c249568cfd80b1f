//! Tests against the fault model, in virtual time.
#![allow(clippy::unwrap_used)]

mod empty_listings;
mod outages;
mod pacing;
mod reliable;
mod scheduler;
mod slow_links;
mod staged_uploads;
mod startup;

use std::time::Duration;

use snapdisk_emulator::{DelayRange, FaultConfig};

const LATENCY: Duration = Duration::from_millis(50);

fn enable_all_faults() -> FaultConfig {
    FaultConfig {
        jitter: LATENCY,
        tail_probability: 0.1,
        slow_response_probability: 0.1,
        error_probability: 0.05,
        throttle_probability: 0.05,
        conflict_probability: 0.05,
        hang_probability: 0.05,
        lost_response_probability: 0.05,
        applied_error_probability: 0.1,
        late_probability: 0.1,
        duplicate_probability: 0.1,
        late_delay: DelayRange::from_millis(0, 1000),
        ..FaultConfig::with_latency(LATENCY)
    }
}
