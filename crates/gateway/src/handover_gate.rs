//! Holds the writes of an incoming gateway's clients outside the queue until the handover.
//!
//! Such a write has no number and no record. So it ends with its connection or its process, and
//! cannot follow a later write of the source.
//!
//! A write can also wait unread: behind other requests, or for a paused or dead gateway. So every
//! handover is dated by the last time at which all clients were known to have no write.

use std::collections::BTreeMap;
use std::time::Duration;

use snapdisk_runtime::{Instant, Watch};

/// The oldest waiting write has arrived at `time`, or up to `uncertainty` later.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) struct Arrival {
    pub time: Instant,
    pub uncertainty: Duration,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum ClientKind {
    Socket,
    /// It never abandons a request: it resends it on its next socket.
    Kernel,
}

#[derive(Default)]
pub struct HandoverGate(Watch<State>);

#[derive(Default)]
struct State {
    is_closed: bool,
    next_client_id: u64,
    /// With the last time at which each had no write.
    clients: BTreeMap<u64, (ClientKind, Instant)>,
    /// The waiting writes of open connections.
    socket_writes: Vec<Arrival>,
    /// A kernel device's first write. The driver resends it until it completes.
    device_write: Option<Arrival>,
    /// An upper bound for the source's last write, if the handover's answer had one.
    last_source_write: Option<Instant>,
}

impl State {
    fn get_first_arrival(&self) -> Option<Arrival> {
        let writes = || self.socket_writes.iter().chain(&self.device_write);
        let time = writes().map(|it| it.time).min().filter(|_| self.is_closed)?;
        let latest_time = writes().map(|it| it.time + it.uncertainty).min()?;
        Some(Arrival { time, uncertainty: latest_time - time })
    }

    /// Returns `None` without a client.
    fn get_idle_time(&self) -> Option<Instant> {
        self.clients.values().map(|(_, idle_at)| *idle_at).min()
    }
}

/// Counts as a connected client until it is dropped.
pub struct ClientRegistration<'a> {
    gate: &'a HandoverGate,
    id: u64,
}

impl<'a> ClientRegistration<'a> {
    /// Records that each write of this client that can still be submitted has arrived after `time`.
    pub fn record_idle_time(&self, time: Instant) {
        self.gate.0.update(|state| {
            state.clients.entry(self.id).and_modify(|(_, idle_at)| *idle_at = time);
        });
    }

    /// Requests the handover for a write that has arrived by `latest_arrival`. Drop the result once the
    /// client has closed its connection.
    pub fn register_write(&self, latest_arrival: Instant) -> WriteRegistration<'a> {
        self.gate.0.update(|state| {
            let time = state.get_idle_time().unwrap_or_default();
            let arrival = Arrival { time, uncertainty: latest_arrival - time };
            state.socket_writes.push(arrival);
            WriteRegistration { gate: self.gate, arrival }
        })
    }
}

impl Drop for ClientRegistration<'_> {
    fn drop(&mut self) {
        self.gate.0.update(|state| state.clients.remove(&self.id));
    }
}

/// Counts as a waiting write until it is dropped.
pub struct WriteRegistration<'a> {
    gate: &'a HandoverGate,
    arrival: Arrival,
}

impl Drop for WriteRegistration<'_> {
    fn drop(&mut self) {
        self.gate.0.update(|state| {
            let index = state.socket_writes.iter().position(|it| *it == self.arrival);
            state.socket_writes.swap_remove(index.expect("the write is registered"));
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

    /// Each write of the client has arrived after `idle_at`.
    pub fn register_client(&self, kind: ClientKind, idle_at: Instant) -> ClientRegistration<'_> {
        self.0.update(|state| {
            state.next_client_id += 1;
            state.clients.insert(state.next_client_id, (kind, idle_at));
            ClientRegistration { gate: self, id: state.next_client_id }
        })
    }

    pub(crate) fn record_idle_kernel_device(&self, time: Instant) {
        self.0.update(|state| {
            let devices = state.clients.values_mut().filter(|it| it.0 == ClientKind::Kernel);
            devices.for_each(|(_, idle_at)| *idle_at = time);
        });
    }

    /// Requests the handover permanently.
    pub(crate) fn register_device_write(&self, arrival: Arrival) {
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
    pub(crate) async fn wait_for_first_arrival(&self, known: Option<Arrival>) -> Option<Arrival> {
        self.0.wait_for(|state| Some(state.get_first_arrival()).filter(|it| *it != known)).await
    }

    /// Returns once there is a client, and no client has a write from before `time`.
    pub(crate) async fn wait_for_idle_clients(&self, time: Instant) {
        self.0.wait_until(|state| state.get_idle_time() >= Some(time)).await
    }

    pub(crate) async fn wait_until_no_client(&self) {
        self.0.wait_until(|state| state.clients.is_empty()).await
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    #[test]
    fn clients_are_idle_only_once_none_can_have_an_earlier_write() {
        let (gate, source_end) = (HandoverGate::default(), Instant(Duration::from_secs(2)));
        let are_clients_idle = || gate.wait_for_idle_clients(source_end).now_or_never().is_some();
        assert!(!are_clients_idle());
        let [first, second] =
            [(); 2].map(|()| gate.register_client(ClientKind::Socket, Instant::default()));
        first.record_idle_time(source_end);
        second.record_idle_time(Instant(Duration::from_secs(1)));
        assert!(!are_clients_idle(), "a client can have an unread write from before source_end");
        second.record_idle_time(source_end);
        assert!(are_clients_idle());
    }
}
