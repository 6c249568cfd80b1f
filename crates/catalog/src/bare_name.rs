//! Export names without a token, and the changes of their [`ExportRecord`].

use std::fmt;
use std::time::Duration;

use futures::future::{join, try_join};
use snapdisk_format::ExportToken;
use snapdisk_format::envelope::Record;
use snapdisk_format::export::{
    ExportRecord, compute_snapshot_token, get_export_marker_key, get_export_record_key,
};
use snapdisk_format::manifest::Manifest;
use snapdisk_model::{CatalogError, RequestId, validate_name};
use snapdisk_records::{
    ObjectError, RequestArchive, SwapOutcome, Versioned, read_record, swap_record,
};
use snapdisk_runtime::{Backoff, Runtime};
use snapdisk_store::Store;

use crate::errors::convert_store_error;
use crate::filter_index::create_empty_objects;
use crate::request_ids::{check_refused_ids, push_request_id};
use crate::{find_required_reset_id, find_snapshot, find_volume};

/// More than the servers of a cluster, so it is reached only if some of them have crashed.
const MAX_REGISTRATION_COUNT: usize = 4096;
const INITIAL_BACKOFF: Duration = Duration::from_millis(25);
const MAX_BACKOFF: Duration = Duration::from_millis(800);

/// `None` if the name has never had a client.
pub type StoredExportRecord = Option<Versioned<ExportRecord>>;

/// `NAME` or `NAME@SNAPSHOT`.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct BareName {
    volume: String,
    snapshot: Option<String>,
}

impl fmt::Display for BareName {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(&self.volume)?;
        self.snapshot.iter().try_for_each(|snapshot| write!(formatter, "@{snapshot}"))
    }
}

impl BareName {
    pub fn new(volume: &str, snapshot: Option<&str>) -> Result<Self, CatalogError> {
        validate_name("volume", volume)?;
        snapshot.map(|name| validate_name("snapshot", name)).transpose()?;
        Ok(Self { volume: volume.to_owned(), snapshot: snapshot.map(str::to_owned) })
    }

    /// Returns the token of the content that this name denotes in `manifest`.
    pub fn find_content_token(&self, manifest: &Manifest) -> Result<ExportToken, CatalogError> {
        if let Some(name) = &self.snapshot {
            return Ok(compute_snapshot_token(manifest.id, find_snapshot(manifest, name)?.id));
        }
        Ok(manifest.get_content_token())
    }

    /// A corrupt or lost record stands for a lost client of unknown content, so a reset replaces it.
    pub async fn read_record(
        &self,
        runtime: &Runtime,
        store: &Store,
    ) -> Result<StoredExportRecord, CatalogError> {
        match try_join(self.read_stored_record(store), self.has_marker(store)).await? {
            (None, true) => Box::pin(self.replace_lost_record(runtime, store)).await.map(Some),
            (stored, _) => Ok(stored),
        }
    }

    /// The creation fails if the record was only created after its read, and before the marker's.
    async fn replace_lost_record(
        &self,
        runtime: &Runtime,
        store: &Store,
    ) -> Result<Versioned<ExportRecord>, CatalogError> {
        let replacement = ExportRecord { has_lost_client: true, ..ExportRecord::default() };
        Ok(match self.swap_record(runtime, store, &None, replacement).await? {
            SwapOutcome::Applied(record) => {
                tracing::warn!(
                    key = self.get_record_key(),
                    "the record of export name {self} is lost"
                );
                record
            }
            SwapOutcome::Superseded(record) => record,
        })
    }

    async fn has_marker(&self, store: &Store) -> Result<bool, CatalogError> {
        Ok(store.get(&self.get_marker_key()).await.map_err(convert_store_error)?.is_some())
    }

    async fn read_stored_record(&self, store: &Store) -> Result<StoredExportRecord, CatalogError> {
        let key = self.get_record_key();
        match read_record(store, &key).await {
            Err(ObjectError::Corrupt { .. }) => {}
            result => return Ok(result?),
        }
        let decoded = store.get_decoded(&key, |bytes| ExportRecord::decode(&key, bytes)).await;
        Ok(decoded.map_err(convert_store_error)?.map(|decoded| {
            let value = decoded.value.unwrap_or_else(|error| {
                tracing::warn!(key, %error, "the record of export name {self} is damaged");
                ExportRecord { has_lost_client: true, ..ExportRecord::default() }
            });
            Versioned { value, etag: decoded.object.etag }
        }))
    }

    /// Records clients of `content_token`. Has succeeded if the result permits that content.
    pub async fn add_registration(
        &self,
        runtime: &Runtime,
        store: &Store,
        known: StoredExportRecord,
        content_token: ExportToken,
        registration_id: u64,
    ) -> Result<StoredExportRecord, CatalogError> {
        let add = |record: &mut ExportRecord| {
            if !record.permits_content(content_token) || record.has_lost_client {
                return;
            }
            record.content_token = content_token;
            if record.registration_ids.len() >= MAX_REGISTRATION_COUNT {
                record_lost_client(record);
            } else if !record.registration_ids.contains(&registration_id) {
                record.registration_ids.push(registration_id);
            }
        };
        let edit = self.edit_record(runtime, store, known, add);
        let (stored, has_marker) = join(edit, self.has_marker(store)).await;
        let stored = stored?;
        if !has_marker? {
            create_empty_objects(store, &[self.get_marker_key()]).await?;
        }
        Ok(stored)
    }

    /// Records that the connections of `registration_id` have ended, unless a reset has removed it.
    pub async fn remove_registration(
        &self,
        runtime: &Runtime,
        store: &Store,
        known: StoredExportRecord,
        registration_id: u64,
        has_lost_client: bool,
    ) -> Result<(), CatalogError> {
        let remove = |record: &mut ExportRecord| {
            if has_lost_client && record.registration_ids.contains(&registration_id) {
                record_lost_client(record);
            }
            record.registration_ids.retain(|&id| id != registration_id);
        };
        self.edit_record(runtime, store, known, remove).await.map(drop)
    }

    /// Reports whether the record lists `request_id` as a successful [`Self::reset_record`].
    pub async fn is_reset_applied(
        &self,
        store: &Store,
        RequestId(id): RequestId,
    ) -> Result<bool, CatalogError> {
        let record = self.read_stored_record(store).await?;
        Ok(record.is_some_and(|it| {
            it.request_ids.contains(&id) && !it.refused_request_ids.contains(&id)
        }))
    }

    /// Removes the clients of earlier content from the record. Those of the current content stay.
    /// The record also makes a refusal final, if a client can repeat the request.
    pub async fn reset_record(
        &self,
        runtime: &Runtime,
        store: &Store,
        request_id: RequestId,
        is_repeatable: bool,
        copy_id: Option<u64>,
    ) -> Result<(), CatalogError> {
        loop {
            // In this order, the manifest is at least as new as any that the clients have seen.
            let stored = self.read_record(runtime, store).await?;
            let manifest = find_volume(store, &self.volume).await;
            let mut next = stored.as_deref().cloned().unwrap_or_default();
            let archive = RequestArchive { store, scope: &self.volume };
            let stored_ids = next.request_ids.clone();
            archive.check_request(&[&stored_ids], request_id).await?;
            let was_refused = next.refused_request_ids.contains(&request_id.0);
            let reset_id = match &manifest {
                Ok(manifest) => find_required_reset_id(store, copy_id, manifest).await?,
                Err(_) => copy_id,
            };
            let result = match manifest.and_then(|found| self.find_content_token(&found)) {
                Err(error @ CatalogError::NotFound(_)) if next.is_unused() => Err(error),
                Err(CatalogError::NotFound(_)) => Ok(None),
                result => Ok(Some(result?)),
            };
            if was_refused || (result.is_err() && !is_repeatable) {
                result?;
                return check_refused_ids(&next.refused_request_ids, &self.volume, request_id);
            } else if next.request_ids.contains(&request_id.0) {
                return Ok(());
            }
            match result {
                Ok(current_token) if current_token == Some(next.content_token) => {}
                Ok(_) => {
                    let ExportRecord { request_ids, refused_request_ids, .. } = next;
                    next = ExportRecord { request_ids, refused_request_ids, ..Default::default() };
                }
                Err(_) => push_request_id(&mut next.refused_request_ids, request_id),
            }
            if result.is_ok() {
                next.reset_copy_id = reset_id;
            }
            let ExportRecord { request_ids, refused_request_ids, .. } = &mut next;
            push_request_id(request_ids, request_id);
            let get_outcome_id = |id: u64| if refused_request_ids.contains(&id) { !id } else { id };
            archive.trim_requests(&stored_ids, request_ids, get_outcome_id).await?;
            refused_request_ids.retain(|id| request_ids.contains(id));
            if let SwapOutcome::Applied(_) = self.swap_record(runtime, store, &stored, next).await?
            {
                return result.map(drop);
            }
        }
    }

    fn get_record_key(&self) -> String {
        get_export_record_key(&self.volume, self.snapshot.as_deref())
    }

    fn get_marker_key(&self) -> String {
        get_export_marker_key(&self.volume, self.snapshot.as_deref())
    }

    /// Returns a stored record that the idempotent `edit` leaves unchanged.
    async fn edit_record(
        &self,
        runtime: &Runtime,
        store: &Store,
        mut stored: StoredExportRecord,
        edit: impl Fn(&mut ExportRecord),
    ) -> Result<StoredExportRecord, CatalogError> {
        let mut backoff = Backoff::new(INITIAL_BACKOFF, MAX_BACKOFF);
        let mut is_first_conflict = true;
        loop {
            let current = stored.as_deref().cloned().unwrap_or_default();
            let mut next = current.clone();
            edit(&mut next);
            if next == current {
                return Ok(stored);
            }
            stored = match self.swap_record(runtime, store, &stored, next).await? {
                SwapOutcome::Applied(record) => return Ok(Some(record)),
                SwapOutcome::Superseded(record) if is_first_conflict => Some(record),
                SwapOutcome::Superseded(_) => {
                    backoff.sleep_with_jitter(runtime).await;
                    self.read_record(runtime, store).await?
                }
            };
            runtime.mark_coverage("export_record_superseded");
            is_first_conflict = false;
        }
    }

    async fn swap_record(
        &self,
        runtime: &Runtime,
        store: &Store,
        stored: &StoredExportRecord,
        next: ExportRecord,
    ) -> Result<SwapOutcome<ExportRecord>, ObjectError> {
        let next = ExportRecord { commit_id: runtime.random_u64(), ..next };
        let etag = stored.as_ref().map(|record| &record.etag);
        swap_record(store, &self.get_record_key(), etag, next).await
    }
}

/// The flag lasts until a reset, so it makes the registrations redundant.
fn record_lost_client(record: &mut ExportRecord) {
    record.has_lost_client = true;
    record.registration_ids.clear();
}
