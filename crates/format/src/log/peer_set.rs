//! The servers that confirm an owner's replies, and the progress of their fence.

use serde::{Deserialize, Serialize};

use crate::envelope::Record;
use crate::manifest::Incarnation;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PeerSet {
    /// Grows with each set of one log.
    pub version: u64,
    pub owner: SetMember,
    /// Empty for a cluster's only server.
    pub peers: Vec<SetMember>,
}

impl Record for PeerSet {
    const MAGIC: [u8; 4] = *b"SDPS";
}

impl PeerSet {
    pub fn iterate_members(&self) -> impl Iterator<Item = &SetMember> {
        std::iter::once(&self.owner).chain(&self.peers)
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SetMember {
    /// The incarnation that joined the set. Its process stays a member in later incarnations.
    pub server: Incarnation,
    /// The description of the process from which another one can prove its exit.
    pub process: String,
}

/// The process that writes a log. It is stored before the log's first volume is acquired, so it
/// identifies the owner even if no record of a peer set exists.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct OwnerProcess {
    /// See [`SetMember::process`].
    pub process: String,
}

impl Record for OwnerProcess {
    const MAGIC: [u8; 4] = *b"SDOP";
}

/// Whether the peer set of a log that is no longer `Open` can still confirm replies.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum FenceStatus {
    #[default]
    Pending,
    /// An attempt has failed, and a volume waits for the fence. A hint for operators.
    Awaited,
    Complete,
}

impl FenceStatus {
    pub fn is_pending(&self) -> bool {
        *self == Self::Pending
    }
}
