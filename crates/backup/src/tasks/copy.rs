//! Copies the roots of one volume into packs, and writes its record.
//!
//! A root is complete once an earlier root is, and the packs have every item that only the later one
//! references. Each item is verified against its location, whose content never changes. So a deletion,
//! a compaction or a collection can only make a read fail, and the copy then continues with the
//! volume's next manifest and the packs that it already has.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

use futures::FutureExt;
use serde::{Deserialize, Serialize};
use snapdisk_api::ApiError;
use snapdisk_blockmap::map::{MapItem, read_stored_items};
use snapdisk_blockmap::object_cache::ObjectCache;
use snapdisk_format::envelope::Record;
use snapdisk_format::manifest::{Manifest, VolumeState};
use snapdisk_format::page::get_segment;
use snapdisk_format::root::Root;
use snapdisk_format::{Location, SnapshotId, VolumeId};
use snapdisk_records::{ObjectError, read_manifest};
use snapdisk_runtime::{Instant, Task};

use super::Worker;
use crate::format::{
    IndexEntry, LOCATION_FORMAT_VERSION, Pack, PackTable, RecordId, RunNumber, VolumeRecord,
    compute_digest,
};
use crate::map_window::{WindowReader, list_distinct_roots, split_batches, sum_lengths};
use crate::packs::{PackReader, PackSet, ReadOrder, list_referenced_segments};

/// Each further attempt requires that a collector has deleted a segment during the previous one.
const MAX_ATTEMPT_COUNT: u32 = 200;
/// Two reads of the manifest, each with its version record.
const REQUESTS_PER_VOLUME: u64 = 4;

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct CopyTask {
    pub run: RunNumber,
    pub volume: VolumeId,
    /// Otherwise only `fork_sources` are copied.
    pub is_selected: bool,
    pub fork_sources: BTreeSet<SnapshotId>,
    /// The volume's latest record.
    pub base: Option<RecordId>,
    /// The record of the volume's parent, which serves a fork without `base`.
    pub parent: Option<RecordId>,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct CopiedVolume {
    pub entry: IndexEntry,
    pub transferred_bytes: u64,
}

impl CopyTask {
    pub(super) async fn execute(self, worker: &Worker) -> Result<CopiedVolume, ApiError> {
        let context = &worker.context;
        context.request_limiter.acquire_tokens(REQUESTS_PER_VOLUME).await;
        let mut manifest = read_manifest(&context.store, self.volume).await?;
        let _permit = context.admit_volume(&manifest).await;
        let base = self.read_base(worker, &manifest).await?;
        if self.is_selected && manifest.owner.is_some() {
            let result = context.host.checkpoint_volume(manifest).await;
            manifest = read_manifest(&context.store, self.volume).await?;
            // A deletion during the call is no failure of the backup.
            if manifest.state == VolumeState::Ready {
                result?;
            }
        }
        let mut copier = Copier::new(worker, &self, base);
        let (mut attempt_count, mut last_damaged_key) = (1, None);
        loop {
            let error = match copier.copy_manifest(&manifest).await {
                Ok(copied) => return Ok(copied),
                Err(error) => error,
            };
            copier.discard_unconfirmed_roots().await;
            // No later manifest references a collected segment, so a repeated key is damage.
            let (ObjectError::Missing { key } | ObjectError::Corrupt { key, .. }) = &error else {
                return Err(error.into());
            };
            if last_damaged_key.as_ref() == Some(key) || attempt_count == MAX_ATTEMPT_COUNT {
                return Err(error.into());
            }
            context.runtime.mark_coverage("backup_copy_continued_with_next_manifest");
            (attempt_count, last_damaged_key) = (attempt_count + 1, Some(key.clone()));
            manifest = read_manifest(&context.store, self.volume).await?;
        }
    }

    /// Returns the roots and the packs on which the copy builds. A damaged record is skipped.
    async fn read_base(
        &self,
        worker: &Worker,
        manifest: &Manifest,
    ) -> Result<VolumeRecord, ObjectError> {
        for id in [self.base, self.parent].into_iter().flatten() {
            let record: VolumeRecord = match worker.location.read_object(&id.get_key()).await {
                Err(error) if error.is_damage() => continue,
                result => result?,
            };
            if id.get_volume() == self.volume {
                return Ok(record);
            }
            if let Some(source) = find_fork_source(&record, manifest) {
                worker.context.runtime.mark_coverage("backup_fork_shared_packs");
                let roots = vec![source.root.clone()];
                return Ok(VolumeRecord { manifest: None, roots, packs: record.packs });
            }
        }
        Ok(VolumeRecord::default())
    }
}

/// Returns the snapshot of `parent` that `fork` was created from.
pub(super) fn find_fork_source<'a>(
    parent: &'a VolumeRecord,
    fork: &Manifest,
) -> Option<&'a snapdisk_format::manifest::Snapshot> {
    let origin = fork.origin.filter(|origin| origin.is_pin_required)?;
    let parent = parent.manifest.as_ref().filter(|parent| parent.id == origin.volume)?;
    parent.find_pinned_snapshot(origin.snapshot)
}

struct Upload {
    pack: Pack,
    table: Arc<PackTable>,
    task: Task<Result<(), ObjectError>>,
}

struct Copier<'a> {
    worker: &'a Worker,
    task: &'a CopyTask,
    base: VolumeRecord,
    packs: Arc<PackSet>,
    /// Reads the map pages, also those of a root that the cluster has collected.
    page_cache: ObjectCache,
    /// The roots whose items are all in `packs`, `uploads` or `buffer`.
    roots: Vec<Root>,
    /// The number of `roots` whose items are all in `packs`.
    confirmed_root_count: usize,
    buffer: BTreeMap<Location, MapItem>,
    buffer_bytes: u64,
    uploads: VecDeque<Upload>,
    last_record: Option<RecordId>,
    last_record_time: Instant,
    transferred_bytes: u64,
}

impl<'a> Copier<'a> {
    fn new(worker: &'a Worker, task: &'a CopyTask, base: VolumeRecord) -> Self {
        let context = &worker.context;
        let packs = PackSet::new(&worker.location.store, base.packs.iter().copied());
        let order = ReadOrder::ClusterThenPacks(context.store.clone());
        Self {
            page_cache: PackReader::create_view(&context.object_cache, &packs, order),
            roots: base.roots.clone(),
            confirmed_root_count: base.roots.len(),
            buffer: BTreeMap::new(),
            buffer_bytes: 0,
            uploads: VecDeque::new(),
            last_record: task.base,
            last_record_time: context.runtime.now(),
            transferred_bytes: 0,
            worker,
            task,
            base,
            packs,
        }
    }

    async fn copy_manifest(&mut self, source: &Manifest) -> Result<CopiedVolume, ObjectError> {
        let CopyTask { is_selected, fork_sources, .. } = self.task;
        let is_named = *is_selected && source.state == VolumeState::Ready;
        let manifest = source.create_backup_copy(is_named, fork_sources);
        let record = match self.task.base {
            Some(base) if self.base.manifest.as_ref() == Some(&manifest) => base,
            _ => self.copy_roots(&manifest).await?,
        };
        let entry = IndexEntry {
            record,
            name: is_named.then(|| source.name.clone()),
            tenant: manifest.tenant.clone(),
            size_bytes: manifest.size_bytes,
            snapshot_count: manifest.iterate_visible_snapshots().count() as u64,
            parent: manifest.origin.map(|origin| origin.volume),
            fork_sources: fork_sources.clone(),
            digest: compute_digest(source),
        };
        Ok(CopiedVolume { entry, transferred_bytes: self.transferred_bytes })
    }

    async fn copy_roots(&mut self, manifest: &Manifest) -> Result<RecordId, ObjectError> {
        let roots = list_distinct_roots(manifest);
        let has_earlier_packs = !self.packs.list_packs().is_empty();
        let complete_pages = BTreeSet::from_iter(self.roots.iter().map(|root| root.page));
        for root in roots.iter().filter(|root| !complete_pages.contains(&root.page)) {
            self.copy_root(root).await?;
        }
        self.confirm_roots().await?;
        let mut packs = self.packs.list_packs();
        let has_base_roots = self.base.manifest.is_some() && self.base.roots == roots;
        if has_base_roots {
            packs.clone_from(&self.base.packs);
        } else if has_earlier_packs {
            let segments = list_referenced_segments(&self.page_cache, &roots).await?;
            packs.retain(|pack| pack.may_contain_any(&segments));
        }
        self.write_record(VolumeRecord { manifest: Some(manifest.clone()), roots, packs }).await
    }

    async fn copy_root(&mut self, root: &Root) -> Result<(), ObjectError> {
        let config = &self.worker.context.config;
        let previous = self.roots.last().cloned().unwrap_or_default();
        let page_cache = self.page_cache.clone();
        let mut reader =
            WindowReader::new(&page_cache, [&previous, root], config.max_listed_block_count);
        let mut has_uploaded = false;
        while let Some(window) = reader.read_window().await? {
            let items = window.into_added_items().into_iter().map(|item| (item.location, item));
            let mut items = items.collect();
            self.uploads.iter().for_each(|upload| upload.table.remove_packed_items(&mut items));
            self.packs.remove_packed_items(&mut items).await?;
            self.buffer_bytes += items.keys().map(|it| u64::from(it.length)).sum::<u64>();
            self.buffer.append(&mut items);
            if self.buffer_bytes >= config.pack_bytes.into() {
                self.upload_buffer().await?;
                has_uploaded = true;
            }
        }
        self.roots.push(root.clone());
        // Small roots share a pack, and are cheap to list again after a failure.
        if has_uploaded { self.confirm_roots().await } else { Ok(()) }
    }

    async fn confirm_roots(&mut self) -> Result<(), ObjectError> {
        self.upload_buffer().await?;
        while let Some(Upload { pack, table, task }) = self.uploads.pop_front() {
            task.await?;
            self.record_upload(pack, table).await?;
        }
        self.confirmed_root_count = self.roots.len();
        Ok(())
    }

    /// Follows a failure. The packs whose uploads succeed serve the next attempt.
    async fn discard_unconfirmed_roots(&mut self) {
        while let Some(Upload { pack, table, task }) = self.uploads.pop_front() {
            if task.await.is_ok() {
                self.add_pack(pack, table);
            }
        }
        self.roots.truncate(self.confirmed_root_count);
        (self.buffer, self.buffer_bytes) = (BTreeMap::new(), 0);
    }

    async fn upload_buffer(&mut self) -> Result<(), ObjectError> {
        let items = std::mem::take(&mut self.buffer).into_values().collect();
        self.buffer_bytes = 0;
        for items in split_batches(items, self.worker.context.config.pack_bytes) {
            self.start_upload(items).await;
            while let Some(result) =
                self.uploads.front_mut().and_then(|upload| (&mut upload.task).now_or_never())
                && let Some(Upload { pack, table, .. }) = self.uploads.pop_front()
            {
                result?;
                self.record_upload(pack, table).await?;
            }
        }
        Ok(())
    }

    /// `items` must not be empty.
    async fn start_upload(&mut self, items: Vec<MapItem>) {
        let worker = self.worker.clone();
        let runtime = &self.worker.context.runtime;
        let mut pack = Pack {
            run: self.task.run,
            random: runtime.random_u64(),
            first_segment: get_segment(items[0].location),
            last_segment: get_segment(items[items.len() - 1].location),
            table_offset: sum_lengths(&items) as u32,
            table_length: 0,
        };
        let (key, table) = (pack.get_key(), Arc::new(PackTable::new(&items)));
        let table_bytes = table.encode_with_version(&key, LOCATION_FORMAT_VERSION);
        pack.table_length = table_bytes.len() as u32;
        let length = pack.table_offset + pack.table_length;
        worker.context.pace_transfer(length.into()).await;
        let permit = worker.context.transfer_budget.reserve(length).await;
        let task = runtime.spawn_background(async move {
            let (_permit, mut bytes) = (permit, vec![0; length as usize]);
            let (item_bytes, table_part) = bytes.split_at_mut(pack.table_offset as usize);
            table_part.copy_from_slice(&table_bytes);
            read_stored_items(&worker.context.object_cache, &items, item_bytes).await?;
            Ok(worker.location.store.create_immutable(&key, bytes.into()).await?)
        });
        self.uploads.push_back(Upload { pack, table, task });
    }

    fn add_pack(&mut self, pack: Pack, table: Arc<PackTable>) {
        self.transferred_bytes += pack.get_table_range().end;
        self.packs.add_pack(pack, table);
    }

    /// Adds a stored pack, and periodically records the progress for a later attempt of the run.
    async fn record_upload(
        &mut self,
        pack: Pack,
        table: Arc<PackTable>,
    ) -> Result<(), ObjectError> {
        self.add_pack(pack, table);
        let context = &self.worker.context;
        if context.runtime.now() - self.last_record_time >= context.config.progress_interval {
            context.runtime.mark_coverage("backup_progress_recorded");
            let roots = self.roots[..self.confirmed_root_count].to_vec();
            let packs = self.packs.list_packs();
            self.write_record(VolumeRecord { manifest: None, roots, packs }).await?;
        }
        Ok(())
    }

    async fn write_record(&mut self, record: VolumeRecord) -> Result<RecordId, ObjectError> {
        let (runtime, CopyTask { volume, run, .. }) = (&self.worker.context.runtime, self.task);
        let id = RecordId::create_successor(self.last_record, *volume, *run, runtime.random_u64());
        self.transferred_bytes +=
            self.worker.location.create_object(&id.get_key(), &record).await?;
        (self.last_record, self.last_record_time) = (Some(id), runtime.now());
        Ok(id)
    }
}
