//! The indexes of tenants and of labels.
//!
//! An entry is created before the commit that makes the manifest match it, and deleted only once no
//! later manifest can. So a listing omits no volume, and its reads of the manifests remove the excess.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use futures::future::try_join_all;
use snapdisk_format::VolumeId;
use snapdisk_format::catalog::IndexEntry;
use snapdisk_format::manifest::{Label, Manifest, VolumeState};
use snapdisk_format::tenant::{
    LabelEntry, get_label_index_prefix, get_tenant_index_prefix, parse_filter_index_key,
};
use snapdisk_model::{CatalogError, Labels, MAX_LABEL_COUNT, Page, RequestId, VolumeFilter};
use snapdisk_records::{ObjectError, read_manifest};
use snapdisk_store::Store;

/// A change of some of a volume's labels. `None` removes a label.
pub type LabelChanges = BTreeMap<String, Option<Label>>;

pub fn get_label_values(manifest: &Manifest) -> Labels {
    manifest.labels.iter().map(|(key, label)| (key.clone(), label.value.clone())).collect()
}

/// An empty value removes its label.
pub fn create_label_changes(labels: Labels, RequestId(tag): RequestId) -> LabelChanges {
    let convert = |value: String| (!value.is_empty()).then_some(Label { value, tag });
    labels.into_iter().map(|(key, value)| (key, convert(value))).collect()
}

pub(crate) fn apply_label_changes(
    manifest: &mut Manifest,
    changes: &LabelChanges,
) -> Result<(), CatalogError> {
    for (key, label) in changes {
        match label {
            Some(label) => manifest.labels.insert(key.clone(), label.clone()),
            None => manifest.labels.remove(key),
        };
    }
    if manifest.labels.len() > MAX_LABEL_COUNT {
        return Err(CatalogError::LimitExceeded(format!(
            "volume {} would have {} labels; the limit is {MAX_LABEL_COUNT}",
            manifest.name,
            manifest.labels.len()
        )));
    }
    Ok(())
}

pub(crate) async fn create_empty_objects(
    store: &Store,
    keys: &[String],
) -> Result<(), ObjectError> {
    try_join_all(keys.iter().map(|key| store.create_immutable(key, Bytes::new()))).await?;
    Ok(())
}

/// The index entries that a change of labels adds and replaces.
pub struct LabelIndexUpdate {
    volume: IndexEntry,
    entries: BTreeSet<LabelEntry>,
}

impl LabelIndexUpdate {
    /// Must precede the commit of `changes` to a successor of `manifest`.
    pub async fn begin_update(
        store: &Store,
        manifest: &Manifest,
        changes: &LabelChanges,
    ) -> Result<Self, ObjectError> {
        let volume = manifest.get_index_entry();
        let create_entry = |key: &String, label: Option<&Label>| Some(LabelEntry::new(key, label?));
        let added = changes.iter().filter_map(|(key, label)| create_entry(key, label.as_ref()));
        let replaced = changes.keys().filter_map(|key| create_entry(key, manifest.labels.get(key)));
        let entries: BTreeSet<_> = added.clone().chain(replaced).collect();
        let marker_keys: Vec<_> = entries.iter().map(|it| it.get_marker_key(manifest.id)).collect();
        create_empty_objects(store, &marker_keys).await?;
        create_empty_objects(store, &added.map(|it| it.get_key(&volume)).collect::<Vec<_>>())
            .await?;
        Ok(Self { volume, entries })
    }

    /// Must follow a successful commit: a request takes effect once, so an entry that the manifest
    /// then lacks never returns. After a crash, the entries are deleted with the volume.
    pub async fn finish_update(mut self, store: &Store) -> Result<(), ObjectError> {
        let manifest = read_manifest(store, self.volume.volume).await?;
        self.entries.retain(|entry| manifest.iterate_label_entries().all(|it| it != *entry));
        delete_label_entries(store, &self.volume, &Vec::from_iter(self.entries)).await
    }
}

/// Deletes the markers last, so that a collector finds the entries after an interruption.
async fn delete_label_entries(
    store: &Store,
    volume: &IndexEntry,
    entries: &[LabelEntry],
) -> Result<(), ObjectError> {
    if !entries.is_empty() {
        store.delete(&entries.iter().map(|it| it.get_key(volume)).collect::<Vec<_>>()).await?;
        let marker_keys: Vec<_> =
            entries.iter().map(|it| it.get_marker_key(volume.volume)).collect();
        store.delete(&marker_keys).await?;
    }
    Ok(())
}

/// Reports whether `key` is missing although `volume` needs it. The label may have been replaced, or
/// the volume deleted, since the caller took `key` from [`Manifest::list_filter_index_keys`].
pub async fn is_filter_entry_lost(
    store: &Store,
    volume: VolumeId,
    key: &str,
) -> Result<bool, ObjectError> {
    if store.get(key).await?.is_some() {
        return Ok(false);
    }
    let current = read_manifest(store, volume).await?;
    Ok(current.state == VolumeState::Ready
        && current.list_filter_index_keys().iter().any(|it| it == key))
}

/// Restores the lost entries of a ready volume, and deletes those of a tombstone. `marked_entries`
/// are from a listing of the volume's objects. Returns the number of requests.
pub async fn maintain_filter_indexes(
    store: &Store,
    manifest: &Manifest,
    marked_entries: &[LabelEntry],
) -> Result<u64, ObjectError> {
    let keys = manifest.list_filter_index_keys();
    match manifest.state {
        VolumeState::Ready => {
            for key in &keys {
                if is_filter_entry_lost(store, manifest.id, key).await? {
                    tracing::warn!(key, "replacing a missing index entry");
                    store.create_immutable(key, Bytes::new()).await?;
                }
            }
            Ok(keys.len() as u64)
        }
        VolumeState::Tombstone => {
            if !keys.is_empty() {
                store.delete(&keys).await?;
            }
            delete_label_entries(store, &manifest.get_index_entry(), marked_entries).await?;
            Ok(u64::from(!keys.is_empty()) + 2 * u64::from(!marked_entries.is_empty()))
        }
        _ => Ok(0),
    }
}

/// Returns the prefixes of the indexes that each contain all volumes that `filter` selects.
pub(crate) fn list_index_prefixes(filter: &VolumeFilter) -> Vec<String> {
    let labels = filter.labels.iter().map(|(key, value)| get_label_index_prefix(key, value));
    filter.tenant.as_deref().map(get_tenant_index_prefix).into_iter().chain(labels).collect()
}

/// Returns one page of the intersection of the indexes with `prefixes`, in one round trip.
pub(crate) async fn list_intersection(
    store: &Store,
    prefixes: &[String],
    name_prefix: &str,
    cursor: Option<&str>,
    limit: usize,
) -> Result<Page<IndexEntry>, ObjectError> {
    let listings = prefixes.iter().map(|prefix| async move {
        // '~' sorts after the tag that follows the cursor in a label's key.
        let start_after = cursor.map(|cursor| format!("{prefix}{cursor}~"));
        let page =
            store.list_page(&format!("{prefix}{name_prefix}"), start_after.as_deref()).await?;
        let entries = page.objects.iter().filter_map(|object| parse_filter_index_key(&object.key));
        Ok::<_, ObjectError>((entries.collect(), page.is_truncated))
    });
    Ok(intersect_pages(&try_join_all(listings).await?, limit))
}

/// Each of `pages` has the entries of one index after a common cursor, and whether more follow.
fn intersect_pages(pages: &[(BTreeSet<IndexEntry>, bool)], limit: usize) -> Page<IndexEntry> {
    let is_common = |entry: &&IndexEntry| pages.iter().all(|(entries, _)| entries.contains(entry));
    let mut items: Vec<_> = pages[0].0.iter().filter(is_common).cloned().collect();
    if items.len() > limit {
        items.truncate(limit);
        return Page { next_cursor: items.last().map(IndexEntry::get_cursor), items };
    }
    let ends =
        pages.iter().filter_map(|(entries, is_truncated)| entries.last().filter(|_| *is_truncated));
    let Some(end) = ends.min() else { return Page { items, next_cursor: None } };
    // No common entry precedes the next entry of any index, so a sparse index skips most of a dense one.
    let mut cursor = end.clone();
    for (entries, is_truncated) in pages {
        match entries.iter().find(|entry| *entry > end) {
            Some(IndexEntry { name, volume: VolumeId(id @ 1..) }) => {
                cursor = cursor.max(IndexEntry { name: name.clone(), volume: VolumeId(id - 1) });
            }
            None if !is_truncated => return Page { items, next_cursor: None },
            _ => {}
        }
    }
    Page { items, next_cursor: Some(cursor.get_cursor()) }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn paged_intersection_equals_that_of_the_whole_indexes() {
        let create_entry = |number: u64| IndexEntry {
            name: format!("v{:03}", number / 2),
            volume: VolumeId(number % 2),
        };
        for (steps, page_length, limit) in
            [([1, 1], 7, 3), ([2, 3], 5, 100), ([1, 97], 4, 2), ([5, 1], 3, 1), ([1, 400], 9, 9)]
        {
            let indexes = steps.map(|step| (0..300).step_by(step).map(create_entry));
            let (mut actual, mut cursor) = (Vec::new(), None);
            loop {
                let pages = indexes.clone().map(|index| {
                    let mut rest = index.filter(|entry| Some(entry) > cursor.as_ref());
                    (rest.by_ref().take(page_length).collect(), rest.next().is_some())
                });
                let page = intersect_pages(&pages, limit);
                assert!(page.items.len() <= limit);
                actual.extend(page.items);
                let Some(next_cursor) = page.next_cursor else { break };
                cursor = IndexEntry::parse_cursor(&next_cursor);
            }
            let numbers = (0..300).filter(|it| steps.iter().all(|&step| it % step as u64 == 0));
            assert_eq!(actual, numbers.map(create_entry).collect::<Vec<_>>(), "{steps:?}");
        }
    }
}
