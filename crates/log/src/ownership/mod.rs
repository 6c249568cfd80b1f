//! The proofs that this server still owns the volumes of one of its logs.
//!
//! The lease is no such proof if the log can be closed early, or if this server's clock has stopped
//! during a pause. But every takeover changes the log state, and that of a replica set also seals a
//! member. So the store, or a quorum of members, can confirm ownership. See
//! `models/stopped-clocks.pml`.

mod rounds;
mod store_check;
mod unconfirmed;

use std::sync::Arc;
use std::time::Duration;

use snapdisk_runtime::{Instant, Runtime, Watch};

pub(crate) use self::rounds::{ConfirmationRounds, RoundNumber};
pub(crate) use self::store_check::StoreCheck;
pub use self::unconfirmed::Unconfirmed;
use crate::lease::{Fenced, Lease};

/// A round that the peers have not confirmed after this long is also requested from the store.
const PEER_TIMEOUT: Duration = Duration::from_millis(20);
const OUTAGE_POLL_INTERVAL: Duration = Duration::from_millis(100);

/// Evidence that no other server had acquired a volume of the log when the proof started.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Proof {
    /// The lease, or the grants of the replica set. It sends no message. It does not hold for an
    /// exclusive attachment, or after a stop of this server's clock.
    Lease,
    /// `Lease`, and a round of the replica set or of the store, which all waiting replies share.
    /// With a trusted clock it is only `Lease`.
    Round,
    /// `Lease`, and a read of the log state. In a store outage, a round of the replica set replaces
    /// the read.
    LogState,
}

/// A [`Proof`] that has started.
enum PendingProof {
    Lease,
    /// Either round suffices. `store_round` is `None` while the peers are expected to confirm.
    Round {
        peer_round: RoundNumber,
        store_round: Option<RoundNumber>,
    },
    LogState,
}

pub struct Ownership {
    pub(crate) store_check: Arc<StoreCheck>,
    is_clock_trusted: bool,
    is_replicated: bool,
    /// Heartbeats to the members of the log's replica set.
    pub(crate) peer_rounds: ConfirmationRounds,
    /// The time until which a quorum of the replica set has granted a lease.
    grant_expiry: Watch<Instant>,
}

impl Ownership {
    pub(crate) fn new(store_check: Arc<StoreCheck>, is_clock_trusted: bool) -> Self {
        let (peer_rounds, grant_expiry) = Default::default();
        Self { store_check, is_clock_trusted, is_replicated: false, peer_rounds, grant_expiry }
    }

    /// The result shares the lease of `self`, so both logs are fenced together.
    pub(crate) fn create_for_replicated_log(&self) -> Self {
        Self { is_replicated: true, ..Self::new(self.store_check.clone(), self.is_clock_trusted) }
    }

    pub fn get_lease(&self) -> &Lease {
        &self.store_check.lease
    }

    /// Starts `proof` for the reply `value`. The caller must have looked `value` up to pass it, so
    /// no proof can precede the lookup.
    pub fn start_proof<T>(&self, proof: Proof, value: T) -> Unconfirmed<'_, T> {
        let pending_proof = match proof {
            Proof::Round if !self.is_clock_trusted => PendingProof::Round {
                peer_round: self.peer_rounds.request_round(),
                store_round: (!self.has_grants()).then(|| self.store_check.rounds.request_round()),
            },
            Proof::Lease | Proof::Round => PendingProof::Lease,
            Proof::LogState => PendingProof::LogState,
        };
        Unconfirmed::new(self, pending_proof, value)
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

    fn has_grants(&self) -> bool {
        self.get_runtime().now() < *self.grant_expiry.lock()
    }

    /// The slow paths are boxed, since the future of every request contains this one.
    async fn wait_for_proof(&self, proof: PendingProof) -> Result<(), Fenced> {
        match proof {
            PendingProof::Lease => {}
            PendingProof::Round { peer_round, store_round } => {
                Box::pin(self.wait_for_round(peer_round, store_round)).await;
            }
            PendingProof::LogState => Box::pin(self.confirm_no_early_takeover()).await?,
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
    async fn wait_for_round(&self, peer_round: RoundNumber, store_round: Option<RoundNumber>) {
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
        tokio::select! {
            biased;
            () = self.peer_rounds.wait_until_confirmed(peer_round) => {}
            () = wait_for_store => {}
            () = self.get_lease().wait_until_fenced() => {}
        }
    }

    /// An early takeover also seals a member, so the replica set can confirm in a store outage.
    async fn confirm_no_early_takeover(&self) -> Result<(), Fenced> {
        let confirm_through_set = async {
            self.wait_for_store_outage().await;
            self.peer_rounds.wait_until_confirmed(self.peer_rounds.request_round()).await;
        };
        tokio::select! {
            biased;
            result = self.store_check.confirm_no_takeover() => result,
            () = confirm_through_set, if self.is_replicated => Ok(()),
        }
    }
}
