//! Converts a bucket whose format version is too old for a rolling upgrade.
//!
//! The decoders read the objects of every version, so the conversion rewrites no data. It verifies
//! that the old servers have stopped, and activates [`MIN_ACTIVE_FORMAT_VERSION`]. All other code
//! may therefore use the features of that version without a check.

use futures::future::try_join_all;
use snapdisk_format::MIN_ACTIVE_FORMAT_VERSION;
use snapdisk_format::manifest::Incarnation;
use snapdisk_log::takeover::revoke_log;
use snapdisk_records::ObjectError;
use snapdisk_runtime::Runtime;
use snapdisk_store::{Store, raise_layout_version};

use crate::config::ClusterConfig;
use crate::error::JoinError;
use crate::membership::member_names::is_lease_renewed;
use crate::membership::{MEMBER_PREFIX, Member};
use crate::settings::record::ClusterRecordCache;

/// Does nothing if [`MIN_ACTIVE_FORMAT_VERSION`] is active. Each step is idempotent, so servers may
/// run the conversion concurrently, or repeat it after a crash.
pub(crate) async fn convert_old_format(
    runtime: &Runtime,
    store: &Store,
    cluster_record: &ClusterRecordCache,
    config: &ClusterConfig,
) -> Result<(), JoinError> {
    let format_version = cluster_record.get_latest().format_version;
    if format_version >= MIN_ACTIVE_FORMAT_VERSION {
        return Ok(());
    }
    require_stopped_old_servers(runtime, store, format_version).await?;
    raise_layout_version(store, MIN_ACTIVE_FORMAT_VERSION).await?;
    // An old server that read the layout just before its change becomes a member in this interval.
    runtime.sleep(config.member_refresh_interval).await;
    let old_members = require_stopped_old_servers(runtime, store, format_version).await?;
    let activation = cluster_record.update(|record| {
        record.activate_format_version(MIN_ACTIVE_FORMAT_VERSION);
    });
    activation.await?;
    // An old server that was only paused must not renew its lease and continue to own volumes.
    for member in old_members {
        match revoke_log(runtime, store, member.log).await {
            Err(error) if !error.is_damage() => return Err(error.into()),
            _ => {}
        }
    }
    tracing::info!(format_version, "converted the bucket from an old format version");
    Ok(())
}

/// Returns the members that do not support [`MIN_ACTIVE_FORMAT_VERSION`], or fails if one of them
/// renews its lease.
async fn require_stopped_old_servers(
    runtime: &Runtime,
    store: &Store,
    format_version: u16,
) -> Result<Vec<Incarnation>, JoinError> {
    let objects = store.list_all(MEMBER_PREFIX, None).await.map_err(ObjectError::from)?;
    let members = objects.iter().filter_map(|it| Member::parse_entry(&it.key, it.size_bytes));
    let old_members = members.filter(|member| !member.supports_format(MIN_ACTIVE_FORMAT_VERSION));
    let checks = old_members.map(|Member { incarnation, .. }| async move {
        if is_lease_renewed(runtime, store, incarnation.log).await? {
            let Incarnation { name, address, .. } = incarnation;
            return Err(JoinError::UnsupportedServerRunning { name, address, format_version });
        }
        Ok(incarnation)
    });
    try_join_all(checks).await
}
