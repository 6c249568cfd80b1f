//! Request and byte counters for metrics.

use std::ops::Range;
use std::sync::Arc;

use async_trait::async_trait;
use bytes::Bytes;
use parking_lot::Mutex;

use crate::{
    ETag, ListPage, ListRequest, ListResponse, Object, Operation, PutCondition, RequestError,
    StoreBackend, UploadPacer,
};

/// The totals of one operation.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct RequestCounts {
    /// Requests sent, with retries and hedges.
    pub request_count: u64,
    /// Requests that failed or timed out. A missing object and a failed precondition do not count.
    pub error_count: u64,
    /// Payload bytes that PUTs sent or GETs received.
    pub byte_count: u64,
}

/// Counts the requests to another store.
pub struct CountingStore {
    backend: Arc<dyn StoreBackend>,
    counts: [Mutex<RequestCounts>; Operation::ALL.len()],
    last_error: Mutex<Option<RequestError>>,
}

impl CountingStore {
    pub fn new(backend: Arc<dyn StoreBackend>) -> Self {
        Self { backend, counts: Default::default(), last_error: Mutex::default() }
    }

    pub fn get_counts(&self, operation: Operation) -> RequestCounts {
        *self.counts[operation as usize].lock()
    }

    /// Returns the newest error that `error_count` includes.
    pub fn get_last_error(&self) -> Option<RequestError> {
        self.last_error.lock().clone()
    }

    fn count_bytes(&self, operation: Operation, bytes: &Bytes) {
        self.counts[operation as usize].lock().byte_count += bytes.len() as u64;
    }

    fn count_error(&self, operation: Operation, error: &RequestError) {
        if error.is_failure() {
            self.counts[operation as usize].lock().error_count += 1;
            *self.last_error.lock() = Some(error.clone());
        }
    }

    async fn count_request<T>(
        &self,
        operation: Operation,
        request: impl Future<Output = Result<T, RequestError>>,
    ) -> Result<T, RequestError> {
        self.counts[operation as usize].lock().request_count += 1;
        request.await.inspect_err(|error| self.count_error(operation, error))
    }
}

#[async_trait]
impl StoreBackend for CountingStore {
    async fn get(&self, key: &str, range: Option<Range<u64>>) -> Result<Object, RequestError> {
        let object = self.count_request(Operation::Get, self.backend.get(key, range)).await?;
        self.count_bytes(Operation::Get, &object.bytes);
        Ok(object)
    }

    async fn put(
        &self,
        key: &str,
        bytes: Bytes,
        condition: PutCondition,
    ) -> Result<ETag, RequestError> {
        self.count_bytes(Operation::Put, &bytes);
        self.count_request(Operation::Put, self.backend.put(key, bytes, condition)).await
    }

    fn accepts_damaged_uploads(&self, key: &str) -> bool {
        self.backend.accepts_damaged_uploads(key)
    }

    async fn put_paced(
        &self,
        key: &str,
        bytes: Bytes,
        condition: PutCondition,
        pacer: UploadPacer,
    ) -> Result<ETag, RequestError> {
        self.count_bytes(Operation::Put, &bytes);
        let request = self.backend.put_paced(key, bytes, condition, pacer);
        self.count_request(Operation::Put, request).await
    }

    async fn list(
        &self,
        prefix: &str,
        start_after: Option<&str>,
    ) -> Result<ListPage, RequestError> {
        self.count_request(Operation::List, self.backend.list(prefix, start_after)).await
    }

    async fn list_shard(&self, request: ListRequest<'_>) -> Result<ListResponse, RequestError> {
        self.count_request(Operation::List, self.backend.list_shard(request)).await
    }

    async fn delete(&self, keys: &[String]) -> Result<(), RequestError> {
        self.count_request(Operation::Delete, self.backend.delete(keys)).await
    }

    async fn copy_object(&self, source: &str, target: &str) -> Result<(), RequestError> {
        self.count_request(Operation::Put, self.backend.copy_object(source, target)).await
    }

    fn get_bucket_id(&self) -> u64 {
        self.backend.get_bucket_id()
    }

    fn has_modification_times(&self) -> bool {
        self.backend.has_modification_times()
    }

    async fn get_modification_time(&self, key: &str) -> Result<i64, RequestError> {
        self.count_request(Operation::Get, self.backend.get_modification_time(key)).await
    }

    fn get_response_date(&self, key: &str) -> Option<u64> {
        self.backend.get_response_date(key)
    }

    fn get_shard_count(&self) -> usize {
        self.backend.get_shard_count()
    }

    fn get_shard_index(&self, key: &str) -> usize {
        self.backend.get_shard_index(key)
    }

    fn record_timeout(&self, operation: Operation, error: &RequestError) {
        self.count_error(operation, error);
        self.backend.record_timeout(operation, error);
    }
}
