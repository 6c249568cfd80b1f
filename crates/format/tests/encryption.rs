//! Encrypted blocks and wrapped keys.
#![allow(clippy::unwrap_used)]

use snapdisk_format::block::{MAX_ENCRYPTED_BLOCK_LENGTH, ObjectBuilder, VerifiedBlock};
use snapdisk_format::encryption::{KeyError, KeyName, MasterKeys, TenantKey};
use snapdisk_format::{BLOCK_SIZE, BlockIndex, EntryNumber, KeyId, LogId, ObjectId};

const INDEX: BlockIndex = BlockIndex(5);
const DATA: [u8; BLOCK_SIZE] = [b'x'; BLOCK_SIZE];

fn create_name() -> KeyName {
    KeyName { tenant: "acme".into(), id: KeyId(1) }
}

fn create_key(byte: u8) -> TenantKey {
    let key = TenantKey::new(create_name());
    key.set_value(&[byte; 32]);
    key
}

fn create_builder(number: u64, is_compression_enabled: bool) -> ObjectBuilder {
    let object = ObjectId::LogEntry { log: LogId(1), number: EntryNumber(number) };
    ObjectBuilder::new(object, 0, is_compression_enabled)
}

#[test]
fn copied_block_needs_its_key_and_its_index() {
    for is_compression_enabled in [false, true] {
        let mut builder = create_builder(1, is_compression_enabled);
        let location = builder.encode_block(INDEX, &DATA, Some(&create_key(1)));
        assert_eq!(location.length as usize == MAX_ENCRYPTED_BLOCK_LENGTH, !is_compression_enabled);
        let bytes = builder.finish().slice(location.offset as usize..);
        assert!(!bytes.windows(4).any(|window| window == b"xxxx"));
        let mut builder = create_builder(2, false);
        let location =
            builder.copy_block(INDEX, VerifiedBlock::verify(&bytes, INDEX, location).unwrap());
        let bytes = builder.finish().slice(location.offset as usize..);
        let block = VerifiedBlock::verify(&bytes, INDEX, location).unwrap();
        let mut output = [0; BLOCK_SIZE];
        // A wrong key is no `DecodeError`, which would count as damage.
        let failure = Ok(Err(KeyError::Authentication(create_name())));
        assert_eq!(block.decode_into(INDEX, Some(&create_key(2)), &mut output), failure);
        assert_eq!(block.decode_into(INDEX + 1, Some(&create_key(1)), &mut output), failure);
        assert_eq!(block.decode_into(INDEX, None, &mut output), Ok(Err(KeyError::NoKey)));
        assert_eq!(block.decode_into(INDEX, Some(&create_key(1)), &mut output), Ok(Ok(())));
        assert_eq!(output, DATA);
    }
}

#[test]
fn ciphertext_repeats_only_at_the_same_location() {
    let encode_payload = |number| {
        let mut builder = create_builder(number, false);
        builder.encode_block(INDEX, &DATA, Some(&create_key(1)));
        let bytes = builder.finish();
        bytes.slice(bytes.len() - BLOCK_SIZE..)
    };
    assert_eq!(encode_payload(1), encode_payload(1));
    assert_ne!(encode_payload(1), encode_payload(2));
}

#[test]
fn wrapped_key_needs_one_of_its_master_keys_and_its_name() {
    let mut record =
        MasterKeys::new(&[[1; 32], [2; 32]]).wrap_key(&create_name(), &[9; 32]).unwrap();
    assert_eq!(MasterKeys::new(&[[3; 32], [2; 32]]).unwrap_key(&record), Ok([9; 32]));
    let result = MasterKeys::new(&[[3; 32]]).unwrap_key(&record);
    assert!(matches!(result, Err(KeyError::MissingMasterKey { .. })));
    record.name.tenant = "other".into();
    assert!(MasterKeys::new(&[[1; 32]]).unwrap_key(&record).is_err());
}
