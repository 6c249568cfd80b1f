//! The proof that no takeover has begun. The lease does not give it if the log can be closed early,
//! or if this server's clock has stopped during a pause.
//!
//! Every takeover changes the log state, and that of a replica set also seals a member. So the store,
//! or all members together, can confirm ownership. See `models/stopped-clocks.pml`.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use futures::{StreamExt, stream};
use snapdisk_format::EntryNumber;
use snapdisk_format::log::{LogPhase, SEAL_LENGTH};
use snapdisk_records::ObjectError;

use crate::confirmation_rounds::RoundNumber;
use crate::handle::Log;
use crate::lease::Fenced;
use crate::recovery::list_entries;
use crate::state::{is_reverted, read_log_state};

const RETRY_DELAY: Duration = Duration::from_millis(500);
/// The least time between the starts of two overlapping reads of the log state.
const READ_INTERVAL: Duration = Duration::from_millis(20);
const LEASE_CHECK_INTERVAL: Duration = Duration::from_secs(5);
const MAX_CONCURRENT_READ_COUNT: usize = 4;
/// A reply that its peers have not confirmed after this long also asks the store.
const PEER_TIMEOUT: Duration = Duration::from_millis(20);

/// The rounds of which either one confirms a reply.
#[must_use]
pub struct PendingConfirmation {
    peer_round: RoundNumber,
    /// `None` while the peers are expected to confirm.
    store_round: Option<RoundNumber>,
}

/// Reads the log state for the requested rounds. The next renewal confirms a round whose read fails.
pub(crate) async fn confirm_store_rounds(log: Arc<Log>) {
    let _poll = log.runtime.spawn(poll_state_without_lease(log.clone()));
    let (log, rounds) = (&*log, &*log.store_rounds);
    let started_rounds = stream::unfold(RoundNumber::default(), |previous| async move {
        log.runtime.timeout(READ_INTERVAL, rounds.wait_until_confirmed(previous)).await.ok();
        rounds.wait_for_request(previous).await;
        let round = rounds.start_round();
        Some((round, round))
    });
    let run_round = |round| async move {
        log.runtime.mark_coverage("confirmation_read_sent");
        // The store's own timeouts would keep all reads pending long after an outage.
        match log.runtime.timeout(log.config.lease_duration, log.fence_if_taken_over()).await {
            Ok(Ok(())) => rounds.confirm_round(round),
            failure => tracing::debug!(?failure, "cannot read the state of this server's log"),
        }
    };
    started_rounds.for_each_concurrent(MAX_CONCURRENT_READ_COUNT, run_round).await;
}

/// If only its PUTs hang, nothing else tells a server without a lease of its takeover.
async fn poll_state_without_lease(log: Arc<Log>) {
    let mut had_lease = true;
    loop {
        log.runtime.sleep(LEASE_CHECK_INTERVAL).await;
        let has_lease = log.get_lease().is_held();
        if !had_lease && !has_lease {
            drop(log.runtime.timeout(LEASE_CHECK_INTERVAL, log.fence_if_taken_over()).await);
        }
        had_lease = has_lease;
    }
}

impl Log {
    /// Starts the confirmation of a reply whose content is determined. Returns `None` if the clock
    /// is trusted.
    pub fn request_confirmation(&self) -> Option<PendingConfirmation> {
        (!self.config.is_clock_trusted).then(|| PendingConfirmation {
            peer_round: self.peer_rounds.request_round(),
            store_round: (!self.has_grants()).then(|| self.store_rounds.request_round()),
        })
    }

    /// Success proves that no other server acquired a volume of this log before the request of
    /// `confirmation`. For `None`, it proves as much as [`Self::wait_for_lease_or_grants`].
    pub async fn wait_for_confirmation(
        &self,
        confirmation: Option<PendingConfirmation>,
    ) -> Result<(), Fenced> {
        if let Some(confirmation) = confirmation {
            // Boxed, since the future of every request contains this one.
            Box::pin(self.wait_until_confirmed_or_fenced(confirmation)).await;
        }
        self.wait_for_lease_or_grants().await
    }

    async fn wait_until_confirmed_or_fenced(&self, confirmation: PendingConfirmation) {
        let wait_for_store = async {
            let round = match confirmation.store_round {
                Some(round) => round,
                None => {
                    self.runtime.sleep(PEER_TIMEOUT).await;
                    self.runtime.mark_coverage("peer_confirmation_timed_out");
                    self.store_rounds.request_round()
                }
            };
            self.store_rounds.wait_until_confirmed(round).await;
        };
        tokio::select! {
            biased;
            () = self.peer_rounds.wait_until_confirmed(confirmation.peer_round) => {}
            () = wait_for_store => {}
            () = self.get_lease().wait_until_fenced() => {}
        }
    }

    /// Returns only if no member of the log's replica set was sealed before this call.
    pub async fn confirm_no_seal(&self) {
        self.peer_rounds.wait_until_confirmed(self.peer_rounds.request_round()).await;
    }

    /// Success proves that the incarnation's log was not closed before this call.
    pub async fn confirm_no_takeover(&self) -> Result<(), Fenced> {
        let check = async {
            while let Err(error) = self.fence_if_taken_over().await {
                tracing::warn!(%error, "cannot read the state of this server's log");
                self.runtime.sleep(RETRY_DELAY).await;
            }
        };
        tokio::select! {
            biased;
            () = self.get_lease().wait_until_fenced() => {}
            () = check => {}
        }
        if self.get_lease().is_fenced() { Err(Fenced) } else { Ok(()) }
    }

    pub(crate) async fn fence_if_taken_over(&self) -> Result<(), ObjectError> {
        let version = self.renewed_version.load(Ordering::Acquire);
        let is_taken_over = match read_log_state(&self.store, self.incarnation).await {
            Ok(state) if !is_reverted(&state, version) => state.phase != LogPhase::Open,
            Err(error) if !error.is_damage() => return Err(error),
            // No log is closed before it has a seal.
            _ => {
                let sizes = list_entries(&self.store, self.incarnation, EntryNumber(0)).await?;
                sizes.values().any(|&size_bytes| size_bytes == SEAL_LENGTH)
            }
        };
        if is_taken_over {
            tracing::warn!(log = %self.incarnation, "another server is taking this server over");
            self.runtime.mark_coverage("fenced_by_confirmation");
            self.get_lease().fence();
        }
        Ok(())
    }
}
