//! Closing a replicated log, after the log of its incarnation.

use std::time::Duration;

use futures::{TryFutureExt, future};
use snapdisk_format::log::{LogPhase, LogState};
use snapdisk_format::replication::{Replication, Tail};
use snapdisk_format::{EntryNumber, LogId};
use snapdisk_records::{ObjectError, SwapOutcome, Versioned};
use snapdisk_runtime::Runtime;
use snapdisk_store::Store;

use super::tail::{CloseError, ReplicaSealer, create_tail_marker, has_tail_marker, recover_tail};
use super::{SealingAttempt, close_log, freeze_and_list, seal_log};
use crate::recorded_end::{RecordedEnd, is_valid_end};
use crate::state::{read_log_state, read_set_record, swap_state};

/// The server that has revoked a log gets one to three times this long to close it, before another
/// one uploads a tail too. Safety does not depend on it.
const COMPETITION_DELAY: Duration = Duration::from_millis(400);
const MIN_POLL_INTERVAL: Duration = Duration::from_millis(5);
const MAX_POLL_INTERVAL: Duration = Duration::from_millis(500);

/// Makes one attempt to close the replicated log `log`, whose last known state is `state`. The log
/// of its incarnation must have left the phase `Open`, and accounts for their store lease.
///
/// Returns a state that is `Closed` or `Reclaimed`.
pub async fn close_replicated_log(
    runtime: &Runtime,
    store: &Store,
    sealer: &impl ReplicaSealer,
    log: LogId,
    mut state: Versioned<LogState>,
) -> Result<Versioned<LogState>, CloseError> {
    let mut is_revoker = false;
    let mut entry_sizes = None;
    while state.phase == LogPhase::Open {
        if let Some(next) = add_recorded_set(store, log, &state).await? {
            let (SwapOutcome::Applied(current) | SwapOutcome::Superseded(current)) =
                swap_state(runtime, store, log, &state, next).await?;
            state = current;
            continue;
        }
        let next = LogState { phase: LogPhase::Revoked, ..state.value.clone() };
        SealingAttempt { state, is_applied: is_revoker, entry_sizes, .. } =
            freeze_and_list(runtime, store, log, &state, next).await?;
    }
    if let Some(mut replication) = state.replication.clone().filter(|_| !state.is_closed()) {
        let close = async {
            if !is_revoker && replication.awaited_servers.is_empty() {
                let percentage = 100 + (runtime.random_u64() % 200) as u32;
                runtime.sleep(COMPETITION_DELAY * percentage / 100).await;
            }
            loop {
                let recorded_end = RecordedEnd::new(runtime, store, log, &state);
                let seal_entries =
                    seal_log(runtime, store, log, &state, entry_sizes.take(), &recorded_end);
                let seal_set =
                    seal_replicas(runtime, store, sealer, log, &replication, state.is_rebuilt);
                let result = future::try_join(seal_entries.err_into(), seal_set).await;
                state =
                    record_result(runtime, store, log, recorded_end.into_state(), result).await?;
                match state.replication.clone().filter(|_| state.phase == LogPhase::Revoked) {
                    // Another server has restored an entry at or after this one's seal.
                    Some(current) => replication = current,
                    None => return Ok::<_, CloseError>(state),
                }
            }
        };
        state = tokio::select! {
            biased;
            result = close => result?,
            result = poll_until_closed(runtime, store, log) => result?,
        };
    }
    match state.is_rebuilt {
        // If its set is unknown, the members stop their replicas when they read this state.
        true => Ok(close_log(runtime, store, log, state, runtime.now()).await?),
        false => Ok(state),
    }
}

/// Returns a successor of `state` if that has no members, but the set record has newer ones. Either
/// the owner has stopped before it used them, or `state` is a late duplicate of an early version.
async fn add_recorded_set(
    store: &Store,
    log: LogId,
    state: &LogState,
) -> Result<Option<LogState>, ObjectError> {
    let Some(replication) = state.replication.as_ref().filter(|it| it.set.members.is_empty())
    else {
        return Ok(None);
    };
    let set = read_set_record(store, log).await?.unwrap_or_default();
    if set.version <= replication.set.version || set.members.is_empty() {
        return Ok(None);
    }
    Ok(Some(LogState {
        replication: Some(Replication { set, ..replication.clone() }),
        // Only a rebuilt log replays the tail that the lost state has selected.
        is_rebuilt: has_tail_marker(store, log).await?,
        ..state.clone()
    }))
}

/// Lets `log` close without the member with `label`, if the log waits for that server. Returns
/// whether the log's state now names the server as lost.
pub async fn declare_server_lost(
    runtime: &Runtime,
    store: &Store,
    log: LogId,
    state: Versioned<LogState>,
    label: &str,
) -> Result<bool, ObjectError> {
    let name = label.to_owned();
    let declare = |_: &mut LogPhase, replication: &mut Replication| {
        if replication.awaited_servers.contains(&name) && !replication.lost_servers.contains(&name)
        {
            replication.lost_servers.push(name.clone());
        }
    };
    let state = update_revoked_state(runtime, store, log, state, declare).await?.value;
    Ok(state.replication.is_some_and(|replication| replication.lost_servers.contains(&name)))
}

/// Stops the commits through the replicas. Returns a tail if the log has a set.
async fn seal_replicas(
    runtime: &Runtime,
    store: &Store,
    sealer: &impl ReplicaSealer,
    log: LogId,
    replication: &Replication,
    is_rebuilt: bool,
) -> Result<Option<Tail>, CloseError> {
    match replication.set.members.is_empty() {
        true => Ok(None),
        false => recover_tail(runtime, store, sealer, log, replication, is_rebuilt).await.map(Some),
    }
}

/// Closes the log, or records the servers that it waits for.
async fn record_result(
    runtime: &Runtime,
    store: &Store,
    log: LogId,
    state: Versioned<LogState>,
    result: Result<(EntryNumber, Option<Tail>), CloseError>,
) -> Result<Versioned<LogState>, CloseError> {
    let update = |phase: &mut LogPhase, replication: &mut Replication| match &result {
        Ok((end, tail)) => {
            *phase = LogPhase::Closed { end: *end };
            replication.tail.clone_from(tail);
            replication.awaited_servers.clear();
        }
        Err(CloseError::AwaitingServers(names)) => replication.awaited_servers.clone_from(names),
        Err(CloseError::Object(_)) => {}
    };
    let mark_tail = async {
        match &result {
            Ok((_, Some(_))) => create_tail_marker(store, log).await,
            _ => Ok(()),
        }
    };
    let update_state = update_revoked_state(runtime, store, log, state, update);
    let ((), state) = future::try_join(mark_tail, update_state).await?;
    match result {
        Err(error) if !state.is_closed() => Err(error),
        _ => Ok(state),
    }
}

/// Applies the idempotent `update`, unless the log is no longer `Revoked`, or would be closed at an
/// invalid end. Returns the stored state.
async fn update_revoked_state(
    runtime: &Runtime,
    store: &Store,
    log: LogId,
    mut state: Versioned<LogState>,
    update: impl Fn(&mut LogPhase, &mut Replication),
) -> Result<Versioned<LogState>, ObjectError> {
    loop {
        let mut next = state.value.clone();
        if let (LogPhase::Revoked, Some(replication)) = (next.phase, &mut next.replication) {
            update(&mut next.phase, replication);
        }
        let is_end_obsolete =
            matches!(next.phase, LogPhase::Closed { end } if !is_valid_end(&state, end));
        if next == state.value || is_end_obsolete {
            return Ok(state);
        }
        let (SwapOutcome::Applied(current) | SwapOutcome::Superseded(current)) =
            swap_state(runtime, store, log, &state, next).await?;
        state = current;
    }
}

/// Returns once another server has closed the log.
async fn poll_until_closed(
    runtime: &Runtime,
    store: &Store,
    log: LogId,
) -> Result<Versioned<LogState>, ObjectError> {
    let start = runtime.now();
    loop {
        let interval = ((runtime.now() - start) / 16).clamp(MIN_POLL_INTERVAL, MAX_POLL_INTERVAL);
        runtime.sleep(interval).await;
        let state = read_log_state(store, log).await?;
        if state.is_closed() {
            return Ok(state);
        }
    }
}
