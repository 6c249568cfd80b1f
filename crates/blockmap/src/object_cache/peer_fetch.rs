//! Reads inherited segments through other servers' caches. See `journal/peer-fetches.md`.
//!
//! Each segment has one *home* server, which fetches its ranges from the store for all others. So
//! the forks of a template cost one GET of each range, however many servers they start on. The
//! store is the fallback, and a home's bytes are verified like all cached bytes.

use std::collections::BTreeMap;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use bytes::Bytes;
use futures::future::BoxFuture;
use parking_lot::Mutex;
use snapdisk_format::{Location, LogId, ObjectId, SegmentId};
use snapdisk_records::ObjectError;
use snapdisk_runtime::{FairBudget, Instant, TenantId};

use super::extent::{Extent, get_end};
use super::fetch::{FetchKind, MAX_GET_BYTES};
use super::{ObjectCache, ObjectCacheConfig};

/// The GET starts if the home has not answered for this long. A home's miss takes one round trip to
/// the store, and a prefetch can also queue behind those of other servers.
const DEMAND_HEDGE_DELAY: Duration = Duration::from_millis(250);
const PREFETCH_HEDGE_DELAY: Duration = Duration::from_secs(1);
/// A home that has failed, sent wrong bytes or lost to the store gets no request for this long.
const SUSPENSION_DURATION: Duration = Duration::from_secs(30);
/// A home drops a request after this time, when its caller has long started the GET.
const SERVING_TIMEOUT: Duration = Duration::from_secs(2);
/// A home looks up a range in aligned units of this length, so that it can assemble the range from
/// several cached extents. It fetches a unit again that spans two of them.
const UNIT_BYTES: u32 = 16 << 10;
/// Readahead can extend the longest planned GET.
const MAX_SERVED_BYTES: u32 = 2 * MAX_GET_BYTES;

/// The other servers of the cluster.
pub trait SegmentHomes: Send + Sync {
    /// Returns `None` if this server must read `segment` from the store.
    fn find_home(&self, segment: SegmentId) -> Option<LogId>;

    /// Returns the result of [`ObjectCache::serve_extent`] on `home`, with no timeout.
    fn request_extent(&self, home: LogId, extent: Location) -> BoxFuture<'_, Option<Bytes>>;
}

pub(super) struct PeerFetcher {
    homes: OnceLock<Arc<dyn SegmentHomes>>,
    /// The end of each home's suspension.
    suspensions: Mutex<BTreeMap<LogId, Instant>>,
    /// For the responses that a home assembles.
    pub serving_budget: FairBudget,
}

impl PeerFetcher {
    pub fn new(config: &ObjectCacheConfig) -> Self {
        let serving_bytes = config.demand_fetch_budget_bytes / 2;
        Self {
            homes: OnceLock::new(),
            suspensions: Mutex::default(),
            serving_budget: FairBudget::with_headroom(serving_bytes, MAX_GET_BYTES),
        }
    }
}

fn split_into_units(extent: Location) -> impl Iterator<Item = Location> {
    let end = extent.offset + extent.length;
    let boundaries =
        (extent.offset / UNIT_BYTES..end.div_ceil(UNIT_BYTES)).map(|it| it * UNIT_BYTES);
    boundaries.map(move |boundary| {
        let offset = boundary.max(extent.offset);
        Location { offset, length: end.min(boundary.saturating_add(UNIT_BYTES)) - offset, ..extent }
    })
}

impl ObjectCache {
    /// Only the first call has an effect.
    pub fn set_segment_homes(&self, homes: Arc<dyn SegmentHomes>) {
        if self.shared.config.is_peer_fetch_enabled {
            self.shared.peer_fetcher.homes.get_or_init(|| homes);
        }
    }

    /// Returns the home of `object`, if it is a segment that this view's volume has inherited.
    fn find_home(&self, object: ObjectId) -> Option<(&dyn SegmentHomes, LogId)> {
        let ObjectId::Segment(segment) = object else { return None };
        let is_inherited = self.get_tenant(object) != TenantId(segment.volume.0);
        let homes = self.shared.peer_fetcher.homes.get().filter(|_| is_inherited)?;
        Some((&**homes, homes.find_home(segment)?))
    }

    /// Makes the next reads of `object` use the store. Returns whether it has another home.
    pub(super) fn suspend_home_of(&self, object: ObjectId) -> bool {
        self.find_home(object).map(|(_, home)| self.suspend_home(home)).is_some()
    }

    fn suspend_home(&self, home: LogId) {
        let now = self.shared.runtime.now();
        let mut suspensions = self.shared.peer_fetcher.suspensions.lock();
        suspensions.retain(|_, end| now < *end);
        suspensions.insert(home, now + SUSPENSION_DURATION);
        self.shared.runtime.mark_coverage("segment_home_suspended");
    }

    fn is_suspended(&self, home: LogId) -> bool {
        let suspensions = self.shared.peer_fetcher.suspensions.lock();
        suspensions.get(&home).is_some_and(|end| self.shared.runtime.now() < *end)
    }

    /// Reads `extent` from its home or from the store, without caching it.
    pub(super) async fn get_shared_extent(
        &self,
        extent: Location,
        kind: FetchKind,
    ) -> Result<Extent, ObjectError> {
        let Some((homes, home)) =
            self.find_home(extent.object).filter(|&(_, home)| !self.is_suspended(home))
        else {
            return self.get_extent(extent, kind).await;
        };
        let runtime = &self.shared.runtime;
        let hedge_delay =
            if kind == FetchKind::Demand { DEMAND_HEDGE_DELAY } else { PREFETCH_HEDGE_DELAY };
        let hedge = Box::pin(async {
            runtime.sleep(hedge_delay).await;
            self.get_extent(extent, kind).await
        });
        let response = tokio::select! {
            biased;
            response = homes.request_extent(home, extent) => response,
            result = hedge => {
                self.suspend_home(home);
                return result;
            }
        };
        let Some(bytes) = response.filter(|bytes| bytes.len() <= extent.length as usize) else {
            self.suspend_home(home);
            return Box::pin(self.get_extent(extent, kind)).await;
        };
        runtime.mark_coverage("extent_fetched_from_home");
        self.shared.counters.peer_fetched_bytes.add(bytes.len());
        Ok(Extent::new(extent.object, extent.offset, bytes))
    }

    /// Returns the unverified bytes of `extent` for another server, and caches those that it must
    /// fetch. The result is shorter if the segment ends within `extent`.
    pub async fn serve_extent(&self, extent: Location) -> Option<Vec<u8>> {
        let ObjectId::Segment(segment) = extent.object else { return None };
        if extent.length > MAX_SERVED_BYTES || get_end(extent) > u32::MAX.into() {
            return None;
        }
        // The view of the segment's own volume never asks a further server.
        let object_cache = self.assign_volume(segment.volume);
        let serve = async {
            let budget = &self.shared.peer_fetcher.serving_budget;
            let _permit = budget.reserve(object_cache.tenant, extent.length).await;
            let units = Vec::from_iter(split_into_units(extent));
            let mut output = vec![0; extent.length as usize];
            let mut length = output.len();
            let copy_unit = |index: usize, bytes: &[u8]| {
                let start = (units[index].offset - extent.offset) as usize;
                output[start..][..bytes.len()].copy_from_slice(bytes);
                if bytes.len() < units[index].length as usize {
                    length = length.min(start + bytes.len());
                }
            };
            object_cache.read_unverified(&units, copy_unit).await.ok()?;
            output.truncate(length);
            Some(output)
        };
        self.shared.runtime.timeout(SERVING_TIMEOUT, serve).await.ok()?
    }
}
