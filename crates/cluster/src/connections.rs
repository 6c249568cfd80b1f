//! The interface through which the cluster reaches this server's client connections.

use async_trait::async_trait;
use snapdisk_format::{Epoch, VolumeId};
pub use snapdisk_write_order::{ConnectionId, HistorySummary};

#[async_trait]
pub trait LocalConnections: Send + Sync {
    /// Counts plain, forwarded and gateway connections.
    fn get_connection_count(&self) -> usize;

    /// Reports whether this server has the socket of a volume's client, even between two owners.
    fn is_client_connected(&self, id: ConnectionId) -> bool;

    /// Waits until no other server forwards a connection to this one.
    async fn wait_for_forwarders(&self);

    /// Summarizes the write history of `epoch`, which must have ended.
    fn export_history(&self, id: VolumeId, epoch: Epoch) -> Option<HistorySummary>;

    fn import_history(&self, id: VolumeId, summary: HistorySummary);

    /// Drops the unused write histories of the volumes for which `is_owned` returns false.
    fn retain_histories(&self, is_owned: &dyn Fn(VolumeId) -> bool);
}
