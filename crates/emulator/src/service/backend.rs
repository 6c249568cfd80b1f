//! The operations that the service requires of a store, beyond [`StoreBackend`].

use std::ops::Range;
use std::time::UNIX_EPOCH;

use async_trait::async_trait;
use serde::Serialize;
use snapdisk_store::{Object, RequestError, StoreBackend};

use crate::MemoryStore;
use crate::semantics::ObjectMetadata;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
pub(super) struct Usage {
    pub(super) object_count: u64,
    pub(super) stored_bytes: u64,
}

#[async_trait]
pub(super) trait Backend: StoreBackend {
    /// Like [`StoreBackend::get`], with the metadata for the response headers.
    async fn get_with_size(
        &self,
        key: &str,
        range: Option<Range<u64>>,
    ) -> Result<(Object, ObjectMetadata), RequestError>;

    async fn get_usage(&self) -> Result<Usage, RequestError>;
}

#[async_trait]
impl Backend for MemoryStore {
    async fn get_with_size(
        &self,
        key: &str,
        range: Option<Range<u64>>,
    ) -> Result<(Object, ObjectMetadata), RequestError> {
        self.read_range(key, range)
    }

    async fn get_usage(&self) -> Result<Usage, RequestError> {
        Ok(Usage { object_count: self.get_object_count(), stored_bytes: self.get_stored_bytes() })
    }
}

pub(super) fn get_unix_seconds() -> u64 {
    UNIX_EPOCH.elapsed().unwrap_or_default().as_secs()
}
