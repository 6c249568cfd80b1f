//! Ranged GETs that fill the caches.
//!
//! A GET runs in its own task, so it is shared by all reads that need it and survives their
//! cancellation. It is registered only once it holds its budget. So a read never waits for a
//! prefetch that is itself queued. Nor does a request thread share the GET of a background thread,
//! which can stall for seconds on an overloaded host.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use futures::future::{BoxFuture, Shared};
use parking_lot::Mutex;
use snapdisk_format::{EntryNumber, Location, ObjectId, keys};
use snapdisk_records::ObjectError;
use snapdisk_runtime::{FairBudget, FairPermit, Instant, Task};
use snapdisk_store::{Priority, StoreError};

use super::disk::DiskCache;
use super::extent::{Extent, ExtentIndex, get_end, merge_extents};
use super::{ObjectCache, ObjectCacheConfig};

pub(super) const MAX_GET_BYTES: u32 = 4 << 20;
/// A GET includes a gap of up to this length between two needed ranges. Transferring the gap
/// costs about as much CPU time as a second request.
pub(super) const MAX_GAP_BYTES: u64 = 32 << 10;
/// A GET counts as at least this long against a budget, which bounds the number of connections.
pub(super) const MIN_GET_WEIGHT: u32 = 256 << 10;
/// A GET that keeps failing keeps its permit for a few seconds.
const HEADROOM_BYTES: u32 = MAX_GET_BYTES;
/// Of the reads of a rejected object, one sends a GET in each such period. The store's client retries
/// that GET for as long.
const REJECTION_PROBE_INTERVAL: Duration = Duration::from_secs(3);
const REJECTION_DELAY: Duration = Duration::from_millis(100);

/// Provides ranges of segments instead of the store. The reader verifies them.
pub trait ExtentSource: Send + Sync {
    fn read_extent(&self, extent: Location) -> BoxFuture<'_, Result<Bytes, ObjectError>>;
}

/// `None` if the GET has stalled and returned its budget. See [`ObjectCache::repeat_stalled_fetch`].
pub(super) type FetchResult = Result<Option<Extent>, ObjectError>;
pub(super) type PendingFetch = Shared<Task<FetchResult>>;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum FetchKind {
    Demand,
    Prefetch,
    /// A prefetch that is read from memory soon, and cheap to repeat. It leaves a busy disk to the
    /// ranges that depend on it.
    Scan,
    /// A part of a log entry that the checkpoints of several volumes need.
    LogWindow,
}

pub(super) struct Fetcher {
    /// Those of the request threads, and those of the background threads.
    groups: [FetchGroup; 2],
    /// For prefetching, and for the reads of checkpoints, compaction and checks.
    pub(super) background_budget: FairBudget,
    pub(super) damage_proofs: DamageProofs,
    /// The objects whose last GET the store has rejected, with the time of the next probe.
    rejections: Mutex<BTreeMap<ObjectId, (StoreError, Instant)>>,
}

/// The state of [`ObjectCache::require_damage_proofs`].
#[derive(Default)]
pub(super) struct DamageProofs {
    /// Each guard holds a clone.
    pub guards: Arc<()>,
    /// Limits the memory to that of one object.
    pub read_lock: tokio::sync::Mutex<()>,
}

impl DamageProofs {
    pub fn is_required(&self) -> bool {
        Arc::strong_count(&self.guards) > 1
    }
}

/// The GETs that run on threads of one priority.
struct FetchGroup {
    pending: Mutex<ExtentIndex<PendingFetch>>,
    demand_budget: FairBudget,
}

impl Fetcher {
    pub(super) fn new(config: &ObjectCacheConfig) -> Self {
        let create_budget =
            |capacity_bytes| FairBudget::with_headroom(capacity_bytes, HEADROOM_BYTES);
        Self {
            groups: std::array::from_fn(|_| FetchGroup {
                pending: Mutex::default(),
                demand_budget: create_budget(config.demand_fetch_budget_bytes),
            }),
            damage_proofs: DamageProofs::default(),
            rejections: Mutex::default(),
            background_budget: create_budget(config.background_fetch_budget_bytes),
        }
    }

    pub(super) fn list_budgets(&self) -> [&FairBudget; 3] {
        [&self.groups[0].demand_budget, &self.groups[1].demand_budget, &self.background_budget]
    }

    pub(super) fn list_checkpoint_budgets(&self) -> [&FairBudget; 2] {
        [&self.groups[1].demand_budget, &self.background_budget]
    }

    pub(super) fn set_memory_pressure(&self, has_memory_pressure: bool) {
        self.groups[0].demand_budget.set_memory_pressure(has_memory_pressure);
        self.background_budget.set_memory_pressure(has_memory_pressure);
    }
}

/// Returns the key of the second object with the bytes of `object`, if that kind has one.
pub(super) fn find_copy_key(object: ObjectId) -> Option<String> {
    matches!(object, ObjectId::LogEntry { number, .. } if number < EntryNumber::MIN_TAIL)
        .then(|| keys::get_copy_key(&keys::get_object_key(object)))
}

/// Returns what a GET of `extent` reserves from a budget.
pub(super) fn get_fetch_weight(extent: Location) -> u32 {
    extent.length.max(MIN_GET_WEIGHT)
}

/// Returns the extent of one request for the first of the ascending `locations`, and how many of
/// them it covers.
pub(super) fn plan_request(
    mut locations: impl Iterator<Item = Location>,
    max_gap: u64,
) -> Option<(Location, usize)> {
    let (mut extent, mut count) = (locations.next()?, 1);
    while let Some(merged) =
        locations.next().and_then(|next| merge_extents(extent, next, max_gap, MAX_GET_BYTES))
    {
        (extent, count) = (merged, count + 1);
    }
    Some((extent, count))
}

impl ObjectCache {
    fn get_fetch_group_index(&self) -> usize {
        self.shared.runtime.is_background_thread().into()
    }

    fn get_fetch_group(&self) -> &FetchGroup {
        &self.shared.fetcher.groups[self.get_fetch_group_index()]
    }

    pub(super) fn get_demand_budget(&self) -> &FairBudget {
        &self.get_fetch_group().demand_budget
    }

    /// Returns `None` for the store's default. A GET that fills the caches never has the lowest
    /// priority, since a client's read or an urgent checkpoint can join it.
    fn choose_read_priority(&self) -> Option<Priority> {
        match &self.is_urgent {
            Some(is_urgent) if self.can_fill_caches() || is_urgent() => {
                Some(Priority::CheckpointRead)
            }
            _ => (!self.can_fill_caches()).then_some(Priority::Background),
        }
    }

    /// Reserves the memory of a background GET of `extent`. On a congested shard, GETs of the lowest
    /// priority hold the background budget for a long time, so an urgent checkpoint avoids it. Each
    /// checkpoint does while memory pressure reduces it.
    pub(super) async fn reserve_unshared_fetch(&self, extent: Location) -> FairPermit {
        let Fetcher { groups, background_budget, .. } = &self.shared.fetcher;
        let is_exempt = self.choose_read_priority() == Some(Priority::CheckpointRead)
            || (self.monitor.is_some() && background_budget.has_memory_pressure());
        let budget = if is_exempt { &groups[1].demand_budget } else { background_budget };
        budget.reserve(self.get_tenant(extent.object), get_fetch_weight(extent)).await
    }

    /// Returns a GET that covers `location`, and runs at the caller's priority or a higher one.
    pub(super) fn find_pending(&self, location: Location) -> Option<(Location, PendingFetch)> {
        self.shared.fetcher.groups[..=self.get_fetch_group_index()].iter().find_map(|group| {
            let pending = group.pending.lock();
            pending.find_extent(location).map(|(extent, fetch)| (extent, fetch.clone()))
        })
    }

    /// Returns a GET that covers `extent`, starting one if none is in flight.
    pub(super) fn start_fetch(
        &self,
        extent: Location,
        kind: FetchKind,
        permit: FairPermit,
    ) -> PendingFetch {
        let mut pending = self.get_fetch_group().pending.lock();
        if let Some((_, fetch)) = pending.find_extent(extent) {
            return fetch.clone();
        }
        let object_cache = self.clone();
        let task = self.shared.runtime.spawn(async move {
            let get = object_cache.get_shared_extent(extent, kind);
            let result = object_cache.cancel_blocking_get(extent, &permit, get).await;
            if let Ok(Some(fetched)) = &result {
                if kind == FetchKind::LogWindow {
                    object_cache.cache_log_window(fetched.clone());
                } else if kind == FetchKind::Scan
                    && object_cache.shared.disk.iter().any(DiskCache::is_busy)
                {
                    object_cache.shared.runtime.mark_coverage("scan_bypassed_disk_cache");
                    object_cache.shared.memory.insert_extent(fetched.clone());
                } else {
                    object_cache.cache_extent(fetched.clone());
                }
            }
            object_cache.get_fetch_group().pending.lock().remove_extent(extent);
            drop(permit);
            result
        });
        let fetch = task.shared();
        pending.insert_extent(extent, fetch.clone());
        fetch
    }

    /// Fails if another read probes the rejected `object`. So the reads that wait for it do not use
    /// up their volume's share of the fetch budget. Returns whether the caller's GET is the probe.
    pub(super) async fn check_rejection(&self, object: ObjectId) -> Result<bool, StoreError> {
        let (runtime, fetcher) = (&self.shared.runtime, &self.shared.fetcher);
        let error = match fetcher.rejections.lock().get_mut(&object) {
            Some((error, probe_at)) if runtime.now() < *probe_at => error.clone(),
            Some((_, probe_at)) => {
                *probe_at = runtime.now() + REJECTION_PROBE_INTERVAL;
                return Ok(true);
            }
            None => return Ok(false),
        };
        runtime.sleep(REJECTION_DELAY).await;
        Err(error)
    }

    pub(super) fn find_rejection(&self, object: ObjectId) -> Option<StoreError> {
        self.shared.fetcher.rejections.lock().get(&object).map(|(error, _)| error.clone())
    }

    fn record_response(&self, object: ObjectId, error: Option<&StoreError>) {
        let mut rejections = self.shared.fetcher.rejections.lock();
        let Some(error) = error else { return drop(rejections.remove(&object)) };
        let now = self.shared.runtime.now();
        if rejections.insert(object, (error.clone(), now)).is_none() {
            rejections.retain(|_, (_, probe_at)| now - *probe_at < REJECTION_PROBE_INTERVAL);
        }
    }

    /// Reads `extent` from the store, without caching it.
    pub(super) async fn get_extent(
        &self,
        extent: Location,
        kind: FetchKind,
    ) -> Result<Extent, ObjectError> {
        self.get_extent_from_key(keys::get_object_key(extent.object), extent, kind).await
    }

    /// Reads `extent` from the copy of its log entry. Returns `None` without a readable copy.
    pub(super) async fn get_copied_extent(&self, extent: Location) -> Option<Extent> {
        let key = find_copy_key(extent.object)?;
        let budget = match self.can_fill_caches() {
            true => self.get_demand_budget(),
            false => &self.shared.fetcher.background_budget,
        };
        let _permit = budget.reserve(self.tenant, get_fetch_weight(extent)).await;
        self.get_extent_from_key(key, extent, FetchKind::Demand).await.ok()
    }

    pub(super) async fn get_extent_from_key(
        &self,
        key: String,
        extent: Location,
        kind: FetchKind,
    ) -> Result<Extent, ObjectError> {
        if let Some(source) = &self.extent_source {
            let bytes = source.read_extent(extent).await?;
            return Ok(Extent::new(extent.object, extent.offset, bytes));
        }
        let range = extent.offset.into()..get_end(extent).max(u64::from(extent.offset) + 1);
        let direct_store = self.direct_store.as_deref().filter(|_| !self.can_fill_caches());
        let store = direct_store.unwrap_or(&self.shared.store);
        let priority = self.choose_read_priority();
        let response = store.override_priority(move || priority).get_range(&key, range).await;
        // The expiry of one view's retries must not fail the reads of the others.
        let rejection = response.as_ref().err().filter(|error| !error.cause.is_transient());
        self.record_response(extent.object, rejection);
        let response = response?;
        let counters = &self.shared.counters;
        let (get_count, fetched_bytes) = match kind {
            FetchKind::Demand | FetchKind::LogWindow => {
                (&counters.demand_get_count, &counters.demand_fetched_bytes)
            }
            FetchKind::Prefetch | FetchKind::Scan => {
                (&counters.prefetch_get_count, &counters.prefetch_fetched_bytes)
            }
        };
        get_count.add(1);
        let bytes = response.ok_or(ObjectError::Missing { key })?;
        fetched_bytes.add(bytes.len());
        Ok(Extent::new(extent.object, extent.offset, bytes))
    }
}
