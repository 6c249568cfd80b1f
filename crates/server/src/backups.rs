//! Connects backups to the cluster: to its members, the owners of volumes and its settings.

use std::collections::BTreeSet;
use std::sync::Arc;

use async_trait::async_trait;
use futures::{StreamExt, TryStreamExt, stream};
use serde::{Deserialize, Serialize};
use snapdisk_api::{
    ApiError, BackupList, BackupLocation, BackupReport, BackupVolumeInfo, CatalogError,
    CreateBackupRequest, PruneBackupsReport, PruneBackupsRequest, RequestId, RestoreBackupReport,
    RestoreBackupRequest, UpdateSettingsRequest, VerifyBackupReport, VerifyBackupRequest,
};
use snapdisk_backup::{
    BackupConnector, BackupHost, Context, ReportProgress, RestoredSettings, TaskBatch,
    TaskDistributor, TaskResults, run_task_batch,
};
use snapdisk_catalog::{Creator, Edit, EditOutcome, Router};
use snapdisk_cluster::durability::encode_durability;
use snapdisk_cluster::{
    Cluster, IfOwnerless, Node, OwnerError, ServerRequest, VolumeRequest, VolumeRouter,
};
use snapdisk_format::VolumeId;
use snapdisk_format::manifest::Manifest;
use snapdisk_records::{ObjectError, Versioned};
use snapdisk_runtime::RateLimiter;
use snapdisk_store::Store;
use snapdisk_volume::edit_owned_volume;
use snapdisk_volume::volume::Volume;

use crate::ServerConfig;
use crate::distribution::RequestDistributor;
use crate::edit_router::EditRouter;
use crate::maintenance::sweep_volumes;
use crate::member_credentials::check_credentials_unused;
use crate::tenants::{TenantOperations, remove_revocations_of_existing_tenants};

/// More than a member runs at once, since a batch lasts as long as its slowest volume.
const CONCURRENT_BATCHES_PER_MEMBER: usize = 32;

#[derive(Clone)]
pub struct BackupService {
    pub context: Arc<Context>,
    distributor: RequestDistributor,
    cluster: Cluster,
    tenants: Arc<TenantOperations>,
}

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct RunBackupTasks(TaskBatch);

impl ServerRequest for RunBackupTasks {
    const NAME: &str = "RunBackupTasks";
    type Handler = BackupService;
    type Response = TaskResults;

    async fn execute(self, service: &BackupService) -> Result<TaskResults, ApiError> {
        run_task_batch(&service.context, self.0).await
    }
}

#[async_trait]
impl TaskDistributor for BackupService {
    async fn distribute_batches(
        &self,
        batches: Vec<TaskBatch>,
        consume: &mut (dyn FnMut(TaskResults) + Send),
    ) -> Result<(), ApiError> {
        if !batches.iter().all(|batch| batch.is_distributable(&self.cluster.node.store)) {
            let runs = stream::iter(batches).map(|batch| run_task_batch(&self.context, batch));
            let mut runs = runs.buffer_unordered(CONCURRENT_BATCHES_PER_MEMBER);
            while let Some(results) = runs.try_next().await? {
                consume(results);
            }
            return Ok(());
        }
        let requests = batches.into_iter().map(RunBackupTasks);
        self.distributor
            .distribute_requests(self, requests, CONCURRENT_BATCHES_PER_MEMBER, consume)
            .await
    }
}

/// Unlike [`Edit::Checkpoint`], it does not wait for a gateway to resend unflushed writes.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct CheckpointFlushedWrites;

impl VolumeRequest for CheckpointFlushedWrites {
    const NAME: &str = "CheckpointFlushedWrites";
    type Handler = BackupService;
    type Response = ();

    async fn execute(self, service: &BackupService, volume: &Volume) -> Result<(), OwnerError> {
        let Node { runtime, .. } = &*service.cluster.node;
        if edit_owned_volume(runtime, volume, &Edit::Checkpoint).await?.is_err() {
            runtime.mark_coverage("backup_checkpoint_before_replay");
            volume.compact(Default::default()).await?;
        }
        Ok(())
    }
}

struct OwnerRouter {
    node: Arc<Node>,
    edit_router: EditRouter,
    volume_router: Arc<VolumeRouter>,
}

#[async_trait]
impl Router for OwnerRouter {
    async fn edit_volume(
        &self,
        manifest: Versioned<Manifest>,
        edit: Edit,
    ) -> Result<EditOutcome, CatalogError> {
        self.edit_router.edit_volume(manifest, edit).await
    }
}

#[async_trait]
impl BackupHost for OwnerRouter {
    async fn checkpoint_volume(&self, manifest: Versioned<Manifest>) -> Result<(), ApiError> {
        let (id, request) = (manifest.id, CheckpointFlushedWrites);
        let call =
            self.volume_router.call_known_owner(id, Some(manifest), request, IfOwnerless::Report);
        call.await.map(drop)
    }

    async fn list_volumes_with_objects(
        &self,
        store: &Store,
    ) -> Result<BTreeSet<VolumeId>, ObjectError> {
        sweep_volumes(store, &|_| false).await
    }

    fn is_serving(&self) -> bool {
        !self.node.is_draining()
    }

    fn has_clients(&self) -> bool {
        let volumes = self.node.get_latest_engine().list_volumes();
        volumes.into_iter().any(|volume| volume.get_status().session_count > 0)
    }
}

impl BackupService {
    pub(crate) fn new(
        cluster: &Cluster,
        edit_router: EditRouter,
        tenants: Arc<TenantOperations>,
        request_limiter: Arc<RateLimiter>,
        connector: Option<Arc<dyn BackupConnector>>,
        config: &ServerConfig,
    ) -> Self {
        let Node { runtime, store, object_cache, .. } = &*cluster.node;
        let creator =
            Creator::new(runtime.clone(), store.clone(), config.maintenance.creation.clone())
                .with_quota_router(Arc::new(edit_router.clone()));
        let context = Context::new(
            runtime.clone(),
            store.clone(),
            object_cache,
            request_limiter,
            Arc::new(OwnerRouter {
                node: cluster.node.clone(),
                edit_router,
                volume_router: cluster.router.clone(),
            }),
            connector,
            config.backup.clone(),
            creator,
        );
        let distributor = RequestDistributor::new(cluster);
        Self { context: Arc::new(context), distributor, cluster: cluster.clone(), tenants }
    }

    pub async fn create_backup(
        &self,
        request_id: RequestId,
        request: CreateBackupRequest,
        report_progress: ReportProgress<'_>,
    ) -> Result<BackupReport, ApiError> {
        snapdisk_backup::create_backup(&self.context, self, request_id, request, report_progress)
            .await
    }

    pub async fn list_backups(&self, location: &BackupLocation) -> Result<BackupList, ApiError> {
        snapdisk_backup::list_backups(&self.context, location).await
    }

    pub async fn list_backup_volumes(
        &self,
        location: &BackupLocation,
        id: u64,
    ) -> Result<Vec<BackupVolumeInfo>, ApiError> {
        snapdisk_backup::list_backup_volumes(&self.context, location, id).await
    }

    pub async fn verify_backup(
        &self,
        request: VerifyBackupRequest,
        report_progress: ReportProgress<'_>,
    ) -> Result<VerifyBackupReport, ApiError> {
        snapdisk_backup::verify_backup(&self.context, self, request, report_progress).await
    }

    pub async fn restore_backup(
        &self,
        request: RestoreBackupRequest,
        report_progress: ReportProgress<'_>,
    ) -> Result<RestoreBackupReport, ApiError> {
        let apply = |settings| self.apply_restored_settings(settings);
        let settings = self.cluster.settings.get_settings().await?;
        let revoked_names = &settings.revoked_credentials.into_iter().collect();
        snapdisk_backup::restore_backup(
            &self.context,
            self,
            request,
            revoked_names,
            apply,
            |names| self.tenants.revoke_reused_names(names),
            report_progress,
        )
        .await
    }

    pub async fn prune_backups(
        &self,
        request: PruneBackupsRequest,
    ) -> Result<PruneBackupsReport, ApiError> {
        snapdisk_backup::prune_backups(&self.context, self, request).await
    }

    pub(crate) async fn run_schedule(self) {
        self.context.run_schedule(&self).await;
    }

    /// Returns the names of the settings that remain different from `restored`.
    async fn apply_restored_settings(
        &self,
        restored: RestoredSettings,
    ) -> Result<Vec<String>, ApiError> {
        let RestoredSettings { mut settings, is_whole_cluster, is_retention_unknown, tenants } =
            restored;
        let current = self.cluster.settings.get_settings().await?;
        for name in &current.revoked_credentials {
            settings.revoked_credentials.remove(name);
        }
        if !settings.revoked_credentials.is_empty() {
            let (node, names) = (&self.cluster.node, &mut settings.revoked_credentials);
            let local_names = current.revoked_credentials.iter().cloned().collect();
            remove_revocations_of_existing_tenants(node, names, &local_names, &tenants).await?;
        }
        let revoke_credentials = settings.revoked_credentials.into_iter().collect();
        let mut request = UpdateSettingsRequest { revoke_credentials, ..Default::default() };
        let interval = settings.schedule.interval_seconds;
        let retention = settings.schedule.retention_seconds.max(1);
        let timeout = settings.attachment_timeout.as_secs().max(1);
        let durability = encode_durability(settings.default_durability);
        let mut skipped_settings = Vec::new();
        if is_whole_cluster {
            if is_retention_unknown {
                self.cluster.settings.set_unconfirmed_schedule(settings.schedule).await?;
            } else {
                request.snapshot_interval_seconds = Some(interval);
                request.snapshot_retention_seconds = Some(retention);
            }
            request.attachment_timeout_seconds = Some(timeout);
            request.default_durability = Some(durability);
        } else {
            let comparisons = [
                ("snapshot_interval", current.snapshot_interval_seconds == interval),
                ("snapshot_retention", current.snapshot_retention_seconds == retention),
                ("attachment_timeout", current.attachment_timeout_seconds == timeout),
                ("default_durability", current.default_durability == durability),
            ];
            let differences = comparisons.into_iter().filter(|(_, is_equal)| !is_equal);
            skipped_settings.extend(differences.map(|(name, _)| name.to_owned()));
        }
        if request != UpdateSettingsRequest::default() {
            check_credentials_unused(&self.cluster, &request.revoke_credentials).await?;
            let request_id = RequestId(self.cluster.node.runtime.random_u64());
            self.cluster.settings.update_settings(request_id, request).await?;
        }
        Ok(skipped_settings)
    }
}
