//! Detects that the bucket is a restored or cloned copy, and refuses the original's clients.
//!
//! A copy repeats every stored byte, but not the modification times. So each start creates a marker
//! object, and records its time. If the next start finds another time, the marker has been copied.
//! An image of the store's disk repeats the times too, so a server also keeps its [`CopyPosition`].
//! That also shows a backup from before the first marker.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::try_join_all;
use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use snapdisk_catalog::list_complete_index;
use snapdisk_format::cluster::{COPY_RECORD_KEY, CopyPosition, CopyRecord, get_copy_marker_key};
use snapdisk_format::envelope::Record;
use snapdisk_format::log::LogPhase;
use snapdisk_format::manifest::{Manifest, VolumeState};
use snapdisk_format::{ExportToken, LogId, VolumeId, keys};
use snapdisk_log::takeover::read_log_state;
use snapdisk_records::{
    ObjectError, SwapOutcome, Versioned, read_manifest, swap_manifest, swap_record,
};
use snapdisk_runtime::{Instant, Runtime};
use snapdisk_store::{ETag, Store, read_store_id};

use crate::config::ClusterConfig;
use crate::error::JoinError;
use crate::membership::member_names::is_lease_renewed;
use crate::membership::{MEMBER_PREFIX, Membership, parse_member_key};
use crate::node::Node;

/// Earlier releases do not replace the marker, so it would not show that they have used a copy.
const MARKER_FORMAT_VERSION: u16 = 3;
const TIME_RESOLUTION: Duration = Duration::from_secs(1);
const BATCH_VOLUME_COUNT: usize = 64;
/// A batch waits for its slowest request, so several keep the store busy.
const MAX_CONCURRENT_BATCH_COUNT: usize = 8;
const BATCHES_PER_PROGRESS_MESSAGE: usize = 64;

/// This server's view of the [`CopyRecord`].
pub struct BucketCopy {
    runtime: Runtime,
    store: Store,
    store_id: u64,
    record: Mutex<CopyRecord>,
    /// When this server last created a marker.
    marker_created_at: Mutex<Option<Instant>>,
}

/// The stored record, and the current modification time of its marker.
struct MarkerState {
    record: CopyRecord,
    etag: Option<ETag>,
    time: Option<i64>,
}

impl BucketCopy {
    /// Any number of servers may run this at once, and each may crash: the marker changes last.
    pub(crate) async fn open(
        runtime: &Runtime,
        store: &Store,
        config: &ClusterConfig,
        has_credentials: bool,
    ) -> Result<Arc<Self>, JoinError> {
        let has_times = store.has_modification_times();
        let copy = Arc::new(Self {
            runtime: runtime.clone(),
            store: store.clone(),
            store_id: if has_times { read_store_id(store).await? } else { 0 },
            record: Mutex::default(),
            marker_created_at: Mutex::default(),
        });
        if !has_times {
            return Ok(copy);
        }
        let mut original_id = None;
        while !copy.attempt_start(config, has_credentials, &mut original_id).await? {}
        Ok(copy)
    }

    /// Returns `false` if another server has changed the record without completing this work.
    /// `original_id` is the `copy_id` under which an earlier attempt has detected a copy.
    async fn attempt_start(
        &self,
        config: &ClusterConfig,
        has_credentials: bool,
        original_id: &mut Option<u64>,
    ) -> Result<bool, JoinError> {
        let Self { runtime, store, .. } = self;
        let mut state = self.read_marker_state().await?;
        let (marker_id, copy_id) = (state.record.marker_id, state.record.position.copy_id);
        let was_detected = *original_id == Some(copy_id);
        let has_other_evidence = was_detected
            || state.record.has_original_tokens
            || self.find_later_position(config, &state).is_some();
        let is_copy = (has_other_evidence || self.has_marker_been_rewritten(&state).await?)
            && !has_running_member(runtime, store).await?
            && (has_other_evidence || !self.is_confirmed_rewrite(config, &state).await?);
        if is_copy {
            if !was_detected {
                self.require_confirmation(config, &state, has_credentials)?;
            }
            *original_id = Some(copy_id);
            // A server that starts meanwhile may have no evidence of its own.
            if !std::mem::replace(&mut state.record.has_original_tokens, true) {
                let (etag, record) = (state.etag.as_ref(), state.record.clone());
                match swap_record(store, COPY_RECORD_KEY, etag, record).await? {
                    SwapOutcome::Applied(stored) => state.etag = Some(stored.etag),
                    SwapOutcome::Superseded(_) => return Ok(false),
                }
            }
            tracing::warn!("the bucket is a restored or cloned copy; replacing all export tokens");
            state.record.position.copy_id = runtime.random_u64();
            state.record.has_unknown_clients = true;
            state.record.copied_logs = list_logs(store).await?;
            replace_all_tokens(runtime, store, &state.etag).await?;
        } else if !self.is_marker_supported() {
            return Ok(true);
        }
        self.replace_marker(state).await?;
        let stored = self.record.lock();
        Ok(stored.marker_id != marker_id
            && !stored.has_original_tokens
            && !(is_copy && stored.position.copy_id == copy_id))
    }

    /// Returns a position that this server has seen, and that the bucket has since gone back from.
    fn find_later_position(
        &self,
        config: &ClusterConfig,
        state: &MarkerState,
    ) -> Option<CopyPosition> {
        let CopyPosition { copy_id, sequence, .. } = state.record.position;
        let precedes_markers = sequence == 0 && !self.is_marker_supported() && self.store_id != 0;
        config.known_copy_positions.iter().copied().find(|known| match precedes_markers {
            true => known.store_id == self.store_id,
            false => known.copy_id == copy_id && known.sequence > sequence,
        })
    }

    fn get_confirmation_code(&self, config: &ClusterConfig, state: &MarkerState) -> u64 {
        let time = state.time.or(self.find_later_position(config, state).map(|it| it.sequence));
        state.record.marker_id ^ time.unwrap_or(0) as u64
    }

    /// Servers that crash can miss a rewrite of the marker, which only the operator can then
    /// distinguish from a copy. A server that has never used the bucket assumes a clone.
    async fn is_confirmed_rewrite(
        &self,
        config: &ClusterConfig,
        state: &MarkerState,
    ) -> Result<bool, JoinError> {
        let copy_id = state.record.position.copy_id;
        if !config.known_copy_positions.iter().any(|known| known.copy_id == copy_id)
            || !has_member_with_open_log(&self.store).await?
        {
            return Ok(false);
        }
        let code = self.get_confirmation_code(config, state);
        let [confirmation, rewrite_confirmation] = [code, !code].map(|it| format!("{it:016x}"));
        match &config.copy_confirmation {
            Some(passed) if *passed == rewrite_confirmation => Ok(true),
            Some(passed) if *passed == confirmation => Ok(false),
            _ => Err(JoinError::PossibleRewrite { rewrite_confirmation, confirmation }),
        }
    }

    /// No server knows whether another ran longer, and so saw later revocations. Nor does a bucket
    /// without a marker show whether an earlier release has served it since it was copied.
    fn require_confirmation(
        &self,
        config: &ClusterConfig,
        state: &MarkerState,
        has_credentials: bool,
    ) -> Result<(), JoinError> {
        let confirmation = format!("{:016x}", self.get_confirmation_code(config, state));
        if config.copy_confirmation.as_ref() == Some(&confirmation) {
            Ok(())
        } else if !self.is_marker_supported() {
            Err(JoinError::EarlierFormat { version: self.store.get_format_version(), confirmation })
        } else if has_credentials {
            Err(JoinError::UnknownRevocations { confirmation })
        } else {
            Ok(())
        }
    }

    /// Returns `None` until the bucket has a marker.
    pub fn get_position(&self) -> Option<CopyPosition> {
        Some(self.record.lock().position).filter(|position| position.sequence > 0)
    }

    pub(crate) fn get_copied_logs(&self) -> BTreeSet<LogId> {
        self.record.lock().copied_logs.clone()
    }

    /// Returns the copy's identifier if a client of the original may still use any export name.
    pub async fn find_unreset_copy(&self) -> Result<Option<u64>, ObjectError> {
        if !self.record.lock().has_unknown_clients {
            return Ok(None);
        }
        let (record, _) = self.read_record().await?;
        Ok(record.has_unknown_clients.then_some(record.position.copy_id))
    }

    /// Records that all clients of the original have been stopped.
    pub async fn reset_unknown_clients(&self) -> Result<(), ObjectError> {
        loop {
            let (record, etag) = self.read_record().await?;
            if !record.has_unknown_clients {
                return Ok(());
            }
            let next = CopyRecord { has_unknown_clients: false, ..record };
            swap_record(&self.store, COPY_RECORD_KEY, etag.as_ref(), next).await?;
        }
    }

    /// All members together check the marker about once in each `member_refresh_interval`.
    /// Each does so until it has a position, which it needs to recognize an earlier backup.
    pub(crate) async fn follow_marker(self: Arc<Self>, node: Arc<Node>, members: Arc<Membership>) {
        loop {
            let member_count =
                self.get_position().map_or(1, |_| members.get_members().len().max(1) as u32);
            let period = node.config.member_refresh_interval * member_count * 2;
            let check_time = self.runtime.now() + self.runtime.random_duration(period);
            // Any server can be the first on a restored image, so each needs a recent position.
            while self.runtime.now() + node.config.member_refresh_interval < check_time {
                self.runtime.sleep(node.config.member_refresh_interval).await;
                if self.is_marker_supported() {
                    // The check of the marker reports an error.
                    self.read_record().await.ok();
                }
            }
            self.runtime.sleep_until(check_time).await;
            self.refresh_marker(&node).await;
        }
    }

    /// Replaces a marker that has changed under a running server, or the next start would take the
    /// bucket for a copy.
    pub(crate) async fn refresh_marker(&self, node: &Node) {
        let refresh = async {
            let state = self.read_marker_state().await?;
            if node.get_latest_engine().get_lease_start().is_none() {
                return Ok(());
            }
            if state.time == Some(state.record.marker_modified_at_unix_seconds) {
                self.advance_sequence(state).await?;
            } else {
                self.replace_marker(state).await?;
            }
            Ok::<_, ObjectError>(())
        };
        if self.is_marker_supported()
            && let Err(error) = refresh.await
        {
            tracing::warn!(%error, "cannot check {COPY_RECORD_KEY}");
        }
    }

    /// Lets this server recognize an image that was taken while it ran.
    async fn advance_sequence(&self, state: MarkerState) -> Result<(), ObjectError> {
        let MarkerState { mut record, etag, .. } = state;
        record.position.sequence += 1;
        let (SwapOutcome::Applied(stored) | SwapOutcome::Superseded(stored)) =
            swap_record(&self.store, COPY_RECORD_KEY, etag.as_ref(), record).await?;
        *self.record.lock() = stored.value;
        Ok(())
    }

    /// A backup may follow a server's exit at once, and its marker must get a later time.
    pub(crate) async fn wait_until_marker_is_old(&self) {
        let created_at = *self.marker_created_at.lock();
        if let Some(created_at) = created_at {
            self.runtime.sleep_until(created_at + TIME_RESOLUTION).await;
        }
    }

    fn is_marker_supported(&self) -> bool {
        self.store.has_modification_times() && self.store.is_format_active(MARKER_FORMAT_VERSION)
    }

    /// This server's last version stands for a missing or damaged record, but names no marker.
    async fn read_record(&self) -> Result<(CopyRecord, Option<ETag>), ObjectError> {
        let (stored, etag) = read_copy_record(&self.store).await?;
        let mut record = self.record.lock();
        *record = stored.unwrap_or_else(|| CopyRecord { marker_id: 0, ..record.clone() });
        Ok((record.clone(), etag))
    }

    async fn read_marker_state(&self) -> Result<MarkerState, ObjectError> {
        let (record, etag) = self.read_record().await?;
        let time = self.store.get_modification_time(&get_copy_marker_key(record.marker_id)).await?;
        Ok(MarkerState { record, etag, time })
    }

    /// Returns the identifier and the modification time of a new marker.
    async fn create_marker(&self) -> Result<(u64, i64), ObjectError> {
        let id = self.runtime.random_u64();
        let key = get_copy_marker_key(id);
        self.store.create_immutable(&key, Bytes::new()).await?;
        *self.marker_created_at.lock() = Some(self.runtime.now());
        let time = self.store.get_modification_time(&key).await?;
        Ok((id, time.ok_or(ObjectError::Missing { key })?))
    }

    async fn delete_marker(&self, id: u64) -> Result<(), ObjectError> {
        Ok(self.store.delete(&[get_copy_marker_key(id)]).await?)
    }

    async fn replace_marker(&self, state: MarkerState) -> Result<(), ObjectError> {
        let MarkerState { record, etag, .. } = state;
        let previous_id = record.marker_id;
        let (marker_id, time) = match self.is_marker_supported() {
            true => self.create_marker().await?,
            // This names no object, so the activation of the format creates a marker.
            false => (self.runtime.random_u64(), 0),
        };
        let sequence = (record.position.sequence + 1).max(time.saturating_mul(1000));
        let copy_id =
            if record.position.sequence == 0 { marker_id } else { record.position.copy_id };
        let next = CopyRecord {
            marker_id,
            marker_modified_at_unix_seconds: time,
            position: CopyPosition { copy_id, sequence, store_id: self.store_id },
            has_original_tokens: false,
            ..record
        };
        let (SwapOutcome::Applied(stored) | SwapOutcome::Superseded(stored)) =
            swap_record(&self.store, COPY_RECORD_KEY, etag.as_ref(), next).await?;
        let unused_id = if stored.marker_id == marker_id { previous_id } else { marker_id };
        *self.record.lock() = stored.value;
        // So a restore has to write its marker again, even if it skips unchanged objects.
        self.delete_marker(unused_id).await
    }

    /// Excludes the stores whose times change by themselves: one that reports the same time for all
    /// objects, or the current time, or 0 for the objects from before it recorded times.
    async fn has_marker_been_rewritten(&self, state: &MarkerState) -> Result<bool, ObjectError> {
        let recorded_time = state.record.marker_modified_at_unix_seconds;
        let Some(time) = state.time.filter(|&time| time != recorded_time && time > 0) else {
            return Ok(false);
        };
        self.runtime.sleep(TIME_RESOLUTION).await;
        let (probe_id, probe_time) = self.create_marker().await?;
        self.delete_marker(probe_id).await?;
        let key = get_copy_marker_key(state.record.marker_id);
        Ok(time != probe_time && self.store.get_modification_time(&key).await? == Some(time))
    }
}

/// Returns no record if it is missing or damaged.
async fn read_copy_record(
    store: &Store,
) -> Result<(Option<CopyRecord>, Option<ETag>), ObjectError> {
    let key = COPY_RECORD_KEY;
    let decoded = store.get_decoded(key, |bytes| CopyRecord::decode(key, bytes)).await?;
    Ok(decoded.map(|it| (it.value.ok(), Some(it.object.etag))).unwrap_or_default())
}

async fn list_member_logs(store: &Store) -> Result<Vec<LogId>, ObjectError> {
    let objects = store.list_all(MEMBER_PREFIX, None).await?;
    Ok(objects.iter().filter_map(|object| Some(parse_member_key(&object.key)?.log)).collect())
}

async fn has_running_member(runtime: &Runtime, store: &Store) -> Result<bool, ObjectError> {
    let logs = list_member_logs(store).await?;
    let renewals = logs.into_iter().map(|log| is_lease_renewed(runtime, store, log));
    Ok(try_join_all(renewals).await?.contains(&true))
}

async fn has_member_with_open_log(store: &Store) -> Result<bool, ObjectError> {
    let checks = list_member_logs(store).await?.into_iter().map(|log| async move {
        match read_log_state(store, log).await {
            Err(error) if error.is_damage() => Ok(false),
            result => result.map(|state| state.phase == LogPhase::Open),
        }
    });
    Ok(try_join_all(checks).await?.contains(&true))
}

async fn list_logs(store: &Store) -> Result<BTreeSet<LogId>, ObjectError> {
    let objects = store.list_all(keys::LOGS_PREFIX, None).await?;
    Ok(objects.iter().filter_map(|object| object.key.split('/').nth(1)?.parse().ok()).collect())
}

/// Stops early if another server has replaced the record with `etag`.
async fn replace_all_tokens(
    runtime: &Runtime,
    store: &Store,
    etag: &Option<ETag>,
) -> Result<(), JoinError> {
    let ids = Vec::from_iter(list_complete_index(store).await?.iter().map(|it| it.volume));
    let batches = Vec::from_iter(ids.chunks(BATCH_VOLUME_COUNT).map(<[_]>::to_vec));
    let mut results = stream::iter(batches)
        .map(|batch| replace_batch_tokens(runtime, store, etag, batch))
        .buffer_unordered(MAX_CONCURRENT_BATCH_COUNT);
    let mut batch_count = 0;
    while results.try_next().await? == Some(true) {
        batch_count += 1;
        if batch_count % BATCHES_PER_PROGRESS_MESSAGE == 0 {
            let count = batch_count * BATCH_VOLUME_COUNT;
            tracing::info!("replaced the tokens of about {count} of {} volumes", ids.len());
        }
    }
    Ok(())
}

/// Returns `false` if the record no longer has `etag`.
async fn replace_batch_tokens(
    runtime: &Runtime,
    store: &Store,
    etag: &Option<ETag>,
    mut batch: Vec<VolumeId>,
) -> Result<bool, ObjectError> {
    while !batch.is_empty() {
        let manifests =
            try_join_all(batch.into_iter().map(|id| read_ready_manifest(store, id))).await?;
        // In this order, no server of this bucket owns the volumes in the versions that were read.
        if read_copy_record(store).await?.1 != *etag {
            return Ok(false);
        }
        let swaps = manifests.into_iter().flatten().map(|it| replace_tokens(runtime, store, it));
        batch = try_join_all(swaps).await?.into_iter().flatten().collect();
    }
    Ok(true)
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
) -> Result<Option<VolumeId>, ObjectError> {
    let mut next = manifest.value.clone();
    next.revoke_all_tokens(ExportToken(runtime.random_u64()));
    let outcome = swap_manifest(runtime, store, &manifest, next).await?;
    Ok(matches!(outcome, SwapOutcome::Superseded(_)).then_some(manifest.id))
}
