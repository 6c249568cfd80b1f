//! The parent's and the child's view of fork pins.

use std::collections::{BTreeMap, BTreeSet};

use futures::future::join_all;
use snapdisk_blockmap::map::read_segment_table;
use snapdisk_catalog::write_pin;
use snapdisk_format::catalog::Pin;
use snapdisk_format::manifest::{ForkOrigin, Manifest, VolumeState};
use snapdisk_format::root::Root;
use snapdisk_format::{SegmentId, SnapshotId, VolumeId};
use snapdisk_records::ObjectError;

use crate::Maintainer;
use crate::inventory::Inventory;
use crate::usage::{Sharing, Usage};

const MAX_CONCURRENT_CHILD_READS: usize = 64;
/// The child's manifest, and both objects.
const REQUESTS_PER_PIN_REPAIR: u64 = 3;

/// The result of reading the forks that have pins on one volume.
#[derive(Default)]
pub(crate) struct PinReview {
    /// Their children will never need them.
    pub stale_pins: Vec<Pin>,
    /// Retired, and without a required pin.
    pub unpinned_snapshots: Vec<SnapshotId>,
    /// Each is the only child of a retired snapshot, and may free it by copying.
    pub sole_children: Vec<VolumeId>,
    /// The error of a child's manifest that could not be read. Its pin counts as required.
    pub child_error: Option<ObjectError>,
    pub request_count: u64,
}

/// Both conditions are permanent.
pub(crate) fn is_pin_stale(child: &Manifest) -> bool {
    child.state == VolumeState::Tombstone
        || child.origin.is_some_and(|origin| !origin.is_pin_required)
}

impl Maintainer {
    /// `inventory` must have been listed after `manifest` was read: a fork whose pin it lacks will
    /// find its snapshot retired.
    pub(crate) async fn review_pins(
        &self,
        manifest: &Manifest,
        inventory: &Inventory,
    ) -> PinReview {
        let snapshots: BTreeMap<_, _> =
            manifest.snapshots.iter().map(|snapshot| (snapshot.root_id, snapshot)).collect();
        let retired = snapshots.iter().filter(|(_, snapshot)| snapshot.is_retired);
        let mut pins_by_snapshot: BTreeMap<_, Vec<Pin>> =
            retired.map(|(&root_id, _)| (root_id, Vec::new())).collect();
        for &pin in &inventory.pins {
            pins_by_snapshot.entry(pin.snapshot).or_default().push(pin);
        }
        let pins_by_snapshot: Vec<_> = pins_by_snapshot.into_iter().collect();
        let mut review = PinReview::default();
        for group in pins_by_snapshot.chunks(MAX_CONCURRENT_CHILD_READS) {
            let stale_counts =
                join_all(group.iter().map(|(_, pins)| self.count_leading_stale_pins(pins)));
            for ((root_id, pins), (stale_count, error)) in group.iter().zip(stale_counts.await) {
                review.request_count += pins.len().min(stale_count + 1) as u64;
                review.stale_pins.extend(&pins[..stale_count]);
                // Stale pins only prevent the compaction of a live snapshot.
                if snapshots.get(root_id).is_some_and(|snapshot| !snapshot.is_retired) {
                    continue;
                }
                match pins[stale_count..] {
                    [] => review
                        .unpinned_snapshots
                        .extend(snapshots.get(root_id).map(|found| found.id)),
                    [pin] if error.is_none() => review.sole_children.push(pin.child),
                    _ => {}
                }
                review.child_error = review.child_error.or(error);
            }
        }
        review
    }

    /// Gives each pin of `inventory` its missing objects, or deletes it if it is stale. Also deletes
    /// the stale child entries that have no pin. Returns the number of requests and the first error.
    pub(crate) async fn complete_pins(
        &self,
        manifest: &Manifest,
        inventory: &Inventory,
    ) -> (u64, Option<ObjectError>) {
        let Inventory { pins, child_entries, incomplete_pins, .. } = inventory;
        let lacks_entry =
            |pin: &&Pin| manifest.has_child_entries && child_entries.binary_search(pin).is_err();
        let has_pin = |pin: &Pin| pins.binary_search(pin).is_ok();
        let incomplete: BTreeSet<_> = (incomplete_pins.iter())
            .chain(pins.iter().filter(lacks_entry))
            .chain(child_entries.iter().filter(|entry| !has_pin(entry)))
            .copied()
            .collect();
        let mut first_error = None;
        for group in Vec::from_iter(&incomplete).chunks(MAX_CONCURRENT_CHILD_READS) {
            let repairs = group.iter().map(|&&pin| self.complete_pin(pin, has_pin(&pin)));
            first_error = first_error.or(join_all(repairs).await.into_iter().find_map(Result::err));
        }
        (REQUESTS_PER_PIN_REPAIR * incomplete.len() as u64, first_error)
    }

    /// The loss of both objects is left to [`Self::rewrite_required_pin`], which reports it.
    async fn complete_pin(&self, pin: Pin, has_object: bool) -> Result<(), ObjectError> {
        match self.read_related_manifest(pin.child).await {
            Ok(child) if is_pin_stale(&child) => {
                Ok(self.store.delete(&pin.get_keys_with_child_entry()).await?)
            }
            Ok(child) if child.state == VolumeState::Creating => Ok(()),
            Err(error) if !error.is_damage() => Err(error),
            _ if !has_object => Ok(()),
            _ => {
                self.runtime.mark_coverage("gc_pin_completed");
                write_pin(&self.store, pin).await
            }
        }
    }

    /// Rewrites `pin` if it is missing although its child references an inherited segment.
    /// Returns the loss that it has repaired, if any.
    pub(crate) async fn restore_pin(&self, pin: Pin) -> Result<Option<ObjectError>, ObjectError> {
        match self.store.get(&pin.get_key()).await? {
            Some(_) => Ok(None),
            None => self.rewrite_required_pin(pin).await,
        }
    }

    pub(crate) async fn list_pins_of_child(
        &self,
        parent: VolumeId,
        child: VolumeId,
    ) -> Result<Vec<Pin>, ObjectError> {
        let objects = self.store.list_all(&Pin::get_prefix(parent), None).await?;
        let pins = objects.iter().filter_map(|object| Pin::parse_key(&object.key));
        Ok(pins.filter(|pin| pin.child == child).collect())
    }

    /// One required pin keeps a snapshot, so a snapshot with thousands of forks costs one read.
    async fn count_leading_stale_pins(&self, pins: &[Pin]) -> (usize, Option<ObjectError>) {
        let mut stale_count = 0;
        while stale_count < pins.len() {
            let read_count = stale_count.clamp(1, MAX_CONCURRENT_CHILD_READS);
            let reads = pins[stale_count..].iter().take(read_count).map(|pin| async {
                self.read_related_manifest(pin.child).await.map(|child| is_pin_stale(&child))
            });
            for is_stale in join_all(reads).await {
                if is_stale != Ok(true) {
                    return (stale_count, is_stale.err());
                }
                stale_count += 1;
            }
        }
        (stale_count, None)
    }

    /// Returns the inherited segments, with their live bytes, if copying them frees
    /// more than it costs or ends a long chain of deleted ancestors. Otherwise returns none.
    pub(crate) async fn plan_inherited_copy(
        &self,
        child: &Manifest,
        parent: &Manifest,
        origin: ForkOrigin,
        usage: &Usage,
    ) -> Result<BTreeMap<SegmentId, u64>, ObjectError> {
        let inherited = usage.iter().filter(|(segment, _)| segment.volume != child.id);
        let segments: BTreeMap<_, _> =
            inherited.clone().map(|(&segment, usage)| (segment, usage.live_bytes)).collect();
        if segments.is_empty()
            || inherited.clone().any(|(_, usage)| usage.sharing == Sharing::Forks)
        {
            return Ok(BTreeMap::new());
        }
        let Some(snapshot) =
            parent.find_pinned_snapshot(origin.snapshot).filter(|found| found.is_retired)
        else {
            return Ok(BTreeMap::new());
        };
        let (snapshot_table, parent_head_table, parent_inventory) = futures::try_join!(
            read_segment_table(&self.object_cache, &snapshot.root),
            read_segment_table(&self.object_cache, &parent.root),
            Inventory::list(&self.store, parent.id),
        )?;
        let copied_bytes = segments.values().sum::<u64>();
        let is_copy_cheaper = |kept_tables: &[&BTreeMap<SegmentId, u64>], child_count: usize| {
            let freed_bytes: u64 = snapshot_table
                .iter()
                .filter(|(segment, _)| !kept_tables.iter().any(|table| table.contains_key(segment)))
                .map(|(segment, live_bytes)| {
                    parent_inventory.segment_sizes.get(segment).unwrap_or(live_bytes)
                })
                .sum();
            // The snapshot is freed only when each of its children has copied, probably as much.
            let copied_bytes = copied_bytes.saturating_mul(child_count as u64);
            copied_bytes < freed_bytes / 2
                && freed_bytes - copied_bytes >= self.config.min_reclaimed_bytes
        };
        let pins = &parent_inventory.pins;
        let child_count = pins.iter().filter(|pin| pin.snapshot == origin.snapshot).count();
        let mut is_mostly_unused = is_copy_cheaper(&[&parent_head_table], child_count);
        // Unless the forks of all snapshots copy, the segments that these share remain.
        if is_mostly_unused && !is_copy_cheaper(&[&parent_head_table], pins.len()) {
            let [older, newer] = find_pinned_neighbors(parent, pins, origin.snapshot);
            let (older_table, newer_table) = futures::try_join!(
                read_segment_table(&self.object_cache, &older),
                read_segment_table(&self.object_cache, &newer),
            )?;
            is_mostly_unused =
                is_copy_cheaper(&[&parent_head_table, &older_table, &newer_table], child_count);
        }
        let is_chain_deep = parent.state == VolumeState::Deleted
            && pins.len() == 1
            && origin.depth >= self.config.max_deleted_chain_depth
            && self.is_copy_likely_to_end(child, parent, copied_bytes);
        Ok(if is_mostly_unused || is_chain_deep { segments } else { BTreeMap::new() })
    }

    /// A copy that the next generation's fork interrupts frees nothing, and that fork keeps it too.
    /// `child` is expected to live as long as `parent` did or, once it is older, as long again.
    fn is_copy_likely_to_end(
        &self,
        child: &Manifest,
        parent: &Manifest,
        copied_bytes: u64,
    ) -> bool {
        let created_at = child.created_at_unix_seconds;
        let age = self.runtime.get_unix_time().as_secs().abs_diff(created_at);
        let remaining_seconds = created_at.abs_diff(parent.created_at_unix_seconds).abs_diff(age);
        remaining_seconds >= copied_bytes / self.config.bytes_per_second.max(1) * 2
    }
}

/// Returns the roots that are pinned next to `root_id`, or empty ones. A segment belongs to
/// consecutive snapshots, so if other pinned ones reference it, usually one of these does too.
fn find_pinned_neighbors(parent: &Manifest, pins: &[Pin], root_id: SnapshotId) -> [Root; 2] {
    let ids = pins.iter().map(|pin| pin.snapshot);
    [ids.clone().filter(|&id| id < root_id).max(), ids.filter(|&id| id > root_id).min()].map(|id| {
        let snapshot = id.and_then(|id| parent.find_pinned_snapshot(id));
        snapshot.map(|snapshot| snapshot.root.clone()).unwrap_or_default()
    })
}
