//! The life cycle of a tenant.

use std::collections::BTreeSet;

use futures::{StreamExt, TryStreamExt, stream};
use snapdisk_format::cluster::MAX_REQUEST_ID_COUNT;
use snapdisk_format::manifest::VolumeState;
use snapdisk_format::tenant::{
    Charge, TENANT_INDEX_PREFIX, TenantRecord, get_tenant_index_prefix, get_tenant_key,
    parse_filter_index_key,
};
use snapdisk_model::{CatalogError, MutationError, RequestId, validate_name};
use snapdisk_records::{
    ObjectError, SwapOutcome, VersionedRecord, find_record_damage, list_complete_index, swap_record,
};
use snapdisk_runtime::Runtime;
use snapdisk_store::Store;

use super::transaction::{
    MAX_CONCURRENT_READS, Transaction, create_missing_tenant_error, read_tenant_record,
    replace_tenant_record, select_settled_charge,
};
use crate::{maintain_filter_indexes, read_indexed_manifest};

/// A tenant's own requests can supersede each attempt of a long change, such as a recount.
const MAX_ATTEMPT_COUNT: usize = 20;

/// `None` keeps a quota, and zero removes it.
#[derive(Clone, Copy, Debug, Default)]
pub struct QuotaChange {
    pub max_volume_count: Option<u64>,
    pub max_size_bytes: Option<u64>,
}

impl QuotaChange {
    fn apply(self, record: &mut TenantRecord) {
        let convert = |limit| Some(limit).filter(|&limit| limit > 0);
        record.max_volume_count = self.max_volume_count.map_or(record.max_volume_count, convert);
        record.max_size_bytes = self.max_size_bytes.map_or(record.max_size_bytes, convert);
    }
}

/// A tenant's record, as it would be after the settlement of its finished reservations.
pub struct TenantState {
    pub record: TenantRecord,
    /// The ready volumes that are not temporary.
    pub used: Charge,
}

/// Writes nothing.
pub async fn read_tenant_state(
    runtime: &Runtime,
    store: &Store,
    name: &str,
) -> Result<TenantState, CatalogError> {
    let record = read_tenant_record(store, name).await?;
    if record.is_deleted {
        return Err(create_missing_tenant_error(name));
    }
    Ok(compute_state(runtime, store, &record).await)
}

async fn compute_state(runtime: &Runtime, store: &Store, record: &TenantRecord) -> TenantState {
    let transaction = Transaction::begin(runtime, store, record, &[]).await;
    TenantState { used: transaction.sum_actual_charge(false).0, record: transaction.record }
}

/// Also replaces a lost or corrupt record, with a count of the tenant's existing volumes.
/// If `name` is that of a deleted tenant, `prepare_reuse` succeeds first.
pub async fn create_tenant<F: Future<Output = Result<(), CatalogError>>>(
    runtime: &Runtime,
    store: &Store,
    request_id: RequestId,
    name: &str,
    quota: QuotaChange,
    created_at_unix_seconds: u64,
    prepare_reuse: impl Fn() -> F,
) -> Result<TenantState, CatalogError> {
    validate_name("tenant", name)?;
    let mut created = TenantRecord { created_at_unix_seconds, ..TenantRecord::default() };
    quota.apply(&mut created);
    if let Some(damage) = find_record_damage::<TenantRecord>(store, &get_tenant_key(name)).await? {
        let mut record = TenantRecord { request_ids: vec![request_id.0], ..created.clone() };
        // A new tenant has neither a record nor an entry, and must not pay for a scan of all volumes.
        if damage.get_etag().is_some() || has_index_entry(store, name).await? {
            Box::pin(repair_tenant_index(store, name)).await?;
        }
        count_volumes(store, name, &mut record).await?;
        record.advance_version(runtime);
        match damage.get_etag() {
            Some(_) => damage.replace_record(store, record).await?,
            None => swap_record(store, &get_tenant_key(name), None, record).await?,
        };
    }
    let (created, prepare_reuse) = (&created, &prepare_reuse);
    change_tenant(runtime, store, request_id, name, |record| async move {
        if !record.is_deleted {
            return Err(CatalogError::AlreadyExists(format!("tenant {name} already exists")));
        }
        prepare_reuse().await?;
        let TenantRecord { version, request_ids, .. } = record;
        Ok(TenantRecord { version, request_ids, ..created.clone() })
    })
    .await
}

pub async fn update_tenant(
    runtime: &Runtime,
    store: &Store,
    request_id: RequestId,
    name: &str,
    quota: QuotaChange,
    should_recount: bool,
) -> Result<TenantState, CatalogError> {
    if should_recount && !read_tenant_record(store, name).await?.is_deleted {
        Box::pin(repair_tenant_index(store, name)).await?;
    }
    change_tenant(runtime, store, request_id, name, |mut record| async move {
        if record.is_deleted {
            return Err(create_missing_tenant_error(name));
        }
        quota.apply(&mut record);
        if should_recount {
            count_volumes(store, name, &mut record).await?;
        }
        Ok(record)
    })
    .await
}

/// Fails while the tenant has a volume or a reservation. A later creation finds it deleted.
pub async fn delete_tenant(
    runtime: &Runtime,
    store: &Store,
    request_id: RequestId,
    name: &str,
) -> Result<(), CatalogError> {
    let change = |record: TenantRecord| async move {
        if record.is_deleted {
            return Err(create_missing_tenant_error(name));
        }
        let transaction = Transaction::begin(runtime, store, &record, &[]).await;
        let charges = [false, true].map(|it| transaction.sum_reserved_charge(it).volume_count);
        match charges.iter().sum::<u64>() {
            0 => Ok(TenantRecord { is_deleted: true, ..transaction.record }),
            count => Err(CatalogError::FailedPrecondition(format!(
                "tenant {name} has {count} volume(s), unfinished creations included; delete them first"
            ))),
        }
    };
    change_tenant(runtime, store, request_id, name, change).await.map(drop)
}

/// Applies `change` unless the record shows that `request_id` has had its effect, or was refused.
async fn change_tenant<F: Future<Output = Result<TenantRecord, CatalogError>>>(
    runtime: &Runtime,
    store: &Store,
    RequestId(request_id): RequestId,
    name: &str,
    change: impl Fn(TenantRecord) -> F,
) -> Result<TenantState, CatalogError> {
    let mut current = read_tenant_record(store, name).await?;
    for _ in 0..MAX_ATTEMPT_COUNT {
        if current.request_ids.contains(&request_id) {
            return Ok(compute_state(runtime, store, &current).await);
        }
        if current.request_ids.contains(&!request_id) {
            let message =
                "an earlier attempt of this request was refused; use a new idempotency key";
            return change(current.value)
                .await
                .and(Err(CatalogError::FailedPrecondition(message.into())));
        }
        // The record of a refusal keeps a delayed attempt from taking effect.
        let (mut next, outcome_id) = match change(current.value.clone()).await {
            Err(error) if error.depends_on_state() => (current.value.clone(), !request_id),
            result => (result?, request_id),
        };
        next.request_ids.push(outcome_id);
        next.request_ids.drain(..next.request_ids.len().saturating_sub(MAX_REQUEST_ID_COUNT));
        let (SwapOutcome::Applied(stored) | SwapOutcome::Superseded(stored)) =
            replace_tenant_record(runtime, store, name, &current, next).await?;
        current = stored;
    }
    let message =
        format!("the requests of tenant {name} have superseded {MAX_ATTEMPT_COUNT} attempts");
    Err(CatalogError::Unavailable(message))
}

async fn has_index_entry(store: &Store, name: &str) -> Result<bool, ObjectError> {
    Ok(!store.list_page(&get_tenant_index_prefix(name), None).await?.objects.is_empty())
}

/// Replaces the lost entries of the tenant `name`, from the manifests of the volumes that no tenant's
/// index has. A count that omitted a volume would permit the tenant's deletion.
async fn repair_tenant_index(store: &Store, name: &str) -> Result<(), ObjectError> {
    let mut entries = list_complete_index(store).await?;
    let listing = store.list_all(TENANT_INDEX_PREFIX, None).await?;
    let indexed_entries: BTreeSet<_> =
        listing.iter().filter_map(|object| parse_filter_index_key(&object.key)).collect();
    entries.retain(|entry| !indexed_entries.contains(entry));
    let repairs = stream::iter(entries).map(|entry| async move {
        match read_indexed_manifest(store, &entry).await {
            Ok(Some(it))
                if it.state == VolumeState::Ready && it.tenant.as_deref() == Some(name) =>
            {
                maintain_filter_indexes(store, &it, &[]).await.map(drop)
            }
            // Only the manifest names the tenant, and an unrelated volume must not block the count.
            Err(error) if error.is_damage() => Ok(()),
            result => result.map(drop),
        }
    });
    repairs.buffer_unordered(MAX_CONCURRENT_READS).try_collect().await
}

/// Sets the settled charges of `record` from the manifests, and deletes the entries of dead volumes.
async fn count_volumes(
    store: &Store,
    name: &str,
    record: &mut TenantRecord,
) -> Result<(), ObjectError> {
    let listing = store.list_all(&get_tenant_index_prefix(name), None).await?;
    let keys: Vec<_> = listing.iter().map(|object| object.key.clone()).collect();
    let reads = stream::iter(keys).map(|key| async move {
        let Some(entry) = parse_filter_index_key(&key) else { return Ok(None) };
        match read_indexed_manifest(store, &entry).await? {
            Some(it) if it.state == VolumeState::Ready => {
                Ok(Some((it.id, it.is_temporary, it.size_bytes)))
            }
            Some(it) if it.state == VolumeState::Creating => Ok(None),
            _ => store.delete(&[key]).await.map(|()| None).map_err(ObjectError::from),
        }
    });
    let volumes: Vec<_> = reads.buffer_unordered(MAX_CONCURRENT_READS).try_collect().await?;
    (record.volumes, record.temporary_volumes) = Default::default();
    for (id, is_temporary, size_bytes) in volumes.into_iter().flatten() {
        if !record.reservations.contains_key(&id) {
            select_settled_charge(record, is_temporary).add_volume(size_bytes);
        }
    }
    Ok(())
}
