//! Refuses a server whose name a running member has.

use std::time::Duration;

use futures::future::{join_all, try_join_all};
use snapdisk_format::LogId;
use snapdisk_format::log::LogPhase;
use snapdisk_format::manifest::Incarnation;
use snapdisk_log::RENEWALS_PER_LEASE;
use snapdisk_log::fence::{UnfencedSet, find_unfenced_set};
use snapdisk_log::takeover::{read_log_state, revoke_log};
use snapdisk_records::ObjectError;
use snapdisk_runtime::Runtime;
use snapdisk_store::Store;

use crate::NodeConfig;
use crate::error::JoinError;
use crate::membership::replicated_logs::read_replicated_state;
use crate::membership::{MEMBER_PREFIX, parse_member_key};

/// The longest that the store's failure for an earlier process's log delays a start, in each step.
const EARLIER_LOG_TIMEOUT: Duration = Duration::from_secs(10);

/// A member with `name` may be an earlier process of this server, so only its lease renewals show
/// that it still runs. Even `address` can have moved away from it. Returns those at `address` that
/// are known not to renew.
pub(crate) async fn require_unused_name(
    runtime: &Runtime,
    store: &Store,
    config: &NodeConfig,
) -> Result<Vec<Incarnation>, JoinError> {
    let NodeConfig { name, nbd_address: address, engine, .. } = config;
    let objects = store.list_all(MEMBER_PREFIX, None).await.map_err(ObjectError::from)?;
    let members = objects.iter().filter_map(|object| parse_member_key(&object.key));
    let checks = members.filter(|member| member.name == *name).map(|member| async move {
        let observe = is_lease_renewed(runtime, store, member.log);
        let is_earlier = member.address == *address;
        let is_renewed = if is_earlier {
            let timeout = engine.lease_duration + EARLIER_LOG_TIMEOUT;
            let Ok(Ok(is_renewed)) = runtime.timeout(timeout, observe).await else {
                return Ok(None);
            };
            is_renewed
        } else {
            observe.await?
        };
        match is_renewed {
            true => Err(JoinError::DuplicateName { name: member.name, address: member.address }),
            false => Ok(is_earlier.then_some(member)),
        }
    });
    Ok(try_join_all(checks).await?.into_iter().flatten().collect())
}

/// Keeps an earlier process that was only paused from renewing its lease. Returns the logs of
/// those that can acknowledge no more writes. Peers or replicas let one acknowledge without the store.
pub(crate) async fn revoke_earlier_logs(
    runtime: &Runtime,
    store: &Store,
    members: &[Incarnation],
) -> Vec<LogId> {
    let revoke_lease = async |member: &Incarnation| {
        let revoked_state = revoke_log(runtime, store, member.log).await.ok()?;
        match find_unfenced_set(store, member.log, &revoked_state).await.ok()? {
            None => {}
            Some(UnfencedSet::Known(set))
                if set.peers.is_empty() || runtime.has_process_exited(&set.owner.process, true) => {
            }
            Some(_) => return None,
        }
        let state = read_replicated_state(store, member).await.ok()?;
        // A replica set is stored before its use, but `volumes` lags behind an acquisition.
        let has_ended = state.is_none_or(|it| {
            it.phase != LogPhase::Open
                || (it.volumes.is_empty() && it.get_replica_members().is_empty())
        });
        has_ended.then_some(member.log)
    };
    let revocations: Vec<_> =
        members.iter().map(|it| runtime.timeout(EARLIER_LOG_TIMEOUT, revoke_lease(it))).collect();
    join_all(revocations).await.into_iter().flatten().flatten().collect()
}

/// Observes `log` for at most its lease duration.
pub(crate) async fn is_lease_renewed(
    runtime: &Runtime,
    store: &Store,
    log: LogId,
) -> Result<bool, ObjectError> {
    let mut first_version = None;
    for remaining_count in (0..=RENEWALS_PER_LEASE).rev() {
        let state = match read_log_state(store, log).await {
            Ok(state) if state.phase == LogPhase::Open => state,
            Err(error) if !error.is_damage() => return Err(error),
            _ => break,
        };
        // One renewal may have been in flight when its process crashed.
        if state.version > *first_version.get_or_insert(state.version) + 1 {
            return Ok(true);
        }
        if remaining_count > 0 {
            runtime
                .sleep(Duration::from_millis(state.lease_milliseconds) / RENEWALS_PER_LEASE)
                .await;
        }
    }
    Ok(false)
}
