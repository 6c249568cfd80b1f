//! Fetches the store's date on demand. Only that reveals a pause that has stopped the clocks of all
//! members of a replica set.

use std::sync::Arc;
use std::time::Duration;

use snapdisk_cluster::Node;
use snapdisk_format::keys::get_log_state_key;
use snapdisk_runtime::{Instant, Watch};

/// A GET that takes longer counts as a store outage.
const DATE_TIMEOUT: Duration = Duration::from_millis(400);

/// All connections of a server share one GET at a time.
pub(super) struct StoreDates {
    node: Arc<Node>,
    state: Watch<State>,
}

#[derive(Default)]
struct State {
    /// When the last completed GET was sent.
    checked_at: Instant,
    /// When the GET in flight was requested. It is retried for the whole of a store outage.
    requested_at: Option<Instant>,
}

impl StoreDates {
    pub fn new(node: Arc<Node>) -> Self {
        Self { node, state: Watch::new(State::default()) }
    }

    /// The store's dates have revealed each stop of the clock before the result. Returns `None` in
    /// a store outage, in which commits must continue.
    pub fn get_checked_time(&self) -> Option<Instant> {
        let (now, state) = (self.node.runtime.now(), self.state.lock());
        state.requested_at.is_none_or(|time| now < time + DATE_TIMEOUT).then_some(state.checked_at)
    }

    /// Waits until [`Self::get_checked_time`] changes.
    pub async fn wait_for_date(&self) {
        let now = self.node.runtime.now();
        let (requested_at, checked_at) =
            self.state.update(|state| (*state.requested_at.get_or_insert(now), state.checked_at));
        let wait = self.state.wait_until(|state| state.checked_at > checked_at);
        self.node.runtime.timeout(requested_at + DATE_TIMEOUT - now, wait).await.ok();
    }

    pub async fn fetch_dates(self: Arc<Self>) {
        loop {
            self.state.wait_until(|state| state.requested_at.is_some()).await;
            let key = get_log_state_key(self.node.get_latest_engine().get_incarnation().log);
            let checked_at = self.node.runtime.now();
            match self.node.store.get(&key).await {
                Ok(_) => {
                    self.state.update(|state| *state = State { checked_at, requested_at: None })
                }
                Err(_) => self.node.runtime.sleep(self.node.config.monitor_interval).await,
            }
        }
    }
}
