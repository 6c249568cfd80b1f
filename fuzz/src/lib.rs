//! Wraps a fuzzer's input in what it could not guess: connections, magic numbers and checksums.

use std::io::Cursor;
use std::sync::Arc;

use snapdisk_format::envelope::{HEADER_LENGTH, Record, encode_frame};
use snapdisk_format::{
    DecodeError, Epoch, Location, ObjectId, SegmentId, SegmentPosition, VolumeId,
};
use snapdisk_runtime::Connection;

const CODEC_OFFSET: usize = 6;
const CODEC_LZ4: u8 = 1;
const CHECKSUM_OFFSET: usize = 12;

pub const OBJECT: ObjectId = ObjectId::Segment(SegmentId {
    volume: VolumeId(1),
    position: SegmentPosition { epoch: Epoch(1), sequence: 1 },
});

/// Returns the location of `bytes` at the start of [`OBJECT`].
pub fn get_location(bytes: &[u8]) -> Location {
    Location { object: OBJECT, offset: 0, length: bytes.len() as u32 }
}

/// Returns a connection whose peer sends `input`, and discards what it receives.
pub fn create_connection(input: Vec<u8>) -> Connection {
    Connection {
        reader: Box::new(Cursor::new(input)),
        writer: Box::new(tokio::io::sink()),
        peer_address: "fuzzer".to_owned(),
        is_peer_closed: Arc::new(|| false),
        get_peer_idle_time: Arc::new(Default::default),
        count_unread_bytes: Arc::new(Default::default),
    }
}

/// Decodes `input` as raw bytes, behind a valid checksum, and behind valid compression. A decoded
/// record must survive a round trip.
pub fn decode_record<T: Record + PartialEq>(input: &[u8]) -> Option<T> {
    let _ = T::decode("", input);
    let _ = T::decode("", &wrap_body(T::MAGIC, input));
    let compressed = lz4_flex::block::compress_prepend_size(input);
    T::decode("", &wrap_body(T::MAGIC, &compressed))
        .inspect(|record| assert!(T::decode("", &record.encode("")).as_ref() == Ok(record)))
        .inspect_err(|error| assert!(matches!(error, DecodeError::Malformed(_))))
        .ok()
}

fn wrap_body(magic: [u8; 4], body: &[u8]) -> Vec<u8> {
    let mut frame = encode_frame(magic, "", body);
    frame[CODEC_OFFSET] = CODEC_LZ4;
    let checksum = crc_fast::crc32_iscsi(&[&frame[..CHECKSUM_OFFSET], body].concat());
    frame[CHECKSUM_OFFSET..HEADER_LENGTH].copy_from_slice(&checksum.to_le_bytes());
    frame
}
