//! The store's evidence of ownership: every takeover first changes the incarnation's log state.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use futures::{StreamExt, stream};
use snapdisk_format::log::{LogPhase, SEAL_LENGTH};
use snapdisk_format::{EntryNumber, LogId, keys};
use snapdisk_records::ObjectError;
use snapdisk_runtime::Runtime;
use snapdisk_store::Store;

use super::proven_dates::{ProvenDates, ShardDates};
use super::rounds::{ConfirmationRounds, RoundNumber};
use crate::lease::{Fenced, Lease};
use crate::recovery::list_entries;
use crate::state::{is_reverted, read_log_state};

/// The least time between the starts of two overlapping reads of the log state.
const READ_INTERVAL: Duration = Duration::from_millis(20);
const LEASE_CHECK_INTERVAL: Duration = Duration::from_secs(5);
const MAX_CONCURRENT_READ_COUNT: usize = 4;

/// Shared by both logs of an incarnation.
pub(crate) struct StoreCheck {
    pub(super) runtime: Runtime,
    pub(super) store: Store,
    /// The log whose renewals extend `lease`.
    pub(super) incarnation: LogId,
    pub(super) lease: Lease,
    /// Reads and renewals of the log state.
    pub rounds: ConfirmationRounds,
    /// The version of the log state that the last successful renewal stored.
    pub renewed_version: AtomicU64,
    pub proven_dates: ProvenDates,
}

impl StoreCheck {
    pub fn new(
        runtime: Runtime,
        store: Store,
        incarnation: LogId,
        lease: Lease,
        lease_duration: Duration,
    ) -> Self {
        let (rounds, renewed_version) = Default::default();
        // A takeover seals a log without entries at the right number, whatever the store has lost.
        let dates = ShardDates::read(&store, [keys::get_log_state_key(incarnation).as_str()]);
        let proven_dates = ProvenDates::new(lease_duration, dates);
        Self { runtime, store, incarnation, lease, rounds, renewed_version, proven_dates }
    }

    /// Follows the upload of an entry to the shard of `key`. Awaits a round if that shard's `Date` permits
    /// a takeover that has sealed another number.
    pub async fn confirm_upload(&self, key: &str) -> Result<(), Fenced> {
        let dates = ShardDates::read(&self.store, [key]);
        if self.proven_dates.are_recent(&dates) {
            return Ok(());
        }
        self.runtime.mark_coverage("late_log_entry_awaited_round");
        tokio::select! {
            biased;
            () = self.lease.wait_until_fenced() => return Err(Fenced),
            () = self.rounds.wait_until_confirmed(self.rounds.request_round()) => {}
        }
        // A read that reveals a takeover also ends its round.
        if self.lease.is_fenced() {
            return Err(Fenced);
        }
        self.proven_dates.record_proof(dates);
        Ok(())
    }

    /// Reads the log state for the requested rounds. If a read fails or exceeds `read_timeout`, the
    /// next renewal confirms its round.
    pub async fn run_rounds(self: Arc<Self>, read_timeout: Duration) {
        let _poll = self.runtime.spawn(self.clone().poll_state_without_lease());
        let (this, runtime, rounds) = (&*self, &self.runtime, &self.rounds);
        let started_rounds = stream::unfold(RoundNumber::default(), |previous| async move {
            runtime.timeout(READ_INTERVAL, rounds.wait_until_confirmed(previous)).await.ok();
            rounds.wait_for_request(previous).await;
            let round = rounds.start_round();
            Some((round, round))
        });
        let run_round = |round| async move {
            runtime.mark_coverage("confirmation_read_sent");
            // The store's own timeouts would keep all reads pending long after an outage.
            match runtime.timeout(read_timeout, this.fence_if_taken_over()).await {
                Ok(Ok(())) => rounds.confirm_round(round),
                failure => tracing::debug!(?failure, "cannot read the state of this server's log"),
            }
        };
        started_rounds.for_each_concurrent(MAX_CONCURRENT_READ_COUNT, run_round).await;
    }

    /// If only its PUTs hang, nothing else tells a server without a lease of its takeover.
    async fn poll_state_without_lease(self: Arc<Self>) {
        let mut had_lease = true;
        loop {
            self.runtime.sleep(LEASE_CHECK_INTERVAL).await;
            let has_lease = self.lease.is_held();
            if !had_lease && !has_lease {
                drop(self.runtime.timeout(LEASE_CHECK_INTERVAL, self.fence_if_taken_over()).await);
            }
            had_lease = has_lease;
        }
    }

    pub async fn fence_if_taken_over(&self) -> Result<(), ObjectError> {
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
            self.lease.fence();
        }
        Ok(())
    }
}
