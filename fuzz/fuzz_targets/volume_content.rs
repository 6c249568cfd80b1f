//! The partition tables and superblocks from which a volume's sector size is derived.
#![no_main]

use std::convert::Infallible;
use std::future::ready;

use futures::executor::block_on;
use snapdisk_attach::kernel::inspect_content;

const MBR_ENTRIES_OFFSET: usize = 446;

libfuzzer_sys::fuzz_target!(|input: (u64, bool, &[u8])| {
    let (size_bytes, starts_at_mbr_entries, content) = input;
    let read = |offset: u64, length: u32| {
        assert!(offset.checked_add(length.into()).is_some_and(|end| end <= size_bytes));
        let mut bytes = vec![0; if starts_at_mbr_entries { MBR_ENTRIES_OFFSET } else { 0 }];
        bytes.extend(content);
        bytes.resize(length as usize, 0);
        ready(Ok::<_, Infallible>(bytes))
    };
    let Ok(evidence) = block_on(inspect_content(size_bytes, read));
    let _ = evidence.select_initial_size(size_bytes);
});
