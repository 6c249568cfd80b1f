//! Makes the refusal of a request final.
//!
//! An earlier attempt of the request may still be in a paused server or in the network, and would
//! be judged by a later state. So the refusal is stored where every attempt commits: in the manifest
//! that the name leads to. A free name gets a new tombstone, which its next volume inherits from.

use snapdisk_format::VolumeId;
use snapdisk_format::catalog::IndexEntry;
use snapdisk_format::keys::get_manifest_key;
use snapdisk_format::manifest::VolumeState;
use snapdisk_model::{CatalogError, MutationError, RequestId};
use snapdisk_records::{RequestArchive, archive_manifest_requests, swap_record};

use crate::access_scope::is_foreign_volume;
use crate::creation::FreeName;
use crate::errors::{convert_store_error, create_unknown_result_error};
use crate::lookup::{Binding, read_binding};
use crate::name_repair::{IndexListing, rebuild_hidden_name_record};
use crate::request_ids::{check_not_archived, is_request_applied, push_request_id};
use crate::{Creator, Edit, Router, abandon_creation};

struct KeylessRequest<'a>(&'a Creator, RequestId);

impl Drop for KeylessRequest<'_> {
    fn drop(&mut self) {
        self.0.keyless_requests.lock().remove(&self.1);
    }
}

impl Creator {
    /// States that no client can repeat `request_id`, until the result is dropped.
    pub fn register_keyless_request(&self, request_id: RequestId) -> impl Sized {
        self.keyless_requests.lock().insert(request_id);
        KeylessRequest(self, request_id)
    }

    pub fn is_request_keyless(&self, request_id: RequestId) -> bool {
        self.keyless_requests.lock().contains(&request_id)
    }

    /// Like [`Self::run_attempt`], for an `attempt` whose success is recorded in a manifest.
    pub async fn run_request<T, E: MutationError, F: Future<Output = Result<T, E>>>(
        &self,
        router: &dyn Router,
        request_id: RequestId,
        name: &str,
        attempt: impl Fn() -> F,
    ) -> Result<T, E> {
        let output = self.run_attempt(router, request_id, name, attempt).await?;
        Box::pin(self.archive_outcome(name, request_id, request_id.0)).await?;
        Ok(output)
    }

    /// Keeps an outcome that is about to be reported final, even if the store loses the manifest.
    async fn archive_outcome(
        &self,
        name: &str,
        request_id: RequestId,
        outcome_id: u64,
    ) -> Result<(), CatalogError> {
        if self.is_request_keyless(request_id) {
            return Ok(());
        }
        Ok(RequestArchive { store: &self.store, scope: name }.archive_request(outcome_id).await?)
    }

    /// Runs `attempt`, a request that changes the volume `name`. If the result is a refusal, no
    /// other attempt with `request_id` has had an effect, or ever will.
    pub async fn run_attempt<T, E: MutationError, F: Future<Output = Result<T, E>>>(
        &self,
        router: &dyn Router,
        request_id: RequestId,
        name: &str,
        attempt: impl Fn() -> F,
    ) -> Result<T, E> {
        let refusal = match attempt().await {
            Err(error) if error.depends_on_state() => error,
            result => return result,
        };
        match Box::pin(self.record_refusal(router, request_id, name)).await {
            Ok(true) => {
                Box::pin(self.archive_outcome(name, request_id, !request_id.0)).await?;
                Err(refusal)
            }
            Ok(false) => attempt().await.map_err(|error| match error.depends_on_state() {
                true => create_unknown_result_error(name).into(),
                false => error,
            }),
            // No attempt can change a malformed name.
            Err(CatalogError::InvalidArgument(_)) => Err(refusal),
            Err(error) => Err(error.into()),
        }
    }

    /// Returns `false` if another attempt has had its effect first.
    async fn record_refusal(
        &self,
        router: &dyn Router,
        request_id: RequestId,
        name: &str,
    ) -> Result<bool, CatalogError> {
        loop {
            let mut free_name = FreeName::default();
            if let Some(Binding { record, manifest, was_archived }) =
                read_binding(&self.store, name, IndexListing::AfterMiss, request_id).await?
            {
                let manifest =
                    abandon_creation(&self.runtime, &self.store, &self.config, manifest).await?;
                match check_not_archived(&self.store, &manifest, request_id, was_archived).await {
                    // An earlier attempt has archived the refusal, as it does below.
                    Err(CatalogError::FailedPrecondition(_)) if is_foreign_volume(&manifest) => {
                        return Ok(true);
                    }
                    result => result?,
                }
                if is_request_applied(&manifest, request_id) {
                    return Ok(false);
                } else if manifest.refused_request_ids.contains(&request_id.0) {
                    return Ok(true);
                } else if manifest.state == VolumeState::Ready {
                    // A tenant's request changes no other tenant's manifest. The archive keeps the refusal.
                    if is_foreign_volume(&manifest) {
                        return Ok(true);
                    }
                    match router.edit_volume(manifest, Edit::RefuseRequest(request_id)).await {
                        Ok(_) | Err(CatalogError::NotFound(_)) => continue,
                        Err(error) => return Err(error),
                    }
                }
                free_name = FreeName::new(record.etag, manifest.value);
            }
            // This server's own duplicates of a request are for one volume, which is deleted.
            if self.is_request_keyless(request_id)
                || self.bind_tombstone(name, free_name, request_id).await?
            {
                return Ok(true);
            }
        }
    }

    /// Returns `false` if the name has been bound meanwhile.
    async fn bind_tombstone(
        &self,
        name: &str,
        free_name: FreeName,
        refused: RequestId,
    ) -> Result<bool, CatalogError> {
        self.runtime.mark_coverage("catalog_refusal_bound_to_free_name");
        let id = VolumeId(self.runtime.random_u64());
        let inherited = self.create_manifest(id, name, &free_name);
        let mut tombstone = inherited.clone().into_tombstone();
        push_request_id(&mut tombstone.refused_request_ids, refused);
        archive_manifest_requests(&self.store, &inherited, &mut tombstone).await?;
        swap_record(&self.store, &get_manifest_key(id), None, tombstone.clone()).await?;
        if free_name.etag.is_none() {
            // The entry only verifies the listing. After a crash, a collection deletes it.
            let entry = IndexEntry { name: name.to_owned(), volume: id };
            self.create_empty_object(&entry.get_key()).await?;
            rebuild_hidden_name_record(&self.store, &entry).await?;
            self.store.delete(&[entry.get_key()]).await.map_err(convert_store_error)?;
        }
        self.bind_name(&tombstone, &free_name).await
    }
}
