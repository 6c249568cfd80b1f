//! Access to the content of immutable objects: uploads, caches and fetching.
//!
//! The caches hold stored byte ranges, indexed by object and offset. Objects never change and
//! their identifiers are never reused, so a cached range is never stale and forks share it.
//! Blocks and pages carry checksums that cover their identity, and are verified on every read.
//! So no cache is trusted, and any of them may drop anything.

mod config;
mod disk;
mod disk_layout;
mod disk_ring;
mod extent;
mod fetch;
#[cfg(test)]
pub(crate) mod fixture;
mod log_windows;
mod memory;
mod peer_fetch;
mod prefetch;
mod read;
mod read_chunks;
mod request_monitor;
mod stalled_fetches;
mod statistics;
#[cfg(test)]
mod tests;
mod warm_up;
mod work_meter;

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::OptionFuture;
use parking_lot::Mutex;
use snapdisk_format::{ObjectId, SegmentId, VolumeId, keys};
use snapdisk_runtime::{
    Disk, FairBudget, FairPermit, Instant, RateLimiter, Runtime, TenantId, Watch,
};
use snapdisk_store::{PacingPolicy, Priority, Store};

pub use self::config::ObjectCacheConfig;
use self::disk::DiskCache;
use self::disk_ring::DiskContext;
use self::extent::Extent;
pub use self::fetch::ExtentSource;
use self::fetch::Fetcher;
use self::log_windows::LogWindows;
use self::memory::{MemoryCache, MemoryCapacities};
use self::peer_fetch::PeerFetcher;
pub use self::peer_fetch::SegmentHomes;
pub(crate) use self::prefetch::PrefetchKind;
use self::prefetch::SpeculationBudget;
pub(crate) use self::read::ReadSource;
use self::request_monitor::RequestMonitor;
pub use self::request_monitor::StoreRequest;
use self::statistics::Counters;
pub use self::statistics::ObjectCacheStatistics;
pub use self::warm_up::MAX_PIECE_BYTES;
pub(crate) use self::work_meter::WorkMeter;
use crate::open_snapshots::OpenSnapshots;
use crate::read_rate::ReadRate;
use snapdisk_records::ObjectError;

/// Small segments have this fraction of the segments' budget, so that a snapshot does not queue
/// behind large ones.
const SMALL_SEGMENT_BUDGET_DIVISOR: usize = 4;
/// The blocks that checkpoints have read but not yet appended have this fraction in addition.
const COPY_BUDGET_DIVISOR: usize = 4;
/// A PUT that keeps failing keeps its segment.
const LARGE_SEGMENT_HEADROOM_BYTES: u32 = 24 << 20;
const SMALL_SEGMENT_HEADROOM_BYTES: u32 = 8 << 20;
/// For all readers together. Each task holds the locations of the blocks that it will fetch.
const PREFETCH_TASK_COUNT: usize = 160;
const PREFETCH_HEADROOM_TASK_COUNT: u32 = 64;
const PACED_UPLOAD_DURATION: Duration = Duration::from_secs(1);
const MAX_SMALL_SEGMENT_BYTES: u64 = 2 << 20;
/// A snapshot or an API call may wait for a shorter transfer.
const MIN_PACED_TRANSFER_BYTES: u32 = 128 << 10;
const LARGE_BATCH_FACTOR: usize = 4;

/// One per process. It outlives the server's incarnations.
#[derive(Clone)]
pub struct ObjectCache {
    shared: Arc<Shared>,
    policy: CachePolicy,
    is_caching_uploads: bool,
    /// Replaces the shared store for uploads.
    upload_store: Option<Arc<Store>>,
    /// Replaces the shared store for the ranged GETs that fill no cache, which no other view shares.
    direct_store: Option<Arc<Store>>,
    /// Returns whether writes or a call wait for this view's checkpoint. `None` for other views.
    is_urgent: Option<Arc<dyn Fn() -> bool + Send + Sync>>,
    /// Present in the view of one attempt of a checkpoint.
    monitor: Option<Arc<RequestMonitor>>,
    /// Replaces the store and the fetch budgets for reads. Only with `CachePolicy::Bypass`.
    extent_source: Option<Arc<dyn ExtentSource>>,
    /// Whose share of the fetch budgets the reads use. The default is the server's own work.
    tenant: TenantId,
    /// Multiplies the number of pages or blocks that an operation on a map reads at once.
    batch_factor: usize,
    request_limiter: Option<Arc<RateLimiter>>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum CachePolicy {
    ReadAndFill,
    /// For bytes that are needed once, and must not evict others.
    ReadOnly,
    Bypass,
}

struct Shared {
    runtime: Runtime,
    store: Store,
    config: ObjectCacheConfig,
    memory: MemoryCache,
    disk: Option<DiskCache>,
    fetcher: Fetcher,
    peer_fetcher: PeerFetcher,
    background_limiter: Option<RateLimiter>,
    is_bandwidth_limit_removed: Watch<bool>,
    speculation: Mutex<SpeculationBudget>,
    /// Of all streams that read from the memory queue.
    sequential_rate: Mutex<ReadRate>,
    prefetch_task_slots: FairBudget,
    large_segment_reserve: FairBudget,
    small_segment_reserve: FairBudget,
    copy_budget: FairBudget,
    log_windows: Mutex<LogWindows>,
    counters: Arc<Counters>,
    open_snapshots: OpenSnapshots,
}

impl ObjectCache {
    pub fn get_open_snapshots(&self) -> &OpenSnapshots {
        &self.shared.open_snapshots
    }

    /// Recovers the content of `disk`, as far as it can be read within a few seconds.
    pub async fn open(
        runtime: Runtime,
        store: Store,
        config: ObjectCacheConfig,
        disk: Option<Arc<dyn Disk>>,
    ) -> Self {
        let counters = Arc::<Counters>::default();
        let disk = disk.filter(|_| config.disk_cache_bytes > 0);
        let capacities = MemoryCapacities::new(config.memory_cache_bytes, disk.is_some());
        let disk = disk.map(|disk| {
            let context =
                DiskContext { runtime: runtime.clone(), disk, counters: counters.clone() };
            DiskCache::open(context, config.disk_cache_bytes, capacities)
        });
        let disk = OptionFuture::from(disk).await;
        let small_segment_bytes = config.segment_budget_bytes / SMALL_SEGMENT_BUDGET_DIVISOR;
        let shared = Shared {
            memory: MemoryCache::new(capacities),
            fetcher: Fetcher::new(&config),
            peer_fetcher: PeerFetcher::new(&config),
            background_limiter: (config.background_bytes_per_second)
                .map(|rate| RateLimiter::new(runtime.clone(), rate.get() as f64)),
            is_bandwidth_limit_removed: Watch::default(),
            speculation: Mutex::default(),
            sequential_rate: Mutex::default(),
            open_snapshots: OpenSnapshots::default(),
            prefetch_task_slots: FairBudget::with_headroom(
                PREFETCH_TASK_COUNT,
                PREFETCH_HEADROOM_TASK_COUNT,
            ),
            large_segment_reserve: FairBudget::with_headroom(
                config.segment_budget_bytes - small_segment_bytes,
                LARGE_SEGMENT_HEADROOM_BYTES,
            ),
            small_segment_reserve: FairBudget::with_headroom(
                small_segment_bytes,
                SMALL_SEGMENT_HEADROOM_BYTES,
            ),
            copy_budget: FairBudget::new(config.segment_budget_bytes / COPY_BUDGET_DIVISOR),
            log_windows: Mutex::default(),
            runtime,
            store,
            config,
            disk,
            counters,
        };
        Self {
            shared: Arc::new(shared),
            policy: CachePolicy::ReadAndFill,
            is_caching_uploads: true,
            upload_store: None,
            direct_store: None,
            is_urgent: None,
            monitor: None,
            extent_source: None,
            tenant: TenantId::default(),
            batch_factor: 1,
            request_limiter: None,
        }
    }

    pub fn get_config(&self) -> &ObjectCacheConfig {
        &self.shared.config
    }

    pub fn get_statistics(&self) -> ObjectCacheStatistics {
        self.shared.counters.get_statistics()
    }

    pub fn list_fetch_budgets(&self) -> [&FairBudget; 4] {
        let [first, second, third] = self.shared.fetcher.list_budgets();
        [first, second, third, &self.shared.peer_fetcher.serving_budget]
    }

    pub fn list_segment_budgets(&self) -> [&FairBudget; 3] {
        let Shared { large_segment_reserve, small_segment_reserve, copy_budget, .. } =
            &*self.shared;
        [large_segment_reserve, small_segment_reserve, copy_budget]
    }

    /// Reduces the budgets of GETs. Checkpoints free memory, so theirs stay, as do those of segments.
    pub fn set_memory_pressure(&self, has_memory_pressure: bool) {
        self.shared.fetcher.set_memory_pressure(has_memory_pressure);
        self.shared.peer_fetcher.serving_budget.set_memory_pressure(has_memory_pressure);
    }

    pub fn get_memory_cache_used_bytes(&self) -> u64 {
        self.shared.memory.get_used_bytes()
    }

    /// Sets the capacity of the memory caches to `total_bytes`, and evicts what exceeds it.
    pub fn resize_memory_cache(&self, total_bytes: u64) {
        self.shared.memory.resize(MemoryCapacities::new(total_bytes, self.shared.disk.is_some()));
    }

    /// Returns a view whose reads use only the store and cache nothing, to verify its content.
    pub fn bypass_caches(&self) -> Self {
        Self { policy: CachePolicy::Bypass, ..self.clone() }
    }

    /// Like [`Self::bypass_caches`], but reads through `store`, which may limit its retries.
    pub fn bypass_caches_with_store(&self, store: &Store) -> Self {
        Self { direct_store: Some(Arc::new(store.clone())), ..self.bypass_caches() }
    }

    /// Returns a view whose uploads and unshared reads fail as those of [`Store::limit_retries`] do.
    pub fn limit_retries(&self) -> Self {
        let store = Some(Arc::new(self.shared.store.limit_retries()));
        Self { upload_store: store.clone(), direct_store: store, ..self.clone() }
    }

    /// Like [`Self::bypass_caches`], but reads from `source`. The caller bounds the memory of its reads.
    pub fn read_from_source(&self, source: Arc<dyn ExtentSource>) -> Self {
        Self { extent_source: Some(source), ..self.bypass_caches() }
    }

    /// Returns a view whose reads use the caches but add nothing to them, for background work.
    pub fn disable_cache_fill(&self) -> Self {
        let policy = if self.can_read_caches() { CachePolicy::ReadOnly } else { self.policy };
        Self { policy, ..self.clone() }
    }

    /// Returns a view that caches the segments that it uploads only if `is_caching_uploads`.
    pub fn set_upload_caching(&self, is_caching_uploads: bool) -> Self {
        Self { is_caching_uploads, ..self.clone() }
    }

    /// Returns a view that paces its uploads, until `is_awaited` or another segment needs memory.
    pub fn pace_uploads(&self, is_awaited: impl Fn() -> bool + Send + Sync + 'static) -> Self {
        let (store, reserves) = (&self.shared.store, self.list_segment_budgets().map(Clone::clone));
        let is_awaited =
            Arc::new(move || reserves.iter().any(FairBudget::is_exhausted) || is_awaited());
        let policy = PacingPolicy { max_duration: PACED_UPLOAD_DURATION, is_awaited };
        Self { upload_store: Some(Arc::new(store.pace_uploads(policy))), ..self.clone() }
    }

    /// Returns a view for a checkpoint, whose requests have the lowest priority unless `is_urgent`.
    pub fn assign_checkpoint(&self, is_urgent: impl Fn() -> bool + Send + Sync + 'static) -> Self {
        Self { is_urgent: Some(Arc::new(is_urgent)), ..self.clone() }
    }

    /// Returns a view whose GETs count against the share of `volume`.
    pub fn assign_volume(&self, volume: VolumeId) -> Self {
        Self { tenant: TenantId(volume.0), ..self.clone() }
    }

    /// Returns a view that uses more memory and fewer round trips to walk or rewrite a large map.
    pub fn enlarge_batches(&self) -> Self {
        Self { batch_factor: LARGE_BATCH_FACTOR, ..self.clone() }
    }

    /// Returns a view that fills no cache, and charges each of its GETs to `limiter`.
    pub fn limit_requests(&self, limiter: Arc<RateLimiter>) -> Self {
        Self { request_limiter: Some(limiter), ..self.disable_cache_fill() }
    }

    pub(crate) fn scale_batch_count(&self, count: usize) -> usize {
        count * self.batch_factor
    }

    /// Creates a segment, and caches it once the upload is confirmed.
    pub async fn upload_segment(
        &self,
        segment: SegmentId,
        bytes: Bytes,
    ) -> Result<(), ObjectError> {
        let object = ObjectId::Segment(segment);
        let store = self.upload_store.as_deref().unwrap_or(&self.shared.store);
        let is_urgent = self.is_urgent.clone();
        let store = store.override_priority(move || {
            is_urgent.as_ref().and_then(|is_urgent| (!is_urgent()).then_some(Priority::Background))
        });
        let _request = self.track_request(StoreRequest::Upload(segment));
        store.create_immutable(&keys::get_object_key(object), bytes.clone()).await?;
        self.shared.counters.uploaded_segment_count.add(1);
        self.shared.counters.uploaded_segment_bytes.add(bytes.len());
        if self.is_caching_uploads {
            if self.monitor.is_some() {
                self.shared.disk.iter().for_each(DiskCache::expect_checkpoint_segment);
            }
            self.cache_object(object, bytes);
        }
        Ok(())
    }

    /// Caches a whole object that exists in the store, such as a committed log entry.
    pub fn cache_object(&self, object: ObjectId, bytes: Bytes) {
        self.cache_extent(Extent::new(object, 0, bytes));
    }

    pub(crate) fn get_runtime(&self) -> &Runtime {
        &self.shared.runtime
    }

    pub(crate) fn get_store(&self) -> &Store {
        &self.shared.store
    }

    pub(crate) fn get_sequential_rate(&self) -> ReadRate {
        *self.shared.sequential_rate.lock()
    }

    pub(crate) fn record_sequential_read(&self, block_count: u64, now: Instant) {
        self.shared.sequential_rate.lock().add_blocks(block_count, now);
    }

    /// Returns how many bytes all streams together can read ahead into memory. The rest of the space
    /// is for the overwritten blocks that a fetched range includes, and for other fetches.
    pub(crate) fn get_readahead_capacity(&self) -> u64 {
        self.shared.memory.capacities.segment_extents * 5 / 8
    }

    /// Returns how many prefetched bytes the largest cache holds.
    pub(crate) fn get_prefetch_capacity(&self) -> u64 {
        let disk_capacity = self.shared.disk.as_ref().map_or(0, DiskCache::get_segment_capacity);
        disk_capacity.max(self.get_readahead_capacity())
    }

    /// Returns how many bytes of the newest log entries the largest cache holds.
    pub fn get_log_cache_capacity(&self) -> u64 {
        let disk_capacity = self.shared.disk.as_ref().map_or(0, DiskCache::get_log_capacity);
        disk_capacity.max(self.shared.memory.capacities.log_extents)
    }

    /// Reserves the memory for building and uploading a segment. The holder must not wait for
    /// another reservation until it has handed this one to an upload.
    pub(crate) async fn reserve_segment(&self, volume: VolumeId, length: u64) -> FairPermit {
        let reserve = match length <= MAX_SMALL_SEGMENT_BYTES {
            true => &self.shared.small_segment_reserve,
            false => &self.shared.large_segment_reserve,
        };
        reserve.reserve(TenantId(volume.0), length.try_into().unwrap_or(u32::MAX)).await
    }

    /// Reserves the buffer for the blocks that a checkpoint reads at once. It must precede every
    /// reservation of a segment. The callers of other views bound their own memory.
    pub(crate) async fn reserve_copy_buffer(&self, length: u32) -> Option<FairPermit> {
        self.monitor.as_ref().filter(|_| length > 0)?;
        Some(self.shared.copy_budget.reserve(self.tenant, length).await)
    }

    /// Returns `None` if a further readahead or neighborhood prefetch must be skipped.
    pub(crate) fn try_reserve_prefetch_task(&self) -> Option<FairPermit> {
        self.shared.prefetch_task_slots.try_reserve(self.tenant, 1)
    }

    /// The server's own reads of a segment count against the volume that wrote it.
    fn get_tenant(&self, object: ObjectId) -> TenantId {
        match object {
            ObjectId::Segment(segment) if self.tenant == TenantId::default() => {
                TenantId(segment.volume.0)
            }
            _ => self.tenant,
        }
    }

    /// Waits until a background transfer of `length` bytes may start.
    pub(crate) async fn pace_transfer(&self, length: u32) {
        if let Some(limiter) = &self.shared.background_limiter
            && length >= MIN_PACED_TRANSFER_BYTES
        {
            tokio::select! {
                biased;
                () = self.shared.is_bandwidth_limit_removed.wait_until(|&is_removed| is_removed) => {}
                () = limiter.acquire_tokens(length.into()) => {}
            }
        }
    }

    /// Lets all background transfers start at once, also those that are waiting.
    pub fn remove_bandwidth_limit(&self) {
        self.shared.is_bandwidth_limit_removed.update(|is_removed| *is_removed = true);
    }

    fn can_read_caches(&self) -> bool {
        self.policy != CachePolicy::Bypass
    }

    fn can_fill_caches(&self) -> bool {
        self.policy == CachePolicy::ReadAndFill
    }

    fn cache_extent(&self, extent: Extent) {
        if extent.bytes.is_empty() {
            return;
        }
        self.shared.memory.insert_extent(extent.clone());
        if let Some(disk) = &self.shared.disk {
            disk.insert_extent(extent);
        }
    }
}
