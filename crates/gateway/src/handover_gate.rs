//! Holds the writes of an incoming gateway's clients outside the queue until the handover.
//!
//! Such a write has no number and no record. So it ends with its connection or its process, and
//! cannot follow a later write of the source.

use snapdisk_runtime::{Instant, Watch};

#[derive(Default)]
pub struct HandoverGate(Watch<State>);

#[derive(Default)]
struct State {
    is_closed: bool,
    client_count: usize,
    /// The arrival times of the waiting writes of open connections.
    socket_writes: Vec<Instant>,
    /// The earliest arrival of a kernel device's first write. The driver resends it until it completes.
    device_write: Option<Instant>,
    /// An upper bound for the source's last write, if the handover's answer had one.
    last_source_write: Option<Instant>,
}

impl State {
    fn get_first_arrival(&self) -> Option<Instant> {
        self.socket_writes.iter().copied().chain(self.device_write).min().filter(|_| self.is_closed)
    }
}

/// Counts as a connected client, or as a waiting write, until it is dropped.
pub struct GateRegistration<'a> {
    gate: &'a HandoverGate,
    /// `None` for a client.
    write_arrival: Option<Instant>,
}

impl Drop for GateRegistration<'_> {
    fn drop(&mut self) {
        self.gate.0.update(|state| match self.write_arrival {
            None => state.client_count -= 1,
            Some(arrival) => {
                let index = state.socket_writes.iter().position(|it| *it == arrival);
                state.socket_writes.swap_remove(index.expect("the write is registered"));
            }
        });
    }
}

/// The clients' interface.
impl HandoverGate {
    /// Reports whether a write may be submitted: the gateway has its attachment, or fails all requests.
    pub fn is_open(&self) -> bool {
        !self.0.lock().is_closed
    }

    pub async fn wait_until_open(&self) {
        self.0.wait_until(|state| !state.is_closed).await
    }

    /// Reports whether the handover has shown that the source had no write since `time`.
    pub fn is_source_idle_since(&self, time: Instant) -> bool {
        self.0.lock().last_source_write.is_some_and(|written_at| written_at < time)
    }

    pub fn register_client(&self) -> GateRegistration<'_> {
        self.0.update(|state| state.client_count += 1);
        GateRegistration { gate: self, write_arrival: None }
    }

    /// Requests the handover. Drop the result once the write's client has closed its connection.
    pub fn register_socket_write(&self, arrival: Instant) -> GateRegistration<'_> {
        self.0.update(|state| state.socket_writes.push(arrival));
        GateRegistration { gate: self, write_arrival: Some(arrival) }
    }

    /// Requests the handover permanently.
    pub(crate) fn register_device_write(&self, arrival: Instant) {
        self.0.update(|state| {
            state.device_write.get_or_insert(arrival);
        });
    }
}

/// The gateway's interface.
impl HandoverGate {
    pub(crate) fn set_closed(&self, is_closed: bool) {
        self.0.update(|state| state.is_closed = is_closed);
    }

    pub(crate) fn set_last_source_write(&self, time: Option<Instant>) {
        self.0.lock().last_source_write = time;
    }

    pub(crate) fn has_waiting_write(&self) -> bool {
        self.0.lock().get_first_arrival().is_some()
    }

    /// Returns the arrival time of the oldest waiting write, once it differs from `known`.
    pub(crate) async fn wait_for_first_arrival(&self, known: Option<Instant>) -> Option<Instant> {
        self.0.wait_for(|state| Some(state.get_first_arrival()).filter(|it| *it != known)).await
    }

    pub(crate) fn has_client(&self) -> bool {
        self.0.lock().client_count > 0
    }

    pub(crate) async fn wait_for_client_presence(&self, is_present: bool) {
        self.0.wait_until(|state| (state.client_count > 0) == is_present).await
    }
}
