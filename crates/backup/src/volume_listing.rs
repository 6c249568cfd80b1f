//! Listings of the cluster's volumes, which the index alone does not give.

use std::collections::BTreeSet;

use futures::{StreamExt, stream};
use snapdisk_api::Problem;
use snapdisk_catalog::read_listed_manifest;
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
    Ok((entries, problems))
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
