//! The state of an NBD connection that outlives its backends.

use std::sync::Arc;
use std::sync::atomic::AtomicBool;

use super::socket_monitor::SocketMonitor;
use crate::export::ConnectionBudget;

/// The socket that a backend's requests come from.
#[derive(Clone)]
pub(super) struct Origin {
    pub monitor: SocketMonitor,
    /// DISC has been read, so the client does not reconnect.
    pub has_disconnected: Arc<AtomicBool>,
    pub budget: ConnectionBudget,
}

impl Origin {
    pub fn new(monitor: SocketMonitor) -> Self {
        Self { monitor, has_disconnected: Arc::default(), budget: ConnectionBudget::new() }
    }
}
