//! The proof of ownership that each kind of reply needs.

use snapdisk_log::ownership::{Proof, Unconfirmed};

use super::state::State;
use super::{Volume, VolumeError};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Reply {
    /// The data of a read, or the ranges of a block status.
    Query,
    /// A plain connection's write without FUA. A later owner's reads and snapshots would lack it.
    UnflushedWrite,
    /// A plain connection's flush. It covers other connections, which may use a later owner.
    PlainFlush,
    /// A write is durable. The log's seal precedes any takeover, and stops later commits.
    Commit,
    /// A gateway's write numbers. The gateway resends its volatile writes to a later owner.
    GatewayProgress,
    /// A reply that states only that this server is serving, such as that of a prefetch.
    Heartbeat,
    /// A result that depends on this server's copy of the manifest, and that no CAS has verified:
    /// a new session, a refusal, a read error, an edit without an effect, or the volume's location.
    ManifestLookup,
}

impl Volume {
    fn select_proof(&self, reply: Reply) -> Proof {
        match reply {
            Reply::Commit | Reply::GatewayProgress | Reply::Heartbeat => Proof::Lease,
            Reply::Query | Reply::UnflushedWrite | Reply::PlainFlush => Proof::Round,
            // A takeover of an exclusive attachment waits for no lease, even with a trusted clock.
            Reply::ManifestLookup if self.0.state.read(State::may_be_exclusive) => Proof::LogState,
            Reply::ManifestLookup => Proof::Round,
        }
    }

    /// Starts the proof that a `reply` with the content `value` needs.
    pub fn start_proof<T>(&self, reply: Reply, value: T) -> Unconfirmed<'_, T> {
        self.0.log.get_ownership().start_proof(self.select_proof(reply), value)
    }

    /// Returns `value` once it may be sent as a `reply`.
    pub async fn confirm_reply<T>(&self, reply: Reply, value: T) -> Result<T, VolumeError> {
        Ok(self.start_proof(reply, value).confirm().await?)
    }
}
