//! Keeps a write that a client has abandoned from replacing that client's later writes.
//!
//! [`WriteOrder::try_record_write`] is the only function that accepts or refuses a client's write.
//! It reads no clock and no socket: the caller passes its observations as [`WriteEvidence`].
//!
//! The rule has two indexes of earlier writes, because its two callers can observe different things.
//! A server has only a lower bound on the send time of a TCP request, and compares it with the times
//! in a [`WriteHistory`]. A gateway's local socket contains all requests that its client has sent, so
//! a [`SocketOrder`] compares their arrival times.

mod history;
mod rule;
mod socket;

pub use history::{HistorySummary, WriteHistory};
pub use rule::{
    ConnectionId, ConnectionStatus, WriteEvidence, WriteOrder, WriteRefusal, is_overlap,
};
pub use socket::{SavedSocketState, SocketOrder, SocketPosition, SocketState};
