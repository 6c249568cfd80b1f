//! Reads and phase changes of a stored log state.

use bytes::Bytes;
use snapdisk_format::log::{LogPhase, LogState};
use snapdisk_format::replication::ReplicaSet;
use snapdisk_format::{LogId, keys};
use snapdisk_records::{
    ObjectError, SwapOutcome, Versioned, VersionedRecord, read_record, read_required_record,
    replace_record,
};
use snapdisk_runtime::Runtime;
use snapdisk_store::Store;

pub async fn read_log_state(store: &Store, log: LogId) -> Result<Versioned<LogState>, ObjectError> {
    read_required_record(store, &keys::get_log_state_key(log)).await
}

/// Returns the last set of `log`, from the copy that is independent of both log states.
pub async fn read_set_record(store: &Store, log: LogId) -> Result<Option<ReplicaSet>, ObjectError> {
    Ok(read_record(store, &keys::get_replica_set_key(log)).await?.map(|record| record.value))
}

/// Reports whether the store has lost `confirmed_version`, and then applied late duplicates of the
/// PUTs up to `stored`.
pub(crate) fn is_reverted(stored: &LogState, confirmed_version: u64) -> bool {
    stored.phase == LogPhase::Open && stored.version < confirmed_version
}

/// Records that a later version than the first is stored. The caller does not wait for the PUT.
pub(crate) fn create_progress_marker(runtime: &Runtime, store: &Store, log: LogId) {
    let (store, key) = (store.clone(), keys::get_progress_marker_key(log));
    runtime.spawn_detached(async move {
        if let Err(error) = store.create_immutable(&key, Bytes::new()).await {
            tracing::warn!(%error, "cannot create {key}");
        }
    });
}

async fn has_progress_marker(store: &Store, log: LogId) -> Result<bool, ObjectError> {
    Ok(store.get(&keys::get_progress_marker_key(log)).await?.is_some())
}

/// Returns the state that is stored after the attempt, whoever wrote it.
pub(crate) async fn swap_phase(
    runtime: &Runtime,
    store: &Store,
    log: LogId,
    current: &Versioned<LogState>,
    phase: LogPhase,
) -> Result<Versioned<LogState>, ObjectError> {
    let mut next = LogState { phase, ..current.value.clone() };
    if phase == LogPhase::Reclaimed {
        next.volumes.clear();
    }
    match swap_state(runtime, store, log, current, next).await? {
        SwapOutcome::Applied(state) | SwapOutcome::Superseded(state) => Ok(state),
    }
}

/// Replaces `current` with `next`, which gets a new version and commit identifier.
pub(crate) async fn swap_state(
    runtime: &Runtime,
    store: &Store,
    log: LogId,
    current: &Versioned<LogState>,
    mut next: LogState,
) -> Result<SwapOutcome<LogState>, ObjectError> {
    if current.version == 0 && !current.is_rebuilt && has_progress_marker(store, log).await? {
        // A late duplicate of the creation has replaced a lost state, and its proof of the log's end.
        runtime.mark_coverage("first_version_counted_as_damage");
        next.is_rebuilt = true;
    }
    next.advance_version(runtime);
    replace_record(runtime, store, &keys::get_log_state_key(log), current, next).await
}

/// Describes the damage of a log whose state has been rebuilt.
pub fn create_rebuilt_state_error(log: LogId) -> ObjectError {
    let cause = "the original was corrupt or missing, so the end of the log is unknown";
    let cause = snapdisk_format::DecodeError::Malformed(cause.to_owned());
    ObjectError::Corrupt { key: keys::get_log_state_key(log), cause }
}
