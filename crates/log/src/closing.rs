//! Revoking, sealing and closing a log.

pub(crate) mod replicated;
pub(crate) mod tail;

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use futures::future;
use snapdisk_format::log::peer_set::FenceStatus;
use snapdisk_format::log::{LogPhase, LogState, SEAL_LENGTH, convert_to_milliseconds};
use snapdisk_format::{EntryNumber, LogId, keys};
use snapdisk_records::{ObjectError, SwapOutcome, Versioned};
use snapdisk_runtime::{Instant, Runtime, add_max_clock_drift};
use snapdisk_store::Store;

use crate::entry_copy::try_seal_entry;
use crate::recorded_end::{RecordedEnd, is_valid_end};
use crate::recovery::{list_entries, read_entry_metadata, restore_damaged_entries};
use crate::secondary::objects::SecondaryObjects;
use crate::secondary::sealing::{is_secondary_required, read_secondary_use, seal_both_shards};
use crate::state::{read_log_state, swap_phase, swap_state};

/// Returns how long after a read of `state` its lease has certainly expired.
pub fn get_lease_wait(state: &LogState) -> Duration {
    add_max_clock_drift(Duration::from_millis(state.lease_milliseconds))
}

/// The result of one CAS that freezes a log before its sealing.
pub struct SealingAttempt {
    pub is_applied: bool,
    log: LogId,
    /// The state that is stored after the attempt, whoever wrote it.
    pub state: Versioned<LogState>,
    /// A listing of the entries from the `stored_end` of `state`.
    entry_sizes: Option<BTreeMap<EntryNumber, u64>>,
}

/// Freezes a log whose state `observed` is `Open` or `Revoked`, and records the part of its lease that
/// has yet to expire.
///
/// `observed_at` must not precede the response that returned `observed`.
pub async fn start_sealing(
    runtime: &Runtime,
    store: &Store,
    log: LogId,
    observed: &Versioned<LogState>,
    observed_at: Instant,
) -> Result<SealingAttempt, ObjectError> {
    let remaining_lease = observed_at + get_lease_wait(observed) - runtime.now();
    let next = LogState {
        phase: LogPhase::Sealing,
        remaining_lease_milliseconds: convert_to_milliseconds(remaining_lease),
        ..observed.value.clone()
    };
    freeze_and_list(runtime, store, log, observed, next).await
}

/// Stores `next`, which is not `Open`, and lists the entries in the same round trip.
async fn freeze_and_list(
    runtime: &Runtime,
    store: &Store,
    log: LogId,
    observed: &Versioned<LogState>,
    next: LogState,
) -> Result<SealingAttempt, ObjectError> {
    let swap = swap_state(runtime, store, log, observed, next);
    let (outcome, entry_sizes) =
        future::try_join(swap, list_entries(store, log, observed.stored_end)).await?;
    let is_applied = matches!(outcome, SwapOutcome::Applied(_));
    let (SwapOutcome::Applied(state) | SwapOutcome::Superseded(state)) = outcome;
    // The trim point is now frozen at or below the listing's start, so no listed entry was deleted.
    // Entries can follow any listing, until the seal exists.
    let entry_sizes = (state.stored_end == observed.stored_end).then_some(entry_sizes);
    Ok(SealingAttempt { is_applied, log, state, entry_sizes })
}

impl SealingAttempt {
    /// Seals and closes the log if it is `Sealing`. Returns a state in any other phase.
    pub async fn finish_sealing(
        self,
        runtime: &Runtime,
        store: &Store,
    ) -> Result<Versioned<LogState>, ObjectError> {
        let Self { log, mut state, mut entry_sizes, .. } = self;
        while state.phase == LogPhase::Sealing {
            let recorded_end = RecordedEnd::new(runtime, store, log, &state);
            let end =
                seal_log(runtime, store, log, &state, entry_sizes.take(), &recorded_end).await?;
            state = recorded_end.into_state();
            while state.phase == LogPhase::Sealing && is_valid_end(&state, end) {
                state = swap_phase(runtime, store, log, &state, LogPhase::Closed { end }).await?;
            }
        }
        Ok(state)
    }
}

/// Waits for the lease of `observed` to expire, then seals and closes the log.
///
/// `observed_at` must not precede the response that returned `observed`. The result is `Open` if
/// the log's server has renewed its lease, and otherwise `Closed` or `Reclaimed`.
pub async fn close_log(
    runtime: &Runtime,
    store: &Store,
    log: LogId,
    mut observed: Versioned<LogState>,
    mut observed_at: Instant,
) -> Result<Versioned<LogState>, ObjectError> {
    loop {
        let attempt = if matches!(observed.phase, LogPhase::Open | LogPhase::Revoked) {
            runtime.sleep_until(observed_at + get_lease_wait(&observed)).await;
            start_sealing(runtime, store, log, &observed, observed_at).await?
        } else {
            SealingAttempt { is_applied: false, log, state: observed, entry_sizes: None }
        };
        observed = attempt.finish_sealing(runtime, store).await?;
        observed_at = runtime.now();
        if observed.phase != LogPhase::Revoked {
            return Ok(observed);
        }
    }
}

/// Stops a server from renewing its lease. Returns the log's state, which is no longer `Open`.
pub async fn revoke_log(
    runtime: &Runtime,
    store: &Store,
    log: LogId,
) -> Result<Versioned<LogState>, ObjectError> {
    let mut state = read_log_state(store, log).await?;
    while state.phase == LogPhase::Open {
        state = swap_phase(runtime, store, log, &state, LogPhase::Revoked).await?;
    }
    Ok(state)
}

/// Closes a log whose lease this process has given up, so that no wait is needed.
pub async fn close_own_log(
    runtime: &Runtime,
    store: &Store,
    log: LogId,
) -> Result<(), ObjectError> {
    let mut state = read_log_state(store, log).await?;
    while matches!(state.phase, LogPhase::Open | LogPhase::Revoked) {
        let (phase, fence_status) = (LogPhase::Sealing, FenceStatus::Complete);
        let next = LogState { phase, fence_status, ..state.value.clone() };
        let (SwapOutcome::Applied(current) | SwapOutcome::Superseded(current)) =
            swap_state(runtime, store, log, &state, next).await?;
        state = current;
    }
    close_log(runtime, store, log, state, runtime.now()).await.map(drop)
}

/// Returns the number of the lowest seal that is a valid end of `state`, creating one at the first missing
/// entry if need be.
async fn seal_log(
    runtime: &Runtime,
    store: &Store,
    log: LogId,
    state: &LogState,
    entry_sizes: Option<BTreeMap<EntryNumber, u64>>,
    recorded_end: &RecordedEnd<'_>,
) -> Result<EntryNumber, ObjectError> {
    let entry_sizes = match entry_sizes {
        _ if state.is_rebuilt => {
            Box::pin(restore_damaged_entries(store, log)).await?;
            list_entries(store, log, state.stored_end).await?
        }
        Some(entry_sizes) => entry_sizes,
        None => list_entries(store, log, state.stored_end).await?,
    };
    let is_entry =
        |number: &EntryNumber| entry_sizes.get(number).is_some_and(|&size| size != SEAL_LENGTH);
    let skip_entries = |start: EntryNumber| {
        start.iterate_until(EntryNumber::MAX).find(|number| !is_entry(number)).unwrap_or(start)
    };
    let mut end = skip_entries(state.stored_end);
    if state.is_rebuilt {
        end = skip_entries(find_rebuilt_stored_end(store, log, &entry_sizes).await?);
    }
    // A gap is normally an entry that was still in flight. If a later entry says that it was
    // stored, the store has lost it, and a seal there would silently drop saved writes.
    if let Some((&last, &size)) = entry_sizes.range(end..).rfind(|(number, _)| is_entry(number)) {
        runtime.mark_coverage("log_sealed_at_gap");
        match read_entry_metadata(store, log, last, size, false).await {
            Ok(metadata) => end = skip_entries(end.max(metadata.stored_end)),
            // The log may have been reclaimed meanwhile; then `end` is never used.
            Err(ObjectError::Missing { .. } | ObjectError::Corrupt { .. }) => {}
            Err(error) => return Err(error),
        }
    }
    // Each of the last entries may be a damaged upload, which only the creation of a seal reveals.
    if !state.is_rebuilt && store.accepts_damaged_uploads(&keys::get_log_state_key(log)) {
        end = find_confirmed_end(store, log, state.stored_end..end, &entry_sizes).await?;
    }
    let seal_primary = async {
        let mut end = end;
        while !try_seal_entry(runtime, store, log, end, recorded_end).await?
            || !is_valid_end(state, end)
        {
            runtime.mark_coverage("log_entry_preceded_seal");
            end = end.add_entries(1);
        }
        Ok(end)
    };
    let Some(secondary) = SecondaryObjects::new(store, log).filter(|_| state.replication.is_none())
    else {
        return seal_primary.await;
    };
    if !is_secondary_required(store, state) {
        // The usual takeover has no further round trip. Otherwise these seals are replaced.
        let (end, is_used) = future::try_join(seal_primary, read_secondary_use(store, log)).await?;
        if !is_used {
            return Ok(end);
        }
    }
    Box::pin(seal_both_shards(runtime, &secondary, state, &entry_sizes, end, recorded_end)).await
}

/// Returns the `stored_end` that replaces that of a lost state. A gap below it may be the result of trimming,
/// and the log's server may yet fill a later one. See `models/rebuilt-logs.pml`.
async fn find_rebuilt_stored_end(
    store: &Store,
    log: LogId,
    entry_sizes: &BTreeMap<EntryNumber, u64>,
) -> Result<EntryNumber, ObjectError> {
    let entries = entry_sizes.iter().take_while(|&(_, &size)| size != SEAL_LENGTH);
    let Some((&last, &size)) = entries.last() else { return Ok(EntryNumber(0)) };
    // An earlier takeover has found each entry below its seal.
    if entry_sizes.values().any(|&size| size == SEAL_LENGTH) {
        return Ok(last);
    }
    match read_entry_metadata(store, log, last, size, false).await {
        Err(error) if error.is_damage() && !error.is_unproven_damage() => Ok(last),
        result => Ok(result?.stored_end),
    }
}

/// Returns the first of `numbers` that the last entry does not show to be stored, or their end.
async fn find_confirmed_end(
    store: &Store,
    log: LogId,
    numbers: Range<EntryNumber>,
    entry_sizes: &BTreeMap<EntryNumber, u64>,
) -> Result<EntryNumber, ObjectError> {
    let entries = entry_sizes.range(numbers.start..).filter(|&(_, &size)| size != SEAL_LENGTH);
    for (&number, &size) in Vec::from_iter(entries.rev()) {
        match read_entry_metadata(store, log, number, size, false).await {
            Err(error) if error.is_damage() => {}
            result => return Ok(result?.stored_end.clamp(numbers.start, numbers.end)),
        }
    }
    Ok(numbers.start)
}
