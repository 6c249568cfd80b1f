//! The peer set of each owner: its choice, its members' answers, and its fence in a takeover.
//!
//! An owner sends a reply only after every peer has answered a heartbeat that followed the lookup. A
//! successor first stops one member from answering. See `models/peer-confirmations.pml`.

mod fencer;
mod selection;
mod streams;

pub(crate) use self::fencer::Fencer;
pub(crate) use self::selection::PeerSelector;
pub use self::streams::{FenceLog, JoinPeerSet, PeerHeartbeat, PeerStreams};
