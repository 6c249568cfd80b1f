//! Distinguishes a damaged object from a wrong response for an intact one.
//!
//! A proxy or a faulty network path can return a wrong body with the right status and ETag, any
//! number of times. A write that is conditioned on that ETag would replace the intact object.

use std::collections::VecDeque;

use bytes::Bytes;
use futures::future::{join_all, ready, try_join};
use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use snapdisk_format::DecodeError;
use snapdisk_runtime::{Backoff, Instant};
use tokio::sync::oneshot;
use xxhash_rust::xxh3::Xxh3;

use super::{INITIAL_BACKOFF, MAX_BACKOFF, PutOutcome, Request, Store, StoreError, describe_error};
use crate::request_class::RequestClass;
use crate::{ETag, Object, PutCondition, RequestError};

/// A fault that affects GETs at random passes each pair with a probability of at most 1/4.
const CONTROL_PAIR_COUNT: usize = 16;
const MAX_CONTROL_BYTES_IN_FLIGHT: usize = 1 << 20;
const MAX_CACHED_EVIDENCE_COUNT: usize = 1024;

/// Why a body that cannot be decoded counts as the content of its object.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum DamageEvidence {
    /// The body repeats and has the listed size, and a control object is read correctly. But the
    /// ETag is the digest of other content, or it is no digest and the store refuses to copy the
    /// object. So either the medium or the responses are at fault.
    Unproven,
    /// The ETag is the digest of the body. In a store whose ETags are not digests, all other tests
    /// have passed, and a copy that the store has made under a new key has the same body.
    Proven,
}

enum ProbeResult {
    WrongResponse,
    /// The proof needs CopyObject. The result is not cached, since a rejection may be temporary.
    NoCopy,
    Damage(DamageEvidence),
}

/// An object and the result of decoding it.
pub struct DecodedObject<T> {
    pub object: Object,
    pub value: Result<T, DecodeError>,
    /// `None` if the object is intact, which includes one with a newer format.
    pub damage: Option<DamageEvidence>,
}

/// The evidence for recent bodies, by the hash of the key, the ETag and the body.
#[derive(Default)]
pub(super) struct EvidenceCache(Mutex<VecDeque<(u128, DamageEvidence)>>);

impl EvidenceCache {
    fn find_evidence(&self, hash: u128) -> Option<DamageEvidence> {
        self.0.lock().iter().find(|entry| entry.0 == hash).map(|entry| entry.1)
    }

    fn add_evidence(&self, hash: u128, evidence: DamageEvidence) {
        let mut entries = self.0.lock();
        entries.truncate(MAX_CACHED_EVIDENCE_COUNT - 1);
        entries.push_front((hash, evidence));
    }
}

/// Repeats a read with an invalid response for as long as one that the store rejects.
#[derive(Default)]
pub(super) struct InvalidResponseRetries(Option<(Backoff, Instant)>);

impl InvalidResponseRetries {
    pub async fn wait_or_fail(
        &mut self,
        store: &Store,
        error: StoreError,
    ) -> Result<(), StoreError> {
        let (runtime, now) = (&store.0.runtime, store.0.runtime.now());
        let (backoff, started_at) =
            self.0.get_or_insert((Backoff::new(INITIAL_BACKOFF, MAX_BACKOFF), now));
        if store.0.config.rejection_timeout.is_none_or(|timeout| now - *started_at >= timeout) {
            return Err(error);
        }
        backoff.sleep_with_jitter(runtime).await;
        Ok(())
    }
}

impl Store {
    /// Like [`Store::get`], but a body that `decode` refuses is an invalid response, unless there is
    /// evidence that the object is damaged.
    pub async fn get_decoded<T>(
        &self,
        key: &str,
        decode: impl Fn(&[u8]) -> Result<T, DecodeError>,
    ) -> Result<Option<DecodedObject<T>>, StoreError> {
        let mut retries = InvalidResponseRetries::default();
        loop {
            let Some(object) = self.get(key).await? else { return Ok(None) };
            let error = match self.decode_object(key, object, &decode).await {
                Ok(decoded) => return Ok(Some(decoded)),
                Err(error) => error,
            };
            retries.wait_or_fail(self, error).await?;
        }
    }

    /// Like [`Store::compare_and_swap`], but is repeated until the superseding content passes
    /// `validate`, or there is evidence that it is damaged. A wrong body could hide this very write.
    pub async fn compare_and_swap_validated(
        &self,
        key: &str,
        expected: Option<&ETag>,
        bytes: Bytes,
        validate: impl Fn(&[u8]) -> Result<(), DecodeError>,
    ) -> Result<PutOutcome, StoreError> {
        let mut backoff = Backoff::new(INITIAL_BACKOFF, MAX_BACKOFF);
        loop {
            let outcome = self.compare_and_swap(key, expected, bytes.clone()).await?;
            let PutOutcome::Superseded(Some(object)) = &outcome else { return Ok(outcome) };
            match self.decode_object(key, object.clone(), &validate).await {
                Ok(_) => return Ok(outcome),
                Err(error) if self.0.config.rejection_timeout.is_none() => return Err(error),
                Err(_) => backoff.sleep_with_jitter(&self.0.runtime).await,
            }
        }
    }

    async fn decode_object<T>(
        &self,
        key: &str,
        object: Object,
        decode: &impl Fn(&[u8]) -> Result<T, DecodeError>,
    ) -> Result<DecodedObject<T>, StoreError> {
        let value = decode(&object.bytes);
        let cause = match &value {
            Ok(_) | Err(DecodeError::UnsupportedVersion(_)) => {
                return Ok(DecodedObject { object, value, damage: None });
            }
            Err(cause) => cause.clone(),
        };
        let damage = Box::pin(self.find_damage_evidence(key, &object)).await?;
        if let Some(evidence) = damage {
            let value = value.map_err(|cause| match evidence {
                DamageEvidence::Proven => cause,
                DamageEvidence::Unproven => DecodeError::Unproven(Box::new(cause)),
            });
            return Ok(DecodedObject { object, value, damage });
        }
        self.0.runtime.mark_coverage("store_wrong_body_refused");
        if self.0.health.admit_warning(self.0.runtime.now()) {
            tracing::warn!(key, %cause, "a GET has returned a body that is not the object's");
        }
        let cause = format!("the body is not the stored content: {cause}");
        Err(describe_error("GET", key)(RequestError::InvalidResponse(cause)))
    }

    /// Returns `None` if `object` is a wrong response, or has been replaced.
    async fn find_damage_evidence(
        &self,
        key: &str,
        object: &Object,
    ) -> Result<Option<DamageEvidence>, StoreError> {
        let hash = compute_response_hash(key, object);
        if let Some(evidence) = self.0.damage_evidence.find_evidence(hash) {
            return Ok(Some(evidence));
        }
        let (repeated, size_bytes) = try_join(self.get(key), self.find_listed_size(key)).await?;
        if repeated.as_ref() != Some(object) || size_bytes != Some(object.bytes.len() as u64) {
            return Ok(None);
        }
        // The probes are deleted even if the caller is cancelled.
        let (sender, receiver) = oneshot::channel();
        let (store, key, object) = (self.clone(), key.to_owned(), object.clone());
        self.0.runtime.spawn_detached(async move {
            let probe_keys = [(); 4].map(|()| store.generate_probe_key(&key));
            sender.send(store.compare_with_probes(&key, &object, &probe_keys).await).ok();
            if let Err(error) = store.delete(&probe_keys).await {
                tracing::warn!(%error, "cannot delete the probes for object {key}");
            }
        });
        Ok(match receiver.await.unwrap_or(Ok(ProbeResult::WrongResponse))? {
            ProbeResult::WrongResponse => None,
            ProbeResult::NoCopy => Some(DamageEvidence::Unproven),
            ProbeResult::Damage(evidence) => {
                self.0.damage_evidence.add_evidence(hash, evidence);
                Some(evidence)
            }
        })
    }

    pub(super) async fn find_listed_size(&self, key: &str) -> Result<Option<u64>, StoreError> {
        let prefix = key.rfind('/').map_or("", |index| &key[..=index]);
        let start_after = key.strip_suffix(|_| true);
        let objects = self.list_unverified(prefix, start_after, Some(key)).await?;
        Ok(objects
            .iterate_found_objects()
            .find(|object| object.key == key)
            .map(|object| object.size_bytes))
    }

    /// The result has the shard of `key`, and ends with it, since a fault may depend on the path.
    fn generate_probe_key(&self, key: &str) -> String {
        loop {
            let probe_key = format!("probes/{:016x}/{key}", self.0.runtime.random_u64());
            if self.get_shard_index(&probe_key) == self.get_shard_index(key) {
                return probe_key;
            }
        }
    }

    /// Uploads the body twice, so that the store computes its digest with its own algorithm, or
    /// shows that its ETags are not digests, as with SSE-KMS. The third probe is the control object,
    /// and the fourth the store's own copy.
    async fn compare_with_probes(
        &self,
        key: &str,
        object: &Object,
        probe_keys: &[String; 4],
    ) -> Result<ProbeResult, StoreError> {
        // A fault that overwrites bytes with a constant would not change a copy of its own output.
        let control_bytes: Bytes = object.bytes.iter().map(|byte| !byte).collect();
        let probes = probe_keys.iter().zip([&object.bytes, &object.bytes, &control_bytes]);
        let uploads = join_all(probes.map(|(key, bytes)| self.put_probe(key, bytes))).await;
        let etags = uploads.into_iter().collect::<Result<Vec<_>, _>>()?;
        if etags[0] == object.etag {
            return Ok(ProbeResult::Damage(DamageEvidence::Proven));
        }
        let pair = [(probe_keys[2].as_str(), &control_bytes), (key, &object.bytes)];
        let has_expected_body = |index: usize| async move {
            let (key, expected) = pair[index % 2];
            Ok::<_, StoreError>(self.get(key).await?.is_some_and(|read| read.bytes == expected))
        };
        let concurrency = (MAX_CONTROL_BYTES_IN_FLIGHT / control_bytes.len().max(1)).max(2);
        let reads = stream::iter(0..2 * CONTROL_PAIR_COUNT).map(has_expected_body);
        if !reads.buffer_unordered(concurrency).try_all(ready).await? {
            return Ok(ProbeResult::WrongResponse);
        }
        // The ETag of a multipart upload has a suffix, and is not comparable.
        let is_digest = etags[0] == etags[1] && etags[0].0.len() == object.etag.0.len();
        if is_digest {
            return Ok(ProbeResult::Damage(DamageEvidence::Unproven));
        }
        self.read_through_copy(key, object, &probe_keys[3]).await
    }

    /// Bypasses a fault that affects only the responses for `key`, such as an entry of a cache.
    async fn read_through_copy(
        &self,
        key: &str,
        object: &Object,
        probe_key: &str,
    ) -> Result<ProbeResult, StoreError> {
        let request = Request::new(RequestClass::classify_put(probe_key), probe_key, 0);
        let send = || async {
            match self.0.backend.copy_object(key, probe_key).await {
                Err(error @ RequestError::Rejected(_)) => Ok(Some(error)),
                result => result.map(|()| None),
            }
        };
        match self.send_with_retries(Request { is_part_of_write: false, ..request }, send).await {
            Ok(None) => {}
            Ok(Some(error)) => {
                if self.0.health.admit_warning(self.0.runtime.now()) {
                    tracing::warn!(key, %error, "cannot prove damage, since CopyObject fails");
                }
                return Ok(ProbeResult::NoCopy);
            }
            Err(RequestError::NotFound) => return Ok(ProbeResult::WrongResponse),
            Err(error) => return Err(describe_error("COPY", key)(error)),
        }
        Ok(match self.get(probe_key).await? {
            Some(copy) if copy.bytes == object.bytes => ProbeResult::Damage(DamageEvidence::Proven),
            // The store has ignored the source, and stored the request's empty body.
            Some(copy) if copy.bytes.is_empty() => ProbeResult::NoCopy,
            _ => ProbeResult::WrongResponse,
        })
    }

    /// A rejection fails it like the read that it belongs to.
    async fn put_probe(&self, key: &str, bytes: &Bytes) -> Result<ETag, StoreError> {
        let request = Request::new(RequestClass::classify_put(key), key, bytes.len() as u64);
        let send = || self.0.backend.put(key, bytes.clone(), PutCondition::Always);
        let response = self.send_with_retries(Request { is_part_of_write: false, ..request }, send);
        response.await.map_err(describe_error("PUT", key))
    }
}

fn compute_response_hash(key: &str, object: &Object) -> u128 {
    let mut hasher = Xxh3::new();
    for part in [key.as_bytes(), object.etag.0.as_bytes(), &object.bytes] {
        hasher.update(&part.len().to_le_bytes());
        hasher.update(part);
    }
    hasher.digest128()
}
