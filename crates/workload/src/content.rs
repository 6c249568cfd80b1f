//! Self-describing data: every byte is a function of its write's tag and its offset.
//!
//! Each aligned 512-byte sector begins with the tag and its own offset, so a sector that is stale,
//! misplaced or damaged can be told apart without any record of the writes.

mod file_corpus;

use std::fmt;

use serde::{Deserialize, Serialize};

use crate::BLOCK_BYTES;

const SECTOR_BYTES: usize = 512;
const WORD_BYTES: usize = 8;

type Sector = [u8; SECTOR_BYTES];

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Pattern {
    /// The second half of each sector repeats one word.
    HalfCompressible,
    Incompressible,
    /// Each block has many short repetitions, so it compresses as slowly as real files.
    FileLike,
}

/// The data of one write, at whichever offsets it covers.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Content {
    pub tag: u64,
    pub pattern: Pattern,
}

impl Content {
    pub fn generate(self, offset: u64, length: usize) -> Vec<u8> {
        let mut output = Vec::with_capacity(length);
        while output.len() < length {
            let (sector, start) = self.generate_sector(offset + output.len() as u64);
            output
                .extend_from_slice(&sector[start..SECTOR_BYTES.min(start + length - output.len())]);
        }
        output
    }

    pub fn matches(self, mut offset: u64, mut data: &[u8]) -> bool {
        while !data.is_empty() {
            let (sector, start) = self.generate_sector(offset);
            let (head, tail) = data.split_at(data.len().min(SECTOR_BYTES - start));
            if !sector[start..].starts_with(head) {
                return false;
            }
            offset += head.len() as u64;
            data = tail;
        }
        true
    }

    /// Returns the sector that contains `offset`, and the index of `offset` in it.
    fn generate_sector(self, offset: u64) -> (Sector, usize) {
        let start = offset as usize % SECTOR_BYTES;
        let sector_offset = offset - start as u64;
        let seed = mix(mix(self.tag) ^ sector_offset);
        let mut sector = [0; SECTOR_BYTES];
        match self.pattern {
            Pattern::HalfCompressible => fill_sector(&mut sector, seed, SECTOR_BYTES / 2),
            Pattern::Incompressible => fill_sector(&mut sector, seed, SECTOR_BYTES),
            Pattern::FileLike => {
                let block_seed = mix(mix(self.tag) ^ (sector_offset / BLOCK_BYTES));
                let block = file_corpus::select_bytes(block_seed, BLOCK_BYTES as usize);
                let start = (sector_offset % BLOCK_BYTES) as usize;
                sector.copy_from_slice(&block[start..][..SECTOR_BYTES]);
            }
        }
        let (words, _) = sector.as_chunks_mut::<WORD_BYTES>();
        // Three Feistel rounds make the header incompressible and keep it decodable.
        let middle = sector_offset ^ mix(self.tag);
        let first = self.tag ^ mix(middle);
        words[0] = first.to_le_bytes();
        words[1] = (middle ^ mix(first)).to_le_bytes();
        (sector, start)
    }

    /// Returns the content and the offset of an intact generated sector.
    fn decode(sector: &Sector) -> Option<(Self, u64)> {
        let (words, _) = sector.as_chunks::<WORD_BYTES>();
        let first = u64::from_le_bytes(words[0]);
        let middle = u64::from_le_bytes(words[1]) ^ mix(first);
        let tag = first ^ mix(middle);
        let offset = middle ^ mix(tag);
        [Pattern::HalfCompressible, Pattern::Incompressible, Pattern::FileLike]
            .map(|pattern| Self { tag, pattern })
            .into_iter()
            .find(|content| content.generate_sector(offset) == (*sector, 0))
            .map(|content| (content, offset))
    }
}

/// Writes `random_bytes` of random words, and then repeats one word.
fn fill_sector(sector: &mut Sector, seed: u64, random_bytes: usize) {
    let (words, _) = sector.as_chunks_mut::<WORD_BYTES>();
    let (random_words, repeated_words) = words.split_at_mut(random_bytes / WORD_BYTES);
    for (index, word) in random_words.iter_mut().enumerate() {
        *word = mix(seed.wrapping_add(index as u64)).to_le_bytes();
    }
    repeated_words.fill(seed.to_le_bytes());
}

pub(crate) fn is_zero(data: &[u8]) -> bool {
    // Without an early exit, the loop is vectorized.
    data.iter().fold(0, |union, byte| union | byte) == 0
}

/// Reports whether `data` is whole sectors that one write, with any tag, generated for `offset`.
pub(crate) fn is_generated(offset: u64, data: &[u8]) -> bool {
    let decoded = data.first_chunk().and_then(Content::decode);
    decoded.is_some_and(|(content, _)| content.matches(offset, data))
}

/// Says what the first sector of `data` holds.
pub(crate) fn describe_data(data: &[u8]) -> String {
    match data.first_chunk().and_then(Content::decode) {
        Some((content, offset)) => {
            format!("data whose first sector is from write {:#x}, offset {offset}", content.tag)
        }
        None if is_zero(data) => "zeros".to_owned(),
        None => format!("bytes starting with {:02x?}", &data[..data.len().min(16)]),
    }
}

/// Displays data as the offsets at which its origin changes, to the nearest sector.
pub(crate) struct Summary<'a> {
    pub offset: u64,
    pub data: &'a [u8],
}

impl fmt::Display for Summary<'_> {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{} bytes at {}:", self.data.len(), self.offset)?;
        let first_offset = self.offset.next_multiple_of(SECTOR_BYTES as u64);
        let aligned = self.data.get((first_offset - self.offset) as usize..).unwrap_or_default();
        let mut previous_origin = None;
        for (offset, sector) in (first_offset..).step_by(SECTOR_BYTES).zip(aligned.as_chunks().0) {
            let origin = match is_zero(sector) {
                true => Err("zeros"),
                false => Content::decode(sector).map(|(content, _)| content.tag).ok_or("mixed"),
            };
            match origin {
                _ if previous_origin.replace(origin) == Some(origin) => {}
                Ok(tag) => write!(formatter, " {offset}={tag:#x}")?,
                Err(name) => write!(formatter, " {offset}={name}")?,
            }
        }
        Ok(())
    }
}

/// The SplitMix64 output function, a bijection.
pub(crate) fn mix(value: u64) -> u64 {
    let value = value.wrapping_add(0x9e37_79b9_7f4a_7c15);
    let value = (value ^ (value >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    let value = (value ^ (value >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
    value ^ (value >> 31)
}

#[cfg(test)]
mod tests {
    use super::*;

    const CONTENT: Content = Content { tag: 7, pattern: Pattern::HalfCompressible };

    #[test]
    fn unaligned_range_is_a_slice_of_the_aligned_range() {
        let aligned = CONTENT.generate(4096, 2048);
        assert_eq!(CONTENT.generate(4096 + 509, 1000), aligned[509..1509]);
        assert!(CONTENT.matches(4096 + 509, &aligned[509..1509]));
    }

    #[test]
    fn any_flipped_byte_or_wrong_offset_is_detected() {
        for content in [CONTENT, Content { pattern: Pattern::FileLike, ..CONTENT }] {
            let data = content.generate(8192, 1024);
            assert!(is_generated(8192, &data));
            assert!(!is_generated(4096, &data));
            assert!(!Content { tag: 8, ..content }.matches(8192 + 100, &data[100..200]));
            for index in 0..data.len() {
                let mut damaged = data.clone();
                damaged[index] ^= 1;
                assert!(!content.matches(8192, &damaged) && !is_generated(8192, &damaged));
            }
        }
    }

    #[test]
    fn patterns_compress_as_named() {
        let get_compressed_length = |pattern| {
            lz4_flex::block::compress(&Content { tag: 7, pattern }.generate(0, 4096)).len()
        };
        assert!((2048..2400).contains(&get_compressed_length(Pattern::HalfCompressible)));
        assert!(get_compressed_length(Pattern::Incompressible) >= 4096);
        assert!((2000..2600).contains(&get_compressed_length(Pattern::FileLike)));
    }
}
