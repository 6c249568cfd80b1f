//! The replicated logs that cannot be closed until a server returns or is declared lost.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use futures::{StreamExt, TryStreamExt, future, stream};
use snapdisk_api::{ApiError, ErrorCode, LostServerReport, RequestId, WaitingLog};
use snapdisk_format::LogId;
use snapdisk_format::log::LogState;
use snapdisk_format::manifest::Incarnation;
use snapdisk_format::replication::ReplicaMember;
use snapdisk_log::rebuild::{declare_owner_lost, has_unknown_set};
use snapdisk_log::takeover::{CopyCondition, ReplicaSealer, declare_server_lost};
use snapdisk_records::{ObjectError, Versioned, bind_request_targets};
use snapdisk_store::Store;

use crate::membership::is_named;
use crate::membership::replicated_logs::read_replicated_state;
use crate::node::Node;
use crate::peer_sets::Fencer;
use crate::peers::Peers;
use crate::probes::GetStatus;

const MAX_CONCURRENT_READS: usize = 64;
/// A running server gets this long to show that it lacks a replica.
const SEAL_TIMEOUT: Duration = Duration::from_secs(3);

pub(crate) async fn list_waiting_logs(
    store: &Store,
    members: Vec<Incarnation>,
) -> Result<Vec<WaitingLog>, ObjectError> {
    let mut logs = Vec::new();
    for (member, state) in read_states(store, members).await? {
        let mut awaited_servers = Vec::new();
        if let Some(replication) = &state.replication {
            awaited_servers.clone_from(&replication.awaited_servers);
            awaited_servers.retain(|name| !replication.lost_servers.contains(name));
        } else if has_unknown_set(store, member.log.get_replicated_log(), &state).await? {
            awaited_servers.push(member.name.clone());
        }
        if !awaited_servers.is_empty() {
            let volume_count = state.volumes.len() as u64;
            logs.push(WaitingLog {
                owner: member.name,
                volume_count,
                awaited_servers,
                is_awaiting_fence: false,
            });
        }
    }
    Ok(logs)
}

/// The declaration applies only to the logs that wait at its first attempt, so the name can be used
/// again. `server` is `NAME` or `NAME@ADDRESS`.
pub(crate) async fn declare_lost_server(
    node: &Node,
    peers: &Peers,
    fencer: &Arc<Fencer>,
    members: Vec<Incarnation>,
    request_id: Option<RequestId>,
    server: &str,
) -> Result<LostServerReport, ApiError> {
    let Node { runtime, store, .. } = node;
    let states = read_states(store, members.clone()).await?;
    let mut replicas: Vec<_> = states
        .iter()
        .flat_map(|(owner, state)| list_awaited_replicas(owner, state, server))
        .collect();
    let check_replicas = async {
        require_single_server(server, &replicas)?;
        let checks =
            replicas.iter().map(|replica| require_no_copy(node, peers, &members, replica.member));
        future::try_join_all(checks).await
    };
    let result = check_replicas.await;
    let mut owned_logs = Vec::new();
    for (owner, state) in states.iter().filter(|(owner, _)| is_named(owner, server)) {
        let log = owner.log.get_replicated_log();
        let is_declared = (state.replication.as_ref())
            .is_some_and(|it| it.set.members.is_empty() && !it.lost_servers.is_empty());
        if is_declared || has_unknown_set(store, log, state).await? {
            owned_logs.push((log, state));
        }
    }
    let unfenced_logs = fencer.list_awaited_logs(members.clone(), Some(server)).await?;
    let logs = replicas.iter().map(|it| it.log).chain(owned_logs.iter().map(|&(log, _)| log));
    let logs = logs.chain(unfenced_logs.iter().map(|&(log, _)| log));
    let logs = logs.filter(|_| result.is_ok()).collect();
    let targets = bind_request_targets(store, request_id, logs).await?;
    result?;
    replicas.retain(|replica| targets.contains(&replica.log));
    let mut log_count = 0;
    for AwaitedReplica { log, state, label, .. } in replicas {
        // A loss of records ends attachments, which would need a second declaration.
        fencer.declare_member_lost(log.get_incarnation_log(), server).await?;
        if declare_server_lost(runtime, store, log, state.clone(), &label).await? {
            tracing::warn!(%log, server, "an operator has declared a replica disk lost");
            log_count += 1;
        }
    }
    for (log, state) in owned_logs.into_iter().filter(|(log, _)| targets.contains(log)) {
        declare_owner_lost(runtime, store, log, state.clone(), server).await?;
        tracing::warn!(%log, server, "an operator has declared the owner of a log lost");
        log_count += 1;
    }
    for (log, _) in unfenced_logs.into_iter().filter(|(log, _)| targets.contains(log)) {
        fencer.declare_member_lost(log, server).await?;
        log_count += 1;
    }
    if log_count == 0 {
        let message = format!(
            "no volume waits for server {server:?}; `snapdisk status` lists the awaited servers"
        );
        return Err(ApiError::new(ErrorCode::FailedPrecondition, message));
    }
    Ok(LostServerReport { log_count })
}

struct AwaitedReplica<'a> {
    log: LogId,
    state: &'a Versioned<LogState>,
    member: &'a ReplicaMember,
    label: String,
}

/// Includes those that are already declared lost, so that a repeated call succeeds.
fn list_awaited_replicas<'a>(
    owner: &Incarnation,
    state: &'a Versioned<LogState>,
    server: &str,
) -> Vec<AwaitedReplica<'a>> {
    let Some(replication) = &state.replication else { return Vec::new() };
    let replicas = replication.set.members.iter().filter_map(|member| {
        let label = replication.set.get_label(member);
        let is_awaited =
            replication.awaited_servers.contains(&label) || replication.is_lost(member);
        let log = owner.log.get_replicated_log();
        (is_named(&member.server, server) && is_awaited).then_some(AwaitedReplica {
            log,
            state,
            member,
            label,
        })
    });
    replicas.collect()
}

fn require_single_server(server: &str, replicas: &[AwaitedReplica]) -> Result<(), ApiError> {
    let undeclared = replicas.iter().filter(|replica| {
        replica.state.replication.as_ref().is_some_and(|it| !it.is_lost(replica.member))
    });
    let names = BTreeSet::from_iter(undeclared.map(|replica| replica.member.get_qualified_name()));
    if names.len() <= 1 {
        return Ok(());
    }
    let message = format!(
        "volumes wait for several servers named {server}; name the lost one as one of: {}",
        Vec::from_iter(names).join(", ")
    );
    Err(ApiError::new(ErrorCode::FailedPrecondition, message))
}

/// Fails if a running server has the name of `replica`, unless it shows that it has no intact copy.
async fn require_no_copy(
    node: &Node,
    peers: &Peers,
    members: &[Incarnation],
    replica: &ReplicaMember,
) -> Result<(), ApiError> {
    let servers = members.iter().filter(|member| member.name == replica.server.name);
    let checks = servers.map(|server| async move {
        let status = peers.query_peer(server, GetStatus).await;
        let replication = status.and_then(|status| status.summary.replication);
        if replication.is_none_or(|replication| replication.disk_capacity_bytes == 0) {
            return Ok(());
        }
        let member = ReplicaMember { server: server.clone(), ..replica.clone() };
        let cause = match node.runtime.timeout(SEAL_TIMEOUT, node.seal_replica(&member)).await {
            Ok(Ok(Some(copy))) if copy.condition != CopyCondition::Damaged => {
                "has an intact replica".to_owned()
            }
            Ok(Ok(_)) => return Ok(()),
            Ok(Err(failure)) => format!("may have an intact replica ({failure})"),
            Err(_) => "is still reading its replica".to_owned(),
        };
        let Incarnation { name, address, .. } = server;
        let message = format!(
            "server {name} is running at {address}, and {cause}; wait for the takeover, or stop \
             that server first if its disk is lost"
        );
        Err(ApiError::new(ErrorCode::FailedPrecondition, message))
    });
    future::try_join_all(checks).await.map(drop)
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
