//! Copies a batch's compressed blocks from its streamed record to its entry.

use std::sync::Arc;

use bytes::Bytes;
use parking_lot::Mutex;
use snapdisk_format::LogId;
use snapdisk_format::block::ObjectBuilder;
use snapdisk_format::log::BatchLayout;
use snapdisk_format::replication::copy_record;

use crate::interface::InlineBlocks;

/// Replaces `original` for one call of [`InlineBlocks::append_to_object`].
pub(super) struct EncodedBlocks {
    log: LogId,
    /// Freed by that call.
    record: Mutex<Bytes>,
    original: Arc<dyn InlineBlocks>,
}

impl EncodedBlocks {
    pub fn new(log: LogId, record: Bytes, original: Arc<dyn InlineBlocks>) -> Self {
        Self { log, record: Mutex::new(record), original }
    }
}

impl InlineBlocks for EncodedBlocks {
    fn append_to_object(&self, builder: &mut ObjectBuilder) -> BatchLayout {
        let record = std::mem::take(&mut *self.record.lock());
        let batch =
            copy_record(self.log, &record, builder).ok().and_then(|mut batches| batches.pop());
        batch.expect("this log encoded the record, and its replica verifies a reloaded one").layout
    }

    fn mark_stored(&self, layout: &BatchLayout) {
        self.original.mark_stored(layout);
    }
}
