//! Corrupts every response for chosen intact objects, as a wrong entry of a cache does.

use std::ops::Range;
use std::sync::Arc;

use async_trait::async_trait;
use bytes::Bytes;
use parking_lot::Mutex;
use snapdisk_store::{ETag, ListPage, Object, PutCondition, RequestError, StoreBackend};

pub struct WrongBodyStore {
    backend: Arc<dyn StoreBackend>,
    /// The last byte of these objects is inverted. Their ETags are correct.
    keys: Mutex<Vec<String>>,
}

impl WrongBodyStore {
    pub fn new(backend: Arc<dyn StoreBackend>) -> Arc<Self> {
        Arc::new(Self { backend, keys: Mutex::default() })
    }

    pub fn set_keys(&self, keys: Vec<String>) {
        *self.keys.lock() = keys;
    }
}

#[async_trait]
impl StoreBackend for WrongBodyStore {
    async fn get(&self, key: &str, range: Option<Range<u64>>) -> Result<Object, RequestError> {
        let start = range.as_ref().map_or(0, |range| range.start as usize);
        let mut object = self.backend.get(key, range).await?;
        let is_selected = self.keys.lock().iter().any(|selected| selected == key);
        if is_selected
            && start + object.bytes.len() == self.backend.get(key, None).await?.bytes.len()
            && let Some((last_byte, prefix)) = object.bytes.split_last()
        {
            object.bytes = [prefix, &[!last_byte]].concat().into();
        }
        Ok(object)
    }

    async fn put(
        &self,
        key: &str,
        bytes: Bytes,
        condition: PutCondition,
    ) -> Result<ETag, RequestError> {
        self.backend.put(key, bytes, condition).await
    }

    fn has_modification_times(&self) -> bool {
        self.backend.has_modification_times()
    }

    async fn get_modification_time(&self, key: &str) -> Result<i64, RequestError> {
        self.backend.get_modification_time(key).await
    }

    async fn list(
        &self,
        prefix: &str,
        start_after: Option<&str>,
    ) -> Result<ListPage, RequestError> {
        self.backend.list(prefix, start_after).await
    }

    async fn delete(&self, keys: &[String]) -> Result<(), RequestError> {
        self.backend.delete(keys).await
    }

    async fn copy_object(&self, source: &str, target: &str) -> Result<(), RequestError> {
        self.backend.copy_object(source, target).await
    }
}
