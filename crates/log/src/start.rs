//! Creation of a log, and the lifetime of its tasks.

use std::sync::Arc;

use parking_lot::Mutex;
use snapdisk_format::log::{LogPhase, LogState};
use snapdisk_format::{EntryNumber, LogId, keys};
use snapdisk_records::{ObjectError, SwapOutcome, Versioned, swap_record};
use snapdisk_runtime::Runtime;
use snapdisk_store::Store;

use crate::config::LogConfig;
use crate::handle::Log;
use crate::interface::EntrySink;
use crate::lease::Lease;
use crate::ownership::{Ownership, StoreCheck};
use crate::renewal::{delete_trimmed_entries, renew_lease};
use crate::repetition::manage_secondary;
use crate::writer::write_entries;

/// Creates a log. Its tasks write entries, renew the lease and trim, until the lease is fenced.
pub async fn start_log(
    runtime: Runtime,
    store: Store,
    config: LogConfig,
    shard_index: usize,
    sink: Box<dyn EntrySink>,
) -> Result<Arc<Log>, ObjectError> {
    let lease = Lease::new(runtime.clone(), config.lease_duration);
    let (id, state) = create_log_state(&runtime, &store, &config, shard_index, &lease).await?;
    let store_check =
        Arc::new(StoreCheck::new(runtime.clone(), store.clone(), id, lease, config.lease_duration));
    let ownership = Ownership::new(store_check.clone());
    let log = Arc::new(Log::new(runtime, store, config, id, ownership));
    let guard = FenceGuard(log.clone());
    log.runtime.spawn_detached(async move {
        let log = &guard.0;
        let confirmed_state = Arc::new(Mutex::new(Arc::new(state)));
        let _tasks = [
            log.runtime.spawn(renew_lease(log.clone(), confirmed_state.clone())),
            log.runtime.spawn(store_check.run_rounds(log.config.lease_duration)),
            log.runtime.spawn(delete_trimmed_entries(log.clone(), confirmed_state)),
            log.runtime.spawn(write_entries(log.clone(), log.store.clone(), log.clone(), sink)),
        ];
        let _secondary_task =
            log.secondary.clone().map(|it| log.runtime.spawn(manage_secondary(log.clone(), it)));
        log.get_lease().wait_until_fenced().await;
        drop(guard);
    });
    Ok(log)
}

pub(crate) fn create_initial_state(runtime: &Runtime, config: &LogConfig) -> LogState {
    LogState {
        version: 0,
        commit_id: runtime.random_u64(),
        phase: LogPhase::Open,
        trim_point: EntryNumber::default(),
        trimmed_ranges: Vec::new(),
        retained_entries: Vec::new(),
        stored_end: EntryNumber::default(),
        acknowledged_end: None,
        uses_secondary_shard: false,
        index_interval: config.index_interval,
        remaining_lease_milliseconds: 0,
        lease_milliseconds: config.lease_duration.as_nanos().div_ceil(1_000_000) as u64,
        volumes: Vec::new(),
        is_rebuilt: false,
        is_overloaded: false,
        summaries: Vec::new(),
        replica_set_copy: None,
        peer_set: None,
        fence_status: Default::default(),
        replication: None,
    }
}

/// Returns a random identifier that puts both logs of an incarnation on shard `shard_index`.
fn draw_log_id(runtime: &Runtime, store: &Store, shard_index: usize) -> LogId {
    assert!(shard_index < store.get_shard_count(), "shard {shard_index} does not exist");
    let is_on_shard = |log| store.get_shard_index(&keys::get_log_state_key(log)) == shard_index;
    loop {
        let log = LogId(runtime.random_u64());
        if is_on_shard(log) && is_on_shard(log.get_replicated_log()) {
            return log;
        }
    }
}

/// Success starts `lease`.
async fn create_log_state(
    runtime: &Runtime,
    store: &Store,
    config: &LogConfig,
    shard_index: usize,
    lease: &Lease,
) -> Result<(LogId, Versioned<LogState>), ObjectError> {
    loop {
        let log = draw_log_id(runtime, store, shard_index);
        let state = create_initial_state(runtime, config);
        let sent_at = runtime.now();
        if let SwapOutcome::Applied(state) =
            swap_record(store, &keys::get_log_state_key(log), None, state).await?
        {
            lease.extend(sent_at);
            return Ok((log, state));
        }
    }
}

/// Fences the log when its main task ends or is cancelled.
pub(crate) struct FenceGuard(pub Arc<Log>);

impl Drop for FenceGuard {
    fn drop(&mut self) {
        self.0.get_lease().fence();
    }
}
