//! Replacement of a log state that is corrupt or lost, and that its server cannot write again.
//!
//! The replacement lets the log be closed and reclaimed. It cannot tell a trimmed entry from a lost
//! one, so the log counts as damaged for every volume that does not know its own last write.
//!
//! A replicated log gets its set back from the state of its incarnation's log, or else from its set
//! record, and is then closed by seals like any other. Nothing else would stop an owner that replies
//! under its peers' grants.

use std::convert::Infallible;
use std::time::Duration;

use bytes::Bytes;
use snapdisk_format::log::{LogPhase, LogState};
use snapdisk_format::replication::{ReplicaMember, Replication};
use snapdisk_format::{EntryNumber, LogId, keys};
use snapdisk_records::{ObjectError, RecordDamage, SwapOutcome, Versioned, find_record_damage};
use snapdisk_runtime::Runtime;
use snapdisk_store::Store;

use crate::MAX_LEASE_DURATION;
use crate::closing::close_log;
use crate::closing::replicated::close_replicated_log;
use crate::closing::tail::{CloseError, MemberFailure, RecordReader, ReplicaCopy, ReplicaSealer};
pub use crate::state::{create_rebuilt_state_error, read_set_record};
use crate::state::{read_log_state, swap_state};

/// The time that a running server gets to repair its own state. Safety does not depend on it.
const REBUILD_DELAY: Duration = Duration::from_secs(3);

/// Like [`read_log_state`], but replaces a damaged state, and then closes the log unless that
/// needs seals of its replicas.
pub async fn read_or_rebuild_log_state(
    runtime: &Runtime,
    store: &Store,
    log: LogId,
) -> Result<Versioned<LogState>, ObjectError> {
    let state = match read_log_state(store, log).await {
        Err(error) if error.is_damage() => Box::pin(rebuild_log_state(runtime, store, log)).await?,
        result => result?,
    };
    match state.is_rebuilt && state.replication.is_none() {
        true => Box::pin(close_log(runtime, store, log, state, runtime.now())).await,
        false => Ok(state),
    }
}

/// Like [`read_or_rebuild_log_state`] for a log that is known to have been closed, so that its
/// replicas need no second seal.
pub async fn read_or_rebuild_closed_state(
    runtime: &Runtime,
    store: &Store,
    log: LogId,
) -> Result<Versioned<LogState>, ObjectError> {
    let mut state = read_or_rebuild_log_state(runtime, store, log).await?;
    // The closed state was lost, and a late duplicate of its creation has replaced it.
    while state.phase == LogPhase::Open {
        let next = LogState { phase: LogPhase::Revoked, is_rebuilt: true, ..state.value.clone() };
        let (SwapOutcome::Applied(current) | SwapOutcome::Superseded(current)) =
            swap_state(runtime, store, log, &state, next).await?;
        state = current;
    }
    if !state.is_rebuilt {
        return Ok(state);
    }
    let close = close_replicated_log(runtime, store, &DiscardedReplicas, log, state);
    Box::pin(close).await.map_err(|error| match error {
        CloseError::Object(error) => error,
        CloseError::AwaitingServers(_) => unreachable!("all members of log {log} have responded"),
    })
}

/// Responds for the members of a closed log, which may have discarded their replicas.
struct DiscardedReplicas;

impl ReplicaSealer for DiscardedReplicas {
    type Reader = Infallible;
    const IS_LOG_CLOSED: bool = true;

    async fn seal_replica(
        &self,
        _: &ReplicaMember,
    ) -> Result<Option<ReplicaCopy<Infallible>>, MemberFailure> {
        Ok(None)
    }
}

impl RecordReader for Infallible {
    async fn read_next_record(&mut self) -> Result<Option<Bytes>, MemberFailure> {
        match *self {}
    }
}

/// Reports whether the replicated `log` may have had a set that was not sealed for its closed `state`.
pub async fn has_unknown_set(
    store: &Store,
    log: LogId,
    state: &LogState,
) -> Result<bool, ObjectError> {
    if !state.is_closed() || !state.is_rebuilt || state.replication.is_some() {
        return Ok(false);
    }
    match read_log_state(store, log.get_incarnation_log()).await {
        Err(error) if error.is_damage() => Ok(true),
        result => result.map(|it| it.is_rebuilt || it.replica_set_copy.is_some()),
    }
}

/// Records that the owner of `log`, which [has an unknown set](has_unknown_set), is stopped.
pub async fn declare_owner_lost(
    runtime: &Runtime,
    store: &Store,
    log: LogId,
    mut state: Versioned<LogState>,
    name: &str,
) -> Result<(), ObjectError> {
    while state.replication.is_none() {
        let mut replication = Replication::new(log.get_incarnation_log());
        replication.lost_servers.push(name.to_owned());
        let next = LogState { replication: Some(replication), ..state.value.clone() };
        let (SwapOutcome::Applied(current) | SwapOutcome::Superseded(current)) =
            swap_state(runtime, store, log, &state, next).await?;
        state = current;
    }
    Ok(())
}

/// Returns `None` if the state is intact or changes during [`REBUILD_DELAY`], as that of a server
/// that renews its lease does.
async fn find_lasting_damage(
    runtime: &Runtime,
    store: &Store,
    log: LogId,
) -> Result<Option<RecordDamage>, ObjectError> {
    let key = keys::get_log_state_key(log);
    let Some(first) = find_record_damage::<LogState>(store, &key).await? else { return Ok(None) };
    runtime.sleep(REBUILD_DELAY).await;
    let damage = find_record_damage::<LogState>(store, &key).await?.filter(|last| *last == first);
    damage.map(|damage| damage.require_proof().map(|()| damage)).transpose()
}

async fn rebuild_log_state(
    runtime: &Runtime,
    store: &Store,
    log: LogId,
) -> Result<Versioned<LogState>, ObjectError> {
    if let Some(damage) = find_lasting_damage(runtime, store, log).await? {
        let (incarnation, mut replication) = (log.get_incarnation_log(), None);
        match read_log_state(store, incarnation).await {
            Ok(state) if state.is_closed() => {
                let set = match state.value.replica_set_copy {
                    // Neither a rebuilt state nor a duplicate of the first version has the copy.
                    None => read_set_record(store, log).await?,
                    copy => copy,
                };
                replication = set.map(|set| Replication { set, ..Replication::new(incarnation) });
            }
            // The owner can still change its set.
            Ok(_) => return read_log_state(store, log).await,
            // The incarnation's log has to be rebuilt and closed first.
            Err(_) if read_set_record(store, log).await?.is_some() => {
                return read_log_state(store, log).await;
            }
            // `log` is not a replicated log, has never had a set, or has lost all copies of it.
            Err(ObjectError::Missing { .. }) => {}
            Err(ObjectError::Corrupt { key, .. }) => {
                match find_record_damage::<LogState>(store, &key).await? {
                    Some(damage) => damage.require_proof()?,
                    None => return read_log_state(store, log).await,
                }
            }
            Err(error) => return Err(error),
        }
        let state = LogState {
            version: 0,
            commit_id: runtime.random_u64(),
            phase: LogPhase::Revoked,
            trim_point: EntryNumber(0),
            trimmed_ranges: Vec::new(),
            retained_entries: Vec::new(),
            stored_end: EntryNumber(0),
            acknowledged_end: None,
            uses_secondary_shard: false,
            index_interval: 1,
            remaining_lease_milliseconds: 0,
            lease_milliseconds: MAX_LEASE_DURATION.as_millis() as u64,
            volumes: Vec::new(),
            is_rebuilt: true,
            is_overloaded: false,
            summaries: Vec::new(),
            replication,
            replica_set_copy: None,
            peer_set: None,
            fence_status: Default::default(),
        };
        runtime.record_event(&snapdisk_records::events::DAMAGED_RECORD_REPLACED);
        runtime.mark_coverage("log_state_rebuilt");
        damage.replace_record(store, state).await?;
    }
    read_log_state(store, log).await
}
