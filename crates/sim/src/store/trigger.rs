//! Aims a fault at one step of a protocol, which a fault at a random time would rarely hit.

use std::borrow::Cow;
use std::ops::Range;
use std::sync::Arc;

use async_trait::async_trait;
use bytes::Bytes;
use parking_lot::Mutex;
use snapdisk_store::{ETag, ListPage, Object, Operation, PutCondition, RequestError, StoreBackend};
use tokio::sync::oneshot;

#[derive(Clone, Debug)]
pub struct RequestFilter {
    pub operation: Operation,
    /// Matches the key, the prefix of a LIST, or the first key of a DELETE.
    pub key_substring: Cow<'static, str>,
    /// The number of matching requests to let pass first.
    pub skip_count: u64,
}

impl RequestFilter {
    pub const fn new(operation: Operation, key_substring: &'static str) -> Self {
        Self { operation, key_substring: Cow::Borrowed(key_substring), skip_count: 0 }
    }
}

/// A request that has not reached the store. Dropping this lets it proceed, even if its sender has
/// since crashed or given up.
pub struct HeldRequest {
    pub key: String,
    sender: oneshot::Sender<RequestError>,
}

impl HeldRequest {
    /// Answers the request with `error` instead of applying it.
    pub fn fail_request(self, error: RequestError) {
        self.sender.send(error).ok();
    }
}

struct Trigger {
    filter: RequestFilter,
    sender: oneshot::Sender<HeldRequest>,
}

pub struct TriggeringStore {
    backend: Arc<dyn StoreBackend>,
    triggers: Mutex<Vec<Trigger>>,
}

impl TriggeringStore {
    pub fn new(backend: Arc<dyn StoreBackend>) -> Arc<Self> {
        Arc::new(Self { backend, triggers: Mutex::default() })
    }

    /// Holds the first matching request after this call.
    pub fn hold_request(&self, filter: RequestFilter) -> impl Future<Output = HeldRequest> + use<> {
        let (sender, receiver) = oneshot::channel();
        self.triggers.lock().push(Trigger { filter, sender });
        async { receiver.await.expect("the store outlives the tasks that wait for its requests") }
    }

    async fn wait_for_release(&self, operation: Operation, key: &str) -> Result<(), RequestError> {
        let is_due = |Trigger { filter, sender }: &mut Trigger| {
            let is_match = filter.operation == operation && key.contains(&*filter.key_substring);
            let is_skipped = is_match && filter.skip_count > 0;
            filter.skip_count -= u64::from(is_skipped);
            sender.is_closed() || is_match && !is_skipped
        };
        let matches: Vec<_> = self.triggers.lock().extract_if(.., is_due).collect();
        for trigger in matches {
            let (sender, receiver) = oneshot::channel();
            drop(trigger.sender.send(HeldRequest { key: key.to_owned(), sender }));
            if let Ok(error) = receiver.await {
                return Err(error);
            }
        }
        Ok(())
    }
}

#[async_trait]
impl StoreBackend for TriggeringStore {
    async fn get(&self, key: &str, range: Option<Range<u64>>) -> Result<Object, RequestError> {
        self.wait_for_release(Operation::Get, key).await?;
        self.backend.get(key, range).await
    }

    async fn put(
        &self,
        key: &str,
        bytes: Bytes,
        condition: PutCondition,
    ) -> Result<ETag, RequestError> {
        self.wait_for_release(Operation::Put, key).await?;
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
        self.wait_for_release(Operation::List, prefix).await?;
        self.backend.list(prefix, start_after).await
    }

    async fn copy_object(&self, source: &str, target: &str) -> Result<(), RequestError> {
        self.wait_for_release(Operation::Get, source).await?;
        self.wait_for_release(Operation::Put, target).await?;
        self.backend.copy_object(source, target).await
    }

    async fn delete(&self, keys: &[String]) -> Result<(), RequestError> {
        self.wait_for_release(Operation::Delete, keys.first().map_or("", String::as_str)).await?;
        self.backend.delete(keys).await
    }
}
