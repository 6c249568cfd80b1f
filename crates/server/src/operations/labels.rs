//! The tenant and the labels of one volume.

use snapdisk_api::{
    ApiError, CatalogError, ErrorCode, Labels, MAX_LABEL_COUNT, RequestId, VolumeInfo,
    validate_label_change, validate_labels, validate_name,
};
use snapdisk_catalog::{
    Edit, LabelChanges, LabelIndexUpdate, NewVolume, UserEdit, VolumeSettings,
    create_label_changes, edit_expected_volume, find_request_volume, is_request_applied,
};
use snapdisk_format::Feature;
use snapdisk_format::manifest::Manifest;
use snapdisk_records::read_manifest;

use super::VolumeOperations;

/// A change may replace all labels with others.
const MAX_CHANGE_COUNT: usize = 2 * MAX_LABEL_COUNT;

impl VolumeOperations {
    pub(super) async fn check_tenancy(
        &self,
        request_id: RequestId,
        NewVolume { name, tenant, labels, .. }: NewVolume<'_>,
    ) -> Result<(), ApiError> {
        if tenant.is_none() && labels.is_empty() {
            return Ok(());
        }
        tenant.iter().try_for_each(|tenant| validate_name("tenant", tenant))?;
        validate_labels(labels)?;
        Box::pin(self.require_feature(request_id, name, Feature::Tenants, "a tenant or a label"))
            .await
    }

    pub(super) async fn check_label_changes(
        &self,
        request_id: RequestId,
        name: &str,
        labels: &Labels,
    ) -> Result<(), ApiError> {
        if labels.len() > MAX_CHANGE_COUNT {
            let message = format!(
                "the request changes {} labels; the limit is {MAX_CHANGE_COUNT}",
                labels.len()
            );
            return Err(ApiError::new(ErrorCode::InvalidArgument, message));
        }
        labels.iter().try_for_each(|(key, value)| validate_label_change(key, value))?;
        self.require_feature(request_id, name, Feature::Tenants, "a label").await
    }

    /// Also changes `settings`, in the same commit.
    pub(super) async fn set_labels(
        &self,
        request_id: RequestId,
        name: &str,
        labels: Labels,
        settings: VolumeSettings,
    ) -> Result<VolumeInfo, ApiError> {
        let (store, router) = (&self.node.store, &self.edit_router);
        let changes = create_label_changes(labels, request_id);
        let attempt = || async {
            let manifest = find_request_volume(store, name, request_id).await?;
            if !is_request_applied(&manifest, request_id) {
                let update = LabelIndexUpdate::begin_update(store, &manifest, &changes).await?;
                self.commit_labels(request_id, &manifest, changes.clone(), settings).await?;
                if let Err(error) = update.finish_update(store).await {
                    tracing::warn!(name, %error, "cannot delete the index entries of replaced labels");
                }
            }
            Ok::<_, CatalogError>(manifest.id)
        };
        let id = self.creator.run_request(router, request_id, name, attempt).await?;
        Ok(self.describe_edited_volume(&read_manifest(store, id).await?.value, request_id).await)
    }

    async fn commit_labels(
        &self,
        request_id: RequestId,
        manifest: &Manifest,
        changes: LabelChanges,
        settings: VolumeSettings,
    ) -> Result<(), CatalogError> {
        let (runtime, store, router) = (&self.node.runtime, &self.node.store, &self.edit_router);
        let commit = |id, edit| {
            let edit = Edit::User(id, edit);
            edit_expected_volume(runtime, store, router, &manifest.name, Some(manifest.id), edit)
        };
        if settings != VolumeSettings::default() {
            let edit = UserEdit::ConfigureWithLabels(settings, changes.clone());
            if store.is_feature_active(Feature::LabeledUpdates) {
                return commit(request_id, edit).await.map(drop);
            }
            // An older owner needs two commits, so the refusals of both are checked before the first.
            Edit::User(request_id, edit).apply(runtime, &mut manifest.clone())?;
            // A manifest records a request once, so the first commit has its own identifier.
            let first_id = RequestId(request_id.0 ^ 1);
            let attempt = || commit(first_id, UserEdit::Configure(settings));
            self.creator.run_request(router, first_id, &manifest.name, attempt).await?;
        }
        commit(request_id, UserEdit::SetLabels(changes)).await.map(drop)
    }
}
