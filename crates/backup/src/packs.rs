//! Reads ranges of segments from the packs of a backup.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use bytes::Bytes;
use futures::future::{BoxFuture, try_join_all};
use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use snapdisk_blockmap::map::{MapItem, read_segment_table};
use snapdisk_blockmap::object_cache::{ExtentSource, ObjectCache};
use snapdisk_format::page::get_segment;
use snapdisk_format::root::Root;
use snapdisk_format::{Location, SegmentId, VolumeId, keys};
use snapdisk_records::ObjectError;
use snapdisk_store::Store;
use tokio::sync::OnceCell;

use crate::format::{Pack, PackTable, PackedRange};
use crate::location::read_unproven_record;

/// About 12 MiB. The cache of tables is emptied at this count.
const MAX_CACHED_RANGE_COUNT: usize = 1 << 20;
const MAX_CONCURRENT_TABLE_READS: usize = 16;

impl PackTable {
    /// Describes the concatenation of `items`, which ascend by location.
    pub fn new(items: &[MapItem]) -> Self {
        let (mut table, mut pack_offset) = (Self::default(), 0);
        for items in items.chunk_by(|a, b| a.location.object == b.location.object) {
            let mut ranges: Vec<PackedRange> = Vec::new();
            for Location { offset, length, .. } in items.iter().map(|item| item.location) {
                match ranges.last_mut() {
                    Some(last) if last.0 + last.1 == offset => last.1 += length,
                    _ => ranges.push(PackedRange(offset, length, pack_offset)),
                }
                pack_offset += length;
            }
            table.segments.push((get_segment(items[0].location), ranges));
        }
        table
    }

    /// Returns the parts of `extent` that the pack has, in ascending order.
    fn find_ranges(&self, extent: Location) -> impl Iterator<Item = PackedRange> {
        let index = self.segments.binary_search_by_key(&get_segment(extent), |entry| entry.0);
        let ranges = index.map_or(&[][..], |index| &self.segments[index].1);
        let get_end = |range: &PackedRange| range.0.saturating_add(range.1);
        let (start, end) = (extent.offset, extent.offset.saturating_add(extent.length));
        let ranges = ranges[ranges.partition_point(|range| get_end(range) <= start)..].iter();
        ranges.take_while(move |range| range.0 < end).map(move |range| {
            let first = range.0.max(start);
            let length = get_end(range).min(end).saturating_sub(first);
            PackedRange(first, length, range.2.saturating_add(first - range.0))
        })
    }

    /// Removes the items that the pack has from `items`.
    pub fn remove_packed_items(&self, items: &mut BTreeMap<Location, MapItem>) {
        for (segment, ranges) in &self.segments {
            let object = snapdisk_format::ObjectId::Segment(*segment);
            for &PackedRange(offset, length, _) in ranges {
                let [start, end] = [offset, offset.saturating_add(length)].map(|offset| Location {
                    object,
                    offset,
                    length: 0,
                });
                items.extract_if(start..end, |_, _| true).for_each(drop);
            }
        }
    }

    fn count_ranges(&self) -> usize {
        self.segments.iter().map(|(_, ranges)| ranges.len() + 4).sum()
    }
}

/// Stored packs, and a cache of their tables.
pub(crate) struct PackSet {
    store: Store,
    /// By the volume that wrote their segments.
    packs: Mutex<BTreeMap<VolumeId, BTreeSet<Pack>>>,
    tables: Mutex<BTreeMap<Pack, Arc<OnceCell<Arc<PackTable>>>>>,
    cached_range_count: AtomicUsize,
}

impl PackSet {
    pub fn new(store: &Store, packs: impl IntoIterator<Item = Pack>) -> Arc<Self> {
        let set = Self {
            store: store.clone(),
            packs: Mutex::default(),
            tables: Mutex::default(),
            cached_range_count: AtomicUsize::new(0),
        };
        packs.into_iter().for_each(|pack| set.insert_pack(pack));
        Arc::new(set)
    }

    fn insert_pack(&self, pack: Pack) {
        self.packs.lock().entry(pack.first_segment.volume).or_default().insert(pack);
    }

    /// Adds a pack whose upload is confirmed.
    pub fn add_pack(&self, pack: Pack, table: Arc<PackTable>) {
        self.count_cached_table(&table);
        self.tables.lock().insert(pack, Arc::new(OnceCell::from(table)));
        self.insert_pack(pack);
    }

    pub fn list_packs(&self) -> Vec<Pack> {
        self.packs.lock().values().flatten().copied().collect()
    }

    /// Removes the items that a pack has from `items`.
    pub async fn remove_packed_items(
        &self,
        items: &mut BTreeMap<Location, MapItem>,
    ) -> Result<(), ObjectError> {
        let segments = items.keys().map(|&location| get_segment(location)).collect();
        let mut packs = self.list_packs();
        packs.retain(|pack| pack.may_contain_any(&segments));
        let mut tables = stream::iter(packs)
            .map(|pack| self.load_table(pack))
            .buffer_unordered(MAX_CONCURRENT_TABLE_READS);
        while let Some(table) = tables.try_next().await? {
            table.remove_packed_items(items);
        }
        Ok(())
    }

    fn count_cached_table(&self, table: &PackTable) {
        let count = self.cached_range_count.fetch_add(table.count_ranges(), Ordering::Relaxed);
        if count > MAX_CACHED_RANGE_COUNT {
            self.cached_range_count.store(0, Ordering::Relaxed);
            self.tables.lock().clear();
        }
    }

    async fn load_table(&self, pack: Pack) -> Result<Arc<PackTable>, ObjectError> {
        let cell = self.tables.lock().entry(pack).or_default().clone();
        cell.get_or_try_init(|| self.read_table(pack)).await.cloned()
    }

    async fn read_table(&self, pack: Pack) -> Result<Arc<PackTable>, ObjectError> {
        let (key, range) = (pack.get_key(), pack.get_table_range());
        let table = read_unproven_record(&self.store, &key, Some(range)).await?;
        self.count_cached_table(&table);
        Ok(Arc::new(table))
    }

    /// Returns `extent` with zeros for the ranges that no pack has, which fail any verification.
    /// Returns `None` if its first byte is such a range.
    async fn read_extent(&self, extent: Location) -> Result<Option<Bytes>, ObjectError> {
        let segment = get_segment(extent);
        let mut packs = Vec::new();
        if let Some(candidates) = self.packs.lock().get(&segment.volume) {
            let has_segment = |it: &&Pack| (it.first_segment..=it.last_segment).contains(&segment);
            packs.extend(candidates.iter().filter(has_segment));
        }
        let reads = packs.into_iter().map(|pack| self.read_parts(pack, extent));
        let parts = try_join_all(reads).await?.concat();
        let Some((_, first)) = parts.iter().find(|part| part.0 == 0) else { return Ok(None) };
        if first.len() == extent.length as usize {
            return Ok(Some(first.clone()));
        }
        let mut output = vec![0; extent.length as usize];
        for (offset, bytes) in parts {
            output[offset..][..bytes.len()].copy_from_slice(&bytes);
        }
        Ok(Some(output.into()))
    }

    /// Returns the parts of `extent` in `pack`, each with its offset in `extent`.
    async fn read_parts(
        &self,
        pack: Pack,
        extent: Location,
    ) -> Result<Vec<(usize, Bytes)>, ObjectError> {
        let ranges = Vec::from_iter(self.load_table(pack).await?.find_ranges(extent));
        let Some(&PackedRange(_, _, start)) = ranges.first() else { return Ok(Vec::new()) };
        // The ranges of one segment are consecutive in the pack.
        let length: u64 = ranges.iter().map(|range| u64::from(range.1)).sum();
        let (key, start) = (pack.get_key(), u64::from(start));
        let bytes = self.store.get_range(&key, start..start + length.max(1)).await?;
        let mut bytes = bytes.ok_or(ObjectError::Missing { key })?;
        let take_part = |PackedRange(offset, length, _)| {
            ((offset - extent.offset) as usize, bytes.split_to(bytes.len().min(length as usize)))
        };
        Ok(ranges.into_iter().map(take_part).collect())
    }
}

/// The objects in which a [`PackReader`] looks for a segment.
pub(crate) enum ReadOrder {
    PacksOnly,
    /// The packs have the pages of an earlier root that the cluster has collected.
    ClusterThenPacks(Store),
    /// The cluster has only the segments that a restore has written.
    PacksThenCluster(Store),
}

pub(crate) struct PackReader {
    packs: Arc<PackSet>,
    order: ReadOrder,
}

impl PackReader {
    /// Returns a view of `object_cache` that reads in `order`, and uses no cache.
    pub fn create_view(
        object_cache: &ObjectCache,
        packs: &Arc<PackSet>,
        order: ReadOrder,
    ) -> ObjectCache {
        object_cache.read_from_source(Arc::new(Self { packs: packs.clone(), order }))
    }

    async fn find_extent(&self, key: &str, extent: Location) -> Result<Option<Bytes>, ObjectError> {
        let start = u64::from(extent.offset);
        let range = start..start + u64::from(extent.length.max(1));
        match &self.order {
            ReadOrder::PacksOnly => self.packs.read_extent(extent).await,
            ReadOrder::ClusterThenPacks(store) => match store.get_range(key, range).await? {
                None => self.packs.read_extent(extent).await,
                bytes => Ok(bytes),
            },
            ReadOrder::PacksThenCluster(store) => match self.packs.read_extent(extent).await? {
                None => Ok(store.get_range(key, range).await?),
                bytes => Ok(bytes),
            },
        }
    }
}

impl ExtentSource for PackReader {
    fn read_extent(&self, extent: Location) -> BoxFuture<'_, Result<Bytes, ObjectError>> {
        async move {
            let key = keys::get_object_key(extent.object);
            self.find_extent(&key, extent).await?.ok_or(ObjectError::Missing { key })
        }
        .boxed()
    }
}

/// Returns the segments that `roots` reference.
pub(crate) async fn list_referenced_segments(
    object_cache: &ObjectCache,
    roots: &[Root],
) -> Result<BTreeSet<SegmentId>, ObjectError> {
    let reads = Vec::from_iter(roots.iter().map(|root| read_segment_table(object_cache, root)));
    let mut tables = stream::iter(reads).buffer_unordered(MAX_CONCURRENT_TABLE_READS);
    let mut segments = BTreeSet::new();
    while let Some(table) = tables.try_next().await? {
        segments.extend(table.into_keys());
    }
    Ok(segments)
}
