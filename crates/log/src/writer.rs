//! Group commit: packs the due batches of all sources into paced, pipelined log entries.

use std::sync::Arc;

use bytes::Bytes;
use futures::StreamExt;
use futures::stream::FuturesOrdered;
use snapdisk_format::block::ObjectBuilder;
use snapdisk_format::log::{BatchRecord, EntryMetadata};
use snapdisk_format::{EntryNumber, ObjectId, keys};
use snapdisk_store::PutOutcome;

use crate::handle::{Log, SourcedBatch};
use crate::interface::{BatchContent, EntrySink};
use crate::lease::Fenced;
use crate::pacer::Pacer;
use crate::progress::RecordNumber;
use crate::store_writes::retry_write;

struct Entry {
    number: EntryNumber,
    bytes: Bytes,
    /// The batch of each record.
    batches: Vec<SourcedBatch>,
    records: Vec<BatchRecord>,
    /// The first record of the next entry.
    end: RecordNumber,
}

struct Writer<'a> {
    log: &'a Log,
    sink: Box<dyn EntrySink>,
    next_number: EntryNumber,
    pacer: Pacer,
    /// The stored entries that no index lists yet.
    unindexed: Vec<(EntryNumber, Vec<BatchRecord>)>,
}

/// Runs until the log is fenced.
pub(crate) async fn write_entries(log: Arc<Log>, sink: Box<dyn EntrySink>) {
    let mut writer = Writer {
        log: &log,
        sink,
        next_number: EntryNumber::default(),
        pacer: Pacer::new(log.config.entry_interval),
        unindexed: Vec::new(),
    };
    // An entry counts as stored only after all earlier ones, since a seal can end the log at a gap.
    let mut uploads = FuturesOrdered::new();
    loop {
        let has_capacity = uploads.len() < log.config.max_entries_in_flight;
        tokio::select! {
            biased;
            Some(result) = uploads.next() => match result {
                Ok(entry) => writer.complete_entry(entry),
                Err(Fenced) => return log.get_lease().fence(),
            },
            result = writer.wait_until_due(), if has_capacity => {
                if result.is_err() {
                    return;
                }
                if let Some(entry) = writer.build_entry() {
                    uploads.push_back(upload_entry(&log, entry));
                }
            }
        }
    }
}

async fn upload_entry(log: &Log, entry: Entry) -> Result<Entry, Fenced> {
    let key = keys::get_log_entry_key(log.get_id(), entry.number);
    let create = || log.store.compare_and_swap(&key, None, entry.bytes.clone());
    match retry_write(&log.runtime, create).await {
        PutOutcome::Applied(_) => Ok(entry),
        PutOutcome::Superseded(_) => {
            tracing::warn!(key, "another server has sealed this server's log");
            log.runtime.mark_coverage("fenced_by_seal");
            Err(Fenced)
        }
    }
}

impl Writer<'_> {
    async fn wait_until_due(&mut self) -> Result<(), Fenced> {
        self.log.wait_for_ready_source().await;
        self.log.runtime.sleep_until(self.pacer.get_send_time()).await;
        self.log.get_lease().wait_until_held().await
    }

    fn build_entry(&mut self) -> Option<Entry> {
        let (log, number) = (self.log, self.next_number);
        let batches = log.append_batches(number);
        if batches.is_empty() {
            return None;
        }
        self.next_number = number.add_entries(1);
        let payload_bytes = batches.iter().map(|(_, batch)| batch.get_inline_bytes()).sum();
        self.pacer.record_entry(log.runtime.now(), payload_bytes);

        let object = ObjectId::LogEntry { log: log.get_id(), number };
        let mut builder =
            ObjectBuilder::new(object, payload_bytes as usize, log.config.is_compression_enabled);
        let has_index = number.0.is_multiple_of(log.config.index_interval);
        let metadata = EntryMetadata {
            stored_end: log.get_stored_end(),
            batches: batches.iter().map(|(_, batch)| batch.create_record(&mut builder)).collect(),
            index: if has_index { std::mem::take(&mut self.unindexed) } else { Vec::new() },
        };
        Some(Entry {
            number,
            bytes: metadata.finish_entry(builder),
            batches,
            records: metadata.batches,
            end: log.get_positions().appended,
        })
    }

    fn complete_entry(&mut self, entry: Entry) {
        let Entry { number, bytes, batches, records, end } = entry;
        let size_bytes = bytes.len() as u64;
        self.sink.accept_entry(self.log.get_id(), number, bytes);
        self.log.mark_entry_stored(number, end, size_bytes);
        for ((source, batch), record) in batches.iter().zip(&records) {
            if let BatchContent::Inline { blocks, .. } = &batch.content {
                blocks.mark_stored(&record.layout);
            }
            source.mark_stored(batch.end);
        }
        self.unindexed.push((number, records));
    }
}
