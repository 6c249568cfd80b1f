//! Fills the caches for a volume whose clients come from another server.
//!
//! The bytes are not verified here. Like all cached bytes, each read verifies them.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::sync::atomic::{AtomicU64, Ordering};

use bytes::Bytes;
use futures::{StreamExt, stream};
use snapdisk_format::{Location, ObjectId, SegmentId, VolumeId};

use super::extent::{Extent, get_end};
use super::{ObjectCache, PrefetchKind};

/// One volume's warm-up is also limited to this fraction of the largest cache.
const WARM_UP_CAPACITY_DIVISOR: u64 = 8;
/// A longer extent is transferred in pieces, since a request thread copies each in one step.
pub const MAX_PIECE_BYTES: u32 = 1 << 20;
/// Pieces overlap by more than a block or a map page, so that one of them contains each.
const PIECE_OVERLAP_BYTES: u32 = 16 << 10;
const PIECE_STEP_BYTES: u32 = MAX_PIECE_BYTES - PIECE_OVERLAP_BYTES;
const SEGMENT_CONCURRENCY: usize = 8;

fn split_extent(extent: Location) -> impl Iterator<Item = Location> {
    let last_start = extent.length.saturating_sub(PIECE_OVERLAP_BYTES + 1);
    (0..=last_start).step_by(PIECE_STEP_BYTES as usize).map(move |start| Location {
        offset: extent.offset + start,
        length: MAX_PIECE_BYTES.min(extent.length - start),
        ..extent
    })
}

impl ObjectCache {
    fn get_warm_up_limit(&self) -> u64 {
        (self.get_prefetch_capacity() / WARM_UP_CAPACITY_DIVISOR)
            .min(self.shared.config.max_warm_up_bytes)
    }

    /// Returns the cached extents of `segment`, each with a number that is larger if it is newer.
    fn list_segment_extents(&self, segment: SegmentId) -> Vec<(u64, Location)> {
        let (object, shared) = (ObjectId::Segment(segment), &self.shared);
        let mut extents = Vec::from_iter(shared.disk.iter().flat_map(|it| it.list_extents(object)));
        let is_on_disk =
            |it| shared.disk.as_ref().is_some_and(|disk| disk.find_address(it).is_some());
        let in_memory = shared.memory.list_segment_extents(object).into_iter();
        extents.extend(in_memory.filter(|&it| !is_on_disk(it)).map(|extent| (u64::MAX, extent)));
        extents
    }

    /// Fetches the blocks of a volume that only the log of its previous owner references.
    pub async fn prefetch_logged_blocks(&self, locations: Vec<Location>) {
        let locations = Vec::from_iter(self.limit_pieces(locations.into_iter()));
        self.prefetch_locations(&locations, PrefetchKind::WorkingSet).await;
    }

    /// Fetches the newest segments of a segment `table` that `volume` has written.
    pub async fn prefetch_recent_segments(
        &self,
        volume: VolumeId,
        table: BTreeMap<SegmentId, u64>,
    ) {
        let segments = table.into_iter().rev().filter(|(segment, _)| segment.volume == volume);
        let total_bytes = &AtomicU64::new(0);
        let has_budget = || total_bytes.load(Ordering::Relaxed) < self.get_warm_up_limit();
        let prefetch_segment = |(segment, referenced_bytes)| async move {
            let extents = self.list_segment_extents(segment);
            let cached_bytes: u64 = extents.iter().map(|it| u64::from(it.1.length)).sum();
            if cached_bytes >= referenced_bytes {
                total_bytes.fetch_add(cached_bytes, Ordering::Relaxed);
                return;
            }
            // The table lacks the segment's length, so only a short piece shows its end.
            let object = ObjectId::Segment(segment);
            let pieces = split_extent(Location { object, offset: 0, length: u32::MAX });
            for piece in pieces.take_while(|_| has_budget()) {
                self.prefetch_locations(&[piece], PrefetchKind::WorkingSet).await;
                let length = self.find_cached_length(piece);
                total_bytes.fetch_add(length.into(), Ordering::Relaxed);
                if length < piece.length {
                    break;
                }
            }
        };
        let segments = stream::iter(segments.take_while(|_| has_budget()));
        segments.for_each_concurrent(SEGMENT_CONCURRENCY, prefetch_segment).await;
    }

    /// Returns how many bytes from the start of `piece` one cached extent has.
    fn find_cached_length(&self, piece: Location) -> u32 {
        let (start, shared) = (Location { length: 1, ..piece }, &self.shared);
        let in_memory = shared.memory.find_extent(start).map(|extent| extent.location);
        let on_disk = shared.disk.as_ref().and_then(|disk| disk.find_address(start));
        let ends = in_memory.into_iter().chain(on_disk.map(|it| it.extent)).map(get_end);
        ends.max().map_or(0, |end| (end - u64::from(piece.offset)).min(piece.length.into()) as u32)
    }

    /// Returns the most recently cached pieces of `segments`, newest first.
    pub async fn list_cached_pieces(
        &self,
        segments: impl Iterator<Item = SegmentId> + Send,
        max_count: usize,
    ) -> Vec<Location> {
        let mut extents = Vec::new();
        let mut meter = super::WorkMeter::new(self.get_runtime());
        for segment in segments {
            extents.extend(self.list_segment_extents(segment));
            meter.add_work(1).await;
        }
        extents.sort_unstable_by_key(|&extent| Reverse(extent));
        let pieces = extents.into_iter().flat_map(|(_, extent)| split_extent(extent));
        Vec::from_iter(self.limit_pieces(pieces).take(max_count))
    }

    fn limit_pieces(
        &self,
        pieces: impl Iterator<Item = Location>,
    ) -> impl Iterator<Item = Location> {
        let (mut total_bytes, limit) = (0, self.get_warm_up_limit());
        pieces.take_while(move |piece| {
            total_bytes += u64::from(piece.length);
            total_bytes <= limit
        })
    }

    /// Returns those of another server's `pieces` that this server should copy.
    pub fn select_absent_pieces(&self, pieces: Vec<Location>) -> Vec<Location> {
        let is_valid = |piece: &Location| {
            piece.length <= MAX_PIECE_BYTES && get_end(*piece) <= u32::MAX.into()
        };
        let pieces = self.limit_pieces(pieces.into_iter().filter(is_valid));
        pieces.filter(|&piece| self.find_cached_length(piece) < piece.length).collect()
    }

    /// Returns the unverified bytes of `piece`, or `None` unless it is cached.
    pub async fn read_cached_piece(&self, piece: Location) -> Option<Bytes> {
        if let Some(extent) = self.shared.memory.find_extent(piece) {
            return Some(extent.bytes.slice_ref(extent.get_slice(piece)));
        }
        let disk = self.shared.disk.as_ref()?;
        Some(disk.read_extent(disk.find_address(piece)?, piece).await?.bytes)
    }

    /// Caches another server's copy of `piece`, and waits until the next one may be requested.
    /// `bytes` must not be a slice of a larger buffer.
    pub async fn insert_piece(&self, piece: Location, bytes: Bytes) {
        if bytes.len() != piece.length as usize {
            return;
        }
        self.cache_extent(Extent { location: piece, bytes });
        self.pace_transfer(piece.length).await;
        if let Some(disk) = &self.shared.disk {
            disk.wait_for_queue_space(self.shared.config.background_fetch_budget_bytes as u64)
                .await
                .ok();
        }
    }
}
