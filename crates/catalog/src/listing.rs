//! Paged listing of volumes, by a merge of the index's shards.

use futures::future::try_join_all;
use snapdisk_format::catalog::{IndexEntry, SHARD_COUNT, get_index_prefix};
use snapdisk_format::manifest::{Manifest, VolumeState};
use snapdisk_model::{CatalogError, Page, PageRequest, VolumeFilter, validate_name};
use snapdisk_records::ObjectError;
use snapdisk_store::Store;

use crate::errors::convert_store_error;
use crate::filter_index::{list_index_prefixes, list_intersection};
use crate::{is_name_reused, read_indexed_manifest};

/// Returns the manifest of `entry` if the volume is ready, and an error if it may be.
pub async fn read_listed_manifest(
    store: &Store,
    entry: &IndexEntry,
) -> Result<Option<Manifest>, ObjectError> {
    match read_indexed_manifest(store, entry).await {
        Ok(manifest) => {
            Ok(manifest.map(|found| found.value).filter(|found| found.state == VolumeState::Ready))
        }
        Err(error @ ObjectError::Store(_)) => Err(error),
        Err(_) if is_name_reused(store, entry).await == Ok(true) => Ok(None),
        Err(error) => Err(error),
    }
}

/// Returns one page of the index, in ascending order of name.
pub async fn list_index_page(
    store: &Store,
    request: &PageRequest,
) -> Result<Page<IndexEntry>, CatalogError> {
    list_filtered_index_page(store, request, &VolumeFilter::default()).await
}

/// The pages contain every volume that `filter` selects, and possibly others with its prefix.
pub async fn list_filtered_index_page(
    store: &Store,
    request: &PageRequest,
    filter: &VolumeFilter,
) -> Result<Page<IndexEntry>, CatalogError> {
    filter.validate_fields()?;
    let limit = request.get_limit()?;
    let store = &store.limit_retries();
    let cursor = &request.cursor.as_deref().map(normalize_cursor).transpose()?;
    let (prefixes, name_prefix) = (list_index_prefixes(filter), &filter.name_prefix);
    if !prefixes.is_empty() {
        return Ok(
            list_intersection(store, &prefixes, name_prefix, cursor.as_deref(), limit).await?
        );
    }
    let shards = (0..SHARD_COUNT).map(|shard| async move {
        let prefix = get_index_prefix(shard);
        let start_after = cursor.as_ref().map(|cursor| format!("{prefix}{cursor}"));
        store.list_page(&(prefix + name_prefix), start_after.as_deref()).await
    });
    let mut entries = Vec::new();
    // The merge is complete only up to the earliest end of a truncated page.
    let mut truncated_ends = Vec::new();
    for page in try_join_all(shards).await.map_err(convert_store_error)? {
        let shard_entries: Vec<_> =
            page.objects.iter().filter_map(|object| IndexEntry::parse_key(&object.key)).collect();
        truncated_ends.extend(shard_entries.last().filter(|_| page.is_truncated).cloned());
        entries.extend(shard_entries);
    }
    let end = truncated_ends.iter().min();
    entries.retain(|entry| end.is_none_or(|end| entry <= end));
    entries.sort_unstable();
    let has_more = end.is_some() || entries.len() > limit;
    entries.truncate(limit);
    let next_cursor = entries.last().filter(|_| has_more).map(IndexEntry::get_cursor);
    Ok(Page { items: entries, next_cursor })
}

fn normalize_cursor(cursor: &str) -> Result<String, CatalogError> {
    IndexEntry::parse_cursor(cursor)
        .filter(|entry| validate_name("volume", &entry.name).is_ok())
        .map(|entry| entry.get_cursor())
        .ok_or_else(|| {
            let message = format!("cursor {cursor:?} is not from a list of volumes");
            CatalogError::InvalidArgument(message)
        })
}
