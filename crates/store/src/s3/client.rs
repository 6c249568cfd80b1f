//! [`StoreBackend`] over the `object_store` crate's S3 client.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use object_store::aws::AmazonS3;
use object_store::list::{PaginatedListOptions, PaginatedListStore};
use object_store::path::Path;
use object_store::{
    Attribute, Attributes, Extensions, GetOptions, GetResult, ObjectStore as _, PutMode,
    PutOptions, UpdateVersion,
};
use parking_lot::Mutex;
use snapdisk_runtime::system::{create_runtime, is_renewal_thread};
use tokio::runtime;
use xxhash_rust::xxh3::xxh3_128;

use super::errors::convert_error;
use super::paced_body::StreamedBody;
use super::response_date::ResponseDate;
use super::staging_policy::{StagedUploadId, StagingPolicy, get_staging_attribute};
use super::validation::{ContentMd5, check_object};
use crate::backend::follow_continuation_tokens;
use crate::request_class::RequestClass;
use crate::scheduler::MIN_BULK_BYTES;
use crate::{
    ETag, ListPage, ListRequest, ListResponse, ListedObject, Object, PutCondition, RequestError,
    StoreBackend, TransferProgress, UploadPacer,
};

/// Limits what a wrong `Content-Length` can allocate.
const MAX_PREALLOCATED_BYTES: u64 = 64 << 20;
const DELETION_TIMEOUT: Duration = Duration::from_secs(5);

/// Two configurations of the library's client, which share their connections.
pub(super) struct Client {
    pub with_checksum: AmazonS3,
    /// For a PUT with `Content-MD5`, since Cloudflare R2 refuses a request with two checksums.
    pub without_checksum: AmazonS3,
}

pub(super) struct S3Store {
    client: Client,
    /// A connection is driven by the threads that opened it, which may be background threads. So
    /// log entries have their own connections.
    log_client: Client,
    /// Those of the thread that renews the lease.
    renewal_client: Client,
    /// Those of the entries that the auxiliary thread sends.
    auxiliary_client: Client,
    /// And segments and background threads have theirs, so that the request threads never send a
    /// segment, and a client's read never waits for a background thread.
    background_client: Client,
    /// The runtime of the request threads.
    request_runtime: Option<runtime::Id>,
    /// Empty, or ends with a slash.
    root_prefix: String,
    /// Set by the start-up test, unless the store refuses a damaged upload.
    should_verify_uploads: AtomicBool,
    staging_policy: Mutex<StagingPolicy>,
    date: Arc<ResponseDate>,
}

impl S3Store {
    pub(super) fn new<E>(
        build_client: impl Fn() -> Result<Client, E>,
        root_prefix: String,
        date: Arc<ResponseDate>,
    ) -> Result<Self, E> {
        Ok(Self {
            client: build_client()?,
            log_client: build_client()?,
            renewal_client: build_client()?,
            auxiliary_client: build_client()?,
            background_client: build_client()?,
            request_runtime: get_runtime_id(),
            root_prefix,
            should_verify_uploads: AtomicBool::new(false),
            staging_policy: Mutex::new(StagingPolicy::Never),
            date,
        })
    }

    async fn upload_object(
        &self,
        key: &str,
        bytes: Bytes,
        condition: PutCondition,
        extensions: Extensions,
    ) -> Result<ETag, RequestError> {
        let policy = *self.staging_policy.lock();
        if policy.includes_upload(key, &bytes, &condition) {
            return Box::pin(self.send_staged_put(key, bytes, condition, extensions)).await;
        }
        match self.should_verify_uploads.load(Ordering::Relaxed) {
            true => Box::pin(self.send_verified_put(key, bytes, condition, extensions)).await,
            false => self.send_put(key, bytes, condition, extensions).await,
        }
    }

    pub(super) async fn send_put(
        &self,
        key: &str,
        bytes: Bytes,
        condition: PutCondition,
        extensions: Extensions,
    ) -> Result<ETag, RequestError> {
        let mode = match condition {
            PutCondition::Always => PutMode::Overwrite,
            PutCondition::IfAbsent => PutMode::Create,
            PutCondition::IfMatch(ETag(etag)) => {
                PutMode::Update(UpdateVersion { e_tag: Some(etag), version: None })
            }
        };
        let client = match RequestClass::classify_put(key) {
            RequestClass::LogEntryWrite if get_runtime_id() != self.request_runtime => {
                &self.auxiliary_client
            }
            RequestClass::LogEntryWrite | RequestClass::LogStateWrite
                if get_runtime_id() == self.request_runtime =>
            {
                &self.log_client
            }
            RequestClass::SegmentWrite => &self.background_client,
            _ => self.select_thread_client(),
        };
        let client = match extensions.get::<ContentMd5>() {
            Some(_) => &client.without_checksum,
            None => &client.with_checksum,
        };
        let mut options = PutOptions { extensions, ..mode.into() };
        let pacer = options.extensions.remove::<UploadPacer>();
        let progress =
            TransferProgress::get_current().filter(|_| bytes.len() as u64 >= MIN_BULK_BYTES);
        if pacer.is_some() || progress.is_some() {
            options.extensions.insert(StreamedBody { pacer, progress, bytes: bytes.clone() });
        }
        let staged_id = options.extensions.remove().map(|StagedUploadId(id)| id);
        if staged_id.is_some() || self.should_verify_uploads.load(Ordering::Relaxed) {
            let (attribute, hash) = compute_hash_attribute(&bytes);
            options.attributes.insert(attribute, hash.into());
        }
        if let Some(id) = staged_id {
            options.attributes.insert(get_staging_attribute(), id.into());
        }
        let response = client.put_opts(&self.get_path(key)?, bytes.into(), options).await;
        require_etag(response.map_err(convert_error)?.e_tag)
    }

    /// Returns the ETag of `key` if its object results from an upload of `bytes`, intact or not.
    pub(super) async fn find_upload(
        &self,
        key: &str,
        bytes: &[u8],
    ) -> Result<Option<ETag>, RequestError> {
        let Some(response) = self.start_get(key).await? else { return Ok(None) };
        let (attribute, hash) = compute_hash_attribute(bytes);
        let is_match = response.attributes.get(&attribute) == Some(&hash.into());
        is_match.then(|| require_etag(response.meta.e_tag)).transpose()
    }

    /// Returns the object `key` if its body is not the one that its writer has sent.
    pub(super) async fn find_altered_object(
        &self,
        key: &str,
    ) -> Result<Option<Object>, RequestError> {
        let Some(response) = self.start_get(key).await? else { return Ok(None) };
        let (etag, attributes) =
            (require_etag(response.meta.e_tag.clone())?, response.attributes.clone());
        let bytes = response.bytes().await.map_err(convert_error)?;
        Ok(is_altered(&attributes, &bytes).then_some(Object { bytes, etag }))
    }

    pub(super) async fn send_get(
        &self,
        key: &str,
        range: Option<Range<u64>>,
    ) -> Result<(Object, Attributes), RequestError> {
        if range.as_ref().is_some_and(Range::is_empty) {
            return Err(RequestError::RangeNotSatisfiable);
        }
        let is_whole_object = range.is_none();
        let options = GetOptions { range: range.map(Into::into), ..GetOptions::default() };
        let mut response = self
            .select_client()
            .get_opts(&self.get_path(key)?, options)
            .await
            .map_err(convert_error)?;
        let etag = require_etag(response.meta.e_tag.take())?;
        let attributes = std::mem::take(&mut response.attributes);
        let length = response.range.end.saturating_sub(response.range.start);
        let mut bytes = Vec::with_capacity(length.min(MAX_PREALLOCATED_BYTES) as usize);
        // A chunk is a slice of its connection's read buffer. Copying it at once lets the connection
        // reuse that buffer, and keeps a cached object from retaining it.
        let (mut chunks, progress) = (response.into_stream(), TransferProgress::get_current());
        while let Some(chunk) = chunks.try_next().await.map_err(convert_error)? {
            bytes.extend_from_slice(&chunk);
            progress.iter().for_each(|progress| progress.record_bytes(chunk.len() as u64));
        }
        if bytes.len() as u64 != length {
            let cause =
                format!("the body has {} bytes, but the headers state {length}", bytes.len());
            return Err(RequestError::InvalidResponse(cause));
        }
        if is_whole_object {
            check_object(&bytes).map_err(|error| RequestError::InvalidResponse(error.0))?;
        }
        Ok((Object { bytes: bytes.into(), etag }, attributes))
    }

    /// Makes one attempt to delete `key`, in another task.
    pub(super) fn start_deletion(&self, key: &str) {
        let Ok(path) = self.get_path(key) else { return };
        let results = self.select_client().delete_stream(stream::iter([Ok(path)]).boxed());
        create_runtime().spawn_detached(async move {
            create_runtime().timeout(DELETION_TIMEOUT, results.count()).await.ok();
        });
    }

    async fn start_get(&self, key: &str) -> Result<Option<GetResult>, RequestError> {
        let response =
            self.select_client().get_opts(&self.get_path(key)?, GetOptions::default()).await;
        match response.map_err(convert_error) {
            Err(RequestError::NotFound) => Ok(None),
            result => result.map(Some),
        }
    }

    fn select_client(&self) -> &AmazonS3 {
        &self.select_thread_client().with_checksum
    }

    fn select_thread_client(&self) -> &Client {
        match get_runtime_id() == self.request_runtime {
            true => &self.client,
            false if is_renewal_thread() => &self.renewal_client,
            false => &self.background_client,
        }
    }

    fn add_root_prefix(&self, key: &str) -> String {
        format!("{}{key}", self.root_prefix)
    }

    fn get_path(&self, key: &str) -> Result<Path, RequestError> {
        Path::parse(self.add_root_prefix(key))
            .map_err(|cause| RequestError::Rejected(cause.to_string()))
    }
}

/// Returns user metadata that identifies the intended content of an upload.
fn compute_hash_attribute(bytes: &[u8]) -> (Attribute, String) {
    (Attribute::Metadata("snapdisk-hash".into()), format!("{:032x}", xxh3_128(bytes)))
}

/// Reports whether `attributes` identify other content than `bytes`.
pub(super) fn is_altered(attributes: &Attributes, bytes: &[u8]) -> bool {
    let (attribute, hash) = compute_hash_attribute(bytes);
    attributes.get(&attribute).is_some_and(|sent| *sent != hash.into())
}

fn get_runtime_id() -> Option<runtime::Id> {
    runtime::Handle::try_current().ok().map(|handle| handle.id())
}

fn require_etag(etag: Option<String>) -> Result<ETag, RequestError> {
    etag.map(ETag).ok_or_else(|| RequestError::InvalidResponse("it has no ETag".to_owned()))
}

#[async_trait]
impl StoreBackend for S3Store {
    async fn get(&self, key: &str, range: Option<Range<u64>>) -> Result<Object, RequestError> {
        let is_whole_object = range.is_none();
        let (object, attributes) = self.send_get(key, range).await?;
        match is_whole_object {
            true => self.restore_staged_upload(key, object, &attributes).await,
            false => Ok(object),
        }
    }

    async fn put(
        &self,
        key: &str,
        bytes: Bytes,
        condition: PutCondition,
    ) -> Result<ETag, RequestError> {
        self.upload_object(key, bytes, condition, Extensions::new()).await
    }

    fn accepts_damaged_uploads(&self, _key: &str) -> bool {
        self.should_verify_uploads.load(Ordering::Relaxed)
    }

    async fn put_paced(
        &self,
        key: &str,
        bytes: Bytes,
        condition: PutCondition,
        pacer: UploadPacer,
    ) -> Result<ETag, RequestError> {
        let mut extensions = Extensions::new();
        extensions.insert(pacer);
        self.upload_object(key, bytes, condition, extensions).await
    }

    async fn copy_object(&self, source: &str, target: &str) -> Result<(), RequestError> {
        let (source, target) = (self.get_path(source)?, self.get_path(target)?);
        let copy = self.select_client().copy_opts(&source, &target, Default::default());
        copy.await.map_err(convert_error)
    }

    fn has_modification_times(&self) -> bool {
        true
    }

    async fn get_modification_time(&self, key: &str) -> Result<i64, RequestError> {
        // The response to a HEAD has no error code, so it could not prove an absence.
        let response =
            self.select_client().get_opts(&self.get_path(key)?, GetOptions::default()).await;
        Ok(response.map_err(convert_error)?.meta.last_modified.timestamp())
    }

    fn get_response_date(&self, _key: &str) -> Option<u64> {
        self.date.get_unix_seconds()
    }

    async fn test_upload_checksum(&self, key: &str) -> Result<bool, RequestError> {
        self.should_verify_uploads.store(true, Ordering::Relaxed);
        *self.staging_policy.lock() = StagingPolicy::RecordsAndEntries;
        let mut policy = self.test_damaged_upload(key, false).await?;
        let is_enforced = policy == StagingPolicy::Never;
        if !is_enforced {
            policy = self.test_damaged_upload(key, true).await?;
        }
        *self.staging_policy.lock() = policy;
        self.should_verify_uploads.store(!is_enforced, Ordering::Relaxed);
        Ok(is_enforced)
    }

    async fn list(
        &self,
        prefix: &str,
        start_after: Option<&str>,
    ) -> Result<ListPage, RequestError> {
        follow_continuation_tokens(|token| async move {
            let continuation_token = token.as_deref();
            let request =
                ListRequest { prefix, start_after, continuation_token, ..Default::default() };
            self.list_shard(request).await
        })
        .await
    }

    async fn list_shard(&self, request: ListRequest<'_>) -> Result<ListResponse, RequestError> {
        let ListRequest { prefix, start_after, continuation_token, .. } = request;
        let full_prefix = self.add_root_prefix(prefix);
        let options = PaginatedListOptions {
            offset: start_after.map(|key| self.add_root_prefix(key)),
            page_token: continuation_token.map(str::to_owned),
            max_keys: request.max_key_count,
            ..PaginatedListOptions::default()
        };
        let response = self.select_client().list_paginated(Some(&full_prefix), options).await;
        let response = response.map_err(convert_error)?;
        let objects = (response.result.objects.iter())
            .filter_map(|object| {
                // This skips a directory marker, whose trailing slash `Path` has removed.
                let suffix = object.location.as_ref().strip_prefix(&full_prefix)?;
                Some(ListedObject { key: format!("{prefix}{suffix}"), size_bytes: object.size })
            })
            .collect();
        match response.page_token.filter(|token| !token.is_empty()) {
            None => Ok(ListResponse::Page(ListPage { objects, is_truncated: false })),
            Some(token) if continuation_token == Some(&token) => {
                Err(RequestError::InvalidResponse(format!(
                    "a LIST repeats the continuation token {token:?}"
                )))
            }
            Some(continuation_token) => Ok(ListResponse::Partial { objects, continuation_token }),
        }
    }

    async fn delete(&self, keys: &[String]) -> Result<(), RequestError> {
        let paths: Vec<_> = keys.iter().map(|key| self.get_path(key)).collect::<Result<_, _>>()?;
        let results = self.select_client().delete_stream(stream::iter(paths).map(Ok).boxed());
        results.map_ok(drop).try_collect().await.map_err(convert_error)
    }
}
