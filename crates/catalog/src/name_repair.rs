//! Name records and index entries repeat what manifests say, so either is rebuilt from the other.

use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};

use bytes::Bytes;
use snapdisk_format::VolumeId;
use snapdisk_format::catalog::{IndexEntry, NameRecord, get_name_key};
use snapdisk_format::keys::get_manifest_key;
use snapdisk_format::manifest::{Manifest, VolumeState};
use snapdisk_records::{
    ObjectError, SwapOutcome, Versioned, find_record_damage, read_manifest, read_record,
    swap_record,
};
use snapdisk_runtime::Runtime;
use snapdisk_store::Store;

use crate::{list_complete_index, read_indexed_manifest};

/// When the index is listed, which confirms that a name without a record is unused.
#[derive(Clone, Copy)]
pub(crate) enum IndexListing {
    AfterMiss,
    /// Saves a round trip for a name that is probably unused.
    Concurrent,
}

/// Returns `None` if `name` is unused. A corrupt or lost record is rebuilt first.
pub(crate) async fn read_or_rebuild_name_record(
    store: &Store,
    name: &str,
    listing: IndexListing,
) -> Result<Option<Versioned<NameRecord>>, ObjectError> {
    let key = get_name_key(name);
    let list_early = async {
        match listing {
            IndexListing::AfterMiss => None,
            IndexListing::Concurrent => Some(list_entries(store, name).await),
        }
    };
    let (record, entries) = futures::join!(read_record(store, &key), list_early);
    let is_corrupt = match record {
        Ok(None) => false,
        Err(ObjectError::Corrupt { .. }) => true,
        record => return record,
    };
    let entries = match entries {
        // The record is replaced even if no entry is found, so the listing has to be complete.
        _ if is_corrupt => {
            let entries = list_complete_index(store).await?;
            entries.into_iter().filter(|entry| entry.name == name).collect()
        }
        Some(entries) => entries?,
        None => list_entries(store, name).await?,
    };
    let volume = match find_named_volume(store, entries, is_corrupt).await? {
        Some(volume) => volume,
        None if is_corrupt => create_tombstone(store, name).await?,
        None => return Ok(None),
    };
    replace_damaged_record(store, &key, volume).await?;
    read_record(store, &key).await
}

/// Rebuilds a lost record that a falsely empty listing has hidden, so that the request that has
/// stored `own_entry` cannot bind the name. This listing must contain that entry.
pub(crate) async fn rebuild_hidden_name_record(
    store: &Store,
    own_entry: &IndexEntry,
) -> Result<(), ObjectError> {
    let prefix = IndexEntry::get_name_prefix(&own_entry.name);
    let objects = store.list_with_known_key(&prefix, &own_entry.get_key()).await?;
    let entries = objects.iter().filter_map(|object| IndexEntry::parse_key(&object.key));
    let other_entries = entries.filter(|entry| entry != own_entry).collect();
    match find_named_volume(store, other_entries, false).await? {
        Some(volume) => replace_damaged_record(store, &get_name_key(&own_entry.name), volume).await,
        None => Ok(()),
    }
}

async fn replace_damaged_record(
    store: &Store,
    key: &str,
    volume: VolumeId,
) -> Result<(), ObjectError> {
    if let Some(damage) = find_record_damage::<NameRecord>(store, key).await? {
        damage.replace_record(store, NameRecord { volume }).await?;
    }
    Ok(())
}

async fn list_entries(store: &Store, name: &str) -> Result<Vec<IndexEntry>, ObjectError> {
    let objects = store.list_all(&IndexEntry::get_name_prefix(name), None).await?;
    Ok(objects.iter().filter_map(|object| IndexEntry::parse_key(&object.key)).collect())
}

/// Returns the ready volume among `entries` or, without one, a volume whose manifest is damaged.
async fn find_named_volume(
    store: &Store,
    entries: Vec<IndexEntry>,
    is_record_corrupt: bool,
) -> Result<Option<VolumeId>, ObjectError> {
    let mut damaged_volume = None;
    for entry in entries {
        let state = match read_indexed_manifest(store, &entry).await {
            // The record may have named it, and then it would become ready without a name.
            Ok(Some(draft)) if draft.state == VolumeState::Creating && is_record_corrupt => {
                abandon_draft(store, draft).await?
            }
            Ok(Some(manifest)) => manifest.state,
            Ok(None) => continue,
            Err(error) if error.is_damage() => {
                damaged_volume = Some(entry.volume);
                continue;
            }
            Err(error) => return Err(error),
        };
        if state == VolumeState::Ready {
            return Ok(Some(entry.volume));
        }
    }
    Ok(damaged_volume)
}

/// Returns the state that is stored afterwards. Concurrent repairs write the same bytes.
async fn abandon_draft(
    store: &Store,
    Versioned { value: draft, etag }: Versioned<Manifest>,
) -> Result<VolumeState, ObjectError> {
    let key = get_manifest_key(draft.id);
    let tombstone = Manifest { version: draft.version + 1, state: VolumeState::Tombstone, ..draft };
    let (SwapOutcome::Applied(current) | SwapOutcome::Superseded(current)) =
        swap_record(store, &key, Some(&etag), tombstone).await?;
    Ok(current.state)
}

/// A name record is never deleted, so a free name needs a tombstone. Concurrent repairs share one.
async fn create_tombstone(store: &Store, name: &str) -> Result<VolumeId, ObjectError> {
    let id = VolumeId(BuildHasherDefault::<DefaultHasher>::new().hash_one(name));
    let state = VolumeState::Tombstone;
    let tombstone = Manifest { id, name: name.to_owned(), state, ..Manifest::default() };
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
