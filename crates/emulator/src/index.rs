//! S3's rules for conditions, ranges and listings, shared by the in-memory and on-disk stores.

use std::collections::BTreeMap;
use std::ops::{Bound, Range};

use snapdisk_store::{ETag, ListPage, ListedObject, PutCondition, RequestError};

pub(crate) const MAX_KEYS_PER_PAGE: usize = 1000;

/// A hash of an object's content, so that equal content repeats an ETag as it does in S3.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct ContentHash(pub(crate) u128);

impl ContentHash {
    pub(crate) fn compute(bytes: &[u8]) -> Self {
        Self(xxhash_rust::xxh3::xxh3_128(bytes))
    }

    pub(crate) fn to_etag(self) -> ETag {
        ETag(format!("\"{:032x}\"", self.0))
    }
}

pub(crate) struct Entry<T> {
    pub(crate) hash: ContentHash,
    pub(crate) size_bytes: u64,
    pub(crate) content: T,
}

impl<T> Entry<T> {
    /// Returns the part of `range` that exists.
    pub(crate) fn clamp_range(
        &self,
        range: Option<Range<u64>>,
    ) -> Result<Range<u64>, RequestError> {
        match range {
            None => Ok(0..self.size_bytes),
            Some(range) if range.start >= self.size_bytes || range.is_empty() => {
                Err(RequestError::RangeNotSatisfiable)
            }
            Some(range) => Ok(range.start..range.end.min(self.size_bytes)),
        }
    }
}

/// The objects of a store in key order.
pub(crate) struct Index<T> {
    entries: BTreeMap<Box<str>, Entry<T>>,
    stored_bytes: u64,
}

impl<T> Index<T> {
    pub(crate) fn new() -> Self {
        Self { entries: BTreeMap::new(), stored_bytes: 0 }
    }

    pub(crate) fn get_object_count(&self) -> u64 {
        self.entries.len() as u64
    }

    pub(crate) fn get_stored_bytes(&self) -> u64 {
        self.stored_bytes
    }

    pub(crate) fn get(&self, key: &str) -> Result<&Entry<T>, RequestError> {
        self.entries.get(key).ok_or(RequestError::NotFound)
    }

    pub(crate) fn check_condition(
        &self,
        key: &str,
        condition: &PutCondition,
    ) -> Result<(), RequestError> {
        let is_met = match condition {
            PutCondition::Always => true,
            PutCondition::IfAbsent => !self.entries.contains_key(key),
            PutCondition::IfMatch(etag) => self.get(key)?.hash.to_etag() == *etag,
        };
        if is_met { Ok(()) } else { Err(RequestError::PreconditionFailed) }
    }

    /// Returns the entry that was replaced.
    pub(crate) fn insert(&mut self, key: &str, entry: Entry<T>) -> Option<Entry<T>> {
        self.stored_bytes += entry.size_bytes;
        self.entries.insert(key.into(), entry).inspect(|old| self.stored_bytes -= old.size_bytes)
    }

    pub(crate) fn remove(&mut self, key: &str) -> Option<Entry<T>> {
        self.entries.remove(key).inspect(|old| self.stored_bytes -= old.size_bytes)
    }

    pub(crate) fn list(
        &self,
        prefix: &str,
        start_after: Option<&str>,
        page_size: usize,
    ) -> ListPage {
        let start = match start_after {
            Some(key) if key >= prefix => Bound::Excluded(key),
            _ => Bound::Included(prefix),
        };
        let mut objects = self
            .entries
            .range::<str, _>((start, Bound::Unbounded))
            .take_while(|(key, _)| key.starts_with(prefix))
            .map(|(key, entry)| ListedObject {
                key: key.to_string(),
                size_bytes: entry.size_bytes,
            });
        ListPage {
            objects: objects.by_ref().take(page_size).collect(),
            is_truncated: objects.next().is_some(),
        }
    }
}
