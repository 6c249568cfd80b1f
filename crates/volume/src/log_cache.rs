//! Caches the stored entries of a log, and starts checkpoints before needed ones are evicted.

use std::collections::VecDeque;
use std::sync::Arc;

use bytes::Bytes;
use snapdisk_blockmap::object_cache::ObjectCache;
use snapdisk_format::{EntryNumber, LogId, ObjectId};
use snapdisk_log::EntrySink;

use crate::volume::{MAX_GENERATION_AGE, VolumeRegistry};

/// The log cache holds this many generations of entries.
const GENERATIONS_PER_LOG_CACHE: u64 = 48;
/// With a smaller cache, checkpoints would cost more than fetching the entries again.
const MIN_GENERATION_BYTES: u64 = 256 << 10;

pub(crate) struct LogCache {
    object_cache: ObjectCache,
    volumes: Arc<VolumeRegistry>,
    /// The entry after each of the last full generations, newest first.
    generation_ends: VecDeque<EntryNumber>,
    generation_bytes: u64,
}

impl LogCache {
    pub fn new(object_cache: ObjectCache, volumes: Arc<VolumeRegistry>) -> Self {
        Self { object_cache, volumes, generation_ends: VecDeque::new(), generation_bytes: 0 }
    }
}

impl EntrySink for LogCache {
    fn accept_entry(&mut self, log: LogId, number: EntryNumber, bytes: Bytes) {
        self.generation_bytes += bytes.len() as u64;
        self.object_cache.cache_object(ObjectId::LogEntry { log, number }, bytes);
        let capacity = self.object_cache.get_log_cache_capacity();
        let generation_limit = (capacity / GENERATIONS_PER_LOG_CACHE).max(MIN_GENERATION_BYTES);
        // A large entry can fill several generations.
        let full_count = self.generation_bytes / generation_limit;
        if full_count == 0 {
            return;
        }
        self.generation_bytes %= generation_limit;
        (0..full_count).for_each(|_| self.generation_ends.push_front(number.add_entries(1)));
        self.generation_ends.truncate(MAX_GENERATION_AGE);
        for volume in self.volumes.list_volumes() {
            volume.expire_log_entries(log, &self.generation_ends);
        }
    }
}
