//! Deletion of a closed log that no volume needs.

use futures::{StreamExt, TryStreamExt, future, stream};
use snapdisk_format::log::{LogPhase, LogState};
use snapdisk_format::manifest::Manifest;
use snapdisk_format::{EntryNumber, LogId, VolumeId};
use snapdisk_records::{ObjectError, advance_version_record, list_complete_index, read_manifest};
use snapdisk_runtime::Runtime;
use snapdisk_store::Store;

use crate::cleanup::{compute_cleanup_start, delete_entries};
use crate::fence::find_unfenced_set;
use crate::rebuild::{read_or_rebuild_closed_state, read_or_rebuild_log_state};
use crate::recovery::{MAX_CONCURRENT_READS, list_logged_volumes};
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
        let is_unfenced = find_unfenced_set(store, log, &state).await?.is_some();
        let dependents = match list_logged_volumes(store, log, &state).await? {
            // A reclaimed log counts as fenced, and a marked volume need not have a record.
            _ if is_unfenced => {
                runtime.mark_coverage("unfenced_log_scanned");
                let is_dependent = |manifest: &Manifest| {
                    needs_entries(manifest, log) || manifest.confirming_log == Some(log)
                };
                scan_manifests(store, &state, is_dependent).await?
            }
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
                scan_manifests(store, &state, |manifest| needs_entries(manifest, log)).await?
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

/// Reads every manifest, for a log whose dependents are unknown. The volumes of `state` go first,
/// since they usually make the rest unnecessary.
async fn scan_manifests(
    store: &Store,
    state: &LogState,
    is_dependent: impl Fn(&Manifest) -> bool + Copy,
) -> Result<Vec<VolumeId>, ObjectError> {
    let dependents = filter_volumes(store, state.volumes.clone(), is_dependent).await?;
    if !dependents.is_empty() {
        return Ok(dependents);
    }
    let indexed = list_complete_index(store).await?.into_iter().map(|entry| entry.volume).collect();
    filter_volumes(store, indexed, is_dependent).await
}

/// Returns those of `volumes` whose manifests name `log` as their owner's or for replay. A
/// damaged manifest may do so, and counts until its volume is deleted.
pub async fn find_dependents(
    store: &Store,
    log: LogId,
    volumes: Vec<VolumeId>,
) -> Result<Vec<VolumeId>, ObjectError> {
    filter_volumes(store, volumes, |manifest| needs_entries(manifest, log)).await
}

fn needs_entries(manifest: &Manifest, log: LogId) -> bool {
    let is_owner = manifest.get_owner_log() == Some(log);
    let is_replayed = manifest.replay.iter().any(|source| source.log == log);
    is_owner || is_replayed
}

async fn filter_volumes(
    store: &Store,
    volumes: Vec<VolumeId>,
    is_dependent: impl Fn(&Manifest) -> bool + Copy,
) -> Result<Vec<VolumeId>, ObjectError> {
    let find_dependent = |volume| async move {
        let manifest = match read_manifest(store, volume).await {
            Err(ObjectError::Missing { .. } | ObjectError::Corrupt { .. }) => {
                return Ok(Some(volume));
            }
            result => result?,
        };
        if is_dependent(&manifest) {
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
