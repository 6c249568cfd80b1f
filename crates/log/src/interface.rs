//! The traits through which a log gets its records and reports its progress.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use futures::future::BoxFuture;
use snapdisk_format::block::ObjectBuilder;
use snapdisk_format::log::{BatchLayout, BatchRecord};
use snapdisk_format::manifest::GatewayPosition;
use snapdisk_format::{EntryNumber, Epoch, LogId, VolumeId, WriteSequence};

/// Supplies the batches of one epoch of a volume. No method may block.
pub trait RecordSource: Send + Sync {
    /// Removes the due batches, in write order, for entry `number`. From then on,
    /// [`RecordSource::find_needed_entries`] must account for that entry.
    fn take_batches(&self, number: EntryNumber) -> Vec<LogBatch>;

    /// A takeover would recover the writes up to `end`, so their flushes may complete.
    fn mark_acknowledged(&self, end: WritePosition);

    /// The store has the writes up to `end`. Follows [`RecordSource::mark_acknowledged`].
    fn mark_stored(&self, end: WritePosition);

    /// Returns the first entry that a takeover would replay, and adds the earlier ones that are
    /// still referenced to `retained_entries`.
    fn find_needed_entries(
        &self,
        retained_entries: &mut BTreeSet<EntryNumber>,
    ) -> Option<EntryNumber>;

    /// Returns a range with all entries from `start` on that a takeover would replay, if it has any.
    fn find_needed_range(&self, start: EntryNumber) -> Option<Range<EntryNumber>>;
}

/// The blocks of a batch that an entry carries. They occupy memory until the entry is stored.
pub trait InlineBlocks: Send + Sync {
    fn append_to_object(&self, builder: &mut ObjectBuilder) -> BatchLayout;

    /// The blocks can now be read from the store, at `layout`.
    fn mark_stored(&self, layout: &BatchLayout);

    /// Permits freeing the memory earlier: the blocks can be read from `copy`, and the log will not
    /// call [`InlineBlocks::append_to_object`] again.
    fn evict(&self, _copy: Arc<dyn EvictedBlocks>) {}
}

/// The copy of a batch's blocks on the owner's replica disk.
pub trait EvictedBlocks: Send + Sync {
    /// Returns a layout and the bytes that it describes. After `None`, the batch is eventually
    /// stored, or the log is fenced.
    fn read_blocks(&self) -> BoxFuture<'_, Option<(BatchLayout, Bytes)>>;
}

/// Receives the entries of a log in order, once they are stored.
pub trait EntrySink: Send {
    /// Precedes [`InlineBlocks::mark_stored`] for the batches in the entry.
    fn accept_entry(&mut self, log: LogId, number: EntryNumber, bytes: Bytes);
}

/// A prefix of a volume's writes.
#[derive(Clone, Copy, Debug)]
pub struct WritePosition {
    pub sequence: WriteSequence,
    pub gateway: Option<GatewayPosition>,
}

/// Consecutive writes of one volume, which become one record.
#[derive(Clone)]
pub struct LogBatch {
    pub volume: VolumeId,
    pub epoch: Epoch,
    /// The last write before this batch.
    pub previous_sequence: WriteSequence,
    pub end: WritePosition,
    pub content: BatchContent,
}

#[derive(Clone)]
pub enum BatchContent {
    /// `byte_count` is an upper bound on the encoded size of `blocks`.
    Inline { blocks: Arc<dyn InlineBlocks>, byte_count: u64 },
    /// The blocks are in a stored segment, and the entry carries only their layout.
    Uploaded(BatchLayout),
}

impl LogBatch {
    /// Returns an upper bound on the bytes that the batch adds to an entry, excluding its layout.
    pub fn get_inline_bytes(&self) -> u64 {
        match self.content {
            BatchContent::Inline { byte_count, .. } => byte_count,
            BatchContent::Uploaded(_) => 0,
        }
    }

    /// Also appends the blocks of an inline batch to `builder`.
    pub(crate) fn create_record(&self, builder: &mut ObjectBuilder) -> BatchRecord {
        BatchRecord {
            volume: self.volume,
            epoch: self.epoch,
            previous_sequence: self.previous_sequence,
            last_sequence: self.end.sequence,
            gateway_position: self.end.gateway,
            layout: match &self.content {
                BatchContent::Inline { blocks, .. } => blocks.append_to_object(builder),
                BatchContent::Uploaded(layout) => layout.clone(),
            },
        }
    }
}
