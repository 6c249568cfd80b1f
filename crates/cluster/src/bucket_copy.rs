//! Detects that the bucket is a restored or cloned copy, and starts a new cluster generation for it.
//!
//! A copy repeats every stored byte, but not the modification times. So each start creates a marker
//! object, and records its time. If the next start finds another time, the marker has been copied.
//! An image of the store's disk repeats the times too, so a server also keeps its [`CopyPosition`].

mod detection;
mod generation_record;

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use snapdisk_format::cluster::{
    COPY_RECORD_KEY, CopyPosition, CopyRecord, GENERATION_RECORD_KEY, get_copy_marker_key,
};
use snapdisk_format::{Feature, Generation, LogId, keys};
use snapdisk_records::{ObjectError, SwapOutcome, swap_record};
use snapdisk_runtime::{Instant, Runtime};
use snapdisk_store::{ETag, Store, raise_layout_version, read_store_id};

use self::detection::{MarkerState, find_copy_evidence, has_running_member};
use self::generation_record::{read_copy_record, save_generation_record};
use crate::config::ClusterConfig;
use crate::error::JoinError;
use crate::membership::Membership;
use crate::node::Node;

const TIME_RESOLUTION: Duration = Duration::from_secs(1);

/// This server's view of the [`CopyRecord`].
pub struct BucketCopy {
    runtime: Runtime,
    store: Store,
    record: Mutex<CopyRecord>,
    /// When this server last created a marker.
    marker_created_at: Mutex<Option<Instant>>,
}

impl BucketCopy {
    /// Sets the generation of `store`. Any number of servers may run this at once: each decides on one
    /// version of the record, and completes only by replacing that version.
    pub(crate) async fn open(
        runtime: &Runtime,
        store: &Store,
        config: &ClusterConfig,
        has_credentials: bool,
    ) -> Result<Arc<Self>, JoinError> {
        let copy = Arc::new(Self {
            runtime: runtime.clone(),
            store: store.clone(),
            record: Mutex::default(),
            marker_created_at: Mutex::default(),
        });
        while store.has_modification_times() && !copy.attempt_start(config, has_credentials).await?
        {
        }
        save_generation_record(store).await?;
        Ok(copy)
    }

    /// Returns `false` if the caller must try again.
    async fn attempt_start(
        &self,
        config: &ClusterConfig,
        has_credentials: bool,
    ) -> Result<bool, JoinError> {
        let Self { runtime, store, .. } = self;
        let store_id = read_store_id(store).await?;
        let mut state = self.read_marker_state().await?;
        if !state.is_record_intact
            && let (Some(saved), _) = read_copy_record(store, GENERATION_RECORD_KEY).await?
        {
            runtime.mark_coverage("cluster_generation_recovered");
            state.record = saved;
        }
        state.record.position.store_id = store_id;
        let Some(evidence) = find_copy_evidence(store, config, &state).await? else {
            return Ok(self.replace_marker(state).await?);
        };
        if has_running_member(runtime, store).await? {
            // The running member has the latest version of a lost record, and it restores that.
            return Ok(state.is_record_intact && self.replace_marker(state).await?);
        }
        // A server that has replaced the record has also deleted the marker.
        if self.read_record().await?.etag != state.etag {
            return Ok(false);
        }
        if evidence.decide_if_copy(config, has_credentials)? {
            tracing::warn!("the bucket is a restored or cloned copy; replacing all export tokens");
            runtime.mark_coverage("cluster_generation_started");
            if !store.is_feature_active(Feature::ClusterGeneration) {
                // An older server would accept the original's tokens. None runs, and now none can start.
                raise_layout_version(store, Feature::ClusterGeneration.get_format_version())
                    .await?;
            }
            let position = &mut state.record.position;
            position.copy_id = runtime.random_u64();
            position.generation = Generation(position.copy_id);
            state.record.has_unknown_clients = true;
            state.record.copied_logs = list_logs(store).await?;
        } else if let Some(known) = evidence.later_position {
            // A cache directory can be older than the generation, so the bucket's position has priority.
            let position = &mut state.record.position;
            if position.copy_id == 0 || position.copy_id == known.copy_id {
                *position = known;
            }
        }
        Ok(self.replace_marker(state).await?)
    }

    /// Returns `None` if the store has no modification times.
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
        let record = self.read_record().await?.record;
        Ok(record.has_unknown_clients.then_some(record.position.copy_id))
    }

    /// Records that all clients of the original have been stopped, if the bucket is the copy `copy_id`.
    pub async fn reset_unknown_clients(&self, copy_id: Option<u64>) -> Result<(), ObjectError> {
        loop {
            let MarkerState { record, etag, .. } = self.read_record().await?;
            if !record.has_unknown_clients || copy_id != Some(record.position.copy_id) {
                return save_generation_record(&self.store).await;
            }
            self.swap_copy_record(etag, CopyRecord { has_unknown_clients: false, ..record })
                .await?;
        }
    }

    /// Each member reads the record in each `member_refresh_interval`, since any can be the first to start
    /// on a restored image. All members together check the marker about once in that interval.
    pub(crate) async fn follow_marker(self: Arc<Self>, node: Arc<Node>, members: Arc<Membership>) {
        loop {
            self.runtime.sleep(node.config.member_refresh_interval).await;
            let member_count = members.get_members().len().max(1) as u64;
            if self.runtime.random_u64().is_multiple_of(member_count) {
                self.refresh_marker(&node).await;
            } else if let Err(error) = self.read_record().await {
                tracing::debug!(%error, "cannot read {COPY_RECORD_KEY}");
            }
        }
    }

    /// Advances the position, which exposes the restore of an earlier image. Replaces a marker that has
    /// changed under a running server, or the next start would take the bucket for a copy.
    pub(crate) async fn refresh_marker(&self, node: &Node) {
        let refresh = async {
            save_generation_record(&self.store).await?;
            let mut state = self.read_marker_state().await?;
            if node.get_latest_engine().get_lease_start().is_none() {
                Ok(false)
            } else if state.has_original_marker() {
                state.record.position.sequence += 1;
                self.swap_copy_record(state.etag, state.record).await.map(|etag| etag.is_some())
            } else {
                self.replace_marker(state).await
            }
        };
        if self.store.has_modification_times()
            && let Err(error) = refresh.await
        {
            tracing::warn!(%error, "cannot check {COPY_RECORD_KEY}");
        }
    }

    /// A backup may follow a server's exit at once, and its marker must get a later time.
    pub(crate) async fn wait_until_marker_is_old(&self) {
        let created_at = *self.marker_created_at.lock();
        if let Some(created_at) = created_at {
            self.runtime.sleep_until(created_at + TIME_RESOLUTION).await;
        }
    }

    fn adopt_record(&self, stored: &CopyRecord) {
        let mut record = self.record.lock();
        // A concurrent request may have returned a later version first.
        if stored.position.sequence >= record.position.sequence {
            self.store.set_generation(stored.position.generation);
            *record = stored.clone();
        }
    }

    /// Does not read the marker. This server's last version stands for a missing or damaged record.
    async fn read_record(&self) -> Result<MarkerState, ObjectError> {
        let (stored, etag) = read_copy_record(&self.store, COPY_RECORD_KEY).await?;
        stored.iter().for_each(|stored| self.adopt_record(stored));
        let is_record_intact = stored.is_some();
        let record = stored.unwrap_or_else(|| self.record.lock().clone());
        Ok(MarkerState { record, etag, is_record_intact, marker_time: None })
    }

    async fn read_marker_state(&self) -> Result<MarkerState, ObjectError> {
        let state = self.read_record().await?;
        let key = get_copy_marker_key(state.record.marker_id);
        Ok(MarkerState { marker_time: self.store.get_modification_time(&key).await?, ..state })
    }

    /// Returns the new ETag, or `None` if another version is stored.
    async fn swap_copy_record(
        &self,
        etag: Option<ETag>,
        next: CopyRecord,
    ) -> Result<Option<ETag>, ObjectError> {
        let outcome = swap_record(&self.store, COPY_RECORD_KEY, etag.as_ref(), next).await?;
        let (SwapOutcome::Applied(stored) | SwapOutcome::Superseded(stored)) = &outcome;
        self.adopt_record(stored);
        Ok(matches!(outcome, SwapOutcome::Applied(_)).then(|| stored.etag.clone()))
    }

    /// Stores `state.record` with a new marker. Returns whether that has succeeded, or another server has
    /// replaced the marker with the same generation as its result.
    async fn replace_marker(&self, state: MarkerState) -> Result<bool, ObjectError> {
        let MarkerState { mut record, mut etag, .. } = state;
        if record.position.copy_id == 0 {
            // The first record precedes the first marker, so a marker without a record shows a loss.
            record.position.copy_id = self.runtime.random_u64();
            etag = self.swap_copy_record(etag, record.clone()).await?;
            if etag.is_none() {
                return Ok(false);
            }
        }
        let (previous_id, marker_id) = (record.marker_id, self.runtime.random_u64());
        let key = get_copy_marker_key(marker_id);
        self.store.create_immutable(&key, Bytes::new()).await?;
        *self.marker_created_at.lock() = Some(self.runtime.now());
        let time =
            self.store.get_modification_time(&key).await?.ok_or(ObjectError::Missing { key })?;
        (record.marker_id, record.marker_modified_at_unix_seconds) = (marker_id, time);
        record.position.sequence = (record.position.sequence + 1).max(time.saturating_mul(1000));
        record.has_original_tokens = false;
        let generation = record.position.generation;
        self.swap_copy_record(etag, record).await?;
        let CopyRecord { marker_id: stored_id, position, .. } = *self.record.lock();
        // So a restore has to write its marker again, even if it skips unchanged objects.
        let unused_ids = [previous_id, marker_id].into_iter().filter(|&id| id != stored_id);
        self.store.delete(&Vec::from_iter(unused_ids.map(get_copy_marker_key))).await?;
        Ok(stored_id != previous_id && position.generation == generation)
    }
}

async fn list_logs(store: &Store) -> Result<BTreeSet<LogId>, ObjectError> {
    let objects = store.list_all(keys::LOGS_PREFIX, None).await?;
    Ok(objects.iter().filter_map(|object| object.key.split('/').nth(1)?.parse().ok()).collect())
}
