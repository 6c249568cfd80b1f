//! One attempt of one request to an object store.

use std::ops::Range;

use async_trait::async_trait;
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use snapdisk_runtime::TimeoutError;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "UPPERCASE")]
pub enum Operation {
    Get,
    Put,
    List,
    Delete,
}

impl Operation {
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
    /// The credentials, the bucket or the request are invalid.
    #[error("the store rejected the request: {0}")]
    Rejected(String),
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
}

/// A strongly consistent object store. Implementations never retry. A request whose future is
/// dropped may still take effect.
#[async_trait]
pub trait ObjectStore: Send + Sync + 'static {
    /// Reads an object. A `range` that extends past the end returns the bytes that exist.
    async fn get(&self, key: &str, range: Option<Range<u64>>) -> Result<Object, RequestError>;

    async fn put(
        &self,
        key: &str,
        bytes: Bytes,
        condition: PutCondition,
    ) -> Result<ETag, RequestError>;

    /// Lists one page of the keys under `prefix`, which ends with a slash.
    async fn list(&self, prefix: &str, start_after: Option<&str>)
    -> Result<ListPage, RequestError>;

    /// Deletes at most 1,000 keys. A missing key counts as deleted.
    async fn delete(&self, keys: &[String]) -> Result<(), RequestError>;

    /// Returns the number of independent stores over which the keys are spread.
    fn get_shard_count(&self) -> usize {
        1
    }
}
