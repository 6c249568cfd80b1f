//! The life cycle of volumes.

use snapdisk_api::{
    ApiError, AttachmentInfo, CreateVolumeRequest, DeleteVolumeRequest, DetachVolumeRequest,
    ErrorCode, ForkVolumeRequest, MoveVolumeRequest, MoveVolumeResponse, RequestContext, RequestId,
    ResizeVolumeRequest, RestoreVolumeRequest, RestoreVolumeResponse, SetScheduleRequest,
    SnapshotSchedule, VolumeInfo,
};
use snapdisk_catalog::{self as catalog, Precondition, UnsavedWrites, UserEdit};
use snapdisk_cluster::durability::encode_durability;
use snapdisk_format::catalog::IndexEntry;
use snapdisk_format::manifest::{
    Manifest, RequestResult, Schedule, SectorSize, SectorSizeRecord, VolumeState,
};
use snapdisk_records::{Versioned, read_manifest};

use super::VolumeOperations;
use super::settings::{decode_sector_size, define_new_volume};
use super::snapshots::require_snapshot;
use crate::export_uri::format_export_uri;
use crate::gateway_contact::GetGatewayContact;

impl VolumeOperations {
    pub async fn create_volume(
        &self,
        request_id: RequestId,
        request: CreateVolumeRequest,
    ) -> Result<VolumeInfo, ApiError> {
        self.create_volume_with(request_id, request, false).await
    }

    pub async fn create_volume_with(
        &self,
        request_id: RequestId,
        request: CreateVolumeRequest,
        is_temporary: bool,
    ) -> Result<VolumeInfo, ApiError> {
        let CreateVolumeRequest { name, size_bytes, sector_size_bytes, durability, tenant, labels } =
            &request;
        // An import fills a temporary volume with existing content, which the default may not fit.
        let default_sector_size = (!is_temporary)
            .then(|| SectorSizeRecord::new(SectorSize::get_default(*size_bytes), false));
        let sector_size = decode_sector_size(*sector_size_bytes)?.or(default_sector_size);
        let durability =
            durability.unwrap_or_else(|| self.cluster_settings.get_default_durability());
        let mut volume = define_new_volume(name, Some(durability));
        volume.is_temporary = is_temporary;
        volume.settings.sector_size = sector_size;
        (volume.tenant, volume.labels) = (tenant.as_deref(), labels);
        self.check_tenancy(request_id, volume).await?;
        let attempt = || self.creator.create_volume(request_id, volume, *size_bytes);
        let manifest =
            self.creator.run_request(&self.edit_router, request_id, name, attempt).await?;
        Ok(self.describe_result(&manifest, request_id).await)
    }

    pub async fn fork_volume(
        &self,
        context: impl Into<RequestContext>,
        source: &str,
        request: ForkVolumeRequest,
    ) -> Result<VolumeInfo, ApiError> {
        let ForkVolumeRequest { name, snapshot, durability, tenant, labels } = request;
        let context = context.into();
        if snapshot.is_some() && context.expected_token.is_some() {
            let message = "expected_token applies to a fork of a volume, not of a snapshot";
            return Err(ApiError::new(ErrorCode::InvalidArgument, message));
        }
        let (request_id, guard) = (context.id, self.create_loss_guard(&context)?);
        let mut volume = define_new_volume(&name, durability);
        (volume.tenant, volume.labels) = (tenant.as_deref(), &labels);
        self.check_tenancy(request_id, volume).await?;
        let attempt = || {
            self.creator.fork_volume(
                &self.edit_router,
                request_id,
                &guard,
                source,
                snapshot.as_deref(),
                volume,
            )
        };
        let manifest =
            self.creator.run_request(&self.edit_router, request_id, &name, attempt).await?;
        Ok(self.describe_result(&manifest, request_id).await)
    }

    /// A volume whose map is damaged is shown without its space.
    pub async fn get_volume(&self, name: &str) -> Result<VolumeInfo, ApiError> {
        let manifest = self.find_current_manifest(name).await?;
        Ok(self.add_gateway_contact(&manifest, self.describe_volume_with_space(&manifest)).await)
    }

    pub async fn get_volume_without_space(&self, name: &str) -> Result<VolumeInfo, ApiError> {
        let manifest = self.find_current_manifest(name).await?;
        let description = self.describe_volume(&manifest, manifest.get_current_result());
        Ok(self.add_gateway_contact(&manifest, description).await)
    }

    /// Asks the owner for its contact with the gateway while `description` runs.
    async fn add_gateway_contact(
        &self,
        manifest: &Manifest,
        description: impl Future<Output = VolumeInfo>,
    ) -> VolumeInfo {
        let query = async {
            let attachment = manifest.attachment.as_ref()?.position.attachment;
            let request = GetGatewayContact { volume: manifest.id, attachment };
            self.peers.query_peer(manifest.owner.as_ref()?, request).await?
        };
        let (mut volume, contact) = futures::future::join(description, query).await;
        if let Some(attachment) = &mut volume.attachment {
            attachment.gateway = contact;
        }
        volume
    }

    /// Replaces an owner that has left the cluster before it returns the manifest.
    async fn find_current_manifest(&self, name: &str) -> Result<Versioned<Manifest>, ApiError> {
        let mut manifest = catalog::find_volume(&self.node.store, name).await?;
        if self.volume_router.replace_departed_owner(&manifest).await {
            manifest = catalog::find_volume(&self.node.store, name).await?;
        }
        Ok(manifest)
    }

    pub(super) async fn describe_volume_with_space(&self, manifest: &Manifest) -> VolumeInfo {
        let (name, space) = (&manifest.name, self.maintainer.measure_space(manifest).await);
        let space =
            space.inspect_err(|error| tracing::warn!(name, %error, "cannot measure a volume")).ok();
        VolumeInfo { space, ..self.describe_volume(manifest, manifest.get_current_result()).await }
    }

    pub async fn resize_volume(
        &self,
        request_id: RequestId,
        name: &str,
        request: ResizeVolumeRequest,
    ) -> Result<VolumeInfo, ApiError> {
        self.edit_and_describe(
            request_id,
            name,
            UserEdit::Resize { size_bytes: request.size_bytes },
        )
        .await
    }

    pub async fn set_schedule(
        &self,
        request_id: RequestId,
        name: &str,
        request: SetScheduleRequest,
    ) -> Result<VolumeInfo, ApiError> {
        let schedule =
            request.schedule.map(|SnapshotSchedule { interval_seconds, retention_seconds }| {
                Schedule { interval_seconds, retention_seconds }
            });
        self.edit_and_describe(request_id, name, UserEdit::SetSchedule(schedule)).await
    }

    pub async fn restore_volume(
        &self,
        context: impl Into<RequestContext>,
        name: &str,
        request: RestoreVolumeRequest,
    ) -> Result<RestoreVolumeResponse, ApiError> {
        let RestoreVolumeRequest { snapshot, force } = request;
        let unsaved_writes =
            if force { UnsavedWrites::KeepUnlessDamaged } else { UnsavedWrites::Keep };
        let edit = UserEdit::Restore { snapshot, unsaved_writes, precondition: Precondition::None };
        let context = context.into();
        let result = match force && context.expected_token.is_none() {
            true => self.apply_user_edit(context.id, name, edit).await,
            false => self.apply_guarded_edit(&context, name, edit).await,
        };
        let (id, backup) = result.map_err(|mut error| {
            if error.code == ErrorCode::DataLoss && !force {
                error.message += "; use --force to restore without a backup of the latest writes";
            }
            error
        })?;
        let manifest = read_manifest(&self.node.store, id).await?;
        self.resume_loss_aging(&manifest).await;
        Ok(RestoreVolumeResponse {
            backup_snapshot: require_snapshot(name, backup)?.name,
            volume: self.describe_result(&manifest, context.id).await,
        })
    }

    pub async fn delete_volume(
        &self,
        request_id: RequestId,
        name: &str,
        request: DeleteVolumeRequest,
    ) -> Result<(), ApiError> {
        self.delete_expected_volume(request_id, name, None, request).await
    }

    pub async fn move_volume(
        &self,
        request_id: RequestId,
        name: &str,
        request: MoveVolumeRequest,
    ) -> Result<MoveVolumeResponse, ApiError> {
        let Self { administration, creator, edit_router, .. } = self;
        administration.move_volume(creator, edit_router, request_id, name, request).await
    }

    pub async fn detach_volume(
        &self,
        request_id: RequestId,
        name: &str,
        request: DetachVolumeRequest,
    ) -> Result<(), ApiError> {
        let Self { administration, creator, edit_router, .. } = self;
        administration.detach_volume(creator, edit_router, request_id, name, request).await
    }

    pub(super) async fn edit_and_describe(
        &self,
        request_id: RequestId,
        name: &str,
        edit: UserEdit,
    ) -> Result<VolumeInfo, ApiError> {
        let is_schedule_edit = matches!(edit, UserEdit::SetSchedule(_));
        let (id, _) = self.apply_user_edit(request_id, name, edit).await?;
        let manifest = read_manifest(&self.node.store, id).await?;
        if is_schedule_edit && manifest.state == VolumeState::Ready {
            Box::pin(self.announce_schedule(&manifest)).await?;
        }
        Ok(self.describe_edited_volume(&manifest, request_id).await)
    }

    pub(super) async fn describe_edited_volume(
        &self,
        manifest: &Manifest,
        request_id: RequestId,
    ) -> VolumeInfo {
        // A change of the durability class releases the volume.
        if manifest.owner.is_none() {
            self.resume_loss_aging(manifest).await;
        }
        self.describe_result(manifest, request_id).await
    }

    /// The maintaining server's timer has the previous schedule. A report replaces it soon, and the
    /// next listing does if the report misses that server.
    async fn announce_schedule(&self, manifest: &Manifest) -> Result<(), ApiError> {
        let entry = IndexEntry { name: manifest.name.clone(), volume: manifest.id };
        catalog::advance_schedule_revision(&self.node.runtime, &self.node.store, &entry).await?;
        self.change_sender.send_changes(vec![entry]).await;
        Ok(())
    }

    pub(super) async fn describe_result(
        &self,
        manifest: &Manifest,
        request_id: RequestId,
    ) -> VolumeInfo {
        self.describe_volume(manifest, manifest.get_request_result(request_id.0)).await
    }

    async fn describe_volume(&self, manifest: &Manifest, result: RequestResult) -> VolumeInfo {
        let export_name = format!("{}+{}", manifest.name, result.token);
        let address = match &manifest.owner {
            Some(owner) if self.failure_detector.confirm_member(owner).await => &owner.address,
            _ => &self.node.nbd_address,
        };
        VolumeInfo {
            name: manifest.name.clone(),
            id: manifest.id.to_string(),
            tenant: manifest.tenant.clone(),
            labels: catalog::get_label_values(manifest),
            size_bytes: result.size_bytes,
            sector_size_bytes: result.sector_size.get_size().map(SectorSize::get_bytes),
            created_at_unix_seconds: manifest.created_at_unix_seconds,
            durability: encode_durability(result.settings.durability),
            epoch: manifest.epoch.0,
            owner: manifest.owner.as_ref().map(|owner| owner.name.clone()),
            uri: format_export_uri(&self.node, address, &export_name),
            export_name,
            attachment: manifest.attachment.as_ref().map(|attachment| AttachmentInfo {
                id: attachment.position.attachment.to_string(),
                holder: attachment.holder.clone(),
                is_replay_pending: attachment.is_replay_pending,
                gateway: None,
            }),
            expired_attachment_id: (manifest.expired_attachment.as_ref())
                .map(|expired| expired.get_id().to_string()),
            origin_id: manifest.origin.map(|origin| origin.volume.to_string()),
            snapshot_count: manifest.iterate_visible_snapshots().count() as u64,
            schedule: result.schedule.map(|Schedule { interval_seconds, retention_seconds }| {
                SnapshotSchedule { interval_seconds, retention_seconds }
            }),
            max_iops: result.settings.limits.max_iops.map(u64::from),
            max_bandwidth: result.settings.limits.max_bandwidth.map(u64::from),
            single_writer: result.settings.is_single_writer,
            is_temporary: manifest.is_temporary,
            space: None,
        }
    }
}
