//! Brings the pages above the leaves into the caches, ahead of the checkpoints that rewrite them.

use snapdisk_format::Location;
use snapdisk_format::page::MapPage;
use snapdisk_format::root::{Root, RootPage};
use snapdisk_records::ObjectError;

use super::PAGE_BATCH_COUNT;
use super::diff::list_table_pages;
use crate::object_cache::{ObjectCache, PrefetchKind};

/// The parents of the leaves of 2 TiB. A larger level is left to be read on demand.
const MAX_LEVEL_PAGE_COUNT: usize = 8192;

/// Fetches the interior pages and the segment table, about 0.5% of a full map. A checkpoint then
/// waits for one round trip of reads, that of its leaves, whatever the size of the map.
pub async fn prefetch_upper_pages(
    object_cache: &ObjectCache,
    root: &Root,
) -> Result<(), ObjectError> {
    let Some(location) = root.page else { return Ok(()) };
    let root_page = object_cache.load_page::<RootPage>(location).await?;
    let table_pages: Vec<_> =
        list_table_pages(Some(&root_page)).into_iter().take(MAX_LEVEL_PAGE_COUNT).collect();
    let prefetch_table = object_cache.prefetch_locations(&table_pages, PrefetchKind::WorkingSet);
    futures::join!(prefetch_interior_pages(object_cache, &root_page), prefetch_table).0
}

async fn prefetch_interior_pages(
    object_cache: &ObjectCache,
    root_page: &RootPage,
) -> Result<(), ObjectError> {
    let list_children =
        |page: &MapPage| page.iterate().map(|(_, child)| child).collect::<Vec<Location>>();
    let mut locations = list_children(&root_page.top_page);
    for level in (1..root_page.geometry.get_top_level()).rev() {
        if level == 1 && locations.len() <= MAX_LEVEL_PAGE_COUNT {
            object_cache.prefetch_locations(&locations, PrefetchKind::WorkingSet).await;
        } else if locations.len() <= PAGE_BATCH_COUNT {
            let pages = object_cache.load_pages::<MapPage>(&locations).await?;
            locations = pages.iter().flat_map(|page| list_children(page)).collect();
        } else {
            break;
        }
    }
    Ok(())
}
