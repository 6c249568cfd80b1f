//! A deterministic model of a remote object store's latency and faults.
//!
//! Each application of a request is atomic. Apart from falsely empty listings and wrong bodies, a
//! successful response describes the store at one instant between the request and the response.

mod bandwidth;
mod config;
mod injector;
mod plan;
mod profile;
mod rate_limit;

use std::ops::Range;
use std::sync::Arc;

use async_trait::async_trait;
use bytes::Bytes;
use futures::StreamExt;
use snapdisk_runtime::Runtime;
use snapdisk_store::{
    ETag, ListPage, Object, Operation, PutCondition, RequestError, StoreBackend, UploadPacer,
};

pub use self::config::{DelayRange, FaultConfig, InvalidFaultConfig};
use self::injector::FaultInjector;
#[cfg(feature = "service")]
pub(crate) use self::plan::REJECTIONS;
pub(crate) use self::plan::Request;
pub use self::profile::LatencyProfile;
use self::profile::Upload;

/// The XML of one object in a listing.
const LISTED_OBJECT_BYTES: u64 = 200;

/// Adds latency and faults to another store.
///
/// Requests are applied by tasks of the store's own [`Runtime`], so a request takes effect even if
/// its caller is cancelled, paused or crashes. Several of these can share one backend, which gives
/// each client its own faults.
pub struct FaultyStore {
    pub(crate) injector: FaultInjector,
    backend: Arc<dyn StoreBackend>,
    runtime: Runtime,
}

impl FaultyStore {
    pub fn new(runtime: Runtime, backend: Arc<dyn StoreBackend>, config: FaultConfig) -> Self {
        Self { injector: FaultInjector::new(runtime.clone(), config), backend, runtime }
    }

    pub fn get_config(&self) -> FaultConfig {
        self.injector.get_config()
    }

    /// Requests that have already arrived keep the faults that were drawn for them.
    pub fn set_config(&self, config: FaultConfig) {
        self.injector.set_config(config);
    }

    /// Follows the transfer of the body.
    async fn send_put(
        &self,
        key: &str,
        bytes: Bytes,
        condition: PutCondition,
    ) -> Result<ETag, RequestError> {
        let is_conditional = condition != PutCondition::Always;
        let is_compare_and_swap = matches!(condition, PutCondition::IfMatch(_));
        let upload = Some(Upload { size_bytes: bytes.len() as u64, is_compare_and_swap });
        let request = Request { operation: Operation::Put, key, is_conditional, upload };
        let is_refused = is_conditional && self.injector.draw_false_precondition(key);
        self.injector
            .send_request(request, || {
                let backend = self.backend.clone();
                let (key, bytes, condition) = (key.to_owned(), bytes.clone(), condition.clone());
                async move {
                    match is_refused {
                        true => Err(RequestError::PreconditionFailed),
                        false => backend.put(&key, bytes, condition).await,
                    }
                }
            })
            .await
    }
}

#[async_trait]
impl StoreBackend for FaultyStore {
    async fn get(&self, key: &str, range: Option<Range<u64>>) -> Result<Object, RequestError> {
        let request =
            Request { operation: Operation::Get, key, is_conditional: false, upload: None };
        let response = self.injector.send_request(request, || {
            let backend = self.backend.clone();
            let (key, range) = (key.to_owned(), range.clone());
            async move { backend.get(&key, range).await }
        });
        let mut object = response.await?;
        if range.is_none() {
            object.bytes = self.injector.draw_body(key, object.bytes);
        }
        self.injector.transfer_body(object.bytes.len() as u64).await;
        Ok(object)
    }

    async fn put(
        &self,
        key: &str,
        bytes: Bytes,
        condition: PutCondition,
    ) -> Result<ETag, RequestError> {
        self.injector.transfer_body(bytes.len() as u64).await;
        self.send_put(key, bytes, condition).await
    }

    async fn put_paced(
        &self,
        key: &str,
        bytes: Bytes,
        condition: PutCondition,
        pacer: UploadPacer,
    ) -> Result<ETag, RequestError> {
        let mut chunks = pacer.stream_body(bytes.clone());
        while let Some(chunk) = chunks.next().await {
            self.injector.transfer_body(chunk.len() as u64).await;
        }
        self.send_put(key, bytes, condition).await
    }

    async fn list(
        &self,
        prefix: &str,
        start_after: Option<&str>,
    ) -> Result<ListPage, RequestError> {
        let request = Request {
            operation: Operation::List,
            key: prefix,
            is_conditional: false,
            upload: None,
        };
        let response = self.injector.send_request(request, || {
            let backend = self.backend.clone();
            let (prefix, start_after) = (prefix.to_owned(), start_after.map(str::to_owned));
            async move { backend.list(&prefix, start_after.as_deref()).await }
        });
        let page = response.await?;
        if !page.objects.is_empty() && self.injector.draw_empty_listing(prefix) {
            return Ok(ListPage::default());
        }
        self.injector.transfer_body(page.objects.len() as u64 * LISTED_OBJECT_BYTES).await;
        Ok(page)
    }

    fn has_modification_times(&self) -> bool {
        self.backend.has_modification_times()
    }

    async fn get_modification_time(&self, key: &str) -> Result<i64, RequestError> {
        let request =
            Request { operation: Operation::Get, key, is_conditional: false, upload: None };
        let response = self.injector.send_request(request, || {
            let (backend, key) = (self.backend.clone(), key.to_owned());
            async move { backend.get_modification_time(&key).await }
        });
        response.await
    }

    async fn copy_object(&self, source: &str, target: &str) -> Result<(), RequestError> {
        let request =
            Request { operation: Operation::Put, key: target, is_conditional: false, upload: None };
        let response = self.injector.send_request(request, || {
            let backend = self.backend.clone();
            let (source, target) = (source.to_owned(), target.to_owned());
            async move { backend.copy_object(&source, &target).await }
        });
        response.await
    }

    async fn delete(&self, keys: &[String]) -> Result<(), RequestError> {
        let key = keys.first().map_or("", String::as_str);
        let request =
            Request { operation: Operation::Delete, key, is_conditional: false, upload: None };
        self.injector
            .send_request(request, || {
                let backend = self.backend.clone();
                let keys = keys.to_vec();
                async move { backend.delete(&keys).await }
            })
            .await
    }

    fn get_response_date(&self, _key: &str) -> Option<u64> {
        Some(self.runtime.get_unix_time().as_secs())
    }
}
