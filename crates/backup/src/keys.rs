//! The keys of a backup's encrypted volumes. Its index has them wrapped, as the cluster had them.

use std::collections::{BTreeMap, BTreeSet};

use futures::{StreamExt, TryStreamExt, stream};
use snapdisk_api::Problem;
use snapdisk_format::VolumeId;
use snapdisk_format::encryption::{KeyError, KeyName, KeyRecord};
use snapdisk_records::{ObjectError, read_key_record};

use crate::Context;
use crate::dispatch::describe_problem;
use crate::format::IndexEntry;
use crate::list::Selection;

const MAX_CONCURRENT_KEYS: usize = 64;

type KeyResults = BTreeMap<KeyName, Result<KeyRecord, KeyError>>;

async fn read_cluster_keys(
    context: &Context,
    names: BTreeSet<KeyName>,
) -> Result<KeyResults, ObjectError> {
    let read = |name: KeyName| async move {
        match read_key_record(&context.store, &name).await {
            Ok(record) => Ok((name, Ok(record))),
            Err(ObjectError::Key(error)) => Ok((name, Err(error))),
            Err(error) => Err(error),
        }
    };
    stream::iter(names).map(read).buffered(MAX_CONCURRENT_KEYS).try_collect().await
}

fn describe_key_problem(entry: &IndexEntry, error: &KeyError) -> Problem {
    let name = entry.name.as_deref().unwrap_or_default();
    describe_problem(name, ObjectError::Key(error.clone()).into())
}

/// Returns the keys of `entries`, and removes each entry that no restore could decrypt. Such an
/// entry is a problem, unless a purge has deleted its volume.
pub(crate) async fn collect_keys(
    context: &Context,
    entries: &mut BTreeMap<VolumeId, IndexEntry>,
    problems: &mut Vec<Problem>,
) -> Result<Vec<KeyRecord>, ObjectError> {
    let names = entries.values().filter_map(IndexEntry::get_key_name).collect();
    let results = read_cluster_keys(context, names).await?;
    entries.retain(|_, entry| match entry.get_key_name().map(|name| &results[&name]) {
        None | Some(Ok(_)) => true,
        Some(Err(KeyError::Destroyed(_))) => false,
        Some(Err(error)) => {
            problems.push(describe_key_problem(entry, error));
            false
        }
    });
    Ok(results.into_values().flatten().collect())
}

/// Stores the keys of the `pending` volumes that the cluster lacks. Moves each volume whose key this
/// cluster has destroyed to `problems`. Stores no key unless the master keys unwrap all of them.
/// Returns the tenants of the destroyed keys.
pub(crate) async fn import_keys(
    context: &Context,
    selection: &Selection,
    pending: &mut BTreeSet<VolumeId>,
    problems: &mut Vec<Problem>,
) -> Result<BTreeSet<String>, ObjectError> {
    let names = pending.iter().filter_map(|id| selection.entries[id].get_key_name()).collect();
    let mut results = read_cluster_keys(context, names).await?;
    let keyring = context.object_cache.get_keyring();
    let mut missing_records = Vec::new();
    for record in &selection.index.keys {
        if let Some(result @ Err(KeyError::RecordsLost(_))) = results.get_mut(&record.name) {
            keyring.get_master_keys().unwrap_key(record)?;
            *result = Ok(record.clone());
            missing_records.push(record.clone());
        }
    }
    pending.retain(|id| {
        let entry = &selection.entries[id];
        let Some(Err(error)) = entry.get_key_name().map(|name| &results[&name]) else {
            return true;
        };
        problems.push(describe_key_problem(entry, error));
        false
    });
    let import = |record: KeyRecord| async move { keyring.import_key(&record).await };
    stream::iter(missing_records)
        .map(import)
        .buffered(MAX_CONCURRENT_KEYS)
        .try_collect::<()>()
        .await?;
    results.retain(|_, result| matches!(result, Err(KeyError::Destroyed(_))));
    Ok(results.into_keys().map(|name| name.tenant).collect())
}
