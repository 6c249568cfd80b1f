//! The block map: a copy-on-write radix tree whose pages are stored in segments.
//!
//! [`snapdisk_format::root`] describes its structure. Every operation loads the pages of one level
//! concurrently, so its number of store round trips follows the height of the tree.

mod diff;
mod lookup;
mod prefetch;
mod segment_writer;
mod stored_items;
mod table;
#[cfg(test)]
mod tests;
mod tree_writer;
mod unmapped;
mod write;

use std::ops::Range;

use bytes::Bytes;
use snapdisk_format::{BlockIndex, Location};

pub use self::diff::{Difference, diff_roots, diff_window, walk_root};
pub use self::lookup::find_blocks;
pub(crate) use self::lookup::{PageAccess, visit_blocks};
pub use self::prefetch::prefetch_upper_pages;
pub use self::stored_items::read_stored_items;
pub use self::table::read_segment_table;
pub use self::unmapped::{copy_blocks, write_streamed_blocks, write_unmapped_blocks};
pub use self::write::write_root;

/// The most pages that one operation loads at once. It bounds the operation's memory.
const PAGE_BATCH_COUNT: usize = 512;

/// New content for some blocks.
#[derive(Clone, Debug)]
pub enum Change {
    Zero(Range<BlockIndex>),
    /// Whole uncompressed blocks. Blocks of zeros are unmapped instead of stored.
    Raw {
        first_block: BlockIndex,
        data: Bytes,
    },
    /// A stored block that is copied into a new segment, such as one in a log entry.
    Copy {
        block: BlockIndex,
        location: Location,
    },
    /// A stored block that is already in a segment.
    Reference {
        block: BlockIndex,
        location: Location,
    },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum ItemKind {
    Block(BlockIndex),
    MapPage { first_block: BlockIndex },
    TablePage,
    RootPage,
}

/// Stored bytes that a root references.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct MapItem {
    pub kind: ItemKind,
    pub location: Location,
}

/// The items that compaction rewrites into new segments, in any order. An item is ignored if the
/// base root no longer references it, or if a [`Change`] covers it.
#[derive(Clone, Debug, Default)]
pub struct Relocation {
    pub items: Vec<MapItem>,
}
