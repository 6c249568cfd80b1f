//! Measurement of a volume's referenced and stored bytes.
//!
//! The stored bytes of a deleted volume are divided equally among the forks that pin it. So the
//! stored bytes of all existing volumes add up to the size of the bucket's segments.

use std::collections::BTreeMap;

use futures::FutureExt;
use futures::future::try_join_all;
use snapdisk_blockmap::map::read_segment_table;
use snapdisk_format::catalog::Pin;
use snapdisk_format::keys::{get_object_key, get_segment_prefix};
use snapdisk_format::manifest::{Manifest, VolumeState};
use snapdisk_format::{ObjectId, SegmentId, VolumeId};
use snapdisk_model::SpaceUsage;
use snapdisk_records::{ObjectError, read_manifest};
use snapdisk_store::{ListedObject, Store};

use crate::Maintainer;
use crate::forks::find_required_pin;

const MAX_CONCURRENT_LISTINGS: usize = 32;
/// Bounds the sequential reads of manifests in one measurement.
const MAX_DELETED_ANCESTOR_COUNT: usize = 64;

impl Maintainer {
    /// Measures the volume as of `manifest` or, if that one's root has been collected, a later one.
    pub async fn measure_space(&self, manifest: &Manifest) -> Result<SpaceUsage, ObjectError> {
        let read_table = &self.read_head_table(manifest).boxed().shared();
        let sum_segment_sizes = |volume| async move {
            let list_referenced_keys = async {
                let segments = read_table.clone().await?.into_keys();
                let segments = segments.filter(|segment| segment.volume == volume);
                Ok(segments.map(|id| get_object_key(ObjectId::Segment(id))).collect())
            };
            let prefix = get_segment_prefix(volume);
            let segments = list_concurrently(&self.store, &prefix, list_referenced_keys).await?;
            Ok::<u64, ObjectError>(segments.iter().map(|segment| segment.size_bytes).sum())
        };
        let measure_ancestor_share = async {
            let pins = self.list_pins_on_deleted_ancestors(manifest).await;
            let ancestors = pins.into_iter().rev().map(|pin| {
                futures::future::try_join(sum_segment_sizes(pin.parent), self.rank_pin(pin))
            });
            let ancestors = try_join_all(ancestors).await?.into_iter();
            // Adding `index` distributes the remainder of the division.
            Ok(ancestors.fold(0, |share_bytes, (segment_bytes, PinRank { index, count })| {
                (share_bytes + segment_bytes + index) / count
            }))
        };
        let (table, own_bytes, share_bytes) = futures::try_join!(
            read_table.clone(),
            sum_segment_sizes(manifest.id),
            measure_ancestor_share
        )?;
        let inherited = table.iter().filter(|(segment, _)| segment.volume != manifest.id);
        Ok(SpaceUsage {
            referenced_bytes: table.values().sum(),
            inherited_bytes: inherited.map(|(_, live_bytes)| live_bytes).sum(),
            stored_bytes: own_bytes + share_bytes,
        })
    }

    async fn read_head_table(
        &self,
        manifest: &Manifest,
    ) -> Result<BTreeMap<SegmentId, u64>, ObjectError> {
        let mut root = manifest.root.clone();
        loop {
            let result = read_segment_table(&self.object_cache, &root).await;
            if !matches!(result, Err(ObjectError::Missing { .. })) {
                return result;
            }
            let current_root = read_manifest(&self.store, manifest.id).await?.value.root;
            if current_root == root {
                return result;
            }
            root = current_root;
        }
    }

    /// Returns the chain of pins from `manifest` up to, but without, the first ancestor that exists.
    /// An unreadable ancestor counts as existing, so that its forks can still be measured.
    async fn list_pins_on_deleted_ancestors(&self, manifest: &Manifest) -> Vec<Pin> {
        let mut pins = Vec::new();
        let mut next_pin = find_required_pin(manifest);
        while let Some(pin) = next_pin
            && pins.len() < MAX_DELETED_ANCESTOR_COUNT
            && let Ok(parent) = self.read_related_manifest(pin.parent).await
            && parent.state != VolumeState::Ready
        {
            pins.push(pin);
            next_pin = find_required_pin(&parent);
        }
        pins
    }

    async fn rank_pin(&self, pin: Pin) -> Result<PinRank, ObjectError> {
        let key = pin.get_key();
        let prefix = &Pin::get_prefix(pin.parent);
        // Volume identifiers are random, so these keys divide the forks of one snapshot evenly.
        let children = (0..u64::MAX).step_by(usize::MAX / MAX_CONCURRENT_LISTINGS).map(VolumeId);
        let sample_keys = children.map(|child| Pin { child, ..pin }.get_key()).collect();
        let objects = list_concurrently(&self.store, prefix, async { Ok(sample_keys) }).await?;
        Ok(PinRank {
            index: objects.iter().filter(|object| object.key < key).count() as u64,
            count: objects.iter().filter(|object| object.key != key).count() as u64 + 1,
        })
    }
}

/// The position of a pin among all pins on its parent.
struct PinRank {
    index: u64,
    count: u64,
}

/// Lists `prefix`. After the first page, the ascending `sample_keys` divide the listing into ranges
/// that are requested concurrently.
async fn list_concurrently(
    store: &Store,
    prefix: &str,
    sample_keys: impl Future<Output = Result<Vec<String>, ObjectError>>,
) -> Result<Vec<ListedObject>, ObjectError> {
    let first_page = store.list_page(prefix, None).await?;
    let mut objects = first_page.objects;
    if first_page.is_truncated {
        let start = objects.last().map_or(prefix, |last| &last.key).to_owned();
        let mut sample_keys = sample_keys.await?;
        sample_keys.retain(|key| *key > start);
        let step = sample_keys.len() / MAX_CONCURRENT_LISTINGS + 1;
        let starts: Vec<_> = [start].into_iter().chain(sample_keys).step_by(step).collect();
        let listings = (0..starts.len())
            .map(|index| list_range(store, prefix, &starts[index], starts.get(index + 1)));
        objects.extend(try_join_all(listings).await?.into_iter().flatten());
    }
    Ok(objects)
}

/// Returns the objects after `start_key`, up to and including `last_key`.
async fn list_range(
    store: &Store,
    prefix: &str,
    start_key: &str,
    last_key: Option<&String>,
) -> Result<Vec<ListedObject>, ObjectError> {
    let mut objects = Vec::<ListedObject>::new();
    loop {
        let cursor = objects.last().map_or(start_key, |last| &last.key);
        let page = store.list_page(prefix, Some(cursor)).await?;
        for object in page.objects {
            if last_key.is_some_and(|last_key| object.key > *last_key) {
                return Ok(objects);
            }
            objects.push(object);
        }
        if !page.is_truncated {
            return Ok(objects);
        }
    }
}
