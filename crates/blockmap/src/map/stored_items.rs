//! Reads of blocks and pages in their stored form.

use snapdisk_format::block::VerifiedBlock;
use snapdisk_format::page::{MapPage, Page, TablePage};
use snapdisk_format::root::RootPage;
use snapdisk_records::ObjectError;

use super::{ItemKind, MapItem};
use crate::object_cache::ObjectCache;

/// Fills `output` with the verified stored bytes of `items`, concatenated. They are not cached.
pub async fn read_stored_items(
    object_cache: &ObjectCache,
    items: &[MapItem],
    output: &mut [u8],
) -> Result<(), ObjectError> {
    let locations = Vec::from_iter(items.iter().map(|item| item.location));
    let ends = Vec::from_iter(locations.iter().scan(0, |end, location| {
        *end += location.length as usize;
        Some(*end)
    }));
    let verify = |index: usize, bytes: &[u8]| {
        let MapItem { kind, location } = items[index];
        match kind {
            ItemKind::Block(block) => VerifiedBlock::verify(bytes, block, location).map(drop),
            ItemKind::MapPage { .. } => MapPage::decode(bytes, location).map(drop),
            ItemKind::TablePage => TablePage::decode(bytes, location).map(drop),
            ItemKind::RootPage => RootPage::decode(bytes, location).map(drop),
        }?;
        let start = ends[index] - location.length as usize;
        output[start..][..bytes.len()].copy_from_slice(bytes);
        Ok(())
    };
    object_cache.disable_cache_fill().read_verified(locations.into_iter(), verify).await
}
