//! Counts a server's connections, and gives the cluster access to their state.

use std::collections::BTreeSet;
use std::sync::Arc;

use async_trait::async_trait;
use parking_lot::Mutex;
use snapdisk_api::{ApiError, ErrorCode};
use snapdisk_cluster::{ConnectionId, HistorySummary, LocalConnections};
use snapdisk_format::{Epoch, VolumeId};
use snapdisk_runtime::{Runtime, Watch};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use super::abandoned_writes::WriteHistories;
use super::config::ConnectionConfig;

/// The connections that may follow their volumes to a server beyond its `max_connection_count`.
/// They use half of the listener's spare sockets.
const MAX_OVERFLOW_COUNT: usize = 512;

pub(crate) struct ConnectionRegistry {
    runtime: Runtime,
    server_name: String,
    max_connection_count: usize,
    slots: Arc<Semaphore>,
    overflow_slots: Arc<Semaphore>,
    /// The number of connections from forwarders.
    link_count: Watch<usize>,
    clients: Arc<Mutex<BTreeSet<ConnectionId>>>,
    pub(super) histories: Arc<WriteHistories>,
}

/// Lists the connection of a volume's client as open until it is dropped.
pub(super) struct ClientGuard(Arc<Mutex<BTreeSet<ConnectionId>>>, ConnectionId);

impl Drop for ClientGuard {
    fn drop(&mut self) {
        self.0.lock().remove(&self.1);
    }
}

/// Counts a forwarder's link until it is dropped.
pub(super) struct LinkGuard<'a>(&'a Watch<usize>);

impl Drop for LinkGuard<'_> {
    fn drop(&mut self) {
        self.0.update(|count| *count -= 1);
    }
}

impl ConnectionRegistry {
    pub fn new(runtime: Runtime, server_name: String, config: &ConnectionConfig) -> Self {
        Self {
            histories: Arc::new(WriteHistories::new(runtime.clone())),
            runtime,
            server_name,
            max_connection_count: config.max_connection_count,
            slots: Arc::new(Semaphore::new(config.max_connection_count)),
            overflow_slots: Arc::new(Semaphore::new(MAX_OVERFLOW_COUNT)),
            link_count: Watch::default(),
            clients: Arc::default(),
        }
    }

    /// Counts a connection toward `max_connection_count` until the result is dropped.
    pub fn reserve_connection(&self) -> Result<OwnedSemaphorePermit, ApiError> {
        self.slots.clone().try_acquire_owned().map_err(|_| {
            self.runtime.record_event(&crate::events::CONNECTION_REFUSED);
            let (name, limit) = (&self.server_name, self.max_connection_count);
            let message = format!("server {name} has its limit of {limit} connections");
            ApiError::new(ErrorCode::LimitExceeded, message)
        })
    }

    /// Like [`Self::reserve_connection`], for an established connection that a refusal would close.
    pub(super) fn reserve_moved_connection(&self) -> Result<OwnedSemaphorePermit, ApiError> {
        let mut pools = [&self.slots, &self.overflow_slots].into_iter();
        let permit = pools.find_map(|slots| slots.clone().try_acquire_owned().ok());
        permit.map_or_else(|| self.reserve_connection(), Ok)
    }

    /// Must precede the connection's first session.
    pub(super) fn register_client(&self, id: ConnectionId) -> ClientGuard {
        self.clients.lock().insert(id);
        ClientGuard(self.clients.clone(), id)
    }

    pub(super) fn register_link(&self) -> LinkGuard<'_> {
        *self.link_count.lock() += 1;
        LinkGuard(&self.link_count)
    }
}

#[async_trait]
impl LocalConnections for ConnectionRegistry {
    fn get_connection_count(&self) -> usize {
        self.max_connection_count - self.slots.available_permits()
            + (MAX_OVERFLOW_COUNT - self.overflow_slots.available_permits())
    }

    fn is_client_connected(&self, id: ConnectionId) -> bool {
        self.clients.lock().contains(&id)
    }

    async fn wait_for_forwarders(&self) {
        self.link_count.wait_until(|count| *count == 0).await;
    }

    fn export_history(&self, id: VolumeId, epoch: Epoch) -> Option<HistorySummary> {
        self.histories.export_summary(id, epoch)
    }

    fn import_history(&self, id: VolumeId, summary: HistorySummary) {
        self.histories.import_summary(id, summary);
    }

    fn retain_histories(&self, is_owned: &dyn Fn(VolumeId) -> bool) {
        self.histories.retain_volumes(is_owned);
    }
}
