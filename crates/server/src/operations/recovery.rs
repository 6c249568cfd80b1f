//! Recovery of a volume that no server can acquire.

use snapdisk_api::{ApiError, ErrorCode, RequestId, VolumeInfo};
use snapdisk_catalog::{
    create_no_recovery_error, discard_unreadable_writes, find_request_volume, is_request_applied,
};
use snapdisk_cluster::{ConfirmOwnership, IfOwnerless};
use snapdisk_format::manifest::VolumeState;
use snapdisk_records::read_manifest;

use super::VolumeOperations;

impl VolumeOperations {
    /// Discards the logged writes from the first unreadable one, and ends the attachment.
    pub async fn recover_damaged_volume(
        &self,
        request_id: RequestId,
        name: &str,
    ) -> Result<VolumeInfo, ApiError> {
        let attempt = || async {
            let manifest = find_request_volume(&self.node.store, name, request_id).await?;
            if manifest.state != VolumeState::Ready {
                return Ok(manifest.id);
            }
            let confirm = || {
                self.volume_router.call_owner(manifest.id, ConfirmOwnership, IfOwnerless::Report)
            };
            if !is_request_applied(&manifest, request_id) {
                match confirm().await {
                    Ok(_) => return Err(create_no_recovery_error(name).into()),
                    Err(error) if error.code == ErrorCode::DataLoss => {}
                    Err(error) => return Err(error),
                }
                discard_unreadable_writes(
                    &self.node.runtime,
                    &self.node.store,
                    manifest.id,
                    request_id,
                    name,
                )
                .await?;
            }
            confirm().await.map(|_| manifest.id)
        };
        let id = self.creator.run_request(&self.edit_router, request_id, name, attempt).await?;
        Ok(self.describe_volume_with_space(&read_manifest(&self.node.store, id).await?.value).await)
    }
}
