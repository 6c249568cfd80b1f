//! Generates NBD load, records what clients send and receive, and checks it against the promises.
//!
//! Everything here is deterministic, so the simulator and real clusters use the same code.

mod checked_client;
mod checker;
mod content;
mod gateway_pause;
pub mod load;

pub use checked_client::{CheckedClient, OperationError, PendingOperation};
pub use checker::{
    CacheMode, Checker, FlushTicket, ReadTicket, Session, SnapshotKey, Violation, ViolationKind,
    VolumeKey, WriteOutcome, WriteTicket,
};
pub use content::{Content, Pattern};
pub use gateway_pause::{GatewayPause, TrackedConnection};

/// The unit in which a write is atomic.
pub const BLOCK_BYTES: u64 = 4096;
