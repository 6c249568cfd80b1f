//! The layout of one ring in the cache file: a circular directory, then a circular data area.
//!
//! Nothing is synchronized to the device and nothing is trusted. A directory entry has a
//! checksum, and the data needs none, because blocks and pages verify themselves. So a start
//! reads only the directory, and a stale or torn entry costs one failed verification.

use bytes::BufMut;
use serde::{Deserialize, Serialize};
use snapdisk_format::{Location, envelope};

/// Holds a frame with the longest encoding of a [`DirectoryEntry`].
pub(super) const ENTRY_LENGTH: u64 = 80;
const ENTRY_MAGIC: [u8; 4] = *b"SDCE";
/// The directory has one entry for this many bytes, within the limits below.
const BYTES_PER_ENTRY: u64 = 32 << 10;
const MIN_ENTRY_COUNT: u64 = 64;
/// Bounds the index in memory, at about 130 bytes for each entry, and the time of a start.
const MAX_ENTRY_COUNT: u64 = 1 << 18;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct DirectoryEntry {
    /// Counts the ring's entries. The directory slot is this modulo the entry count.
    pub(super) sequence: u64,
    /// Counts the ring's bytes. The offset in the data area is this modulo the area's length.
    pub(super) position: u64,
    pub(super) extent: Location,
}

pub(super) struct RingLayout {
    start: u64,
    pub(super) entry_count: u64,
    pub(super) data_length: u64,
    /// In each entry's checksum, so that the entries of another layout are rejected.
    identity: String,
}

impl RingLayout {
    /// Returns `None` if `length` leaves no space for data.
    pub(super) fn new(start: u64, length: u64) -> Option<Self> {
        let entry_count = (length / BYTES_PER_ENTRY).clamp(MIN_ENTRY_COUNT, MAX_ENTRY_COUNT);
        let data_length = length.checked_sub(entry_count * ENTRY_LENGTH).filter(|&n| n > 0)?;
        Some(Self { start, entry_count, data_length, identity: format!("{start}+{length}") })
    }

    pub(super) fn get_entry_offset(&self, sequence: u64) -> u64 {
        self.start + sequence % self.entry_count * ENTRY_LENGTH
    }

    pub(super) fn get_data_offset(&self, position: u64) -> u64 {
        self.start + self.entry_count * ENTRY_LENGTH + position % self.data_length
    }

    /// Returns the first position from `position` where `length` bytes do not wrap around.
    pub(super) fn align_position(&self, position: u64, length: u64) -> u64 {
        if position % self.data_length + length <= self.data_length {
            return position;
        }
        position.next_multiple_of(self.data_length)
    }

    pub(super) fn append_entry(&self, entry: &DirectoryEntry, output: &mut Vec<u8>) {
        let body = postcard::to_stdvec(entry).expect("an entry has no fallible field");
        let mut frame = envelope::encode_frame(ENTRY_MAGIC, &self.identity, &body);
        frame.resize(ENTRY_LENGTH as usize, 0);
        output.put_slice(&frame);
    }

    pub(super) fn decode_entry(&self, bytes: &[u8]) -> Option<DirectoryEntry> {
        if !bytes.starts_with(&ENTRY_MAGIC) {
            return None;
        }
        postcard::from_bytes(envelope::decode_frame(ENTRY_MAGIC, &self.identity, bytes).ok()?).ok()
    }
}
