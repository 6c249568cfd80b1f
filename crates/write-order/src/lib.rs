//! Keeps a write that a client has abandoned from replacing that client's later writes.
//!
//! [`WriteOrder::try_record_write`] accepts or refuses each write of a client.
//! It reads no clock and no socket: the caller passes its observations as [`WriteEvidence`].
//!
//! The rule has two indexes of earlier writes, because its two callers can observe different things.
//! A server has only a lower bound on the send time of a TCP request, and compares it with the times
//! in a [`WriteHistory`]. A gateway's local socket contains all requests that its client has sent, so
//! a [`SocketOrder`] compares their arrival times.
//!
//! Times cannot identify every abandoned write. A single-writer volume also requires
//! [`WriteCounter::check_single_writer`], which needs none.

mod history;
mod rule;
mod single_writer;
mod socket;

pub use history::{EpochTime, HistorySummary, WriteHistory};
pub use rule::{
    ConnectionId, ConnectionStatus, WriteEvidence, WriteOrder, WriteRefusal, is_overlap,
};
pub use single_writer::{WriteCounter, WriterPosition};
pub use socket::{SavedSocketState, SocketOrder, SocketPosition, SocketState};
