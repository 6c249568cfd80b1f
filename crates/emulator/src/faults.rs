//! A deterministic model of a remote object store's latency and faults.
//!
//! The model never breaks consistency: each application of a request is atomic, and a successful
//! response describes the store at one instant between the request and the response.

mod config;
mod plan;
mod rate_limit;

use std::future::pending;
use std::ops::Range;
use std::sync::Arc;

use async_trait::async_trait;
use bytes::Bytes;
use parking_lot::Mutex;
use snapdisk_runtime::Runtime;
use snapdisk_store::{ETag, ListPage, Object, ObjectStore, Operation, PutCondition, RequestError};
use tokio::sync::oneshot;

pub use self::config::{DelayRange, FaultConfig, InvalidFaultConfig};
use self::plan::{Plan, Request, Response};
use self::rate_limit::RateLimiter;

/// Adds latency and faults to another store.
///
/// Requests are applied by tasks of the store's own [`Runtime`], so a request takes effect even if
/// its caller is cancelled, paused or crashes. Several of these can share one backend, which gives
/// each client its own faults.
pub struct FaultyStore {
    runtime: Runtime,
    backend: Arc<dyn ObjectStore>,
    state: Mutex<State>,
}

struct State {
    config: FaultConfig,
    rate_limiter: RateLimiter,
}

impl FaultyStore {
    pub fn new(runtime: Runtime, backend: Arc<dyn ObjectStore>, config: FaultConfig) -> Self {
        let state = Mutex::new(State { config, rate_limiter: RateLimiter::default() });
        Self { runtime, backend, state }
    }

    pub fn get_config(&self) -> FaultConfig {
        self.state.lock().config.clone()
    }

    /// Requests that have already arrived keep the faults that were drawn for them.
    pub fn set_config(&self, config: FaultConfig) {
        self.state.lock().config = config;
    }

    fn draw_plan(&self, request: &Request) -> Plan {
        let State { config, rate_limiter } = &mut *self.state.lock();
        let mut plan = Plan::without_faults(&self.runtime, config);
        if !config.is_targeted(request.operation, request.key) {
            return plan;
        }
        if rate_limiter.try_admit(config, self.runtime.now(), request.key, request.is_write()) {
            plan.draw_faults(&self.runtime, config, request);
        } else {
            self.runtime.count_event("store_fault_rate_limit");
            plan.refuse(Response::Error(RequestError::Throttled));
        }
        plan
    }

    async fn send_request<T, F>(
        &self,
        request: Request<'_>,
        apply: impl Fn(Arc<dyn ObjectStore>) -> F,
    ) -> Result<T, RequestError>
    where
        T: Send + 'static,
        F: Future<Output = Result<T, RequestError>> + Send + 'static,
    {
        let arrival = self.runtime.now();
        let plan = self.draw_plan(&request);
        let schedule_application = |delay| {
            let (sender, receiver) = oneshot::channel();
            let (runtime, application) = (self.runtime.clone(), apply(self.backend.clone()));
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

#[async_trait]
impl ObjectStore for FaultyStore {
    async fn get(&self, key: &str, range: Option<Range<u64>>) -> Result<Object, RequestError> {
        let request = Request { operation: Operation::Get, key, is_conditional: false };
        self.send_request(request, |backend| {
            let (key, range) = (key.to_owned(), range.clone());
            async move { backend.get(&key, range).await }
        })
        .await
    }

    async fn put(
        &self,
        key: &str,
        bytes: Bytes,
        condition: PutCondition,
    ) -> Result<ETag, RequestError> {
        let is_conditional = condition != PutCondition::Always;
        let request = Request { operation: Operation::Put, key, is_conditional };
        self.send_request(request, |backend| {
            let (key, bytes, condition) = (key.to_owned(), bytes.clone(), condition.clone());
            async move { backend.put(&key, bytes, condition).await }
        })
        .await
    }

    async fn list(
        &self,
        prefix: &str,
        start_after: Option<&str>,
    ) -> Result<ListPage, RequestError> {
        let request = Request { operation: Operation::List, key: prefix, is_conditional: false };
        self.send_request(request, |backend| {
            let (prefix, start_after) = (prefix.to_owned(), start_after.map(str::to_owned));
            async move { backend.list(&prefix, start_after.as_deref()).await }
        })
        .await
    }

    async fn delete(&self, keys: &[String]) -> Result<(), RequestError> {
        let key = keys.first().map_or("", String::as_str);
        let request = Request { operation: Operation::Delete, key, is_conditional: false };
        self.send_request(request, |backend| {
            let keys = keys.to_vec();
            async move { backend.delete(&keys).await }
        })
        .await
    }
}
