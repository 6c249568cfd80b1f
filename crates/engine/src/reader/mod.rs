//! The read path.
#![allow(unused)]
use crate::error::ObjectError;
use crate::storage::Storage;
use bytes::Bytes;
use snapdisk_format::manifest::Snapshot;
use snapdisk_format::root::Root;
use snapdisk_format::*;
use std::ops::Range;
#[derive(Clone)]
pub struct VolumeReader(Storage);
impl VolumeReader {
    pub fn new(storage: Storage, volume: VolumeId, origin: Option<VolumeId>) -> Self {
        Self(storage)
    }
    pub async fn read(
        &self,
        root: &Root,
        ranges: &[Range<BlockIndex>],
        first_block: BlockIndex,
        output: &mut [u8],
    ) -> Result<(), ObjectError> {
        todo!()
    }
    pub async fn get_mapped_ranges(
        &self,
        root: &Root,
        range: Range<BlockIndex>,
    ) -> Result<Vec<Range<BlockIndex>>, ObjectError> {
        todo!()
    }
    pub async fn prefetch(&self, root: &Root, range: Range<BlockIndex>) {
        todo!()
    }
    pub async fn warm_up(&self, root: &Root) {
        todo!()
    }
    pub async fn save_working_set(&self) {
        todo!()
    }
}
#[derive(Clone)]
pub struct SnapshotReader(Storage);
impl SnapshotReader {
    pub fn new(storage: Storage, volume: VolumeId, snapshot: &Snapshot) -> Self {
        Self(storage)
    }
    pub fn get_size_bytes(&self) -> u64 {
        todo!()
    }
    pub async fn read(&self, offset: u64, length: u32) -> Result<Bytes, ObjectError> {
        todo!()
    }
    pub async fn get_data_ranges(
        &self,
        offset: u64,
        length: u64,
    ) -> Result<Vec<Range<u64>>, ObjectError> {
        todo!()
    }
    pub async fn prefetch(&self, offset: u64, length: u64) {
        todo!()
    }
}
