//! A stored block, as raw bytes and behind a valid checksum.
#![no_main]

use snapdisk_format::block::{VerifiedBlock, hash_identity};
use snapdisk_format::{BLOCK_SIZE, BlockIndex};
use snapdisk_fuzz::{OBJECT, get_location};

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    let _ = VerifiedBlock::verify(input, BlockIndex(0), get_location(input));
    let checksum = crc_fast::crc32_iscsi(input) ^ hash_identity(OBJECT, 0, BlockIndex(0));
    let stored = [&checksum.to_le_bytes(), input].concat();
    let Ok(block) = VerifiedBlock::verify(&stored, BlockIndex(0), get_location(&stored)) else {
        return assert!(input.is_empty());
    };
    // The output must not depend on what its buffer held, which could be another volume's data.
    let [first, second] = [0, u8::MAX].map(|byte| {
        let mut output = [byte; BLOCK_SIZE];
        block.decompress_into(&mut output).map(|()| output)
    });
    assert!(first == second);
});
