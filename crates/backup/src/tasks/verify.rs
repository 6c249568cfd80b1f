//! Reads every block and page of one volume from its packs, and verifies their checksums.

use std::collections::BTreeSet;

use futures::{StreamExt, TryStreamExt, stream};
use serde::{Deserialize, Serialize};
use snapdisk_api::ApiError;
use snapdisk_blockmap::map::{MapItem, read_stored_items};
use snapdisk_blockmap::object_cache::ObjectCache;
use snapdisk_format::manifest::Manifest;
use snapdisk_format::root::Root;
use snapdisk_records::ObjectError;

use super::Worker;
use super::copy::find_fork_source;
use crate::format::{Pack, RecordId, VolumeRecord};
use crate::map_window::{WindowReader, list_distinct_roots, split_batches, sum_lengths};
use crate::packs::{PackReader, PackSet, ReadOrder, list_referenced_segments};

const MAX_CONCURRENT_BATCHES: usize = 16;

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct VerifyTask {
    pub record: RecordId,
    /// The record of the volume's parent, if that has passed its verification.
    pub parent: Option<RecordId>,
}

impl Worker {
    /// Reads a record that an index references.
    pub(super) async fn read_complete_record(
        &self,
        id: RecordId,
    ) -> Result<(Manifest, Vec<Pack>), ObjectError> {
        let key = id.get_key();
        let VolumeRecord { manifest, packs, .. } = self.location.read_object(&key).await?;
        Ok((manifest.ok_or(ObjectError::Missing { key })?, packs))
    }
}

impl VerifyTask {
    /// Returns the verified bytes.
    pub(super) async fn execute(self, worker: &Worker) -> Result<u64, ApiError> {
        let context = &worker.context;
        let (manifest, mut packs) = worker.read_complete_record(self.record).await?;
        let _permit = context.admit_volume(&manifest).await;
        let mut previous = Root::default();
        if let Some((root, parent_packs)) = self.find_shared_root(worker, &manifest, &packs).await?
        {
            previous = root;
            packs.extend(parent_packs);
        }
        let (object_cache, mut verified_bytes) = (create_view(worker, &packs), 0);
        for root in list_distinct_roots(&manifest) {
            let mut reader = WindowReader::new(context, &object_cache, [&previous, &root]);
            while let Some(window) = reader.read_window().await? {
                let items = window.into_added_items();
                verified_bytes += sum_lengths(&items);
                stream::iter(split_batches(items, context.config.pack_bytes))
                    .map(|items| {
                        let batch = verify_batch(worker.clone(), object_cache.clone(), items);
                        context.runtime.spawn_background(batch)
                    })
                    .buffer_unordered(MAX_CONCURRENT_BATCHES)
                    .try_collect::<()>()
                    .await?;
            }
            previous = root;
        }
        Ok(verified_bytes)
    }

    /// Returns the root that the fork was created from, and its parent's packs, if the fork reads
    /// every block that it inherits from packs that the parent's verification has covered.
    async fn find_shared_root(
        &self,
        worker: &Worker,
        manifest: &Manifest,
        packs: &[Pack],
    ) -> Result<Option<(Root, Vec<Pack>)>, ObjectError> {
        let Some(parent) = self.parent else { return Ok(None) };
        let parent: VolumeRecord = worker.location.read_object(&parent.get_key()).await?;
        let Some(source) = find_fork_source(&parent, manifest) else { return Ok(None) };
        let (object_cache, roots) = (create_view(worker, packs), list_distinct_roots(manifest));
        let parent_cache = create_view(worker, &parent.packs);
        let source_segments =
            list_referenced_segments(&parent_cache, std::slice::from_ref(&source.root)).await?;
        let mut segments = list_referenced_segments(&object_cache, &roots).await?;
        segments.retain(|segment| source_segments.contains(segment));
        let select_packs = |packs: &[Pack]| {
            BTreeSet::from_iter(packs.iter().copied().filter(|it| it.may_contain_any(&segments)))
        };
        let has_same_packs = select_packs(packs) == select_packs(&parent.packs);
        Ok(has_same_packs.then(|| (source.root.clone(), parent.packs.clone())))
    }
}

fn create_view(worker: &Worker, packs: &[Pack]) -> ObjectCache {
    let packs = PackSet::new(&worker.location.store, packs.iter().copied());
    PackReader::create_view(&worker.context.object_cache, &packs, ReadOrder::PacksOnly)
}

async fn verify_batch(
    worker: Worker,
    object_cache: ObjectCache,
    items: Vec<MapItem>,
) -> Result<(), ObjectError> {
    let length = sum_lengths(&items);
    worker.context.pace_transfer(length).await;
    let _permit = worker.context.transfer_budget.reserve(length as u32).await;
    read_stored_items(&object_cache, &items, &mut vec![0; length as usize]).await
}
