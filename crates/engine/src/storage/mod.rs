//! Caches and fetching.
#![allow(unused)]
mod config;
mod statistics;
use crate::error::ObjectError;
use bytes::Bytes;
pub use config::StorageConfig;
use snapdisk_format::*;
use snapdisk_runtime::*;
use snapdisk_store::Store;
pub use statistics::StorageStatistics;
use std::sync::Arc;
#[derive(Clone)]
pub struct Storage(Arc<StorageConfig>);
impl Storage {
    pub async fn open(
        runtime: Runtime,
        store: Store,
        config: StorageConfig,
        disk: Option<Arc<dyn Disk>>,
    ) -> Self {
        Self(Arc::new(config))
    }
    pub fn get_config(&self) -> &StorageConfig {
        &self.0
    }
    pub fn get_statistics(&self) -> StorageStatistics {
        todo!()
    }
    pub async fn upload_segment(
        &self,
        segment: SegmentId,
        bytes: Bytes,
    ) -> Result<(), ObjectError> {
        todo!()
    }
    pub fn cache_object(&self, object: ObjectId, bytes: Bytes) {
        todo!()
    }
    pub async fn read_blocks(
        &self,
        blocks: &[(BlockIndex, Location)],
        first_block: BlockIndex,
        output: &mut [u8],
    ) -> Result<(), ObjectError> {
        todo!()
    }
    /// Returns a view that reads only from the store and caches nothing, for `check`.
    pub fn bypass_caches(&self) -> Self {
        todo!()
    }
}
