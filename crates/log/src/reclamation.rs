//! Deletion of a closed log that no volume needs.

use futures::{StreamExt, TryStreamExt, future, stream};
use snapdisk_format::log::{LogPhase, LogState};
use snapdisk_format::{EntryNumber, LogId, VolumeId};
use snapdisk_records::{ObjectError, advance_version_record, list_complete_index, read_manifest};
use snapdisk_runtime::Runtime;
use snapdisk_store::Store;

use crate::cleanup::{compute_cleanup_start, delete_entries};
use crate::rebuild::{read_or_rebuild_closed_state, read_or_rebuild_log_state};
use crate::recovery::{MAX_CONCURRENT_READS, read_closed_log};
use crate::state::swap_phase;

/// Deletes the entries and all tails of a closed log, unless volumes still need the log. Returns
/// those volumes.
pub async fn reclaim_log(
    runtime: &Runtime,
    store: &Store,
    log: LogId,
) -> Result<Vec<VolumeId>, ObjectError> {
    let mut state = read_or_rebuild_closed_state(runtime, store, log).await?;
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
        runtime.sleep(state.get_remaining_lease()).await;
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
        let is_owner = manifest.get_owner_log() == Some(log);
        let is_replayed = manifest.replay.iter().any(|source| source.log == log);
        if is_owner || is_replayed {
            return Ok(Some(volume));
        }
        // Otherwise a rollback to a version that needs the log would go undetected.
        advance_version_record(store, &manifest).await?;
        Ok(None)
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
    for numbers in state.trimmed_ranges.iter().cloned().chain([EntryNumber(0)..state.trim_point]) {
        delete_entries(store, log, numbers, &state.retained_entries).await?;
    }
    Ok(())
}
