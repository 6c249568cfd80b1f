//! An object store in memory, with no latency and no faults.

use std::ops::Range;

use async_trait::async_trait;
use bytes::Bytes;
use parking_lot::RwLock;
use snapdisk_store::{
    ETag, ListPage, ListedObject, Object, ObjectStore, PutCondition, RequestError,
};

use crate::index::{ContentHash, Entry, Index, MAX_KEYS_PER_PAGE};

/// Every request completes on its first poll.
pub struct MemoryStore {
    index: RwLock<Index<Bytes>>,
    page_size: usize,
}

impl Default for MemoryStore {
    fn default() -> Self {
        Self::new()
    }
}

impl MemoryStore {
    pub fn new() -> Self {
        Self::with_page_size(MAX_KEYS_PER_PAGE)
    }

    /// Creates a store whose listings have at most `page_size` keys a page, and at least one.
    pub fn with_page_size(page_size: usize) -> Self {
        Self { index: RwLock::new(Index::new()), page_size: page_size.max(1) }
    }

    pub fn get_object_count(&self) -> u64 {
        self.index.read().get_object_count()
    }

    pub fn get_stored_bytes(&self) -> u64 {
        self.index.read().get_stored_bytes()
    }

    /// Lists all objects under `prefix` at one instant.
    pub fn list_objects(&self, prefix: &str) -> Vec<ListedObject> {
        self.index.read().list(prefix, None, usize::MAX).objects
    }
}

#[async_trait]
impl ObjectStore for MemoryStore {
    async fn get(&self, key: &str, range: Option<Range<u64>>) -> Result<Object, RequestError> {
        let index = self.index.read();
        let entry = index.get(key)?;
        let range = entry.clamp_range(range)?;
        let bytes = entry.content.slice(range.start as usize..range.end as usize);
        Ok(Object { bytes, etag: entry.hash.to_etag() })
    }

    async fn put(
        &self,
        key: &str,
        bytes: Bytes,
        condition: PutCondition,
    ) -> Result<ETag, RequestError> {
        let hash = ContentHash::compute(&bytes);
        let mut index = self.index.write();
        index.check_condition(key, &condition)?;
        let replaced =
            index.insert(key, Entry { hash, size_bytes: bytes.len() as u64, content: bytes });
        // Freeing a large object is slow, so it happens outside the lock.
        drop(index);
        drop(replaced);
        Ok(hash.to_etag())
    }

    async fn list(
        &self,
        prefix: &str,
        start_after: Option<&str>,
    ) -> Result<ListPage, RequestError> {
        Ok(self.index.read().list(prefix, start_after, self.page_size))
    }

    async fn delete(&self, keys: &[String]) -> Result<(), RequestError> {
        for key in keys {
            let removed = self.index.write().remove(key);
            drop(removed);
        }
        Ok(())
    }
}
