//! Assigns each partition, the first two path components of a key, to one shard. The assignment is part of
//! the stored format.

use snapdisk_format::catalog::{SHARD_COUNT as NAME_GROUP_COUNT, find_name_group};
use snapdisk_format::keys::get_original_key;
use xxhash_rust::xxh3::xxh3_64;

#[derive(Clone, Copy)]
pub(crate) struct ShardMap {
    pub shard_count: usize,
    /// All objects of a volume's name are on one shard. A cluster keeps the value of its creation.
    pub are_names_colocated: bool,
}

/// Returns the text before the second slash, if there is one. A copy has its original's partition.
pub(crate) fn get_partition(key: &str) -> Option<&str> {
    let key = get_original_key(key);
    key.match_indices('/').nth(1).map(|(index, _)| &key[..index])
}

impl ShardMap {
    pub fn get_shard_index(self, key: &str) -> usize {
        let partition = get_partition(key);
        // With more shards than name groups, some shards would have no names.
        let can_colocate = self.are_names_colocated && self.shard_count as u64 <= NAME_GROUP_COUNT;
        let name_group = partition.filter(|_| can_colocate).and_then(find_name_group);
        let hash = name_group.unwrap_or_else(|| xxh3_64(partition.unwrap_or(key).as_bytes()));
        (hash % self.shard_count as u64) as usize
    }
}
