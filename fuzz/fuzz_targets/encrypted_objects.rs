//! Key records, and encrypted blocks behind a valid checksum.
#![no_main]

use snapdisk_format::block::{VerifiedBlock, hash_identity};
use snapdisk_format::encryption::{KEY_LENGTH, KeyName, KeyRecord, MasterKeys, TenantKey};
use snapdisk_format::{BLOCK_SIZE, BlockIndex, KeyId};
use snapdisk_fuzz::{OBJECT, decode_record, get_location};

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    let _ = str::from_utf8(input).map(KeyName::parse_object_key);
    if let Some(mut record) = decode_record::<KeyRecord>(input) {
        let master_keys = MasterKeys::new(&[[1; KEY_LENGTH]]);
        let fingerprint = master_keys.list_fingerprints()[0];
        record.wrapped_keys.iter_mut().for_each(|wrapped| wrapped.master_key = fingerprint);
        assert!(master_keys.unwrap_key(&record).is_err(), "an arbitrary payload is authentic");
    }
    let checksum = crc_fast::crc32_iscsi(input) ^ hash_identity(OBJECT, 0, BlockIndex(0));
    let stored = [&checksum.to_le_bytes(), input].concat();
    if let Ok(block) = VerifiedBlock::verify(&stored, BlockIndex(0), get_location(&stored))
        && block.is_encrypted()
    {
        let key = TenantKey::new(KeyName { tenant: "tenant".to_owned(), id: KeyId(1) });
        key.set_value(&[2; KEY_LENGTH]);
        let result = block.decode_into(BlockIndex(0), Some(&key), &mut [0; BLOCK_SIZE]);
        assert!(result != Ok(Ok(())), "an arbitrary block is authentic");
    }
});
