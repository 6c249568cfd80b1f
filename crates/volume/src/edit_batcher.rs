//! Group commit of the snapshots and fork sources that are requested for one volume at once.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, VecDeque};
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use snapdisk_catalog::{Edit, UserEdit};
use snapdisk_format::manifest::Manifest;
use snapdisk_format::{Epoch, VolumeId};
use snapdisk_runtime::Runtime;
use tokio::sync::oneshot;

use crate::edit::{EditResult, choose_update_kind, convert_refusal, edit_owned_volume};
use crate::volume::{UpdateKind, Volume, VolumeError};

const MAX_BATCH_EDIT_COUNT: usize = 64;
/// Each edit copies the list of snapshots, and a batch does so without yielding.
const MAX_COPIED_SNAPSHOT_COUNT: usize = 32 << 10;

/// A volume's epoch, and whether the edits need a checkpoint.
type QueueKey = (VolumeId, Epoch, bool);
type PendingEdit = (Edit, oneshot::Sender<EditResult>);

/// Below the API client's first timeout. A gateway that is dead or unreachable resizes its device when
/// it reconnects.
const GATEWAY_RESIZE_TIMEOUT: Duration = Duration::from_secs(4);

/// One per server.
#[derive(Clone)]
pub struct EditBatcher {
    runtime: Runtime,
    /// A queue exists exactly while a task commits it. It is bounded by the callers that wait.
    queues: Arc<Mutex<BTreeMap<QueueKey, VecDeque<PendingEdit>>>>,
}

impl EditBatcher {
    pub fn new(runtime: Runtime) -> Self {
        Self { runtime, queues: Arc::default() }
    }

    /// Like [`edit_owned_volume`]. A cancelled edit may still be committed. A resize also waits
    /// until the clients of the volume's gateway see the size.
    pub async fn edit_volume(&self, volume: &Volume, edit: Edit) -> EditResult {
        let manifest = volume.get_manifest();
        if !edit.is_batchable() || edit.find_earlier_outcome(&manifest).is_some() {
            let result = edit_owned_volume(&self.runtime, volume, &edit).await?;
            if result.is_ok() && matches!(edit, Edit::User(_, UserEdit::Resize { .. })) {
                let wait = volume.wait_for_gateway_size(volume.get_manifest().size_bytes);
                self.runtime.timeout(GATEWAY_RESIZE_TIMEOUT, wait).await.unwrap_or(Ok(()))?;
            }
            return Ok(result);
        }
        let kind = choose_update_kind(&edit);
        let key = (manifest.id, manifest.epoch, kind == UpdateKind::Checkpoint);
        drop(manifest);
        let (sender, receiver) = oneshot::channel();
        match self.queues.lock().entry(key) {
            Entry::Occupied(mut queue) => {
                queue.get_mut().retain(|(_, sender)| !sender.is_closed());
                queue.get_mut().push_back((edit, sender));
            }
            Entry::Vacant(queue) => {
                queue.insert([(edit, sender)].into());
                self.runtime.spawn_detached(self.clone().commit_queue(volume.clone(), key, kind));
            }
        }
        receiver.await.unwrap_or(Err(VolumeError::Fenced))
    }

    /// A batch is taken before its checkpoint starts, which therefore contains every write that
    /// was acknowledged before any of its edits was requested.
    async fn commit_queue(self, volume: Volume, key: QueueKey, kind: UpdateKind) {
        while let Some(batch) = self.take_batch(&volume, key) {
            if batch.len() > 1 {
                self.runtime.mark_coverage("edits_committed_together");
            }
            let (edits, senders): (Vec<_>, Vec<_>) = batch.into_iter().unzip();
            let (runtime, max_count) = (self.runtime.clone(), volume.get_max_snapshot_count());
            let apply_edits = move |manifest: &mut Manifest| {
                let apply_edit = |edit: Edit| {
                    let mut edited = manifest.clone();
                    let result = edit.apply_with_limit(&runtime, &mut edited, max_count);
                    if result.is_ok() {
                        *manifest = edited;
                    }
                    result
                };
                Ok::<Vec<_>, Infallible>(edits.into_iter().map(apply_edit).collect())
            };
            let results = match volume.update_manifest(kind, apply_edits).await {
                Ok(Ok(results)) => results.into_iter().map(Ok).collect(),
                Err(error) => vec![convert_refusal(&volume, Err(error)); senders.len()],
            };
            for (sender, result) in senders.into_iter().zip(results) {
                drop(sender.send(result));
            }
        }
    }

    /// Removes the queue if it is empty.
    fn take_batch(&self, volume: &Volume, key: QueueKey) -> Option<Vec<PendingEdit>> {
        let max_count = MAX_COPIED_SNAPSHOT_COUNT / volume.get_manifest().snapshots.len().max(1);
        let mut queues = self.queues.lock();
        let queue = queues.get_mut(&key)?;
        if queue.is_empty() {
            queues.remove(&key);
            return None;
        }
        let count = queue.len().min(max_count.clamp(1, MAX_BATCH_EDIT_COUNT));
        Some(queue.drain(..count).collect())
    }
}
