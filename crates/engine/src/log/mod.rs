//! The shared log: group commit for all volumes of one server, its lease, and its takeover.

pub(crate) mod lease;
pub(crate) mod recovery;
pub(crate) mod renewal;
pub mod takeover;
pub(crate) mod writer;
