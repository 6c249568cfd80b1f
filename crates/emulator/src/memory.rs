//! An object store in memory, with no latency and no faults.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::ops::Range;

use async_trait::async_trait;
use bytes::Bytes;
use parking_lot::RwLock;
use snapdisk_store::{
    ETag, ListPage, ListedObject, Object, PutCondition, RequestError, StoreBackend,
};

use crate::semantics::{
    ContentHash, MAX_KEYS_PER_PAGE, ObjectMetadata, check_condition, clamp_range, collect_page,
    get_listing_bounds,
};

/// Every request completes on its first poll.
pub struct MemoryStore {
    state: RwLock<State>,
    page_size: usize,
    get_unix_seconds: fn() -> u64,
}

#[derive(Default)]
struct State {
    entries: BTreeMap<Box<str>, Entry>,
    stored_bytes: u64,
    /// Counts the PUTs while ETags are unique.
    etag_salt: Option<u128>,
    misread: Option<Misread>,
    is_copy_object_disabled: bool,
}

/// Inverts the last byte of each response for an intact object, as a faulty cache does.
pub struct Misread {
    pub key: String,
    /// A read of the whole object is correct.
    pub is_limited_to_parts: bool,
}

struct Entry {
    hash: ContentHash,
    bytes: Bytes,
    modified_at_unix_seconds: u64,
}

impl State {
    /// Returns the old entry, so that the caller can free a large object outside the lock.
    fn replace_entry(&mut self, key: &str, entry: Option<Entry>) -> Option<Entry> {
        let replaced = match entry {
            Some(entry) => {
                self.stored_bytes += entry.bytes.len() as u64;
                self.entries.insert(key.into(), entry)
            }
            None => self.entries.remove(key),
        };
        replaced.inspect(|entry| self.stored_bytes -= entry.bytes.len() as u64)
    }
}

impl Default for MemoryStore {
    fn default() -> Self {
        Self::new()
    }
}

impl MemoryStore {
    pub fn new() -> Self {
        Self::with_page_size(MAX_KEYS_PER_PAGE)
    }

    /// Creates a store whose listings have at most `page_size` keys a page, and at least one.
    pub fn with_page_size(page_size: usize) -> Self {
        Self { state: RwLock::default(), page_size: page_size.max(1), get_unix_seconds: || 0 }
    }

    /// Creates a store that records modification times.
    pub(crate) fn with_clock(get_unix_seconds: fn() -> u64) -> Self {
        Self { get_unix_seconds, ..Self::new() }
    }

    /// Gives each later PUT a new ETag, also for equal bytes, as a bucket with SSE-KMS does.
    pub fn enable_unique_etags(&self) {
        self.state.write().etag_salt.get_or_insert(0);
    }

    pub fn disable_copy_object(&self) {
        self.state.write().is_copy_object_disabled = true;
    }

    /// Inverts the last byte of `key`, if it exists, and keeps its ETag, as a faulty medium does.
    pub fn invert_last_byte(&self, key: &str) {
        if let Some(entry) = self.state.write().entries.get_mut(key) {
            entry.bytes = copy_with_inverted_end(&entry.bytes);
        }
    }

    pub fn set_misread(&self, misread: Option<Misread>) {
        self.state.write().misread = misread;
    }

    pub fn get_object_count(&self) -> u64 {
        self.state.read().entries.len() as u64
    }

    pub fn get_stored_bytes(&self) -> u64 {
        self.state.read().stored_bytes
    }

    /// Lists all objects under `prefix` at one instant.
    pub fn list_objects(&self, prefix: &str) -> Vec<ListedObject> {
        self.list_page(prefix, None, usize::MAX).objects
    }

    /// Returns the bytes of `range`, and the metadata of the whole object.
    pub(crate) fn read_range(
        &self,
        key: &str,
        range: Option<Range<u64>>,
    ) -> Result<(Object, ObjectMetadata), RequestError> {
        let state = self.state.read();
        let entry = state.entries.get(key).ok_or(RequestError::NotFound)?;
        let size_bytes = entry.bytes.len() as u64;
        let mut bytes = entry.bytes.slice(clamp_range(range, size_bytes)?);
        if let Some(misread) = state.misread.as_ref().filter(|misread| misread.key == key)
            && (!misread.is_limited_to_parts || bytes.len() < entry.bytes.len())
        {
            bytes = copy_with_inverted_end(&bytes);
        }
        let metadata =
            ObjectMetadata { size_bytes, modified_at_unix_seconds: entry.modified_at_unix_seconds };
        Ok((Object { bytes, etag: entry.hash.to_etag() }, metadata))
    }

    fn list_page(&self, prefix: &str, start_after: Option<&str>, page_size: usize) -> ListPage {
        let state = self.state.read();
        let entries = state.entries.range::<str, _>(get_listing_bounds(prefix, start_after));
        let objects = entries.map(|(key, entry)| {
            Ok(ListedObject { key: key.to_string(), size_bytes: entry.bytes.len() as u64 })
        });
        let Ok(page) = collect_page::<Infallible>(objects, prefix, page_size);
        page
    }
}

/// Returns `bytes` with the last one inverted.
pub(crate) fn copy_with_inverted_end(bytes: &[u8]) -> Bytes {
    bytes.split_last().map_or_else(Bytes::new, |(last, rest)| [rest, &[!last]].concat().into())
}

#[async_trait]
impl StoreBackend for MemoryStore {
    async fn get(&self, key: &str, range: Option<Range<u64>>) -> Result<Object, RequestError> {
        Ok(self.read_range(key, range)?.0)
    }

    async fn put(
        &self,
        key: &str,
        bytes: Bytes,
        condition: PutCondition,
    ) -> Result<ETag, RequestError> {
        let mut hash = ContentHash::compute(&bytes);
        let _replaced = {
            let mut state = self.state.write();
            if let Some(salt) = &mut state.etag_salt {
                *salt += 1;
                hash.0 ^= *salt;
            }
            check_condition(state.entries.get(key).map(|entry| entry.hash), &condition)?;
            let modified_at_unix_seconds = (self.get_unix_seconds)();
            state.replace_entry(key, Some(Entry { hash, bytes, modified_at_unix_seconds }))
        };
        Ok(hash.to_etag())
    }

    async fn list(
        &self,
        prefix: &str,
        start_after: Option<&str>,
    ) -> Result<ListPage, RequestError> {
        Ok(self.list_page(prefix, start_after, self.page_size))
    }

    async fn copy_object(&self, source: &str, target: &str) -> Result<(), RequestError> {
        if self.state.read().is_copy_object_disabled {
            return Err(RequestError::Rejected("status 501 NotImplemented".to_owned()));
        }
        let bytes = self.state.read().entries.get(source).map(|entry| entry.bytes.clone());
        self.put(target, bytes.ok_or(RequestError::NotFound)?, PutCondition::Always).await.map(drop)
    }

    async fn delete(&self, keys: &[String]) -> Result<(), RequestError> {
        for key in keys {
            let _removed = self.state.write().replace_entry(key, None);
        }
        Ok(())
    }
}
