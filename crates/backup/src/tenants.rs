//! The tenants of a backup. It stores their quotas; their ledgers follow from the restored volumes.

use std::collections::{BTreeMap, BTreeSet};
use std::future::ready;

use futures::{StreamExt, TryStreamExt, stream};
use snapdisk_api::{
    ApiError, CatalogError, ErrorCode, Problem, RequestId, list_tenant_revocations,
};
use snapdisk_catalog::find_volume;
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
    /// See [`crate::format::Index::tenant_creation_times`].
    pub creation_times: BTreeMap<String, u64>,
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
        names.extend(list_all_tenants(context).await?);
    }
    let read_tenant = |name: String| async move {
        let key = get_tenant_key(&name);
        let record = read_required_record::<TenantRecord>(&context.store, &key).await;
        (name, record)
    };
    let mut records = stream::iter(names).map(read_tenant).buffered(MAX_CONCURRENT_TENANTS);
    let (mut quotas, mut creation_times) = (BTreeMap::new(), BTreeMap::new());
    while let Some((name, record)) = records.next().await {
        match record {
            Ok(record) if record.is_deleted => {
                // A deletion by the previous release has no marker, and its record has no time.
                let now = context.runtime.get_unix_time().as_millis() as u64;
                deletions.entry(name).or_insert(now);
            }
            Ok(record) => {
                deletions.remove(&name);
                creation_times.insert(name.clone(), record.created_at_unix_seconds);
                quotas.insert(name, (record.max_volume_count, record.max_size_bytes));
            }
            Err(error) if error.is_damage() => {
                problems.push(describe_problem(format!("quotas of tenant {name}"), error.into()));
            }
            Err(error) => return Err(error),
        }
    }
    Ok(Tenants { quotas, deletions, creation_times })
}

async fn list_all_tenants(context: &Context) -> Result<BTreeSet<String>, ObjectError> {
    let listing = context.store.list_all(TENANTS_PREFIX, None).await?;
    let names = listing.iter().filter_map(|object| object.key.strip_prefix(TENANTS_PREFIX));
    Ok(names.map(str::to_owned).collect())
}

/// Returns the times of creation of the tenants of `volume_names` or, for no names, of all tenants.
/// It omits a tenant that it cannot read.
pub(crate) async fn read_creation_times(
    context: &Context,
    volume_names: &[String],
) -> Result<BTreeMap<String, u64>, ObjectError> {
    let store = &context.store;
    let find_tenant =
        |name: String| async move { find_volume(store, &name).await.ok()?.value.tenant };
    let names = if volume_names.is_empty() {
        list_all_tenants(context).await?
    } else {
        let reads = stream::iter(volume_names.to_vec()).map(find_tenant);
        reads.buffered(MAX_CONCURRENT_TENANTS).filter_map(ready).collect().await
    };
    let read_time = |name: String| async move {
        let record = read_record::<TenantRecord>(store, &get_tenant_key(&name)).await.ok()??;
        (!record.is_deleted).then_some((name, record.created_at_unix_seconds))
    };
    let reads = stream::iter(names).map(read_time).buffered(MAX_CONCURRENT_TENANTS);
    Ok(reads.filter_map(ready).collect().await)
}

/// What a restore has to do about the tenants of a backup.
#[derive(Default)]
pub(crate) struct TenantPlan {
    pub missing_names: BTreeSet<String>,
    /// The missing tenants whose name may have been another customer's since the backup.
    pub reused_names: BTreeSet<String>,
    /// The time of creation, in Unix seconds, of the tenant that may get the volumes of each name.
    pub creation_times: BTreeMap<String, u64>,
}

/// Fails if an existing tenant among `volume_tenants` may be another customer than the backup's,
/// unless it is in `merged_names`. `revoked_names` are those of the cluster and of the backups.
pub(crate) async fn plan_tenants(
    context: &Context,
    selection: &Selection,
    volume_tenants: &BTreeSet<String>,
    merged_names: &[String],
    revoked_names: &BTreeSet<String>,
    is_other_cluster: bool,
    has_all_tenants: bool,
) -> Result<TenantPlan, ApiError> {
    let mut names = volume_tenants.clone();
    if has_all_tenants {
        names.extend(selection.index.tenants.keys().cloned());
    }
    let mut plan = TenantPlan::default();
    if names.is_empty() {
        return Ok(plan);
    }
    let markers = list_deletion_markers(&context.store, None).await?;
    let later_names = revoked_names - &selection.index.settings.revoked_credentials;
    let read_tenant = |name: String| async move {
        let record = read_record::<TenantRecord>(&context.store, &get_tenant_key(&name)).await?;
        Ok::<_, ObjectError>((name, record))
    };
    let mut records = stream::iter(names).map(read_tenant).buffered(MAX_CONCURRENT_TENANTS);
    while let Some((name, record)) = records.try_next().await? {
        match record {
            Some(record) if !record.is_deleted => {
                let created_at = record.created_at_unix_seconds;
                if volume_tenants.contains(&name)
                    && !merged_names.contains(&name)
                    && !is_same_tenant(
                        context,
                        selection,
                        &name,
                        created_at,
                        revoked_names,
                        is_other_cluster,
                    )
                {
                    let message = format!(
                        "tenant {name} is not the backup's tenant of that name, and its credentials \
                         would cover the restored volumes; if both are the same customer, restore \
                         with `--merge-tenant {name}`"
                    );
                    return Err(ApiError::new(ErrorCode::FailedPrecondition, message));
                }
                plan.creation_times.insert(name, created_at);
            }
            _ => {
                if record.is_some()
                    || markers.contains_key(&name)
                    || !list_tenant_revocations(&later_names, &name).is_empty()
                {
                    plan.reused_names.insert(name.clone());
                }
                plan.creation_times.insert(name.clone(), get_creation_time(selection, &name));
                plan.missing_names.insert(name);
            }
        }
    }
    Ok(plan)
}

/// Returns the time that identifies the backup's tenant `name`, and that a restore gives it.
fn get_creation_time(selection: &Selection, name: &str) -> u64 {
    let time = selection.index.tenant_creation_times.get(name);
    time.copied().unwrap_or(selection.backup.started_at_unix_seconds)
}

/// Returns whether the local tenant `name`, created at `local_time`, counts as the backup's.
fn is_same_tenant(
    context: &Context,
    selection: &Selection,
    name: &str,
    local_time: u64,
    revoked_names: &BTreeSet<String>,
    is_other_cluster: bool,
) -> bool {
    let backup_time = get_creation_time(selection, name);
    let now = context.runtime.get_unix_time().as_secs().max(local_time).max(backup_time);
    let mut revocation_times = list_tenant_revocations(revoked_names, name).into_iter();
    if local_time == backup_time {
        true
    } else if is_other_cluster {
        // An operator may create the tenant before a restore, so only a reuse tells them apart.
        // A name keeps only its latest revocation, which may hide one between both times.
        let interval = local_time.min(backup_time) + 1..=now;
        !revocation_times.any(|time| interval.contains(&(time / 1000)))
    } else {
        // A tenant that is older than its revocation stems from another restore.
        !selection.index.tenant_creation_times.contains_key(name)
            && local_time < backup_time
            && !revocation_times.any(|time| time / 1000 > local_time)
    }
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

/// Creates the tenants `names` as the backup has them. An existing tenant keeps its quotas.
pub(crate) async fn create_tenants(
    context: &Context,
    selection: &Selection,
    names: BTreeSet<String>,
) -> Result<(), CatalogError> {
    let create_if_missing = |name: String| async move {
        let Context { runtime, store, .. } = context;
        let (max_volume_count, max_size_bytes) =
            selection.index.tenants.get(&name).copied().unwrap_or_default();
        let quota = QuotaChange { max_volume_count, max_size_bytes };
        let created_at = get_creation_time(selection, &name);
        // The restore has already revoked the credentials of `TenantPlan::reused_names`.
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
