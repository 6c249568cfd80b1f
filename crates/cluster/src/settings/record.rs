//! A server's copy of the cluster record, which also repairs the stored one.

use std::sync::Arc;

use futures::TryFutureExt;
use futures::future::try_join;
use parking_lot::Mutex;
use snapdisk_catalog::list_complete_index;
use snapdisk_format::cluster::{
    CLUSTER_RECORD_KEY, ClusterRecord, SETTINGS_COPY_KEY, Settings, SettingsSource,
};
use snapdisk_format::envelope::Record;
use snapdisk_format::request::SETTINGS_SCOPE;
use snapdisk_format::{BASE_FORMAT_VERSION, keys};
use snapdisk_records::{
    ObjectError, RecordDamage, RequestArchive, SwapOutcome, Versioned, VersionedRecord,
    find_record_damage, read_record, swap_record,
};
use snapdisk_runtime::{Instant, Runtime};
use snapdisk_store::{ETag, PutOutcome, Store, read_layout_version};

use crate::error::JoinError;

pub(crate) struct ClusterRecordCache {
    runtime: Runtime,
    store: Store,
    latest: Mutex<CachedRecord>,
}

/// The record was current at some time between `requested_at` and `received_at`.
struct CachedRecord {
    record: Arc<ClusterRecord>,
    etag: ETag,
    requested_at: Instant,
    received_at: Instant,
    /// When this server first saw the record's format version.
    activated_at: Instant,
}

enum StoredRecord {
    Intact(Versioned<ClusterRecord>),
    Unreadable(RecordDamage),
}

async fn read_stored_record(store: &Store, key: &str) -> Result<StoredRecord, ObjectError> {
    loop {
        match read_record(store, key).await {
            Ok(Some(record)) => return Ok(StoredRecord::Intact(record)),
            Ok(None) => {
                return Ok(StoredRecord::Unreadable(RecordDamage::from_missing_key(key)));
            }
            Err(ObjectError::Corrupt { .. }) => {}
            Err(error) => return Err(error),
        }
        if let Some(damage) = find_record_damage::<ClusterRecord>(store, key).await? {
            return Ok(StoredRecord::Unreadable(damage));
        }
    }
}

/// Writes the next version of `record`. Returns the stored record, which may be another server's.
async fn swap_cluster_record(
    runtime: &Runtime,
    store: &Store,
    expected: Option<&ETag>,
    mut next: ClusterRecord,
) -> Result<Versioned<ClusterRecord>, ObjectError> {
    next.advance_version(runtime);
    let (SwapOutcome::Applied(stored) | SwapOutcome::Superseded(stored)) =
        swap_record(store, CLUSTER_RECORD_KEY, expected, next).await?;
    Ok(stored)
}

async fn create_initial_record(
    store: &Store,
    settings: &Settings,
) -> Result<ClusterRecord, JoinError> {
    // A server creates the record before its log, and before it raises the layout's version. So if
    // these reads see either change, the creation of this record fails, unless the first was lost.
    let format_version = read_layout_version(store).await?;
    let list_logs = store
        .list_unverified(keys::LOGS_PREFIX, None, Some(keys::LOGS_PREFIX))
        .map_err(ObjectError::from);
    let (logs, copy) = try_join(list_logs, read_stored_record(store, SETTINGS_COPY_KEY)).await?;
    let (has_copy, copy) = match copy {
        StoredRecord::Intact(copy) => (true, Some(copy)),
        StoredRecord::Unreadable(damage) if damage.get_etag().is_none() => (false, None),
        StoredRecord::Unreadable(damage) => {
            damage.require_proof()?;
            tracing::error!(
                "{CLUSTER_RECORD_KEY} is lost and {SETTINGS_COPY_KEY} is corrupt; check the revoked \
                 credentials with `snapdisk settings show`"
            );
            (true, None)
        }
    };
    let settings_source = match (format_version, logs.iterate_found_objects().next().is_none()) {
        (BASE_FORMAT_VERSION, _) => SettingsSource::UpgradedServers,
        // The listing of the logs may be falsely empty. Only an indexed volume has snapshots.
        (_, true) if !has_copy && list_complete_index(store).await?.is_empty() => {
            SettingsSource::FirstServer
        }
        _ => SettingsSource::Recovery,
    };
    let (settings, request_ids) =
        copy.map_or((settings.clone(), Vec::new()), |it| (it.value.settings, it.value.request_ids));
    Ok(ClusterRecord {
        version: 0,
        commit_id: 0,
        format_version,
        outdated_servers: Default::default(),
        announced_format_version: None,
        has_outdated_manifests: false,
        settings,
        settings_source,
        request_ids,
    })
}

/// Returns whether `other` lacks the last request of `record`.
fn has_unknown_request(record: &ClusterRecord, other: &ClusterRecord) -> bool {
    record.request_ids.last().is_some_and(|id| !other.request_ids.contains(id))
}

/// Adds the changes that only `other` has. Requests order the records, since a repair can lower the
/// version. Between two requests, starting servers only add revocations and lengthen durations.
fn merge_later_changes(record: &mut ClusterRecord, mut other: ClusterRecord) {
    let has_same_requests = other.request_ids == record.request_ids;
    if has_same_requests {
        record.settings.revoked_credentials.append(&mut other.settings.revoked_credentials);
        other.settings.revoked_credentials.clone_from(&record.settings.revoked_credentials);
    }
    if has_unknown_request(&other, record) || (has_same_requests && other.version > record.version)
    {
        record.settings = other.settings;
        record.settings_source = other.settings_source;
        record.request_ids = other.request_ids;
    }
    record.version = record.version.max(other.version);
    record.format_version = record.format_version.max(other.format_version);
}

impl ClusterRecordCache {
    /// Reads the record or creates it with `settings`, and sets the format version of `store`.
    pub async fn open(
        runtime: &Runtime,
        store: &Store,
        settings: &Settings,
    ) -> Result<Self, JoinError> {
        store.reset_format_version(BASE_FORMAT_VERSION);
        let opened_at = runtime.now();
        let record = match read_stored_record(store, CLUSTER_RECORD_KEY).await? {
            StoredRecord::Intact(record) => record,
            StoredRecord::Unreadable(damage) => {
                damage.require_proof()?;
                let record = create_initial_record(store, settings).await?;
                swap_cluster_record(runtime, store, damage.get_etag(), record).await?
            }
        };
        // A frame with an announced version does not show the active one.
        store.raise_format_version(record.format_version);
        let received_at = runtime.now();
        let latest = Mutex::new(CachedRecord {
            record: Arc::new(record.value),
            etag: record.etag,
            requested_at: opened_at,
            received_at,
            activated_at: received_at,
        });
        Ok(Self { runtime: runtime.clone(), store: store.clone(), latest })
    }

    pub fn get_latest(&self) -> Arc<ClusterRecord> {
        self.latest.lock().record.clone()
    }

    /// Holds the lock during `inspect`, so that concurrent calls see the versions in order.
    pub fn inspect_latest(&self, inspect: impl FnOnce(&ClusterRecord)) {
        inspect(&self.latest.lock().record);
    }

    /// Returns a time at or after which the latest copy was current.
    pub fn get_read_time(&self) -> Instant {
        self.latest.lock().requested_at
    }

    /// Returns when this server first saw the active format version.
    pub fn get_activation_time(&self) -> Instant {
        self.latest.lock().activated_at
    }

    /// Reads the record. If it has been lost, or rebuilt from older settings, this server repairs it.
    pub async fn refresh(&self) -> Result<Versioned<ClusterRecord>, ObjectError> {
        let is_recovered =
            |record: &ClusterRecord| record.settings_source == SettingsSource::Recovery;
        let (requested_at, copy) = (self.runtime.now(), self.get_latest());
        let record = match read_stored_record(&self.store, CLUSTER_RECORD_KEY).await? {
            StoredRecord::Intact(stored)
                if (is_recovered(&stored) && !is_recovered(&copy))
                    || (has_unknown_request(&copy, &stored)
                        && !has_unknown_request(&stored, &copy)) =>
            {
                self.repair_record(Some(stored.etag), Some(stored.value)).await?
            }
            StoredRecord::Intact(stored) => stored,
            StoredRecord::Unreadable(damage) => {
                // With an equal ETag, the copy is the stored version, so it undoes no change.
                if damage.get_etag() != Some(&self.latest.lock().etag) {
                    damage.require_proof()?;
                }
                self.repair_record(damage.get_etag().cloned(), None).await?
            }
        };
        self.publish_record(&record, requested_at);
        Ok(record)
    }

    /// Applies `edit`, which must be idempotent, to the stored record. Returns the result.
    pub async fn update(
        &self,
        edit: impl Fn(&mut ClusterRecord),
    ) -> Result<ClusterRecord, ObjectError> {
        let infallible_edit = |record: &mut ClusterRecord| {
            edit(record);
            Ok(())
        };
        self.try_update(infallible_edit).await
    }

    /// Like [`ClusterRecordCache::update`], but changes nothing if `edit` fails.
    pub async fn try_update<E: From<ObjectError>>(
        &self,
        edit: impl Fn(&mut ClusterRecord) -> Result<(), E>,
    ) -> Result<ClusterRecord, E> {
        let mut current = self.refresh().await?;
        loop {
            let mut next = current.value.clone();
            edit(&mut next)?;
            if next == current.value {
                return Ok(next);
            }
            let archive = RequestArchive { store: &self.store, scope: SETTINGS_SCOPE };
            archive.check_new_requests(&[&current.request_ids], &next.request_ids).await?;
            archive.trim_requests(&current.request_ids, &mut next.request_ids, |id| id).await?;
            let requested_at = self.runtime.now();
            current =
                swap_cluster_record(&self.runtime, &self.store, Some(&current.etag), next).await?;
            self.publish_record(&current, requested_at);
        }
    }

    /// Makes the stored copy of the settings at least as new as this server's record.
    pub async fn save_settings_copy(&self) -> Result<(), ObjectError> {
        loop {
            let object = self.store.get(SETTINGS_COPY_KEY).await?;
            let copy = (object.as_ref())
                .and_then(|object| ClusterRecord::decode(SETTINGS_COPY_KEY, &object.bytes).ok());
            // It is read after the copy, so it is not older than what it replaces.
            let record = self.refresh().await?;
            if copy.is_some_and(|it| {
                it.settings == record.settings && it.request_ids == record.request_ids
            }) {
                return Ok(());
            }
            let bytes = record.encode_with_version(SETTINGS_COPY_KEY, record.format_version);
            let expected = object.as_ref().map(|object| &object.etag);
            let outcome = self.store.compare_and_swap(SETTINGS_COPY_KEY, expected, bytes).await?;
            if let PutOutcome::Applied(_) = outcome {
                return Ok(());
            }
        }
    }

    /// `replaced` is the stored record, if another server has rebuilt it.
    async fn repair_record(
        &self,
        etag: Option<ETag>,
        replaced: Option<ClusterRecord>,
    ) -> Result<Versioned<ClusterRecord>, ObjectError> {
        tracing::warn!("{CLUSTER_RECORD_KEY} was lost; writing this server's copy");
        let stored_copy = read_stored_record(&self.store, SETTINGS_COPY_KEY).await?;
        let mut record = ClusterRecord::clone(&self.get_latest());
        match stored_copy {
            StoredRecord::Intact(copy) => merge_later_changes(&mut record, copy.value),
            StoredRecord::Unreadable(damage) if damage.get_etag().is_none() => {}
            StoredRecord::Unreadable(damage) => {
                damage.require_proof()?;
                record.settings_source = SettingsSource::Recovery;
            }
        }
        if let Some(replaced) = replaced {
            merge_later_changes(&mut record, replaced);
        }
        swap_cluster_record(&self.runtime, &self.store, etag.as_ref(), record).await
    }

    fn publish_record(&self, record: &Versioned<ClusterRecord>, requested_at: Instant) {
        self.store.raise_format_version(record.format_version);
        let mut latest = self.latest.lock();
        // A repair can lower the version, so only overlapping requests are ordered by it.
        if requested_at >= latest.received_at || record.version > latest.record.version {
            let (etag, record) = (record.etag.clone(), Arc::new(record.value.clone()));
            let received_at = self.runtime.now();
            let is_same_format = record.format_version == latest.record.format_version;
            let activated_at = if is_same_format { latest.activated_at } else { received_at };
            *latest = CachedRecord { record, etag, requested_at, received_at, activated_at };
        }
    }
}
