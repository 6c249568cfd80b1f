//! Writes one volume of a backup into the cluster, as a new volume with its own segments.
//!
//! Each root is the previous new root plus the difference between the two old ones, so the restored
//! roots share blocks as the old ones did. A fork starts from its restored parent's snapshot.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use futures::{StreamExt, TryStreamExt, stream};
use serde::{Deserialize, Serialize};
use snapdisk_api::{ApiError, CatalogError, ErrorCode, RequestId};
use snapdisk_blockmap::map::{Change, ItemKind, MapItem, Relocation, copy_blocks, write_root};
use snapdisk_blockmap::object_cache::ObjectCache;
use snapdisk_catalog::{Edit, RESTORE_RENEWAL_INTERVAL, RestoreDraft, UserEdit, find_volume};
use snapdisk_format::manifest::{Manifest, RestoreOrigin, SnapshotKind, VolumeState};
use snapdisk_format::root::Root;
use snapdisk_format::{BlockIndex, Epoch, Location, SegmentId, SegmentPosition, VolumeId};
use snapdisk_records::{ObjectError, read_manifest};

use super::Worker;
use super::copy::find_fork_source;
use crate::format::{RecordId, VolumeRecord};
use crate::map_window::{MapWindow, WindowReader, list_distinct_roots, split_batches, sum_lengths};
use crate::packs::{PackReader, PackSet, ReadOrder};

/// Each further attempt requires that the draft was abandoned, or that a collector has compacted or
/// deleted the parent's snapshot between two steps.
const MAX_ATTEMPT_COUNT: u32 = 5;
const MAX_CONCURRENT_BATCHES: usize = 16;
/// A batch also takes its size from the object cache's reserve, of which checkpoints must keep a third.
const BUDGET_FACTOR: u32 = 2;
/// Temporary volumes and snapshots expire by their creation time, which is set this far ahead.
const FORK_SOURCE_LIFETIME_SECONDS: u64 = 24 * 3600;

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct RestoreTask {
    pub record: RecordId,
    pub name: String,
    pub origin: RestoreOrigin,
    /// The volume only holds the roots that its forks share, until they are restored.
    pub is_temporary: bool,
    /// The parent's record, and the volume that was restored from it.
    pub parent: Option<(RecordId, VolumeId)>,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct RestoredVolume {
    pub id: VolumeId,
    pub transferred_bytes: u64,
}

/// A restore that fails if the name of the volume's tenant has passed to another tenant.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct TenantRestoreTask {
    pub task: RestoreTask,
    /// In Unix seconds. `None` for a volume without a tenant.
    pub tenant_creation_time: Option<u64>,
}

impl TenantRestoreTask {
    pub(super) async fn execute(self, worker: &Worker) -> Result<RestoredVolume, ApiError> {
        self.task.restore_volume(worker, self.tenant_creation_time).await
    }
}

impl RestoreTask {
    pub(super) async fn execute(self, worker: &Worker) -> Result<RestoredVolume, ApiError> {
        self.restore_volume(worker, None).await
    }

    async fn restore_volume(
        mut self,
        worker: &Worker,
        tenant_creation_time: Option<u64>,
    ) -> Result<RestoredVolume, ApiError> {
        let mut attempt_count = 0;
        loop {
            attempt_count += 1;
            match self.attempt_restore(worker, tenant_creation_time).await {
                Ok(Some(restored)) => return Ok(restored),
                Ok(None) if attempt_count < MAX_ATTEMPT_COUNT => {}
                Ok(None) => {
                    let message = format!("the creation of {} was abandoned repeatedly", self.name);
                    return Err(ApiError::new(ErrorCode::Unavailable, message));
                }
                // An earlier attempt of this task may have created the volume.
                Err(error @ CatalogError::AlreadyExists(_)) => {
                    let existing = find_volume(&worker.context.store, &self.name).await?;
                    return match existing.restored_from {
                        Some(origin) if origin.has_same_source(self.origin) => {
                            Ok(RestoredVolume { id: existing.id, transferred_bytes: 0 })
                        }
                        _ => Err(error.into()),
                    };
                }
                // A fork's own record has all that it needs, and the damage may be in other objects.
                Err(CatalogError::Damaged(cause)) if self.parent.take().is_some() => {
                    tracing::warn!(self.name, cause, "restoring a fork without its source");
                }
                Err(error) => return Err(error.into()),
            }
        }
    }

    async fn attempt_restore(
        &self,
        worker: &Worker,
        tenant_creation_time: Option<u64>,
    ) -> Result<Option<RestoredVolume>, CatalogError> {
        let context = &worker.context;
        let (mut manifest, mut packs) = worker.read_complete_record(self.record).await?;
        let _permit = context.admit_volume(&manifest).await;
        let (mut source, mut old_base) = (None, Root::default());
        if let Some((record, parent)) = self.parent {
            let record: VolumeRecord = worker.location.read_object(&record.get_key()).await?;
            if let Some(snapshot) = find_fork_source(&record, &manifest) {
                (source, old_base) = (Some((parent, snapshot.id)), snapshot.root.clone());
                packs.extend(&record.packs);
            }
        }
        self.prepare_manifest(&mut manifest, context.get_unix_seconds());
        let Some(mut draft) =
            context.creator.begin_restore(&self.name, &manifest, self.origin, source).await?
        else {
            return Ok(None);
        };
        let bases = draft.source_root.clone().map(|new_base| [old_base, new_base]);
        let packs = PackSet::new(&worker.location.store, packs);
        let order = ReadOrder::PacksThenCluster(context.store.clone());
        let first_sequence = SegmentPosition::create_first_sequence(context.runtime.random_u64());
        let writer = Arc::new(RootWriter {
            worker: worker.clone(),
            object_cache: PackReader::create_view(&context.object_cache, &packs, order),
            volume: draft.get_id(),
            next_sequence: first_sequence.into(),
            transferred_bytes: 0.into(),
        });
        let writing = writer.replace_roots(manifest, bases.unwrap_or_default());
        let content = match renew_draft_during(worker, &mut draft, writing).await {
            Ok(Some(content)) => content,
            result => {
                context.creator.abandon_restore(draft).await?;
                return result.map(|_| None);
            }
        };
        let created = context.creator.finish_restore(draft, content, tenant_creation_time).await?;
        let transferred_bytes = writer.transferred_bytes.load(Ordering::Relaxed);
        Ok(created.map(|created| RestoredVolume { id: created.id, transferred_bytes }))
    }

    /// Makes the sources of forks temporary snapshots, since a collector soon retires other hidden ones.
    /// They are visible only in a temporary volume, which no tenant's credential covers.
    fn prepare_manifest(&self, manifest: &mut Manifest, unix_seconds: u64) {
        let expiry_start = unix_seconds + FORK_SOURCE_LIFETIME_SECONDS;
        if self.is_temporary {
            let snapshots = std::mem::take(&mut manifest.snapshots);
            *manifest = Manifest {
                snapshots,
                is_temporary: true,
                created_at_unix_seconds: expiry_start,
                size_bytes: manifest.size_bytes,
                ..Manifest::new(manifest.id, &self.name, manifest.state)
            };
        }
        for snapshot in &mut manifest.snapshots {
            if self.is_temporary {
                snapshot.name = format!("{FORK_SOURCE_PREFIX}{}", snapshot.id);
                snapshot.kind = SnapshotKind::Manual;
            }
            if snapshot.kind == SnapshotKind::Hidden || self.is_temporary {
                (snapshot.is_temporary, snapshot.created_at_unix_seconds) = (true, expiry_start);
            }
        }
    }
}

const FORK_SOURCE_PREFIX: &str = "restore-";

/// Returns `None` if a collector has abandoned `draft`.
async fn renew_draft_during(
    worker: &Worker,
    draft: &mut RestoreDraft,
    writing: impl Future<Output = Result<Manifest, ObjectError>>,
) -> Result<Option<Manifest>, CatalogError> {
    let (context, mut writing) = (&worker.context, pin!(writing));
    loop {
        let result = context.runtime.timeout(RESTORE_RENEWAL_INTERVAL, &mut writing).await;
        if let Ok(Ok(content)) = result {
            return Ok(Some(content));
        }
        // The segments of an abandoned draft are garbage, so their loss is no damage.
        if !context.creator.renew_restore(draft).await? {
            return Ok(None);
        }
        if let Ok(Err(error)) = result {
            return Err(error.into());
        }
    }
}

struct RootWriter {
    worker: Worker,
    object_cache: ObjectCache,
    volume: VolumeId,
    next_sequence: AtomicU64,
    transferred_bytes: AtomicU64,
}

impl RootWriter {
    /// The volume's first owner has epoch 1.
    fn allocate_segment(&self) -> SegmentId {
        let sequence = self.next_sequence.fetch_add(1, Ordering::Relaxed);
        SegmentId { volume: self.volume, position: SegmentPosition { epoch: Epoch(0), sequence } }
    }

    /// `old` is a root in the packs, and `new` one in the cluster with the same content.
    async fn replace_roots(
        self: &Arc<Self>,
        mut manifest: Manifest,
        [mut old, mut new]: [Root; 2],
    ) -> Result<Manifest, ObjectError> {
        let max_count = self.worker.context.config.max_listed_block_count;
        let mut replacements = BTreeMap::from([(None, Root::default()), (old.page, new.clone())]);
        for root in list_distinct_roots(&manifest) {
            if let Entry::Vacant(entry) = replacements.entry(root.page) {
                let mut reader = WindowReader::new(&self.object_cache, [&old, &root], max_count);
                while let Some(window) = reader.read_window().await? {
                    new = self.apply_window(&new, window).await?;
                }
                entry.insert(new.clone());
                old = root;
            }
        }
        manifest.root = replacements[&manifest.root.page].clone();
        for snapshot in &mut manifest.snapshots {
            snapshot.root = replacements[&snapshot.root.page].clone();
            snapshot.root_id = snapshot.id;
        }
        Ok(manifest)
    }

    async fn apply_window(
        self: &Arc<Self>,
        base: &Root,
        window: MapWindow,
    ) -> Result<Root, ObjectError> {
        let context = &self.worker.context;
        let create_change = |(&block, location): (&BlockIndex, &Option<Location>)| match *location {
            Some(location) => (block, Change::Copy { block, location }),
            None => (block, Change::Zero(block..block + 1)),
        };
        let mut changes = BTreeMap::from_iter(window.blocks.iter().map(create_change));
        let mut items = window.into_added_items();
        items.retain(|item| matches!(item.kind, ItemKind::Block(_)));
        let mut inline_bytes = sum_lengths(&items);
        self.transferred_bytes.fetch_add(inline_bytes, Ordering::Relaxed);
        // The blocks of a small change share a segment with its pages.
        if inline_bytes > context.config.pack_bytes.into() {
            inline_bytes = 0;
            let mut batches = stream::iter(split_batches(items, context.config.pack_bytes))
                .map(|items| context.runtime.spawn_background(self.clone().copy_batch(items)))
                .buffer_unordered(MAX_CONCURRENT_BATCHES);
            while let Some(copies) = batches.try_next().await? {
                for (block, location) in copies {
                    changes.insert(block, Change::Reference { block, location });
                }
            }
        }
        context.pace_transfer(inline_bytes).await;
        let _permit = context.transfer_budget.reserve(inline_bytes as u32 * BUDGET_FACTOR).await;
        let (changes, relocation) = (changes.into_values().collect(), Relocation::default());
        write_root(&self.object_cache, base, changes, &relocation, &|| self.allocate_segment())
            .await
    }

    async fn copy_batch(
        self: Arc<Self>,
        items: Vec<MapItem>,
    ) -> Result<Vec<(BlockIndex, Location)>, ObjectError> {
        let length = sum_lengths(&items) as u32;
        self.worker.context.pace_transfer(length.into()).await;
        let _permit = self.worker.context.transfer_budget.reserve(length * BUDGET_FACTOR).await;
        let blocks = items.iter().filter_map(|item| match item.kind {
            ItemKind::Block(block) => Some((block, item.location)),
            _ => None,
        });
        copy_blocks(&self.object_cache, blocks.collect(), &|| self.allocate_segment()).await
    }
}

/// Deletes a restored volume's temporary snapshots, or the volume itself if it is temporary.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct ReleaseTask(pub VolumeId);

impl ReleaseTask {
    pub(super) async fn execute(self, worker: &Worker) -> Result<(), ApiError> {
        let context = &worker.context;
        let manifest = read_manifest(&context.store, self.0).await?;
        // The previous release restores them as visible snapshots.
        let sources = manifest.snapshots.iter().filter(|it| {
            (it.is_temporary && !it.is_retired)
                && (it.kind == SnapshotKind::Hidden || it.name.starts_with(FORK_SOURCE_PREFIX))
        });
        let ids = Vec::from_iter(sources.map(|snapshot| snapshot.id));
        let edit = if manifest.state == VolumeState::Ready && manifest.is_temporary {
            let deletion = UserEdit::Delete { with_snapshots: true, force: false };
            Edit::User(RequestId(context.runtime.random_u64()), deletion)
        } else if !ids.is_empty() {
            Edit::RetireSnapshots(ids)
        } else {
            return Ok(());
        };
        Ok(context.host.edit_volume(manifest, edit).await.map(drop)?)
    }
}
