//! Verified reads of stored blocks and pages: from memory, then the disk, then the store.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::Either;
use futures::{FutureExt, StreamExt, stream};
use itertools::Itertools;
use parking_lot::Mutex;
use snapdisk_format::block::VerifiedBlock;
use snapdisk_format::page::Page;
use snapdisk_format::{BLOCK_SIZE, BlockIndex, DecodeError, Location, keys};
use snapdisk_records::ObjectError;

use super::disk::DiskCache;
use super::extent::{Extent, contains_location};
use super::fetch::{
    FetchKind, FetchResult, MAX_GAP_BYTES, find_copy_key, get_fetch_weight, plan_request,
};
use super::{ObjectCache, StoreRequest, WorkMeter};

/// A read of more blocks is part of a scan, and its blocks do not enter the block cache.
const MAX_SMALL_READ_BLOCK_COUNT: usize = 16;
const MAX_DISK_GAP_BYTES: u64 = 8 << 10;
const DISK_READ_CONCURRENCY: usize = 16;
const FETCH_CONCURRENCY: usize = 256;
/// The uncached attempts after a fetched copy has failed its verification.
const REFETCH_COUNT: usize = 3;
/// Decoding a page costs about as much as compressing this many blocks.
const PAGE_WORK_UNITS: usize = 2;
/// Work in progress overtakes the work that waits for the same limiter in order to start.
const REQUEST_BURST: Duration = Duration::from_secs(2);

/// The slowest source of the bytes of a read.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum ReadSource {
    #[default]
    Memory,
    Disk,
    /// It shared a GET that was already in flight.
    PendingFetch,
    Store,
}

/// A location that is still needed, with its index in the request.
type Item = (Location, usize);

/// One multi-location read. `consume` verifies the bytes of the location with the given index.
struct Read<'a, F> {
    object_cache: &'a ObjectCache,
    consume: F,
    is_caching_blocks: bool,
    /// The work of one `consume` call. A client's read has none, since it never yields.
    work_units: usize,
    meter: WorkMeter<'a>,
}

impl<'a, F: FnMut(usize, &[u8]) -> Result<(), DecodeError> + Send> Read<'a, F> {
    fn new(object_cache: &'a ObjectCache, work_units: usize, consume: F) -> Self {
        let meter = WorkMeter::new(object_cache.get_runtime());
        Self { object_cache, consume, is_caching_blocks: false, work_units, meter }
    }

    async fn read_items(
        mut self,
        items: impl Iterator<Item = Item> + Send,
    ) -> Result<ReadSource, ObjectError> {
        // With a disk, a block is copied only once its extent has left the memory.
        let is_caching_blocks = self.is_caching_blocks;
        self.is_caching_blocks &= self.object_cache.shared.disk.is_none();
        let mut missing = match self.object_cache.can_read_caches() {
            true => self.read_from_memory(items).await,
            false => items.collect(),
        };
        self.is_caching_blocks = is_caching_blocks;
        if missing.is_empty() {
            return Ok(ReadSource::Memory);
        }
        missing.sort_unstable();
        // Boxed, so that the future of a warm read stays small.
        Box::pin(self.read_from_disk_or_store(missing)).await
    }

    async fn read_from_memory(&mut self, items: impl Iterator<Item = Item>) -> Vec<Item> {
        let memory = &self.object_cache.shared.memory;
        let (mut missing, mut hit_count) = (Vec::new(), 0);
        let mut last_extent: Option<Extent> = None;
        for item @ (location, index) in items {
            self.meter.add_work(self.work_units).await;
            if !last_extent.as_ref().is_some_and(|last| contains_location(last.location, location))
            {
                last_extent = memory.find_extent(location);
                if (last_extent.is_none() || self.is_caching_blocks)
                    && let Some(block) = memory.get_block(location)
                    && (self.consume)(index, &block).is_ok()
                {
                    (last_extent, hit_count) = (None, hit_count + 1);
                    continue;
                }
            }
            match &last_extent {
                Some(extent) if self.consume_item(extent, item).is_ok() => hit_count += 1,
                _ => missing.push(item),
            }
        }
        self.object_cache.shared.counters.memory_hit_count.add(hit_count);
        missing
    }

    async fn read_from_disk_or_store(
        &mut self,
        mut items: Vec<Item>,
    ) -> Result<ReadSource, ObjectError> {
        let object_cache = self.object_cache;
        if let Some(disk) =
            object_cache.shared.disk.as_ref().filter(|_| object_cache.can_read_caches())
        {
            items = self.read_from_disk(disk, &items).await;
        }
        if items.is_empty() {
            return Ok(ReadSource::Disk);
        }
        object_cache.shared.counters.miss_count.add(items.len());
        self.read_from_store(&items).await
    }

    /// Returns the ascending `items` that the disk could not provide.
    async fn read_from_disk(&mut self, disk: &DiskCache, items: &[Item]) -> Vec<Item> {
        let (mut missing, mut reads, mut rest) = (Vec::new(), Vec::new(), items);
        while let Some(&first) = rest.first() {
            let address = disk.find_address(first.0);
            let cached = rest.iter().map(|item| item.0).take_while(|&location| {
                address.is_some_and(|address| contains_location(address.extent, location))
            });
            let Some((address, (extent, count))) =
                address.zip(plan_request(cached, MAX_DISK_GAP_BYTES))
            else {
                missing.push(first);
                rest = &rest[1..];
                continue;
            };
            if self.object_cache.can_fill_caches() {
                disk.record_read(extent);
            }
            let group = &rest[..count];
            reads.push(async move { (group, disk.read_extent(address, extent).await) });
            rest = &rest[count..];
        }
        let mut reads = stream::iter(reads).buffer_unordered(DISK_READ_CONCURRENCY);
        while let Some((group, extent)) = reads.next().await {
            self.consume_group(extent, group, &mut missing).await;
        }
        self.object_cache.shared.counters.disk_hit_count.add(items.len() - missing.len());
        missing.sort_unstable();
        missing
    }

    async fn read_from_store(&mut self, items: &[Item]) -> Result<ReadSource, ObjectError> {
        let (source, mut damaged) = self.fetch_items(items).await?;
        // The wrong bytes may have come from another server's cache, so the store is asked next.
        let objects = damaged.iter().map(|item| item.0.object).dedup();
        if objects.filter(|&object| self.object_cache.suspend_home_of(object)).count() > 0 {
            damaged.sort_unstable();
            damaged = Box::pin(self.fetch_items(&damaged)).await?.1;
        }
        if !damaged.is_empty() {
            for item in Box::pin(self.read_from_copies(damaged)).await {
                Box::pin(self.refetch_item(item)).await?;
            }
        }
        Ok(source)
    }

    /// Also returns those of the ascending `items` that have failed their verification.
    async fn fetch_items(
        &mut self,
        items: &[Item],
    ) -> Result<(ReadSource, Vec<Item>), ObjectError> {
        let object_cache = self.object_cache;
        let find_pending = |location| {
            object_cache.find_pending(location).filter(|_| object_cache.can_read_caches())
        };
        let (mut fetches, mut rest) = (Vec::new(), items);
        let mut source = ReadSource::PendingFetch;
        while let Some(&(first, _)) = rest.first() {
            let locations = rest.iter().map(|item| item.0);
            let (count, fetch) = if let Some((extent, fetch)) = find_pending(first) {
                let count = locations.take_while(|&next| contains_location(extent, next)).count();
                (count, Either::Left(object_cache.repeat_stalled_fetch(extent, fetch)))
            } else {
                source = ReadSource::Store;
                let unrequested = locations.take_while(|&next| find_pending(next).is_none());
                let (extent, count) =
                    plan_request(unrequested, MAX_GAP_BYTES).unwrap_or((first, 1));
                (count, Either::Right(object_cache.fetch_on_demand(extent)))
            };
            let group = &rest[..count];
            fetches.push(async move {
                let _request = object_cache.track_request(StoreRequest::Read(first));
                (group, fetch.await)
            });
            rest = &rest[count..];
        }
        let mut fetches = stream::iter(fetches).buffer_unordered(FETCH_CONCURRENCY).boxed();
        let mut damaged = Vec::new();
        while let Some((group, extent)) = fetches.next().await {
            let extent = match extent {
                Err(ObjectError::Missing { .. }) if find_copy_key(group[0].0.object).is_some() => {
                    None
                }
                extent => Some(extent?),
            };
            self.consume_group(extent, group, &mut damaged).await;
        }
        Ok((source, damaged))
    }

    /// Returns the `items` that no copy of a log entry has provided.
    async fn read_from_copies(&mut self, mut items: Vec<Item>) -> Vec<Item> {
        items.sort_unstable();
        let object_cache = self.object_cache;
        let (mut missing, mut fetches, mut rest) = (Vec::new(), Vec::new(), &items[..]);
        while let Some((extent, count)) =
            plan_request(rest.iter().map(|item| item.0), MAX_GAP_BYTES)
        {
            let group = &rest[..count];
            fetches.push(async move { (group, object_cache.get_copied_extent(extent).await) });
            rest = &rest[count..];
        }
        let mut fetches = stream::iter(fetches).buffer_unordered(FETCH_CONCURRENCY).boxed();
        while let Some((group, extent)) = fetches.next().await {
            if extent.is_some() {
                let key = keys::get_object_key(group[0].0.object);
                tracing::warn!(key, "reading the copy of a corrupt or missing log entry");
            }
            self.consume_group(extent, group, &mut missing).await;
        }
        missing
    }

    /// If a log entry and its copy both fail, returns the error that least justifies a loss of data.
    async fn refetch_item(&mut self, item: Item) -> Result<(), ObjectError> {
        let object = item.0.object;
        let result = self.refetch_from_key(keys::get_object_key(object), item).await;
        let (Err(error), Some(copy_key)) = (&result, find_copy_key(object)) else { return result };
        let Err(copy_error) = self.refetch_from_key(copy_key, item).await else { return Ok(()) };
        let rank_evidence = |error: &ObjectError| {
            let is_missing = matches!(error, ObjectError::Missing { .. });
            (error.is_damage(), !error.is_unproven_damage(), is_missing)
        };
        if rank_evidence(&copy_error) < rank_evidence(error) { Err(copy_error) } else { result }
    }

    async fn refetch_from_key(&mut self, key: String, item: Item) -> Result<(), ObjectError> {
        let mut attempt_count = 0;
        let cause = loop {
            let read =
                self.object_cache.get_extent_from_key(key.clone(), item.0, FetchKind::Demand);
            let Err(cause) = self.consume_item(&read.await?, item) else { return Ok(()) };
            attempt_count += 1;
            if attempt_count == REFETCH_COUNT {
                break cause;
            }
        };
        if self.object_cache.shared.fetcher.damage_proofs.is_required() {
            return Box::pin(self.read_whole_object(key, item)).await;
        }
        Err(ObjectError::from_decode_error(key, cause))
    }

    /// Only a whole body can be compared with its ETag.
    async fn read_whole_object(&mut self, key: String, item: Item) -> Result<(), ObjectError> {
        let ((location, index), shared) = (item, &self.object_cache.shared);
        let _guard = shared.fetcher.damage_proofs.read_lock.lock().await;
        let consume = Mutex::new(&mut self.consume);
        let decode = |bytes: &[u8]| {
            let rest = bytes.get(location.offset as usize..).unwrap_or_default();
            consume.lock()(index, &rest[..rest.len().min(location.length as usize)])
        };
        match shared.store.get_decoded(&key, decode).await? {
            Some(read) => read.value.map_err(|cause| ObjectError::from_decode_error(key, cause)),
            None => Err(ObjectError::Missing { key }),
        }
    }

    /// Appends the items of `group` that `extent` does not provide to `missing`.
    async fn consume_group(
        &mut self,
        extent: Option<Extent>,
        group: &[Item],
        missing: &mut Vec<Item>,
    ) {
        for &item in group {
            if extent.as_ref().is_none_or(|extent| self.consume_item(extent, item).is_err()) {
                missing.push(item);
            }
            self.meter.add_work(self.work_units).await;
        }
    }

    /// On a failure, also removes the cached copies of the item.
    fn consume_item(&mut self, extent: &Extent, item: Item) -> Result<(), DecodeError> {
        let (location, index) = item;
        let shared = &self.object_cache.shared;
        let bytes = extent.get_slice(location);
        let result = (self.consume)(index, bytes);
        if result.is_err() {
            shared.runtime.record_event(&crate::events::STORED_BYTES_FAILED_VERIFICATION);
            shared.memory.invalidate_location(location);
            shared.disk.iter().for_each(|disk| disk.invalidate_location(location));
        } else if self.is_caching_blocks {
            shared.memory.insert_block(location, bytes);
        }
        result
    }
}

impl ObjectCache {
    /// Until the result is dropped, a copy that keeps failing its verification is taken from a read
    /// of the whole object. So [`ObjectError::Corrupt`] is either proven, or marked as unproven.
    pub fn require_damage_proofs(&self) -> impl Drop + Send + use<> {
        self.shared.fetcher.damage_proofs.guards.clone()
    }

    /// Decompresses each block `i` into `output[(i - first_block) * BLOCK_SIZE..]`. A copy that
    /// fails its verification is fetched from the store again before it counts as corrupt.
    pub async fn read_blocks(
        &self,
        blocks: &[(BlockIndex, Location)],
        first_block: BlockIndex,
        output: &mut [u8],
    ) -> Result<(), ObjectError> {
        self.read_blocks_with_source(blocks, first_block, output).await.map(drop)
    }

    pub(crate) async fn read_blocks_with_source(
        &self,
        blocks: &[(BlockIndex, Location)],
        first_block: BlockIndex,
        output: &mut [u8],
    ) -> Result<ReadSource, ObjectError> {
        let mut read = Read::new(self, 0, |index, bytes: &[u8]| {
            let (block, location) = blocks[index];
            let output = &mut output[(block - first_block) as usize * BLOCK_SIZE..][..BLOCK_SIZE];
            VerifiedBlock::verify(bytes, block, location)?.decompress_into(output)
        });
        read.is_caching_blocks =
            self.can_fill_caches() && blocks.len() <= MAX_SMALL_READ_BLOCK_COUNT;
        read.read_items(list_block_items(blocks)).await
    }

    /// Returns the verified stored bytes of `blocks`, concatenated. They are not cached, since
    /// their copy will be.
    pub async fn read_stored_blocks(
        &self,
        blocks: &[(BlockIndex, Location)],
    ) -> Result<Bytes, ObjectError> {
        let mut length = 0;
        let mut offsets = Vec::with_capacity(blocks.len());
        for (_, location) in blocks {
            offsets.push(length);
            length += location.length as usize;
        }
        let mut output = vec![0; length];
        let object_cache = self.disable_cache_fill();
        let read = Read::new(&object_cache, 1, |index, bytes: &[u8]| {
            let (block, location) = blocks[index];
            VerifiedBlock::verify(bytes, block, location)?;
            output[offsets[index]..][..bytes.len()].copy_from_slice(bytes);
            Ok(())
        });
        read.read_items(list_block_items(blocks)).await?;
        Ok(output.into())
    }

    /// Passes the stored bytes of each location to `consume`, with its index and in any order.
    pub(super) async fn read_unverified(
        &self,
        locations: &[Location],
        mut consume: impl FnMut(usize, &[u8]) + Send,
    ) -> Result<(), ObjectError> {
        let read = Read::new(self, 1, |index, bytes: &[u8]| {
            consume(index, bytes);
            Ok(())
        });
        read.read_items(locations.iter().copied().zip(0..)).await.map(drop)
    }

    /// Passes the stored bytes of each location to `verify`, with its index, until it accepts them.
    pub(crate) async fn read_verified(
        &self,
        locations: impl Iterator<Item = Location> + Send,
        verify: impl FnMut(usize, &[u8]) -> Result<(), DecodeError> + Send,
    ) -> Result<(), ObjectError> {
        Read::new(self, 1, verify).read_items(locations.zip(0..)).await.map(drop)
    }

    /// Returns a page if it is in the cache of decoded pages.
    pub(crate) fn get_cached_page<P: Page + Send + Sync + 'static>(
        &self,
        location: Location,
    ) -> Option<Arc<P>> {
        self.shared.memory.get_page(location).filter(|_| self.can_read_caches())
    }

    pub(crate) fn cache_page<P: Page + Send + Sync + 'static>(
        &self,
        location: Location,
        page: Arc<P>,
    ) {
        if self.can_fill_caches() {
            self.shared.memory.insert_page(location, page);
        }
    }

    pub(crate) async fn load_page<P: Page + Send + Sync + 'static>(
        &self,
        location: Location,
    ) -> Result<Arc<P>, ObjectError> {
        match self.get_cached_page(location) {
            Some(page) => Ok(page),
            None => Ok(self.load_pages(&[location]).boxed().await?.swap_remove(0)),
        }
    }

    /// Returns the pages at `locations`, in that order. Missing ones are read concurrently.
    pub(crate) async fn load_pages<P: Page + Send + Sync + 'static>(
        &self,
        locations: &[Location],
    ) -> Result<Vec<Arc<P>>, ObjectError> {
        let mut pages: Vec<_> =
            locations.iter().map(|&location| self.get_cached_page(location)).collect();
        let items = locations.iter().copied().zip(0..);
        let missing: Vec<Item> = items.filter(|item| pages[item.1].is_none()).collect();
        self.shared.counters.page_decode_count.add(missing.len());
        let read = Read::new(self, PAGE_WORK_UNITS, |index, bytes: &[u8]| {
            let page = Arc::new(P::decode(bytes, locations[index])?);
            self.cache_page(locations[index], page.clone());
            pages[index] = Some(page);
            Ok(())
        });
        read.read_items(missing.into_iter()).await?;
        Ok(pages.into_iter().map(|page| page.expect("the read consumed every item")).collect())
    }

    pub(super) async fn fetch_on_demand(&self, extent: Location) -> Result<Extent, ObjectError> {
        self.repeat_stalled_fetch(extent, self.try_fetch(extent).boxed()).await
    }

    pub(super) async fn try_fetch(&self, extent: Location) -> FetchResult {
        let weight = get_fetch_weight(extent);
        if !self.can_fill_caches() {
            if let Some(limiter) = &self.request_limiter {
                limiter.acquire_tokens_with_burst(1, REQUEST_BURST).await;
            }
            // An outage of another store must not use up the budget of checkpoints.
            if self.extent_source.is_some() {
                return self.get_extent(extent, FetchKind::Demand).await.map(Some);
            }
            if self.can_share_log_window(extent) {
                return self.fetch_logged_extent(extent).boxed().await;
            }
            // These reads are background work, which must not queue ahead of clients.
            let permit = self.reserve_unshared_fetch(extent).await;
            self.pace_transfer(extent.length).await;
            let get = self.get_extent(extent, FetchKind::Demand);
            return self.cancel_blocking_get(extent, &permit, get).await;
        }
        let is_probe = self.check_rejection(extent.object).await?;
        let permit = self.get_demand_budget().reserve(self.tenant, weight).await;
        if let Some(error) = self.find_rejection(extent.object).filter(|_| !is_probe) {
            return Err(error.into());
        }
        // Another fetch may have completed since the caller searched the memory.
        match self.shared.memory.find_extent(extent) {
            Some(cached) => Ok(Some(cached)),
            None => self.start_fetch(extent, FetchKind::Demand, permit).await,
        }
    }
}

fn list_block_items(blocks: &[(BlockIndex, Location)]) -> impl Iterator<Item = Item> + Send {
    (0..blocks.len()).map(|index| (blocks[index].1, index))
}
