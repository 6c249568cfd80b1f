//! Listing of the index of volumes.

use bytes::Bytes;
use futures::future::try_join_all;
use snapdisk_format::catalog::{IndexEntry, SHARD_COUNT, get_index_end_key, get_index_prefix};
use snapdisk_store::{ListedObject, Store};

use crate::error::ObjectError;

/// Returns the index entries of all volumes that are not tombstones, and possibly of others.
pub async fn list_index(store: &Store) -> Result<Vec<IndexEntry>, ObjectError> {
    let shards = (0..SHARD_COUNT)
        .map(|shard| async move { store.list_all(&get_index_prefix(shard), None).await });
    Ok(parse_entries(&try_join_all(shards).await?))
}

/// Like [`list_index`], for a caller that deletes what no listed volume needs. A shard of the index
/// can be empty, so this creates the key that its listing must contain.
pub async fn list_complete_index(store: &Store) -> Result<Vec<IndexEntry>, ObjectError> {
    let shards = (0..SHARD_COUNT).map(|shard| async move {
        let end_key = get_index_end_key(shard);
        store.create_immutable(&end_key, Bytes::new()).await?;
        store.list_with_known_key(&get_index_prefix(shard), &end_key).await
    });
    Ok(parse_entries(&try_join_all(shards).await?))
}

fn parse_entries(shards: &[Vec<ListedObject>]) -> Vec<IndexEntry> {
    shards.iter().flatten().filter_map(|object| IndexEntry::parse_key(&object.key)).collect()
}
