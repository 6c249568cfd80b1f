//! Name records and index entries repeat what manifests say, so either is rebuilt from the other.

use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};

use bytes::Bytes;
use snapdisk_format::VolumeId;
use snapdisk_format::catalog::{IndexEntry, NameRecord, get_name_key};
use snapdisk_format::keys::get_manifest_key;
use snapdisk_format::manifest::write_loss::Committer;
use snapdisk_format::manifest::{Manifest, VolumeState};
use snapdisk_records::{
    ManifestCommit, ObjectError, RecordDamage, SwapOutcome, Versioned, find_record_damage,
    parse_index_entries, read_manifest, read_record, swap_record,
};
use snapdisk_runtime::Runtime;
use snapdisk_store::Store;

use crate::{list_complete_index, read_indexed_manifest};

/// When the index is listed, which confirms that a name without a record is unused.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum IndexListing {
    AfterMiss,
    /// For a name that is probably unused. The caller must run [`rebuild_hidden_name_record`]
    /// before it binds the name.
    Deferred,
}

/// Returns `None` if `name` is unused. A corrupt or lost record is rebuilt first.
pub(crate) async fn read_or_rebuild_name_record(
    store: &Store,
    name: &str,
    listing: IndexListing,
) -> Result<Option<Versioned<NameRecord>>, ObjectError> {
    let key = get_name_key(name);
    match read_record(store, &key).await {
        Ok(None) if listing == IndexListing::AfterMiss => {
            if !rebuild_missing_record(store, &key, list_entries(store, name).await?).await? {
                return Ok(None);
            }
        }
        Err(ObjectError::Corrupt { .. }) => Box::pin(rebuild_corrupt_record(store, name)).await?,
        record => return record,
    }
    read_record(store, &key).await
}

async fn rebuild_corrupt_record(store: &Store, name: &str) -> Result<(), ObjectError> {
    // The damage is observed before the manifests, so the replacement fails after a later binding.
    let Some(damage) = find_record_damage::<NameRecord>(store, &get_name_key(name)).await? else {
        return Ok(());
    };
    // The record is replaced even if no entry is found, so the listing has to be complete.
    let mut entries = list_complete_index(store).await?;
    entries.retain(|entry| entry.name == name);
    let volume = match find_named_volume(store, entries, Some(&damage)).await? {
        Some(volume) => volume,
        None => create_tombstone(store, name).await?,
    };
    // Without a proof, `volume` is ready, so an intact record names it too.
    damage.replace_record_without_proof(store, NameRecord { volume }).await.map(drop)
}

/// Rebuilds a lost record, so that the request that has stored `own_entry` cannot bind the name.
/// The listing must contain that entry, which exposes a falsely empty page.
pub(crate) async fn rebuild_hidden_name_record(
    store: &Store,
    own_entry: &IndexEntry,
) -> Result<(), ObjectError> {
    let prefix = IndexEntry::get_name_prefix(&own_entry.name);
    let objects = store.list_with_known_key(&prefix, &own_entry.get_key()).await?;
    let mut other_entries = parse_index_entries(&objects);
    other_entries.retain(|entry| entry != own_entry);
    rebuild_missing_record(store, &get_name_key(&own_entry.name), other_entries).await.map(drop)
}

/// Returns whether one of `entries` needs the record.
async fn rebuild_missing_record(
    store: &Store,
    key: &str,
    entries: Vec<IndexEntry>,
) -> Result<bool, ObjectError> {
    let Some(volume) = find_named_volume(store, entries, None).await? else { return Ok(false) };
    let damage = find_record_damage::<NameRecord>(store, key).await?;
    if let Some(damage) = damage.filter(|damage| damage.get_etag().is_none()) {
        damage.replace_record(store, NameRecord { volume }).await?;
    }
    Ok(true)
}

async fn list_entries(store: &Store, name: &str) -> Result<Vec<IndexEntry>, ObjectError> {
    Ok(parse_index_entries(&store.list_all(&IndexEntry::get_name_prefix(name), None).await?))
}

/// Returns the ready volume among `entries` or, without one, a volume whose manifest is damaged.
/// Only the first result needs no proof of the damage.
async fn find_named_volume(
    store: &Store,
    entries: Vec<IndexEntry>,
    corrupt_record: Option<&RecordDamage>,
) -> Result<Option<VolumeId>, ObjectError> {
    let require_proof = || corrupt_record.map_or(Ok(()), RecordDamage::require_proof);
    let mut damaged_volumes = Vec::new();
    for entry in entries {
        let state = match read_indexed_manifest(store, &entry).await {
            // The record may have named it, and then it would become ready without a name.
            Ok(Some(draft)) if draft.state == VolumeState::Creating && corrupt_record.is_some() => {
                require_proof()?;
                abandon_draft(store, draft).await?
            }
            Ok(Some(manifest)) => manifest.state,
            Ok(None) => continue,
            Err(error) if error.is_damage() => {
                damaged_volumes.push((entry.volume, error));
                continue;
            }
            Err(error) => return Err(error),
        };
        if state == VolumeState::Ready {
            return Ok(Some(entry.volume));
        }
    }
    require_proof()?;
    // Any of them that is intact could be the ready one.
    for (volume, error) in &damaged_volumes {
        let damage = find_record_damage::<Manifest>(store, &get_manifest_key(*volume)).await?;
        damage.ok_or_else(|| error.clone())?.require_proof()?;
    }
    Ok(damaged_volumes.pop().map(|(volume, _)| volume))
}

/// Returns the state that is stored afterwards. Concurrent repairs write the same bytes.
async fn abandon_draft(
    store: &Store,
    draft: Versioned<Manifest>,
) -> Result<VolumeState, ObjectError> {
    let key = get_manifest_key(draft.id);
    let tombstone = draft.value.clone().into_tombstone();
    let commit = ManifestCommit::prepare(&draft, tombstone, draft.commit_id, Committer::NonOwner)?;
    let (_, tombstone) = commit.get_manifests();
    let (SwapOutcome::Applied(current) | SwapOutcome::Superseded(current)) =
        swap_record(store, &key, Some(&draft.etag), tombstone.clone()).await?;
    Ok(current.state)
}

/// A name record is never deleted, so a free name needs a tombstone. Concurrent repairs share one.
async fn create_tombstone(store: &Store, name: &str) -> Result<VolumeId, ObjectError> {
    let id = VolumeId(BuildHasherDefault::<DefaultHasher>::new().hash_one(name));
    let tombstone = Manifest::new(id, name, VolumeState::Tombstone);
    swap_record(store, &get_manifest_key(id), None, tombstone).await.map(|_| id)
}

/// Returns the key of the index entry that `manifest` needs and lacks.
pub async fn find_missing_index_key(
    store: &Store,
    manifest: &Manifest,
) -> Result<Option<String>, ObjectError> {
    let key = IndexEntry { name: manifest.name.clone(), volume: manifest.id }.get_key();
    let is_missing = manifest.state != VolumeState::Tombstone && store.get(&key).await?.is_none();
    Ok(is_missing.then_some(key))
}

/// Returns the loss that it has repaired, if any. If the volume becomes a tombstone meanwhile, its
/// next collection deletes the entry again.
pub async fn restore_index_entry(
    runtime: &Runtime,
    store: &Store,
    manifest: &Manifest,
) -> Result<Option<ObjectError>, ObjectError> {
    let Some(key) = find_missing_index_key(store, manifest).await? else { return Ok(None) };
    if read_manifest(store, manifest.id).await?.state == VolumeState::Tombstone {
        return Ok(None);
    }
    tracing::warn!(key, "replacing a missing index entry");
    runtime.mark_coverage("index_entry_restored");
    store.create_immutable(&key, Bytes::new()).await?;
    Ok(Some(ObjectError::Missing { key }))
}
