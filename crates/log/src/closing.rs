//! Revoking, sealing and closing a log.

pub(crate) mod replicated;
pub(crate) mod tail;

use std::collections::BTreeMap;
use std::time::Duration;

use futures::future;
use snapdisk_format::log::{LogPhase, LogState, SEAL_LENGTH, encode_seal};
use snapdisk_format::{EntryNumber, LogId, keys};
use snapdisk_records::{ObjectError, Versioned};
use snapdisk_runtime::{Instant, Runtime, add_max_clock_drift};
use snapdisk_store::{PutOutcome, Store};

use crate::recovery::{list_entries, read_entry_metadata};
use crate::state::{read_log_state, swap_phase};

/// Returns how long after a read of `state` its lease has certainly expired.
pub fn get_lease_wait(state: &LogState) -> Duration {
    add_max_clock_drift(Duration::from_millis(state.lease_milliseconds))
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
    // A listing of the entries, with its first number.
    let mut listing = None;
    loop {
        let start = observed.stored_end;
        observed = match observed.phase {
            LogPhase::Open | LogPhase::Revoked => {
                runtime.sleep_until(observed_at + get_lease_wait(&observed)).await;
                let swap = swap_phase(runtime, store, log, &observed, LogPhase::Sealing);
                let (state, sizes) =
                    future::try_join(swap, list_entries(store, log, start)).await?;
                listing = Some((start, sizes));
                state
            }
            LogPhase::Sealing => {
                let entry_sizes = match listing.take() {
                    // The trim point is now frozen at or below `start`, so no entry from there on
                    // was deleted. Entries can follow any listing, until the seal exists.
                    Some((listed_start, sizes)) if listed_start == start => sizes,
                    _ => list_entries(store, log, start).await?,
                };
                let end = seal_log(runtime, store, log, &observed, &entry_sizes).await?;
                swap_phase(runtime, store, log, &observed, LogPhase::Closed { end }).await?
            }
            LogPhase::Closed { .. } | LogPhase::Reclaimed => return Ok(observed),
        };
        observed_at = runtime.now();
        if observed.phase == LogPhase::Open {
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
        state = swap_phase(runtime, store, log, &state, LogPhase::Sealing).await?;
    }
    close_log(runtime, store, log, state, runtime.now()).await.map(drop)
}

/// Returns the number of the lowest seal, creating one at the first missing entry if need be.
async fn seal_log(
    runtime: &Runtime,
    store: &Store,
    log: LogId,
    state: &LogState,
    entry_sizes: &BTreeMap<EntryNumber, u64>,
) -> Result<EntryNumber, ObjectError> {
    let is_entry =
        |number: &EntryNumber| entry_sizes.get(number).is_some_and(|&size| size != SEAL_LENGTH);
    let skip_entries = |start: EntryNumber| {
        start.iterate_until(EntryNumber::MAX).find(|number| !is_entry(number)).unwrap_or(start)
    };
    let mut end = skip_entries(state.stored_end);
    if state.is_rebuilt {
        // Any gap may be the result of trimming, so only an earlier seal precedes the last entry.
        let last = entry_sizes.keys().copied().take_while(is_entry).last();
        end = last.map_or(EntryNumber(0), |last| last.add_entries(1));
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
    loop {
        let key = keys::get_log_entry_key(log, end);
        // Another server's seal has the same bytes, and counts as this one.
        match store.compare_and_swap(&key, None, encode_seal(&key)).await? {
            PutOutcome::Applied(_) => return Ok(end),
            // The length identifies a seal even if its bytes are damaged, as it does in a listing.
            PutOutcome::Superseded(Some(object)) if object.bytes.len() as u64 == SEAL_LENGTH => {
                return Ok(end);
            }
            PutOutcome::Superseded(_) => runtime.mark_coverage("log_entry_preceded_seal"),
        }
        end = end.add_entries(1);
    }
}
