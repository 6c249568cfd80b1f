//! The objects that exist under one volume's prefix.

use std::collections::BTreeMap;

use snapdisk_format::catalog::{Pin, SnapshotLease, get_volume_prefix, parse_origin_marker_key};
use snapdisk_format::keys::{
    get_manifest_key, get_object_key, get_snapshot_copy_key, get_version_prefix,
    get_working_set_key, parse_object_key,
};
use snapdisk_format::manifest::{Manifest, VolumeState};
use snapdisk_format::snapshot_hold::SnapshotHold;
use snapdisk_format::tenant::LabelEntry;
use snapdisk_format::{Epoch, ObjectId, SegmentId, SegmentPosition, VolumeId};
use snapdisk_records::ObjectError;
use snapdisk_store::{CompleteListing, ListedObject, Store};

#[derive(Default)]
pub(crate) struct Inventory {
    pub segment_sizes: BTreeMap<SegmentId, u64>,
    pub pins: Vec<Pin>,
    /// Those of `pins` that have only one of their two objects.
    pub incomplete_pins: Vec<Pin>,
    /// In ascending order.
    pub child_entries: Vec<Pin>,
    pub holds: Vec<SnapshotHold>,
    pub leases: Vec<SnapshotLease>,
    /// The entries in the index of labels that have a marker.
    pub label_entries: Vec<LabelEntry>,
    pub working_set: Option<ListedObject>,
    /// The origin marker, the version record and the copy of the snapshots.
    pub redundant_keys: Vec<String>,
    /// Without the manifest, the listing does not prove the absence of a pin.
    has_manifest: bool,
}

impl Inventory {
    /// Also succeeds for a volume whose manifest is lost.
    pub async fn list_objects(store: &Store, volume: VolumeId) -> Result<Self, ObjectError> {
        let (prefix, manifest_key) = (get_volume_prefix(volume), get_manifest_key(volume));
        Ok(Self::parse_listing(volume, &store.list_with_known_key(&prefix, &manifest_key).await?))
    }

    /// Ignores keys that this release does not know, so they are never deleted.
    fn parse_listing(volume: VolumeId, listing: &CompleteListing) -> Self {
        let mut inventory = Self::default();
        let mut pin_object_counts = BTreeMap::<Pin, usize>::new();
        let manifest_key = get_manifest_key(volume);
        for object in listing.iter() {
            if object.key == manifest_key {
                inventory.has_manifest = true;
            } else if let Some(ObjectId::Segment(segment)) = parse_object_key(&object.key) {
                inventory.segment_sizes.insert(segment, object.size_bytes);
            } else if let Some(pin) = Pin::parse_key(&object.key) {
                *pin_object_counts.entry(pin).or_default() += 1;
            } else if let Some(pin) = Pin::parse_child_entry_key(&object.key) {
                inventory.child_entries.push(pin);
            } else if let Some(hold) = SnapshotHold::parse_key(&object.key) {
                inventory.holds.push(hold);
            } else if let Some(lease) = SnapshotLease::parse_key(&object.key) {
                inventory.leases.push(lease);
            } else if let Some(entry) = LabelEntry::parse_marker_key(volume, &object.key) {
                inventory.label_entries.push(entry);
            } else if object.key == get_working_set_key(volume) {
                inventory.working_set = Some(object.clone());
            } else if object.key == get_snapshot_copy_key(volume)
                || parse_origin_marker_key(&object.key).is_some()
                || object.key.starts_with(&get_version_prefix(volume))
            {
                inventory.redundant_keys.push(object.key.clone());
            }
        }
        for (pin, object_count) in pin_object_counts {
            inventory.pins.push(pin);
            inventory.incomplete_pins.extend((object_count == 1).then_some(pin));
        }
        inventory.child_entries.sort_unstable();
        inventory.leases.sort_unstable();
        inventory
    }

    /// Like [`Inventory::list_objects`], but fails unless the result has every pin.
    pub async fn list(store: &Store, volume: VolumeId) -> Result<Self, ObjectError> {
        let inventory =
            Some(Self::list_objects(store, volume).await?).filter(|found| found.has_manifest);
        inventory.ok_or_else(|| ObjectError::Missing { key: get_manifest_key(volume) })
    }

    /// Removes and returns the objects that neither `manifest` nor any later manifest can reference.
    /// `is_referenced` must cover all roots of that same `manifest`.
    pub fn remove_garbage(
        &mut self,
        manifest: &Manifest,
        is_referenced: impl Fn(&SegmentId) -> bool,
    ) -> Vec<ListedObject> {
        let watermark = get_effective_watermark(manifest);
        let segments = self
            .segment_sizes
            .extract_if(.., |segment, _| segment.position < watermark && !is_referenced(segment))
            .map(|(segment, size_bytes)| ListedObject {
                key: get_object_key(ObjectId::Segment(segment)),
                size_bytes,
            });
        let is_tombstone = manifest.state == VolumeState::Tombstone;
        segments.chain(self.working_set.take_if(|_| is_tombstone)).collect()
    }
}

/// Without an owner nothing remains to be replayed, and the next writer uses a later epoch.
fn get_effective_watermark(manifest: &Manifest) -> SegmentPosition {
    if manifest.state == VolumeState::Discarded {
        // Its unknown roots may reference any segment.
        SegmentPosition::default()
    } else if manifest.owner.is_none() && manifest.replay.is_empty() {
        SegmentPosition { epoch: Epoch(manifest.epoch.0 + 1), sequence: 0 }
    } else {
        manifest.watermark
    }
}
