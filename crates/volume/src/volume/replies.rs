//! The proof of ownership that each kind of reply needs.

use futures::future::BoxFuture;
use snapdisk_log::ownership::{Proof, ReleaseProof};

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

impl Reply {
    /// Returns the proof that suffices without the volume's mark.
    pub(super) fn select_proof(self) -> Proof {
        match self {
            Self::Commit | Self::GatewayProgress | Self::Heartbeat => Proof::Lease,
            Self::Query | Self::UnflushedWrite | Self::PlainFlush | Self::ManifestLookup => {
                Proof::Round
            }
        }
    }
}

/// While the log's shard is down, no other proof completes. A connection could then not follow its volume,
/// since it first needs the replies to the requests that preceded the release.
impl ReleaseProof for Volume {
    fn wait_for_release(&self) -> BoxFuture<'_, ()> {
        Box::pin(async {
            self.0.log.is_unavailable.wait_until(|it| *it).await;
            let is_released =
                |state: &State| matches!(state.check_not_ended(), Err(VolumeError::Released));
            self.0.state.read_when(|state| is_released(state).then_some(())).await;
            self.0.context.runtime.mark_coverage("reply_confirmed_by_release");
        })
    }
}

impl Volume {
    /// Returns `value` once it may be sent as a `reply`.
    pub async fn confirm_reply<T>(&self, reply: Reply, value: T) -> Result<T, VolumeError> {
        let ownership = self.0.log.get_ownership();
        Ok(ownership
            .start_proof(reply.select_proof(), value)
            .accept_release(self)
            .confirm()
            .await?)
    }
}
