//! The shared log: group commit for all volumes of one server, its lease, and its takeover.

pub mod cleanup;
pub mod lease;
pub mod rebuild;
pub mod recovery;
pub mod replay;
pub mod takeover;

/// A server renews its lease this many times per lease duration.
pub const RENEWALS_PER_LEASE: u32 = 3;

/// A takeover waits this long if the log state, which holds the true duration, is damaged.
pub const MAX_LEASE_DURATION: std::time::Duration = std::time::Duration::from_secs(60);
