//! [`ObjectStore`] over the `object_store` crate's S3 client.

use std::ops::Range;

use async_trait::async_trait;
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use object_store::aws::AmazonS3;
use object_store::list::{PaginatedListOptions, PaginatedListStore};
use object_store::path::Path;
use object_store::{GetOptions, ObjectStore as _, PutMode, UpdateVersion};

use super::errors::convert_error;
use crate::request_class::RequestClass;
use crate::{ETag, ListPage, ListedObject, Object, ObjectStore, PutCondition, RequestError};

/// Limits what a wrong `Content-Length` can allocate.
const MAX_PREALLOCATED_BYTES: u64 = 64 << 20;

pub(super) struct S3Store {
    client: AmazonS3,
    /// A connection is driven by the threads that opened it, which may be background threads. So
    /// log entries and lease renewals have their own connections.
    log_client: AmazonS3,
    /// And segments have theirs, so that the request threads never send one.
    segment_client: AmazonS3,
    /// Empty, or ends with a slash.
    root_prefix: String,
}

impl S3Store {
    pub(super) fn new<E>(
        build_client: impl Fn() -> Result<AmazonS3, E>,
        root_prefix: String,
    ) -> Result<Self, E> {
        Ok(Self {
            client: build_client()?,
            log_client: build_client()?,
            segment_client: build_client()?,
            root_prefix,
        })
    }

    fn add_root_prefix(&self, key: &str) -> String {
        format!("{}{key}", self.root_prefix)
    }

    fn get_path(&self, key: &str) -> Result<Path, RequestError> {
        Path::parse(self.add_root_prefix(key))
            .map_err(|cause| RequestError::Rejected(cause.to_string()))
    }
}

fn require_etag(etag: Option<String>) -> Result<ETag, RequestError> {
    etag.map(ETag).ok_or_else(|| RequestError::Rejected("the response has no ETag".to_owned()))
}

#[async_trait]
impl ObjectStore for S3Store {
    async fn get(&self, key: &str, range: Option<Range<u64>>) -> Result<Object, RequestError> {
        if range.as_ref().is_some_and(Range::is_empty) {
            return Err(RequestError::RangeNotSatisfiable);
        }
        let options = GetOptions { range: range.map(Into::into), ..GetOptions::default() };
        let mut response =
            self.client.get_opts(&self.get_path(key)?, options).await.map_err(convert_error)?;
        let etag = require_etag(response.meta.e_tag.take())?;
        let length = response.range.end.saturating_sub(response.range.start);
        let mut bytes = Vec::with_capacity(length.min(MAX_PREALLOCATED_BYTES) as usize);
        // A chunk is a slice of its connection's read buffer. Copying it at once lets the connection
        // reuse that buffer, and keeps a cached object from retaining it.
        let mut chunks = response.into_stream();
        while let Some(chunk) = chunks.try_next().await.map_err(convert_error)? {
            bytes.extend_from_slice(&chunk);
        }
        Ok(Object { bytes: bytes.into(), etag })
    }

    async fn put(
        &self,
        key: &str,
        bytes: Bytes,
        condition: PutCondition,
    ) -> Result<ETag, RequestError> {
        let mode = match condition {
            PutCondition::Always => PutMode::Overwrite,
            PutCondition::IfAbsent => PutMode::Create,
            PutCondition::IfMatch(ETag(etag)) => {
                PutMode::Update(UpdateVersion { e_tag: Some(etag), version: None })
            }
        };
        let client = match RequestClass::classify_put(key) {
            RequestClass::LogEntryWrite | RequestClass::LogStateWrite => &self.log_client,
            RequestClass::SegmentWrite => &self.segment_client,
            _ => &self.client,
        };
        let response = client.put_opts(&self.get_path(key)?, bytes.into(), mode.into()).await;
        require_etag(response.map_err(convert_error)?.e_tag)
    }

    async fn list(
        &self,
        prefix: &str,
        start_after: Option<&str>,
    ) -> Result<ListPage, RequestError> {
        let full_prefix = self.add_root_prefix(prefix);
        let mut options = PaginatedListOptions {
            offset: start_after.map(|key| self.add_root_prefix(key)),
            ..PaginatedListOptions::default()
        };
        // A truncated response can be empty, and then only its token makes progress.
        loop {
            let response = self.client.list_paginated(Some(&full_prefix), options.clone()).await;
            let response = response.map_err(convert_error)?;
            let objects: Vec<_> = (response.result.objects.iter())
                .filter_map(|object| {
                    // This skips a directory marker, whose trailing slash `Path` has removed.
                    let suffix = object.location.as_ref().strip_prefix(&full_prefix)?;
                    Some(ListedObject { key: format!("{prefix}{suffix}"), size_bytes: object.size })
                })
                .collect();
            if !objects.is_empty() || response.page_token.is_none() {
                return Ok(ListPage { objects, is_truncated: response.page_token.is_some() });
            }
            options.page_token = response.page_token;
        }
    }

    async fn delete(&self, keys: &[String]) -> Result<(), RequestError> {
        let paths: Vec<_> = keys.iter().map(|key| self.get_path(key)).collect::<Result<_, _>>()?;
        let results = self.client.delete_stream(stream::iter(paths).map(Ok).boxed());
        results.map_ok(drop).try_collect().await.map_err(convert_error)
    }
}
