//! Listing of the index of volumes.

use futures::future::try_join_all;
use snapdisk_format::catalog::{IndexEntry, SHARD_COUNT, get_index_prefix};
use snapdisk_store::{CompleteListing, Store};

use crate::error::ObjectError;

/// Returns the index entries of all volumes that are not tombstones, and possibly of others.
pub async fn list_complete_index(store: &Store) -> Result<Vec<IndexEntry>, ObjectError> {
    let shards = (0..SHARD_COUNT)
        .map(|shard| async move { store.list_all(&get_index_prefix(shard), None).await });
    Ok(try_join_all(shards).await?.iter().flat_map(parse_index_entries).collect())
}

pub fn parse_index_entries(listing: &CompleteListing) -> Vec<IndexEntry> {
    listing.iter().filter_map(|object| IndexEntry::parse_key(&object.key)).collect()
}
