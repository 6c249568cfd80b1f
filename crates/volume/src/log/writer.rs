//! Group commit: packs the due batches of all volumes into paced, pipelined log entries.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use bytes::Bytes;
use futures::StreamExt;
use futures::stream::FuturesOrdered;
use parking_lot::Mutex;
use snapdisk_format::block::ObjectBuilder;
use snapdisk_format::log::{BatchRecord, EntryMetadata};
use snapdisk_format::{EntryNumber, ObjectId, keys};
use snapdisk_log::lease::Fenced;
use snapdisk_runtime::Watch;
use snapdisk_store::PutOutcome;

use super::pacer::Pacer;
use crate::context::Context;
use crate::volume::{ClosedBatch, Volume};

/// The log cache holds this many generations of entries.
const GENERATIONS_PER_LOG_CACHE: u64 = 48;
/// A volume checkpoints once it needs an entry from this many generations ago, which leaves it a
/// third of the cache's time before that entry's eviction.
pub(crate) const MAX_GENERATION_AGE: usize = 32;
/// With a smaller cache, checkpoints would cost more than fetching the entries again.
const MIN_GENERATION_BYTES: u64 = 256 << 10;

/// The volumes that have something to log, and the log's progress.
#[derive(Default)]
pub(crate) struct LogQueue {
    /// Holds each volume at most once.
    ready_volumes: Watch<VecDeque<Volume>>,
    committed_count: AtomicU64,
    trim_point: AtomicU64,
    /// As in the last confirmed log state.
    pub retained_entries: Mutex<Vec<EntryNumber>>,
}

impl LogQueue {
    pub fn push_volume(&self, volume: Volume) {
        self.ready_volumes.update(|volumes| volumes.push_back(volume));
    }

    pub fn clear(&self) {
        let volumes = std::mem::take(&mut *self.ready_volumes.lock());
        drop(volumes);
    }

    pub fn get_committed_count(&self) -> EntryNumber {
        self.committed_count.load(Ordering::Acquire)
    }

    pub fn get_trim_point(&self) -> EntryNumber {
        self.trim_point.load(Ordering::Acquire)
    }

    pub fn set_trim_point(&self, trim_point: EntryNumber) {
        self.trim_point.store(trim_point, Ordering::Release);
    }
}

struct Entry {
    number: EntryNumber,
    bytes: Bytes,
    /// The batch of each record.
    batches: Vec<(Volume, ClosedBatch)>,
    records: Vec<BatchRecord>,
}

struct Writer {
    context: Arc<Context>,
    next_number: EntryNumber,
    pacer: Pacer,
    /// The committed entries that no index lists yet.
    unindexed: Vec<(EntryNumber, Vec<BatchRecord>)>,
    /// The entry after each of the last full generations, newest first.
    generation_ends: VecDeque<EntryNumber>,
    generation_bytes: u64,
}

/// Runs until the log is sealed.
pub(crate) async fn write_entries(context: Arc<Context>) {
    let mut writer = Writer {
        context: context.clone(),
        next_number: 0,
        pacer: Pacer::new(context.config.log_entry_interval),
        unindexed: Vec::new(),
        generation_ends: VecDeque::new(),
        generation_bytes: 0,
    };
    // Yields an entry only after all earlier ones, which is what makes the entry committed.
    let mut uploads = FuturesOrdered::new();
    loop {
        let has_room = uploads.len() < context.config.max_log_entries_in_flight;
        tokio::select! {
            biased;
            Some(result) = uploads.next() => match result {
                Ok(entry) => writer.commit_entry(entry),
                Err(Fenced) => return context.lease.fence(),
            },
            result = writer.wait_until_due(), if has_room => {
                if result.is_err() {
                    return;
                }
                if let Some(entry) = writer.build_entry() {
                    uploads.push_back(upload_entry(&context, entry));
                }
            }
        }
    }
}

async fn upload_entry(context: &Context, entry: Entry) -> Result<Entry, Fenced> {
    let key = keys::get_log_entry_key(context.owner.log, entry.number);
    match context
        .retry_write(|| context.store.compare_and_swap(&key, None, entry.bytes.clone()))
        .await
    {
        PutOutcome::Applied(_) => Ok(entry),
        PutOutcome::Superseded(_) => {
            tracing::warn!(key, "another server has sealed this server's log");
            context.runtime.mark_coverage("fenced_by_seal");
            Err(Fenced)
        }
    }
}

impl Writer {
    async fn wait_until_due(&self) -> Result<(), Fenced> {
        self.context.log.ready_volumes.wait_until(|volumes| !volumes.is_empty()).await;
        self.context.runtime.sleep_until(self.pacer.get_send_time()).await;
        self.context.lease.wait_until_held().await
    }

    fn build_entry(&mut self) -> Option<Entry> {
        let Context { runtime, config, log, owner, object_cache, .. } = &*self.context;
        let number = self.next_number;
        let (batches, payload_bytes) = self.take_batches(number);
        if batches.is_empty() {
            return None;
        }
        self.next_number += 1;
        self.pacer.record_entry(runtime.now(), payload_bytes);

        let object = ObjectId::LogEntry { log: owner.log, number };
        let mut builder = ObjectBuilder::new(
            object,
            payload_bytes as usize,
            object_cache.get_config().is_compression_enabled,
        );
        let has_index = number.is_multiple_of(config.log_index_interval);
        let metadata = EntryMetadata {
            committed_count: log.get_committed_count(),
            batches: batches
                .iter()
                .map(|(volume, batch)| volume.create_record(batch, &mut builder))
                .collect(),
            index: if has_index { std::mem::take(&mut self.unindexed) } else { Vec::new() },
        };
        Some(Entry {
            number,
            bytes: metadata.finish_entry(builder),
            batches,
            records: metadata.batches,
        })
    }

    /// Visits each ready volume at most once. Those that do not fit are first for the next entry.
    fn take_batches(&self, number: EntryNumber) -> (Vec<(Volume, ClosedBatch)>, u64) {
        let queue = &self.context.log.ready_volumes;
        let volume_count = queue.lock().len();
        let mut batches = Vec::new();
        let mut payload_bytes = 0;
        for _ in 0..volume_count {
            let Some(volume) = queue.lock().pop_front() else { break };
            for batch in volume.take_loggable_batches(number) {
                payload_bytes += batch.get_inline_bytes();
                batches.push((volume.clone(), batch));
            }
            if payload_bytes >= self.context.config.log_entry_bytes {
                break;
            }
        }
        (batches, payload_bytes)
    }

    fn commit_entry(&mut self, entry: Entry) {
        let Context { object_cache, log, owner, counters, .. } = &*self.context;
        counters.log_bytes.add(entry.bytes.len() as u64);
        self.generation_bytes += entry.bytes.len() as u64;
        object_cache
            .cache_object(ObjectId::LogEntry { log: owner.log, number: entry.number }, entry.bytes);
        log.committed_count.store(entry.number + 1, Ordering::Release);
        for ((volume, batch), record) in entry.batches.iter().zip(&entry.records) {
            volume.commit_batch(batch, &record.layout);
        }
        self.unindexed.push((entry.number, entry.records));
        let generation_limit = (object_cache.get_log_cache_capacity() / GENERATIONS_PER_LOG_CACHE)
            .max(MIN_GENERATION_BYTES);
        if self.generation_bytes >= generation_limit {
            // A large entry can fill several generations.
            let full_count = self.generation_bytes / generation_limit;
            self.generation_bytes %= generation_limit;
            (0..full_count).for_each(|_| self.generation_ends.push_front(entry.number + 1));
            self.generation_ends.truncate(MAX_GENERATION_AGE);
            for volume in self.context.list_volumes() {
                volume.expire_log_entries(&self.generation_ends);
            }
        }
    }
}
