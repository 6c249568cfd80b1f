//! Makes a write wait for the much older requests of its volume's other connections.
//!
//! That protects a client which abandons a write before its resend time, while the write waits in a
//! server. The wait ends after that resend time, from which on the older write is refused instead. A
//! connection waits only for earlier resend times than its own, so no two wait for each other.
//!
//! A slow move makes the requests of all connections old. So in the [`CatchUp`] after it, a write also
//! waits for resend times that have passed, and for the writers that have yet to follow the volume.

use std::ops::Range;
use std::sync::Arc;

use parking_lot::Mutex;
use snapdisk_runtime::{Instant, Runtime};
use snapdisk_volume::volume::Volume;
use snapdisk_write_order::ConnectionId;

use super::open_connections::{
    CatchUp, ConnectionState, OpenConnections, POLL_INTERVAL, ResendTime,
};
use super::volume_order::VolumeOrder;
use crate::connection::config::{ConnectionConfig, TICKS_PER_STALL_LIMIT};
use crate::connection::socket_monitor::SocketMonitor;

/// The ticks by which the send time bound of a connection without a backlog precedes the present.
const IDLE_LAG_TICK_COUNT: u32 = 3;
/// The ticks by which a write may overtake a request of another connection. They exceed what a
/// heartbeat interval, a tick and the margin for clock drift add to the lag of an idle link.
const REORDER_TICK_COUNT: u32 = 5;
/// The duration of a [`CatchUp`]. It equals the longest wait at other times, which ages no request enough for a refusal.
const CATCH_UP_TICK_COUNT: u32 = TICKS_PER_STALL_LIMIT - IDLE_LAG_TICK_COUNT - REORDER_TICK_COUNT;

/// Keeps a connection among its volume's open ones until it is dropped.
pub(in crate::connection) struct OrderGuard {
    runtime: Runtime,
    config: ConnectionConfig,
    volume: Volume,
    order: Arc<VolumeOrder>,
    connection: ConnectionId,
    state: Arc<ConnectionState>,
}

impl OrderGuard {
    pub(super) fn new(
        runtime: Runtime,
        config: &ConnectionConfig,
        volume: Volume,
        order: Arc<VolumeOrder>,
        connection: ConnectionId,
        monitor: SocketMonitor,
        is_link: bool,
    ) -> Self {
        let resend_time = match is_link {
            true => ResendTime::Fixed(runtime.now() + config.stall_limit),
            false => ResendTime::Monitored,
        };
        let state = Arc::new(ConnectionState { monitor, resend_time: Mutex::new(resend_time) });
        let is_first = order.waits.lock().connections.catch_up.is_none();
        let catch_up = is_first.then(|| create_catch_up(runtime.now(), config, &volume, &order));
        order.waits.update(|waits| {
            waits.connections.catch_up = waits.connections.catch_up.take().or(catch_up);
            if !is_link {
                waits.connections.mark_as_present(connection);
            }
            waits.connections.states.push(state.clone());
            waits.connections.vacant_range = Range::default();
        });
        Self { runtime, config: config.clone(), volume, order, connection, state }
    }

    pub fn record_control_request(&self) {
        let mut waits = self.order.waits.lock();
        *self.state.resend_time.lock() = ResendTime::Monitored;
        waits.connections.mark_as_present(self.connection);
        waits.connections.vacant_range = Range::default();
        waits.invalidate_backlog_check();
    }

    /// Returns at once during a [`CatchUp`], and otherwise at the start of the volume's next pause.
    pub async fn wait_for_move(&self) {
        if !self.order.waits.lock().connections.is_catching_up(self.runtime.now()) {
            self.volume.wait_until_paused().await;
        }
    }

    /// Precedes the admission of a write, since the older requests may need the memory. A write
    /// that an earlier backend has released has its own `resend_time`. Cancel-safe.
    pub async fn wait_for_older_requests(&self, resend_time: Option<Instant>) {
        let Self { runtime, config, volume, order, state, .. } = self;
        let (mut now, tick) = (runtime.now(), config.get_tick_interval());
        let may_wait = |it: &OpenConnections| it.is_shared() || it.is_catching_up(now);
        if !may_wait(&order.waits.lock().connections) {
            return;
        }
        // The bound of a new connection has no lag yet, which would make it wait for idle ones.
        let idle_resend_time = now + (config.stall_limit - tick * IDLE_LAG_TICK_COUNT);
        let resend_time = resend_time.unwrap_or_else(|| state.monitor.get_resend_time());
        let deadline =
            Instant(resend_time.min(idle_resend_time).0.saturating_sub(tick * REORDER_TICK_COUNT));
        let has_older_request = |now: Instant| {
            let connections = &mut order.waits.lock().connections;
            if connections.is_catching_up(now) {
                return connections.has_resend_time_before(deadline, state);
            }
            // The end of a forwarder's pause is the resend time of the writes that then follow.
            let start = Instant(now.0.saturating_sub(tick));
            now < deadline && connections.has_resend_time_in(start..deadline)
        };
        while has_older_request(now) {
            runtime.mark_coverage("write_waited_for_older_requests");
            if runtime.timeout(POLL_INTERVAL, volume.wait_until_ended()).await.is_ok() {
                return;
            }
            now = runtime.now();
        }
    }
}

/// The result has already ended unless the epoch has inherited a writer and another connection.
fn create_catch_up(
    now: Instant,
    config: &ConnectionConfig,
    volume: &Volume,
    order: &VolumeOrder,
) -> CatchUp {
    let (tick, mut connections) = (config.get_tick_interval(), volume.list_connections());
    connections.retain(|it| u128::from(it.absent_milliseconds) < config.stall_limit.as_millis());
    if connections.len() < 2 || !connections.iter().any(|it| it.has_written) {
        return CatchUp::default();
    }
    let writers = connections.iter().filter(|it| it.has_written && !it.is_server_stopping);
    // A request that was sent before the previous owner's last write has usually been applied too.
    let last_write_time = order.history.lock().get_end_time();
    CatchUp {
        end_time: now + tick * CATCH_UP_TICK_COUNT,
        absent_writers: writers.map(|it| ConnectionId(it.id)).collect(),
        absent_resend_time: last_write_time + (config.stall_limit - tick * IDLE_LAG_TICK_COUNT),
    }
}

impl Drop for OrderGuard {
    fn drop(&mut self) {
        self.order.waits.lock().connections.states.retain(|state| !Arc::ptr_eq(state, &self.state));
    }
}
