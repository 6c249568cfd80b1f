//! Chooses the identifier of a new volume, which selects the shard of its manifest and its segments.

use snapdisk_format::VolumeId;
use snapdisk_format::catalog::{SHARD_COUNT, get_name_group, get_name_group_prefix};
use snapdisk_format::keys::get_manifest_key;
use snapdisk_runtime::Runtime;
use snapdisk_store::Store;

/// Returns a random identifier on the shard of the record of `name`, so that the volume does not depend on
/// a second shard. The name groups that a shard has beyond the fewest of any shard get any identifier, so
/// each shard still receives an equal share of the volumes.
pub(crate) fn draw_volume_id(runtime: &Runtime, store: &Store, name: &str) -> VolumeId {
    let get_shard_index = |group| store.get_shard_index(&get_name_group_prefix(group));
    let count_groups =
        |end, index| (0..end).filter(|&group| get_shard_index(group) == index).count();
    let min_group_count =
        (0..store.get_shard_count()).map(|it| count_groups(SHARD_COUNT, it)).min();
    let group = get_name_group(name);
    let shard_index = get_shard_index(group);
    let is_colocated = Some(count_groups(group, shard_index)) < min_group_count;
    loop {
        let id = VolumeId(runtime.random_u64());
        if !is_colocated || store.get_shard_index(&get_manifest_key(id)) == shard_index {
            return id;
        }
    }
}
