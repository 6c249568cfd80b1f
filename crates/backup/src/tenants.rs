//! The tenants of a backup. It stores their quotas; their ledgers follow from the restored volumes.

use std::collections::{BTreeMap, BTreeSet};

use futures::{StreamExt, TryStreamExt, stream};
use snapdisk_api::{CatalogError, RequestId};
use snapdisk_catalog::tenants::{QuotaChange, create_tenant};
use snapdisk_format::VolumeId;
use snapdisk_format::tenant::{TENANTS_PREFIX, TenantRecord, get_tenant_key};
use snapdisk_records::{ObjectError, read_record};

use crate::Context;
use crate::format::IndexEntry;
use crate::list::Selection;

const MAX_CONCURRENT_TENANTS: usize = 64;

type Quotas = BTreeMap<String, (Option<u64>, Option<u64>)>;

/// Returns the quotas of the tenants of `entries` or, with `has_all_tenants`, of all tenants, and the
/// names of the encrypted ones. A damaged record is left out, so that it prevents no backup.
pub(crate) async fn read_tenants(
    context: &Context,
    entries: &BTreeMap<VolumeId, IndexEntry>,
    has_all_tenants: bool,
) -> Result<(Quotas, BTreeSet<String>), ObjectError> {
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
        let record = read_record::<TenantRecord>(&context.store, &get_tenant_key(&name)).await;
        (name, record)
    };
    let mut records = stream::iter(names).map(read_tenant).buffered(MAX_CONCURRENT_TENANTS);
    let mut quotas = BTreeMap::new();
    let keys = entries.values().filter_map(IndexEntry::get_key_name);
    let mut encrypted_tenants = BTreeSet::from_iter(keys.map(|key| key.tenant));
    while let Some((name, record)) = records.next().await {
        match record {
            Ok(Some(record)) if !record.is_deleted => {
                encrypted_tenants.extend(record.key_id.map(|_| name.clone()));
                quotas.insert(name, (record.max_volume_count, record.max_size_bytes));
            }
            Err(error) if !error.is_damage() => return Err(error),
            _ => {}
        }
    }
    Ok((quotas, encrypted_tenants))
}

/// Creates the tenants of the `pending` volumes or, with `has_all_tenants`, all of the backup's
/// other than `purged_tenants`. An existing tenant keeps its quotas.
pub(crate) async fn create_missing_tenants(
    context: &Context,
    selection: &Selection,
    pending: &BTreeSet<VolumeId>,
    purged_tenants: &BTreeSet<String>,
    has_all_tenants: bool,
) -> Result<(), CatalogError> {
    let mut names = BTreeSet::new();
    for id in pending {
        names.extend(selection.entries[id].tenant.clone());
    }
    if has_all_tenants {
        names.extend(
            selection.index.tenants.keys().filter(|it| !purged_tenants.contains(*it)).cloned(),
        );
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
        let is_encrypted = selection.index.encrypted_tenants.contains(&name);
        let keyring = is_encrypted.then(|| context.object_cache.get_keyring());
        let request_id = RequestId(runtime.random_u64());
        match create_tenant(runtime, store, request_id, &name, quota, keyring).await {
            Ok(_) | Err(CatalogError::AlreadyExists(_)) => Ok(()),
            Err(error) => Err(error),
        }
    };
    stream::iter(names).map(create_if_missing).buffered(MAX_CONCURRENT_TENANTS).try_collect().await
}
