//! Records whose blocks have left the write buffer before they are stored.

use std::sync::Arc;

use bytes::Bytes;
use futures::future::BoxFuture;
use snapdisk_format::block::ObjectBuilder;
use snapdisk_format::log::{BatchLayout, EntryMetadata};
use snapdisk_format::replication::copy_record;
use snapdisk_format::{EntryNumber, LogId, RecordNumber, keys};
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
    record: Bytes,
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
        let record = self.replica.read_record(self.number).await?;
        Ok((self.number, Arc::new(ReloadedBlocks { log: self.log, record, original: self.blocks })))
    }
}

impl EvictedBlocks for RecordReader {
    fn read_blocks(&self) -> BoxFuture<'_, Option<(BatchLayout, Bytes)>> {
        Box::pin(async {
            let record = self.replica.upgrade()?.read_record(self.number).await.ok()?;
            let key = keys::get_log_entry_key(self.log, EntryNumber::MAX);
            let layout = EntryMetadata::decode_suffix(&key, &record).ok()?.batches.pop()?.layout;
            Some((layout, record))
        })
    }
}

impl InlineBlocks for ReloadedBlocks {
    fn append_to_object(&self, builder: &mut ObjectBuilder) -> BatchLayout {
        let batches = copy_record(self.log, &self.record, builder);
        batches.expect("the replica has verified a record that this log encoded").remove(0).layout
    }

    fn mark_stored(&self, layout: &BatchLayout) {
        self.original.mark_stored(layout);
    }
}
