//! Draws what happens to one request.

use std::time::Duration;

use snapdisk_runtime::Runtime;
use snapdisk_store::{Operation, RequestError};

use super::profile::Upload;
use super::{DelayRange, FaultConfig};

/// The statuses and S3 error codes of injected rejections.
pub(crate) const REJECTIONS: [(u16, &str); 3] =
    [(400, "ThrottlingException"), (401, "Unauthorized"), (403, "AccessDenied")];

pub(crate) struct Request<'a> {
    pub(crate) operation: Operation,
    pub(crate) key: &'a str,
    pub(crate) is_conditional: bool,
    pub(crate) upload: Option<Upload>,
}

impl Request<'_> {
    pub(super) fn is_write(&self) -> bool {
        matches!(self.operation, Operation::Put | Operation::Delete)
    }
}

pub(super) enum Response {
    /// The backend's result.
    Actual,
    Error(RequestError),
    Never,
}

/// Delays count from the request's arrival.
pub(super) struct Plan {
    /// When the backend applies the request, before the response. `None`: it does not.
    pub(super) apply_delay: Option<Duration>,
    pub(super) response: Response,
    pub(super) response_delay: Duration,
    /// When the backend applies a copy of the request whose result is discarded.
    pub(super) late_apply_delay: Option<Duration>,
}

/// Returns true with `probability`, and then counts `event`.
pub(super) fn draw_fault(runtime: &Runtime, probability: f64, event: &'static str) -> bool {
    let is_drawn =
        probability > 0.0 && runtime.random_u64() as f64 / u64::MAX as f64 <= probability;
    if is_drawn {
        runtime.mark_coverage(event);
    }
    is_drawn
}

impl Plan {
    pub(super) fn without_faults(
        runtime: &Runtime,
        config: &FaultConfig,
        request: &Request,
    ) -> Self {
        let mut jitter = runtime.random_duration(config.jitter);
        if let Some(profile) = config.profile {
            jitter += profile.draw_latency(runtime, request.operation, request.upload);
        }
        Self {
            apply_delay: Some(config.latency / 2 + jitter),
            response: Response::Actual,
            response_delay: config.latency + jitter,
            late_apply_delay: None,
        }
    }

    pub(super) fn refuse(&mut self, response: Response) {
        self.apply_delay = None;
        self.response = response;
    }

    pub(super) fn draw_faults(
        &mut self,
        runtime: &Runtime,
        config: &FaultConfig,
        request: &Request,
    ) {
        let draw_fault = |probability, event| draw_fault(runtime, probability, event);
        let draw_delay =
            |DelayRange { min, max }| min + runtime.random_duration(max.saturating_sub(min));
        let internal_error = || RequestError::Unavailable("injected internal error".to_owned());

        if draw_fault(config.tail_probability, "store_fault_tail") {
            let delay = draw_delay(config.tail_delay);
            self.apply_delay = self.apply_delay.map(|apply_delay| apply_delay + delay);
            self.response_delay += delay;
        }
        if draw_fault(config.slow_response_probability, "store_fault_slow_response") {
            self.response_delay += draw_delay(config.slow_response_delay);
        }

        if config.is_unavailable || draw_fault(config.error_probability, "store_fault_error") {
            self.refuse(Response::Error(internal_error()));
        } else if draw_fault(config.throttle_probability, "store_fault_throttle") {
            self.refuse(Response::Error(RequestError::Throttled));
        } else if draw_fault(config.rejection_probability, "store_fault_rejection") {
            let (_, code) = REJECTIONS[runtime.random_u64() as usize % REJECTIONS.len()];
            self.refuse(Response::Error(RequestError::Rejected(code.to_owned())));
        } else if request.is_conditional
            && draw_fault(config.conflict_probability, "store_fault_conflict")
        {
            self.refuse(Response::Error(RequestError::Conflict));
        } else if draw_fault(config.hang_probability, "store_fault_hang") {
            self.refuse(Response::Never);
        } else if draw_fault(config.lost_response_probability, "store_fault_lost_response") {
            self.response = Response::Never;
        } else if draw_fault(config.applied_error_probability, "store_fault_applied_error") {
            self.response = Response::Error(match runtime.random_u64() % 3 {
                0 if request.is_conditional => RequestError::Conflict,
                1 => RequestError::Throttled,
                _ => internal_error(),
            });
        } else if request.is_write() && draw_fault(config.late_probability, "store_fault_late") {
            self.refuse(Response::Error(internal_error()));
            self.late_apply_delay = Some(self.response_delay + draw_delay(config.late_delay));
        } else if request.is_write()
            && draw_fault(config.duplicate_probability, "store_fault_duplicate")
        {
            self.late_apply_delay =
                self.apply_delay.map(|apply_delay| apply_delay + draw_delay(config.late_delay));
        }
    }
}
