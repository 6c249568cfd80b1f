//! Replacement of a log state that is corrupt or lost, and that its server cannot write again.
//!
//! The replacement lets the log be closed and reclaimed. It cannot tell a trimmed entry from a lost
//! one, so the log counts as damaged for every volume that does not know its own last write.

use std::time::Duration;

use snapdisk_format::log::{LogPhase, LogState};
use snapdisk_format::{EntryNumber, LogId, keys};
use snapdisk_records::{ObjectError, Versioned, find_record_damage};
use snapdisk_runtime::Runtime;
use snapdisk_store::Store;

use crate::MAX_LEASE_DURATION;
use crate::closing::close_log;
pub use crate::state::create_rebuilt_state_error;
use crate::state::read_log_state;

/// The time that a running server gets to repair its own state. Safety does not depend on it.
const REBUILD_DELAY: Duration = Duration::from_secs(3);

/// Like [`read_log_state`], but replaces a damaged state, and then closes the log.
pub async fn read_or_rebuild_log_state(
    runtime: &Runtime,
    store: &Store,
    log: LogId,
) -> Result<Versioned<LogState>, ObjectError> {
    let state = match read_log_state(store, log).await {
        // A server of format version 1 ignores `is_rebuilt`, and would take the log for complete.
        Err(error) if error.is_damage() && store.is_format_active(2) => {
            Box::pin(rebuild_log_state(runtime, store, log)).await?
        }
        result => result?,
    };
    match state.is_rebuilt {
        true => Box::pin(close_log(runtime, store, log, state, runtime.now())).await,
        false => Ok(state),
    }
}

async fn rebuild_log_state(
    runtime: &Runtime,
    store: &Store,
    log: LogId,
) -> Result<Versioned<LogState>, ObjectError> {
    runtime.sleep(REBUILD_DELAY).await;
    let key = keys::get_log_state_key(log);
    if let Some(damage) = find_record_damage::<LogState>(store, &key).await? {
        let state = LogState {
            version: 0,
            commit_id: runtime.random_u64(),
            phase: LogPhase::Revoked,
            trim_point: EntryNumber(0),
            retained_entries: Vec::new(),
            stored_end: EntryNumber(0),
            index_interval: 1,
            lease_milliseconds: MAX_LEASE_DURATION.as_millis() as u64,
            volumes: Vec::new(),
            is_rebuilt: true,
            replication: None,
        };
        runtime.record_event(&snapdisk_records::events::DAMAGED_RECORD_REPLACED);
        runtime.mark_coverage("log_state_rebuilt");
        damage.replace_record(store, state).await?;
    }
    read_log_state(store, log).await
}
