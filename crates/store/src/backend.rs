//! One attempt of one request to an object store.

use std::ops::Range;

use async_trait::async_trait;
use bytes::Bytes;
use futures::StreamExt;
use serde::{Deserialize, Serialize};
use snapdisk_runtime::TimeoutError;

use crate::UploadPacer;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "UPPERCASE")]
pub enum Operation {
    Get,
    Put,
    List,
    Delete,
}

impl Operation {
    pub(crate) fn is_write(self) -> bool {
        matches!(self, Self::Put | Self::Delete)
    }

    pub const ALL: [Self; 4] = [Self::Get, Self::Put, Self::List, Self::Delete];

    pub fn get_name(self) -> &'static str {
        match self {
            Self::Get => "GET",
            Self::Put => "PUT",
            Self::List => "LIST",
            Self::Delete => "DELETE",
        }
    }
}

/// A hash of an object's content. Equal content repeats an ETag.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ETag(pub String);

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Object {
    pub bytes: Bytes,
    pub etag: ETag,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum PutCondition {
    Always,
    IfAbsent,
    IfMatch(ETag),
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ListedObject {
    pub key: String,
    pub size_bytes: u64,
}

/// Objects in ascending key order. A truncated page has at least one.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct ListPage {
    pub objects: Vec<ListedObject>,
    pub is_truncated: bool,
}

/// One LIST request to one shard.
#[derive(Clone, Copy, Debug, Default)]
pub struct ListRequest<'a> {
    pub shard_index: usize,
    pub prefix: &'a str,
    pub start_after: Option<&'a str>,
    pub continuation_token: Option<&'a str>,
    /// A backend may return more keys.
    pub max_key_count: Option<usize>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum ListResponse {
    Page(ListPage),
    /// A truncated response. It can be empty, as when it covers only the delete markers of a
    /// versioned bucket, and then only its token makes progress.
    Partial {
        objects: Vec<ListedObject>,
        continuation_token: String,
    },
}

/// Joins the responses of `send` into a page. A truncated one has at least two objects, so that a
/// listing which repeats one key still makes progress.
pub(crate) async fn follow_continuation_tokens<F>(
    send: impl Fn(Option<String>) -> F,
) -> Result<ListPage, RequestError>
where
    F: Future<Output = Result<ListResponse, RequestError>>,
{
    let (mut objects, mut token) = (Vec::new(), None);
    while objects.len() < 2 {
        match send(token).await? {
            ListResponse::Page(page) => {
                objects.extend(page.objects);
                return Ok(ListPage { objects, is_truncated: page.is_truncated });
            }
            ListResponse::Partial { objects: listed, continuation_token } => {
                objects.extend(listed);
                token = Some(continuation_token);
            }
        }
    }
    Ok(ListPage { objects, is_truncated: true })
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum RequestError {
    #[error("the object does not exist")]
    NotFound,
    #[error("the range starts past the end of the object")]
    RangeNotSatisfiable,
    /// This attempt had no effect, but an earlier attempt or a duplicate may have had.
    #[error("the precondition failed")]
    PreconditionFailed,
    /// Status 503 or 429. Like `Unavailable`, the request may still take effect.
    #[error("the store limits the request rate")]
    Throttled,
    /// Status 409. The key may not exist. Like `Unavailable`, the request may still take effect.
    #[error("the write conflicted with a concurrent request")]
    Conflict,
    /// The credentials, the bucket or the request are invalid, possibly only for a moment.
    #[error("the store rejected the request: {0}")]
    Rejected(String),
    /// The status means success, but the response does not answer the request.
    #[error("the store's response is invalid: {0}")]
    InvalidResponse(String),
    /// The request may have taken effect, or may take effect at any later time.
    #[error("the outcome is unknown: {0}")]
    Unavailable(String),
}

impl From<TimeoutError> for RequestError {
    fn from(timeout: TimeoutError) -> Self {
        Self::Unavailable(timeout.to_string())
    }
}

impl RequestError {
    /// Returns whether the outcome is unknown, so that the request has to be sent again.
    pub fn is_transient(&self) -> bool {
        matches!(self, Self::Throttled | Self::Conflict | Self::Unavailable(_))
    }

    /// Returns whether the attempt says nothing about the object.
    pub fn is_failure(&self) -> bool {
        !matches!(self, Self::NotFound | Self::RangeNotSatisfiable | Self::PreconditionFailed)
    }
}

/// A strongly consistent object store. Implementations never retry. A request whose future is
/// dropped may still take effect. One whose bodies take time reports them to
/// [`crate::TransferProgress::get_current`].
#[async_trait]
pub trait StoreBackend: Send + Sync + 'static {
    /// Reads an object. A `range` that extends past the end returns the bytes that exist.
    async fn get(&self, key: &str, range: Option<Range<u64>>) -> Result<Object, RequestError>;

    async fn put(
        &self,
        key: &str,
        bytes: Bytes,
        condition: PutCondition,
    ) -> Result<ETag, RequestError>;

    /// Like [`Self::put`], but sends the body on the schedule of `pacer`.
    async fn put_paced(
        &self,
        key: &str,
        bytes: Bytes,
        condition: PutCondition,
        pacer: UploadPacer,
    ) -> Result<ETag, RequestError> {
        pacer.stream_body(bytes.clone()).count().await;
        self.put(key, bytes, condition).await
    }

    /// Reports whether an interrupted PUT of `key` can leave a damaged object. If `key` is that of a
    /// log entry, the creation of a seal then replaces an upload that no PUT can have confirmed.
    fn accepts_damaged_uploads(&self, _key: &str) -> bool {
        false
    }

    /// Reports whether the store refuses an upload to `key` that is damaged in transit. After any
    /// other result, the backend verifies each upload itself.
    async fn test_upload_checksum(&self, _key: &str) -> Result<bool, RequestError> {
        Ok(true)
    }

    /// Lists one page of the keys under `prefix`, which is empty or ends with a slash.
    async fn list(&self, prefix: &str, start_after: Option<&str>)
    -> Result<ListPage, RequestError>;

    /// Sends exactly one request of a listing. Only a store with shards or continuation tokens,
    /// and a wrapper of one, needs to implement it.
    async fn list_shard(&self, request: ListRequest<'_>) -> Result<ListResponse, RequestError> {
        self.list(request.prefix, request.start_after).await.map(ListResponse::Page)
    }

    /// Deletes at most 1,000 keys. A missing key counts as deleted.
    async fn delete(&self, keys: &[String]) -> Result<(), RequestError>;

    /// Copies an object to a key of the same shard. A backend that can return a wrong body must
    /// override this, so that the bytes do not leave the store.
    async fn copy_object(&self, source: &str, target: &str) -> Result<(), RequestError> {
        let bytes = self.get(source, None).await?.bytes;
        self.put(target, bytes, PutCondition::Always).await.map(drop)
    }

    /// Identifies the cluster together with its location, so a clone has another value, and a bucket
    /// that is restored in place has the same.
    fn get_bucket_id(&self) -> u64 {
        0
    }

    /// Reports whether the store implements [`Self::get_modification_time`].
    fn has_modification_times(&self) -> bool {
        false
    }

    /// Returns the `Last-Modified` of a small object, in Unix seconds.
    async fn get_modification_time(&self, _key: &str) -> Result<i64, RequestError> {
        Err(RequestError::NotFound)
    }

    /// Returns the latest `Date` of the responses from the shard of `key`, in Unix seconds.
    fn get_response_date(&self, _key: &str) -> Option<u64> {
        None
    }

    /// Returns the number of independent stores over which the keys are spread.
    fn get_shard_count(&self) -> usize {
        1
    }

    fn get_shard_index(&self, _key: &str) -> usize {
        0
    }

    /// Reports that the caller has dropped a request at its timeout, and not as a redundant hedge.
    fn record_timeout(&self, _operation: Operation, _error: &RequestError) {}
}
