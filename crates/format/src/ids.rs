//! Identifiers. None is ever reused.
//!
//! A restored or copied bucket repeats its counters, so an identifier that a cache or a client keeps
//! also has a random part.

use std::fmt;
use std::num::ParseIntError;
use std::ops::{Add, AddAssign, Sub};
use std::str::FromStr;

use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};

/// The unit of mapping, compression and checksums, in bytes.
pub const BLOCK_SIZE: usize = 4096;

const DECIMAL: u32 = 10;
const HEXADECIMAL: u32 = 16;

macro_rules! define_number {
    ($(#[$attribute:meta])* $name:ident, $pattern:literal, $radix:expr) => {
        $(#[$attribute])*
        #[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
        pub struct $name(pub u64);

        impl fmt::Display for $name {
            fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
                write!(formatter, $pattern, self.0)
            }
        }

        impl fmt::Debug for $name {
            fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
                fmt::Display::fmt(self, formatter)
            }
        }

        impl FromStr for $name {
            type Err = ParseIntError;

            fn from_str(text: &str) -> Result<Self, ParseIntError> {
                u64::from_str_radix(text, $radix).map(Self)
            }
        }
    };
}

define_number!(
    /// Random. The create-only first manifest detects a collision.
    VolumeId, "{:016x}", HEXADECIMAL
);
define_number!(
    /// Names one incarnation of a server and its log. Random, like [`VolumeId`].
    LogId, "{:016x}", HEXADECIMAL
);
define_number!(
    /// Zero in a new bucket. Each restored or cloned copy gets a random one, on which all tokens depend.
    Generation, "{:016x}", HEXADECIMAL
);
define_number!(
    /// Random. Changes whenever acknowledged writes may have been lost or replaced.
    ExportToken, "{:016x}", HEXADECIMAL
);
define_number!(
    /// Random. Names one gateway's exclusive use of a volume, and proves that use to the servers.
    AttachmentId, "{:016x}", HEXADECIMAL
);
define_number!(
    /// Stands for an [`AttachmentId`] in export names and logs, and does not reveal it.
    AttachmentDigest, "{:016x}", HEXADECIMAL
);

impl AttachmentId {
    /// Returns the first 8 bytes of the SHA-256 of the identifier's text.
    pub fn compute_digest(self) -> AttachmentDigest {
        let hash = Sha256::digest(self.to_string());
        AttachmentDigest(u64::from_be_bytes(std::array::from_fn(|index| hash[index])))
    }
}

define_number!(
    /// Ascending within one volume: a count in the high 32 bits, and random low bits.
    SnapshotId, "{}", DECIMAL
);
define_number!(
    /// Advances each time that a server acquires a volume.
    Epoch, "{}", DECIMAL
);
define_number!(
    /// The position of a write in its volume's order, from 1. Continues across epochs.
    WriteSequence, "{}", DECIMAL
);

define_number!(
    /// Random. Names one member's replica in one replica set.
    ReplicaId, "{:016x}", HEXADECIMAL
);
define_number!(
    /// The position of a streamed record in its replica set, from 0.
    RecordNumber, "{}", DECIMAL
);

impl LogId {
    /// Returns the replicated log of the incarnation that this identifier names.
    pub fn get_replicated_log(self) -> Self {
        Self(self.0.wrapping_add(1))
    }

    /// Inverts [`LogId::get_replicated_log`].
    pub fn get_incarnation_log(self) -> Self {
        Self(self.0.wrapping_sub(1))
    }
}

impl SnapshotId {
    /// Returns the identifier of the snapshot that follows this one.
    pub fn create_next(self, random: u64) -> Self {
        Self((self.get_count() + 1) << u32::BITS | random >> u32::BITS)
    }

    /// Returns the number of calls of [`SnapshotId::create_next`] that have led to this identifier.
    pub fn get_count(self) -> u64 {
        self.0 >> u32::BITS
    }
}

define_number!(
    /// A byte offset in a volume, divided by [`BLOCK_SIZE`]. A number of blocks is a `u64`.
    BlockIndex, "{}", DECIMAL
);

impl BlockIndex {
    pub const MAX: Self = Self(u64::MAX);

    /// Returns the block that contains the byte at `offset`.
    pub fn from_offset(offset: u64) -> Self {
        Self(offset / BLOCK_SIZE as u64)
    }

    /// Returns the first block that starts at or after `offset`.
    pub fn from_offset_rounded_up(offset: u64) -> Self {
        Self(offset.div_ceil(BLOCK_SIZE as u64))
    }

    /// Returns the offset of the block's first byte.
    pub fn get_offset(self) -> u64 {
        self.0 * BLOCK_SIZE as u64
    }

    /// Returns the blocks from this one to `end`, exclusive.
    pub fn iterate_until(self, end: Self) -> impl Iterator<Item = Self> {
        (self.0..end.0).map(Self)
    }
}

impl Add<u64> for BlockIndex {
    type Output = Self;

    #[inline]
    fn add(self, block_count: u64) -> Self {
        Self(self.0 + block_count)
    }
}

impl AddAssign<u64> for BlockIndex {
    #[inline]
    fn add_assign(&mut self, block_count: u64) {
        self.0 += block_count;
    }
}

impl Sub<u64> for BlockIndex {
    type Output = Self;

    #[inline]
    fn sub(self, block_count: u64) -> Self {
        Self(self.0 - block_count)
    }
}

impl Sub for BlockIndex {
    /// The number of blocks from `start` to this one.
    type Output = u64;

    #[inline]
    fn sub(self, start: Self) -> u64 {
        self.0 - start.0
    }
}

define_number!(
    /// The position of an entry in its log, from 0.
    EntryNumber, "{}", DECIMAL
);

impl EntryNumber {
    pub const MAX: Self = Self(u64::MAX);

    /// The entries from this one on belong to the tails of a replicated log.
    pub const MIN_TAIL: Self = Self(1 << 63);

    /// Saturates, since a number can come from the store.
    pub fn add_entries(self, entry_count: u64) -> Self {
        Self(self.0.saturating_add(entry_count))
    }

    /// Returns the numbers from this one to `end`, exclusive.
    pub fn iterate_until(self, end: Self) -> impl Iterator<Item = Self> {
        (self.0..end.0).map(Self)
    }
}

/// The order in which a volume allocates its segments.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct SegmentPosition {
    pub epoch: Epoch,
    pub sequence: u64,
}

impl SegmentPosition {
    /// Lower sequences are from a release that counted each epoch's segments from 0.
    const MIN_RANDOM_SEQUENCE: u64 = 1 << 62;

    /// Returns the sequence of an epoch's first segment. It is below 2^63, so it cannot overflow.
    pub fn create_first_sequence(random: u64) -> u64 {
        Self::MIN_RANDOM_SEQUENCE + random % Self::MIN_RANDOM_SEQUENCE
    }
}

/// An immutable object with blocks and pages. It belongs to the volume that wrote it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct SegmentId {
    pub volume: VolumeId,
    pub position: SegmentPosition,
}

/// An immutable object that holds blocks.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum ObjectId {
    Segment(SegmentId),
    LogEntry { log: LogId, number: EntryNumber },
}

impl ObjectId {
    /// Reports whether the object has the same content in every copy of its bucket.
    pub fn is_unique_across_copies(self) -> bool {
        match self {
            Self::Segment(id) => id.position.sequence >= SegmentPosition::MIN_RANDOM_SEQUENCE,
            Self::LogEntry { .. } => true,
        }
    }
}

/// The bytes of one stored block or page.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Location {
    pub object: ObjectId,
    pub offset: u32,
    pub length: u32,
}
