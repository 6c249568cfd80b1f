//! The types and limits that owners and members share.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use snapdisk_format::{LogId, RecordNumber, ReplicaId};
use snapdisk_nbd::TransportError;
use snapdisk_protocol::CallError;
use snapdisk_runtime::{Instant, TimeoutError};
use snapdisk_store::StoreError;

pub const MAX_RECORD_BYTES: usize = 40 << 20;

/// The smallest file that can hold records.
pub const MIN_CAPACITY_BYTES: u64 = 1 << 20;

/// A peer that answers a heartbeat grants the owner a lease of this length, from the heartbeat's send.
/// A restarted peer must know the duration that it has granted, so this is part of the protocol.
pub const GRANT_DURATION: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum StreamEvent {
    /// Every record below this number is fsynced or trimmed.
    Durable(RecordNumber),
    /// A seal of the replica awaits or reports this time, except after [`StreamEvent::Sealed`].
    Granted(Instant),
    /// The replica has stopped, or its connection has broken. In the latter case it may resume.
    Failed,
    /// A takeover is sealing the owner's own replica. The observer must fence the log before it
    /// returns. This can follow [`StreamEvent::Failed`], and the drop of the stream.
    Sealed,
}

/// Is called without locks, and never from within an append, a trim or a drop.
pub type StreamObserver = Arc<dyn Fn(StreamEvent) + Send + Sync>;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ReplicaCondition {
    /// It is in its creating process, and has every untrimmed record that it has acknowledged.
    Complete,
    /// Its member has restarted, so its disk may be old.
    Restarted,
    /// It is known to lack records that it has fsynced.
    Damaged,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct ReplicaStatistics {
    /// Zero without a replica directory.
    pub capacity_bytes: u64,
    pub used_bytes: u64,
    pub replica_count: usize,
    /// The file's content is not known yet, so `used_bytes` and `replica_count` omit it.
    pub is_scanning: bool,
    pub can_create: bool,
}

#[derive(Debug, thiserror::Error)]
pub enum ReplicaError {
    #[error("the server has no replica directory")]
    NoDirectory,
    #[error("the server is draining")]
    Draining,
    #[error("the server is at its limit of {0} replicas")]
    TooManyReplicas(usize),
    #[error("a write to the replica disk has failed")]
    WriteFailed,
    #[error("the replica file cannot be scanned: {0}")]
    ScanFailed(String),
    #[error("record {number} of replica {id} is missing or damaged")]
    UnreadableRecord { id: ReplicaId, number: RecordNumber },
    #[error("replica {0} accepts no more records")]
    Stopped(ReplicaId),
    #[error("replica {0} is on another server")]
    NotLocal(ReplicaId),
    #[error("server {name} at {address} is not the member that created replica {id}")]
    WrongMember { id: ReplicaId, name: String, address: String },
    #[error("the server at {address} belongs to another cluster: the bucket has no log {log}")]
    OtherCluster { address: String, log: LogId },
    #[error("the server at {address} refused the call: {message}")]
    Refused { address: String, message: String },
    #[error("replica protocol violation: {0}")]
    Protocol(String),
    #[error(transparent)]
    Call(#[from] CallError),
    #[error(transparent)]
    Transport(#[from] TransportError),
    #[error(transparent)]
    Io(#[from] io::Error),
    #[error(transparent)]
    Store(#[from] StoreError),
    #[error(transparent)]
    Timeout(#[from] TimeoutError),
}
