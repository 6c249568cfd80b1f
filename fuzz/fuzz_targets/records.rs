//! Metadata objects and keys: as raw bytes, behind a valid checksum, and behind valid compression.
#![no_main]

use snapdisk_format::catalog::{IndexEntry, NameRecord, Pin, parse_volume_id};
use snapdisk_format::envelope::{HEADER_LENGTH, Record, encode_frame};
use snapdisk_format::log::LogState;
use snapdisk_format::log::peer_set::{OwnerProcess, PeerSet};
use snapdisk_format::manifest::Manifest;
use snapdisk_format::working_set::WorkingSet;

const CODEC_OFFSET: usize = 6;
const CODEC_LZ4: u8 = 1;
const CHECKSUM_OFFSET: usize = 12;

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    decode_record::<Manifest>(input);
    decode_record::<LogState>(input);
    decode_record::<NameRecord>(input);
    decode_record::<OwnerProcess>(input);
    decode_record::<PeerSet>(input);
    decode_record::<WorkingSet>(input);
    if let Ok(key) = str::from_utf8(input) {
        let _ = (IndexEntry::parse_key(key), IndexEntry::parse_cursor(key));
        let _ = (Pin::parse_key(key), parse_volume_id(key));
    }
});

fn decode_record<T: Record + PartialEq>(input: &[u8]) {
    let _ = T::decode("", input);
    let _ = T::decode("", &wrap_body(T::MAGIC, input));
    let compressed = lz4_flex::block::compress_prepend_size(input);
    match T::decode("", &wrap_body(T::MAGIC, &compressed)) {
        Ok(record) => assert!(T::decode("", &record.encode("")) == Ok(record)),
        Err(error) => assert!(matches!(error, snapdisk_format::DecodeError::Malformed(_))),
    }
}

fn wrap_body(magic: [u8; 4], body: &[u8]) -> Vec<u8> {
    let mut frame = encode_frame(magic, "", body);
    frame[CODEC_OFFSET] = CODEC_LZ4;
    let checksum = crc_fast::crc32_iscsi(&[&frame[..CHECKSUM_OFFSET], body].concat());
    frame[CHECKSUM_OFFSET..HEADER_LENGTH].copy_from_slice(&checksum.to_le_bytes());
    frame
}
