//! The owner's side of the log state: creation, lease renewal and trimming.

use std::collections::BTreeSet;
use std::sync::Arc;

use snapdisk_format::log::{LogPhase, LogState};
use snapdisk_format::{EntryNumber, LogId, keys};
use snapdisk_log::RENEWALS_PER_LEASE;
use snapdisk_log::cleanup::{compute_cleanup_start, delete_entries};
use snapdisk_log::lease::Lease;
use snapdisk_records::{ObjectError, SwapOutcome, Versioned, replace_record, swap_record};
use snapdisk_runtime::Runtime;
use snapdisk_store::Store;

use crate::config::EngineConfig;
use crate::context::Context;

/// Creates the state of a new log, which starts `lease`.
pub(crate) async fn create_log(
    runtime: &Runtime,
    store: &Store,
    config: &EngineConfig,
    lease: &Lease,
) -> Result<(LogId, Versioned<LogState>), ObjectError> {
    loop {
        let log = LogId(runtime.random_u64());
        let state = LogState {
            version: 0,
            commit_id: runtime.random_u64(),
            phase: LogPhase::Open,
            trim_point: 0,
            retained_entries: Vec::new(),
            committed_count: 0,
            index_interval: config.log_index_interval,
            lease_milliseconds: config.lease_duration.as_nanos().div_ceil(1_000_000) as u64,
            volumes: Vec::new(),
            is_rebuilt: false,
        };
        let sent_at = runtime.now();
        if let SwapOutcome::Applied(state) =
            swap_record(store, &keys::get_log_state_key(log), None, state).await?
        {
            lease.extend(sent_at);
            return Ok((log, state));
        }
    }
}

/// Replaces the log state periodically, and fences the lease once another server has changed it.
pub(crate) async fn renew_lease(context: Arc<Context>, mut current: Versioned<LogState>) {
    let Context { runtime, config, lease, log, owner, .. } = &*context;
    let key = keys::get_log_state_key(owner.log);
    let interval = config.lease_duration / RENEWALS_PER_LEASE;
    let mut sent_at = runtime.now();
    loop {
        runtime.sleep_until(sent_at + interval).await;
        // Read before the volumes, each of which records an entry before that entry commits.
        let committed_count = log.get_committed_count();
        let volumes = context.list_volumes();
        let mut retained_entries = BTreeSet::new();
        let first_needed_entries =
            volumes.iter().filter_map(|volume| volume.find_needed_entries(&mut retained_entries));
        let next = LogState {
            version: current.version + 1,
            commit_id: runtime.random_u64(),
            trim_point: first_needed_entries.fold(committed_count, EntryNumber::min),
            retained_entries: retained_entries.into_iter().collect(),
            committed_count,
            volumes: volumes.iter().map(|volume| volume.get_id()).collect(),
            ..current.value
        };
        if lease.is_fenced() {
            // Fencing empties the list of volumes, so `next` may trim entries that they need.
            return;
        }
        sent_at = runtime.now();
        let send = || replace_log_state(&context, &key, &current, &next);
        // The store's own timeouts exceed the lease, and would delay recovery from an outage. The
        // first call is not cancelled, since on a congested store no call may be as fast as this.
        let resend = async {
            runtime.sleep(interval * 2).await;
            loop {
                if let Ok(outcome) = runtime.timeout(interval * 2, context.retry_write(send)).await
                {
                    break outcome;
                }
            }
        };
        let outcome = tokio::select! {
            biased;
            outcome = context.retry_write(send) => outcome,
            outcome = resend => outcome,
        };
        match outcome {
            SwapOutcome::Applied(state) => current = state,
            SwapOutcome::Superseded(state) => {
                tracing::warn!(log = %owner.log, phase = ?state.phase, "another server has fenced this server");
                runtime.mark_coverage("fenced_by_log_state");
                return lease.fence();
            }
        }
        log.retained_entries.lock().clone_from(&current.retained_entries);
        lease.extend(sent_at);
        log.set_trim_point(current.trim_point);
    }
}

/// A damaged state is written again under the lease. Without the lease, it may have recorded a
/// takeover, so the server counts as fenced.
async fn replace_log_state(
    context: &Context,
    key: &str,
    current: &Versioned<LogState>,
    next: &LogState,
) -> Result<SwapOutcome<LogState>, ObjectError> {
    match replace_record(&context.runtime, &context.store, key, current, next.clone()).await {
        Err(error) if error.is_damage() => {
            let outcome = context.repair_owned_record(key, next.clone()).await?;
            if outcome.is_none() && !context.lease.is_held() {
                context.lease.fence();
            }
            outcome.ok_or(error)
        }
        result => result,
    }
}

/// Deletes the entries below the confirmed trim point, in batches.
pub(crate) async fn delete_trimmed_entries(context: Arc<Context>) {
    let Context { runtime, store, config, log, owner, .. } = &*context;
    let (mut start, mut deleted_count) = (0, 0);
    loop {
        runtime.sleep(config.log_cleanup_interval).await;
        let trim_point = log.get_trim_point();
        if trim_point > deleted_count {
            // Read after the trim point, which a renewal publishes last.
            let retained_entries = log.retained_entries.lock().clone();
            match delete_entries(store, owner.log, start..trim_point, &retained_entries).await {
                Ok(()) => {
                    start = compute_cleanup_start(trim_point, &retained_entries);
                    deleted_count = trim_point;
                }
                Err(error) => tracing::warn!(%error, "could not delete trimmed log entries"),
            }
        }
    }
}
