//! Volumes whose manifest is damaged or lost.
//!
//! Such a volume may be the parent of forks, and a fork itself. So its deletion leaves a manifest in
//! the state `Discarded`, which frees the name, but no segment and no pin.

use snapdisk_format::catalog::{IndexEntry, NameRecord, get_name_key, get_volume_prefix};
use snapdisk_format::keys::get_manifest_key;
use snapdisk_format::manifest::{Manifest, VolumeState};
use snapdisk_format::{Epoch, VolumeId};
use snapdisk_model::RequestId;
use snapdisk_records::{ObjectError, Versioned, find_record_damage, read_manifest, read_record};
use snapdisk_runtime::Runtime;
use snapdisk_store::Store;

/// Above the epoch of every segment, so that the tombstone's watermark covers them.
pub const DISCARDED_EPOCH: Epoch = Epoch(u64::MAX - 1);

/// Returns `None` if the creation of `entry` has not reached its manifest, and an error if other
/// objects prove that a manifest was lost.
pub async fn read_indexed_manifest(
    store: &Store,
    entry: &IndexEntry,
) -> Result<Option<Versioned<Manifest>>, ObjectError> {
    if let Some(manifest) = read_record(store, &get_manifest_key(entry.volume)).await? {
        return Ok(Some(manifest));
    }
    let list_objects = async { Ok(store.list_all(&get_volume_prefix(entry.volume), None).await?) };
    let (bound, objects) = futures::try_join!(read_bound_volume(store, &entry.name), list_objects)?;
    if bound != Some(entry.volume) && objects.is_empty() {
        return Ok(None);
    }
    read_manifest(store, entry.volume).await.map(Some)
}

/// Reports whether the name of `entry` denotes another volume, in which case `entry` is not ready.
pub async fn is_name_reused(store: &Store, entry: &IndexEntry) -> Result<bool, ObjectError> {
    Ok(read_bound_volume(store, &entry.name).await?.is_some_and(|id| id != entry.volume))
}

async fn read_bound_volume(store: &Store, name: &str) -> Result<Option<VolumeId>, ObjectError> {
    Ok(read_record::<NameRecord>(store, &get_name_key(name)).await?.map(|record| record.volume))
}

/// Replaces the manifest of `id` if it is damaged or missing. Returns the stored manifest.
pub async fn discard_damaged_manifest(
    runtime: &Runtime,
    store: &Store,
    id: VolumeId,
    name: &str,
    request_id: Option<RequestId>,
) -> Result<Versioned<Manifest>, ObjectError> {
    if let Some(damage) = find_record_damage::<Manifest>(store, &get_manifest_key(id)).await? {
        runtime.mark_coverage("damaged_manifest_discarded");
        let discarded = Manifest {
            commit_id: runtime.random_u64(),
            epoch: DISCARDED_EPOCH,
            request_ids: request_id.iter().map(|request_id| request_id.0).collect(),
            ..Manifest::new(id, name, VolumeState::Discarded)
        };
        match request_id {
            // The request deletes the volume whatever its manifest contains.
            Some(_) => damage.replace_record_without_proof(store, discarded).await?,
            None => damage.replace_record(store, discarded).await?,
        };
    }
    read_manifest(store, id).await
}
