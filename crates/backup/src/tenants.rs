//! The tenants of a backup. It stores their quotas; their ledgers follow from the restored volumes.

use std::collections::{BTreeMap, BTreeSet};

use futures::{StreamExt, TryStreamExt, stream};
use snapdisk_api::{CatalogError, Problem, RequestId};
use snapdisk_catalog::tenants::{QuotaChange, create_tenant};
use snapdisk_format::VolumeId;
use snapdisk_format::tenant::{TENANTS_PREFIX, TenantRecord, get_tenant_key};
use snapdisk_records::{ObjectError, read_record, read_required_record};

use crate::Context;
use crate::dispatch::describe_problem;
use crate::format::IndexEntry;
use crate::list::Selection;

const MAX_CONCURRENT_TENANTS: usize = 64;

/// Returns the quotas of the tenants of `entries` or, with `has_all_tenants`, of all tenants. Adds
/// each whose record is lost or corrupt to `problems`, since a restore would give it no quota.
pub(crate) async fn read_quotas(
    context: &Context,
    entries: &BTreeMap<VolumeId, IndexEntry>,
    has_all_tenants: bool,
    problems: &mut Vec<Problem>,
) -> Result<BTreeMap<String, (Option<u64>, Option<u64>)>, ObjectError> {
    let mut names = BTreeSet::new();
    for entry in entries.values() {
        names.extend(entry.tenant.clone());
    }
    if has_all_tenants {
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
            Ok(record) if record.is_deleted => {}
            Ok(record) => {
                quotas.insert(name, (record.max_volume_count, record.max_size_bytes));
            }
            Err(error) if error.is_damage() => {
                problems.push(describe_problem(format!("quotas of tenant {name}"), error.into()));
            }
            Err(error) => return Err(error),
        }
    }
    Ok(quotas)
}

/// Creates the tenants of the `pending` volumes or, with `has_all_tenants`, all of the backup's. An
/// existing tenant keeps its quotas.
pub(crate) async fn create_missing_tenants(
    context: &Context,
    selection: &Selection,
    pending: &BTreeSet<VolumeId>,
    has_all_tenants: bool,
) -> Result<(), CatalogError> {
    let mut names = BTreeSet::new();
    for id in pending {
        names.extend(selection.entries[id].tenant.clone());
    }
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
        match create_tenant(runtime, store, RequestId(runtime.random_u64()), &name, quota).await {
            Ok(_) | Err(CatalogError::AlreadyExists(_)) => Ok(()),
            Err(error) => Err(error),
        }
    };
    stream::iter(names).map(create_if_missing).buffered(MAX_CONCURRENT_TENANTS).try_collect().await
}
