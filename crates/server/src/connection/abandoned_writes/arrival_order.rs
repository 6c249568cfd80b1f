//! Makes a write wait for the much older requests of its volume's other connections.
//!
//! That protects a client which abandons a write before its resend time, while the write waits in a
//! server. The wait ends after that resend time, from which on the older write is refused instead. A
//! connection waits only for earlier resend times than its own, so no two wait for each other.

use std::ops::Range;
use std::sync::Arc;

use parking_lot::Mutex;
use snapdisk_runtime::{Instant, Runtime};
use snapdisk_volume::volume::Volume;

use super::open_connections::{ConnectionState, POLL_INTERVAL, ResendTime};
use super::volume_order::VolumeOrder;
use crate::connection::config::ConnectionConfig;
use crate::connection::socket_monitor::SocketMonitor;

/// The ticks by which the send time bound of a connection without a backlog precedes the present.
const IDLE_LAG_TICK_COUNT: u32 = 3;
/// The ticks by which a write may overtake a request of another connection. They exceed what a
/// heartbeat interval, a tick and the margin for clock drift add to the lag of an idle link.
const REORDER_TICK_COUNT: u32 = 5;

/// Keeps a connection among its volume's open ones until it is dropped.
pub(in crate::connection) struct OrderGuard {
    runtime: Runtime,
    config: ConnectionConfig,
    volume: Volume,
    order: Arc<VolumeOrder>,
    state: Arc<ConnectionState>,
}

impl OrderGuard {
    pub(super) fn new(
        runtime: Runtime,
        config: &ConnectionConfig,
        volume: Volume,
        order: Arc<VolumeOrder>,
        monitor: SocketMonitor,
        is_link: bool,
    ) -> Self {
        let resend_time = match is_link {
            true => ResendTime::Fixed(runtime.now() + config.stall_limit),
            false => ResendTime::Monitored,
        };
        let state = Arc::new(ConnectionState { monitor, resend_time: Mutex::new(resend_time) });
        order.waits.update(|waits| {
            waits.connections.states.push(state.clone());
            waits.connections.vacant_range = Range::default();
        });
        Self { runtime, config: config.clone(), volume, order, state }
    }

    pub fn record_control_request(&self) {
        let mut waits = self.order.waits.lock();
        *self.state.resend_time.lock() = ResendTime::Monitored;
        waits.connections.vacant_range = Range::default();
        waits.invalidate_backlog_check();
    }

    /// Precedes the admission of a write, since the older requests may need the memory. A write
    /// that an earlier backend has released has its own `resend_time`. Cancel-safe.
    pub async fn wait_for_older_requests(&self, resend_time: Option<Instant>) {
        let Self { runtime, config, volume, order, state } = self;
        if !order.waits.lock().connections.is_shared() {
            return;
        }
        let (mut now, tick) = (runtime.now(), config.get_tick_interval());
        // The bound of a new connection has no lag yet, which would make it wait for idle ones.
        let idle_resend_time = now + (config.stall_limit - tick * IDLE_LAG_TICK_COUNT);
        let resend_time = resend_time.unwrap_or_else(|| state.monitor.get_resend_time());
        let deadline =
            Instant(resend_time.min(idle_resend_time).0.saturating_sub(tick * REORDER_TICK_COUNT));
        while now < deadline {
            // The end of a forwarder's pause is the resend time of the writes that then follow.
            let start = Instant(now.0.saturating_sub(tick));
            if !order.waits.lock().connections.has_resend_time_in(start..deadline) {
                return;
            }
            runtime.mark_coverage("write_waited_for_older_requests");
            if runtime.timeout(POLL_INTERVAL, volume.wait_until_ended()).await.is_ok() {
                return;
            }
            now = runtime.now();
        }
    }
}

impl Drop for OrderGuard {
    fn drop(&mut self) {
        self.order.waits.lock().connections.states.retain(|state| !Arc::ptr_eq(state, &self.state));
    }
}
