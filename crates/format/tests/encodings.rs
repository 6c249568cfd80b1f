//! Encodings round-trip, and damaged or misplaced bytes are rejected without a panic.

use proptest::collection::vec;
use proptest::prelude::*;
use snapdisk_format::block::{ObjectBuilder, VerifiedBlock};
use snapdisk_format::envelope::{Record, encode_frame};
use snapdisk_format::log::{
    BatchLayout, BatchRecord, EntryMetadata, SEAL_LENGTH, StoredExtent, encode_seal,
};
use snapdisk_format::manifest::{Manifest, VolumeState};
use snapdisk_format::{
    BLOCK_SIZE, BlockIndex, DecodeError, EntryNumber, Epoch, Location, LogId, ObjectId, SegmentId,
    SegmentPosition, VolumeId, WriteSequence, keys,
};

const ENTRY: ObjectId = ObjectId::LogEntry { log: LogId(7), number: EntryNumber(3) };

fn generate_object() -> impl Strategy<Value = ObjectId> {
    any::<(bool, u64, u64, u64)>().prop_map(|(is_segment, id, epoch, sequence)| {
        let position = SegmentPosition { epoch: Epoch(epoch), sequence };
        if is_segment {
            ObjectId::Segment(SegmentId { volume: VolumeId(id), position })
        } else {
            ObjectId::LogEntry { log: LogId(id), number: EntryNumber(sequence) }
        }
    })
}

/// A random prefix, then a repeated pattern: from incompressible to uniform.
fn generate_block() -> impl Strategy<Value = Vec<u8>> {
    (vec(any::<u8>(), 0..=BLOCK_SIZE), vec(any::<u8>(), 1..20)).prop_map(|(prefix, pattern)| {
        prefix.into_iter().chain(pattern.into_iter().cycle()).take(BLOCK_SIZE).collect()
    })
}

fn get_stored_bytes(object: &[u8], location: Location) -> &[u8] {
    &object[location.offset as usize..][..location.length as usize]
}

fn flip_bit(bytes: &[u8], bit: prop::sample::Index) -> Vec<u8> {
    let mut bytes = bytes.to_vec();
    let bit = bit.index(bytes.len() * 8);
    bytes[bit / 8] ^= 1 << (bit % 8);
    bytes
}

fn create_metadata(extents: Vec<StoredExtent>) -> EntryMetadata {
    let batch = BatchRecord {
        volume: VolumeId(1),
        epoch: Epoch(2),
        previous_sequence: WriteSequence(3),
        last_sequence: WriteSequence(4),
        gateway_position: None,
        layout: BatchLayout {
            object: ENTRY,
            offset: 16,
            zero_ranges: vec![BlockIndex(100)..BlockIndex(200), BlockIndex(300)..BlockIndex(301)],
            extents,
        },
    };
    EntryMetadata {
        stored_end: EntryNumber(2),
        batches: vec![batch.clone()],
        index: vec![(EntryNumber(1), vec![batch])],
        summaries: vec![snapdisk_format::log::EntrySummary {
            number: EntryNumber(1),
            last_sequences: [(VolumeId(1), WriteSequence(3))].into(),
        }],
        acknowledged_end: None,
    }
}

proptest! {
    #[test]
    fn object_key_round_trips(object in generate_object()) {
        prop_assert_eq!(keys::parse_object_key(&keys::get_object_key(object)), Some(object));
    }

    #[test]
    fn copied_block_keeps_its_content(block in generate_block(), index: u64, target in generate_object(), is_compressed: bool) {
        let mut builder = ObjectBuilder::new(ENTRY, 0, is_compressed);
        let location = builder.append_block(BlockIndex(index), &block);
        let source = builder.finish();
        let mut builder = ObjectBuilder::new(target, 0, is_compressed);
        let location = builder.copy_block(BlockIndex(index), VerifiedBlock::verify(get_stored_bytes(&source, location), BlockIndex(index), location)?);
        let mut output = vec![1; BLOCK_SIZE];
        VerifiedBlock::verify(get_stored_bytes(&builder.finish(), location), BlockIndex(index), location)?.decompress_into(&mut output)?;
        prop_assert_eq!(output, block);
    }

    #[test]
    fn damaged_or_misplaced_block_is_rejected(block in generate_block(), index: u64, other in generate_object(), bit: prop::sample::Index) {
        let mut builder = ObjectBuilder::new(ENTRY, 0, true);
        let location = builder.append_block(BlockIndex(index), &block);
        let object = builder.finish();
        let stored = get_stored_bytes(&object, location);
        prop_assert!(VerifiedBlock::verify(&flip_bit(stored, bit), BlockIndex(index), location).is_err());
        prop_assert!(VerifiedBlock::verify(&stored[1..], BlockIndex(index), location).is_err());
        prop_assert!(VerifiedBlock::verify(stored, BlockIndex(index ^ 1), location).is_err());
        for misplaced in [Location { object: other, ..location }, Location { offset: 0, ..location }] {
            prop_assert!(VerifiedBlock::verify(stored, BlockIndex(index), misplaced).is_err());
        }
    }

    #[test]
    fn damaged_or_misplaced_manifest_is_rejected(name: String, size_bytes: u64, position: prop::sample::Index) {
        let manifest = Manifest { size_bytes, ..Manifest::new(VolumeId(1), &name, VolumeState::Ready) };
        let bytes = manifest.encode("key");
        prop_assert_eq!(Manifest::decode("key", &bytes)?, manifest);
        prop_assert_eq!(Manifest::decode("other", &bytes), Err(DecodeError::ChecksumMismatch));
        prop_assert!(Manifest::decode("key", &flip_bit(&bytes, position)).is_err());
        prop_assert!(Manifest::decode("key", &bytes[..position.index(bytes.len())]).is_err());
    }

    #[test]
    fn arbitrary_entry_metadata_with_a_valid_checksum_is_safe_to_use(body in vec(prop_oneof![0..3_u8, any::<u8>()], 0..80)) {
        let mut suffix = encode_frame(*b"SDLE", "key", &body);
        suffix.extend((suffix.len() as u32).to_le_bytes());
        for batch in EntryMetadata::decode_suffix("key", &suffix).unwrap_or_default().batches {
            prop_assert!(batch.layout.iterate_blocks().map(|(index, _)| index).is_sorted());
        }
    }
}

#[test]
fn entry_metadata_is_read_from_any_sufficient_suffix() {
    let key = keys::get_object_key(ENTRY);
    let metadata = create_metadata(vec![StoredExtent {
        first_block: BlockIndex(5),
        block_lengths: vec![10, 0, 4101],
    }]);
    let entry = metadata.finish_entry(ObjectBuilder::new(ENTRY, 0, true));
    assert_eq!(EntryMetadata::decode_suffix(&key, &entry), Ok(metadata.clone()));
    assert_eq!(EntryMetadata::decode_suffix(&key, &entry[16..]), Ok(metadata));
    assert!(matches!(
        EntryMetadata::decode_suffix(&key, &entry[17..]),
        Err(DecodeError::Truncated { .. })
    ));
}

#[test]
fn acknowledged_end_follows_the_other_fields_of_an_entry() {
    for metadata in [create_metadata(Vec::new()), EntryMetadata::default()] {
        let metadata = EntryMetadata { acknowledged_end: Some(EntryNumber(300)), ..metadata };
        let entry = metadata.finish_entry(ObjectBuilder::new(ENTRY, 0, true));
        assert_eq!(
            EntryMetadata::decode_suffix(&keys::get_object_key(ENTRY), &entry),
            Ok(metadata)
        );
    }
}

#[test]
fn only_secondary_keys_are_parsed_as_such() {
    let (log, number) = (LogId(7), EntryNumber(26));
    let [_, key] = keys::get_secondary_keys(&keys::get_secondary_prefix(log, 12), number);
    assert_eq!(key, "copies/logs/0000000000000007-12/entries/000000000000001a-1");
    assert_eq!(keys::parse_secondary_key(&key), Some((log, number)));
    for other_key in
        [key.replace("a-1", "a-2"), keys::get_copy_key(&keys::get_log_entry_key(log, number))]
    {
        assert_eq!(keys::parse_secondary_key(&other_key), None);
    }
}

#[test]
fn overlapping_extents_are_rejected() {
    let extent = StoredExtent { first_block: BlockIndex(5), block_lengths: vec![10, 10] };
    let entry = create_metadata(vec![extent.clone(), extent])
        .finish_entry(ObjectBuilder::new(ENTRY, 0, true));
    assert!(matches!(
        EntryMetadata::decode_suffix(&keys::get_object_key(ENTRY), &entry),
        Err(DecodeError::Malformed(_))
    ));
}

#[test]
fn empty_entry_is_longer_than_a_seal() {
    let entry = EntryMetadata::default().finish_entry(ObjectBuilder::new(ENTRY, 0, true));
    assert_eq!(encode_seal("key").len() as u64, SEAL_LENGTH);
    assert!(entry.len() as u64 > SEAL_LENGTH);
}
