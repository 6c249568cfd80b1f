//! Shows objects to the servers as corrupt or lost.
//!
//! The originals stay in the monitored store, so its checks of roots and deletions still apply.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;

use async_trait::async_trait;
use bytes::Bytes;
use parking_lot::Mutex;
use snapdisk_emulator::MemoryStore;
use snapdisk_format::envelope::Record;
use snapdisk_format::log::SEAL_LENGTH;
use snapdisk_format::manifest::Manifest;
use snapdisk_format::{LogId, VolumeId, keys};
use snapdisk_store::{ETag, ListPage, Object, PutCondition, RequestError, StoreBackend};

use super::MonitoredStore;

pub struct DamagingStore {
    inner: Arc<MonitoredStore>,
    damaged_keys: Mutex<BTreeSet<String>>,
    /// The objects that the servers read under `damaged_keys`.
    overlay: MemoryStore,
    /// Each log with each volume that its server has ever owned.
    ownerships: Mutex<BTreeSet<(LogId, VolumeId)>>,
}

impl DamagingStore {
    pub fn new(inner: Arc<MonitoredStore>) -> Arc<Self> {
        Arc::new(Self {
            inner,
            damaged_keys: Mutex::default(),
            overlay: MemoryStore::new(),
            ownerships: Mutex::default(),
        })
    }

    /// Replaces the content of `key` by `bytes` or, for `None`, hides the object.
    pub async fn damage_object(&self, key: &str, bytes: Option<Bytes>) {
        if let Some(bytes) = bytes {
            self.overlay.put(key, bytes, PutCondition::Always).await.expect("it has no condition");
        }
        self.inner.record_damage(key);
        self.damaged_keys.lock().insert(key.to_owned());
    }

    /// Shows the original of `key` again, if it still exists.
    pub async fn repair_object(&self, key: &str) {
        self.inner.record_repair(key);
        self.damaged_keys.lock().remove(key);
        self.overlay.delete(&[key.to_owned()]).await.expect("the overlay has no faults");
    }

    pub fn is_damaged(&self, key: &str) -> bool {
        self.damaged_keys.lock().contains(key)
    }

    pub fn has_owned(&self, log: LogId, volume: VolumeId) -> bool {
        self.ownerships.lock().contains(&(log, volume))
    }

    async fn put_over_damage(
        &self,
        key: &str,
        bytes: Bytes,
        condition: PutCondition,
    ) -> Result<ETag, RequestError> {
        let etag = self.overlay.put(key, bytes.clone(), condition).await?;
        // A late duplicate of an earlier version is itself damage.
        let decode_commit = |bytes: &[u8]| Manifest::decode(key, bytes).ok()?.get_tracked_version();
        if key.ends_with("/manifest")
            && let Some(commit) = decode_commit(&bytes)
            && let Ok(original) = self.inner.get(key, None).await
            && decode_commit(&original.bytes).is_none_or(|it| it.supersedes_commit(commit))
        {
            return Ok(etag);
        }
        // The monitored store must keep a lost seal that a fenced server's entry replaces.
        if keys::parse_object_key(keys::get_original_key(key)).is_some()
            && bytes.len() as u64 != SEAL_LENGTH
        {
            return Ok(etag);
        }
        let result = self.inner.put(key, bytes, PutCondition::Always).await;
        self.repair_object(key).await;
        result
    }
}

#[async_trait]
impl StoreBackend for DamagingStore {
    async fn get(&self, key: &str, range: Option<Range<u64>>) -> Result<Object, RequestError> {
        match self.is_damaged(key) {
            true => self.overlay.get(key, range).await,
            false => self.inner.get(key, range).await,
        }
    }

    async fn put(
        &self,
        key: &str,
        bytes: Bytes,
        condition: PutCondition,
    ) -> Result<ETag, RequestError> {
        if key.ends_with("/manifest")
            && let Ok(Manifest { id, owner: Some(owner), .. }) = Manifest::decode(key, &bytes)
        {
            self.ownerships.lock().extend([(owner.log, id), (owner.log.get_replicated_log(), id)]);
        }
        match self.is_damaged(key) {
            true => self.put_over_damage(key, bytes, condition).await,
            false => self.inner.put(key, bytes, condition).await,
        }
    }

    fn has_modification_times(&self) -> bool {
        self.inner.has_modification_times()
    }

    async fn get_modification_time(&self, key: &str) -> Result<i64, RequestError> {
        self.inner.get_modification_time(key).await
    }

    async fn list(
        &self,
        prefix: &str,
        start_after: Option<&str>,
    ) -> Result<ListPage, RequestError> {
        let mut page = self.inner.list(prefix, start_after).await?;
        let last_key = page.objects.last().map(|object| object.key.clone());
        page.objects.retain_mut(|object| {
            if !self.is_damaged(&object.key) {
                return true;
            }
            let shown = self.overlay.list_objects(&object.key).into_iter().next();
            shown.map(|shown| object.size_bytes = shown.size_bytes).is_some()
        });
        match last_key.filter(|_| page.is_truncated && page.objects.is_empty()) {
            Some(last_key) => self.list(prefix, Some(&last_key)).await,
            None => Ok(page),
        }
    }

    async fn delete(&self, keys: &[String]) -> Result<(), RequestError> {
        self.overlay.delete(keys).await?;
        let mut inner_keys = Vec::new();
        for key in keys {
            let is_seal = |object: Object| object.bytes.len() as u64 == SEAL_LENGTH;
            if !self.is_damaged(key) || !self.inner.get(key, None).await.is_ok_and(is_seal) {
                inner_keys.push(key.clone());
            }
        }
        self.inner.delete(&inner_keys).await
    }
}
