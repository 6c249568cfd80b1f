//! The export names of volumes and snapshots.

use snapdisk_api::{ApiError, RequestId, ResetExportRequest};
use snapdisk_catalog::{
    BareName, check_not_refused, find_request_volume, is_access_scoped, reset_restored_exports,
};

use super::VolumeOperations;

impl VolumeOperations {
    /// Permits `NAME` or `NAME@SNAPSHOT` again, although clients of earlier content sent no DISC.
    pub async fn reset_export(
        &self,
        request_id: RequestId,
        volume: &str,
        request: ResetExportRequest,
    ) -> Result<(), ApiError> {
        let name = BareName::new(volume, request.snapshot.as_deref())?;
        let (runtime, store) = (&self.node.runtime, &self.node.store);
        if is_access_scoped() {
            if name.is_reset_applied(store, request_id).await? {
                return Ok(());
            }
            // The record of the name may be another tenant's, so it cannot keep this refusal.
            let check = || async {
                let manifest = find_request_volume(store, volume, request_id).await?;
                check_not_refused(&manifest, request_id)
            };
            self.creator.run_attempt(&self.edit_router, request_id, volume, check).await?;
        }
        let is_repeatable = !self.creator.is_request_keyless(request_id);
        let copy_id = self.bucket_copy.find_unreset_copy().await?;
        Ok(name.reset_record(runtime, store, request_id, is_repeatable, copy_id).await?)
    }

    /// Permits the names that are refused only because the bucket is a copy, or a backup was restored.
    pub async fn reset_exports_after_restore(&self) -> Result<(), ApiError> {
        self.reset_exports_after_restore_with(None).await
    }

    /// A repetition of `request_id` permits no name that a later restore has refused.
    pub async fn reset_exports_after_restore_with(
        &self,
        request_id: Option<RequestId>,
    ) -> Result<(), ApiError> {
        let copy_id = self.bucket_copy.find_unreset_copy().await?;
        let copy_id = reset_restored_exports(&self.node.store, request_id, copy_id).await?;
        Ok(self.bucket_copy.reset_unknown_clients(copy_id).await?)
    }
}
