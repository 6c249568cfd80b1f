//! The collection of many deleted volumes at once, if they have had neither snapshots nor forks.
//!
//! Each costs one GET and one LIST, and all share two DELETE requests on each shard.

use std::collections::BTreeSet;
use std::time::Duration;

use futures::{StreamExt, stream};
use snapdisk_format::VolumeId;
use snapdisk_format::catalog::IndexEntry;
use snapdisk_format::keys::get_manifest_key;
use snapdisk_format::manifest::{Manifest, VolumeState};
use snapdisk_records::read_unverified_record;

use crate::Maintainer;
use crate::inventory::Inventory;

const MAX_CONCURRENT_VOLUMES: usize = 64;
const REQUESTS_PER_VOLUME: u64 = 2;
/// A failed shard must not delay the volumes of the others for longer.
const STEP_TIMEOUT: Duration = Duration::from_secs(3);

#[derive(Default)]
pub struct TombstoneCollection {
    /// The volumes that need [`Maintainer::collect_volume`], which also reports their errors.
    pub remaining_entries: Vec<IndexEntry>,
    pub collected_count: usize,
    pub unpinned_parents: BTreeSet<VolumeId>,
}

impl Maintainer {
    pub async fn collect_tombstones(&self, entries: Vec<IndexEntry>) -> TombstoneCollection {
        self.request_limiter.acquire_tokens(REQUESTS_PER_VOLUME * entries.len() as u64).await;
        let inspect = |entry: IndexEntry| async move {
            let garbage =
                self.runtime.timeout(STEP_TIMEOUT, self.list_tombstone_garbage(entry.volume));
            (garbage.await.ok().flatten(), entry)
        };
        let results: Vec<_> = stream::iter(entries)
            .map(inspect)
            .buffer_unordered(MAX_CONCURRENT_VOLUMES)
            .collect()
            .await;
        let mut collection = TombstoneCollection::default();
        let (mut tombstones, mut entries, mut garbage_keys) = (Vec::new(), Vec::new(), Vec::new());
        for (garbage, entry) in results {
            let Some((manifest, keys)) = garbage else {
                collection.remaining_entries.push(entry);
                continue;
            };
            tombstones.push(manifest);
            entries.push(entry);
            garbage_keys.extend(keys);
        }
        let delete = async {
            self.store.delete(&garbage_keys).await?;
            // Last, so that an interrupted collection is found again.
            self.store.delete(&Vec::from_iter(entries.iter().map(IndexEntry::get_key))).await
        };
        if !matches!(self.runtime.timeout(STEP_TIMEOUT, delete).await, Ok(Ok(()))) {
            collection.remaining_entries.extend(entries);
            return collection;
        }
        for manifest in &tombstones {
            self.runtime.mark_coverage("gc_tombstone_collected_in_batch");
            collection.unpinned_parents.extend(manifest.get_origin_pin().map(|pin| pin.parent));
        }
        TombstoneCollection { collected_count: tombstones.len(), ..collection }
    }

    /// Returns the tombstone of `id` and all keys that it has left, except its index entry.
    /// Returns `None` after an error, and for a volume that needs a full collection.
    async fn list_tombstone_garbage(&self, id: VolumeId) -> Option<(Manifest, Vec<String>)> {
        // A tombstone is final, so no version record supersedes it.
        let manifest = read_unverified_record::<Manifest>(&self.store, &get_manifest_key(id)).await;
        let manifest = manifest.ok()??.value;
        if manifest.state != VolumeState::Tombstone
            || manifest.last_snapshot_id != Default::default()
        {
            return None;
        }
        let mut inventory = Inventory::list(&self.store, id).await.ok()?;
        let garbage = inventory.remove_garbage(&manifest, |_| false);
        let pin_keys =
            manifest.get_origin_pin().into_iter().flat_map(|pin| pin.get_keys_with_child_entry());
        let keys = garbage.into_iter().map(|object| object.key).chain(inventory.redundant_keys);
        let keys = keys.chain(pin_keys).chain(manifest.list_filter_index_keys()).collect();
        // The marker of a label must outlast its index entry, which needs a further request.
        (inventory.pins.is_empty() && inventory.label_entries.is_empty())
            .then_some((manifest, keys))
    }
}
