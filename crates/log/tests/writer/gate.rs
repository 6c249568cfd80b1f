//! A store that delays the requests for single keys until a test continues them.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;

use async_trait::async_trait;
use bytes::Bytes;
use snapdisk_emulator::MemoryStore;
use snapdisk_runtime::Watch;
use snapdisk_store::{ETag, ListPage, Object, PutCondition, RequestError, StoreBackend};

#[derive(Default)]
pub struct GatedStore {
    pub objects: Arc<MemoryStore>,
    /// A PUT waits before it is applied.
    pub blocked_puts: Watch<BTreeSet<String>>,
    /// A GET waits after it has read the object.
    pub blocked_responses: Watch<BTreeSet<String>>,
}

#[async_trait]
impl StoreBackend for GatedStore {
    async fn get(&self, key: &str, range: Option<Range<u64>>) -> Result<Object, RequestError> {
        let result = self.objects.get(key, range).await;
        self.blocked_responses.wait_until(|keys| !keys.contains(key)).await;
        result
    }

    async fn put(
        &self,
        key: &str,
        bytes: Bytes,
        condition: PutCondition,
    ) -> Result<ETag, RequestError> {
        self.blocked_puts.wait_until(|keys| !keys.contains(key)).await;
        self.objects.put(key, bytes, condition).await
    }

    async fn list(
        &self,
        prefix: &str,
        start_after: Option<&str>,
    ) -> Result<ListPage, RequestError> {
        self.objects.list(prefix, start_after).await
    }

    async fn delete(&self, keys: &[String]) -> Result<(), RequestError> {
        self.objects.delete(keys).await
    }
}
