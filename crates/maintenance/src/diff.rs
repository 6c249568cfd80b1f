//! The ranges in which two snapshots may differ, from their maps alone.

use rangemap::RangeSet;
use snapdisk_blockmap::map::{Difference, ItemKind, diff_window};
use snapdisk_blockmap::object_cache::ObjectCache;
use snapdisk_format::BlockIndex;
use snapdisk_format::manifest::Snapshot;
use snapdisk_model::{CatalogError, ChangedRange, Page, PageRequest};

/// Returns one page of the blocks whose locations differ. These include blocks that were rewritten
/// with the same content, by a client or by compaction.
pub async fn list_changed_ranges(
    object_cache: &ObjectCache,
    old: &Snapshot,
    new: &Snapshot,
    request: &PageRequest,
) -> Result<Page<ChangedRange>, CatalogError> {
    let limit = request.get_limit()?;
    let first_block = request.cursor.as_deref().map_or(Ok(BlockIndex(0)), parse_cursor)?;
    // The lowest ranges. Blocks from `end_block` on belong to later pages.
    let mut ranges = RangeSet::new();
    let mut end_block = BlockIndex::MAX;
    diff_window(object_cache, &old.root, &new.root, first_block, |difference| {
        let (Difference::Added(item) | Difference::Removed(item)) = difference;
        if let ItemKind::Block(block) = item.kind
            && (first_block..end_block).contains(&block)
        {
            ranges.insert(block..block + 1);
            if ranges.len() > limit
                && let Some(last) = ranges.last().cloned()
            {
                end_block = last.start;
                ranges.remove(last);
            }
        }
        end_block
    })
    .await?;
    let size_bytes = old.size_bytes.max(new.size_bytes);
    let items = ranges.iter().map(|blocks| {
        let offset = blocks.start.get_offset();
        ChangedRange { offset, length: blocks.end.get_offset().min(size_bytes) - offset }
    });
    let next_cursor = (end_block < BlockIndex::MAX).then(|| end_block.to_string());
    Ok(Page { items: items.collect(), next_cursor })
}

fn parse_cursor(cursor: &str) -> Result<BlockIndex, CatalogError> {
    cursor.parse().map_err(|_| {
        let message = format!("cursor {cursor:?} is not from a snapshot diff");
        CatalogError::InvalidArgument(message)
    })
}
