//! The owner of a volume, its logs, and the plain connections that it passes to the next owner.

use serde::{Deserialize, Serialize};

use super::Manifest;
use super::settings::Durability;
use crate::{Epoch, LogId, WriteSequence};

/// One incarnation of a server.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Incarnation {
    pub log: LogId,
    pub name: String,
    /// The advertised NBD address, which also serves peers and gateways.
    pub address: String,
}

/// A plain NBD connection, which follows its volume from owner to owner.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClientConnection {
    pub id: u64,
    /// The server that has the client's socket.
    pub server: Incarnation,
    /// That server was shutting down, so the connection does not outlast its log.
    #[serde(default)]
    pub is_server_stopping: bool,
    /// No write of it is acknowledged before it is durable. See [`crate::Feature::WriteThroughConnections`].
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_write_through: bool,
    pub has_written: bool,
    /// No other connection has written since this one can have sent its next write.
    pub is_sole_writer: bool,
    /// The time for which owners have waited for it under their leases.
    pub absent_milliseconds: u64,
}

/// The batches of one epoch in one closed log.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReplaySource {
    pub log: LogId,
    pub epoch: Epoch,
    /// The last write that counts. Without it, damage at the end of the log may hide any write.
    #[serde(default)]
    pub last_sequence: Option<WriteSequence>,
}

impl Manifest {
    /// Returns the mark, unless it is that of the current owner.
    pub fn get_inherited_mark(&self) -> Option<LogId> {
        self.confirming_log.filter(|&log| self.owner.as_ref().is_none_or(|owner| owner.log != log))
    }

    /// Reports whether only an incarnation with one of `earlier_logs` can have had unsaved writes.
    pub fn has_earlier_incarnation_as_owner(&self, earlier_logs: &[LogId]) -> bool {
        self.attachment.is_none()
            && self.owner.as_ref().is_some_and(|owner| earlier_logs.contains(&owner.log))
    }

    /// Returns the log that has the records of the current epoch.
    pub fn get_owner_log(&self) -> Option<LogId> {
        self.owner.as_ref().map(|owner| match self.epoch_durability {
            Durability::Store => owner.log,
            Durability::Replicated => owner.log.get_replicated_log(),
        })
    }

    /// Appends the owner's log, which must be closed, to `replay`, unless a recovery has done so.
    pub fn add_owner_to_replay(&mut self) {
        if let Some(log) = self.get_owner_log()
            && self.replay.last().is_none_or(|source| source.epoch != self.epoch)
        {
            self.replay.push(ReplaySource { log, epoch: self.epoch, last_sequence: None });
        }
    }
}
