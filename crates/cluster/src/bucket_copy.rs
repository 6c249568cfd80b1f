//! Detects that the bucket is a restored or cloned copy, and refuses the original's clients.
//!
//! A copy repeats every stored byte, but not the modification times. So each start creates a marker
//! object, and records its time. If the next start finds another time, the marker has been copied.

use std::collections::BTreeSet;
use std::time::Duration;

use bytes::Bytes;
use futures::future::try_join_all;
use snapdisk_catalog::{BareName, list_complete_index};
use snapdisk_format::cluster::{COPY_RECORD_KEY, CopyRecord, get_copy_marker_key};
use snapdisk_format::envelope::Record;
use snapdisk_format::manifest::{Manifest, VolumeState};
use snapdisk_format::{ExportToken, LogId, VolumeId, keys};
use snapdisk_records::{
    ObjectError, SwapOutcome, Versioned, read_manifest, swap_manifest, swap_record,
};
use snapdisk_runtime::Runtime;
use snapdisk_store::{ETag, Store};

use crate::error::JoinError;
use crate::member_names::is_lease_renewed;
use crate::membership::{MEMBER_PREFIX, parse_member_key};

pub(crate) const TIME_RESOLUTION: Duration = Duration::from_secs(1);
const MAX_CONCURRENT_VOLUME_COUNT: usize = 128;

/// Returns [`CopyRecord::copied_logs`]. Any number of servers may run this at once, and each may
/// crash: the record changes last.
pub(crate) async fn open_bucket_copy(
    runtime: &Runtime,
    store: &Store,
) -> Result<BTreeSet<LogId>, JoinError> {
    let (record, etag) = read_copy_record(store).await?;
    let marker_key = get_copy_marker_key(record.marker_id);
    let time = store.get_modification_time(&marker_key).await.map_err(ObjectError::from)?;
    let changed_time = time.filter(|&time| time != record.marker_modified_at_unix_seconds);
    if changed_time.is_some() {
        runtime.sleep(TIME_RESOLUTION).await;
    }
    let mut next = create_marker(runtime, store, record.copied_logs).await?;
    if let Some(time) = changed_time
        && is_copy(runtime, store, &marker_key, time, &next).await?
    {
        tracing::warn!("the bucket is a restored or cloned copy; replacing all export tokens");
        next.copied_logs = list_logs(store).await?;
        replace_all_tokens(runtime, store, &etag).await?;
    }
    let next_key = get_copy_marker_key(next.marker_id);
    let (stored, unused_key) =
        match swap_record(store, COPY_RECORD_KEY, etag.as_ref(), next).await? {
            SwapOutcome::Applied(stored) => (stored, marker_key),
            SwapOutcome::Superseded(stored) => (stored, next_key),
        };
    // So a restore has to write its marker again, even if it skips unchanged objects.
    store.delete(&[unused_key]).await.map_err(ObjectError::from)?;
    Ok(stored.value.copied_logs)
}

/// A missing or damaged record names no marker.
async fn read_copy_record(store: &Store) -> Result<(CopyRecord, Option<ETag>), ObjectError> {
    let key = COPY_RECORD_KEY;
    let decoded = store.get_decoded(key, |bytes| CopyRecord::decode(key, bytes)).await?;
    Ok(decoded.map(|it| (it.value.unwrap_or_default(), Some(it.object.etag))).unwrap_or_default())
}

async fn create_marker(
    runtime: &Runtime,
    store: &Store,
    copied_logs: BTreeSet<LogId>,
) -> Result<CopyRecord, ObjectError> {
    let marker_id = runtime.random_u64();
    let key = get_copy_marker_key(marker_id);
    store.create_immutable(&key, Bytes::new()).await?;
    let time = store.get_modification_time(&key).await?.ok_or(ObjectError::Missing { key })?;
    Ok(CopyRecord { marker_id, marker_modified_at_unix_seconds: time, copied_logs })
}

/// Excludes the other causes of the marker's changed `time`: a store that keeps no time for each
/// object, and a rewrite of the objects of a running cluster.
async fn is_copy(
    runtime: &Runtime,
    store: &Store,
    marker_key: &str,
    time: i64,
    next: &CopyRecord,
) -> Result<bool, ObjectError> {
    if time == next.marker_modified_at_unix_seconds
        || store.get_modification_time(marker_key).await? != Some(time)
    {
        return Ok(false);
    }
    let objects = store.list_all(MEMBER_PREFIX, None).await?;
    let members = objects.iter().filter_map(|object| parse_member_key(&object.key));
    let renewals = members.map(|member| is_lease_renewed(runtime, store, member.log));
    Ok(!try_join_all(renewals).await?.contains(&true))
}

async fn list_logs(store: &Store) -> Result<BTreeSet<LogId>, ObjectError> {
    let objects = store.list_all(keys::LOGS_PREFIX, None).await?;
    Ok(objects.iter().filter_map(|object| object.key.split('/').nth(1)?.parse().ok()).collect())
}

/// Stops early if another server has finished, and has replaced the record with `etag`.
async fn replace_all_tokens(
    runtime: &Runtime,
    store: &Store,
    etag: &Option<ETag>,
) -> Result<(), JoinError> {
    let mut ids = Vec::from_iter(list_complete_index(store).await?.iter().map(|it| it.volume));
    while !ids.is_empty() {
        let batch = ids.split_off(ids.len().saturating_sub(MAX_CONCURRENT_VOLUME_COUNT));
        let manifests =
            try_join_all(batch.into_iter().map(|id| read_ready_manifest(store, id))).await?;
        // In this order, no server of this bucket owns the volumes in the versions that were read.
        if read_copy_record(store).await?.1 != *etag {
            break;
        }
        let swaps = manifests.into_iter().flatten().map(|it| replace_tokens(runtime, store, it));
        ids.extend(try_join_all(swaps).await?.into_iter().flatten());
    }
    Ok(())
}

async fn read_ready_manifest(
    store: &Store,
    id: VolumeId,
) -> Result<Option<Versioned<Manifest>>, ObjectError> {
    match read_manifest(store, id).await {
        Err(error) if error.is_damage() => Ok(None),
        result => Ok(Some(result?).filter(|manifest| manifest.state == VolumeState::Ready)),
    }
}

/// Returns the volume if it needs another attempt.
async fn replace_tokens(
    runtime: &Runtime,
    store: &Store,
    manifest: Versioned<Manifest>,
) -> Result<Option<VolumeId>, JoinError> {
    BareName::new(&manifest.name, None)?.record_unknown_client(runtime, store).await?;
    let token = ExportToken(runtime.random_u64());
    let next = Manifest {
        token,
        gateway_token: Some(token),
        connections: Vec::new(),
        ..manifest.value.clone()
    };
    let outcome = swap_manifest(runtime, store, &manifest, next).await?;
    Ok(matches!(outcome, SwapOutcome::Superseded(_)).then_some(manifest.id))
}
