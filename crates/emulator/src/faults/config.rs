//! The settings of the fault model.

use std::num::NonZeroU64;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use snapdisk_store::Operation;

use super::profile::LatencyProfile;

/// A uniform distribution of delays.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct DelayRange {
    #[serde(with = "humantime_serde")]
    pub min: Duration,
    #[serde(with = "humantime_serde")]
    pub max: Duration,
}

impl DelayRange {
    pub fn from_millis(min: u64, max: u64) -> Self {
        Self { min: Duration::from_millis(min), max: Duration::from_millis(max) }
    }
}

/// The default has no latency and no faults. Probabilities are from 0 to 1, and are drawn
/// independently for each request.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct FaultConfig {
    /// The round trip of every request. It is applied after half of this.
    #[serde(with = "humantime_serde")]
    pub latency: Duration,
    /// Every request is delayed by a further random time up to this, before it is applied.
    #[serde(with = "humantime_serde")]
    pub jitter: Duration,
    /// Adds the latency distribution of a real store, and its bandwidth for one connection.
    pub profile: Option<LatencyProfile>,
    /// The bandwidth that all requests and responses share. Beyond it they queue.
    pub max_bytes_per_second: Option<NonZeroU64>,

    /// If not empty, only these operations suffer the faults below.
    pub operations: Vec<Operation>,
    /// Only keys and LIST prefixes that contain this text suffer the faults below.
    pub key_substring: String,

    /// The request is delayed by `tail_delay` before it is applied.
    pub tail_probability: f64,
    pub tail_delay: DelayRange,
    /// The response is delayed by `slow_response_delay`, so it can be stale when it arrives.
    pub slow_response_probability: f64,
    pub slow_response_delay: DelayRange,

    /// Every request fails with status 500 and is not applied.
    pub is_unavailable: bool,
    /// Status 500, not applied.
    pub error_probability: f64,
    /// Status 503, not applied.
    pub throttle_probability: f64,
    /// Status 400, 401 or 403, not applied.
    pub rejection_probability: f64,
    /// Status 200 with an empty, final page, whichever keys exist. Only for LIST.
    pub empty_listing_probability: f64,
    /// Status 200 with the object's ETag and no body. Only for a GET without a range.
    pub empty_body_probability: f64,
    /// The same, with a body whose last byte is inverted.
    pub corrupt_body_probability: f64,
    /// Status 412 although the condition holds, not applied. Only for conditional PUTs.
    pub false_precondition_probability: f64,
    /// Status 409, not applied. Only for conditional PUTs.
    pub conflict_probability: f64,
    /// No response, not applied.
    pub hang_probability: f64,
    /// No response, but applied.
    pub lost_response_probability: f64,
    /// Status 500, 503 or 409, but applied.
    pub applied_error_probability: f64,
    /// Status 500, and applied `late_delay` afterwards. Only for PUT and DELETE.
    pub late_probability: f64,
    /// Applied a second time, `late_delay` after the first. Only for PUT and DELETE.
    pub duplicate_probability: f64,
    pub late_delay: DelayRange,

    /// Requests above this rate get status 503.
    pub max_requests_per_second: Option<u32>,
    /// The same for the PUTs and DELETEs of each prefix. S3 allows 3,500.
    pub max_prefix_writes_per_second: Option<u32>,
    /// The same for the GETs and LISTs of each prefix. S3 allows 5,500.
    pub max_prefix_reads_per_second: Option<u32>,
    /// How many leading bytes of a key are its prefix. Without it: up to the last slash.
    pub prefix_length: Option<usize>,
}

impl Default for FaultConfig {
    fn default() -> Self {
        Self {
            latency: Duration::ZERO,
            jitter: Duration::ZERO,
            profile: None,
            max_bytes_per_second: None,
            operations: Vec::new(),
            key_substring: String::new(),
            tail_probability: 0.0,
            tail_delay: DelayRange::from_millis(100, 400),
            slow_response_probability: 0.0,
            slow_response_delay: DelayRange::from_millis(100, 400),
            is_unavailable: false,
            error_probability: 0.0,
            throttle_probability: 0.0,
            rejection_probability: 0.0,
            empty_listing_probability: 0.0,
            empty_body_probability: 0.0,
            corrupt_body_probability: 0.0,
            false_precondition_probability: 0.0,
            conflict_probability: 0.0,
            hang_probability: 0.0,
            lost_response_probability: 0.0,
            applied_error_probability: 0.0,
            late_probability: 0.0,
            duplicate_probability: 0.0,
            late_delay: DelayRange::from_millis(0, 10_000),
            max_requests_per_second: None,
            max_prefix_writes_per_second: None,
            max_prefix_reads_per_second: None,
            prefix_length: None,
        }
    }
}

const MAX_DELAY: Duration = Duration::from_secs(24 * 3600);

#[derive(Clone, Debug, PartialEq, thiserror::Error)]
pub enum InvalidFaultConfig {
    #[error("{name} is {value}, but must be from 0 to 1")]
    Probability { name: &'static str, value: f64 },
    #[error("{name}.min is {:?}, which is above {name}.max of {:?}", range.min, range.max)]
    Range { name: &'static str, range: DelayRange },
    #[error("{name} is {value:?}, but must be at most {MAX_DELAY:?}")]
    Delay { name: &'static str, value: Duration },
}

impl FaultConfig {
    pub fn with_latency(latency: Duration) -> Self {
        Self { latency, ..Self::default() }
    }

    pub fn validate(&self) -> Result<(), InvalidFaultConfig> {
        for (name, value) in [
            ("tail_probability", self.tail_probability),
            ("slow_response_probability", self.slow_response_probability),
            ("error_probability", self.error_probability),
            ("throttle_probability", self.throttle_probability),
            ("rejection_probability", self.rejection_probability),
            ("empty_listing_probability", self.empty_listing_probability),
            ("empty_body_probability", self.empty_body_probability),
            ("corrupt_body_probability", self.corrupt_body_probability),
            ("false_precondition_probability", self.false_precondition_probability),
            ("conflict_probability", self.conflict_probability),
            ("hang_probability", self.hang_probability),
            ("lost_response_probability", self.lost_response_probability),
            ("applied_error_probability", self.applied_error_probability),
            ("late_probability", self.late_probability),
            ("duplicate_probability", self.duplicate_probability),
        ] {
            if !(0.0..=1.0).contains(&value) {
                return Err(InvalidFaultConfig::Probability { name, value });
            }
        }
        for (name, range) in [
            ("latency", DelayRange { min: self.latency, max: self.latency }),
            ("jitter", DelayRange { min: Duration::ZERO, max: self.jitter }),
            ("tail_delay", self.tail_delay),
            ("slow_response_delay", self.slow_response_delay),
            ("late_delay", self.late_delay),
        ] {
            if range.min > range.max {
                return Err(InvalidFaultConfig::Range { name, range });
            }
            if range.max > MAX_DELAY {
                return Err(InvalidFaultConfig::Delay { name, value: range.max });
            }
        }
        Ok(())
    }

    pub(super) fn is_targeted(&self, operation: Operation, key: &str) -> bool {
        (self.operations.is_empty() || self.operations.contains(&operation))
            && key.contains(&self.key_substring)
    }
}
