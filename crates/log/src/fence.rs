//! The stored part of the fence, which stops a closed log's peer set from confirming replies.
//!
//! See `models/peer-confirmations.pml`.

use futures::future::BoxFuture;
use snapdisk_format::envelope::Record;
use snapdisk_format::log::peer_set::{FenceStatus, OwnerProcess, PeerSet};
use snapdisk_format::log::{LogPhase, LogState};
use snapdisk_format::{LogId, keys};
use snapdisk_records::{ObjectError, SwapOutcome, read_record};
use snapdisk_runtime::Runtime;
use snapdisk_store::Store;

use crate::state::{read_log_state, swap_state};

/// Reaches the members of other logs' peer sets.
pub trait SetFencer: Send + Sync {
    /// Makes one attempt. Success proves that the set of `log` confirms no later reply that
    /// conflicts with `purpose`.
    fn fence_log(&self, log: LogId, purpose: FencePurpose)
    -> BoxFuture<'_, Result<(), FenceError>>;
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum FencePurpose {
    /// An owner without peers confirms only a gateway's replies, so it needs no fence for this.
    UnattachedVolume,
    AttachmentEnd,
    /// The caller continues without the fence, so a failure is not reported to operators.
    MarkReplacement,
}

/// Identifies [`FenceError::AwaitingServers`] in the answers of other servers, which carry only its text.
pub const AWAITED_SERVERS_MESSAGE: &str =
    "the volume's previous owner may still be serving it, and none of these servers answers";

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum FenceError {
    #[error(
        "{AWAITED_SERVERS_MESSAGE}: {}; start one of them, or stop one for good and run \
         `snapdisk declare-lost` with its name",
        .0.join(", ")
    )]
    AwaitingServers(Vec<String>),
    #[error("log {0} is not closed")]
    NotClosed(LogId),
    #[error("the server is shutting down")]
    Stopped,
    #[error(transparent)]
    Object(#[from] ObjectError),
}

/// A set that may still confirm replies.
#[derive(Clone, Debug)]
pub enum UnfencedSet {
    Known(PeerSet),
    /// The log state is damaged, and the set's record is damaged too or was never stored.
    Unknown,
}

/// `state` must not be `Open`. Returns `None` if `log` has had no set, or needs no further fence.
pub async fn find_unfenced_set(
    store: &Store,
    log: LogId,
    state: &LogState,
) -> Result<Option<UnfencedSet>, ObjectError> {
    if state.fence_status == FenceStatus::Complete
        || state.phase == LogPhase::Reclaimed
        || state.replication.is_some()
    {
        return Ok(None);
    }
    if let Some(set) = &state.peer_set {
        return Ok(Some(UnfencedSet::Known(set.clone())));
    }
    // Neither a rebuilt state nor a late duplicate of the first version names the set.
    match read_record(store, &keys::get_peer_set_key(log)).await {
        Ok(Some(record)) => Ok(Some(UnfencedSet::Known(record.value))),
        Ok(None) => Ok(state.is_rebuilt.then_some(UnfencedSet::Unknown)),
        Err(error) if error.is_damage() => Ok(Some(UnfencedSet::Unknown)),
        Err(error) => Err(error),
    }
}

/// Records that this process owns `log`. Must return before the owner acquires a volume.
pub async fn store_owner_process(
    runtime: &Runtime,
    store: &Store,
    log: LogId,
) -> Result<(), ObjectError> {
    let key = keys::get_owner_process_key(log);
    let record = OwnerProcess { process: runtime.describe_process() };
    Ok(store.create_immutable(&key, record.encode(&key)).await?)
}

/// Returns the description of the process that owns `log`, or `None` if its record is damaged.
pub async fn read_owner_process(store: &Store, log: LogId) -> Result<Option<String>, ObjectError> {
    match read_record::<OwnerProcess>(store, &keys::get_owner_process_key(log)).await {
        Err(error) if error.is_damage() => Ok(None),
        result => Ok(result?.map(|record| record.value.process)),
    }
}

/// Stores `status` in the closed state of `log`, unless that has a later one.
pub async fn raise_fence_status(
    runtime: &Runtime,
    store: &Store,
    log: LogId,
    status: FenceStatus,
) -> Result<(), ObjectError> {
    let mut state = read_log_state(store, log).await?;
    while matches!(state.phase, LogPhase::Closed { .. }) && state.fence_status < status {
        let next = LogState { fence_status: status, ..state.value.clone() };
        let (SwapOutcome::Applied(current) | SwapOutcome::Superseded(current)) =
            swap_state(runtime, store, log, &state, next).await?;
        state = current;
    }
    Ok(())
}
