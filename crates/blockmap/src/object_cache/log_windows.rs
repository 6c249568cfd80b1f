//! Fetches an uncached log entry once for the checkpoints of all its volumes.
//!
//! An entry has a few blocks of each volume. A server that needs only some of them reads those
//! ranges. Once the checkpoints of several volumes have missed one *window* of an entry, the next
//! one fetches and caches the whole window. See `journal/checkpoint-scheduling.md`.

use std::collections::{BTreeMap, VecDeque};

use snapdisk_format::{BLOCK_SIZE, Location, ObjectId, keys};
use snapdisk_runtime::TenantId;

use super::extent::{Extent, contains_location};
use super::fetch::{FetchKind, FetchResult};
use super::{CachePolicy, ObjectCache};

const WINDOW_STRIDE_BYTES: u32 = 1 << 20;
/// Windows overlap, so that one of them contains each small batch.
const WINDOW_BYTES: u32 = WINDOW_STRIDE_BYTES + (64 << 10);
/// A server that has taken over only a few volumes of a log stays below this count.
const MIN_MISSING_VOLUME_COUNT: usize = 8;
const MAX_TRACKED_WINDOW_COUNT: usize = 1 << 14;

#[derive(Default)]
pub(super) struct LogWindows {
    misses: BTreeMap<Location, Misses>,
    /// The keys of `misses`, oldest first.
    windows: VecDeque<Location>,
}

enum Misses {
    Unfetched {
        volumes: Vec<TenantId>,
    },
    /// The cache has dropped the window. It is fetched again once the ranged GETs have transferred
    /// as many bytes, so a cache that is too small at most doubles the traffic.
    Evicted {
        remaining_bytes: u32,
    },
}

impl LogWindows {
    /// Returns the window to fetch instead of `extent`.
    fn record_miss(&mut self, extent: Location, volume: TenantId) -> Option<Location> {
        let offset = extent.offset - extent.offset % WINDOW_STRIDE_BYTES;
        let window = Location { offset, length: WINDOW_BYTES, ..extent };
        if !contains_location(window, extent) {
            return None;
        }
        if self.windows.len() > MAX_TRACKED_WINDOW_COUNT {
            self.windows.pop_front().map(|oldest| self.misses.remove(&oldest));
        }
        let misses = self.misses.entry(window).or_insert_with(|| {
            self.windows.push_back(window);
            Misses::Unfetched { volumes: Vec::new() }
        });
        let is_due = match misses {
            Misses::Unfetched { volumes } => {
                if volumes.len() < MIN_MISSING_VOLUME_COUNT && !volumes.contains(&volume) {
                    volumes.push(volume);
                }
                volumes.len() == MIN_MISSING_VOLUME_COUNT
            }
            Misses::Evicted { remaining_bytes } => {
                let length = extent.length.max(BLOCK_SIZE as u32);
                *remaining_bytes = remaining_bytes.saturating_sub(length);
                *remaining_bytes == 0
            }
        };
        is_due.then_some(window)
    }

    fn record_fetch(&mut self, window: Location, fetched_bytes: u32) {
        if let Some(misses) = self.misses.get_mut(&window) {
            *misses = Misses::Evicted { remaining_bytes: fetched_bytes };
        }
    }
}

impl ObjectCache {
    /// Returns whether this view's read of `extent` may fetch or join the GET of a window. Such a GET
    /// has no limit on its retries, and would waste the bandwidth of a slow link or shard.
    pub(super) fn can_share_log_window(&self, extent: Location) -> bool {
        matches!(extent.object, ObjectId::LogEntry { .. })
            && self.monitor.is_some()
            && self.direct_store.is_none()
            && !self.shared.store.is_congested(&keys::get_object_key(extent.object))
            && self.shared.background_limiter.is_none()
    }

    /// Returns bytes that contain `extent`, a part of a log entry that a checkpoint has missed.
    pub(super) async fn fetch_logged_extent(&self, extent: Location) -> FetchResult {
        let shared = &self.shared;
        let window = shared.log_windows.lock().record_miss(extent, self.tenant);
        let permit = self.reserve_unshared_fetch(window.unwrap_or(extent)).await;
        if let Some(disk) = shared.disk.as_ref().filter(|_| window.is_some()) {
            // After a timeout, the window may reach only the memory cache.
            disk.wait_for_queue_space(WINDOW_BYTES.into()).await.ok();
        }
        // Another checkpoint may have fetched the window during those waits.
        if let Some((_, fetch)) = self.find_pending(extent) {
            drop(permit);
            return fetch.await;
        }
        if let Some(cached) = shared.memory.find_extent(extent) {
            return Ok(Some(cached));
        }
        if let Some(disk) = &shared.disk
            && let Some(address) = disk.find_address(extent)
            && let Some(cached) = disk.read_extent(address, extent).await
        {
            return Ok(Some(cached));
        }
        let Some(window) = window else {
            let get = self.get_extent(extent, FetchKind::Demand);
            return self.cancel_blocking_get(extent, &permit, get).await;
        };
        shared.runtime.mark_coverage("log_window_fetched");
        let view = Self { policy: CachePolicy::ReadAndFill, ..self.clone() };
        let fetched = view.start_fetch(window, FetchKind::LogWindow, permit).await?;
        if let Some(fetched) = &fetched {
            shared.log_windows.lock().record_fetch(window, fetched.location.length);
        }
        Ok(fetched)
    }

    /// Caches a window like a segment. Among the server's own log entries, it would evict some that
    /// are still needed.
    pub(super) fn cache_log_window(&self, window: Extent) {
        self.shared.memory.insert_log_window(window.clone());
        if let Some(disk) = self.shared.disk.as_ref().filter(|_| !window.bytes.is_empty()) {
            disk.insert_log_window(window);
        }
    }
}
