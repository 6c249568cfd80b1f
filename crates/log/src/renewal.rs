//! Lease renewal and trimming of a log that this process writes.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use parking_lot::Mutex;
use snapdisk_format::log::LogState;
use snapdisk_format::{EntryNumber, keys};
use snapdisk_records::{ObjectError, SwapOutcome, Versioned, VersionedRecord, replace_record};

use crate::RENEWALS_PER_LEASE;
use crate::cleanup::{compute_cleanup_start, delete_entries};
use crate::handle::Log;
use crate::ownership::ShardDates;
use crate::preparation::Preparation;
use crate::retried_writes::retry_write;
use crate::state::{create_progress_marker, is_reverted};
use crate::store_writes::repair_owned_record;
use crate::trimmed_ranges::update_trimmed_ranges;

/// The last log state that the store has confirmed.
pub(crate) type ConfirmedState = Arc<Mutex<Arc<Versioned<LogState>>>>;

/// Replaces the log state periodically, and fences the lease once another server has changed it.
pub(crate) async fn renew_lease(log: Arc<Log>, confirmed_state: ConfirmedState) {
    let preparation = Arc::new(Preparation::default());
    let renewals = send_renewals(log.clone(), confirmed_state.clone(), preparation.clone());
    let _task = log.runtime.spawn_renewal(renewals);
    let prepare = || {
        let current = confirmed_state.lock().clone();
        create_next_state(&log, &current)
    };
    preparation.answer_requests(&log.runtime, prepare).await;
}

async fn send_renewals(
    log: Arc<Log>,
    confirmed_state: ConfirmedState,
    preparation: Arc<Preparation>,
) {
    let (runtime, lease) = (&log.runtime, log.get_lease());
    let store_check = &log.ownership.store_check;
    let peer_set = &log.ownership.peer_check.named_set;
    let secondary_use = &log.secondary_use;
    let interval = log.config.lease_duration / RENEWALS_PER_LEASE;
    let state_key = keys::get_log_state_key(log.get_id());
    let secondary_prefix = log.secondary.as_ref().map(|it| it.objects.prefix.as_str());
    let mut sent_at = runtime.now();
    loop {
        tokio::select! {
            biased;
            () = runtime.sleep_until(sent_at + interval) => {}
            () = log.set_copy.wait_for_request() => {}
            () = peer_set.wait_for_request() => {}
            () = secondary_use.wait_for_request() => {}
        }
        let current = confirmed_state.lock().clone();
        let next = preparation.get_next_state(runtime, &current).await;
        let Some(mut next) = next.filter(|_| !lease.is_fenced()) else {
            return lease.fence();
        };
        next.replica_set_copy = log.set_copy.get_requested_set();
        next.peer_set = peer_set.get_requested_set();
        let requested_use = secondary_use.get_requested_set();
        next.uses_secondary_shard = requested_use == Some(true);
        next.is_overloaded |= log.store.has_congested_shard();
        sent_at = runtime.now();
        let dates = ShardDates::read(&log.store, secondary_prefix.into_iter().chain([&*state_key]));
        let round = store_check.rounds.start_round();
        let send = || retry_write(runtime, || replace_log_state(&log, &current, &next));
        // The store's own timeouts exceed the lease, and would delay recovery from an outage. The
        // first call is not cancelled, since on a congested store no call may be as fast as this.
        let resend = async {
            runtime.sleep(interval * 2).await;
            loop {
                if let Ok(outcome) = runtime.timeout(interval * 2, send()).await {
                    break outcome;
                }
            }
        };
        let outcome = tokio::select! {
            biased;
            outcome = send() => outcome,
            outcome = resend => outcome,
        };
        match outcome {
            SwapOutcome::Applied(state) => *confirmed_state.lock() = Arc::new(state),
            SwapOutcome::Superseded(state) => {
                tracing::warn!(log = %log.get_id(), phase = ?state.phase, "another server has fenced this server");
                runtime.mark_coverage("fenced_by_log_state");
                return lease.fence();
            }
        }
        store_check.renewed_version.store(next.version, Ordering::Release);
        store_check.proven_dates.record_proof(dates);
        lease.extend(sent_at);
        store_check.rounds.confirm_round(round);
        log.set_copy.mark_stored(next.replica_set_copy);
        peer_set.mark_stored(next.peer_set);
        secondary_use.mark_stored(requested_use);
    }
}

/// Returns `None` if the entries that a source needs are unknown.
pub(crate) fn create_next_state(log: &Log, current: &LogState) -> Option<LogState> {
    // Read before the sources, each of which accounts for an entry before that entry is stored.
    let stored_end = log.get_stored_end();
    let acknowledged_end = log.find_acknowledged_end(stored_end);
    let sources = log.list_sources()?;
    let mut retained_entries = BTreeSet::new();
    let first_needed_entries =
        sources.iter().filter_map(|(_, source)| source.find_needed_entries(&mut retained_entries));
    let first_needed_entry = first_needed_entries.fold(stored_end, EntryNumber::min);
    let first_held_entry = log.trim_holds.find_needed_entries(&mut retained_entries);
    let mut next = LogState {
        trim_point: first_needed_entry.min(first_held_entry.unwrap_or(EntryNumber::MAX)),
        trimmed_ranges: current.trimmed_ranges.clone(),
        retained_entries: retained_entries.into_iter().collect(),
        stored_end,
        acknowledged_end,
        summaries: log.recent_entries.lock().list_summaries(acknowledged_end),
        volumes: sources.iter().map(|&(volume, _)| volume).collect(),
        replication: current.replication.clone(),
        replica_set_copy: current.replica_set_copy.clone(),
        peer_set: current.peer_set.clone(),
        ..*current
    };
    let is_idle = next.trim_point == stored_end;
    if is_idle && log.recent_entries.lock().has_batches() {
        log.empty_entry_request.update(|number| *number = Some(stored_end));
    }
    next.trim_point = log.recent_entries.lock().limit_trim_point(next.trim_point);
    update_trimmed_ranges(log, &sources, is_idle, &mut next);
    next.advance_version(&log.runtime);
    Some(next)
}

pub(crate) async fn replace_log_state(
    log: &Log,
    current: &Versioned<LogState>,
    next: &LogState,
) -> Result<SwapOutcome<LogState>, ObjectError> {
    let outcome = replace_or_repair_state(log, current, next).await?;
    let is_first_proof = current.stored_end.0 == 0 && next.stored_end.0 > 0;
    if is_first_proof && matches!(outcome, SwapOutcome::Applied(_)) {
        create_progress_marker(&log.runtime, &log.store, log.get_id());
    }
    Ok(outcome)
}

/// A damaged or reverted state is written again under the lease. Without the lease, it may have
/// recorded a takeover, so the server counts as fenced.
async fn replace_or_repair_state(
    log: &Log,
    current: &Versioned<LogState>,
    next: &LogState,
) -> Result<SwapOutcome<LogState>, ObjectError> {
    let key = &keys::get_log_state_key(log.get_id());
    match replace_record(&log.runtime, &log.store, key, current, next.clone()).await {
        Err(error) if error.is_damage() => {
            let outcome = repair_owned_record(log, key, next.clone()).await?;
            if outcome.is_none() && !log.get_lease().is_held() {
                log.get_lease().fence();
            }
            outcome.ok_or(error)
        }
        Ok(SwapOutcome::Superseded(stored)) if is_reverted(&stored, current.version) => {
            Box::pin(log.ownership.store_check.fence_if_taken_over()).await?;
            if !log.get_lease().is_held() {
                return Ok(SwapOutcome::Superseded(stored));
            }
            log.runtime.record_event(&snapdisk_records::events::DAMAGED_RECORD_REPLACED);
            replace_record(&log.runtime, &log.store, key, &stored, next.clone()).await
        }
        result => result,
    }
}

/// Deletes the entries that the confirmed state has trimmed, in batches.
pub(crate) async fn delete_trimmed_entries(log: Arc<Log>, confirmed_state: ConfirmedState) {
    let (mut start, mut deleted_end) = (EntryNumber::default(), EntryNumber::default());
    let mut deleted_range_end = EntryNumber::default();
    loop {
        log.runtime.sleep(log.config.cleanup_interval).await;
        let state = confirmed_state.lock().clone();
        let (trim_point, retained_entries) = (state.trim_point, &state.retained_entries);
        for range in state.trimmed_ranges.iter() {
            if range.end <= deleted_range_end {
                continue;
            }
            let numbers = compute_cleanup_start(deleted_range_end, &[]).max(range.start)..range.end;
            if let Err(error) =
                delete_entries(&log.store, log.get_id(), numbers, retained_entries).await
            {
                tracing::warn!(%error, "could not delete trimmed log entries");
                break;
            }
            deleted_range_end = range.end;
        }
        if trim_point <= deleted_end {
            continue;
        }
        match delete_entries(&log.store, log.get_id(), start..trim_point, retained_entries).await {
            Ok(()) => {
                start = compute_cleanup_start(trim_point, retained_entries);
                deleted_end = trim_point;
            }
            Err(error) => tracing::warn!(%error, "could not delete trimmed log entries"),
        }
    }
}
