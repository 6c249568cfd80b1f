//! The frame around every metadata record.
//!
//! | bytes | field |
//! |---|---|
//! | 4 | magic number of the record type |
//! | 2 | format version |
//! | 1 | codec: 0 none, 1 LZ4; other values are reserved for encryption |
//! | 1 | 1 if that version was only announced, otherwise 0 |
//! | 4 | body length |
//! | 4 | CRC32C of the object's key, the preceding fields and the body |
//!
//! Integers are little-endian. The key is in the checksum, so a misplaced object is rejected.

use bytes::{Buf, BufMut, Bytes};
use crc_fast::{CrcAlgorithm, Digest};
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::{BASE_FORMAT_VERSION, DecodeError, FORMAT_VERSION};

pub const HEADER_LENGTH: usize = 16;
const VERSION_OFFSET: usize = 4;
/// The first bytes of a [`Record`], which [`peek_record_length`] needs.
pub const RECORD_PREFIX_LENGTH: u64 = HEADER_LENGTH as u64 + 4;
const ANNOUNCEMENT_OFFSET: usize = 7;
const CHECKSUM_OFFSET: usize = 12;
const CODEC_NONE: u8 = 0;
const CODEC_LZ4: u8 = 1;
/// LZ4 expands its input by at most this factor.
const MAX_LZ4_RATIO: usize = 255;

/// The format version in a frame. A release older than `number` refuses that frame.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct FrameVersion {
    pub number: u16,
    /// The cluster was about to activate `number`, so the frame does not prove that its features are active.
    pub is_announced: bool,
}

impl FrameVersion {
    /// `frame` must have been decoded successfully.
    pub fn from_frame(frame: &[u8]) -> Self {
        Self { number: get_frame_version(frame), is_announced: frame[ANNOUNCEMENT_OFFSET] != 0 }
    }
}

impl From<u16> for FrameVersion {
    fn from(number: u16) -> Self {
        Self { number, is_announced: false }
    }
}

/// A metadata object: LZ4-compressed MessagePack with field names, so that fields can be added.
pub trait Record: Serialize + DeserializeOwned {
    const MAGIC: [u8; 4];

    /// Returns the key of the [`VersionRecord`] of the record at `key`, if it has one.
    fn find_version_record_key(_key: &str) -> Option<String> {
        None
    }

    /// Returns `None` unless a [`VersionRecord`] tracks this version.
    fn get_tracked_version(&self) -> Option<VersionRecord> {
        None
    }

    /// Converts a decoded record to the reader's cluster generation.
    fn adopt_generation(&mut self, _generation: crate::Generation) {}

    /// Encodes a record that every release reads.
    fn encode(&self, key: &str) -> Bytes {
        self.encode_with_version(key, BASE_FORMAT_VERSION)
    }

    /// A release older than `version` refuses the record, so it cannot drop its newer fields.
    fn encode_with_version(&self, key: &str, version: impl Into<FrameVersion>) -> Bytes {
        let body = rmp_serde::to_vec_named(self).expect("records have no fallible field");
        encode_with_codec(
            Self::MAGIC,
            version.into(),
            CODEC_LZ4,
            key,
            &lz4_flex::block::compress_prepend_size(&body),
        )
        .into()
    }

    fn decode(key: &str, bytes: &[u8]) -> Result<Self, DecodeError> {
        let mut body = decode_with_codec(Self::MAGIC, CODEC_LZ4, key, bytes)?;
        let length = body.try_get_u32_le().map_err(DecodeError::from_cause)? as usize;
        if length > body.len() * MAX_LZ4_RATIO {
            return Err(DecodeError::Malformed(format!("decompressed length {length}")));
        }
        let body = lz4_flex::block::decompress(body, length).map_err(DecodeError::from_cause)?;
        rmp_serde::from_slice(&body).map_err(DecodeError::from_cause)
    }
}

/// The latest commit of another record. An earlier version of that record is damage.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, serde::Deserialize)]
pub struct VersionRecord {
    pub version: u64,
    pub commit_id: u64,
}

impl Record for VersionRecord {
    const MAGIC: [u8; 4] = *b"SDVR";
}

impl VersionRecord {
    /// Reports whether `other` is an earlier commit, or a competitor of this one.
    pub fn supersedes_commit(self, other: Self) -> bool {
        self != other && self.version >= other.version
    }
}

/// Returns the uncompressed length that a record states, without verifying it.
pub fn peek_record_length(prefix: &[u8]) -> Option<u32> {
    prefix.get(HEADER_LENGTH..)?.try_get_u32_le().ok()
}

/// Frames an uncompressed body.
pub fn encode_frame(magic: [u8; 4], key: &str, body: &[u8]) -> Vec<u8> {
    encode_with_codec(magic, BASE_FORMAT_VERSION.into(), CODEC_NONE, key, body)
}

/// Returns the body of the uncompressed frame at the start of `bytes`.
pub fn decode_frame<'a>(
    magic: [u8; 4],
    key: &str,
    bytes: &'a [u8],
) -> Result<&'a [u8], DecodeError> {
    decode_with_codec(magic, CODEC_NONE, key, bytes)
}

/// Returns the format version of a frame that has been decoded successfully.
pub fn get_frame_version(frame: &[u8]) -> u16 {
    (&frame[VERSION_OFFSET..]).get_u16_le()
}

fn encode_with_codec(
    magic: [u8; 4],
    version: FrameVersion,
    codec: u8,
    key: &str,
    body: &[u8],
) -> Vec<u8> {
    let mut frame = Vec::with_capacity(HEADER_LENGTH + body.len());
    frame.put_slice(&magic);
    frame.put_u16_le(version.number);
    frame.put_slice(&[codec, version.is_announced.into()]);
    frame.put_u32_le(u32::try_from(body.len()).expect("a record is smaller than 4 GiB"));
    frame.put_u32_le(compute_checksum(key, &frame, body));
    frame.put_slice(body);
    frame
}

fn decode_with_codec<'a>(
    magic: [u8; 4],
    codec: u8,
    key: &str,
    bytes: &'a [u8],
) -> Result<&'a [u8], DecodeError> {
    let get_prefix = |expected_length| {
        bytes
            .get(..expected_length)
            .ok_or(DecodeError::Truncated { length: bytes.len(), expected_length })
    };
    let mut header = get_prefix(HEADER_LENGTH)?;
    if header.get_u32().to_be_bytes() != magic {
        return Err(DecodeError::Malformed(format!(
            "the magic number is not {}",
            magic.escape_ascii()
        )));
    }
    let (version, stored_codec, _) = (header.get_u16_le(), header.get_u8(), header.get_u8());
    let body = &get_prefix(HEADER_LENGTH + header.get_u32_le() as usize)?[HEADER_LENGTH..];
    if header.get_u32_le() != compute_checksum(key, &bytes[..CHECKSUM_OFFSET], body) {
        return Err(DecodeError::ChecksumMismatch);
    }
    if version > FORMAT_VERSION {
        return Err(DecodeError::UnsupportedVersion(version));
    }
    if stored_codec != codec {
        return Err(DecodeError::UnknownCodec(stored_codec));
    }
    Ok(body)
}

fn compute_checksum(key: &str, header: &[u8], body: &[u8]) -> u32 {
    let mut digest = Digest::new(CrcAlgorithm::Crc32Iscsi);
    for part in [key.as_bytes(), header, body] {
        digest.update(part);
    }
    digest.finalize() as u32
}
