//! Refuses a server whose name a running member has.

use std::time::Duration;

use futures::future::try_join_all;
use snapdisk_format::LogId;
use snapdisk_format::log::LogPhase;
use snapdisk_log::RENEWALS_PER_LEASE;
use snapdisk_log::takeover::{read_log_state, revoke_log};
use snapdisk_records::ObjectError;
use snapdisk_runtime::Runtime;
use snapdisk_store::Store;

use crate::error::JoinError;
use crate::membership::{MEMBER_PREFIX, parse_member_key};

/// A member with `name` may be an earlier process of this server, so only its lease renewals show
/// that it still runs. Even `address` can have moved away from it. Returns the logs of those at `address`.
pub(crate) async fn require_unused_name(
    runtime: &Runtime,
    store: &Store,
    name: &str,
    address: &str,
) -> Result<Vec<LogId>, JoinError> {
    let objects = store.list_all(MEMBER_PREFIX, None).await.map_err(ObjectError::from)?;
    let members = objects.iter().filter_map(|object| parse_member_key(&object.key));
    let members: Vec<_> = members.filter(|member| member.name == name).collect();
    let earlier_logs = members.iter().filter(|it| it.address == address).map(|it| it.log).collect();
    let checks = members.into_iter().map(|member| async move {
        match is_lease_renewed(runtime, store, member.log).await? {
            true => Err(JoinError::DuplicateName { name: member.name, address: member.address }),
            false => Ok(()),
        }
    });
    try_join_all(checks).await?;
    Ok(earlier_logs)
}

/// Keeps an earlier process that was only paused from renewing its lease.
pub(crate) async fn revoke_earlier_logs(
    runtime: &Runtime,
    store: &Store,
    earlier_logs: &[LogId],
) -> Result<(), JoinError> {
    let revocations = earlier_logs.iter().map(|&log| async move {
        match revoke_log(runtime, store, log).await {
            Err(error) if !error.is_damage() => Err(error.into()),
            _ => Ok(()),
        }
    });
    try_join_all(revocations).await.map(drop)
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
