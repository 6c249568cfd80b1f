//! The stored part of the fence, which stops a closed log's peer set from confirming replies.
//!
//! See `models/peer-confirmations.pml`.

use futures::future::BoxFuture;
use snapdisk_format::log::peer_set::{FenceStatus, PeerSet};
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

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum FenceError {
    #[error(
        "the volume's previous owner may still be serving it, and none of these servers answers: \
         {}; start one of them, or stop one for good and run `snapdisk declare-lost` with its name",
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
    /// The log state and the set's record are both damaged.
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
