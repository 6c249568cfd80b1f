//! Listings that find unreferenced objects: late duplicates of PUT requests to a
//! tombstone or a reclaimed log.

use std::collections::BTreeSet;

use futures::future::try_join_all;
use futures::{StreamExt, TryStreamExt, stream};
use snapdisk_api::Problem;
use snapdisk_cluster::{Node, has_member_entry};
use snapdisk_format::catalog::{Pin, VOLUMES_PREFIX, get_volume_prefix, parse_volume_id};
use snapdisk_format::keys::{
    ENTRY_COPIES_PREFIX, LOGS_PREFIX, get_manifest_key, parse_object_or_copy_key,
};
use snapdisk_format::log::{LogPhase, SEAL_LENGTH};
use snapdisk_format::manifest::VolumeState;
use snapdisk_format::{LogId, ObjectId, VolumeId};
use snapdisk_log::rebuild::{read_or_rebuild_log_state, read_set_record};
use snapdisk_log::takeover::{
    CloseError, close_log, close_replicated_log, collect_log, collect_secondary_entries,
};
use snapdisk_records::{ObjectError, read_manifest};
use snapdisk_store::{ListedObject, Store};

/// The identifiers are divided into this many ranges, which are listed concurrently.
const RANGE_COUNT: u64 = 16;
const MAX_CONCURRENT_READS_PER_RANGE: usize = 16;
const MAX_CONCURRENT_LOGS: usize = 8;

/// Returns the volumes that have an object other than their manifest, and the children of pins.
pub(super) fn find_volumes(objects: &[ListedObject]) -> BTreeSet<VolumeId> {
    let get_volume = |key: &str| parse_volume_id(key).filter(|&id| key != get_manifest_key(id));
    let children = objects.iter().filter_map(|object| Some(Pin::parse_key(&object.key)?.child));
    objects.iter().filter_map(|object| get_volume(&object.key)).chain(children).collect()
}

/// Returns the logs that have an entry or its copy. Every closed log keeps its seal, which does not count.
pub(super) fn find_logs(objects: &[ListedObject]) -> BTreeSet<LogId> {
    let get_log = |key: &str| match parse_object_or_copy_key(key)? {
        ObjectId::LogEntry { log, .. } => Some(log),
        ObjectId::Segment(_) => None,
    };
    let entries = objects.iter().filter(|object| object.size_bytes != SEAL_LENGTH);
    entries.filter_map(|object| get_log(&object.key)).collect()
}

/// Applies [`find_volumes`] to the whole store. A volume that has only a manifest is included if
/// `should_read_manifest` selects it and it is not deleted.
pub(crate) async fn sweep_volumes(
    store: &Store,
    should_read_manifest: &(dyn Fn(VolumeId) -> bool + Sync),
) -> Result<BTreeSet<VolumeId>, ObjectError> {
    let range_length = u64::MAX / RANGE_COUNT + 1;
    let sweep_range = |index: u64| async move {
        let first = VolumeId(index * range_length);
        let last = VolumeId(first.0 + (range_length - 1));
        let mut volumes = BTreeSet::new();
        let mut cursor = get_volume_prefix(first);
        loop {
            let page = store.list_page(VOLUMES_PREFIX, Some(&cursor)).await?;
            volumes.extend(find_volumes(&page.objects));
            let candidates =
                (page.objects.iter().filter_map(|object| parse_volume_id(&object.key)))
                    .filter(|&id| id <= last && !volumes.contains(&id) && should_read_manifest(id))
                    .collect();
            volumes.extend(select_undeleted_volumes(store, candidates).await?);
            cursor = page.objects.last().map_or(cursor, |object| object.key.clone());
            if !page.is_truncated || parse_volume_id(&cursor).is_some_and(|id| id > last) {
                return Ok::<_, ObjectError>(volumes);
            }
        }
    };
    Ok(try_join_all((0..RANGE_COUNT).map(sweep_range)).await?.into_iter().flatten().collect())
}

async fn select_undeleted_volumes(
    store: &Store,
    ids: Vec<VolumeId>,
) -> Result<Vec<VolumeId>, ObjectError> {
    let select_volume = |id| async move {
        match read_manifest(store, id).await {
            Ok(manifest) => {
                Ok(matches!(manifest.state, VolumeState::Ready | VolumeState::Creating)
                    .then_some(id))
            }
            // Without an index entry or data, a damaged manifest is presumably a tombstone.
            Err(error) if error.is_damage() => Ok(None),
            Err(error) => Err(error),
        }
    };
    let reads = stream::iter(ids).map(select_volume).buffered(MAX_CONCURRENT_READS_PER_RANGE);
    Ok(reads.try_collect::<Vec<_>>().await?.into_iter().flatten().collect())
}

/// Also closes a rebuilt or revoked replicated log, which has no monitor if its member entry is gone.
pub(super) async fn sweep_log(node: &Node, log: LogId) -> Result<(), CloseError> {
    let (runtime, store) = (&node.runtime, &node.store.limit_retries());
    let state = match read_or_rebuild_log_state(runtime, store, log).await {
        // The rebuild waits for the incarnation's log, which stays open if its server renews it.
        Err(error) if error.is_damage() && read_set_record(store, log).await?.is_some() => {
            let incarnation = log.get_incarnation_log();
            let state = read_or_rebuild_log_state(runtime, store, incarnation).await?;
            close_log(runtime, store, incarnation, state, runtime.now()).await?;
            read_or_rebuild_log_state(runtime, store, log).await?
        }
        result => result?,
    };
    let is_revoked = state.replication.is_some() && state.phase == LogPhase::Revoked;
    if state.is_rebuilt || is_revoked && !has_member_entry(store, log.get_incarnation_log()).await?
    {
        close_replicated_log(runtime, store, node, log, state.clone()).await?;
    }
    collect_log(runtime, store, log).await?;
    Ok(collect_secondary_entries(store, log, &state).await?)
}

/// Returns the logs that could not be collected.
pub(super) async fn sweep_logs(node: &Node) -> Result<Vec<Problem>, ObjectError> {
    let collect = |log| async move {
        let error = sweep_log(node, log).await.err()?;
        Some(Problem {
            volume: format!("log {log}"),
            message: error.to_string(),
            is_unverified: false,
        })
    };
    let store = node.store.limit_retries();
    let listings = [LOGS_PREFIX, ENTRY_COPIES_PREFIX].map(|it| store.list_all(it, None));
    let logs = find_logs(&Vec::from_iter(try_join_all(listings).await?.into_iter().flatten()));
    let results = stream::iter(logs).map(collect).buffered(MAX_CONCURRENT_LOGS);
    Ok(results.filter_map(std::future::ready).collect().await)
}
