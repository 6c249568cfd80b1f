//! The administration calls on volumes and snapshots. Each works on any server.

mod exports;
mod loss_guard;
mod recovery;
mod routing;
mod snapshots;
mod volumes;

pub(crate) use routing::{CompactVolume, EditVolume};
