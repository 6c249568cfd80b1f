//! The owner's part of compaction: moving blocks and pages out of chosen segments.

use async_trait::async_trait;
use futures::{StreamExt, TryStreamExt, future, stream};
use snapdisk_blockmap::map::{
    Difference, ItemKind, MapItem, Relocation, diff_window, read_segment_table,
};
use snapdisk_catalog::Router;
use snapdisk_format::keys::get_object_key;
use snapdisk_format::manifest::Manifest;
use snapdisk_format::root::Root;
use snapdisk_format::{BlockIndex, ObjectId, SegmentId, SnapshotId, VolumeId};
use snapdisk_model::CatalogError;
use snapdisk_records::ObjectError;
use snapdisk_volume::volume::{UpdateKind, Volume, VolumeError};
use std::collections::BTreeSet;
use std::convert::Infallible;
use std::time::Duration;

use crate::Maintainer;
use crate::policy::CompactionPlan;
use crate::usage::MAX_CONCURRENT_TABLE_READS;

/// The live bytes of one request to the owner, which bounds its time.
const MAX_PLAN_BYTES: u64 = 256 << 20;
/// Each task walks the whole map, so a plan of more tasks gets larger ones.
const MAX_HEAD_TASK_COUNT: u64 = 16;
/// About the length of a block that repeats one byte.
const MIN_STORED_BLOCK_BYTES: u64 = 32;
const MAX_ATTEMPT_COUNT: u32 = 5;
const BUSY_BUFFER_UTILIZATION: f64 = 0.5;
const BUSY_POLL_INTERVAL: Duration = Duration::from_millis(100);
const MAX_BUSY_DELAY: Duration = Duration::from_secs(1);

/// Segments that one walk of the map empties.
#[derive(Clone, Debug, Default, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub struct CompactionTask {
    pub segments: BTreeSet<SegmentId>,
    /// As of the manifest that the task was planned from.
    pub live_bytes: u64,
    /// Snapshots are rewritten too, not only the head.
    pub is_shared: bool,
}

/// Delivers compaction tasks, as well as edits, to the owner of a volume.
#[async_trait]
pub trait CompactionRouter: Router {
    /// Runs `task` on the owner. An ownerless volume is acquired for it, and then released.
    /// Returns the rewritten bytes.
    async fn compact_volume(
        &self,
        volume: VolumeId,
        task: CompactionTask,
    ) -> Result<u64, CatalogError>;

    /// Reports whether a server that answers has a client of the temporary `snapshot`.
    async fn is_snapshot_open(&self, volume: VolumeId, snapshot: SnapshotId) -> bool;
}

pub(crate) fn create_tasks(plan: &CompactionPlan, max_segment_count: usize) -> Vec<CompactionTask> {
    let mut tasks: Vec<CompactionTask> = Vec::new();
    let max_head_bytes =
        MAX_PLAN_BYTES.max(plan.unshared.values().sum::<u64>() / MAX_HEAD_TASK_COUNT);
    // Each shared task rewrites the pages of all snapshots again, so only its segments are limited.
    let groups = [(&plan.unshared, false, max_head_bytes), (&plan.shared, true, u64::MAX)];
    for (segments, is_shared, max_live_bytes) in groups {
        for (&segment, &live_bytes) in segments {
            let open_task = tasks.last_mut().filter(|task| {
                task.is_shared == is_shared
                    && task.segments.len() < max_segment_count
                    && task.live_bytes + live_bytes <= max_live_bytes
            });
            if let Some(task) = open_task {
                task.segments.insert(segment);
                task.live_bytes += live_bytes;
            } else {
                tasks.push(CompactionTask { segments: [segment].into(), live_bytes, is_shared });
            }
        }
    }
    tasks
}

/// Returns the one of `segments` that `error` reports as missing or corrupt.
fn find_damaged_segment(segments: &BTreeSet<SegmentId>, error: &VolumeError) -> Option<SegmentId> {
    let VolumeError::Object(ObjectError::Missing { key } | ObjectError::Corrupt { key, .. }) =
        error
    else {
        return None;
    };
    segments.iter().copied().find(|&segment| get_object_key(ObjectId::Segment(segment)) == *key)
}

impl Maintainer {
    /// Returns the bytes that were copied out of the task's segments. A damaged segment stays, and
    /// its error is returned once the others have been compacted.
    pub async fn compact_segments(
        &self,
        volume: &Volume,
        task: &CompactionTask,
    ) -> Result<u64, VolumeError> {
        let _guard = volume.begin_compaction();
        let _lock = volume.lock_compaction().await;
        // A rewrite of snapshots also lists the blocks in which they differ.
        let moved_count =
            if task.is_shared { u64::MAX } else { task.live_bytes / MIN_STORED_BLOCK_BYTES };
        let mapped_count =
            volume.get_manifest().iterate_roots().map(|root| root.mapped_block_count).max();
        let block_count = moved_count.min(mapped_count.unwrap_or_default());
        let _permit = self.compaction_budget.reserve_list(block_count).await;
        let (mut task, mut first_damage) = (task.clone(), None);
        loop {
            let error = match self.run_task(volume, &task).await {
                Ok(rewritten_bytes) => return first_damage.map_or(Ok(rewritten_bytes), Err),
                Err(error) => error,
            };
            let Some(segment) = find_damaged_segment(&task.segments, &error) else {
                return Err(error);
            };
            self.runtime.mark_coverage("compaction_skipped_damaged_segment");
            task.segments.remove(&segment);
            first_damage.get_or_insert(error);
        }
    }

    async fn run_task(&self, volume: &Volume, task: &CompactionTask) -> Result<u64, VolumeError> {
        let mut attempt_count = 0;
        loop {
            // Otherwise a rewrite that outlasts the interval between two drops would never end.
            let _hold = (task.is_shared && attempt_count > 0).then(|| volume.hold_snapshots());
            let manifest = volume.get_manifest();
            let result = match task.is_shared {
                true => self.compact_history(volume, &manifest, &task.segments).await,
                false => self.compact_head(volume, &task.segments).await.map(Some),
            };
            if result == Ok(None) && attempt_count == 0 {
                attempt_count += 1;
                continue;
            }
            let result = result.map(Option::unwrap_or_default);
            if !matches!(result, Err(VolumeError::Object(ObjectError::Missing { .. }))) {
                return result;
            }
            // A root may have been replaced and collected. The empty commit waits for one whose
            // result a collector has seen before the volume has.
            let get_version = |manifest: &mut Manifest| Ok::<_, Infallible>(manifest.version);
            let Ok(version) = volume.update_manifest(UpdateKind::Metadata, get_version).await?;
            attempt_count += 1;
            if version == manifest.version || attempt_count == MAX_ATTEMPT_COUNT {
                return result;
            }
        }
    }

    /// Keeps to the copy rate, and gives way while clients' writes are queueing for the store. That
    /// delay is bounded, since a server that stays busy also makes the most garbage.
    pub(crate) async fn throttle_copy(&self, volume: &Volume, batch_bytes: u64) {
        self.copy_limiter.acquire_bytes(batch_bytes).await;
        let deadline = self.runtime.now() + MAX_BUSY_DELAY;
        while volume.get_buffer_utilization() > BUSY_BUFFER_UTILIZATION
            && self.runtime.now() < deadline
        {
            self.runtime.sleep(BUSY_POLL_INTERVAL).await;
        }
    }

    async fn compact_history(
        &self,
        volume: &Volume,
        manifest: &Manifest,
        segments: &BTreeSet<SegmentId>,
    ) -> Result<Option<u64>, VolumeError> {
        let is_affected = |root: Root| async move {
            let table = read_segment_table(&self.object_cache, &root).await?;
            Ok::<_, ObjectError>(table.keys().any(|segment| segments.contains(segment)))
        };
        let live: Vec<_> =
            manifest.snapshots.iter().filter(|snapshot| !snapshot.is_retired).cloned().collect();
        let snapshots: Vec<_> = stream::iter(live)
            .map(|snapshot| async {
                Ok::<_, ObjectError>(is_affected(snapshot.root.clone()).await?.then_some(snapshot))
            })
            .buffered(MAX_CONCURRENT_TABLE_READS)
            .try_filter_map(future::ok)
            .try_collect()
            .await?;
        if snapshots.is_empty() {
            return self.compact_head(volume, segments).await.map(Some);
        }
        let is_head_included = is_affected(manifest.root.clone()).await?;
        self.rewrite_history(volume, segments, &snapshots, is_head_included).await
    }

    async fn compact_head(
        &self,
        volume: &Volume,
        segments: &BTreeSet<SegmentId>,
    ) -> Result<u64, VolumeError> {
        let (mut first_block, mut rewritten_bytes) = (BlockIndex(0), 0);
        while first_block < BlockIndex::MAX {
            let (mut items, mut block_count, mut end_block) = (Vec::new(), 0, BlockIndex::MAX);
            let visit = |(Difference::Added(item) | Difference::Removed(item))| {
                if matches!(item.location.object, ObjectId::Segment(id) if segments.contains(&id)) {
                    items.push(item);
                    if let ItemKind::Block(block) = item.kind {
                        block_count += 1;
                        if block_count >= self.config.max_listed_block_count {
                            end_block = block + 1;
                        }
                    }
                }
                end_block
            };
            let root = volume.get_manifest().root.clone();
            let object_cache = self.limited_cache.enlarge_batches();
            diff_window(&object_cache, &Root::default(), &root, first_block, visit).await?;
            rewritten_bytes += self.relocate_items(volume, items).await?;
            first_block = end_block;
        }
        Ok(rewritten_bytes)
    }

    async fn relocate_items(
        &self,
        volume: &Volume,
        mut items: Vec<MapItem>,
    ) -> Result<u64, VolumeError> {
        // In address order a batch changes few map pages, reads one range of each segment, and
        // writes neighbours together. Pages go last, since the blocks' batches replace most.
        items.sort_unstable_by_key(|item| (!matches!(item.kind, ItemKind::Block(_)), item.kind));
        let mut rewritten_bytes = 0;
        let mut items = items.into_iter().peekable();
        while items.peek().is_some() {
            let mut batch = Vec::new();
            let mut batch_bytes = 0;
            while let Some(item) = items.next_if(|_| batch_bytes < self.config.batch_bytes.max(1)) {
                batch_bytes += u64::from(item.location.length);
                batch.push(item);
            }
            // The checkpoint's GETs cannot wait, since the volume's other checkpoints would too.
            let objects: BTreeSet<_> = batch.iter().map(|item| item.location.object).collect();
            self.request_limiter.acquire_tokens(objects.len() as u64).await;
            self.throttle_copy(volume, batch_bytes).await;
            volume.compact(Relocation { items: batch }).await?;
            self.runtime.record_event(&crate::events::COMPACTION_COMMITTED);
            rewritten_bytes += batch_bytes;
        }
        Ok(rewritten_bytes)
    }
}
