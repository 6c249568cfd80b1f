//! Measures for how long the server of a link has been silent, although it owes a message.
//!
//! A server sends heartbeats by itself, except on an idle link, where it only answers those of the
//! gateway. A request ends the idle state, so a busy volume detects a failure equally fast.

use std::sync::Arc;
use std::time::Duration;

use snapdisk_runtime::{Instant, ReadHalf, Runtime, Watch};
use tokio_util::io::InspectReader;

/// Each received byte counts, so a link is not silent during a long payload on a slow network.
#[derive(Clone)]
pub(crate) struct Liveness {
    runtime: Runtime,
    started_at: Instant,
    state: Arc<Watch<State>>,
}

struct State {
    last_received_at: Instant,
    /// `None` while the link is idle, and its last heartbeat has been answered.
    silent_since: Option<Instant>,
    /// The last command was an idle heartbeat.
    is_idle: bool,
}

impl Liveness {
    pub fn new(runtime: Runtime) -> Self {
        let started_at = runtime.now();
        let state =
            State { last_received_at: started_at, silent_since: Some(started_at), is_idle: false };
        Self { runtime, started_at, state: Arc::new(Watch::new(state)) }
    }

    /// Returns the time from the start of the attempt to the link's last message.
    pub fn get_lifetime(&self) -> Duration {
        self.state.lock().last_received_at - self.started_at
    }

    pub fn get_idle_duration(&self) -> Duration {
        self.state.lock().silent_since.map_or(Duration::ZERO, |since| self.runtime.now() - since)
    }

    pub async fn wait_until_idle(&self, duration: Duration) {
        while self.get_idle_duration() < duration {
            self.state.wait_until(|state| state.silent_since.is_some()).await;
            self.runtime.sleep(duration.saturating_sub(self.get_idle_duration())).await;
        }
    }

    pub async fn wait_for_message(&self) {
        let previous = self.state.lock().last_received_at;
        self.state.wait_until(|state| state.last_received_at != previous).await;
    }

    /// Call it before each batch of commands. `is_idle` is true for an idle heartbeat.
    pub fn record_send(&self, is_idle: bool) {
        let mut state = self.state.lock();
        state.is_idle = is_idle;
        if state.silent_since.is_none() {
            drop(state);
            self.state.update(|state| state.silent_since = Some(self.runtime.now()));
        }
    }

    pub fn observe_reader(&self, reader: ReadHalf) -> ReadHalf {
        let Self { runtime, state, .. } = self.clone();
        Box::new(InspectReader::new(reader, move |_: &[u8]| {
            state.update(|state| {
                state.last_received_at = runtime.now();
                state.silent_since = (!state.is_idle).then_some(state.last_received_at);
            });
        }))
    }
}
