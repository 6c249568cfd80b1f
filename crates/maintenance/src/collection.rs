//! One volume's collection: snapshots are dropped, segments compacted, and garbage deleted.
//!
//! Each deletion follows from one read of a manifest and stays correct for ever, so it may reach
//! the store at any later time. Any failed read ends the collection before the next deletion.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use snapdisk_catalog::{
    Edit, abandon_creation, create_pending_replay_error, discard_damaged_manifest, is_name_reused,
    maintain_filter_indexes, read_indexed_manifest, restore_index_entry,
};
use snapdisk_format::catalog::{IndexEntry, Pin, SHARD_COUNT, get_origin_marker_key};
use snapdisk_format::keys::{get_manifest_key, get_snapshot_copy_key, get_version_record_key};
use snapdisk_format::manifest::{CompactionBound, Manifest, SnapshotKind, VolumeState};
use snapdisk_format::{Feature, SnapshotId, VolumeId};
use snapdisk_model::{CatalogError, GcReport};
use snapdisk_records::{
    ObjectError, SwapOutcome, Versioned, read_manifest, repair_version_record, save_snapshot_copy,
    swap_record,
};
use snapdisk_store::ListedObject;

use crate::Maintainer;
use crate::compaction::{CompactionRouter, create_tasks};
use crate::inventory::Inventory;
use crate::snapshot_holds::review_holds;
use crate::temporary::plan_temporary_expiry;
use crate::usage::{Sharing, Usage, UsageReader};

/// Each further attempt requires that another collector deleted a page of a replaced root.
const MAX_ATTEMPT_COUNT: u32 = 5;
/// The forks of a volume are followed in this many of its repeated collections. Each of those could
/// otherwise find new forks, whose collection repeats the volume's.
const MAX_PARENT_RETURN_COUNT: u32 = 2;
/// Map pages, upload and commit for one root of a small volume. This spaces the compactions of
/// idle volumes. The GETs of a large one are limited as they are sent.
const REQUESTS_PER_COMPACTION: u64 = 8;
/// Bounds how long one volume's compaction delays the next volume.
const MAX_CHARGED_ROOT_COUNT: u64 = 32;
/// A gateway that has died never replays.
const REPLAY_TIMEOUT: Duration = Duration::from_secs(20);
const REPLAY_POLL_INTERVAL: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, Debug, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub enum CollectionMode {
    Apply,
    /// Changes nothing, and reports what `Apply` would do to this volume.
    DryRun,
}

#[derive(Debug, Default)]
pub struct Collection {
    pub report: GcReport,
    /// The manifest of the first volume whose collection has ended, as of that end.
    pub manifest: Option<Manifest>,
    /// An estimate, for rate limits.
    pub request_count: u64,
    pub affected_volumes: AffectedVolumes,
}

/// One volume to collect.
#[derive(Clone, Debug, serde::Serialize, serde::Deserialize)]
pub struct Target {
    pub volume: VolumeId,
    /// The name in the volume's index entry, if the volume was found there.
    pub name: Option<String>,
    /// A dry run takes the pins of these forks as removed. A real collection ignores this.
    pub released_children: BTreeSet<VolumeId>,
    /// The volume's forks are left to a later collection.
    #[serde(default)]
    pub are_children_ignored: bool,
}

impl Target {
    pub fn new(volume: VolumeId, name: Option<String>) -> Self {
        Self { volume, name, released_children: BTreeSet::new(), are_children_ignored: false }
    }
}

/// The volumes whose garbage a collection may have freed.
#[derive(Debug, Default, serde::Serialize, serde::Deserialize)]
pub struct AffectedVolumes {
    /// Each parent that lost pins, with the forks that held them.
    unpinned_parents: BTreeMap<VolumeId, BTreeSet<VolumeId>>,
    /// Forks that alone keep a retired snapshot.
    sole_children: BTreeSet<VolumeId>,
    /// For each parent, the merges that have returned it.
    #[serde(skip)]
    return_counts: BTreeMap<VolumeId, u32>,
}

impl AffectedVolumes {
    /// Returns the volumes about which `other` says something new. Collecting only those ends,
    /// although a fork may keep its snapshot for ever.
    pub fn merge(&mut self, other: Self) -> BTreeSet<VolumeId> {
        let mut volumes = other.sole_children;
        volumes.retain(|&child| self.sole_children.insert(child));
        for (parent, children) in other.unpinned_parents {
            let known = self.unpinned_parents.entry(parent).or_default();
            if !children.is_subset(known) {
                known.extend(children);
                volumes.insert(parent);
                *self.return_counts.entry(parent).or_default() += 1;
            }
        }
        volumes
    }

    pub fn create_target(&self, volume: VolumeId, name: Option<String>) -> Target {
        let released_children = self.unpinned_parents.get(&volume).cloned().unwrap_or_default();
        let are_children_ignored =
            self.return_counts.get(&volume).is_some_and(|&count| count > MAX_PARENT_RETURN_COUNT);
        Target { volume, name, released_children, are_children_ignored }
    }
}

struct Collector<'a> {
    maintainer: &'a Maintainer,
    router: &'a dyn CompactionRouter,
    is_dry_run: bool,
    target: &'a Target,
    manifest: Versioned<Manifest>,
    collection: &'a mut Collection,
    usage_reader: UsageReader,
    /// An unreadable manifest of a parent or a fork is reported last, to stop no other step.
    related_volume_error: Option<ObjectError>,
    /// Likewise for damage that a checkpoint or a compaction task has found in this attempt.
    compaction_error: Option<CatalogError>,
}

impl Maintainer {
    /// Collects `target`, and then its [`AffectedVolumes`] until none is left. Returns the first error
    /// only then, so that one volume does not stop the others. The request count is that of `target`:
    /// the others keep to the rate of jobs.
    pub async fn collect_family(
        &self,
        router: &dyn CompactionRouter,
        target: Target,
    ) -> Result<Collection, CatalogError> {
        let (mut total, mut known) = (Collection::default(), AffectedVolumes::default());
        let (mut pending, mut result) = (vec![target], Ok(()));
        let mut first_request_count = None;
        while let Some(target) = pending.pop() {
            let collection =
                self.collect_volume(router, &target, CollectionMode::Apply, &mut total);
            result = result.and(collection.await);
            let first_count = *first_request_count.get_or_insert(total.request_count);
            let cost = std::mem::replace(&mut total.request_count, first_count) - first_count;
            if cost > 0 {
                self.request_limiter.acquire_tokens(cost).await;
            }
            let volumes = known.merge(std::mem::take(&mut total.affected_volumes));
            pending.extend(volumes.into_iter().map(|volume| known.create_target(volume, None)));
        }
        result.map(|()| total)
    }

    /// Adds to `collection`, also the work that precedes an error.
    pub async fn collect_volume(
        &self,
        router: &dyn CompactionRouter,
        target: &Target,
        mode: CollectionMode,
        collection: &mut Collection,
    ) -> Result<(), CatalogError> {
        let is_dry_run = mode == CollectionMode::DryRun;
        collection.request_count += 2;
        let Some(manifest) =
            self.read_settled_manifest(target.volume, target.name.as_deref(), is_dry_run).await?
        else {
            return Ok(());
        };
        let mut index_error = None;
        if !is_dry_run {
            collection.request_count += 1;
            index_error = restore_index_entry(&self.runtime, &self.store, &manifest).await?;
        }
        let mut collector = Collector {
            maintainer: self,
            router,
            is_dry_run,
            target,
            manifest,
            collection,
            usage_reader: UsageReader::default(),
            related_volume_error: None,
            compaction_error: None,
        };
        collector.run_with_retries().await?;
        collector.collection.manifest.get_or_insert(collector.manifest.value);
        collector.related_volume_error.or(index_error).map_or(Ok(()), |error| Err(error.into()))
    }

    /// Returns a manifest that is past `Creating`. A dry run returns `None` instead of waiting.
    async fn read_settled_manifest(
        &self,
        volume: VolumeId,
        indexed_name: Option<&str>,
        is_dry_run: bool,
    ) -> Result<Option<Versioned<Manifest>>, ObjectError> {
        let Self { runtime, store, creation_config, .. } = self;
        let manifest = match indexed_name.map(|name| IndexEntry { name: name.to_owned(), volume }) {
            None => read_manifest(store, volume).await?,
            Some(entry) => match read_indexed_manifest(store, &entry).await {
                Ok(Some(manifest)) => manifest,
                Ok(None) if is_dry_run => return Ok(None),
                Ok(None) => self.abandon_index_entry(entry).await?,
                // The volume is already deleted, and no request can name it any more.
                Err(ObjectError::Missing { .. } | ObjectError::Corrupt { .. })
                    if !is_dry_run && is_name_reused(store, &entry).await? =>
                {
                    discard_damaged_manifest(runtime, store, volume, &entry.name, None).await?
                }
                Err(error) => return Err(error),
            },
        };
        if is_dry_run && manifest.state == VolumeState::Creating
            || snapdisk_catalog::is_restore_running(runtime, &manifest)
        {
            return Ok(None);
        }
        abandon_creation(runtime, store, creation_config, manifest).await.map(Some)
    }

    /// Ends a creation that stopped before its manifest. The new one stops a late manifest. It is
    /// `Discarded`, since only a listing that contains it proves that no lost manifest had forks.
    async fn abandon_index_entry(
        &self,
        IndexEntry { name, volume: id }: IndexEntry,
    ) -> Result<Versioned<Manifest>, ObjectError> {
        self.runtime.sleep(self.creation_config.timeout).await;
        self.runtime.mark_coverage("gc_index_entry_abandoned");
        let discarded = Manifest {
            commit_id: self.runtime.random_u64(),
            ..Manifest::new(id, &name, VolumeState::Discarded)
        };
        let (SwapOutcome::Applied(current) | SwapOutcome::Superseded(current)) =
            swap_record(&self.store, &get_manifest_key(id), None, discarded).await?;
        Ok(current)
    }
}

impl Collector<'_> {
    async fn run_with_retries(&mut self) -> Result<(), CatalogError> {
        let (runtime, mut attempt_count, mut replay_deadline) = (&self.maintainer.runtime, 1, None);
        while let Err(error) = self.run_steps().await {
            // An owner refuses checkpoints between a failover and the end of its gateway's replay.
            if error == create_pending_replay_error(&self.manifest.name)
                && runtime.now() < *replay_deadline.get_or_insert(runtime.now() + REPLAY_TIMEOUT)
            {
                runtime.sleep(REPLAY_POLL_INTERVAL).await;
                self.reload_manifest().await?;
                continue;
            }
            if !matches!(error, CatalogError::Damaged(_)) || attempt_count == MAX_ATTEMPT_COUNT {
                return Err(error);
            }
            let failed_version = self.manifest.version;
            self.reload_manifest().await?;
            // A fork's collection also reads its parent's head, which `version` does not cover.
            if self.manifest.version == failed_version && self.manifest.origin.is_none() {
                return Err(error);
            }
            self.maintainer.runtime.mark_coverage("gc_restarted_after_missing_page");
            attempt_count += 1;
        }
        Ok(())
    }

    async fn run_steps(&mut self) -> Result<(), CatalogError> {
        self.compaction_error = None;
        self.request_checkpoint().await?;
        self.expire_temporary_objects().await?;
        self.retire_fork_sources().await?;
        // Garbage goes first, so that it is freed even if compaction fails.
        let (mut inventory, mut usage) = self.delete_unreferenced().await?;
        if self.compact_segments(&inventory, &mut usage).await? {
            if self.is_dry_run {
                self.delete_garbage(&mut inventory, &usage).await?;
            } else {
                self.reload_manifest().await?;
                self.request_checkpoint().await?;
                (_, usage) = self.delete_unreferenced().await?;
            }
        }
        self.release_origin(&usage).await?;
        if !self.is_dry_run {
            let (store, entries) = (&self.maintainer.store, &inventory.label_entries);
            self.collection.request_count +=
                Box::pin(maintain_filter_indexes(store, &self.manifest, entries)).await?;
        }
        if self.manifest.state == VolumeState::Tombstone {
            // Last, so that an interrupted collection is found again.
            let entry = IndexEntry { name: self.manifest.name.clone(), volume: self.manifest.id };
            self.delete_keys(&[entry.get_key()]).await?;
        }
        self.compaction_error.take().map_or(Ok(()), Err)
    }

    /// Overwritten and trimmed blocks become garbage only in a checkpoint.
    async fn request_checkpoint(&mut self) -> Result<(), CatalogError> {
        let attachment = self.manifest.attachment.as_ref();
        if self.manifest.owner.is_none() || attachment.is_some_and(|found| found.is_replay_pending)
        {
            return Ok(());
        }
        match self.edit_manifest(Edit::Checkpoint).await {
            // The restore of a damaged volume may need the list entries of its deleted snapshots.
            Err(error @ CatalogError::Damaged(_)) => self.compaction_error = Some(error),
            result => result?,
        }
        Ok(())
    }

    async fn expire_temporary_objects(&mut self) -> Result<(), CatalogError> {
        let Some(mut edit) = plan_temporary_expiry(&self.maintainer.runtime, &self.manifest) else {
            return Ok(());
        };
        if let Edit::RetireSnapshots(ids) = &mut edit {
            for id in std::mem::take(ids) {
                if !self.router.is_snapshot_open(self.manifest.id, id).await {
                    ids.push(id);
                }
            }
        }
        match self.edit_manifest(edit).await {
            Err(CatalogError::InUse(_) | CatalogError::NotFound(_)) => Ok(()),
            result => result,
        }
    }

    /// A hidden snapshot of the current head costs no space, and serves later forks. Retiring
    /// another one makes its unfinished forks start again, so they get the creation timeout.
    /// A restore keeps the sources of its forks with `is_temporary` and a time of creation in the future.
    async fn retire_fork_sources(&mut self) -> Result<(), CatalogError> {
        let Maintainer { runtime, creation_config, .. } = self.maintainer;
        let unix_seconds = runtime.get_unix_time().as_secs();
        let outdated = self.manifest.snapshots.iter().filter(|snapshot| {
            snapshot.kind == SnapshotKind::Hidden
                && !snapshot.is_retired
                && (!snapshot.is_temporary || snapshot.created_at_unix_seconds <= unix_seconds)
                && (&snapshot.root, snapshot.size_bytes)
                    != (&self.manifest.root, self.manifest.size_bytes)
        });
        let Some(newest) = outdated.clone().next_back() else { return Ok(()) };
        if !self.is_dry_run {
            let age = unix_seconds.abs_diff(newest.created_at_unix_seconds);
            runtime.sleep(creation_config.timeout.saturating_sub(Duration::from_secs(age))).await;
        }
        let ids = outdated.map(|snapshot| snapshot.id).collect();
        self.edit_manifest(Edit::RetireSnapshots(ids)).await
    }

    /// Drops snapshots and deletes garbage. Returns what remains, as of `self.manifest`.
    async fn delete_unreferenced(&mut self) -> Result<(Inventory, Usage), CatalogError> {
        let Maintainer { object_cache, store, .. } = self.maintainer;
        if !self.is_dry_run && !self.manifest.snapshots.is_empty() {
            self.collection.request_count += 1;
            Box::pin(save_snapshot_copy(store, &self.manifest)).await?;
        }
        let mut inventory = Inventory::list(store, self.manifest.id).await?;
        if self.is_dry_run {
            inventory.pins.retain(|pin| !self.target.released_children.contains(&pin.child));
        }
        self.complete_pins(&inventory).await;
        Box::pin(self.repair_redundant_objects(&inventory)).await?;
        self.drop_unpinned_snapshots(&inventory).await?;
        let (usage, table_count) =
            self.usage_reader.read_usage(object_cache, &self.manifest, &inventory.pins).await?;
        self.collection.request_count += 1 + table_count;
        self.delete_garbage(&mut inventory, &usage).await?;
        Ok((inventory, usage))
    }

    /// Writes the origin marker and the version record, which volumes of earlier releases lack, and
    /// replaces a damaged copy of an empty list of snapshots.
    async fn repair_redundant_objects(&mut self, inventory: &Inventory) -> Result<(), ObjectError> {
        let (store, manifest) = (&self.maintainer.store, &self.manifest);
        if self.is_dry_run || manifest.state != VolumeState::Ready {
            return Ok(());
        }
        self.collection.request_count += 1;
        let is_listed = inventory.redundant_keys.contains(&get_version_record_key(manifest.id));
        repair_version_record(store, manifest, is_listed).await?;
        let origin_key = get_origin_marker_key(manifest.id, manifest.get_origin_pin());
        if !inventory.redundant_keys.contains(&origin_key) {
            self.collection.request_count += 1;
            store.create_immutable(&origin_key, Default::default()).await?;
        }
        if manifest.snapshots.is_empty()
            && inventory.redundant_keys.contains(&get_snapshot_copy_key(manifest.id))
        {
            self.collection.request_count += 1;
            save_snapshot_copy(store, manifest).await?;
        }
        Ok(())
    }

    async fn complete_pins(&mut self, inventory: &Inventory) {
        if !self.is_dry_run {
            let (request_count, error) =
                self.maintainer.complete_pins(&self.manifest, inventory).await;
            self.collection.request_count += request_count;
            self.related_volume_error = error.or(self.related_volume_error.take());
        }
    }

    async fn drop_unpinned_snapshots(&mut self, inventory: &Inventory) -> Result<(), CatalogError> {
        let review = self.maintainer.review_pins(&self.manifest, inventory).await;
        self.collection.request_count += review.request_count;
        self.related_volume_error = review.child_error.or(self.related_volume_error.take());
        // A deleted volume gets no new forks.
        if !self.is_dry_run
            && (!self.target.are_children_ignored || self.manifest.state != VolumeState::Ready)
        {
            self.collection.affected_volumes.sole_children.extend(review.sole_children);
        }
        let stale_keys = review.stale_pins.iter().flat_map(Pin::get_keys_with_child_entry);
        self.delete_keys(&stale_keys.collect::<Vec<_>>()).await?;
        let unix_time = self.maintainer.runtime.get_unix_time();
        let holds = review_holds(self.router, &self.manifest, inventory, unix_time).await;
        self.delete_keys(&holds.stale_keys).await?;
        let mut dropped_ids = review.unpinned_snapshots;
        let held_count = dropped_ids.extract_if(.., |id| holds.held_snapshots.contains(id)).count();
        if held_count > 0 {
            self.maintainer.runtime.mark_coverage("gc_held_snapshot_kept");
            self.collection.report.held_volumes.insert(self.manifest.name.clone());
        }
        let mut are_unknown_roots_dropped = self.manifest.state == VolumeState::Discarded
            && review.stale_pins.len() == inventory.pins.len();
        if !self.is_dry_run && (are_unknown_roots_dropped || !dropped_ids.is_empty()) {
            let lost_pins = match Box::pin(self.restore_lost_pins(inventory)).await {
                Ok(lost_pins) => lost_pins,
                Err(error) => {
                    self.related_volume_error = Some(error);
                    return Ok(());
                }
            };
            for pin in lost_pins {
                let pinned = self.manifest.find_pinned_snapshot(pin.snapshot);
                dropped_ids.retain(|&id| pinned.is_none_or(|snapshot| snapshot.id != id));
                are_unknown_roots_dropped = false;
            }
        }
        if !dropped_ids.is_empty() {
            self.maintainer.runtime.mark_coverage("gc_snapshots_dropped");
            self.edit_manifest(Edit::DropSnapshots(dropped_ids)).await?;
        } else if are_unknown_roots_dropped {
            self.edit_manifest(Edit::DropUnknownRoots).await?;
        }
        Ok(())
    }

    /// Returns the pins that `inventory` lacks although a fork may need them.
    async fn restore_lost_pins(&mut self, inventory: &Inventory) -> Result<Vec<Pin>, ObjectError> {
        let mut lost_pins = Vec::new();
        self.collection.request_count +=
            if self.manifest.has_child_entries { 2 } else { SHARD_COUNT };
        for pin in self.maintainer.list_expected_pins(&self.manifest).await? {
            // A live snapshot can have gained a pin since the listing.
            if self
                .manifest
                .find_pinned_snapshot(pin.snapshot)
                .map_or(self.manifest.state == VolumeState::Discarded, |it| it.is_retired)
                && inventory.pins.binary_search(&pin).is_err()
                && let Ok(Some(error)) | Err(error) =
                    self.maintainer.rewrite_required_pin(pin).await
            {
                self.related_volume_error = Some(error);
                lost_pins.push(pin);
            }
        }
        Ok(lost_pins)
    }

    /// `usage` must be that of `self.manifest`.
    async fn delete_garbage(
        &mut self,
        inventory: &mut Inventory,
        usage: &Usage,
    ) -> Result<(), CatalogError> {
        let garbage =
            inventory.remove_garbage(&self.manifest, |segment| usage.contains_key(segment));
        let (keys, sizes): (Vec<_>, Vec<_>) =
            garbage.into_iter().map(|ListedObject { key, size_bytes }| (key, size_bytes)).unzip();
        let is_tombstone = self.manifest.state == VolumeState::Tombstone;
        let redundant_keys = if is_tombstone { &inventory.redundant_keys[..] } else { &[] };
        self.delete_keys(&[&keys, redundant_keys].concat()).await?;
        self.collection.report.deleted_object_count += keys.len() as u64;
        self.collection.report.deleted_bytes += sizes.iter().sum::<u64>();
        Ok(())
    }

    /// Returns whether there was anything to compact. A dry run updates `usage` instead.
    async fn compact_segments(
        &mut self,
        inventory: &Inventory,
        usage: &mut Usage,
    ) -> Result<bool, CatalogError> {
        let Maintainer { config, runtime, store, .. } = self.maintainer;
        if self.manifest.state != VolumeState::Ready {
            return Ok(false);
        }
        // A compaction replaces map pages, which can make its own output sparse. So that output is not
        // compacted until the content changes, and each older segment is emptied at most once.
        let digest = self.manifest.compute_content_digest(inventory.pins.len());
        let last_candidate = inventory.segment_sizes.keys().next_back().copied();
        let bound = (self.manifest.compaction_bound.filter(|bound| bound.digest == digest))
            .unwrap_or(CompactionBound { digest, last_candidate });
        let mut plan = config.policy.plan_compaction(
            usage,
            &inventory.segment_sizes,
            bound.last_candidate,
            config.min_reclaimed_bytes,
        );
        if let Some(origin) = self.manifest.origin.filter(|origin| origin.is_pin_required) {
            self.collection.request_count += 1;
            let inherited = match read_manifest(store, origin.volume).await {
                Ok(parent) => {
                    self.maintainer
                        .plan_inherited_copy(&self.manifest, &parent, origin, usage)
                        .await?
                }
                Err(error) => {
                    self.related_volume_error = Some(error);
                    BTreeMap::new()
                }
            };
            if !inherited.is_empty() {
                runtime.mark_coverage("gc_inherited_blocks_copied");
            }
            let is_shared = inherited.keys().any(|segment| usage[segment].sharing != Sharing::None);
            if is_shared { &mut plan.shared } else { &mut plan.unshared }.extend(inherited);
        }
        let tasks = create_tasks(&plan, config.max_task_segment_count);
        let has_work = !tasks.is_empty();
        if has_work
            && !self.is_dry_run
            && self.manifest.compaction_bound != Some(bound)
            && store.is_feature_active(Feature::MaintenanceRecords)
        {
            self.edit_manifest(Edit::SetCompactionBound(bound)).await?;
        }
        for task in tasks {
            if self.is_dry_run {
                self.collection.report.rewritten_bytes += task.live_bytes;
                usage.retain(|segment, _| !task.segments.contains(segment));
                continue;
            }
            let root_count = if task.is_shared { self.manifest.snapshots.len() as u64 } else { 1 };
            self.collection.request_count +=
                REQUESTS_PER_COMPACTION * root_count.min(MAX_CHARGED_ROOT_COUNT);
            match self.router.compact_volume(self.manifest.id, task).await {
                Ok(rewritten_bytes) => self.collection.report.rewritten_bytes += rewritten_bytes,
                // The volume was deleted meanwhile.
                Err(CatalogError::NotFound(_)) => break,
                Err(error @ CatalogError::Damaged(_)) => {
                    self.compaction_error.get_or_insert(error);
                }
                Err(error) => return Err(error),
            }
        }
        Ok(has_work)
    }

    /// A manifest references only what its predecessor did, or new segments of its own volume. So
    /// once no root references an inherited segment, none ever will.
    async fn release_origin(&mut self, usage: &Usage) -> Result<(), CatalogError> {
        let child = self.manifest.id;
        let Some(origin) = self.manifest.origin.filter(|origin| origin.is_pin_required) else {
            return Ok(());
        };
        let pin = Pin { parent: origin.volume, snapshot: origin.snapshot, child };
        if usage.keys().any(|segment| segment.volume != child) {
            if !self.is_dry_run {
                self.collection.request_count += 1;
                let loss = self.maintainer.restore_pin(pin).await?;
                self.related_volume_error = loss.or(self.related_volume_error.take());
            }
            return Ok(());
        }
        self.maintainer.runtime.mark_coverage("gc_pin_removed");
        // A fork that was abandoned has not recorded the hidden snapshot that it may have pinned.
        let pins = if pin.snapshot == SnapshotId::default() {
            self.collection.request_count += 1;
            self.maintainer.list_pins_of_child(origin.volume, child).await?
        } else {
            vec![pin]
        };
        self.delete_keys(&Vec::from_iter(pins.iter().flat_map(Pin::get_keys_with_child_entry)))
            .await?;
        self.collection
            .affected_volumes
            .unpinned_parents
            .entry(origin.volume)
            .or_default()
            .insert(child);
        // The manifest tells the parent's collector that a late duplicate of the pin is stale.
        self.edit_manifest(Edit::ReleaseOrigin).await
    }

    async fn edit_manifest(&mut self, edit: Edit) -> Result<(), CatalogError> {
        if self.is_dry_run {
            return edit.apply(&self.maintainer.runtime, &mut self.manifest.value).map(drop);
        }
        self.collection.request_count += 1;
        self.router.edit_volume(self.manifest.clone(), edit).await?;
        Ok(self.reload_manifest().await?)
    }

    async fn reload_manifest(&mut self) -> Result<(), ObjectError> {
        self.collection.request_count += 1;
        self.manifest = read_manifest(&self.maintainer.store, self.manifest.id).await?;
        Ok(())
    }

    async fn delete_keys(&mut self, keys: &[String]) -> Result<(), CatalogError> {
        if !self.is_dry_run && !keys.is_empty() {
            self.collection.request_count += 1;
            self.maintainer.store.delete(keys).await.map_err(ObjectError::from)?;
        }
        Ok(())
    }
}
