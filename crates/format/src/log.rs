//! A server's shared log: its state object, its entries and its seal.
//!
//! An entry is a run of stored blocks, then a frame with an [`EntryMetadata`], then that frame's
//! length as a little-endian 32-bit integer. The metadata comes last because block checksums
//! cover their offsets.

mod gateway_position;
mod packed_record;
pub mod peer_set;
pub mod replication;

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

pub use self::packed_record::PackedBatchRecord;
use self::peer_set::{FenceStatus, PeerSet};
use self::replication::{ReplicaMember, ReplicaSet, Replication, Tail};
use crate::block::{MAX_STORED_BLOCK_LENGTH, ObjectBuilder, VerifiedBlock};
use crate::envelope::{self, Record};
use crate::manifest::{GatewayPosition, WriteHash};
use crate::{
    BlockIndex, DecodeError, EntryNumber, Epoch, Location, LogId, ObjectId, SegmentId, VolumeId,
    WriteSequence, keys,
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
    /// Later entries that checkpoints cover, while a volume holds `trim_point`. Ascending, and below
    /// `stored_end`. Needs format version 3.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub trimmed_ranges: Vec<Range<EntryNumber>>,
    /// Damaged entries that the [`Spill`] of one of `volumes` references. Trimming skips them.
    #[serde(default)]
    pub retained_entries: Vec<EntryNumber>,
    /// All entries below this one are stored. Later ones may be stored too.
    #[serde(rename = "committed_count")]
    pub stored_end: EntryNumber,
    /// The entries from `stored_end` to this one are acknowledged, but may be only on the secondary shard.
    /// A takeover raises it past each entry that it restores, which the server could then acknowledge.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub acknowledged_end: Option<EntryNumber>,
    /// The server may acknowledge an entry that only the secondary shard has, so a takeover seals that
    /// shard too. Needs format version 5.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub uses_secondary_shard: bool,
    /// The stored entries that no stored entry summarizes.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub summaries: Vec<EntrySummary>,
    /// Entries whose number is a multiple of this carry an index.
    pub index_interval: u64,
    pub lease_milliseconds: u64,
    /// The lease may last this long after the change to `Sealing`. Needs format version 2.
    #[serde(default)]
    pub remaining_lease_milliseconds: u64,
    /// The volumes that the server owned at this renewal: a hint for recovery and placement.
    pub volumes: Vec<VolumeId>,
    /// This state replaces a damaged one, so the true trim point and end are unknown.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_rebuilt: bool,
    /// The server's request threads or store requests are late, so it may answer no ping in time.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_overloaded: bool,
    /// `None` in an incarnation's `store` log, and in a rebuilt state whose set is unknown.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub replication: Option<Replication>,
    /// In an incarnation's `store` log: the set of its replicated log, for rebuilding that log's
    /// state. It changes after the store has all records of the previous set, and before that state.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub replica_set_copy: Option<ReplicaSet>,
    /// In an incarnation's `store` log: the servers that confirm the replies of its marked volumes.
    /// Frozen once the log leaves the phase `Open`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub peer_set: Option<PeerSet>,
    #[serde(default, skip_serializing_if = "FenceStatus::is_pending")]
    pub fence_status: FenceStatus,
}

impl LogState {
    pub fn is_trimmed(&self, number: EntryNumber) -> bool {
        number < self.trim_point || self.trimmed_ranges.iter().any(|range| range.contains(&number))
    }

    /// Returns the entries below `end` that a takeover reads.
    pub fn list_untrimmed_ranges(&self, end: EntryNumber) -> Vec<Range<EntryNumber>> {
        let starts =
            [self.trim_point].into_iter().chain(self.trimmed_ranges.iter().map(|it| it.end));
        let ends = self.trimmed_ranges.iter().map(|it| it.start.min(end)).chain([end]);
        starts.zip(ends).map(|(start, end)| start..end).filter(|it| !it.is_empty()).collect()
    }

    pub fn get_replica_members(&self) -> &[ReplicaMember] {
        self.replication.as_ref().map_or(&[], |replication| &replication.set.members)
    }

    pub fn get_tail(&self) -> Option<&Tail> {
        self.replication.as_ref()?.tail.as_ref()
    }

    /// Returns for how long after a read of this closed state the log's server may still reply.
    pub fn get_remaining_lease(&self) -> Duration {
        if self.phase == LogPhase::Reclaimed {
            return Duration::ZERO;
        }
        let grant_milliseconds = self.get_tail().map_or(0, |it| it.remaining_grant_milliseconds);
        Duration::from_millis(self.remaining_lease_milliseconds.max(grant_milliseconds))
    }

    /// Reports whether the phase is `Closed` or `Reclaimed`.
    pub fn is_closed(&self) -> bool {
        matches!(self.phase, LogPhase::Closed { .. } | LogPhase::Reclaimed)
    }
}

/// Rounds up, so that a stored wait is never too short.
pub fn convert_to_milliseconds(duration: Duration) -> u64 {
    duration.as_nanos().div_ceil(1_000_000) as u64
}

impl Record for LogState {
    const MAGIC: [u8; 4] = *b"SDLS";
}

/// A copy of [`LogState::uses_secondary_shard`], which is set before that field. It outlasts a state that
/// the store loses, and then replaces with a late duplicate of an earlier version.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SecondaryUse {
    /// Grows with each change, so that no two records of a log have the same ETag.
    pub version: u64,
    pub is_enabled: bool,
}

impl Record for SecondaryUse {
    const MAGIC: [u8; 4] = *b"SDSU";
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum LogPhase {
    Open,
    /// The lease cannot be renewed, but may not have expired yet.
    Revoked,
    /// The trim point is frozen, and the lease has expired apart from its recorded remainder.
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
    /// Its hash follows the other fields of the [`EntryMetadata`].
    #[serde(with = "gateway_position")]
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
        let blocks = self.extents.iter().flat_map(|extent| {
            extent.first_block.iterate_until(BlockIndex::MAX).zip(&extent.block_lengths)
        });
        blocks.scan(self.offset, |next_offset, (index, &length)| {
            let location =
                Location { object: self.object, offset: *next_offset, length: length.into() };
            *next_offset += location.length;
            Some((index, (length > 0).then_some(location)))
        })
    }

    fn is_valid(&self) -> bool {
        let mut end_block = BlockIndex(0);
        let mut end_offset = u64::from(self.offset);
        for extent in &self.extents {
            if extent.first_block < end_block
                || extent.first_block.0 > u64::MAX / 2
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
    /// All entries below this one were stored when this entry was built.
    pub stored_end: EntryNumber,
    pub batches: Vec<BatchRecord>,
    /// The batches of earlier, stored entries, so that recovery need not read those entries.
    pub index: Vec<(EntryNumber, Vec<BatchRecord>)>,
    /// The entries from the previous entry's `stored_end` to this one's. Unless it is empty, it
    /// follows the other fields. Needs format version 3.
    #[serde(skip)]
    pub summaries: Vec<EntrySummary>,
    /// Like [`LogState::acknowledged_end`], when this entry was built. If present, it is the last field.
    #[serde(skip)]
    pub acknowledged_end: Option<EntryNumber>,
}

/// Limits the effect of an unreadable entry that no index lists to the volumes with a batch in it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct EntrySummary {
    pub number: EntryNumber,
    /// The last write of each volume in the entry.
    pub last_sequences: BTreeMap<VolumeId, WriteSequence>,
}

impl EntrySummary {
    pub fn has_write_after(&self, volume: VolumeId, sequence: WriteSequence) -> bool {
        self.last_sequences.get(&volume).is_some_and(|&last| last > sequence)
    }
}

impl EntryMetadata {
    /// Appends the metadata to the blocks in `builder`, and returns the whole entry.
    pub fn finish_entry(&self, mut builder: ObjectBuilder) -> Bytes {
        let positions = self.iterate_all_batches().filter_map(|batch| batch.gateway_position);
        let hashes: Vec<_> = positions.map(|position| position.write_hash).collect();
        let body = match (self.summaries.is_empty(), hashes.iter().all(Option::is_none)) {
            _ if self.acknowledged_end.is_some() => postcard::to_stdvec(&(
                self,
                &self.summaries,
                hashes,
                self.acknowledged_end.as_slice(),
            )),
            (true, true) => postcard::to_stdvec(self),
            (false, true) => postcard::to_stdvec(&(self, &self.summaries)),
            // A server of format version 3 ignores the bytes after the summaries.
            (_, false) => postcard::to_stdvec(&(self, &self.summaries, hashes)),
        };
        let body = body.expect("metadata has no fallible field");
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
        let (mut metadata, mut remainder): (Self, _) =
            postcard::take_from_bytes(body).map_err(DecodeError::from_cause)?;
        metadata.summaries = take_optional_list(&mut remainder)?;
        let hashes: Vec<Option<WriteHash>> = take_optional_list(&mut remainder)?;
        metadata.acknowledged_end = take_optional_list(&mut remainder)?.pop();
        let indexed_batches = metadata.index.iter_mut().flat_map(|(_, batches)| batches);
        let batches = metadata.batches.iter_mut().chain(indexed_batches);
        for (position, hash) in batches.filter_map(|it| it.gateway_position.as_mut()).zip(hashes) {
            position.write_hash = hash;
        }
        check_layouts(metadata.iterate_all_batches().map(|batch| &batch.layout))?;
        Ok(metadata)
    }

    fn iterate_all_batches(&self) -> impl Iterator<Item = &BatchRecord> {
        self.batches.iter().chain(self.index.iter().flat_map(|(_, batches)| batches))
    }
}

/// Decodes a list and advances `bytes` past it. Empty `bytes` stand for an empty list.
fn take_optional_list<T: DeserializeOwned>(bytes: &mut &[u8]) -> Result<Vec<T>, DecodeError> {
    let mut list = Vec::new();
    if !bytes.is_empty() {
        (list, *bytes) = postcard::take_from_bytes(bytes).map_err(DecodeError::from_cause)?;
    }
    Ok(list)
}

/// Verifies the metadata and all blocks of entry `number`, whose whole content is `bytes`.
pub fn verify_entry(
    log: LogId,
    number: EntryNumber,
    bytes: &[u8],
) -> Result<EntryMetadata, DecodeError> {
    let object = ObjectId::LogEntry { log, number };
    let metadata = EntryMetadata::decode_suffix(&keys::get_object_key(object), bytes)?;
    let layouts = metadata.batches.iter().map(|batch| &batch.layout);
    let inline_layouts = layouts.filter(|layout| layout.object == object);
    for (index, location) in inline_layouts.flat_map(BatchLayout::iterate_blocks) {
        let Some(location) = location else { continue };
        let start = location.offset as usize;
        let block = bytes.get(start..start + location.length as usize).unwrap_or_default();
        VerifiedBlock::verify(block, index, location)?;
    }
    Ok(metadata)
}

/// The writes of a volume that cannot checkpoint, which belong on top of its root. It is the whole
/// content of a segment.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Spill {
    /// Disjoint from each other.
    pub layouts: Vec<BatchLayout>,
}

impl Spill {
    /// Describes the ascending `blocks` and `zero_ranges`, for storing in `segment`.
    pub fn new(
        segment: SegmentId,
        blocks: Vec<(BlockIndex, Location)>,
        zero_ranges: Vec<Range<BlockIndex>>,
    ) -> Self {
        let is_adjacent = |(_, left): &(_, Location), (_, right): &(_, Location)| {
            left.object == right.object && left.offset + left.length == right.offset
        };
        let runs = blocks.chunk_by(is_adjacent).map(|run| BatchLayout {
            object: run[0].1.object,
            offset: run[0].1.offset,
            zero_ranges: Vec::new(),
            extents: (run.chunk_by(|left, right| left.0 + 1 == right.0))
                .map(|extent| StoredExtent {
                    first_block: extent[0].0,
                    block_lengths: extent.iter().map(|block| block.1.length as u16).collect(),
                })
                .collect(),
        });
        let object = ObjectId::Segment(segment);
        let zeros = BatchLayout { object, offset: 0, zero_ranges, extents: Vec::new() };
        Self { layouts: runs.chain([zeros]).collect() }
    }
}

impl Record for Spill {
    const MAGIC: [u8; 4] = *b"SDSP";

    fn encode(&self, key: &str) -> Bytes {
        let body = postcard::to_stdvec(self).expect("a spill has no fallible field");
        envelope::encode_frame(Self::MAGIC, key, &body).into()
    }

    fn decode(key: &str, bytes: &[u8]) -> Result<Self, DecodeError> {
        let body = envelope::decode_frame(Self::MAGIC, key, bytes)?;
        let spill: Self = postcard::from_bytes(body).map_err(DecodeError::from_cause)?;
        check_layouts(&spill.layouts)?;
        Ok(spill)
    }
}

fn check_layouts<'a>(
    layouts: impl IntoIterator<Item = &'a BatchLayout>,
) -> Result<(), DecodeError> {
    match layouts.into_iter().all(BatchLayout::is_valid) {
        true => Ok(()),
        false => Err(DecodeError::Malformed("invalid batch layout".to_owned())),
    }
}

/// Returns the seal for the entry key `key`. All servers write the same bytes.
pub fn encode_seal(key: &str) -> Bytes {
    envelope::encode_frame(SEAL_MAGIC, key, &[]).into()
}
