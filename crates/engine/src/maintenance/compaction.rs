//! The owner's part of compaction: moving the head's blocks and pages out of chosen segments.

use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;

use snapdisk_format::{ObjectId, SegmentId};

use super::Maintainer;
use crate::error::ObjectError;
use crate::map::{ItemKind, MapItem, Relocation, walk_root};
use crate::volume::{CommitKind, Volume, VolumeError};

/// The live bytes of one request to the owner. It bounds the list of locations, and the time.
const MAX_PLAN_BYTES: u64 = 256 << 20;
pub(super) const PLAN_BUDGET_MEBIBYTES: u32 = 512;

/// Segments that one walk of the map empties.
#[derive(Clone, Debug, Default, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub struct CompactionTask {
    pub segments: BTreeSet<SegmentId>,
    /// As of the manifest that the task was planned from.
    pub live_bytes: u64,
}

/// `segments` holds the live bytes of each segment.
pub(super) fn split_plan(segments: &BTreeMap<SegmentId, u64>) -> Vec<CompactionTask> {
    let mut tasks: Vec<CompactionTask> = Vec::new();
    for (&segment, &live_bytes) in segments {
        match tasks.last_mut().filter(|task| task.live_bytes + live_bytes <= MAX_PLAN_BYTES) {
            Some(task) => {
                task.segments.insert(segment);
                task.live_bytes += live_bytes;
            }
            None => tasks.push(CompactionTask { segments: [segment].into(), live_bytes }),
        }
    }
    tasks
}

impl Maintainer {
    /// Returns the live bytes that the head had in the task's segments. Afterwards it has none.
    pub async fn compact_segments(
        &self,
        volume: &Volume,
        task: &CompactionTask,
    ) -> Result<u64, VolumeError> {
        let mebibytes = task.live_bytes.div_ceil(1 << 20).min(PLAN_BUDGET_MEBIBYTES.into());
        let _permit = self.plan_budget.acquire_many(mebibytes as u32).await;
        let mut items = self.list_items(volume, &task.segments).await?;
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
            self.copy_pacer.wait_for_turn(batch_bytes).await;
            volume.compact(Relocation { items: batch }).await?;
            self.runtime.count_event("compaction_committed");
            rewritten_bytes += batch_bytes;
        }
        Ok(rewritten_bytes)
    }

    async fn list_items(
        &self,
        volume: &Volume,
        segments: &BTreeSet<SegmentId>,
    ) -> Result<Vec<MapItem>, VolumeError> {
        loop {
            let root = volume.get_manifest().root.clone();
            let mut items = Vec::new();
            let result = walk_root(&self.storage, &root, |item| {
                if matches!(item.location.object, ObjectId::Segment(id) if segments.contains(&id)) {
                    items.push(item);
                }
            })
            .await;
            if matches!(result, Err(ObjectError::Missing { .. })) {
                // Waits for a commit whose result a collector has seen before the volume has.
                let Ok(current_root) = volume
                    .commit(CommitKind::Metadata, |manifest| {
                        Ok::<_, Infallible>(manifest.root.clone())
                    })
                    .await?;
                if current_root != root {
                    continue;
                }
            }
            result?;
            return Ok(items);
        }
    }
}
