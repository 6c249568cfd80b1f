//! Verification of one volume from the store alone.

use std::collections::{BTreeMap, BTreeSet};

use futures::future::{OptionFuture, join_all};
use futures::{StreamExt, TryStreamExt, stream};
use snapdisk_blockmap::map::read_segment_table;
use snapdisk_catalog::{find_missing_index_key, is_filter_entry_lost, read_indexed_manifest};
use snapdisk_format::catalog::{IndexEntry, NameRecord, Pin, get_name_key};
use snapdisk_format::envelope::VersionRecord;
use snapdisk_format::keys::{
    get_manifest_key, get_object_key, get_snapshot_copy_key, get_version_record_key,
};
use snapdisk_format::manifest::{Manifest, VolumeState};
use snapdisk_format::root::Root;
use snapdisk_format::{DecodeError, LogId, ObjectId, SegmentId, SnapshotId, VolumeId};
use snapdisk_model::{CheckReport, Problem};
use snapdisk_records::{ObjectError, read_manifest, read_record, read_required_record};

use crate::Maintainer;
use crate::check_root::{RootComparison, report_inconsistency};
use crate::forks::find_required_pin;
use crate::inventory::Inventory;

/// Each further attempt requires that a root was replaced and collected during the last one.
const MAX_ATTEMPT_COUNT: u32 = 10;
/// Their segment tables are in memory together.
const MAX_CONCURRENT_ROOTS: usize = 16;
const MAX_CONCURRENT_LISTINGS: usize = 8;
/// The missing segments of one volume that are named, beyond the first damage of each root.
const MAX_NAMED_SEGMENT_COUNT: usize = 256;

#[derive(Clone, Debug, Default, serde::Serialize, serde::Deserialize)]
pub struct VolumeCheck {
    pub report: CheckReport,
    /// The logs that may hold saved writes of the volume, for [`Maintainer::check_log`].
    pub logs: BTreeSet<LogId>,
    /// The volume whose snapshot this one pins.
    pub parent: Option<VolumeId>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum CheckScope {
    AllContent,
    ChangesSinceFork,
}

/// Checks the roots of one manifest, each as a difference from the last good one.
struct RootChecker<'a> {
    maintainer: &'a Maintainer,
    manifest: &'a Manifest,
    inventories: &'a mut BTreeMap<VolumeId, Inventory>,
    is_pin_verified: bool,
    referenced_segments: BTreeSet<SegmentId>,
    base: Root,
    /// The live bytes of each segment in `base`, counted from its map.
    base_table: BTreeMap<SegmentId, u64>,
}

/// Damage that was found in a root, or on the way to it from `base`.
struct Finding {
    roots: [Root; 2],
    message: String,
    error: ObjectError,
}

/// What the attempts of one check share.
#[derive(Default)]
struct CheckProgress {
    /// The checks of the volume's forks omit what they have inherited from its retired roots.
    is_incremental: bool,
    /// Inherited segments are older than the fork, so the listings of ancestors stay valid.
    inventories: BTreeMap<VolumeId, Inventory>,
    /// The snapshots, and with `None` the head, whose blocks need not be read again.
    verified_roots: BTreeSet<Option<SnapshotId>>,
}

impl Maintainer {
    /// Verifies every page of every root, that every reference resolves, and that each segment
    /// table, on which collection relies, agrees with its map. `verify_data` adds all blocks.
    pub async fn check_volume(
        &self,
        id: VolumeId,
        indexed_name: Option<&str>,
        verify_data: bool,
    ) -> VolumeCheck {
        self.run_check(id, indexed_name, verify_data, CheckScope::AllContent).await
    }

    /// Like [`Self::check_volume`], but omits the content that a fork shares with its pinned
    /// snapshot, which the check of its parent covers. So its cost does not depend on the fork depth.
    pub async fn check_volume_incrementally(
        &self,
        id: VolumeId,
        indexed_name: Option<&str>,
        verify_data: bool,
    ) -> VolumeCheck {
        self.run_check(id, indexed_name, verify_data, CheckScope::ChangesSinceFork).await
    }

    async fn run_check(
        &self,
        id: VolumeId,
        indexed_name: Option<&str>,
        verify_data: bool,
        scope: CheckScope,
    ) -> VolumeCheck {
        let mut name = indexed_name.map_or_else(|| id.to_string(), str::to_owned);
        let mut check = VolumeCheck::default();
        let result = self.find_damage(id, verify_data, scope, &mut name, &mut check).await;
        check.report.problems = result.unwrap_or_else(|error| {
            let is_unverified = !error.is_damage();
            vec![Problem { volume: name, message: error.to_string(), is_unverified }]
        });
        check
    }

    async fn find_damage(
        &self,
        id: VolumeId,
        verify_data: bool,
        mut scope: CheckScope,
        name: &mut String,
        check: &mut VolumeCheck,
    ) -> Result<Vec<Problem>, ObjectError> {
        let entry = IndexEntry { name: name.clone(), volume: id };
        let Some(manifest) = read_indexed_manifest(&self.store, &entry).await? else {
            return Ok(Vec::new());
        };
        let mut manifest = manifest.value;
        check.parent = find_required_pin(&manifest).map(|pin| pin.parent);
        // The name of a deleted volume may denote another one.
        *name = match manifest.state {
            VolumeState::Ready => manifest.name.clone(),
            _ => format!("deleted volume {id} (formerly {})", manifest.name),
        };
        let is_incremental = scope == CheckScope::ChangesSinceFork;
        let mut progress = CheckProgress { is_incremental, ..CheckProgress::default() };
        for _ in 0..MAX_ATTEMPT_COUNT {
            let owner_log = manifest.get_owner_log().into_iter();
            check.logs = owner_log.chain(manifest.replay.iter().map(|source| source.log)).collect();
            let findings = self
                .check_manifest(&manifest, verify_data, scope, &mut progress, &mut check.report)
                .await?;
            if findings.is_empty() {
                return Ok(Vec::new());
            }
            // A root that is no longer listed may have been collected.
            let current = read_manifest(&self.store, id).await?.value;
            let is_listed = |root: &Root| {
                root.page.is_none() || current.iterate_roots().any(|listed| listed == root)
            };
            let (mut confirmed, mut is_any_root_listed) = (Vec::new(), false);
            for Finding { roots, message, error } in findings {
                is_any_root_listed |= is_listed(&roots[1]);
                let is_of_root = roots != <[Root; 2]>::default();
                if current.state == manifest.state
                    && (is_of_root || current.spill == manifest.spill)
                    && (roots.iter().all(is_listed)
                        || self.is_damage_confirmed(&current, &error).await)
                {
                    let is_unverified = !error.is_damage();
                    confirmed.push(Problem { volume: name.clone(), message, is_unverified });
                }
            }
            // The damage may be in a part of the pinned snapshot that the fork does not use.
            if scope == CheckScope::ChangesSinceFork
                && manifest.origin.is_some()
                && (is_any_root_listed || !confirmed.is_empty())
            {
                (scope, manifest) = (CheckScope::AllContent, current);
                progress.verified_roots.clear();
                continue;
            }
            if !confirmed.is_empty() {
                return Ok(confirmed);
            }
            manifest = current;
        }
        let message =
            format!("not verified: a root was collected in each of {MAX_ATTEMPT_COUNT} attempts");
        Ok(vec![Problem { volume: name.clone(), message, is_unverified: true }])
    }

    /// Returns the root and the segment table of the snapshot that `manifest` pins. The parent's own
    /// check reports why they cannot be read.
    async fn read_pinned_root(
        &self,
        manifest: &Manifest,
    ) -> Option<(Root, BTreeMap<SegmentId, u64>)> {
        let origin = manifest.origin.filter(|origin| origin.is_pin_required)?;
        let parent = read_manifest(&self.store, origin.volume).await.ok()?;
        let root = parent.find_pinned_snapshot(origin.snapshot)?.root.clone();
        let table = read_segment_table(&self.object_cache, &root).await.ok()?;
        Some((root, table))
    }

    async fn check_manifest(
        &self,
        manifest: &Manifest,
        verify_data: bool,
        scope: CheckScope,
        CheckProgress { is_incremental, inventories, verified_roots }: &mut CheckProgress,
        report: &mut CheckReport,
    ) -> Result<Vec<Finding>, ObjectError> {
        // The difference between the pinned snapshot and an empty root would be the whole map.
        let has_content = manifest.iterate_roots().any(|root| root.page.is_some());
        let (base, base_table) = match scope == CheckScope::ChangesSinceFork && has_content {
            true => self.read_pinned_root(manifest).await.unwrap_or_default(),
            false => Default::default(),
        };
        inventories.insert(manifest.id, Inventory::list(&self.store, manifest.id).await?);
        let mut checker = RootChecker {
            maintainer: self,
            manifest,
            inventories,
            is_pin_verified: false,
            referenced_segments: BTreeSet::new(),
            base,
            base_table,
        };
        let (mut findings, mut named_keys) = (Vec::new(), BTreeSet::new());
        let snapshots = manifest.snapshots.iter().map(|snapshot| {
            let prefix = if snapshot.is_retired { "deleted " } else { "" };
            (
                &snapshot.root,
                Some(snapshot.id),
                format!("{prefix}snapshot {} {:?}", snapshot.id, snapshot.name),
            )
        });
        let roots: Vec<_> =
            snapshots.chain([(&manifest.root, None, "current content".to_owned())]).collect();
        for group in roots.chunks(MAX_CONCURRENT_ROOTS) {
            // Unless there is damage, each root's base is its predecessor.
            let bases: Vec<_> = std::iter::once(checker.base.clone())
                .chain(group.iter().map(|&(root, ..)| root.clone()))
                .collect();
            let comparisons = bases.iter().zip(group).map(|(base, &(root, id, _))| {
                let verify_data = verify_data && !verified_roots.contains(&id);
                OptionFuture::from(
                    (base != root).then(|| self.compare_roots(manifest, base, root, verify_data)),
                )
            });
            let comparisons = join_all(comparisons.collect::<Vec<_>>()).await;
            for (((root, id, description), base), comparison) in
                group.iter().zip(&bases).zip(comparisons)
            {
                let roots = [checker.base.clone(), (*root).clone()];
                let verify_data = verify_data && !verified_roots.contains(id);
                let result = match checker.check_root(root, base, comparison, verify_data).await {
                    Ok(()) => checker.check_pin(manifest).await,
                    Err(error) => {
                        let missing_keys = checker.list_missing_segments(root).await;
                        // Of a retired root without a gateway, only a collection needs the table. Each
                        // of its forks reports the damage in the part that it uses.
                        let snapshot = id.and_then(|id| manifest.find_snapshot(id));
                        let Inventory { holds, leases, .. } = &checker.inventories[&manifest.id];
                        let is_held = !manifest.is_deletion_forced
                            && (holds.iter().any(|hold| Some(hold.snapshot) == *id)
                                || leases.iter().any(|lease| Some(lease.snapshot) == *id));
                        if !*is_incremental
                            && !is_held
                            && missing_keys.is_ok()
                            && snapshot.is_some_and(|snapshot| snapshot.is_retired)
                        {
                            continue;
                        }
                        for key in missing_keys.into_iter().flatten() {
                            let is_new = named_keys.len() < MAX_NAMED_SEGMENT_COUNT
                                && named_keys.insert(key.clone());
                            let other = ObjectError::Missing { key };
                            if is_new && other != error {
                                let message = format!("{description}: {other}");
                                findings.push(Finding {
                                    roots: roots.clone(),
                                    message,
                                    error: other,
                                });
                            }
                        }
                        Err(error)
                    }
                };
                if let Err(error) = result {
                    findings.push(Finding {
                        roots,
                        message: format!("{description}: {error}"),
                        error,
                    });
                } else {
                    verified_roots.insert(*id);
                }
            }
        }
        if let Err(error) = self.check_spill(manifest, verify_data).await {
            let message = format!("writes after the last checkpoint: {error}");
            findings.push(Finding { roots: Default::default(), message, error });
        }
        if let Err(error) = self.check_name(manifest).await {
            findings.push(Finding { roots: Default::default(), message: error.to_string(), error });
        }

        let mut inventory = checker.inventories.remove(&manifest.id).unwrap_or_default();
        let copy_key = get_snapshot_copy_key(manifest.id);
        if manifest.state == VolumeState::Ready
            && inventory.redundant_keys.contains(&copy_key)
            && let Err(error) = read_record::<Manifest>(&self.store, &copy_key).await
        {
            let message = format!("copy of the snapshots, which `gc` rewrites: {error}");
            findings.push(Finding { roots: Default::default(), message, error });
        }
        let version_key = get_version_record_key(manifest.id);
        if manifest.state == VolumeState::Ready
            && inventory.redundant_keys.contains(&version_key)
            && let Err(error) = read_record::<VersionRecord>(&self.store, &version_key).await
        {
            let message = format!("version record, which `gc` rewrites: {error}");
            findings.push(Finding { roots: Default::default(), message, error });
        }
        *report = CheckReport {
            volume_count: u64::from(manifest.state == VolumeState::Ready),
            snapshot_count: manifest.iterate_visible_snapshots().count() as u64,
            object_count: inventory.segment_sizes.len() as u64,
            ..CheckReport::default()
        };
        // A damaged root may reference more than was seen.
        if findings.is_empty() {
            let leaked =
                inventory.remove_garbage(manifest, |id| checker.referenced_segments.contains(id));
            report.leaked_object_count = leaked.len() as u64;
            report.leaked_bytes = leaked.iter().map(|object| object.size_bytes).sum();
        }
        Ok(findings)
    }

    async fn check_name(&self, manifest: &Manifest) -> Result<(), ObjectError> {
        if manifest.state != VolumeState::Ready {
            return Ok(());
        }
        if let Some(key) = find_missing_index_key(&self.store, manifest).await? {
            return Err(ObjectError::Missing { key });
        }
        let key = get_name_key(&manifest.name);
        let NameRecord { volume } = read_required_record(&self.store, &key).await?.value;
        if volume != manifest.id {
            let message = format!("it names volume {volume}, expected {}", manifest.id);
            return Err(report_inconsistency(key, message));
        }
        for key in manifest.list_filter_index_keys() {
            if is_filter_entry_lost(&self.store, manifest.id, &key).await? {
                return Err(ObjectError::Missing { key });
            }
        }
        Ok(())
    }
}

impl RootChecker<'_> {
    /// `early` is the comparison of `root` with `early_base`, which applies if that is the base.
    async fn check_root(
        &mut self,
        root: &Root,
        early_base: &Root,
        early: Option<Result<RootComparison, ObjectError>>,
        verify_data: bool,
    ) -> Result<(), ObjectError> {
        if *root == self.base {
            return Ok(());
        }
        let comparison = match early.filter(|_| *early_base == self.base) {
            Some(comparison) => comparison?,
            None => {
                self.maintainer.compare_roots(self.manifest, &self.base, root, verify_data).await?
            }
        };
        let is_added =
            |id: &&SegmentId| comparison.required_lengths.contains_key(&ObjectId::Segment(**id));
        let volumes: Vec<_> =
            comparison.table.keys().filter(is_added).map(|id| id.volume).collect();
        self.list_inventories(volumes.into_iter()).await?;
        for (&object, &required_length) in &comparison.required_lengths {
            self.check_length(object, required_length).await?;
        }
        comparison.check_table(root, &self.base_table)?;
        self.referenced_segments.extend(comparison.table.keys());
        (self.base, self.base_table) = (root.clone(), comparison.table);
        Ok(())
    }

    /// Returns the keys of the segments in the table of `root` that do not exist.
    async fn list_missing_segments(&mut self, root: &Root) -> Result<Vec<String>, ObjectError> {
        let table = read_segment_table(&self.maintainer.object_cache, root).await?;
        self.referenced_segments.extend(table.keys());
        let mut keys = Vec::new();
        for segment in table.into_keys() {
            if !self.get_inventory(segment.volume).await?.segment_sizes.contains_key(&segment) {
                keys.push(get_object_key(ObjectId::Segment(segment)));
            }
        }
        Ok(keys)
    }

    async fn check_length(
        &mut self,
        object: ObjectId,
        expected_length: u64,
    ) -> Result<(), ObjectError> {
        let key = get_object_key(object);
        let ObjectId::Segment(segment) = object else {
            return Err(report_inconsistency(key, "a root references this log entry".to_owned()));
        };
        match self.get_inventory(segment.volume).await?.segment_sizes.get(&segment) {
            None => Err(ObjectError::Missing { key }),
            Some(&length) if length < expected_length => {
                let (length, expected_length) = (length as usize, expected_length as usize);
                Err(ObjectError::Corrupt {
                    key,
                    cause: DecodeError::Truncated { length, expected_length },
                })
            }
            Some(_) => Ok(()),
        }
    }

    /// Without its pin, the parent's collector would delete what `self.base` has inherited.
    async fn check_pin(&mut self, manifest: &Manifest) -> Result<(), ObjectError> {
        if self.base_table.keys().all(|segment| segment.volume == manifest.id) {
            return Ok(());
        }
        let Some(origin) = manifest.origin.filter(|origin| origin.is_pin_required) else {
            let cause = "it references inherited segments without a pin".to_owned();
            return Err(report_inconsistency(get_manifest_key(manifest.id), cause));
        };
        let pin = Pin { parent: origin.volume, snapshot: origin.snapshot, child: manifest.id };
        if self.is_pin_verified || self.maintainer.store.get(&pin.get_key()).await?.is_some() {
            self.is_pin_verified = true;
            Ok(())
        } else {
            Err(ObjectError::Missing { key: pin.get_key() })
        }
    }

    async fn get_inventory(&mut self, volume: VolumeId) -> Result<&Inventory, ObjectError> {
        self.list_inventories([volume].into_iter()).await?;
        Ok(&self.inventories[&volume])
    }

    async fn list_inventories(
        &mut self,
        volumes: impl Iterator<Item = VolumeId>,
    ) -> Result<(), ObjectError> {
        let store = &self.maintainer.store;
        let missing: BTreeSet<_> =
            volumes.filter(|id| !self.inventories.contains_key(id)).collect();
        let list =
            |id| async move { Inventory::list_objects(store, id).await.map(|found| (id, found)) };
        let listings = stream::iter(missing).map(list).buffered(MAX_CONCURRENT_LISTINGS);
        self.inventories.extend(listings.try_collect::<Vec<_>>().await?);
        Ok(())
    }
}
