//! The steps of a purge that change or read a tenant's record.
//!
//! While the record has a `purge_id`, the tenant gets no new volume and cannot be created again. So
//! whatever a listing found before a read of the same `purge_id` belongs to the purged tenant, and a
//! delayed purge cannot affect a later tenant of the same name.

use std::collections::BTreeSet;

use snapdisk_format::catalog::IndexEntry;
use snapdisk_format::encryption::KeyName;
use snapdisk_format::tenant::{TenantRecord, get_tenant_index_prefix, parse_filter_index_key};
use snapdisk_model::{CatalogError, RequestId};
use snapdisk_records::{ObjectError, list_key_names};
use snapdisk_runtime::Runtime;
use snapdisk_store::Store;

use super::administration::change_tenant;
use super::transaction::read_tenant_record;

/// What a purge must delete and destroy.
#[derive(Default)]
pub struct PurgeTargets {
    /// In any state.
    pub volumes: BTreeSet<IndexEntry>,
    pub keys: BTreeSet<KeyName>,
}

/// Starts a purge, or joins an unfinished one. It also accepts a deleted tenant, whose keys remain.
/// The result has no `purge_id` if an earlier attempt of the request has finished the purge.
pub async fn begin_purge(
    runtime: &Runtime,
    store: &Store,
    request_id: RequestId,
    name: &str,
) -> Result<TenantRecord, CatalogError> {
    let change = |record: TenantRecord| async move {
        Ok(TenantRecord { purge_id: record.purge_id.or(Some(request_id.0)), ..record })
    };
    Ok(change_tenant(runtime, store, request_id, name, change).await?.record)
}

/// `record` is the result of [`begin_purge`]. Returns nothing if that purge has finished.
pub async fn list_purge_targets(
    store: &Store,
    name: &str,
    record: &TenantRecord,
) -> Result<PurgeTargets, CatalogError> {
    let prefix = get_tenant_index_prefix(name);
    let list_index = async { store.list_all(&prefix, None).await.map_err(ObjectError::from) };
    let (index, keys) = futures::try_join!(list_index, list_key_names(store, Some(name)))?;
    let current = read_tenant_record(store, name).await?;
    if record.purge_id.is_none() || current.purge_id != record.purge_id {
        return Ok(PurgeTargets::default());
    }
    let mut volumes: BTreeSet<_> =
        index.iter().filter_map(|object| parse_filter_index_key(&object.key)).collect();
    // A creation that has its reservation may have no index entry yet.
    let reservations = record.reservations.iter();
    volumes.extend(reservations.map(|(&volume, it)| IndexEntry { name: it.name.clone(), volume }));
    Ok(PurgeTargets { volumes, keys })
}

/// Deletes the tenant, unless another request has finished the purge `purge_id`.
pub async fn finish_purge(
    runtime: &Runtime,
    store: &Store,
    name: &str,
    purge_id: u64,
) -> Result<(), CatalogError> {
    let change = |mut record: TenantRecord| async move {
        if record.purge_id == Some(purge_id) {
            (record.is_deleted, record.purge_id) = (true, None);
            record.reservations.clear();
        }
        Ok(record)
    };
    change_tenant(runtime, store, RequestId(runtime.random_u64()), name, change).await.map(drop)
}
