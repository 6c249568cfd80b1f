//! The tenants of a backup. It stores their quotas; their ledgers follow from the restored volumes.

use std::collections::{BTreeMap, BTreeSet};

use futures::{StreamExt, TryStreamExt, stream};
use snapdisk_api::{
    ApiError, CatalogError, ErrorCode, Problem, RequestId, format_tenant_revocation,
    list_tenant_revocations,
};
use snapdisk_catalog::tenants::{
    QuotaChange, create_deletion_marker, create_tenant, list_deletion_markers,
};
use snapdisk_format::VolumeId;
use snapdisk_format::tenant::{TENANTS_PREFIX, TenantRecord, get_tenant_key};
use snapdisk_records::{ObjectError, read_record, read_required_record};

use crate::Context;
use crate::dispatch::describe_problem;
use crate::format::IndexEntry;
use crate::list::Selection;

const MAX_CONCURRENT_TENANTS: usize = 64;

pub(crate) struct Tenants {
    /// See [`crate::format::Index::tenants`].
    pub quotas: BTreeMap<String, (Option<u64>, Option<u64>)>,
    /// See [`crate::format::Index::deleted_tenants`].
    pub deletions: BTreeMap<String, u64>,
}

/// Returns the quotas of the tenants of `entries` or, with `has_all_tenants`, of all tenants. Adds
/// each whose record is lost or corrupt to `problems`, since a restore would give it no quota.
pub(crate) async fn read_tenants(
    context: &Context,
    entries: &BTreeMap<VolumeId, IndexEntry>,
    has_all_tenants: bool,
    problems: &mut Vec<Problem>,
) -> Result<Tenants, ObjectError> {
    let (mut names, mut deletions) = (BTreeSet::new(), BTreeMap::new());
    for entry in entries.values() {
        names.extend(entry.tenant.clone());
    }
    if has_all_tenants {
        deletions = list_deletion_markers(&context.store, None).await?;
        for object in context.store.list_all(TENANTS_PREFIX, None).await?.iter() {
            names.extend(object.key.strip_prefix(TENANTS_PREFIX).map(str::to_owned));
        }
    }
    let read_tenant = |name: String| async move {
        let key = get_tenant_key(&name);
        let record = read_required_record::<TenantRecord>(&context.store, &key).await;
        (name, record)
    };
    let mut records = stream::iter(names).map(read_tenant).buffered(MAX_CONCURRENT_TENANTS);
    let mut quotas = BTreeMap::new();
    while let Some((name, record)) = records.next().await {
        match record {
            Ok(record) if record.is_deleted => {
                // A deletion by the previous release has no marker, and its record has no time.
                let now = context.runtime.get_unix_time().as_millis() as u64;
                deletions.entry(name).or_insert(now);
            }
            Ok(record) => {
                deletions.remove(&name);
                quotas.insert(name, (record.max_volume_count, record.max_size_bytes));
            }
            Err(error) if error.is_damage() => {
                problems.push(describe_problem(format!("quotas of tenant {name}"), error.into()));
            }
            Err(error) => return Err(error),
        }
    }
    Ok(Tenants { quotas, deletions })
}

/// Fails if the tenant of a `pending` volume has been deleted since the backup, as `revoked_names`
/// shows, and another one has taken its name.
pub(crate) async fn check_tenant_identities(
    context: &Context,
    selection: &Selection,
    pending: &BTreeSet<VolumeId>,
    revoked_names: &BTreeSet<String>,
) -> Result<(), ApiError> {
    let backup_start = selection.backup.started_at_unix_seconds;
    let new_names = revoked_names - &selection.index.settings.revoked_credentials;
    for name in list_tenant_names(selection, pending) {
        let revocation = list_tenant_revocations(&new_names, &name).into_iter().max();
        if let Some(time) = revocation.filter(|time| time / 1000 >= backup_start)
            && let Some(record) =
                read_record::<TenantRecord>(&context.store, &get_tenant_key(&name)).await?
            && !record.is_deleted
            && record.created_at_unix_seconds >= backup_start
        {
            let message = format!(
                "tenant {name} has been deleted and created again since the backup, and the new \
                 one's credentials would cover the restored volumes; if both are the same customer, \
                 run `snapdisk settings set --reinstate {}`, and restore again",
                format_tenant_revocation(&name, time)
            );
            return Err(ApiError::new(ErrorCode::FailedPrecondition, message));
        }
    }
    Ok(())
}

pub(crate) fn list_tenant_names(
    selection: &Selection,
    volumes: &BTreeSet<VolumeId>,
) -> BTreeSet<String> {
    volumes.iter().filter_map(|id| selection.entries[id].tenant.clone()).collect()
}

/// Makes a later creation of one of the backup's deleted tenants revoke that tenant's credentials.
pub(crate) async fn mark_deleted_tenants(
    context: &Context,
    selection: &Selection,
) -> Result<(), ObjectError> {
    let mark_if_missing = |(name, unix_milliseconds): (String, u64)| async move {
        match context.store.get(&get_tenant_key(&name)).await? {
            Some(_) => Ok(()),
            None => create_deletion_marker(&context.store, &name, unix_milliseconds).await,
        }
    };
    let marks = stream::iter(selection.index.deleted_tenants.clone()).map(mark_if_missing);
    marks.buffered(MAX_CONCURRENT_TENANTS).try_collect().await
}

/// Creates the tenants of the `pending` volumes or, with `has_all_tenants`, all of the backup's. An
/// existing tenant keeps its quotas.
pub(crate) async fn create_missing_tenants(
    context: &Context,
    selection: &Selection,
    pending: &BTreeSet<VolumeId>,
    has_all_tenants: bool,
) -> Result<(), CatalogError> {
    let mut names = list_tenant_names(selection, pending);
    if has_all_tenants {
        names.extend(selection.index.tenants.keys().cloned());
    }
    let create_if_missing = |name: String| async move {
        let Context { runtime, store, .. } = context;
        let record = read_record::<TenantRecord>(store, &get_tenant_key(&name)).await?;
        if record.is_some_and(|record| !record.is_deleted) {
            return Ok(());
        }
        let (max_volume_count, max_size_bytes) =
            selection.index.tenants.get(&name).copied().unwrap_or_default();
        let quota = QuotaChange { max_volume_count, max_size_bytes };
        // So `check_tenant_identities` tells this tenant from one that has reused the name.
        let created_at = selection.backup.started_at_unix_seconds.saturating_sub(1);
        let (request_id, prepare_reuse) = (RequestId(runtime.random_u64()), || async { Ok(()) });
        match create_tenant(runtime, store, request_id, &name, quota, created_at, prepare_reuse)
            .await
        {
            Ok(_) | Err(CatalogError::AlreadyExists(_)) => Ok(()),
            Err(error) => Err(error),
        }
    };
    stream::iter(names).map(create_if_missing).buffered(MAX_CONCURRENT_TENANTS).try_collect().await
}
