//! Caches the stored entries of a log, and starts checkpoints before needed ones are evicted.

use std::collections::VecDeque;
use std::sync::Arc;

use bytes::Bytes;
use snapdisk_blockmap::object_cache::ObjectCache;
use snapdisk_format::{EntryNumber, LogId, ObjectId};
use snapdisk_log::EntrySink;

use crate::checkpoint_scheduler::CheckpointScheduler;
use crate::config::EngineConfig;
use crate::context::Context;
use crate::volume::{MAX_GENERATION_AGE, VolumeRegistry};

/// The log cache holds this many generations of entries.
const GENERATIONS_PER_LOG_CACHE: u64 = 48;
/// With a smaller cache, checkpoints would cost more than fetching the entries again.
const MIN_GENERATION_BYTES: u64 = 256 << 10;
/// The least limit of the backlog, as a multiple of `checkpoint_logged_bytes`. With a small cache,
/// slower commits would cost more than the GETs that they save.
const MIN_BACKLOG_FACTOR: u64 = 4;

/// Returns the bytes that a log stores between the expiry of an entry and its eviction.
pub(crate) fn compute_backlog_limit(object_cache: &ObjectCache, config: &EngineConfig) -> u64 {
    let generation_bytes = object_cache.get_log_cache_capacity() / GENERATIONS_PER_LOG_CACHE;
    let limit_bytes = generation_bytes * (GENERATIONS_PER_LOG_CACHE - MAX_GENERATION_AGE as u64);
    limit_bytes.max(config.checkpoint_logged_bytes.saturating_mul(MIN_BACKLOG_FACTOR))
}

pub(crate) struct LogCache {
    object_cache: ObjectCache,
    scheduler: Arc<CheckpointScheduler>,
    volumes: Arc<VolumeRegistry>,
    /// The entry after each of the last full generations, newest first.
    generation_ends: VecDeque<EntryNumber>,
    generation_bytes: u64,
}

impl LogCache {
    pub fn new(context: &Context, volumes: Arc<VolumeRegistry>) -> Self {
        let (object_cache, scheduler) =
            (context.object_cache.clone(), context.checkpoint_scheduler.clone());
        Self {
            object_cache,
            scheduler,
            volumes,
            generation_ends: VecDeque::new(),
            generation_bytes: 0,
        }
    }
}

impl EntrySink for LogCache {
    fn accept_entry(&mut self, log: LogId, number: EntryNumber, bytes: Bytes) {
        self.generation_bytes += bytes.len() as u64;
        self.scheduler.record_logged_bytes(bytes.len() as u64);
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
