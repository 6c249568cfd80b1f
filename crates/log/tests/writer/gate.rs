//! A store that delays the requests for single keys until a test continues them.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use async_trait::async_trait;
use bytes::Bytes;
use snapdisk_runtime::Watch;
use snapdisk_store::{ETag, ListPage, Object, PutCondition, RequestError, StoreBackend};

pub struct GatedStore {
    backend: Arc<dyn StoreBackend>,
    /// Is added to each `Date`. To a server, that looks like a pause in which its clock has stopped.
    pub added_seconds: AtomicU64,
    /// A PUT waits before it is applied.
    pub blocked_puts: Watch<BTreeSet<String>>,
    /// A GET waits after it has read the object.
    pub blocked_responses: Watch<BTreeSet<String>>,
}

impl GatedStore {
    pub fn new(backend: Arc<dyn StoreBackend>) -> Arc<Self> {
        let (added_seconds, blocked_puts, blocked_responses) = Default::default();
        Arc::new(Self { backend, added_seconds, blocked_puts, blocked_responses })
    }
}

#[async_trait]
impl StoreBackend for GatedStore {
    async fn get(&self, key: &str, range: Option<Range<u64>>) -> Result<Object, RequestError> {
        let result = self.backend.get(key, range).await;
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
        self.backend.put(key, bytes, condition).await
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

    fn get_response_date(&self, key: &str) -> Option<u64> {
        Some(self.backend.get_response_date(key)? + self.added_seconds.load(Ordering::Relaxed))
    }
}
