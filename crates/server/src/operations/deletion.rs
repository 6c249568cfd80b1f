//! The deletion of a volume.

use snapdisk_api::{ApiError, DeleteVolumeRequest, RequestId};
use snapdisk_catalog::{Edit, UserEdit, edit_expected_volume};
use snapdisk_format::VolumeId;

use super::VolumeOperations;

impl VolumeOperations {
    /// With `expected_id`, no duplicate of the request can delete a later volume of the same name.
    pub async fn delete_expected_volume(
        &self,
        request_id: RequestId,
        name: &str,
        expected_id: Option<VolumeId>,
        DeleteVolumeRequest { with_snapshots, force }: DeleteVolumeRequest,
    ) -> Result<(), ApiError> {
        let (node, router) = (&self.node, &self.edit_router);
        let attempt = || {
            let edit = Edit::User(request_id, UserEdit::Delete { with_snapshots, force });
            edit_expected_volume(&node.runtime, &node.store, router, name, expected_id, edit)
        };
        let (volume, _) = self.creator.run_request(router, request_id, name, attempt).await?;
        self.maintainer.record_deletion(volume, name);
        Ok(())
    }
}
