//! The pages of a block map, behind a valid checksum.
#![no_main]

use snapdisk_format::DecodeError;
use snapdisk_format::block::ObjectBuilder;
use snapdisk_format::envelope::encode_frame;
use snapdisk_format::keys::get_object_key;
use snapdisk_format::page::{MapPage, Page, TablePage};
use snapdisk_format::root::RootPage;
use snapdisk_fuzz::{OBJECT, get_location};

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    decode_page::<TablePage>(input);
    if let Some(page) = decode_page::<MapPage>(input) {
        assert!(page.iterate().all(|(slot, location)| page.get_location(slot) == Some(location)));
    }
    if let Some(RootPage { geometry, .. }) = decode_page(input) {
        assert_eq!(geometry.get_capacity(), geometry.get_page_span(geometry.get_top_level()));
    }
});

/// Also checks that a page that decodes survives a round trip.
fn decode_page<T: Page + PartialEq>(body: &[u8]) -> Option<T> {
    let frame = encode_frame(T::MAGIC, &format!("{}@0", get_object_key(OBJECT)), body);
    let result = T::decode(&frame, get_location(&frame));
    assert!(!matches!(result, Err(DecodeError::ChecksumMismatch)));
    let page = result.ok()?;
    let mut builder = ObjectBuilder::new(OBJECT, 0, false);
    let location = page.append_to(&mut builder);
    let copy = T::decode(&builder.finish()[location.offset as usize..], location);
    assert!(copy.as_ref() == Ok(&page));
    Some(page)
}
