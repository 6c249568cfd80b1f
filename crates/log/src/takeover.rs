//! Closing and reclaiming the log of another server.
//!
//! Any number of servers may run these steps at once, and each may stop at any point.

use std::collections::BTreeMap;
use std::time::Duration;

use futures::{StreamExt, TryStreamExt, future, stream};
use snapdisk_format::log::{LogPhase, LogState, SEAL_LENGTH, encode_seal};
use snapdisk_format::{EntryNumber, LogId, VolumeId, keys};
use snapdisk_records::{
    ObjectError, SwapOutcome, Versioned, list_complete_index, read_manifest, read_required_record,
    replace_record,
};
use snapdisk_runtime::{Instant, Runtime};
use snapdisk_store::{PutOutcome, Store};

use crate::cleanup::{compute_cleanup_start, delete_entries};
use crate::rebuild::read_or_rebuild_log_state;
use crate::recovery::{MAX_CONCURRENT_READS, list_entries, read_closed_log, read_entry_metadata};

/// The clock rates of two servers may differ by this much.
const MAX_CLOCK_DRIFT_PERCENT: u64 = 5;

pub async fn read_log_state(store: &Store, log: LogId) -> Result<Versioned<LogState>, ObjectError> {
    read_required_record(store, &keys::get_log_state_key(log)).await
}

/// Returns how long after a read of `state` its lease has certainly expired.
pub fn get_lease_wait(state: &LogState) -> Duration {
    Duration::from_micros(
        state.lease_milliseconds.saturating_mul(10 * (100 + MAX_CLOCK_DRIFT_PERCENT)),
    )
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
        let start = observed.committed_count;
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

/// Deletes the entries of a closed log, unless volumes still need them. Returns those volumes.
pub async fn reclaim_log(
    runtime: &Runtime,
    store: &Store,
    log: LogId,
) -> Result<Vec<VolumeId>, ObjectError> {
    let mut state = read_or_rebuild_log_state(runtime, store, log).await?;
    while state.phase != LogPhase::Reclaimed {
        let dependents = match read_closed_log(store, log, &state).await?.list_volumes() {
            Some(mut volumes) => {
                // A volume that references a retained entry may have no record after the trim point.
                if !state.retained_entries.is_empty() {
                    volumes.extend(&state.volumes);
                    volumes.sort_unstable();
                    volumes.dedup();
                }
                find_dependents(store, log, volumes).await?
            }
            None => {
                runtime.mark_coverage("closed_log_damaged");
                find_dependents_of_damaged_log(store, log, &state).await?
            }
        };
        if !dependents.is_empty() {
            return Ok(dependents);
        }
        state = swap_phase(runtime, store, log, &state, LogPhase::Reclaimed).await?;
        runtime.mark_coverage("log_reclaimed");
    }
    let start = compute_cleanup_start(state.trim_point, &state.retained_entries);
    delete_entries(store, log, start..EntryNumber::MAX, &[]).await?;
    Ok(Vec::new())
}

/// The volumes with a record in a damaged log are unknown, so every manifest has to be read before
/// the log is reclaimed. The volumes of `state` go first, since they usually make that unnecessary.
async fn find_dependents_of_damaged_log(
    store: &Store,
    log: LogId,
    state: &LogState,
) -> Result<Vec<VolumeId>, ObjectError> {
    let dependents = find_dependents(store, log, state.volumes.clone()).await?;
    if !dependents.is_empty() {
        return Ok(dependents);
    }
    let indexed = list_complete_index(store).await?.into_iter().map(|entry| entry.volume).collect();
    find_dependents(store, log, indexed).await
}

/// Returns those of `volumes` whose manifests name `log` as their owner's or for replay. A
/// damaged manifest may do so, and counts until its volume is deleted.
pub async fn find_dependents(
    store: &Store,
    log: LogId,
    volumes: Vec<VolumeId>,
) -> Result<Vec<VolumeId>, ObjectError> {
    let find_dependent = |volume| async move {
        let manifest = match read_manifest(store, volume).await {
            Err(ObjectError::Missing { .. } | ObjectError::Corrupt { .. }) => {
                return Ok(Some(volume));
            }
            result => result?,
        };
        let is_owner = manifest.owner.as_ref().is_some_and(|owner| owner.log == log);
        let is_replayed = manifest.replay.iter().any(|source| source.log == log);
        Ok((is_owner || is_replayed).then_some(volume))
    };
    let results = stream::iter(volumes).map(find_dependent).buffered(MAX_CONCURRENT_READS);
    results.try_filter_map(future::ok).try_collect().await
}

/// Deletes the entries that no takeover will read, in a log of any phase. The log's own server does
/// so only when its trim point advances, which leaves the late duplicates of an idle server's PUTs.
pub async fn collect_log(runtime: &Runtime, store: &Store, log: LogId) -> Result<(), ObjectError> {
    let state = read_or_rebuild_log_state(runtime, store, log).await?;
    if matches!(state.phase, LogPhase::Closed { .. } | LogPhase::Reclaimed) {
        reclaim_log(runtime, store, log).await?;
    }
    delete_entries(store, log, 0..state.trim_point, &state.retained_entries).await
}

/// Returns the state that is stored after the attempt, whoever wrote it.
async fn swap_phase(
    runtime: &Runtime,
    store: &Store,
    log: LogId,
    current: &Versioned<LogState>,
    phase: LogPhase,
) -> Result<Versioned<LogState>, ObjectError> {
    let mut next = LogState {
        version: current.version + 1,
        commit_id: runtime.random_u64(),
        phase,
        ..current.value.clone()
    };
    if phase == LogPhase::Reclaimed {
        next.volumes.clear();
    }
    match replace_record(runtime, store, &keys::get_log_state_key(log), current, next).await? {
        SwapOutcome::Applied(state) | SwapOutcome::Superseded(state) => Ok(state),
    }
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
    let skip_entries =
        |start| (start..EntryNumber::MAX).find(|number| !is_entry(number)).unwrap_or(start);
    let mut end = skip_entries(state.committed_count);
    if state.is_rebuilt {
        // Any gap may be the result of trimming, so only an earlier seal precedes the last entry.
        end = entry_sizes.keys().copied().take_while(is_entry).last().map_or(0, |last| last + 1);
    }
    // A gap is normally an entry that was still in flight. If a later entry says that it was
    // committed, the store has lost it, and a seal there would silently drop saved writes.
    if let Some((&last, &size)) = entry_sizes.range(end..).rfind(|(number, _)| is_entry(number)) {
        runtime.mark_coverage("log_sealed_at_gap");
        match read_entry_metadata(store, log, last, size, false).await {
            Ok(metadata) => end = skip_entries(end.max(metadata.committed_count)),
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
        end += 1;
    }
}
