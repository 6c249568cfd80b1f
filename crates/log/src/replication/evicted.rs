//! Records whose blocks have left the write buffer before they are stored.

use std::sync::Arc;

use bytes::Bytes;
use futures::future::BoxFuture;
use parking_lot::Mutex;
use snapdisk_format::block::ObjectBuilder;
use snapdisk_format::log::{BatchLayout, EntryMetadata};
use snapdisk_format::replication::copy_record;
use snapdisk_format::{DecodeError, EntryNumber, LogId, RecordNumber, keys};
use snapdisk_replica::{ReplicaError, ReplicaStream};

use crate::interface::{EvictedBlocks, InlineBlocks};

/// A durable record of the owner's replica.
pub(super) struct EvictedRecord {
    pub log: LogId,
    pub number: RecordNumber,
    pub replica: Arc<ReplicaStream>,
    /// The batch's blocks, which now refer to this record.
    pub blocks: Arc<dyn InlineBlocks>,
}

struct RecordReader {
    log: LogId,
    number: RecordNumber,
    replica: std::sync::Weak<ReplicaStream>,
}

/// An evicted record that has been read again, for its entry.
struct ReloadedBlocks {
    log: LogId,
    /// Freed once the entry is encoded. No set streams it again, since it was acknowledged.
    record: Mutex<Bytes>,
    original: Arc<dyn InlineBlocks>,
}

impl EvictedRecord {
    pub fn evict_blocks(self) {
        let Self { log, number, replica, blocks } = self;
        blocks.evict(Arc::new(RecordReader { log, number, replica: Arc::downgrade(&replica) }));
    }

    pub async fn reload_blocks(
        self,
    ) -> Result<(RecordNumber, Arc<dyn InlineBlocks>), ReplicaError> {
        let record = Mutex::new(self.replica.read_record(self.number).await?);
        Ok((self.number, Arc::new(ReloadedBlocks { log: self.log, record, original: self.blocks })))
    }
}

impl EvictedBlocks for RecordReader {
    fn read_blocks(&self) -> BoxFuture<'_, Option<(BatchLayout, Bytes)>> {
        Box::pin(async {
            let record = self.replica.upgrade()?.read_record(self.number).await.ok()?;
            Some((decode_layout(self.log, &record).ok()?, record))
        })
    }
}

impl InlineBlocks for ReloadedBlocks {
    fn append_to_object(&self, builder: &mut ObjectBuilder) -> BatchLayout {
        let record = std::mem::take(&mut *self.record.lock());
        let batch =
            copy_record(self.log, &record, builder).ok().and_then(|mut batches| batches.pop());
        batch.expect("the replica has verified a record that this log encoded").layout
    }

    fn mark_stored(&self, layout: &BatchLayout) {
        self.original.mark_stored(layout);
    }
}

fn decode_layout(log: LogId, record: &[u8]) -> Result<BatchLayout, DecodeError> {
    let key = keys::get_log_entry_key(log, EntryNumber::MAX);
    let batch = EntryMetadata::decode_suffix(&key, record)?.batches.pop();
    Ok(batch.ok_or_else(|| DecodeError::Malformed("the record has no batch".to_owned()))?.layout)
}
