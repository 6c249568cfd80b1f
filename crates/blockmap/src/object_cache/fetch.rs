//! Ranged GETs that fill the caches.
//!
//! A GET runs in its own task, so it is shared by all reads that need it and survives their
//! cancellation. It is registered only once it holds its budget. So a read never waits for a
//! prefetch that is itself queued. Nor does a request thread share the GET of a background thread,
//! which can stall for seconds on an overloaded host.

use futures::FutureExt;
use futures::future::Shared;
use parking_lot::Mutex;
use snapdisk_format::{Location, keys};
use snapdisk_records::ObjectError;
use snapdisk_runtime::{FairBudget, FairPermit, Task};

use super::ObjectCache;
use super::disk::DiskCache;
use super::extent::{Extent, ExtentIndex, get_end, merge_extents};

const MAX_GET_BYTES: u32 = 4 << 20;
/// A GET includes a gap of up to this length between two needed ranges. Transferring the gap
/// costs about as much CPU time as a second request.
pub(super) const MAX_GAP_BYTES: u64 = 32 << 10;
/// A GET counts as at least this long against a budget, which bounds the number of connections.
pub(super) const MIN_GET_WEIGHT: u32 = 256 << 10;
/// A GET that keeps failing keeps its permit.
const HEADROOM_BYTES: u32 = MAX_GET_BYTES;
const DEMAND_BUDGET_BYTES: u32 = 64 << 20;
pub(super) const BACKGROUND_BUDGET_BYTES: u32 = 96 << 20;

pub(super) type PendingFetch = Shared<Task<Result<Extent, ObjectError>>>;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum FetchKind {
    Demand,
    Prefetch,
    /// A prefetch that is read from memory soon, and cheap to repeat. It leaves a busy disk to the
    /// ranges that depend on it.
    Scan,
}

pub(super) struct Fetcher {
    /// Those of the request threads, and those of the background threads.
    groups: [FetchGroup; 2],
    /// For prefetching, and for the reads of checkpoints, compaction and checks.
    pub(super) background_budget: FairBudget,
}

/// The GETs that run on threads of one priority.
struct FetchGroup {
    pending: Mutex<ExtentIndex<PendingFetch>>,
    demand_budget: FairBudget,
}

impl Default for Fetcher {
    fn default() -> Self {
        Self {
            groups: std::array::from_fn(|_| FetchGroup {
                pending: Mutex::default(),
                demand_budget: FairBudget::with_headroom(
                    DEMAND_BUDGET_BYTES as usize,
                    HEADROOM_BYTES,
                ),
            }),
            background_budget: FairBudget::with_headroom(
                BACKGROUND_BUDGET_BYTES as usize,
                HEADROOM_BYTES,
            ),
        }
    }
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
            let result = object_cache.get_extent(extent, kind).await;
            if let Ok(fetched) = &result {
                if kind == FetchKind::Scan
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

    /// Reads `extent` from the store, without caching it.
    pub(super) async fn get_extent(
        &self,
        extent: Location,
        kind: FetchKind,
    ) -> Result<Extent, ObjectError> {
        let key = keys::get_object_key(extent.object);
        let range = extent.offset.into()..get_end(extent).max(u64::from(extent.offset) + 1);
        let response = self.shared.store.get_range(&key, range).await?;
        let counters = &self.shared.counters;
        let (get_count, fetched_bytes) = match kind {
            FetchKind::Demand => (&counters.demand_get_count, &counters.demand_fetched_bytes),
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
