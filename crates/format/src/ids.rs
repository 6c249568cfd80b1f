//! Identifiers. None is ever reused.

use std::fmt;
use std::num::ParseIntError;
use std::str::FromStr;

use serde::{Deserialize, Serialize};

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
    /// Random. Changes whenever acknowledged writes may have been lost or replaced.
    ExportToken, "{:016x}", HEXADECIMAL
);
define_number!(
    /// Random. Names one gateway's exclusive use of a volume.
    AttachmentId, "{:016x}", HEXADECIMAL
);
define_number!(
    /// Ascending within one volume.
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

/// A byte offset in a volume, divided by [`crate::BLOCK_SIZE`].
pub type BlockIndex = u64;

/// The position of an entry in its log, from 0.
pub type EntryNumber = u64;

/// The order in which a volume allocates its segments.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct SegmentPosition {
    pub epoch: Epoch,
    pub sequence: u64,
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

/// The bytes of one stored block or page.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Location {
    pub object: ObjectId,
    pub offset: u32,
    pub length: u32,
}
