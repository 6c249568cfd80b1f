//! Stored blocks: the content of segments and log entries.
//!
//! A stored block is a 4-byte little-endian checksum, a codec byte and a payload. The checksum is
//! the CRC32C of the codec byte and the payload, XORed with a hash of the block's identity: its
//! object, its offset there, and its index in the volume. So bytes from the wrong object, offset
//! or block fail verification, and a block is copied between objects without recompression.
//!
//! An encrypted payload is a nonce, the ciphertext of the compressed or raw block, and a tag. The
//! checksum covers the ciphertext, so a server detects damage and copies a block without its key.

use bytes::{Buf, BufMut, Bytes};

use crate::encryption::{ENCRYPTION_OVERHEAD_LENGTH, KeyError, TenantKey};
use crate::{BLOCK_SIZE, BlockIndex, DecodeError, Location, ObjectId, envelope, keys};

const CHECKSUM_LENGTH: usize = 4;
const CODEC_NONE: u8 = 0;
const CODEC_LZ4: u8 = 1;
/// Added to the codec of an encrypted payload.
const ENCRYPTED_FLAG: u8 = 2;
const SEGMENT_MAGIC: [u8; 4] = *b"SDSG";

/// The length of an incompressible stored block.
pub const MAX_STORED_BLOCK_LENGTH: usize = CHECKSUM_LENGTH + 1 + BLOCK_SIZE;
pub const MAX_ENCRYPTED_BLOCK_LENGTH: usize = MAX_STORED_BLOCK_LENGTH + ENCRYPTION_OVERHEAD_LENGTH;

pub fn is_zero_block(data: &[u8]) -> bool {
    data == [0; BLOCK_SIZE]
}

/// A stored block whose checksum has been verified.
#[derive(Clone, Copy, Debug)]
pub struct VerifiedBlock<'a> {
    /// The codec byte and the payload.
    content: &'a [u8],
    content_checksum: u32,
}

impl<'a> VerifiedBlock<'a> {
    /// Checks that `bytes` are what was stored at `location` for block `index`.
    pub fn verify(
        bytes: &'a [u8],
        index: BlockIndex,
        location: Location,
    ) -> Result<Self, DecodeError> {
        let expected_length = (location.length as usize).max(CHECKSUM_LENGTH + 1);
        if bytes.len() != expected_length {
            return Err(DecodeError::Truncated { length: bytes.len(), expected_length });
        }
        let (mut checksum, content) = bytes.split_at(CHECKSUM_LENGTH);
        let content_checksum = crc_fast::crc32_iscsi(content);
        if checksum.get_u32_le()
            != content_checksum ^ hash_identity(location.object, location.offset, index)
        {
            return Err(DecodeError::ChecksumMismatch);
        }
        Ok(Self { content, content_checksum })
    }

    pub fn is_encrypted(&self) -> bool {
        self.content[0] & ENCRYPTED_FLAG != 0
    }

    /// Fills `output`, which is one block long, with the content of block `index`. `key` must be
    /// loaded. Only the outer error means that the bytes are damaged.
    pub fn decode_into(
        &self,
        index: BlockIndex,
        key: Option<&TenantKey>,
        output: &mut [u8],
    ) -> Result<Result<(), KeyError>, DecodeError> {
        let (codec, payload) = (self.content[0], &self.content[1..]);
        if !self.is_encrypted() {
            return self.decompress_into(output).map(Ok);
        }
        let Some(key) = key else { return Ok(Err(KeyError::NoKey)) };
        let (aad, codec) = (encode_associated_data(codec, index), codec & !ENCRYPTED_FLAG);
        if codec == CODEC_NONE && payload.len() == output.len() + ENCRYPTION_OVERHEAD_LENGTH {
            return Ok(key.decrypt_payload(&aad, payload, output).map(drop));
        }
        match key.decrypt_payload(&aad, payload, &mut [0; BLOCK_SIZE]) {
            Ok(payload) => Self::decompress_payload(codec, payload, output).map(Ok),
            Err(error) => Ok(Err(error)),
        }
    }

    /// Like [`Self::decode_into`], for a block that is not encrypted.
    pub fn decompress_into(&self, output: &mut [u8]) -> Result<(), DecodeError> {
        Self::decompress_payload(self.content[0], &self.content[1..], output)
    }

    fn decompress_payload(codec: u8, payload: &[u8], output: &mut [u8]) -> Result<(), DecodeError> {
        let length = match codec {
            CODEC_NONE if payload.len() == output.len() => {
                output.copy_from_slice(payload);
                payload.len()
            }
            CODEC_NONE => payload.len(),
            // liblz4 decompresses faster, and `lz4_flex` compresses faster: `journal/caches.md`.
            CODEC_LZ4 => lz4::block::decompress_to_buffer(payload, Some(BLOCK_SIZE as i32), output)
                .map_err(DecodeError::from_cause)?,
            codec => return Err(DecodeError::UnknownCodec(codec)),
        };
        if length != output.len() {
            return Err(DecodeError::Truncated { length, expected_length: output.len() });
        }
        Ok(())
    }
}

/// Builds the bytes of one segment or log entry, which must stay below 4 GiB.
pub struct ObjectBuilder {
    object: ObjectId,
    bytes: Vec<u8>,
    compression_buffer: Vec<u8>,
    is_compression_enabled: bool,
}

impl ObjectBuilder {
    /// Starts an object with an empty frame, which records the format version.
    pub fn new(object: ObjectId, capacity: usize, is_compression_enabled: bool) -> Self {
        let mut bytes = Vec::with_capacity(capacity + envelope::HEADER_LENGTH);
        bytes.put_slice(&envelope::encode_frame(SEGMENT_MAGIC, &keys::get_object_key(object), &[]));
        let compression_buffer = vec![0; lz4_flex::block::get_maximum_output_size(BLOCK_SIZE)];
        Self { object, bytes, compression_buffer, is_compression_enabled }
    }

    pub fn get_object(&self) -> ObjectId {
        self.object
    }

    /// Returns the offset of the next block.
    pub fn get_length(&self) -> u32 {
        u32::try_from(self.bytes.len()).expect("an object is smaller than 4 GiB")
    }

    /// Compresses and appends one block, without encryption.
    pub fn append_block(&mut self, index: BlockIndex, data: &[u8]) -> Location {
        self.encode_block(index, data, None)
    }

    /// Compresses one block, encrypts it if there is a `key`, which must be loaded, and appends it.
    pub fn encode_block(
        &mut self,
        index: BlockIndex,
        data: &[u8],
        key: Option<&TenantKey>,
    ) -> Location {
        assert_eq!(data.len(), BLOCK_SIZE);
        let offset = self.get_length();
        let compressed_length = self
            .is_compression_enabled
            .then(|| lz4_flex::block::compress_into(data, &mut self.compression_buffer).ok())
            .flatten()
            .filter(|&length| length < BLOCK_SIZE);
        let (codec, payload) = match compressed_length {
            Some(length) => (CODEC_LZ4, &self.compression_buffer[..length]),
            None => (CODEC_NONE, data),
        };
        self.bytes.put_u32_le(0);
        if let Some(key) = key {
            let aad = encode_associated_data(codec | ENCRYPTED_FLAG, index);
            self.bytes.put_u8(codec | ENCRYPTED_FLAG);
            key.append_payload(
                derive_nonce(self.object, offset, index),
                &aad,
                payload,
                &mut self.bytes,
            );
        } else {
            self.bytes.put_u8(codec);
            self.bytes.put_slice(payload);
        }
        let (checksum, content) = self.bytes[offset as usize..].split_at_mut(CHECKSUM_LENGTH);
        let value = crc_fast::crc32_iscsi(content) ^ hash_identity(self.object, offset, index);
        checksum.copy_from_slice(&value.to_le_bytes());
        self.get_location_from(offset)
    }

    /// Appends a block of another object without recompressing it.
    pub fn copy_block(&mut self, index: BlockIndex, block: VerifiedBlock<'_>) -> Location {
        let offset = self.get_length();
        self.bytes.put_u32_le(block.content_checksum ^ hash_identity(self.object, offset, index));
        self.bytes.put_slice(block.content);
        self.get_location_from(offset)
    }

    /// Appends bytes that carry their own checksum.
    pub fn append_bytes(&mut self, bytes: &[u8]) -> Location {
        let offset = self.get_length();
        self.bytes.put_slice(bytes);
        self.get_location_from(offset)
    }

    /// Returns the object's bytes with little spare capacity, since caches account for their length.
    pub fn finish(self) -> Bytes {
        // Shrinking in place would not do: allocators keep a block that stays half full.
        let has_spare_capacity = self.bytes.capacity() - self.bytes.len() > self.bytes.len() / 8;
        if has_spare_capacity { Bytes::copy_from_slice(&self.bytes) } else { self.bytes.into() }
    }

    fn get_location_from(&self, offset: u32) -> Location {
        Location { object: self.object, offset, length: self.get_length() - offset }
    }
}

/// It omits the location and the volume, which a copy or a fork changes.
fn encode_associated_data(codec: u8, index: BlockIndex) -> [u8; 9] {
    let mut aad = [codec; 9];
    aad[1..].copy_from_slice(&index.0.to_le_bytes());
    aad
}

/// Depends on the block's first location, so equal blocks get different ciphertexts.
fn derive_nonce(object: ObjectId, offset: u32, index: BlockIndex) -> [u8; 12] {
    let identity = encode_identity(object, offset, index);
    let hash = crc_fast::checksum(crc_fast::CrcAlgorithm::Crc64Nvme, identity.as_flattened());
    let mut nonce = [0; 12];
    nonce[..8].copy_from_slice(&hash.to_le_bytes());
    nonce[8..].copy_from_slice(&offset.to_le_bytes());
    nonce
}

/// Returns the CRC32C of six little-endian 64-bit words that identify stored bytes.
pub fn hash_identity(object: ObjectId, offset: u32, index: BlockIndex) -> u32 {
    crc_fast::crc32_iscsi(encode_identity(object, offset, index).as_flattened())
}

fn encode_identity(object: ObjectId, offset: u32, index: BlockIndex) -> [[u8; 8]; 6] {
    let words = match object {
        ObjectId::Segment(id) => {
            [0, id.volume.0, id.position.epoch.0, id.position.sequence, offset.into(), index.0]
        }
        ObjectId::LogEntry { log, number } => [1, log.0, 0, number.0, offset.into(), index.0],
    };
    words.map(u64::to_le_bytes)
}
