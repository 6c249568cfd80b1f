//! The export names of volumes and snapshots.

use snapdisk_api::{ApiError, RequestId, ResetExportRequest};
use snapdisk_catalog::BareName;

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
        let is_repeatable = !self.creator.is_request_keyless(request_id);
        Ok(name
            .reset_record(&self.node.runtime, &self.node.store, request_id, is_repeatable)
            .await?)
    }
}
