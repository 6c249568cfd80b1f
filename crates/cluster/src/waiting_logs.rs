//! The replicated logs that cannot be closed until a server returns or is declared lost.

use futures::{StreamExt, TryStreamExt, future, stream};
use snapdisk_api::{ApiError, ErrorCode, LostServerReport, WaitingLog};
use snapdisk_format::log::LogState;
use snapdisk_format::manifest::Incarnation;
use snapdisk_log::takeover::declare_server_lost;
use snapdisk_records::{ObjectError, Versioned};
use snapdisk_store::Store;

use crate::node::Node;
use crate::replicated_logs::read_replicated_state;

const MAX_CONCURRENT_READS: usize = 64;

pub(crate) async fn list_waiting_logs(
    store: &Store,
    members: Vec<Incarnation>,
) -> Result<Vec<WaitingLog>, ObjectError> {
    let describe_log = |(member, state): (Incarnation, Versioned<LogState>)| {
        let replication = state.replication.as_ref()?;
        let mut awaited_servers = replication.awaited_servers.clone();
        awaited_servers.retain(|name| !replication.lost_servers.contains(name));
        (!awaited_servers.is_empty()).then(|| WaitingLog {
            owner: member.name,
            volume_count: state.volumes.len() as u64,
            awaited_servers,
        })
    };
    Ok(read_states(store, members).await?.into_iter().filter_map(describe_log).collect())
}

/// The declaration applies only to the logs that wait now, so the name can be used again.
pub(crate) async fn declare_lost_server(
    node: &Node,
    members: Vec<Incarnation>,
    name: &str,
) -> Result<LostServerReport, ApiError> {
    let Node { runtime, store, .. } = node;
    let mut log_count = 0;
    for (member, state) in read_states(store, members).await? {
        let log = member.log.get_replicated_log();
        if declare_server_lost(runtime, store, log, state, name).await? {
            tracing::warn!(%log, server = name, "an operator has declared a replica disk lost");
            log_count += 1;
        }
    }
    if log_count == 0 {
        let message = format!(
            "no volume waits for server {name:?}; `snapdisk status` lists the awaited servers"
        );
        return Err(ApiError::new(ErrorCode::FailedPrecondition, message));
    }
    Ok(LostServerReport { log_count })
}

/// Omits damaged states, which name no replica.
async fn read_states(
    store: &Store,
    members: Vec<Incarnation>,
) -> Result<Vec<(Incarnation, Versioned<LogState>)>, ObjectError> {
    let read_state = |member| async move {
        match read_replicated_state(store, &member).await {
            Err(error) if error.is_damage() => Ok(None),
            result => Ok(result?.map(|state| (member, state))),
        }
    };
    let states = stream::iter(members).map(read_state).buffered(MAX_CONCURRENT_READS);
    states.try_filter_map(future::ok).try_collect().await
}
