//! Schedules each request's application and response.

use std::future::pending;

use bytes::Bytes;
use parking_lot::Mutex;
use snapdisk_runtime::Runtime;
use snapdisk_store::{Operation, RequestError, TransferProgress};
use tokio::sync::oneshot;

use super::FaultConfig;
use super::bandwidth::{HEADER_BYTES, Link};
use super::plan::{Plan, Request, Response, draw_fault};
use super::rate_limit::RequestLimiter;
use crate::memory::copy_with_inverted_end;

pub(crate) struct FaultInjector {
    runtime: Runtime,
    state: Mutex<State>,
    link: Link,
}

struct State {
    config: FaultConfig,
    rate_limiter: RequestLimiter,
}

impl FaultInjector {
    pub(crate) fn new(runtime: Runtime, config: FaultConfig) -> Self {
        let state = Mutex::new(State { config, rate_limiter: RequestLimiter::default() });
        Self { runtime, state, link: Link::default() }
    }

    pub(crate) fn get_config(&self) -> FaultConfig {
        self.state.lock().config.clone()
    }

    pub(crate) fn set_config(&self, config: FaultConfig) {
        self.state.lock().config = config;
    }

    /// Like [`Self::transfer_bytes`], for a body, whose progress the caller may track.
    pub(crate) async fn transfer_body(&self, size_bytes: u64) {
        let progress = TransferProgress::get_current();
        let record_progress = |length| progress.iter().for_each(|it| it.record_bytes(length));
        record_progress(0);
        self.transfer_bytes(size_bytes, record_progress).await;
    }

    /// Waits for the time that the bandwidth of the link and of one connection impose on `size_bytes`.
    async fn transfer_bytes(&self, size_bytes: u64, record_progress: impl Fn(u64)) {
        let (limit, profile) = {
            let config = &self.state.lock().config;
            (config.max_bytes_per_second, config.profile)
        };
        let earliest_end =
            profile.map(|profile| self.runtime.now() + profile.get_transfer_time(size_bytes));
        match limit {
            Some(rate) => {
                self.link.transfer(&self.runtime, rate, size_bytes, record_progress).await
            }
            None => record_progress(size_bytes),
        }
        if let Some(end) = earliest_end {
            self.runtime.sleep_until(end).await;
        }
    }

    /// Returns whether a successful listing of `prefix` loses its keys.
    pub(super) fn draw_empty_listing(&self, prefix: &str) -> bool {
        let config = &self.state.lock().config;
        config.is_targeted(Operation::List, prefix)
            && draw_fault(
                &self.runtime,
                config.empty_listing_probability,
                "store_fault_empty_listing",
            )
    }

    /// Returns the body of a successful GET of `key` without a range.
    pub(crate) fn draw_body(&self, key: &str, stored: Bytes) -> Bytes {
        let config = &self.state.lock().config;
        let draw_fault = |probability, event| {
            config.is_targeted(Operation::Get, key) && draw_fault(&self.runtime, probability, event)
        };
        if draw_fault(config.empty_body_probability, "store_fault_empty_body") {
            Bytes::new()
        } else if draw_fault(config.corrupt_body_probability, "store_fault_corrupt_body") {
            copy_with_inverted_end(&stored)
        } else {
            stored
        }
    }

    /// Returns whether a conditional PUT of `key` fails, whatever the key holds.
    pub(crate) fn draw_false_precondition(&self, key: &str) -> bool {
        let config = &self.state.lock().config;
        let probability = config.false_precondition_probability;
        config.is_targeted(Operation::Put, key)
            && draw_fault(&self.runtime, probability, "store_fault_false_precondition")
    }

    fn draw_plan(&self, request: &Request) -> Plan {
        let State { config, rate_limiter } = &mut *self.state.lock();
        let mut plan = Plan::without_faults(&self.runtime, config, request);
        if !config.is_targeted(request.operation, request.key) {
            return plan;
        }
        if rate_limiter.try_admit(config, self.runtime.now(), request.key, request.is_write()) {
            plan.draw_faults(&self.runtime, config, request);
        } else {
            self.runtime.mark_coverage("store_fault_rate_limit");
            plan.refuse(Response::Error(RequestError::Throttled));
        }
        plan
    }

    /// Calls `apply` once for each time that the request takes effect.
    pub(crate) async fn send_request<T, F>(
        &self,
        request: Request<'_>,
        apply: impl Fn() -> F,
    ) -> Result<T, RequestError>
    where
        T: Send + 'static,
        F: Future<Output = Result<T, RequestError>> + Send + 'static,
    {
        self.transfer_bytes(HEADER_BYTES, drop).await;
        let arrival = self.runtime.now();
        let plan = self.draw_plan(&request);
        let schedule_application = |delay| {
            let (sender, receiver) = oneshot::channel();
            let (runtime, application) = (self.runtime.clone(), apply());
            self.runtime.spawn_detached(async move {
                runtime.sleep_until(arrival + delay).await;
                // The caller may be gone.
                sender.send(application.await).ok();
            });
            receiver
        };
        let receiver = plan.apply_delay.map(schedule_application);
        drop(plan.late_apply_delay.map(schedule_application));
        let actual_result = match receiver {
            Some(receiver) => receiver.await.ok(),
            None => None,
        };
        self.runtime.sleep_until(arrival + plan.response_delay).await;
        match plan.response {
            Response::Actual => actual_result
                .unwrap_or_else(|| Err(RequestError::Unavailable("the store stopped".to_owned()))),
            Response::Error(error) => Err(error),
            Response::Never => pending().await,
        }
    }
}
