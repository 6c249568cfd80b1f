//! Records whose blocks have left the write buffer before they are stored.

use std::sync::Arc;

use bytes::Bytes;
use futures::future::BoxFuture;
use snapdisk_format::log::{BatchLayout, EntryMetadata};
use snapdisk_format::{DecodeError, EntryNumber, LogId, RecordNumber, keys};
use snapdisk_replica::{ReplicaError, ReplicaStream};

use super::encoded_blocks::EncodedBlocks;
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

impl EvictedRecord {
    pub fn evict_blocks(self) {
        let Self { log, number, replica, blocks } = self;
        blocks.evict(Arc::new(RecordReader { log, number, replica: Arc::downgrade(&replica) }));
    }

    pub async fn reload_blocks(
        self,
    ) -> Result<(RecordNumber, Arc<dyn InlineBlocks>), ReplicaError> {
        let record = self.replica.read_record(self.number).await?;
        // No set streams the result, since the record was acknowledged.
        Ok((self.number, Arc::new(EncodedBlocks::new(self.log, record, self.blocks))))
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

fn decode_layout(log: LogId, record: &[u8]) -> Result<BatchLayout, DecodeError> {
    let key = keys::get_log_entry_key(log, EntryNumber::MAX);
    let batch = EntryMetadata::decode_suffix(&key, record)?.batches.pop();
    Ok(batch.ok_or_else(|| DecodeError::Malformed("the record has no batch".to_owned()))?.layout)
}
