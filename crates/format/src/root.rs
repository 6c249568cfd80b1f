//! The root of a block map.
//!
//! The map is a radix tree. A slot of a page at level `n` covers `1 << (slot_bits * n)` blocks,
//! so leaves are at level 0. The root page contains the top page of the tree and leads to the
//! segment table. The table counts blocks and map pages. It omits the table's own pages and the
//! root page, whose sizes would depend on it: their locations are in the root page and the root.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::page::{MAX_SLOT_BITS, MapPage, Page, TablePage};
use crate::{BlockIndex, Location, SegmentId};

/// One immutable state of a volume's content. The default is all zeros.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Root {
    /// The page that leads to the block map and to the table of referenced segments.
    pub page: Option<Location>,
    /// The number of blocks that hold data.
    pub mapped_block_count: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RootPage {
    pub geometry: Geometry,
    pub top_page: Arc<MapPage>,
    pub table: SegmentTable,
}

impl Page for RootPage {
    const MAGIC: [u8; 4] = *b"SDRP";

    fn get_heap_size(&self) -> usize {
        self.top_page.get_heap_size()
            + match &self.table {
                SegmentTable::Inline(page) => page.get_heap_size(),
                SegmentTable::Paged(references) => size_of_val(&**references),
            }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum SegmentTable {
    Inline(TablePage),
    /// In ascending order of segment.
    Paged(Vec<TablePageReference>),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TablePageReference {
    pub first_segment: SegmentId,
    pub entry_count: u32,
    pub segment: SegmentId,
    pub offset: u32,
    pub length: u32,
}

impl TablePageReference {
    pub fn get_location(&self) -> Location {
        let object = crate::ObjectId::Segment(self.segment);
        Location { object, offset: self.offset, length: self.length }
    }
}

/// The shape of a map's tree.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(into = "(u8, u8)", try_from = "(u8, u8)")]
pub struct Geometry {
    slot_bits: u8,
    top_level: u8,
}

impl Geometry {
    /// Returns the shape of a single leaf. `slot_bits` is clamped to the supported range.
    pub fn new(slot_bits: u8) -> Self {
        Self { slot_bits: slot_bits.clamp(1, MAX_SLOT_BITS), top_level: 0 }
    }

    pub fn get_top_level(self) -> u8 {
        self.top_level
    }

    /// Returns the number of blocks that a slot at `level` covers.
    pub fn get_slot_span(self, level: u8) -> u64 {
        1 << (self.slot_bits * level)
    }

    /// Returns the number of blocks that a page at `level` covers.
    pub fn get_page_span(self, level: u8) -> u64 {
        self.get_slot_span(level + 1)
    }

    /// Returns the number of blocks that the tree covers.
    pub fn get_capacity(self) -> u64 {
        self.get_page_span(self.top_level)
    }

    /// Returns the slot that covers `block` in a page at `level`.
    pub fn get_slot(self, level: u8, block: BlockIndex) -> u8 {
        ((block.0 & (self.get_page_span(level) - 1)) >> (self.slot_bits * level)) as u8
    }

    /// Returns the first block of the page at `level` that covers `block`.
    pub fn get_page_start(self, level: u8, block: BlockIndex) -> BlockIndex {
        BlockIndex(block.0 & !(self.get_page_span(level) - 1))
    }

    /// Adds levels until the tree covers `block`, which is the index of a 64-bit byte offset.
    pub fn grow_to_cover(mut self, block: BlockIndex) -> Self {
        assert!(block.0 <= u64::MAX / crate::BLOCK_SIZE as u64, "block {block} has no byte offset");
        while block.0 >= self.get_capacity() {
            self.top_level += 1;
        }
        self
    }
}

impl From<Geometry> for (u8, u8) {
    fn from(geometry: Geometry) -> Self {
        (geometry.slot_bits, geometry.top_level)
    }
}

impl TryFrom<(u8, u8)> for Geometry {
    type Error = &'static str;

    fn try_from((slot_bits, top_level): (u8, u8)) -> Result<Self, Self::Error> {
        let is_valid = (1..=MAX_SLOT_BITS).contains(&slot_bits)
            && u32::from(slot_bits) * (u32::from(top_level) + 1) < u64::BITS;
        is_valid.then_some(Self { slot_bits, top_level }).ok_or("unsupported tree geometry")
    }
}
