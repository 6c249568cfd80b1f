//! One change of a tenant's ledger: the settlement of its reservations, and the grant of new ones.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use futures::{StreamExt, stream};
use snapdisk_format::VolumeId;
use snapdisk_format::catalog::IndexEntry;
use snapdisk_format::manifest::{Manifest, VolumeState};
use snapdisk_format::tenant::{Charge, Reservation, TenantRecord, get_tenant_key};
use snapdisk_model::{CatalogError, RequestId, validate_name};
use snapdisk_records::{
    ObjectError, RequestArchive, SwapOutcome, Versioned, VersionedRecord, may_be_archived,
    read_manifest, read_record, replace_record,
};
use snapdisk_runtime::Runtime;
use snapdisk_store::Store;

use super::request::{PendingChange, QuotaDecision, QuotaRequest, TargetSize};
use crate::{find_snapshot, is_request_applied, read_indexed_manifest};

pub(super) const MAX_CONCURRENT_READS: usize = 200;
/// A manifest on a failed shard delays the tenant's other requests by this much.
const READ_TIMEOUT: Duration = Duration::from_secs(3);
/// Bounds the size of the record.
const MAX_RESERVATION_COUNT: usize = 10_000;
const MAX_REQUESTS_PER_RESERVATION: usize = 1000;
/// The pending changes that are cancelled together at either of these limits.
const EVICTION_BATCH_SIZE: usize = 64;

/// Also returns the record of a deleted tenant.
pub(super) async fn read_tenant_record(
    store: &Store,
    name: &str,
) -> Result<Versioned<TenantRecord>, CatalogError> {
    validate_name("tenant", name)?;
    match read_record(store, &get_tenant_key(name)).await {
        Ok(record) => record.ok_or_else(|| create_missing_tenant_error(name)),
        Err(error) if error.is_damage() => {
            let message = format!("{error}; `snapdisk tenant create {name}` rebuilds it");
            Err(CatalogError::Damaged(message))
        }
        Err(error) => Err(error.into()),
    }
}

pub(super) async fn replace_tenant_record(
    runtime: &Runtime,
    store: &Store,
    name: &str,
    current: &Versioned<TenantRecord>,
    mut next: TenantRecord,
) -> Result<SwapOutcome<TenantRecord>, ObjectError> {
    next.advance_version(runtime);
    replace_record(runtime, store, &get_tenant_key(name), current, next).await
}

pub(super) fn create_missing_tenant_error(name: &str) -> CatalogError {
    CatalogError::NotFound(format!("tenant {name} does not exist"))
}

/// Fails unless the tenant `name` was created at `expected_time`, in Unix seconds.
pub(crate) async fn check_tenant_identity(
    store: &Store,
    name: &str,
    expected_time: u64,
) -> Result<(), CatalogError> {
    let actual_time = read_tenant_record(store, name).await?.created_at_unix_seconds;
    if actual_time == expected_time {
        return Ok(());
    }
    Err(CatalogError::FailedPrecondition(format!(
        "tenant {name} was created again during this request, and may be another customer: its \
         time of creation is {actual_time}, expected {expected_time}"
    )))
}

/// Fails if the tenant of the new volume `content` does not exist, or lacks the quota. Writes nothing.
pub(crate) async fn check_creation_quota(
    runtime: &Runtime,
    store: &Store,
    content: &Manifest,
) -> Result<(), CatalogError> {
    let Some(request) = &QuotaRequest::for_creation(content) else { return Ok(()) };
    let record = read_tenant_record(store, &request.tenant).await?;
    if record.is_deleted {
        return Err(create_missing_tenant_error(&request.tenant));
    }
    let transaction = Transaction::begin(runtime, store, &record, &[]).await;
    match transaction
        .check_growth(request, Charge { volume_count: 1, size_bytes: content.size_bytes })
    {
        Some(QuotaDecision::Exceeded { message, .. }) => Err(CatalogError::LimitExceeded(message)),
        _ => Ok(()),
    }
}

/// The state of a volume, as of a read that followed that of the tenant's record.
struct Observation {
    /// `None` if the volume's tombstone has expired.
    manifest: Option<Manifest>,
    /// The requests of its reservation that can still take effect.
    pending_request_ids: Vec<u64>,
}

impl Observation {
    async fn read_volume(
        store: &Store,
        volume: &IndexEntry,
        request_ids: &[u64],
    ) -> Result<Self, ObjectError> {
        let manifest = read_indexed_manifest(store, volume).await?.map(|manifest| manifest.value);
        let mut pending_request_ids = Vec::new();
        if let Some(manifest) = manifest.as_ref().filter(|it| it.state == VolumeState::Ready) {
            for &id in request_ids {
                if !has_outcome(store, manifest, id).await? {
                    pending_request_ids.push(id);
                }
            }
        }
        Ok(Self { manifest, pending_request_ids })
    }

    fn get_state(&self) -> VolumeState {
        self.manifest.as_ref().map_or(VolumeState::Tombstone, |manifest| manifest.state)
    }

    fn find_ready_manifest(&self) -> Option<&Manifest> {
        self.manifest.as_ref().filter(|manifest| manifest.state == VolumeState::Ready)
    }
}

/// Reports whether `manifest` includes every effect that the request `id` will ever have.
async fn has_outcome(store: &Store, manifest: &Manifest, id: u64) -> Result<bool, ObjectError> {
    if is_request_applied(manifest, RequestId(id)) || manifest.refused_request_ids.contains(&id) {
        return Ok(true);
    }
    let archive = RequestArchive { store, scope: &manifest.name };
    if !may_be_archived(manifest, RequestId(id)) || archive.find_request(id).await?.is_none() {
        return Ok(false);
    }
    // The request may have been applied and archived after the read of `manifest`.
    let current = read_manifest(store, manifest.id).await?;
    Ok((current.state, current.size_bytes) == (manifest.state, manifest.size_bytes))
}

/// The successor of a tenant's record, which counts only once it has replaced that record.
pub(super) struct Transaction {
    pub record: TenantRecord,
    observations: BTreeMap<VolumeId, Result<Observation, ObjectError>>,
}

impl Transaction {
    /// Reads the volumes of `requests` and of all reservations, and settles the finished ones.
    pub async fn begin(
        runtime: &Runtime,
        store: &Store,
        record: &TenantRecord,
        requests: &[&QuotaRequest],
    ) -> Self {
        let requested = requests.iter().map(|request| (request.volume.clone(), Vec::new()));
        let reserved = record.reservations.iter().map(|(&volume, reservation)| {
            (IndexEntry { name: reservation.name.clone(), volume }, reservation.request_ids.clone())
        });
        let mut volumes: BTreeMap<_, _> = requested.collect();
        volumes.extend(reserved);
        let reads = stream::iter(volumes).map(|(volume, request_ids)| async move {
            let read = Observation::read_volume(store, &volume, &request_ids);
            let result = runtime.timeout(READ_TIMEOUT, read).await.unwrap_or_else(|_| {
                let key = snapdisk_format::keys::get_manifest_key(volume.volume);
                Err(ObjectError::TimedOut { key, timeout: READ_TIMEOUT })
            });
            (volume.volume, result)
        });
        let observations = reads.buffer_unordered(MAX_CONCURRENT_READS).collect().await;
        let mut transaction = Self { record: record.clone(), observations };
        transaction.settle_reservations();
        transaction
    }

    fn settle_reservations(&mut self) {
        for (id, observation) in &self.observations {
            let (Ok(observation), Some(reservation)) =
                (observation, self.record.reservations.get_mut(id))
            else {
                continue;
            };
            reservation.request_ids.clone_from(&observation.pending_request_ids);
            if observation.get_state() == VolumeState::Creating
                || !reservation.request_ids.is_empty()
            {
                continue;
            }
            let is_temporary = reservation.is_temporary;
            self.record.reservations.remove(id);
            match &observation.manifest {
                Some(manifest) if manifest.state == VolumeState::Ready => {
                    select_settled_charge(&mut self.record, is_temporary)
                        .add_volume(manifest.size_bytes);
                }
                Some(manifest) => self.record.deleted_io_totals += manifest.io_totals,
                None => {}
            }
        }
    }

    /// Adds a reservation for `request`, which must have been passed to [`Self::begin`], if it fits.
    pub fn decide_request(
        &mut self,
        request: &QuotaRequest,
    ) -> Result<QuotaDecision, CatalogError> {
        let (id, is_temporary) = (request.volume.volume, request.is_temporary);
        if self.record.is_deleted {
            return Err(create_missing_tenant_error(&request.tenant));
        }
        let observation = self.observations[&id].as_ref().map_err(Clone::clone)?;
        let expected_state =
            request.request_id.map_or(VolumeState::Creating, |_| VolumeState::Ready);
        let Some(manifest) = observation.manifest.as_ref().filter(|it| it.state == expected_state)
        else {
            // The request is late, and its commit cannot succeed any more.
            return Ok(QuotaDecision::Granted);
        };
        let settled_bytes = observation.find_ready_manifest().map(|manifest| manifest.size_bytes);
        let reservation = self.record.reservations.get(&id);
        let charged_bytes = reservation.map(|it| it.size_bytes).or(settled_bytes);
        let target_bytes = match &request.target {
            TargetSize::Bytes(size_bytes) => *size_bytes,
            // A snapshot that later takes this name is no larger than the reservation.
            TargetSize::Snapshot(name) => {
                find_snapshot(manifest, name).map_or(0, |it| it.size_bytes)
            }
        };
        let growth = Charge {
            volume_count: charged_bytes.is_none().into(),
            size_bytes: target_bytes.saturating_sub(charged_bytes.unwrap_or(0)),
        };
        if let Some(refusal) = self.check_growth(request, growth) {
            return Ok(refusal);
        }
        if let Some(pending_changes) = self.select_evicted_changes(request) {
            let message = format!("tenant {} has too many requests in progress", request.tenant);
            return Ok(QuotaDecision::Exceeded { message, pending_changes, is_record_full: true });
        }
        if let (None, Some(size_bytes)) = (reservation, settled_bytes) {
            select_settled_charge(&mut self.record, is_temporary).remove_volume(size_bytes);
        }
        let reservation = self.record.reservations.entry(id).or_insert_with(|| Reservation {
            name: request.volume.name.clone(),
            is_temporary,
            size_bytes: 0,
            request_ids: Vec::new(),
        });
        reservation.size_bytes = target_bytes.max(charged_bytes.unwrap_or(0));
        if let Some(RequestId(request_id)) = request.request_id
            && !reservation.request_ids.contains(&request_id)
        {
            reservation.request_ids.push(request_id);
        }
        Ok(QuotaDecision::Granted)
    }

    /// Returns the changes to cancel if the record has no room for `request`. An attempt that ends as
    /// unavailable has no outcome, so its entry would otherwise stay for ever.
    fn select_evicted_changes(&self, request: &QuotaRequest) -> Option<BTreeSet<PendingChange>> {
        let (id, reservations) = (request.volume.volume, &self.record.reservations);
        if let Some(Reservation { request_ids, .. }) = reservations.get(&id) {
            let is_full = request_ids.len() >= MAX_REQUESTS_PER_RESERVATION
                && request.request_id.is_some_and(|it| !request_ids.contains(&it.0));
            let oldest_ids = request_ids.iter().take(EVICTION_BATCH_SIZE);
            return is_full.then(|| oldest_ids.map(|&it| (id, Some(RequestId(it)))).collect());
        }
        if reservations.len() < MAX_RESERVATION_COUNT {
            return None;
        }
        // Each volume starts elsewhere, so one that cannot be edited blocks few requests.
        let candidates = (reservations.range(id..).chain(reservations.range(..id)))
            .filter(|(volume, _)| self.observations[volume].is_ok());
        let mut changes = BTreeSet::new();
        for (&volume, Reservation { request_ids, .. }) in candidates {
            if changes.len() >= EVICTION_BATCH_SIZE {
                break;
            }
            changes.extend(request_ids.iter().map(|&it| (volume, Some(RequestId(it)))));
            changes.extend(request_ids.is_empty().then_some((volume, None)));
        }
        Some(changes)
    }

    /// An import's temporary volume and its fork exist together, so each kind has the whole quota. A
    /// temporary volume must also fit beside the others, so that an import fails before it uploads.
    fn check_growth(&self, request: &QuotaRequest, growth: Charge) -> Option<QuotaDecision> {
        let kinds = [false].into_iter().chain(request.is_temporary.then_some(true));
        let describe_excess = |charge| self.describe_excess(request, charge, growth);
        let mut refusals = kinds.filter_map(|is_temporary| {
            let message = describe_excess(self.sum_reserved_charge(is_temporary))?;
            let (actual_charge, pending_changes) = self.sum_actual_charge(is_temporary);
            let (message, pending_changes) = match describe_excess(actual_charge) {
                Some(message) => (message, BTreeSet::new()),
                None => (message, pending_changes),
            };
            Some(QuotaDecision::Exceeded { message, pending_changes, is_record_full: false })
        });
        refusals.next()
    }

    fn describe_excess(
        &self,
        request: &QuotaRequest,
        used: Charge,
        growth: Charge,
    ) -> Option<String> {
        let (tenant, volume) = (&request.tenant, &request.volume.name);
        let find_exceeded = |limit: Option<u64>, used: u64, growth: u64| {
            limit.filter(|&limit| growth > 0 && used.saturating_add(growth) > limit)
        };
        let TenantRecord { max_volume_count, max_size_bytes, .. } = self.record;
        if let Some(limit) = find_exceeded(max_volume_count, used.volume_count, growth.volume_count)
        {
            return Some(format!(
                "volume {volume} would exceed the quota of tenant {tenant}: it has {} volume(s), and \
                 max_volumes is {limit}",
                used.volume_count
            ));
        }
        find_exceeded(max_size_bytes, used.size_bytes, growth.size_bytes).map(|limit| {
            format!(
                "volume {volume} would exceed the quota of tenant {tenant}: it has provisioned {} \
                 bytes, this request adds {}, and max_size_bytes is {limit}",
                used.size_bytes, growth.size_bytes
            )
        })
    }

    /// Returns an upper bound of what the volumes of one kind use, until the next transaction.
    pub fn sum_reserved_charge(&self, is_temporary: bool) -> Charge {
        let mut charge = self.get_settled_charge(is_temporary);
        self.iterate_reservations(is_temporary)
            .for_each(|(_, it)| charge.add_volume(it.size_bytes));
        charge
    }

    /// Returns what the volumes of one kind use if the changes in the second result all fail.
    pub fn sum_actual_charge(&self, is_temporary: bool) -> (Charge, BTreeSet<PendingChange>) {
        let mut charge = self.get_settled_charge(is_temporary);
        let mut pending_changes = BTreeSet::new();
        for (&id, reservation) in self.iterate_reservations(is_temporary) {
            match self.observations[&id].as_ref().map(Observation::find_ready_manifest) {
                Ok(Some(manifest)) => {
                    charge.add_volume(manifest.size_bytes);
                    let ids = reservation.request_ids.iter().map(|&it| (id, Some(RequestId(it))));
                    pending_changes
                        .extend(ids.filter(|_| reservation.size_bytes > manifest.size_bytes));
                }
                Ok(None) => _ = pending_changes.insert((id, None)),
                Err(_) => charge.add_volume(reservation.size_bytes),
            }
        }
        (charge, pending_changes)
    }

    fn get_settled_charge(&self, is_temporary: bool) -> Charge {
        if is_temporary { self.record.temporary_volumes } else { self.record.volumes }
    }

    fn iterate_reservations(
        &self,
        is_temporary: bool,
    ) -> impl Iterator<Item = (&VolumeId, &Reservation)> {
        self.record.reservations.iter().filter(move |(_, it)| it.is_temporary == is_temporary)
    }
}

pub(super) fn select_settled_charge(record: &mut TenantRecord, is_temporary: bool) -> &mut Charge {
    if is_temporary { &mut record.temporary_volumes } else { &mut record.volumes }
}
