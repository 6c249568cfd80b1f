//! The metadata of a log entry and a spill, as raw bytes and behind a valid checksum.
#![no_main]

use snapdisk_format::DecodeError;
use snapdisk_format::envelope::{Record, encode_frame};
use snapdisk_format::log::{EntryMetadata, Spill};

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    let _ = EntryMetadata::decode_suffix("", input);
    if let Ok(spill) = Spill::decode("", &encode_frame(Spill::MAGIC, "", input)) {
        for layout in &spill.layouts {
            assert!(layout.iterate_blocks().is_sorted_by(|left, right| left.0 < right.0));
        }
    }
    let mut suffix = encode_frame(*b"SDLE", "", input);
    suffix.extend((suffix.len() as u32).to_le_bytes());
    match EntryMetadata::decode_suffix("", &suffix) {
        Ok(metadata) => {
            let indexed_batches = metadata.index.iter().flat_map(|(_, batches)| batches);
            for batch in metadata.batches.iter().chain(indexed_batches) {
                assert!(batch.layout.iterate_blocks().is_sorted_by(|left, right| left.0 < right.0));
            }
        }
        Err(error) => assert!(matches!(error, DecodeError::Malformed(_))),
    }
});
