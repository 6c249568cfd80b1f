//! The requests that a backend has taken and not yet answered.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::sync::Arc;

use bytes::Bytes;
use futures::FutureExt;
use snapdisk_nbd::{Command, ErrorCode, ReplySlot, Request, Response};
use snapdisk_runtime::{InlineTasks, Instant, Runtime, Watch};
use snapdisk_volume::volume::VolumeError;

use super::error::ConnectionError;
use crate::export::MAX_INLINE_READ_BYTES;

/// A valid request, with all that is needed to execute it on any server.
pub(super) struct PendingRequest {
    /// The position in the connection's order.
    pub number: u64,
    pub request: Request,
    pub payload: Bytes,
    /// See [`super::socket_monitor::SocketMonitor`].
    pub resend_time: Instant,
    /// The client sent the request before this time.
    pub received_at: Instant,
    /// It has waited for a pause or for the next owner, so `received_at` can be far in the past.
    pub is_delayed_by_move: bool,
    pub slot: ReplySlot,
}

impl PendingRequest {
    /// See [`snapdisk_write_order::WriteEvidence::sent_before`].
    pub fn get_sent_before(&self) -> Option<Instant> {
        self.is_delayed_by_move.then_some(self.received_at)
    }
}

/// Why a backend executes no further request.
#[derive(Debug)]
pub(super) enum BackendEnd {
    /// The volume has left its owner in good order, or the link to that owner must be replaced.
    Released,
    Failed(ConnectionError),
}

impl<E: Into<ConnectionError>> From<E> for BackendEnd {
    fn from(error: E) -> Self {
        match error.into() {
            ConnectionError::Volume(VolumeError::Released) => Self::Released,
            error => Self::Failed(error),
        }
    }
}

/// After [`BackendEnd::Released`], the request has had no effect or can be repeated.
pub(super) type Outcome = Result<Result<Response, ErrorCode>, BackendEnd>;

#[derive(Default)]
struct State {
    count: usize,
    released: BTreeMap<u64, PendingRequest>,
    failure: Option<ConnectionError>,
    is_draining: bool,
}

#[derive(Default)]
struct Shared {
    state: Watch<State>,
    are_queries_cancelled: Watch<bool>,
}

/// Dropping it cancels the requests.
#[derive(Default)]
pub(super) struct InFlight {
    shared: Arc<Shared>,
    /// The requests that wait for the log, a confirmation or the store, except long reads.
    waiting_requests: InlineTasks,
}

/// The obligation to complete one request.
pub(super) struct Completion {
    shared: Arc<Shared>,
    pending: PendingRequest,
}

impl InFlight {
    pub fn add_request(&self, pending: PendingRequest) -> Completion {
        self.shared.state.lock().count += 1;
        Completion { shared: self.shared.clone(), pending }
    }

    /// Polls `execution` once, since most requests are ready then. Only a long read gets a task.
    pub fn run_request(
        &self,
        runtime: &Runtime,
        pending: PendingRequest,
        execution: impl Future<Output = Outcome> + Send + 'static,
    ) {
        let Request { command, length, .. } = pending.request;
        let is_inline = command != Command::Read || length <= MAX_INLINE_READ_BYTES;
        let completion = self.add_request(pending);
        let mut execution = Box::pin(execution);
        if is_inline && let Some(outcome) = execution.as_mut().now_or_never() {
            return completion.complete(outcome);
        }
        if command == Command::Flush || command.is_modification() {
            return self
                .waiting_requests
                .add_future(execution.map(|outcome| completion.complete(outcome)));
        }
        let shared = self.shared.clone();
        let query = async move {
            tokio::select! {
                biased;
                outcome = execution => completion.complete(outcome),
                () = shared.are_queries_cancelled.wait_until(|&is_cancelled| is_cancelled) => {
                    completion.complete(Err(BackendEnd::Released));
                }
            }
        };
        if is_inline {
            self.waiting_requests.add_future(query);
        } else {
            runtime.spawn_detached(query);
        }
    }

    /// Completes the reads and block status requests as [`BackendEnd::Released`].
    pub fn release_queries(&self) {
        self.shared.are_queries_cancelled.update(|is_cancelled| *is_cancelled = true);
    }

    /// Returns a function that reports whether [`Self::drain`] waits for a request.
    pub fn create_drain_probe(&self) -> impl Fn() -> bool + Send + Sync + use<> {
        let shared = self.shared.clone();
        move || shared.state.lock().is_draining
    }

    /// The connection's task must poll this.
    pub async fn run_requests(&self) -> Infallible {
        self.waiting_requests.run_futures().await
    }

    pub fn take_end(&self) -> Option<BackendEnd> {
        self.shared.state.lock().take_end()
    }

    pub async fn wait_until_ended(&self) -> BackendEnd {
        self.shared.state.wait_for(State::take_end).await
    }

    /// Waits until every request has completed, and returns the released ones in their order.
    pub async fn drain(&self) -> Result<BTreeMap<u64, PendingRequest>, ConnectionError> {
        let check = |state: &mut State| {
            state.is_draining = state.count > 0;
            match state.failure.take() {
                Some(error) => Some(Err(error)),
                None => (state.count == 0).then(|| Ok(std::mem::take(&mut state.released))),
            }
        };
        self.shared.state.wait_for(check).await
    }
}

impl Drop for InFlight {
    fn drop(&mut self) {
        self.release_queries();
    }
}

impl State {
    fn take_end(&mut self) -> Option<BackendEnd> {
        let release = (!self.released.is_empty()).then_some(BackendEnd::Released);
        self.failure.take().map(BackendEnd::Failed).or(release)
    }
}

impl Completion {
    pub fn complete(self, outcome: Outcome) {
        let Self { shared, mut pending } = self;
        // The payload is dropped here, so its reservation must not wait for the client to read.
        if pending.request.command == Command::Write && outcome.is_ok() {
            pending.slot.set_guard(());
        }
        let mut state = shared.state.lock();
        state.count -= 1;
        let should_wake = state.is_draining || outcome.is_err();
        match outcome {
            Ok(result) => pending.slot.send(result),
            Err(BackendEnd::Released) => {
                pending.is_delayed_by_move = true;
                state.released.insert(pending.number, pending);
            }
            Err(BackendEnd::Failed(error)) => drop(state.failure.get_or_insert(error)),
        }
        drop(state);
        if should_wake {
            shared.state.update(|_| ());
        }
    }
}
