//! Lets writes wait for a new `Date` of the store. Only that reveals a pause that has stopped the clocks
//! of all members of a replica set. A write that others may overwrite prefetches such a date.

use std::time::Duration;

use snapdisk_runtime::{Instant, Runtime, Watch};

/// A GET that takes longer counts as a store outage.
const DATE_TIMEOUT: Duration = Duration::from_millis(400);

/// All waiting writes of a server share one GET at a time. Prefetches are separate, so that one which
/// a pause has delayed does not count as a store outage.
pub struct DateRequests {
    runtime: Runtime,
    state: Watch<State>,
}

#[derive(Default)]
struct State {
    /// When the last completed GET was sent.
    checked_at: Instant,
    /// When the GET in flight was requested. It is retried for the whole of a store outage.
    requested_at: Option<Instant>,
    is_prefetch_due: bool,
}

impl DateRequests {
    pub(crate) fn new(runtime: Runtime) -> Self {
        Self { runtime, state: Watch::new(State::default()) }
    }

    /// The store's dates have revealed each stop of the clock before the result. Returns `None` in
    /// a store outage, in which commits must continue.
    pub fn get_checked_time(&self) -> Option<Instant> {
        let (now, state) = (self.runtime.now(), self.state.lock());
        state.requested_at.is_none_or(|time| now < time + DATE_TIMEOUT).then_some(state.checked_at)
    }

    /// Waits until [`Self::get_checked_time`] changes.
    pub async fn wait_for_date(&self) {
        let now = self.runtime.now();
        let (requested_at, checked_at) =
            self.state.update(|state| (*state.requested_at.get_or_insert(now), state.checked_at));
        let wait = self.state.wait_until(|state| state.checked_at > checked_at);
        self.runtime.timeout(requested_at + DATE_TIMEOUT - now, wait).await.ok();
    }

    /// Returns once a write needs a date. The caller sends a GET, and then calls [`Self::record_response`].
    pub async fn wait_for_request(&self) {
        self.state.wait_until(|state| state.requested_at.is_some()).await;
    }

    /// Records the success of a GET that was sent at `sent_at`.
    pub fn record_response(&self, sent_at: Instant) {
        self.record_prefetch_response(sent_at);
        self.state.update(|state| state.requested_at = None);
    }

    /// Requests a date from after this call, without waiting for it.
    pub fn request_prefetch(&self) {
        if !std::mem::replace(&mut self.state.lock().is_prefetch_due, true) {
            self.state.update(|_| ());
        }
    }

    /// Returns once a prefetch is due. The caller calls [`Self::start_prefetch`], and sends a GET.
    pub async fn wait_for_prefetch_request(&self) {
        self.state.wait_until(|state| state.is_prefetch_due).await;
    }

    /// Returns the time for [`Self::record_prefetch_response`].
    pub fn start_prefetch(&self) -> Instant {
        self.state.lock().is_prefetch_due = false;
        self.runtime.now()
    }

    pub fn record_prefetch_response(&self, sent_at: Instant) {
        self.state.update(|state| state.checked_at = state.checked_at.max(sent_at));
    }
}
