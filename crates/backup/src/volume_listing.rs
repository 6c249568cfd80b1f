//! Listings of the cluster's volumes, which the index alone does not give.

use std::collections::{BTreeMap, BTreeSet};

use futures::{StreamExt, stream};
use snapdisk_api::Problem;
use snapdisk_catalog::{is_name_reused, read_listed_manifest};
use snapdisk_format::catalog::IndexEntry;
use snapdisk_format::manifest::VolumeState;
use snapdisk_records::{ObjectError, list_complete_index, read_manifest};

use crate::Context;
use crate::dispatch::describe_problem;

const MAX_CONCURRENT_MANIFEST_READS: usize = 64;

/// Returns an entry for each ready volume, also if the index has lost it, and possibly for others.
/// The problems are the volumes that have no entry and an unreadable manifest.
pub(crate) async fn list_all_volumes(
    context: &Context,
) -> Result<(Vec<IndexEntry>, Vec<Problem>), ObjectError> {
    let (mut entries, mut ids): (_, BTreeSet<_>) = futures::try_join!(
        list_complete_index(&context.store),
        context.host.list_volumes_with_objects(&context.store)
    )?;
    for entry in &entries {
        ids.remove(&entry.volume);
    }
    let mut manifests = stream::iter(ids)
        .map(|id| async move { (id, read_manifest(&context.store, id).await) })
        .buffered(MAX_CONCURRENT_MANIFEST_READS);
    let mut problems = Vec::new();
    while let Some((volume, result)) = manifests.next().await {
        match result {
            Ok(manifest) if manifest.state == VolumeState::Ready => {
                entries.push(IndexEntry { name: manifest.value.name, volume });
            }
            // A creation can store other objects before the manifest.
            Ok(_) | Err(ObjectError::Missing { .. }) => {}
            Err(error) => problems.push(describe_problem(volume, error.into())),
        }
    }
    Ok((remove_superseded_entries(context, entries).await, problems))
}

/// Of several entries of one name, keeps the one of its name record. Another can be ready too, if the
/// store had lost both of its keys when the name was used again.
async fn remove_superseded_entries(context: &Context, entries: Vec<IndexEntry>) -> Vec<IndexEntry> {
    let mut counts = BTreeMap::<String, usize>::new();
    for entry in &entries {
        *counts.entry(entry.name.clone()).or_default() += 1;
    }
    let select_entry = |entry: IndexEntry| {
        let is_ambiguous = counts[&entry.name] > 1;
        async move {
            let is_superseded =
                is_ambiguous && is_name_reused(&context.store, &entry).await == Ok(true);
            (!is_superseded).then_some(entry)
        }
    };
    let results = stream::iter(entries).map(select_entry).buffered(MAX_CONCURRENT_MANIFEST_READS);
    results.filter_map(std::future::ready).collect().await
}

/// Ignores deleted and temporary volumes, and drafts. An unreadable volume counts.
pub(crate) async fn has_user_volume(context: &Context) -> Result<bool, ObjectError> {
    let mut manifests = stream::iter(list_complete_index(&context.store).await?)
        .map(|entry| async move { read_listed_manifest(&context.store, &entry).await })
        .buffer_unordered(MAX_CONCURRENT_MANIFEST_READS);
    while let Some(result) = manifests.next().await {
        match result {
            Ok(manifest) if manifest.as_ref().is_none_or(|it| it.is_temporary) => {}
            Err(error @ ObjectError::Store(_)) => return Err(error),
            _ => return Ok(true),
        }
    }
    Ok(false)
}
