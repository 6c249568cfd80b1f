//! Group commit: packs the due batches of all sources into paced, pipelined log entries.

use std::sync::Arc;

use bytes::Bytes;
use futures::stream::FuturesOrdered;
use futures::{FutureExt, StreamExt};
use snapdisk_format::block::ObjectBuilder;
use snapdisk_format::log::{BatchRecord, EntryMetadata};
use snapdisk_format::{EntryNumber, ObjectId, RecordNumber, keys};
use snapdisk_runtime::{Instant, Stage};
use snapdisk_store::Store;

use crate::entry_copy::{get_primary_keys, upload_pair};
use crate::handle::{Log, SourcedBatch};
use crate::interface::{BatchContent, EntrySink};
use crate::lease::Fenced;
use crate::pacer::Pacer;
use crate::repetition::{SentEntry, get_max_upload_count, repeat_late_upload};

/// Decides which batches each entry has, and when it is due.
pub(crate) trait EntryQueue: Send + Sync {
    /// The writer lets other tasks run after encoding this much of an entry.
    const BYTES_PER_YIELD: u64 = u64::MAX;

    fn wait_for_entry(&self) -> impl Future<Output = ()> + Send;

    /// Returns the batches of entry `number` and the end of their records, unless there are none.
    fn take_entry(&self, number: EntryNumber) -> Option<(Vec<SourcedBatch>, RecordNumber)>;

    /// Assigns no batch to entry `number`, and returns the end of the earlier entries' records. Returns
    /// `None` if that entry already has a batch.
    fn take_empty_entry(&self, number: EntryNumber) -> Option<RecordNumber>;

    /// The writer no longer reads the blocks of the records below `end`.
    fn mark_records_encoded(&self, _end: RecordNumber) {}

    /// The records below `end` are stored, and their blocks are about to leave memory.
    fn release_records(&self, _end: RecordNumber) {}
}

/// Without replicas, batches stay with their sources until an entry can be sent.
impl EntryQueue for Log {
    async fn wait_for_entry(&self) {
        self.wait_for_ready_source().await;
    }

    fn take_entry(&self, number: EntryNumber) -> Option<(Vec<SourcedBatch>, RecordNumber)> {
        let batches = self.append_batches(number);
        (!batches.is_empty()).then(|| (batches, self.get_positions().appended))
    }

    fn take_empty_entry(&self, _number: EntryNumber) -> Option<RecordNumber> {
        Some(self.get_positions().appended)
    }
}

struct Entry {
    number: EntryNumber,
    bytes: Bytes,
    stored_end: EntryNumber,
    /// The batch of each record.
    batches: Vec<SourcedBatch>,
    records: Vec<BatchRecord>,
    /// The first record of the next entry.
    end: RecordNumber,
}

struct Writer<'a, Q> {
    log: &'a Log,
    queue: &'a Q,
    sink: Box<dyn EntrySink>,
    next_number: EntryNumber,
    pacer: Pacer,
    /// Since when the queue has had the next entry.
    ready_at: Option<Instant>,
    /// The stored entries that no index lists yet.
    unindexed: Vec<(EntryNumber, Vec<BatchRecord>)>,
}

/// Runs until the log is fenced. `store` is a view of the log's store.
pub(crate) async fn write_entries(
    log: Arc<Log>,
    store: Store,
    queue: Arc<impl EntryQueue>,
    sink: Box<dyn EntrySink>,
) {
    let mut writer = Writer {
        log: &log,
        queue: &*queue,
        sink,
        next_number: EntryNumber::default(),
        pacer: Pacer::new(log.config.entry_interval),
        ready_at: None,
        unindexed: Vec::new(),
    };
    // An entry counts as stored only after all earlier ones, since a seal can end the log at a gap.
    let mut uploads = FuturesOrdered::new();
    // One write of 32 MiB makes an entry several times as large as `entry_bytes`, and the write
    // buffer does not account for the entries of evicted records.
    let max_upload_bytes = log.config.max_entries_in_flight * log.config.entry_bytes as usize;
    let mut upload_bytes = 0;
    loop {
        let has_capacity =
            uploads.len() < get_max_upload_count(&log) && upload_bytes < max_upload_bytes;
        let next_number = writer.next_number;
        let entry = tokio::select! {
            biased;
            Some(result) = uploads.next() => match result {
                Ok::<Entry, _>(entry) => {
                    upload_bytes -= entry.bytes.len();
                    writer.complete_entry(entry);
                    None
                }
                Err(Fenced) => return log.get_lease().fence(),
            },
            result = writer.wait_until_due(), if has_capacity => {
                if result.is_err() {
                    return;
                }
                writer.build_entry().await
            }
            () = log.empty_entry_request.wait_until(|number| *number == Some(next_number)) => {
                writer.build_empty_entry().await
            }
        };
        if let Some(entry) = entry {
            upload_bytes += entry.bytes.len();
            uploads.push_back(upload_entry(&log, &store, entry));
        }
    }
}

async fn upload_entry(log: &Arc<Log>, store: &Store, entry: Entry) -> Result<Entry, Fenced> {
    let keys = get_primary_keys(log.get_id(), entry.number);
    let upload = upload_pair(&log.runtime, store, &keys, &entry.bytes);
    let upload = log.runtime.measure_stage(Stage::EntryUpload, upload);
    let upload = async {
        upload.await?;
        log.ownership.store_check.confirm_upload(&keys[0]).await
    };
    match &log.secondary {
        Some(secondary) => {
            let (number, end, bytes) = (entry.number, entry.end, entry.bytes.clone());
            repeat_late_upload(log, secondary, SentEntry { number, end, bytes }, upload).await?
        }
        None => upload.await?,
    }
    Ok(entry)
}

impl<Q: EntryQueue> Writer<'_, Q> {
    async fn wait_until_due(&mut self) -> Result<(), Fenced> {
        if self.queue.wait_for_entry().now_or_never().is_none() {
            self.ready_at = None;
            self.queue.wait_for_entry().await;
        }
        self.ready_at.get_or_insert(self.log.runtime.now());
        loop {
            let wait_start = *self.log.wait_start.lock();
            tokio::select! {
                biased;
                () = self.log.runtime.sleep_until(self.pacer.get_send_time(wait_start)) => break,
                () = self.log.wait_start.wait_until(|start| *start != wait_start) => {}
            }
        }
        self.log.get_lease().wait_until_held().await
    }

    async fn build_entry(&mut self) -> Option<Entry> {
        let (log, number) = (self.log, self.next_number);
        let (ready_at, start) = (self.ready_at.take(), log.runtime.now());
        let (batches, end) = self.queue.take_entry(number)?;
        log.runtime.record_stage(Stage::EntryWait, ready_at.unwrap_or(start));
        let payload_bytes: u64 = batches.iter().map(|(_, batch)| batch.get_inline_bytes()).sum();
        // Waiting cannot make full entries larger.
        let backoff_factor = match payload_bytes < log.config.entry_bytes {
            true => log.store.get_write_backoff_factor(&keys::get_log_state_key(log.get_id())),
            false => 1.0,
        };
        self.pacer.record_entry(start, payload_bytes, backoff_factor);
        let entry = self.encode_entry(batches, payload_bytes, end).await;
        log.runtime.record_stage(Stage::EntryEncoding, start);
        Some(entry)
    }

    /// The entry is not paced, so the next commit is sent as early as without it.
    async fn build_empty_entry(&mut self) -> Option<Entry> {
        *self.log.empty_entry_request.lock() = None;
        let end = self.queue.take_empty_entry(self.next_number)?;
        self.log.runtime.mark_coverage("empty_log_entry_built");
        Some(self.encode_entry(Vec::new(), 0, end).await)
    }

    /// Assigns the next number to `batches`, whose records end at `end`.
    async fn encode_entry(
        &mut self,
        batches: Vec<SourcedBatch>,
        payload_bytes: u64,
        end: RecordNumber,
    ) -> Entry {
        let (log, number) = (self.log, self.next_number);
        self.next_number = number.add_entries(1);
        let object = ObjectId::LogEntry { log: log.get_id(), number };
        let mut builder =
            ObjectBuilder::new(object, payload_bytes as usize, log.config.is_compression_enabled);
        let (mut records, mut encoded_bytes) = (Vec::with_capacity(batches.len()), 0);
        for (_, batch) in &batches {
            if encoded_bytes >= Q::BYTES_PER_YIELD {
                encoded_bytes = 0;
                log.runtime.yield_now().await;
            }
            records.push(batch.create_record(&mut builder));
            encoded_bytes += batch.get_inline_bytes();
        }
        self.queue.mark_records_encoded(end);
        let has_index = number.0.is_multiple_of(log.config.index_interval);
        let (stored_end, mut summaries) = log.recent_entries.lock().start_entry();
        let acknowledged_end = log.find_acknowledged_end(stored_end);
        summaries.extend(log.recent_entries.lock().list_unstored_summaries(acknowledged_end));
        log.recent_entries.lock().record_built_entry(number, &records);
        let metadata = EntryMetadata {
            stored_end,
            summaries,
            acknowledged_end,
            batches: records,
            index: if has_index { std::mem::take(&mut self.unindexed) } else { Vec::new() },
        };
        let bytes = metadata.finish_entry(builder);
        Entry { number, bytes, stored_end, batches, records: metadata.batches, end }
    }

    fn complete_entry(&mut self, entry: Entry) {
        let Entry { number, bytes, stored_end, batches, records, end } = entry;
        self.log.recent_entries.lock().finish_entry(stored_end);
        let size_bytes = bytes.len() as u64;
        self.sink.accept_entry(self.log.get_id(), number, bytes);
        self.log.mark_entry_stored(number, end, size_bytes);
        self.queue.release_records(end);
        for ((source, batch), record) in batches.iter().zip(&records) {
            if let BatchContent::Inline { blocks, .. } = &batch.content {
                blocks.mark_stored(&record.layout);
            }
            source.mark_stored(batch.end);
        }
        self.unindexed.push((number, records));
    }
}
