//! The block map.
#![allow(unused)]
use crate::error::ObjectError;
use crate::storage::Storage;
use bytes::Bytes;
use snapdisk_format::root::Root;
use snapdisk_format::*;
use std::collections::BTreeMap;
use std::ops::Range;
#[derive(Clone, Debug)]
pub enum Change {
    Zero(Range<BlockIndex>),
    Raw { first_block: BlockIndex, data: Bytes },
    Copy { block: BlockIndex, location: Location },
    Reference { block: BlockIndex, location: Location },
}
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum ItemKind {
    Block(BlockIndex),
    MapPage { first_block: BlockIndex },
    TablePage,
    RootPage,
}
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct MapItem {
    pub kind: ItemKind,
    pub location: Location,
}
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Difference {
    Removed(MapItem),
    Added(MapItem),
}
#[derive(Clone, Debug, Default)]
pub struct Relocation {
    pub items: Vec<MapItem>,
}
pub async fn write_root(
    storage: &Storage,
    base: &Root,
    changes: Vec<Change>,
    relocation: &Relocation,
    allocate_segment: &(dyn Fn() -> SegmentId + Sync),
) -> Result<Root, ObjectError> {
    todo!()
}
pub async fn read_segment_table(
    storage: &Storage,
    root: &Root,
) -> Result<BTreeMap<SegmentId, u64>, ObjectError> {
    todo!()
}
pub async fn walk_root(
    storage: &Storage,
    root: &Root,
    visit: impl FnMut(MapItem) + Send,
) -> Result<(), ObjectError> {
    todo!()
}
pub async fn diff_roots(
    storage: &Storage,
    old: &Root,
    new: &Root,
    visit: impl FnMut(Difference) + Send,
) -> Result<(), ObjectError> {
    todo!()
}
pub async fn find_blocks(
    storage: &Storage,
    root: &Root,
    ranges: &[Range<BlockIndex>],
) -> Result<Vec<(BlockIndex, Location)>, ObjectError> {
    todo!()
}
