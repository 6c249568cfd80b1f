//! The records of a backup location.
#![no_main]

use std::collections::BTreeMap;

use snapdisk_backup::format::{Catalog, Index, PackTable, VolumeRecord, compute_digest};
use snapdisk_fuzz::decode_record;

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    decode_record::<Catalog>(input);
    decode_record::<Index>(input);
    if let Some(record) = decode_record::<VolumeRecord>(input) {
        let _ = record.manifest.as_ref().map(compute_digest);
        record.packs.iter().for_each(|pack| drop(pack.get_table_range()));
    }
    if let Some(table) = decode_record::<PackTable>(input) {
        table.remove_packed_items(&mut BTreeMap::new());
    }
});
