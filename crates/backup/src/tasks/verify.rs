//! Reads every block and page of one volume from its packs, and verifies their checksums.

use std::collections::BTreeSet;

use futures::{StreamExt, TryStreamExt, stream};
use serde::{Deserialize, Serialize};
use snapdisk_api::ApiError;
use snapdisk_blockmap::map::{MapItem, read_stored_items};
use snapdisk_blockmap::object_cache::ObjectCache;
use snapdisk_format::manifest::Manifest;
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
    /// An earlier record of the volume. The objects that both share need no verification.
    #[serde(default)]
    pub base: Option<RecordId>,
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
        let others = Vec::from_iter([self.base, self.parent].into_iter().flatten());
        match self.verify_record(worker, &others).await {
            // The damage may be in an object that only another record needs.
            Err(error) if error.is_damage() && !others.is_empty() => {
                Ok(self.verify_record(worker, &[]).await?)
            }
            result => Ok(result?),
        }
    }

    /// Skips what the record shares with the first of `others` that shares a root with it.
    async fn verify_record(
        &self,
        worker: &Worker,
        others: &[RecordId],
    ) -> Result<u64, ObjectError> {
        let context = &worker.context;
        let (manifest, mut packs) = worker.read_complete_record(self.record).await?;
        let _permit = context.admit_volume(&manifest).await;
        let mut shared = VolumeRecord::default();
        for &other in others {
            if shared.roots.is_empty() {
                shared = find_shared_roots(worker, other, &manifest, &packs).await?;
            }
        }
        packs.extend(shared.packs);
        let mut previous = shared.roots.last().cloned().unwrap_or_default();
        let shared_pages = BTreeSet::from_iter(shared.roots.iter().map(|root| root.page));
        let mut roots = list_distinct_roots(&manifest);
        roots.retain(|root| !shared_pages.contains(&root.page));
        let (object_cache, mut verified_bytes) = (create_view(worker, &packs), 0);
        for root in roots {
            let max_count = context.config.max_listed_block_count;
            let mut reader = WindowReader::new(&object_cache, [&previous, &root], max_count);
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
}

/// Returns the packs of record `other`, which is of the same volume or of its parent, and those of its
/// roots that `manifest` builds on. Returns none if `packs` serve a shared block from another pack.
async fn find_shared_roots(
    worker: &Worker,
    other: RecordId,
    manifest: &Manifest,
    packs: &[Pack],
) -> Result<VolumeRecord, ObjectError> {
    let mut record: VolumeRecord = worker.location.read_object(&other.get_key()).await?;
    if other.get_volume() != manifest.id {
        record.roots =
            Vec::from_iter(find_fork_source(&record, manifest).map(|it| it.root.clone()));
    }
    if record.roots.is_empty() {
        return Ok(VolumeRecord::default());
    }
    let (object_cache, roots) = (create_view(worker, packs), list_distinct_roots(manifest));
    let other_cache = create_view(worker, &record.packs);
    let other_segments = list_referenced_segments(&other_cache, &record.roots).await?;
    let mut segments = list_referenced_segments(&object_cache, &roots).await?;
    segments.retain(|segment| other_segments.contains(segment));
    let select_packs = |packs: &[Pack]| {
        BTreeSet::from_iter(packs.iter().copied().filter(|it| it.may_contain_any(&segments)))
    };
    let has_same_packs = !segments.is_empty() && select_packs(packs) == select_packs(&record.packs);
    Ok(if has_same_packs { record } else { VolumeRecord::default() })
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
