//! The proofs that this server still owns the volumes of one of its logs.
//!
//! The lease is no such proof if the log can be closed early, or if this server's clock has stopped
//! during a pause. But every takeover changes the log state. It also seals a member of a replica set,
//! and fences a member of the peer set of a marked volume. So the store, or a quorum of either set, can
//! confirm ownership. See `models/stopped-clocks.pml` and `models/peer-confirmations.pml`.

pub mod counters;
mod peer_set;
mod proven_dates;
mod rounds;
mod store_check;
mod unconfirmed;

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use futures::future::OptionFuture;
use snapdisk_format::log::peer_set::SetMember;
use snapdisk_runtime::{Instant, Runtime, Watch};

use self::peer_set::{PeerCheck, SetStatus};
pub(crate) use self::proven_dates::ShardDates;
pub(crate) use self::rounds::{ConfirmationRounds, RoundNumber};
pub(crate) use self::store_check::StoreCheck;
pub use self::unconfirmed::{ReleaseProof, Unconfirmed};
use crate::lease::{Fenced, Lease};

/// A round that the peers have not confirmed after this long is also requested from the store.
const PEER_TIMEOUT: Duration = Duration::from_millis(20);
const OUTAGE_POLL_INTERVAL: Duration = Duration::from_millis(100);

/// Evidence that no other server had acquired a volume of the log when the proof started.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Proof {
    /// The lease, or the grants of the replica set. It sends no message. It does not hold after an
    /// early takeover, or after a stop of this server's clock.
    Lease,
    /// `Lease`, and a round of the replica set or of the store, which all waiting replies share.
    Round,
    /// Like `Round`, but a round of the peer set also suffices. Only for a marked volume.
    PeerRound,
    /// Like `PeerRound`, but a set without peers also suffices. Only for a gateway's request, since
    /// only the end of an attachment waits for the fence of such a set.
    GatewayRound,
}

/// A [`Proof`] that has started.
enum PendingProof {
    Lease,
    Round(PendingRounds),
}

/// Any one of these rounds suffices.
struct PendingRounds {
    replica_round: RoundNumber,
    peer_round: Option<RoundNumber>,
    /// `None` while a set is expected to confirm.
    store_round: Option<RoundNumber>,
}

pub struct Ownership {
    pub(crate) store_check: Arc<StoreCheck>,
    pub(crate) peer_check: Arc<PeerCheck>,
    /// Heartbeats to the members of the log's replica set.
    pub(crate) replica_rounds: ConfirmationRounds,
    /// The time until which a quorum of the replica set has granted a lease.
    grant_expiry: Watch<Instant>,
}

impl Ownership {
    pub(crate) fn new(store_check: Arc<StoreCheck>) -> Self {
        let (peer_check, replica_rounds, grant_expiry) = Default::default();
        Self { store_check, peer_check, replica_rounds, grant_expiry }
    }

    /// The result shares the lease of `self`, so both logs are fenced together.
    pub(crate) fn create_for_replicated_log(&self) -> Self {
        let peer_check = self.peer_check.clone();
        Self { peer_check, ..Self::new(self.store_check.clone()) }
    }

    pub fn get_lease(&self) -> &Lease {
        &self.store_check.lease
    }

    /// Starts `proof` for the reply `value`. The caller must have looked `value` up to pass it, so
    /// no proof can precede the lookup.
    pub fn start_proof<T>(&self, proof: Proof, value: T) -> Unconfirmed<'_, T> {
        let pending_proof = match proof {
            Proof::Lease => PendingProof::Lease,
            Proof::Round => self.request_rounds(SetStatus::Absent),
            Proof::PeerRound | Proof::GatewayRound => {
                let status = *self.peer_check.status.lock();
                match status {
                    // The fence of the only member ends the lease, whatever its clock shows.
                    SetStatus::OwnerOnly if proof == Proof::GatewayRound => {
                        self.get_runtime().record_event(&counters::OWNER);
                        PendingProof::Lease
                    }
                    status => self.request_rounds(status),
                }
            }
        };
        Unconfirmed::new(self, pending_proof, value)
    }

    /// Names a set in the log state, and then confirms replies with it until the call is cancelled.
    /// `send_heartbeats` returns the number of `peers` that have answered a new heartbeat.
    pub async fn use_peer_set<F: Future<Output = usize>>(
        &self,
        owner: SetMember,
        peers: Vec<SetMember>,
        send_heartbeats: impl Fn() -> F,
    ) -> Infallible {
        self.peer_check.use_set(&self.store_check, owner, peers, send_heartbeats).await
    }

    /// Returns once the log has no lease, but has the grants of its replica set.
    pub async fn wait_for_store_outage(&self) {
        while self.get_lease().is_held() || !self.has_grants() {
            self.get_runtime().sleep(OUTAGE_POLL_INTERVAL).await;
        }
    }

    pub(crate) fn set_grant_expiry(&self, expiry: Instant) {
        self.grant_expiry.update(|current| *current = expiry);
    }

    fn get_runtime(&self) -> &Runtime {
        &self.store_check.runtime
    }

    pub fn has_grants(&self) -> bool {
        self.get_runtime().now() < *self.grant_expiry.lock()
    }

    fn request_rounds(&self, status: SetStatus) -> PendingProof {
        let has_grants = self.has_grants();
        let has_peers = matches!(status, SetStatus::Responsive | SetStatus::Unresponsive);
        let needs_store = !has_grants && status != SetStatus::Responsive;
        PendingProof::Round(PendingRounds {
            replica_round: self.replica_rounds.request_round(),
            peer_round: (has_peers && !has_grants).then(|| self.peer_check.rounds.request_round()),
            store_round: needs_store.then(|| self.store_check.rounds.request_round()),
        })
    }

    /// The slow paths are boxed, since the future of every request contains this one.
    async fn wait_for_proof(&self, proof: PendingProof) -> Result<(), Fenced> {
        if let PendingProof::Round(rounds) = proof {
            Box::pin(self.wait_for_round(rounds)).await;
        }
        if self.get_lease().is_held() {
            return Ok(());
        }
        Box::pin(self.wait_for_lease_or_grants()).await
    }

    async fn wait_for_lease_or_grants(&self) -> Result<(), Fenced> {
        let (runtime, lease) = (self.get_runtime(), self.get_lease());
        tokio::select! {
            biased;
            result = lease.wait_until_held() => result,
            () = self.grant_expiry.wait_until(|&expiry| runtime.now() < expiry) => {
                runtime.mark_coverage("reply_under_grants");
                // A seal of the owner's replica waits for no grant.
                if lease.is_fenced() { Err(Fenced) } else { Ok(()) }
            }
        }
    }

    /// Also returns if the lease is fenced.
    async fn wait_for_round(&self, rounds: PendingRounds) {
        let PendingRounds { replica_round, peer_round, store_round } = rounds;
        let wait_for_peers = peer_round.map(|it| self.peer_check.rounds.wait_until_confirmed(it));
        let (runtime, store_rounds) = (self.get_runtime(), &self.store_check.rounds);
        let wait_for_store = async {
            let round = match store_round {
                Some(round) => round,
                None => {
                    runtime.sleep(PEER_TIMEOUT).await;
                    runtime.mark_coverage("peer_confirmation_timed_out");
                    store_rounds.request_round()
                }
            };
            store_rounds.wait_until_confirmed(round).await;
        };
        let counter = tokio::select! {
            biased;
            () = self.replica_rounds.wait_until_confirmed(replica_round) => &counters::REPLICAS,
            Some(()) = OptionFuture::from(wait_for_peers) => &counters::PEERS,
            () = wait_for_store => &counters::STORE,
            () = self.get_lease().wait_until_fenced() => return,
        };
        runtime.record_event(counter);
    }
}
