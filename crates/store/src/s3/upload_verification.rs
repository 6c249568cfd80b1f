//! Confirms the content of uploads to a store that does not enforce their checksums.

use bytes::Bytes;
use md5::{Digest, Md5};
use object_store::Extensions;
use snapdisk_format::log::encode_seal;
use snapdisk_runtime::system::create_runtime;

use super::client::S3Store;
use super::staging_policy::{StagedUploadId, StagingPolicy};
use super::validation::{ContentMd5, DamagedBody};
use crate::{ETag, PutCondition, RequestError};

/// The computation of a digest yields after each such part, which takes about 0.1 ms.
const DIGEST_CHUNK_BYTES: usize = 64 << 10;
const MAX_REPLACEMENT_COUNT: usize = 4;

/// Parts of the error codes and messages with which stores refuse a damaged body.
const MISMATCH_TEXTS: [&str; 4] = ["digest", "checksum", "sha256mismatch", "signaturedoesnotmatch"];

impl S3Store {
    /// Sends a PUT of `key` whose body differs from its checksums. Returns the policy that such
    /// uploads need, which is `Never` if the store refuses it for that reason.
    pub(super) async fn test_damaged_upload(
        &self,
        key: &str,
        has_content_md5: bool,
    ) -> Result<StagingPolicy, RequestError> {
        let (intact, damaged) = (Bytes::from_static(b"correct"), Bytes::from_static(b"damaged"));
        let damaged_digest = compute_md5(&damaged).await;
        let mut extensions = Extensions::new();
        extensions.insert(DamagedBody(damaged));
        if has_content_md5 {
            extensions.insert(ContentMd5(compute_md5(&intact).await));
        }
        match self.send_put(key, intact, PutCondition::Always, extensions).await {
            Err(RequestError::Unavailable(text) | RequestError::Rejected(text))
                if is_mismatch(&text) =>
            {
                Ok(StagingPolicy::Never)
            }
            Err(error) if error.is_transient() => Err(error),
            Ok(etag) if is_digest(&etag, damaged_digest) => Ok(StagingPolicy::Records),
            _ => Ok(StagingPolicy::RecordsAndEntries),
        }
    }

    /// Returns the ETag of `key` if it is the digest of a damaged body. So the damage has preceded
    /// the store, and [`Self::send_verified_put`] has not confirmed the upload.
    async fn find_unconfirmed_upload(&self, key: &str) -> Result<Option<ETag>, RequestError> {
        let Some(object) = self.find_altered_object(key).await? else { return Ok(None) };
        Ok(is_digest(&object.etag, compute_md5(&object.bytes).await).then_some(object.etag))
    }

    /// Succeeds only if the store has held exactly `bytes`. It replaces a damaged upload.
    pub(super) async fn send_verified_put(
        &self,
        key: &str,
        bytes: Bytes,
        condition: PutCondition,
        mut extensions: Extensions,
    ) -> Result<ETag, RequestError> {
        // Some of these stores verify `Content-MD5`, and then never apply a damaged upload.
        let digest = compute_md5(&bytes).await;
        extensions.insert(ContentMd5(digest));
        let staged_id = extensions.get::<StagedUploadId>().cloned();
        let mut result = self.send_put(key, bytes.clone(), condition, extensions).await;
        for _ in 0..MAX_REPLACEMENT_COUNT {
            let etag = match result.clone() {
                // The conflicting object may be the damaged upload of an earlier attempt.
                Err(RequestError::PreconditionFailed) if !bytes.is_empty() => {
                    let mut etag = self.find_upload(key, &bytes).await?;
                    if etag.is_none() && bytes == encode_seal(key) {
                        etag = self.find_unconfirmed_upload(key).await?;
                    }
                    etag.ok_or(RequestError::PreconditionFailed)?
                }
                result => result?,
            };
            if is_digest(&etag, digest) {
                return result;
            }
            // An ETag need not be an MD5 digest.
            match self.send_get(key, None).await.map(|(object, _)| object) {
                Ok(object) if object.bytes == bytes => return result.map(|_| object.etag),
                Ok(object) if object.etag != etag => break,
                Err(RequestError::NotFound) => break,
                // The condition limits the replacement to this upload, so it is harmless if intact.
                _ => tracing::warn!(key, "replacing an upload that the store may have damaged"),
            }
            let mut extensions = Extensions::new();
            extensions.insert(ContentMd5(digest));
            if let Some(id) = staged_id.clone() {
                extensions.insert(id);
            }
            let condition = PutCondition::IfMatch(etag);
            result = self.send_put(key, bytes.clone(), condition, extensions).await;
        }
        Err(RequestError::Unavailable("the store does not hold the uploaded bytes".to_owned()))
    }
}

fn is_digest(etag: &ETag, digest: [u8; 16]) -> bool {
    etag.0.trim_matches('"').eq_ignore_ascii_case(&format!("{:032x}", u128::from_be_bytes(digest)))
}

fn is_mismatch(response: &str) -> bool {
    let response = response.to_ascii_lowercase();
    response.starts_with("status 4") && MISMATCH_TEXTS.iter().any(|text| response.contains(text))
}

async fn compute_md5(bytes: &[u8]) -> [u8; 16] {
    let (runtime, mut hasher) = (create_runtime(), Md5::new());
    for chunk in bytes.chunks(DIGEST_CHUNK_BYTES) {
        hasher.update(chunk);
        runtime.yield_now().await;
    }
    hasher.finalize().into()
}
