//! The interface through which the cluster reaches this server's client connections.

use std::ops::Range;
use std::time::Duration;

use async_trait::async_trait;
use serde::{Deserialize, Serialize};
use snapdisk_format::{Epoch, VolumeId};

/// Random. Names a client's connection on every server that executes its requests.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct ConnectionId(pub u64);

/// A write history for the volume's next owner. Time in transit makes it look newer, which is safe.
#[derive(Clone, Serialize, Deserialize)]
pub struct HistorySummary {
    pub next_epoch: Epoch,
    pub last_forgotten_writer: Option<ConnectionId>,
    pub last_forgotten_age: Duration,
    pub other_forgotten_age: Duration,
    /// The writer, age and range of each recent write, oldest first.
    pub recent: Vec<(ConnectionId, Duration, Range<u64>)>,
}

impl HistorySummary {
    pub(crate) fn add_age(&mut self, duration: Duration) {
        self.last_forgotten_age += duration;
        self.other_forgotten_age += duration;
        self.recent.iter_mut().for_each(|(_, age, _)| *age += duration);
    }
}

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
