//! Makes a write wait for the much older requests of its volume's other connections.
//!
//! That protects a client which abandons a write before its resend time, while the write waits in a
//! server. The wait ends after that resend time, from which on the older write is refused instead. A
//! connection waits only for earlier resend times than its own, so no two wait for each other.

use std::ops::Range;
use std::sync::Arc;

use parking_lot::Mutex;
use snapdisk_cluster::{Cluster, query_absent_connections};
use snapdisk_runtime::Instant;
use snapdisk_volume::volume::Volume;

use super::open_connections::{ConnectionState, POLL_INTERVAL, ResendTime};
use super::write_history::SharedHistory;
use crate::connection::config::ConnectionConfig;
use crate::connection::socket_monitor::SocketMonitor;

/// The ticks by which the send time bound of a connection without a backlog precedes the present.
const IDLE_LAG_TICK_COUNT: u32 = 3;
/// The ticks by which a write may overtake a request of another connection. They exceed what a
/// heartbeat interval, a tick and the margin for clock drift add to the lag of an idle link.
const REORDER_TICK_COUNT: u32 = 5;

/// Keeps a connection among its history's open ones until it is dropped.
pub(in crate::connection) struct OrderGuard {
    cluster: Cluster,
    config: ConnectionConfig,
    volume: Volume,
    history: SharedHistory,
    state: Arc<ConnectionState>,
    move_deadline: Instant,
}

impl OrderGuard {
    pub(super) fn new(
        cluster: &Cluster,
        config: &ConnectionConfig,
        volume: Volume,
        history: SharedHistory,
        monitor: SocketMonitor,
        is_new: bool,
    ) -> Self {
        let resend_time = if is_new { ResendTime::NoRequests } else { ResendTime::Unknown };
        let state = Arc::new(ConnectionState { monitor, resend_time: Mutex::new(resend_time) });
        let move_deadline = {
            let connections = &mut history.lock().connections;
            connections.states.push(state.clone());
            *connections
                .move_deadline
                .get_or_insert(cluster.node.runtime.now() + config.stall_limit)
        };
        Self {
            cluster: cluster.clone(),
            config: config.clone(),
            volume,
            history,
            state,
            move_deadline,
        }
    }

    pub fn record_open_backend(&self, is_link: bool) {
        let is_new = matches!(*self.state.resend_time.lock(), ResendTime::NoRequests);
        if !is_link {
            self.set_resend_time(ResendTime::Monitored);
        } else if is_new {
            let now = self.cluster.node.runtime.now();
            self.set_resend_time(ResendTime::Fixed(now + self.config.stall_limit));
        }
    }

    pub fn record_control_request(&self) {
        self.set_resend_time(ResendTime::Monitored);
    }

    fn set_resend_time(&self, resend_time: ResendTime) {
        let mut history = self.history.lock();
        *self.state.resend_time.lock() = resend_time;
        history.connections.vacant_range = Range::default();
        history.invalidate_backlog_check();
    }

    /// Precedes the admission of a write, since the older requests may need the memory. Cancel-safe.
    pub async fn wait_for_older_requests(&self) {
        let Self { cluster, config, volume, history, state, .. } = self;
        let (runtime, tick) = (&cluster.node.runtime, config.get_tick_interval());
        let mut now = runtime.now();
        if now >= self.move_deadline && !history.lock().connections.is_shared() {
            return;
        }
        // The bound of a new connection has no lag yet, which would make it wait for idle ones.
        let idle_resend_time = now + (config.stall_limit - tick * IDLE_LAG_TICK_COUNT);
        let resend_time = state.monitor.get_resend_time().min(idle_resend_time);
        let deadline = Instant(resend_time.0.saturating_sub(tick * REORDER_TICK_COUNT));
        while now < deadline {
            // In the order of the states of a connection that follows the volume.
            let is_move_recent = now < self.move_deadline;
            if is_move_recent && self.has_absent_connection() {
                // A connection that was closed during the move never follows.
                let query = query_absent_connections(&cluster.node, &cluster.peers, volume);
                let timeout = deadline.min(self.move_deadline) - now;
                let _ = runtime.timeout(timeout, Box::pin(query)).await;
            } else {
                // The end of a forwarder's pause is the resend time of the writes that then follow.
                let start = Instant(now.0.saturating_sub(tick));
                let connections = &mut history.lock().connections;
                if !(is_move_recent && connections.has_unknown_resend_time()
                    || connections.has_resend_time_in(start..deadline))
                {
                    return;
                }
            }
            runtime.mark_coverage("write_waited_for_older_requests");
            if runtime.timeout(POLL_INTERVAL, volume.wait_until_ended()).await.is_ok() {
                return;
            }
            now = runtime.now();
        }
    }

    fn has_absent_connection(&self) -> bool {
        self.volume.list_absent_connections().iter().any(|it| !it.is_server_stopping)
    }
}

impl Drop for OrderGuard {
    fn drop(&mut self) {
        self.history.lock().connections.states.retain(|state| !Arc::ptr_eq(state, &self.state));
    }
}
