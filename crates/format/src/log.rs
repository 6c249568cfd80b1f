//! A server's shared log: its state object, its entries and its seal.
//!
//! An entry is a run of stored blocks, then a frame with an [`EntryMetadata`], then that frame's
//! length as a little-endian 32-bit integer. The metadata comes last because block checksums
//! cover their offsets.

use std::ops::Range;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::block::{MAX_STORED_BLOCK_LENGTH, ObjectBuilder};
use crate::envelope::{self, Record};
use crate::manifest::GatewayPosition;
use crate::{
    BlockIndex, DecodeError, EntryNumber, Epoch, Location, ObjectId, VolumeId, WriteSequence, keys,
};

const METADATA_MAGIC: [u8; 4] = *b"SDLE";
const SEAL_MAGIC: [u8; 4] = *b"SDSL";
const TRAILER_LENGTH: usize = 4;

/// Every entry is longer than a seal, so a listing tells them apart.
pub const SEAL_LENGTH: u64 = envelope::HEADER_LENGTH as u64;

/// Replaced only by compare-and-swap, and never deleted. Each replacement renews the lease.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LogState {
    pub version: u64,
    /// Random, so that the bodies of two writers never have the same ETag.
    pub commit_id: u64,
    pub phase: LogPhase,
    /// Checkpoints cover all entries below this one.
    pub trim_point: EntryNumber,
    /// All entries below this one are committed. Later ones may be committed too.
    pub committed_count: EntryNumber,
    /// Entries whose number is a multiple of this carry an index.
    pub index_interval: u64,
    pub lease_milliseconds: u64,
    /// The volumes that the server owned at this renewal: a hint for recovery and placement.
    pub volumes: Vec<VolumeId>,
}

impl Record for LogState {
    const MAGIC: [u8; 4] = *b"SDLS";
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum LogPhase {
    Open,
    /// The lease cannot be renewed, but may not have expired yet.
    Revoked,
    /// The lease has expired, and the trim point is frozen.
    Sealing,
    /// The log consists of the entries from the trim point to `end`, exclusive.
    Closed {
        end: EntryNumber,
    },
    /// No volume needs an entry.
    Reclaimed,
}

/// Consecutive writes of one volume, merged and sorted by address. It is replayed atomically.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BatchRecord {
    pub volume: VolumeId,
    pub epoch: Epoch,
    /// The last write before this batch.
    pub previous_sequence: WriteSequence,
    pub last_sequence: WriteSequence,
    pub gateway_position: Option<GatewayPosition>,
    pub layout: BatchLayout,
}

/// Where the blocks of a batch are: in a log entry, or in a segment for bulk writes.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BatchLayout {
    pub object: ObjectId,
    /// The offset of the first stored block. The others follow without gaps.
    pub offset: u32,
    /// Blocks that read as zeros.
    pub zero_ranges: Vec<Range<BlockIndex>>,
    /// Ascending, and disjoint from each other and from `zero_ranges`.
    pub extents: Vec<StoredExtent>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StoredExtent {
    pub first_block: BlockIndex,
    /// The stored length of each block. A length of zero denotes a block of zeros.
    pub block_lengths: Vec<u16>,
}

impl BatchLayout {
    /// Returns each block of `extents` in ascending order. A block of zeros has no location.
    pub fn iterate_blocks(&self) -> impl Iterator<Item = (BlockIndex, Option<Location>)> {
        let blocks = self
            .extents
            .iter()
            .flat_map(|extent| (extent.first_block..).zip(&extent.block_lengths));
        blocks.scan(self.offset, |next_offset, (index, &length)| {
            let location =
                Location { object: self.object, offset: *next_offset, length: length.into() };
            *next_offset += location.length;
            Some((index, (length > 0).then_some(location)))
        })
    }

    fn is_valid(&self) -> bool {
        let mut end_block = 0;
        let mut end_offset = u64::from(self.offset);
        for extent in &self.extents {
            if extent.first_block < end_block
                || extent.first_block > u64::MAX / 2
                || extent.block_lengths.is_empty()
            {
                return false;
            }
            if extent
                .block_lengths
                .iter()
                .any(|&length| usize::from(length) > MAX_STORED_BLOCK_LENGTH)
            {
                return false;
            }
            end_block = extent.first_block + extent.block_lengths.len() as u64;
            end_offset += extent.block_lengths.iter().map(|&length| u64::from(length)).sum::<u64>();
        }
        end_offset <= u32::MAX.into() && self.zero_ranges.iter().all(|range| !range.is_empty())
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct EntryMetadata {
    /// All entries below this one were committed when this entry was built.
    pub committed_count: EntryNumber,
    pub batches: Vec<BatchRecord>,
    /// The batches of earlier, committed entries, so that recovery need not read those entries.
    pub index: Vec<(EntryNumber, Vec<BatchRecord>)>,
}

impl EntryMetadata {
    /// Appends the metadata to the blocks in `builder`, and returns the whole entry.
    pub fn finish_entry(&self, mut builder: ObjectBuilder) -> Bytes {
        let body = postcard::to_stdvec(self).expect("metadata has no fallible field");
        let frame = envelope::encode_frame(
            METADATA_MAGIC,
            &keys::get_object_key(builder.get_object()),
            &body,
        );
        let frame_length = builder.append_bytes(&frame).length;
        builder.append_bytes(&frame_length.to_le_bytes());
        builder.finish()
    }

    /// Decodes the last bytes of an entry. If `suffix` is too short, the error has the length needed.
    pub fn decode_suffix(key: &str, suffix: &[u8]) -> Result<Self, DecodeError> {
        let create_error =
            |expected_length| DecodeError::Truncated { length: suffix.len(), expected_length };
        let (body, trailer) =
            suffix.split_last_chunk::<TRAILER_LENGTH>().ok_or(create_error(TRAILER_LENGTH))?;
        let frame_length = u32::from_le_bytes(*trailer) as usize;
        let start = body
            .len()
            .checked_sub(frame_length)
            .ok_or(create_error(frame_length + TRAILER_LENGTH))?;
        let body = envelope::decode_frame(METADATA_MAGIC, key, &body[start..])?;
        let metadata: Self = postcard::from_bytes(body).map_err(DecodeError::from_cause)?;
        let indexed_batches = metadata.index.iter().flat_map(|(_, batches)| batches);
        if !metadata.batches.iter().chain(indexed_batches).all(|batch| batch.layout.is_valid()) {
            return Err(DecodeError::Malformed("invalid batch layout".to_owned()));
        }
        Ok(metadata)
    }
}

/// Returns the seal for the entry key `key`. All servers write the same bytes.
pub fn encode_seal(key: &str) -> Bytes {
    envelope::encode_frame(SEAL_MAGIC, key, &[]).into()
}
