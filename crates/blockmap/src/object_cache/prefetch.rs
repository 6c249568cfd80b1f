//! Fetches bytes into the caches before they are read.

use std::time::Duration;

use futures::future::join_all;
use itertools::Itertools;
use snapdisk_format::{Location, keys};
use snapdisk_runtime::{Instant, TokenBucket};

use super::extent::contains_location;
use super::fetch::{FetchKind, MAX_GAP_BYTES, MIN_GET_WEIGHT, get_fetch_weight, plan_request};
use super::{ObjectCache, WorkMeter};

/// The bytes that speculation may fetch at once and in the long run, over all volumes. A GET counts as at
/// least half of [`MIN_GET_WEIGHT`]. Without a limit, the takeover of a server would prefetch
/// all of its volumes' working sets at the expense of the commits.
const SPECULATION_BURST_BYTES: u64 = 2 << 30;
const SPECULATION_BYTES_PER_SECOND: u64 = 32 << 20;
const MAX_WORKING_SET_GAP_BYTES: u64 = 4 << 10;
/// The GETs of a fragmented step are extended to at least this length, on average.
const MIN_FRAGMENTED_GET_BYTES: u32 = 64 << 10;
/// The GETs of a long stream are extended to at most this length, on average.
const MAX_EXTENDED_GET_BYTES: u32 = 128 << 10;
const SIBLING_WINDOW_BYTES: u32 = 64 << 10;
/// Searching the caches for this many locations is one unit of work.
const LOCATIONS_PER_WORK_UNIT: usize = 16;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum PrefetchKind {
    /// The continuation of a stream. It fits in memory, and is read soon. The stream probably lasts
    /// for `expected_step_count` steps of this length.
    Readahead { expected_step_count: u64 },
    /// A client has asked for it.
    Requested,
    /// A guess from the addresses of recent misses.
    Neighborhood,
    /// A guess from earlier reads. It is scattered, so gaps would multiply the fetched bytes.
    WorkingSet,
}

#[derive(Default)]
pub(super) struct SpeculationBudget(TokenBucket);

impl SpeculationBudget {
    fn try_spend(&mut self, now: Instant, length: u32) -> bool {
        let get_refill_time =
            |bytes: u64| Duration::from_micros(bytes * 1_000_000 / SPECULATION_BYTES_PER_SECOND);
        let cost = get_refill_time(length.max(MIN_GET_WEIGHT / 2).into());
        self.0.try_take_tokens(now, cost, get_refill_time(SPECULATION_BURST_BYTES))
    }
}

impl ObjectCache {
    /// A readahead step that needs more GETs is fragmented: the four steps of a window would exceed
    /// the number of GETs that the background budget keeps in flight.
    fn get_max_unfragmented_get_count(&self) -> usize {
        self.shared.config.background_fetch_budget_bytes / MIN_GET_WEIGHT as usize / 4
    }

    /// Fetches the `locations` that are neither cached nor in flight, and waits for those GETs.
    /// Requests start in the order of their first location. Errors are left to a later read.
    pub(crate) async fn prefetch_locations(&self, locations: &[Location], kind: PrefetchKind) {
        let shared = &self.shared;
        let mut meter = WorkMeter::new(&shared.runtime);
        let mut items = Vec::new();
        for (chunk, index) in locations.chunks(LOCATIONS_PER_WORK_UNIT).zip(0_usize..) {
            items.extend(self.list_absent(chunk.iter().copied()).map(|location| (location, index)));
            meter.add_work(1).await;
        }
        items.sort();
        let max_gap = if kind == PrefetchKind::WorkingSet {
            MAX_WORKING_SET_GAP_BYTES
        } else {
            MAX_GAP_BYTES
        };
        let (mut requests, mut rest) = (Vec::new(), &items[..]);
        while let Some((extent, count)) = plan_request(rest.iter().map(|item| item.0), max_gap) {
            requests.push((extent, &rest[..count]));
            rest = &rest[count..];
        }
        requests.sort_by_key(|(_, group)| group[0].1);
        let get_count = requests.len();
        let mut fetches = Vec::new();
        // These can exceed the memory, so they must not outrun the disk, unless it hangs.
        let mut pacing_disk = (shared.disk.as_ref())
            .filter(|_| matches!(kind, PrefetchKind::Requested | PrefetchKind::Neighborhood));
        for (planned_extent, group) in requests {
            if let Some(disk) = pacing_disk
                && disk
                    .wait_for_queue_space(shared.config.background_fetch_budget_bytes as u64)
                    .await
                    .is_err()
            {
                shared.runtime.mark_coverage("prefetch_pacing_timed_out");
                pacing_disk = None;
            }
            let weight = get_fetch_weight(planned_extent);
            let permit = shared.fetcher.background_budget.reserve(self.tenant, weight).await;
            // Other fetches may have overtaken this one during the wait, so its ends are trimmed.
            let locations = group.iter().map(|item| item.0);
            let ends = self.list_absent(locations.clone()).take(1);
            let ends = ends.chain(self.list_absent(locations.rev()).take(1));
            let Some((mut extent, _)) = plan_request(ends.sorted(), planned_extent.length.into())
            else {
                continue;
            };
            // The additional bytes are read too late for the memory to keep, so they need a disk.
            let mut fetch_kind = FetchKind::Prefetch;
            if let PrefetchKind::Readahead { expected_step_count } = kind
                && shared.disk.is_some()
            {
                if extent.length >= MIN_GET_WEIGHT {
                    fetch_kind = FetchKind::Scan;
                }
                extent.length +=
                    self.choose_extension(extent.length, get_count, expected_step_count);
            }
            let is_guess = matches!(kind, PrefetchKind::Neighborhood | PrefetchKind::WorkingSet);
            if is_guess && shared.store.is_congested(&keys::get_object_key(extent.object)) {
                break;
            }
            if is_guess && !shared.speculation.lock().try_spend(shared.runtime.now(), extent.length)
            {
                shared.runtime.mark_coverage("prefetch_budget_exhausted");
                break;
            }
            self.pace_transfer(extent.length).await;
            // The task holds only a handle, so that it does not keep the fetched bytes alive.
            let fetch = self.start_fetch(extent, fetch_kind, permit);
            fetches.push(shared.runtime.spawn(async move { drop(fetch.await) }));
            meter.add_work(4).await;
        }
        join_all(fetches).await;
    }

    /// Returns how many bytes to add to a GET of `length` bytes, which is one of a readahead step's
    /// `get_count`. A segment is sorted by address, so they are blocks of later steps.
    ///
    /// The result is random. Otherwise the extensions of all segments would run out in the same
    /// step, and that burst would evict the window from memory.
    fn choose_extension(&self, length: u32, get_count: usize, expected_step_count: u64) -> u32 {
        let min_length = if get_count > self.get_max_unfragmented_get_count() {
            MIN_FRAGMENTED_GET_BYTES
        } else {
            0
        };
        let expected_length = u64::from(length).saturating_mul(expected_step_count);
        let mean_length = expected_length.clamp(min_length.into(), MAX_EXTENDED_GET_BYTES.into());
        let mean_extension = mean_length.saturating_sub(length.into());
        (self.shared.runtime.random_u64() % (2 * mean_extension + 1)) as u32
    }

    /// If `location` is not cached, fetches it in one GET with those `siblings` that start in the
    /// same aligned window of its object. An error is left to a later read.
    pub(crate) async fn fetch_with_siblings(
        &self,
        location: Location,
        siblings: impl Iterator<Item = Location>,
    ) {
        if !self.can_fill_caches() || self.list_absent([location].into_iter()).next().is_none() {
            return;
        }
        let get_window =
            |location: Location| (location.object, location.offset / SIBLING_WINDOW_BYTES);
        let siblings = siblings.filter(|&sibling| get_window(sibling) == get_window(location));
        let locations = siblings.chain([location]).sorted();
        if let Some((extent, _)) = plan_request(locations, SIBLING_WINDOW_BYTES.into()) {
            drop(self.fetch_on_demand(extent).await);
        }
    }

    /// Returns the `locations` that a read would have to request from the store.
    fn list_absent(
        &self,
        locations: impl Iterator<Item = Location>,
    ) -> impl Iterator<Item = Location> {
        let shared = &self.shared;
        let mut last_extent = None;
        locations.filter(move |&location| {
            if last_extent.is_some_and(|extent| contains_location(extent, location)) {
                return false;
            }
            // In the order in which fetched bytes move, so that none is missed in between.
            last_extent = (self.find_pending(location).map(|pending| pending.0))
                .or_else(|| Some(shared.memory.find_extent(location)?.location))
                .or_else(|| Some(shared.disk.as_ref()?.find_address(location)?.extent));
            last_extent.is_none()
                && !shared.memory.contains_block(location)
                && !shared.memory.contains_page(location)
        })
    }
}
