//! The S3 operations. An object's key in the store is `BUCKET/KEY`, so every bucket exists.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, UNIX_EPOCH};

use async_trait::async_trait;
use base64::prelude::{BASE64_STANDARD, Engine};
use bytes::Bytes;
use crc_fast::CrcAlgorithm;
use futures::StreamExt;
use s3s::dto::{
    self, CreateBucketInput, CreateBucketOutput, DeleteObjectInput, DeleteObjectOutput,
    DeleteObjectsInput, DeleteObjectsOutput, DeletedObject, ETagCondition, GetObjectInput,
    GetObjectOutput, HeadBucketInput, HeadBucketOutput, HeadObjectInput, HeadObjectOutput,
    ListObjectsV2Input, ListObjectsV2Output, PutObjectInput, PutObjectOutput,
};
use s3s::{Body, S3, S3Error, S3ErrorCode, S3Request, S3Response, S3Result, s3_error};
use snapdisk_store::{ETag, Object, Operation, PutCondition, RequestError, StoreBackend};

use super::State;
use crate::faults::{REJECTIONS, Request};
use crate::semantics::{MAX_KEYS_PER_PAGE, ObjectMetadata};

const MAX_OBJECT_BYTES: usize = 1 << 30;
const MAX_KEYS_PER_DELETE: usize = 1000;

fn get_modification_time(metadata: ObjectMetadata) -> dto::Timestamp {
    (UNIX_EPOCH + Duration::from_secs(metadata.modified_at_unix_seconds)).into()
}

pub(super) struct Operations(pub(super) Arc<State>);

impl Operations {
    async fn read_object(
        &self,
        key: &str,
        range: Option<Range<u64>>,
    ) -> S3Result<(Object, ObjectMetadata)> {
        let request =
            Request { operation: Operation::Get, key, is_conditional: false, upload: None };
        let response = self.0.store.injector.send_request(request, || {
            let (backend, key, range) = (self.0.backend.clone(), key.to_owned(), range.clone());
            async move { backend.get_with_size(&key, range).await }
        });
        let (object, metadata) = response.await.map_err(convert_error)?;
        self.0.store.injector.transfer_body(object.bytes.len() as u64).await;
        Ok((object, metadata))
    }
}

#[async_trait]
impl S3 for Operations {
    async fn get_object(
        &self,
        request: S3Request<GetObjectInput>,
    ) -> S3Result<S3Response<GetObjectOutput>> {
        self.0.requests.get.fetch_add(1, Relaxed);
        let input = request.input;
        if input.if_match.is_some() || input.if_none_match.is_some() {
            return Err(s3_error!(NotImplemented, "a conditional GET is not supported"));
        }
        let range = input.range.map(convert_range).transpose()?;
        let key = join_key(&input.bucket, &input.key);
        let (mut object, metadata) = self.read_object(&key, range.clone()).await?;
        if range.is_none() {
            object.bytes = self.0.store.injector.draw_body(&key, object.bytes);
        }
        let length = object.bytes.len() as u64;
        self.0.sent_bytes.fetch_add(length, Relaxed);
        Ok(S3Response::new(GetObjectOutput {
            body: Some(Body::from(object.bytes).into()),
            content_length: Some(length as i64),
            content_range: range.map(|Range { start, .. }| {
                format!("bytes {start}-{}/{}", start + length - 1, metadata.size_bytes)
            }),
            e_tag: Some(dto::ETag::Strong(object.etag.0)),
            last_modified: Some(get_modification_time(metadata)),
            ..Default::default()
        }))
    }

    async fn head_object(
        &self,
        request: S3Request<HeadObjectInput>,
    ) -> S3Result<S3Response<HeadObjectOutput>> {
        self.0.requests.head.fetch_add(1, Relaxed);
        let key = join_key(&request.input.bucket, &request.input.key);
        let (object, metadata) = self.read_object(&key, None).await?;
        Ok(S3Response::new(HeadObjectOutput {
            content_length: Some(metadata.size_bytes as i64),
            e_tag: Some(dto::ETag::Strong(object.etag.0)),
            last_modified: Some(get_modification_time(metadata)),
            ..Default::default()
        }))
    }

    async fn put_object(
        &self,
        request: S3Request<PutObjectInput>,
    ) -> S3Result<S3Response<PutObjectOutput>> {
        self.0.requests.put.fetch_add(1, Relaxed);
        let mut input = request.input;
        let bytes = read_body(&mut input).await?;
        self.0.received_bytes.fetch_add(bytes.len() as u64, Relaxed);
        let condition = match (input.if_none_match, input.if_match) {
            (None, None) => PutCondition::Always,
            (Some(ETagCondition::Any), None) => PutCondition::IfAbsent,
            (None, Some(ETagCondition::ETag(dto::ETag::Strong(etag)))) => {
                PutCondition::IfMatch(ETag(etag))
            }
            _ => {
                return Err(s3_error!(
                    NotImplemented,
                    "expected either `If-None-Match: *` or `If-Match` with one strong ETag"
                ));
            }
        };
        let key = join_key(&input.bucket, &input.key);
        let etag = self.0.store.put(&key, bytes, condition).await.map_err(convert_error)?;
        Ok(S3Response::new(PutObjectOutput {
            e_tag: Some(dto::ETag::Strong(etag.0)),
            ..Default::default()
        }))
    }

    async fn list_objects_v2(
        &self,
        request: S3Request<ListObjectsV2Input>,
    ) -> S3Result<S3Response<ListObjectsV2Output>> {
        self.0.requests.list.fetch_add(1, Relaxed);
        let input = request.input;
        if input.delimiter.is_some_and(|delimiter| !delimiter.is_empty()) {
            return Err(s3_error!(NotImplemented, "a LIST with a delimiter is not supported"));
        }
        let max_keys = input.max_keys.unwrap_or(i32::MAX).clamp(1, MAX_KEYS_PER_PAGE as i32);
        let prefix = join_key(&input.bucket, input.prefix.as_deref().unwrap_or_default());
        // A continuation token is the last key of the previous page.
        let start_after = input.continuation_token.as_ref().or(input.start_after.as_ref());
        let start_after = start_after.map(|key| join_key(&input.bucket, key));
        let page =
            self.0.store.list(&prefix, start_after.as_deref()).await.map_err(convert_error)?;
        let is_truncated = page.is_truncated || page.objects.len() > max_keys as usize;
        let objects: Vec<_> = (page.objects.iter().take(max_keys as usize))
            .map(|object| dto::Object {
                key: Some(object.key[input.bucket.len() + 1..].to_owned()),
                size: Some(object.size_bytes as i64),
                last_modified: Some(self.0.start_time.into()),
                ..Default::default()
            })
            .collect();
        Ok(S3Response::new(ListObjectsV2Output {
            name: Some(input.bucket),
            prefix: input.prefix,
            max_keys: Some(max_keys),
            key_count: Some(objects.len() as i32),
            is_truncated: Some(is_truncated),
            continuation_token: input.continuation_token,
            next_continuation_token: objects
                .last()
                .filter(|_| is_truncated)
                .and_then(|last| last.key.clone()),
            contents: Some(objects),
            ..Default::default()
        }))
    }

    async fn delete_object(
        &self,
        request: S3Request<DeleteObjectInput>,
    ) -> S3Result<S3Response<DeleteObjectOutput>> {
        self.0.requests.delete.fetch_add(1, Relaxed);
        let key = join_key(&request.input.bucket, &request.input.key);
        self.0.store.delete(&[key]).await.map_err(convert_error)?;
        Ok(S3Response::new(DeleteObjectOutput::default()))
    }

    async fn delete_objects(
        &self,
        request: S3Request<DeleteObjectsInput>,
    ) -> S3Result<S3Response<DeleteObjectsOutput>> {
        self.0.requests.delete.fetch_add(1, Relaxed);
        let DeleteObjectsInput { bucket, delete, .. } = request.input;
        let key_count = delete.objects.len();
        if key_count > MAX_KEYS_PER_DELETE {
            return Err(s3_error!(
                MalformedXML,
                "{} keys exceed {}",
                key_count,
                MAX_KEYS_PER_DELETE
            ));
        }
        let keys: Vec<_> =
            delete.objects.iter().map(|object| join_key(&bucket, &object.key)).collect();
        self.0.store.delete(&keys).await.map_err(convert_error)?;
        let deleted = (delete.objects.into_iter())
            .map(|object| DeletedObject { key: Some(object.key), ..Default::default() });
        Ok(S3Response::new(DeleteObjectsOutput {
            deleted: (delete.quiet != Some(true)).then(|| deleted.collect()),
            ..Default::default()
        }))
    }

    async fn create_bucket(
        &self,
        _: S3Request<CreateBucketInput>,
    ) -> S3Result<S3Response<CreateBucketOutput>> {
        Ok(S3Response::new(CreateBucketOutput::default()))
    }

    async fn head_bucket(
        &self,
        _: S3Request<HeadBucketInput>,
    ) -> S3Result<S3Response<HeadBucketOutput>> {
        Ok(S3Response::new(HeadBucketOutput::default()))
    }
}

fn join_key(bucket: &str, key: &str) -> String {
    format!("{bucket}/{key}")
}

fn convert_range(range: dto::Range) -> S3Result<Range<u64>> {
    match range {
        dto::Range::Int { first, last } => Ok(first..last.unwrap_or(u64::MAX).saturating_add(1)),
        dto::Range::Suffix { .. } => {
            Err(s3_error!(NotImplemented, "a suffix range is not supported"))
        }
    }
}

async fn read_body(input: &mut PutObjectInput) -> S3Result<Bytes> {
    let check_length = |length: usize| {
        let error = || s3_error!(EntityTooLarge, "{} bytes exceed {}", length, MAX_OBJECT_BYTES);
        (length <= MAX_OBJECT_BYTES).then_some(length).ok_or_else(error)
    };
    let mut bytes = Vec::with_capacity(check_length(input.content_length.unwrap_or(0) as usize)?);
    let mut chunks = input.body.take().unwrap_or_else(|| Body::empty().into());
    while let Some(chunk) = chunks.next().await {
        let chunk = chunk.map_err(|cause| s3_error!(IncompleteBody, "{}", cause))?;
        check_length(bytes.len() + chunk.len())?;
        bytes.extend_from_slice(&chunk);
    }
    if let Some(expected) = &input.checksum_crc64nvme {
        let checksum = crc_fast::checksum(CrcAlgorithm::Crc64Nvme, &bytes);
        if BASE64_STANDARD.encode(checksum.to_be_bytes()) != *expected {
            return Err(s3_error!(BadDigest, "the body's CRC64NVME is not {}", expected));
        }
    }
    Ok(bytes.into())
}

fn convert_error(error: RequestError) -> S3Error {
    match error {
        RequestError::NotFound => s3_error!(NoSuchKey),
        RequestError::RangeNotSatisfiable => s3_error!(InvalidRange),
        RequestError::PreconditionFailed => s3_error!(PreconditionFailed),
        RequestError::Throttled => s3_error!(SlowDown),
        RequestError::Conflict => s3_error!(ConditionalRequestConflict),
        RequestError::Rejected(message) => convert_rejection(message),
        RequestError::Unavailable(message) | RequestError::InvalidResponse(message) => {
            s3_error!(InternalError, "{}", message)
        }
    }
}

/// The message of an injected rejection is its code.
fn convert_rejection(message: String) -> S3Error {
    let Some(&(status, code)) = REJECTIONS.iter().find(|(_, code)| *code == message) else {
        return s3_error!(InvalidRequest, "{}", message);
    };
    let mut error = S3Error::with_message(S3ErrorCode::Custom(code.into()), "injected rejection");
    error.set_status_code(status.try_into().expect("REJECTIONS has valid statuses"));
    error
}
