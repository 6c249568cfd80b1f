//! The format of the replica file: two catalog slots, and then extents.
//!
//! An extent holds frames of any replicas. A frame is a checksummed header and a fragment of one
//! record. Each group commit starts in a new sector, so a torn write cannot damage an earlier one.
//! A replica id and a record number never name two contents, so a stale frame is harmless.

use bytes::{Buf, BufMut, Bytes};
use crc_fast::{CrcAlgorithm, Digest};
use serde::{Deserialize, Serialize};
use snapdisk_format::{LogId, RecordNumber, ReplicaId};
use snapdisk_protocol::{decode_message, encode_message};
use snapdisk_runtime::SectorWrite;

pub const HEADER_BYTES: usize = 48;
pub const EXTENT_BYTES: usize = 256 << 10;
pub const CATALOG_SLOT_BYTES: usize = 32 << 10;
pub const CATALOG_SLOT_COUNT: u64 = 2;
/// So many descriptors fit in a catalog slot.
pub const MAX_REPLICA_COUNT: usize = 256;
const CHECKSUM_BYTES: usize = 4;
const FIRST_EXTENT_OFFSET: u64 = CATALOG_SLOT_COUNT * CATALOG_SLOT_BYTES as u64;

pub fn get_extent_offset(extent: u64) -> u64 {
    FIRST_EXTENT_OFFSET + extent * EXTENT_BYTES as u64
}

/// Returns the extent that contains `offset`, which is also the number of extents before it.
pub fn get_extent_index(offset: u64) -> u64 {
    offset.saturating_sub(FIRST_EXTENT_OFFSET) / EXTENT_BYTES as u64
}

/// The bytes of a frame, its header included.
#[derive(Clone, Copy)]
pub struct FrameLocation {
    pub offset: u64,
    pub length: usize,
}

#[derive(Clone, Copy, Default)]
pub struct FrameHeader {
    pub replica: ReplicaId,
    pub number: RecordNumber,
    /// The replica's positions before the write of this frame.
    pub trim_point: RecordNumber,
    pub durable_end: RecordNumber,
    pub record_length: usize,
    pub fragment_offset: usize,
}

impl FrameHeader {
    /// Returns the parts of the frame.
    pub fn encode_frame(&self, fragment: Bytes) -> [Bytes; 2] {
        let mut header = Vec::with_capacity(HEADER_BYTES);
        for length in [fragment.len(), self.record_length, self.fragment_offset] {
            header.put_u32_le(length as u32);
        }
        for number in [self.replica.0, self.number.0, self.trim_point.0, self.durable_end.0] {
            header.put_u64_le(number);
        }
        header.put_u32_le(compute_checksum(&header, &fragment));
        [header.into(), fragment]
    }

    /// Returns the header and the fragment, if `data` starts with a valid frame.
    pub fn decode_frame(data: &[u8]) -> Option<(Self, &[u8])> {
        let (mut fields, rest) = data.split_at_checked(HEADER_BYTES)?;
        let fragment = rest.get(..fields.get_u32_le() as usize)?;
        let header = Self {
            record_length: fields.get_u32_le() as usize,
            fragment_offset: fields.get_u32_le() as usize,
            replica: ReplicaId(fields.get_u64_le()),
            number: RecordNumber(fields.get_u64_le()),
            trim_point: RecordNumber(fields.get_u64_le()),
            durable_end: RecordNumber(fields.get_u64_le()),
        };
        let checksum = compute_checksum(&data[..HEADER_BYTES - CHECKSUM_BYTES], fragment);
        (fields.get_u32_le() == checksum).then_some((header, fragment))
    }
}

fn compute_checksum(fields: &[u8], fragment: &[u8]) -> u32 {
    let mut digest = Digest::new(CrcAlgorithm::Crc32Iscsi);
    digest.update(fields);
    digest.update(fragment);
    digest.finalize() as u32
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct ReplicaDescriptor {
    pub id: ReplicaId,
    pub log: LogId,
    pub set_version: u64,
    /// The bucket of the log. Earlier releases do not record it.
    #[serde(default)]
    pub bucket_id: Option<u64>,
    pub trim_point: RecordNumber,
    /// Every record below this one has been fsynced or trimmed.
    pub durable_end: RecordNumber,
}

/// The list of replicas. Consecutive generations alternate between the slots.
#[derive(Default, Serialize, Deserialize)]
pub struct Catalog {
    pub generation: u64,
    /// No later extent holds a needed frame.
    pub extent_count: u64,
    pub replicas: Vec<ReplicaDescriptor>,
}

impl Catalog {
    pub fn encode_slot(&self) -> SectorWrite {
        let body = Bytes::from(encode_message(self));
        assert!(HEADER_BYTES + body.len() <= CATALOG_SLOT_BYTES, "the catalog exceeds its slot");
        let offset = self.generation % CATALOG_SLOT_COUNT * CATALOG_SLOT_BYTES as u64;
        SectorWrite { offset, parts: FrameHeader::default().encode_frame(body).into() }
    }

    pub fn decode_slot(slot: &[u8]) -> Option<Self> {
        decode_message(FrameHeader::decode_frame(slot)?.1).ok()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn checksum_covers_every_byte_of_a_frame() {
        let header = FrameHeader { replica: ReplicaId(7), ..FrameHeader::default() };
        let frame = header.encode_frame("fragment".into()).concat();
        let (decoded, fragment) = FrameHeader::decode_frame(&frame).unwrap();
        assert_eq!((decoded.replica, fragment), (ReplicaId(7), &b"fragment"[..]));
        for index in 0..frame.len() {
            let mut damaged = frame.clone();
            damaged[index] ^= 1;
            assert!(FrameHeader::decode_frame(&damaged).is_none(), "byte {index}");
            assert!(FrameHeader::decode_frame(&frame[..index]).is_none(), "length {index}");
        }
        assert!(FrameHeader::decode_frame(&[0; 4096]).is_none());
    }

    #[test]
    fn largest_catalog_fits_in_a_slot() {
        let descriptor = ReplicaDescriptor {
            id: ReplicaId(u64::MAX),
            log: LogId(u64::MAX),
            set_version: u64::MAX,
            bucket_id: Some(u64::MAX),
            trim_point: RecordNumber(u64::MAX),
            durable_end: RecordNumber(u64::MAX),
        };
        let replicas = vec![descriptor; MAX_REPLICA_COUNT];
        let slot = Catalog { generation: u64::MAX, extent_count: u64::MAX, replicas }.encode_slot();
        let catalog = Catalog::decode_slot(&slot.parts.concat()).unwrap();
        assert_eq!(catalog.replicas.len(), MAX_REPLICA_COUNT);
    }
}
