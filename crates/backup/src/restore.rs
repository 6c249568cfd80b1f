//! The coordinator of a restore. A repetition skips the volumes that it has already created.

use std::collections::{BTreeMap, BTreeSet};

use snapdisk_api::{ApiError, ErrorCode, RestoreBackupReport, RestoreBackupRequest, validate_name};
use snapdisk_format::VolumeId;
use snapdisk_format::cluster::Settings;
use snapdisk_format::manifest::RestoreOrigin;

use crate::Context;
use crate::dispatch::{
    Dispatcher, ReportProgress, TaskDistributor, describe_problem, validate_names,
};
use crate::family::plan_levels;
use crate::format::{Index, UNKNOWN_CLUSTER};
use crate::list::{Selection, select_volumes};
use crate::location::{Access, LocationClient};
use crate::tasks::restore::{ReleaseTask, RestoreTask, RestoredVolume, TenantRestoreTask};
use crate::tasks::scan::ScanTask;
use crate::tenants::{create_tenants, list_tenant_names, mark_deleted_tenants, plan_tenants};
use crate::volume_listing::has_user_volume;

/// The settings of another cluster, which a restore applies before it creates a volume.
pub struct RestoredSettings {
    pub settings: Settings,
    /// Otherwise only the revoked credentials are added.
    pub is_whole_cluster: bool,
    pub is_retention_unknown: bool,
    /// The tenants of the volumes that the restore creates.
    pub tenants: BTreeSet<String>,
}

/// `apply_settings` returns the names of the settings that it leaves different from the backup's.
/// `revoke_tenants` revokes all credentials that have been issued for the given tenants.
pub async fn restore_backup<
    F: Future<Output = Result<Vec<String>, ApiError>>,
    G: Future<Output = Result<(), ApiError>>,
>(
    context: &Context,
    distributor: &dyn TaskDistributor,
    request: RestoreBackupRequest,
    revoked_names: &BTreeSet<String>,
    apply_settings: impl FnOnce(RestoredSettings) -> F,
    revoke_tenants: impl FnOnce(BTreeSet<String>) -> G,
    report_progress: ReportProgress<'_>,
) -> Result<RestoreBackupReport, ApiError> {
    context.require_active_format()?;
    let names = validate_names(&request.volumes)?;
    if let Some(new_name) = &request.new_name {
        validate_name("volume", new_name)?;
        if names.len() != 1 {
            let message =
                format!("new_name needs exactly one volume, but {} are named", names.len());
            return Err(ApiError::new(ErrorCode::InvalidArgument, message));
        }
    }
    let location = context.locations.open_location(&request.location, Access::Read).await?;
    let selection =
        location.run_until_outage(select_volumes(&location, request.backup, &names)).await?;
    let is_other_cluster = selection.backup.scope.cluster != context.read_cluster_id().await?;
    let mut restorer = Restorer {
        report: RestoreBackupReport {
            backup: selection.backup.describe_backup(),
            restored_volume_count: 0,
            existing_volume_count: 0,
            transferred_bytes: 0,
            needs_export_reset: false,
            skipped_settings: Vec::new(),
            problems: selection.list_omissions(&names),
        },
        dispatcher: Dispatcher::new(distributor, &request.location, Access::Read, report_progress),
        selection: &selection,
        new_name: request.new_name.as_deref(),
        restored_ids: BTreeMap::new(),
        tenant_creation_times: BTreeMap::new(),
    };
    let pending = restorer.find_pending_volumes().await?;
    let volume_tenants = list_tenant_names(&selection, &pending);
    let (mut settings, mut revoked_names) = (None, revoked_names.clone());
    if is_other_cluster {
        let reading = read_settings(context, &location, &selection, &pending, names.is_empty());
        let restored = settings.insert(location.run_until_outage(reading).await?);
        revoked_names.extend(restored.settings.revoked_credentials.iter().cloned());
    }
    let plan = plan_tenants(
        context,
        &selection,
        &volume_tenants,
        &request.merged_tenants,
        &revoked_names,
        is_other_cluster,
        names.is_empty() && is_other_cluster,
    )
    .await?;
    if let Some(settings) = settings {
        restorer.report.skipped_settings = apply_settings(settings).await?;
        mark_deleted_tenants(context, &selection).await?;
    }
    revoke_tenants(plan.reused_names).await?;
    create_tenants(context, &selection, plan.missing_names).await?;
    restorer.tenant_creation_times = plan.creation_times;
    // The export records of this cluster know nothing of the clients of the other's names.
    let mut client_marker = None;
    let keeps_names = request.new_name.as_ref().is_none_or(|name| names.contains(name));
    if is_other_cluster && keeps_names && !pending.is_empty() {
        let id = *client_marker.insert(context.runtime.random_u64());
        snapdisk_catalog::create_client_marker(&context.store, id).await?;
        restorer.report.needs_export_reset = true;
    }
    restorer.restore_volumes(&pending, client_marker).await?;
    Ok(restorer.report)
}

async fn read_settings(
    context: &Context,
    location: &LocationClient,
    selection: &Selection,
    pending: &BTreeSet<VolumeId>,
    has_all_names: bool,
) -> Result<RestoredSettings, ApiError> {
    let Index { mut settings, is_retention_unknown, .. } = selection.index.clone();
    // A credential that was revoked after this backup must stay revoked too.
    let scope = selection.backup.scope;
    let mut later_backups = Vec::from_iter(selection.catalog.iterate_live_backups().rev());
    let is_cluster_known = scope.cluster != UNKNOWN_CLUSTER;
    later_backups.retain(|it| !is_cluster_known || it.scope.cluster == scope.cluster);
    let has_common_volume = |index: &Index| {
        index.volumes.iter().any(|it| selection.entries.contains_key(&it.record.get_volume()))
    };
    let count = later_backups.iter().position(|it| it.number == selection.backup.number);
    later_backups.truncate(count.unwrap_or_default());
    for backup in later_backups {
        match location.read_object::<Index>(&backup.get_index_key()).await {
            Ok(index) if !is_cluster_known && !has_common_volume(&index) => {}
            Ok(index) => {
                settings.revoked_credentials.extend(index.settings.revoked_credentials);
                break;
            }
            Err(error) if error.is_damage() => {
                tracing::warn!(%error, "cannot read the revoked credentials of a later backup");
            }
            Err(error) => return Err(error.into()),
        }
    }
    // Another retention could expire the snapshots of the volumes that the cluster already has.
    let is_whole_cluster =
        has_all_names && scope.selection.is_none() && !has_user_volume(context).await?;
    let tenants = list_tenant_names(selection, pending);
    Ok(RestoredSettings { settings, is_whole_cluster, is_retention_unknown, tenants })
}

struct Restorer<'a> {
    selection: &'a Selection,
    new_name: Option<&'a str>,
    dispatcher: Dispatcher<'a>,
    /// The cluster's volume for each volume of the backup that has been restored.
    restored_ids: BTreeMap<VolumeId, VolumeId>,
    /// See [`crate::tenants::TenantPlan::creation_times`].
    tenant_creation_times: BTreeMap<String, u64>,
    report: RestoreBackupReport,
}

impl Restorer<'_> {
    fn find_name(&self, id: VolumeId) -> Option<String> {
        let new_name = self.new_name.filter(|_| self.selection.selected.contains(&id));
        new_name.map(str::to_owned).or_else(|| self.selection.entries[&id].name.clone())
    }

    fn format_temporary_name(&self, id: VolumeId) -> String {
        format!("restore-{:016x}-{id}", self.selection.backup.index_id)
    }

    fn create_origin(&self, volume: VolumeId, client_marker: Option<u64>) -> RestoreOrigin {
        RestoreOrigin { backup: self.selection.backup.index_id, volume, client_marker }
    }

    /// Returns the selected volumes whose names are free. Also finds the parents of selected volumes
    /// that an earlier request has restored.
    async fn find_pending_volumes(&mut self) -> Result<BTreeSet<VolumeId>, ApiError> {
        let selected = &self.selection.selected;
        let mut ids = selected.clone();
        ids.extend(selected.iter().filter_map(|&id| self.selection.find_parent(id)));
        let named =
            Vec::from_iter(ids.into_iter().filter_map(|id| Some((id, self.find_name(id)?))));
        let tasks = named.iter().map(|(_, name)| ScanTask::Name(name.clone())).collect();
        let mut pending = BTreeSet::new();
        for ((id, name), result) in named.into_iter().zip(self.dispatcher.run_tasks(tasks).await?) {
            let (origin, is_selected) = (self.create_origin(id, None), selected.contains(&id));
            match result {
                Ok(Some(found))
                    if found.restored_from.is_some_and(|it| it.has_same_source(origin)) =>
                {
                    self.restored_ids.insert(id, found.id);
                    self.report.existing_volume_count += u64::from(is_selected);
                }
                _ if !is_selected => {}
                Ok(None) => _ = pending.insert(id),
                Ok(Some(_)) => {
                    let message = format!("volume {name} already exists");
                    let error = ApiError::new(ErrorCode::AlreadyExists, message);
                    self.report.problems.push(describe_problem(name, error));
                }
                Err(error) => self.report.problems.push(describe_problem(name, error)),
            }
        }
        Ok(pending)
    }

    async fn restore_volumes(
        &mut self,
        pending: &BTreeSet<VolumeId>,
        client_marker: Option<u64>,
    ) -> Result<(), ApiError> {
        let selection = self.selection;
        let find_missing_parent =
            |id| selection.find_parent(id).filter(|it| !self.restored_ids.contains_key(it));
        let levels = plan_levels(pending, find_missing_parent);
        self.dispatcher.start_progress(levels.iter().map(Vec::len).sum());
        let mut temporary_ids = BTreeSet::new();
        for level in levels {
            let create_task = |id: VolumeId| {
                let name = self.find_name(id).filter(|_| pending.contains(&id));
                let parent = selection.find_parent(id).and_then(|parent| {
                    Some((selection.entries[&parent].record, *self.restored_ids.get(&parent)?))
                });
                RestoreTask {
                    record: selection.entries[&id].record,
                    is_temporary: name.is_none(),
                    name: name.unwrap_or_else(|| self.format_temporary_name(id)),
                    origin: self.create_origin(id, client_marker),
                    parent,
                }
            };
            let tasks = Vec::from_iter(level.iter().copied().map(create_task));
            let results = self.run_restore_tasks(tasks.clone()).await?;
            for (task, result) in tasks.into_iter().zip(results) {
                match result {
                    Ok(restored) => {
                        self.restored_ids.insert(task.record.get_volume(), restored.id);
                        self.report.restored_volume_count += u64::from(!task.is_temporary);
                        self.report.transferred_bytes += restored.transferred_bytes;
                        temporary_ids.extend(task.is_temporary.then_some(restored.id));
                    }
                    // Its forks copy what they inherit.
                    Err(error) if task.is_temporary => {
                        tracing::warn!(task.name, %error, "cannot restore the sources of forks");
                    }
                    Err(error) => self.report.problems.push(describe_problem(task.name, error)),
                }
            }
        }
        self.dispatcher.stop_progress();
        if self.report.existing_volume_count > 0 {
            temporary_ids.extend(self.find_temporary_volumes().await?);
        }
        self.release_fork_sources(temporary_ids).await
    }

    async fn run_restore_tasks(
        &mut self,
        tasks: Vec<RestoreTask>,
    ) -> Result<Vec<Result<RestoredVolume, ApiError>>, ApiError> {
        let find_time = |task: &RestoreTask| {
            let tenant = self.selection.entries[&task.origin.volume].tenant.as_ref();
            self.tenant_creation_times.get(tenant.filter(|_| !task.is_temporary)?).copied()
        };
        // A server of the previous release executes only these.
        if tasks.iter().all(|task| find_time(task).is_none()) {
            return self.dispatcher.run_tasks(tasks).await;
        }
        let add_time = |task| TenantRestoreTask { tenant_creation_time: find_time(&task), task };
        self.dispatcher.run_tasks(tasks.into_iter().map(add_time).collect()).await
    }

    /// Returns the temporary volumes that an interrupted request for the same volumes has left.
    async fn find_temporary_volumes(&mut self) -> Result<Vec<VolumeId>, ApiError> {
        let selection = self.selection;
        let volumes = plan_levels(&selection.selected, |id| selection.find_parent(id)).concat();
        let parents =
            BTreeSet::from_iter(volumes.into_iter().filter_map(|id| selection.find_parent(id)));
        let tasks = parents.into_iter().map(|id| ScanTask::Name(self.format_temporary_name(id)));
        let tasks = tasks.collect();
        let found = self.dispatcher.run_tasks(tasks).await?.into_iter().flatten().flatten();
        Ok(found
            .filter(|it| it.is_temporary && it.restored_from.is_some())
            .map(|it| it.id)
            .collect())
    }

    /// A source that is not released here expires.
    async fn release_fork_sources(&mut self, mut ids: BTreeSet<VolumeId>) -> Result<(), ApiError> {
        let has_sources = |id: &VolumeId| !self.selection.entries[id].fork_sources.is_empty();
        ids.extend(self.restored_ids.iter().filter(|pair| has_sources(pair.0)).map(|pair| *pair.1));
        let results = self.dispatcher.run_tasks(ids.into_iter().map(ReleaseTask).collect()).await?;
        for error in results.into_iter().filter_map(Result::err) {
            tracing::warn!(%error, "cannot delete the sources of restored forks");
        }
        Ok(())
    }
}
