//! Makes a damaged upload repairable on a store that verifies no checksum at all.
//!
//! Such a store applies a damaged PUT, and its writer can crash before it replaces the object. So
//! the writer first stores the content under a key that the object's metadata names. Any reader
//! can then complete the write, which is right since its condition has held.

use bytes::Bytes;
use object_store::{Attributes, Extensions};
use snapdisk_runtime::system::create_runtime;

use super::client::{S3Store, is_altered};
use super::staging_policy::{StagedUploadId, get_staging_attribute};
use crate::staged_uploads::STAGED_UPLOADS_PREFIX;
use crate::{ETag, Object, PutCondition, RequestError, StoreBackend};

fn get_staged_key(id: &str, key: &str) -> String {
    format!("{STAGED_UPLOADS_PREFIX}{id}/{key}")
}

impl S3Store {
    pub(super) async fn send_staged_put(
        &self,
        key: &str,
        bytes: Bytes,
        condition: PutCondition,
        mut extensions: Extensions,
    ) -> Result<ETag, RequestError> {
        // Each attempt has its own, so that none deletes what another one still needs.
        let id = format!("{:016x}", create_runtime().random_u64());
        let staged_key = get_staged_key(&id, key);
        self.send_verified_put(&staged_key, bytes.clone(), PutCondition::Always, Extensions::new())
            .await?;
        extensions.insert(StagedUploadId(id));
        let result = self.send_verified_put(key, bytes, condition, extensions).await;
        if !result.as_ref().is_err_and(RequestError::is_failure) {
            self.start_deletion(&staged_key);
        }
        result
    }

    /// Returns `object`, the content of `key`, or its replacement if a staged upload differs from it.
    pub(super) async fn restore_staged_upload(
        &self,
        key: &str,
        object: Object,
        attributes: &Attributes,
    ) -> Result<Object, RequestError> {
        let id = attributes.get(&get_staging_attribute());
        let Some(id) = id.filter(|_| is_altered(attributes, &object.bytes)) else {
            return Ok(object);
        };
        let staged_key = get_staged_key(id, key);
        let bytes = match self.send_get(&staged_key, None).await {
            Err(RequestError::NotFound) => return Ok(object),
            result => result?.0.bytes,
        };
        if is_altered(attributes, &bytes) {
            let cause = format!("the body is damaged, and so is that of {staged_key}");
            return Err(RequestError::InvalidResponse(cause));
        }
        tracing::warn!(key, "replacing a damaged upload with its staged content");
        match self.put(key, bytes.clone(), PutCondition::IfMatch(object.etag)).await {
            Err(error) if !error.is_failure() => {
                Err(RequestError::Unavailable("the object changed during its repair".to_owned()))
            }
            result => result.map(|etag| Object { bytes, etag }),
        }
    }
}
