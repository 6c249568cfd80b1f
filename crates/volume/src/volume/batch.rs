//! A batch: consecutive writes of one volume, which become durable together.
//!
//! Its blocks start in the write buffer and end in a log entry or a segment. The overlay points at
//! the batch, so that move needs no change to the overlay.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use bytes::Bytes;
use parking_lot::RwLock;
use rangemap::{RangeMap, RangeSet};
use snapdisk_blockmap::map::Change;
use snapdisk_format::block::{ObjectBuilder, VerifiedBlock, is_zero_block};
use snapdisk_format::log::{BatchLayout, StoredExtent};
use snapdisk_format::{BLOCK_SIZE, BlockIndex, Location, ObjectId, WriteSequence};
use snapdisk_log::InlineBlocks;
use snapdisk_log::replication::EvictedBlocks;

use crate::buffer::BufferPermit;

/// How often a task that waits for an evicted batch looks it up again.
pub(super) const EVICTED_BATCH_POLL_INTERVAL: Duration = Duration::from_millis(50);

pub(super) struct Batch {
    content: RwLock<Content>,
    /// Of its last write, or zero if it was created from a stored layout. Accessed only while the
    /// volume's state is locked.
    last_sequence: AtomicU64,
}

enum Content {
    Buffered {
        payloads: RangeMap<BlockIndex, Payload>,
        permit: BufferPermit,
    },
    /// `upload` holds the object's bytes until the store has confirmed them.
    Encoded {
        blocks: BlockTable,
        upload: Option<(Bytes, BufferPermit)>,
    },
    Evicted(EvictedBatch),
}

/// A batch that has left the write buffer in a store outage, and is on the replica disk.
#[derive(Clone)]
pub(super) struct EvictedBatch {
    blocks: Arc<dyn EvictedBlocks>,
    /// Its earlier share of the write buffer. A read of any block loads about as much.
    pub size_bytes: u64,
}

/// The whole blocks of one write. It keeps its own start, so a range map can split it.
#[derive(Clone)]
pub(super) enum Payload {
    Zeros,
    Data { first_block: BlockIndex, bytes: Bytes },
}

/// The content of consecutive blocks.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) enum Source {
    Zeros,
    Raw(Bytes),
    /// One block, with its stored bytes if the store may not have them yet.
    Stored(Location, Option<Bytes>),
    Evicted(EvictedBatch),
}

/// The searchable form of a [`BatchLayout`].
struct BlockTable {
    object: ObjectId,
    /// The blocks of each extent, and the position of its first block in `offsets`.
    extents: Vec<(Range<BlockIndex>, usize)>,
    /// The offset of each block, then the end of the last.
    offsets: Vec<u32>,
}

/// Appends a batch's payloads, in ascending order, to an object.
pub(super) struct BatchEncoder<'a> {
    builder: &'a mut ObjectBuilder,
    layout: BatchLayout,
}

impl PartialEq for Payload {
    /// Lets a range map merge adjacent zeros, without ever comparing data.
    fn eq(&self, other: &Self) -> bool {
        matches!((self, other), (Self::Zeros, Self::Zeros))
    }
}

impl PartialEq for EvictedBatch {
    fn eq(&self, other: &Self) -> bool {
        Arc::ptr_eq(&self.blocks, &other.blocks)
    }
}

impl Eq for EvictedBatch {}

impl std::fmt::Debug for EvictedBatch {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str("EvictedBatch")
    }
}

impl EvictedBatch {
    /// Copies `ranges` of the batch to `output`, which is zeroed and starts at `first_block`.
    /// Returns `None` if the replica cannot supply the batch, normally because it is now stored.
    pub async fn read_ranges(
        &self,
        ranges: Vec<Range<BlockIndex>>,
        first_block: BlockIndex,
        output: &mut [u8],
    ) -> Option<()> {
        let decode = |object: &[u8], index: BlockIndex, location| {
            let output = &mut output[(index - first_block) as usize * BLOCK_SIZE..];
            decode_block(object, index, location, &mut output[..BLOCK_SIZE])
        };
        self.visit_blocks(ranges, decode).await
    }

    /// Like [`Self::read_ranges`], but returns the blocks that are not zeros.
    pub async fn read_changes(&self, ranges: Vec<Range<BlockIndex>>) -> Option<Vec<Change>> {
        let mut changes = Vec::new();
        let decode = |object: &[u8], index: BlockIndex, location| {
            let mut data = vec![0; BLOCK_SIZE];
            decode_block(object, index, location, &mut data)?;
            changes.push(Change::Raw { first_block: index, data: data.into() });
            Some(())
        };
        self.visit_blocks(ranges, decode).await?;
        Some(changes)
    }

    async fn visit_blocks(
        &self,
        ranges: Vec<Range<BlockIndex>>,
        mut visit: impl FnMut(&[u8], BlockIndex, Location) -> Option<()>,
    ) -> Option<()> {
        let (layout, bytes) = self.blocks.read_blocks().await?;
        let ranges = RangeSet::from_iter(ranges);
        for (index, location) in layout.iterate_blocks() {
            if let Some(location) = location.filter(|_| ranges.contains(&index)) {
                visit(&bytes, index, location)?;
            }
        }
        Some(())
    }
}

fn decode_block(
    object: &[u8],
    index: BlockIndex,
    location: Location,
    output: &mut [u8],
) -> Option<()> {
    let bytes = object.get(location.offset as usize..)?.get(..location.length as usize)?;
    VerifiedBlock::verify(bytes, index, location).ok()?.decompress_into(output).ok()
}

impl Payload {
    fn get_source(&self, blocks: &Range<BlockIndex>) -> Source {
        match self {
            Self::Zeros => Source::Zeros,
            Self::Data { first_block, bytes } => {
                let get_offset = |block: BlockIndex| (block - *first_block) as usize * BLOCK_SIZE;
                Source::Raw(bytes.slice(get_offset(blocks.start)..get_offset(blocks.end)))
            }
        }
    }
}

impl Batch {
    pub fn new(permit: BufferPermit) -> Self {
        Self::from_content(Content::Buffered { payloads: RangeMap::new(), permit })
    }

    pub fn from_layout(layout: &BatchLayout) -> Self {
        Self::from_content(Content::Encoded { blocks: BlockTable::new(layout), upload: None })
    }

    fn from_content(content: Content) -> Self {
        Self { content: RwLock::new(content), last_sequence: AtomicU64::new(0) }
    }

    pub fn get_last_sequence(&self) -> WriteSequence {
        WriteSequence(self.last_sequence.load(Ordering::Relaxed))
    }

    pub fn set_last_sequence(&self, sequence: WriteSequence) {
        self.last_sequence.store(sequence.0, Ordering::Relaxed);
    }

    pub fn get_evicted_batch(&self) -> Option<EvictedBatch> {
        match &*self.content.read() {
            Content::Evicted(batch) => Some(batch.clone()),
            _ => None,
        }
    }

    pub fn add_permit(&self, added_permit: BufferPermit) {
        if let Content::Buffered { permit, .. } = &mut *self.content.write() {
            permit.merge(added_permit);
        }
    }

    pub fn insert_payload(&self, blocks: Range<BlockIndex>, payload: Payload) {
        match &mut *self.content.write() {
            Content::Buffered { payloads, .. } => payloads.insert(blocks, payload),
            _ => unreachable!("only a closed batch is encoded or evicted"),
        }
    }

    /// Visits `range`, all of which this batch has written, in ascending order.
    pub fn visit_sources(
        &self,
        range: Range<BlockIndex>,
        visit: &mut impl FnMut(Range<BlockIndex>, Source),
    ) {
        match &*self.content.read() {
            Content::Buffered { payloads, .. } => {
                for (blocks, payload) in payloads.overlapping(&range) {
                    let blocks = intersect_ranges(blocks, &range);
                    visit(blocks.clone(), payload.get_source(&blocks));
                }
            }
            Content::Evicted(batch) => visit(range, Source::Evicted(batch.clone())),
            Content::Encoded { blocks, upload } => {
                blocks.visit_sources(range, upload.as_ref().map(|(bytes, _)| bytes), visit)
            }
        }
    }

    /// Returns the payloads of a batch that has not been encoded.
    pub fn list_payloads(&self) -> Vec<(Range<BlockIndex>, Source)> {
        let mut sources = Vec::new();
        self.visit_sources(BlockIndex(0)..BlockIndex::MAX, &mut |blocks, source| {
            sources.push((blocks, source))
        });
        sources
    }

    /// Replaces the payloads with the object that is about to be uploaded, which keeps the permit.
    pub fn start_upload(&self, layout: &BatchLayout, bytes: Bytes) {
        let encoded = Content::Encoded { blocks: BlockTable::new(layout), upload: None };
        let mut content = self.content.write();
        let previous = std::mem::replace(&mut *content, encoded);
        if let (Content::Buffered { payloads, permit }, Content::Encoded { upload, .. }) =
            (previous, &mut *content)
        {
            *upload = Some((bytes, permit));
            drop(content);
            drop(payloads);
        }
    }

    /// Reverts [`Batch::start_upload`] with the same arguments, so that nothing names the segment.
    pub fn cancel_upload(&self, layout: &BatchLayout, object: &[u8]) {
        let mut payloads = RangeMap::new();
        for blocks in &layout.zero_ranges {
            payloads.insert(blocks.clone(), Payload::Zeros);
        }
        for (index, location) in layout.iterate_blocks() {
            let payload = location.map_or(Payload::Zeros, |location| {
                let mut bytes = vec![0; BLOCK_SIZE];
                decode_block(object, index, location, &mut bytes)
                    .expect("this process encoded the block");
                Payload::Data { first_block: index, bytes: bytes.into() }
            });
            payloads.insert(index..index + 1, payload);
        }
        let mut content = self.content.write();
        let Content::Encoded { upload, .. } = &mut *content else { unreachable!("not uploading") };
        let (_, permit) = upload.take().expect("a stored upload is not cancelled");
        *content = Content::Buffered { payloads, permit };
    }
}

impl InlineBlocks for Batch {
    fn append_to_object(&self, builder: &mut ObjectBuilder) -> BatchLayout {
        let mut encoder = BatchEncoder::new(builder);
        for (blocks, source) in self.list_payloads() {
            match source {
                Source::Raw(data) => encoder.append_data(blocks.start, &data),
                Source::Zeros => encoder.append_zeros(blocks),
                _ => unreachable!("blocks {blocks:?} have left the write buffer"),
            }
        }
        encoder.finish()
    }

    /// Frees the batch's share of the write buffer.
    fn mark_stored(&self, layout: &BatchLayout) {
        let stored = Content::Encoded { blocks: BlockTable::new(layout), upload: None };
        let previous = std::mem::replace(&mut *self.content.write(), stored);
        drop(previous);
    }

    fn evict(&self, copy: Arc<dyn EvictedBlocks>) {
        let mut content = self.content.write();
        let Content::Buffered { permit, .. } = &*content else {
            unreachable!("only a buffered batch is evicted")
        };
        let evicted = EvictedBatch { blocks: copy, size_bytes: permit.get_byte_count() };
        let previous = std::mem::replace(&mut *content, Content::Evicted(evicted));
        drop(content);
        drop(previous);
    }
}

impl BlockTable {
    fn new(layout: &BatchLayout) -> Self {
        let mut extents = Vec::with_capacity(layout.extents.len());
        let mut offsets = vec![layout.offset];
        let mut offset = layout.offset;
        for StoredExtent { first_block, block_lengths } in &layout.extents {
            extents
                .push((*first_block..*first_block + block_lengths.len() as u64, offsets.len() - 1));
            offsets.extend(block_lengths.iter().map(|&length| {
                offset += u32::from(length);
                offset
            }));
        }
        Self { object: layout.object, extents, offsets }
    }

    fn visit_sources(
        &self,
        range: Range<BlockIndex>,
        bytes: Option<&Bytes>,
        visit: &mut impl FnMut(Range<BlockIndex>, Source),
    ) {
        let first_extent = self.extents.partition_point(|(blocks, _)| blocks.end <= range.start);
        let mut next_block = range.start;
        for (blocks, position) in
            self.extents[first_extent..].iter().take_while(|(blocks, _)| blocks.start < range.end)
        {
            let overlap = intersect_ranges(blocks, &range);
            for block in overlap.start.iterate_until(overlap.end) {
                let position = position + (block - blocks.start) as usize;
                let (start, end) = (self.offsets[position], self.offsets[position + 1]);
                if start == end {
                    continue;
                }
                if next_block < block {
                    visit(next_block..block, Source::Zeros);
                }
                let location = Location { object: self.object, offset: start, length: end - start };
                visit(
                    block..block + 1,
                    Source::Stored(
                        location,
                        bytes.map(|bytes| bytes.slice(start as usize..end as usize)),
                    ),
                );
                next_block = block + 1;
            }
        }
        if next_block < range.end {
            visit(next_block..range.end, Source::Zeros);
        }
    }
}

impl<'a> BatchEncoder<'a> {
    pub fn new(builder: &'a mut ObjectBuilder) -> Self {
        let layout = BatchLayout {
            object: builder.get_object(),
            offset: builder.get_length(),
            zero_ranges: Vec::new(),
            extents: Vec::new(),
        };
        Self { builder, layout }
    }

    pub fn append_zeros(&mut self, blocks: Range<BlockIndex>) {
        self.layout.zero_ranges.push(blocks);
    }

    pub fn append_data(&mut self, first_block: BlockIndex, data: &[u8]) {
        let indices = first_block.iterate_until(BlockIndex::MAX);
        let lengths = indices.zip(data.chunks(BLOCK_SIZE)).map(|(index, block)| {
            if is_zero_block(block) {
                0
            } else {
                self.builder.append_block(index, block).length as u16
            }
        });
        match self.layout.extents.last_mut() {
            Some(last) if last.first_block + last.block_lengths.len() as u64 == first_block => {
                last.block_lengths.extend(lengths)
            }
            _ => self
                .layout
                .extents
                .push(StoredExtent { first_block, block_lengths: lengths.collect() }),
        }
    }

    pub fn finish(self) -> BatchLayout {
        self.layout
    }
}

pub(super) fn intersect_ranges<T: Copy + Ord>(left: &Range<T>, right: &Range<T>) -> Range<T> {
    left.start.max(right.start)..left.end.min(right.end)
}
