//! The coordinator of a backup: it plans which volumes have changed, and completes the run.

use std::collections::{BTreeMap, BTreeSet};
use std::pin::pin;

use futures::StreamExt;
use snapdisk_api::{ApiError, BackupReport, CreateBackupRequest, ErrorCode, Problem, RequestId};
use snapdisk_format::cluster::{CLUSTER_RECORD_KEY, ClusterRecord};
use snapdisk_format::{SnapshotId, VolumeId};
use snapdisk_records::{ObjectError, read_required_record};

use crate::Context;
use crate::dispatch::{
    Dispatcher, ReportProgress, TaskDistributor, describe_problem, validate_names,
};
use crate::family::plan_levels;
use crate::format::{Backup, Catalog, Index, IndexEntry, RecordId, RunNumber, Scope};
use crate::inspection::{InspectedRecord, RecordInspector};
use crate::location::{Access, LocationClient};
use crate::tasks::copy::CopyTask;
use crate::tasks::scan::{ScanTask, ScannedVolume};
use crate::tenants::{read_creation_times, read_tenants};
use crate::volume_listing::list_all_volumes;

/// Each further attempt requires that another request has completed or ended the run.
const MAX_ATTEMPT_COUNT: u32 = 3;
/// Bounds the search for each volume's latest record among the backups of single volumes.
const MAX_BASE_COUNT: usize = 256;

/// Continues the open run with the same volumes, if there is one. A repetition of `request_id`
/// returns the backup that it has completed.
pub async fn create_backup(
    context: &Context,
    distributor: &dyn TaskDistributor,
    request_id: RequestId,
    request: CreateBackupRequest,
    report_progress: ReportProgress<'_>,
) -> Result<BackupReport, ApiError> {
    context.require_active_format()?;
    let names = validate_names(&request.volumes)?;
    let location = context.locations.open_location(&request.location, Access::Write).await?;
    let selection = xxhash_rust::xxh3::xxh3_64(names.join("/").as_bytes());
    let selection = (!names.is_empty()).then_some(selection);
    let scope = Scope { cluster: context.read_cluster_id().await?, selection };
    let dispatcher =
        Dispatcher::new(distributor, &request.location, Access::Write, report_progress);
    let mut coordinator = Coordinator {
        context,
        location: &location,
        request: &request,
        request_id,
        names,
        scope,
        dispatcher,
    };
    let attempts = async {
        for _ in 0..MAX_ATTEMPT_COUNT {
            if let Some(report) = coordinator.attempt_backup().await? {
                return Ok(report);
            }
            context.runtime.mark_coverage("backup_run_ended_by_other_request");
        }
        let message = "other requests have completed or ended this backup's run repeatedly";
        Err(ApiError::new(ErrorCode::Unavailable, message))
    };
    let report = location.run_until_outage(attempts).await?;
    if let Some(backup) = report.backup.as_ref().filter(|backup| backup.has_all_volumes) {
        context.record_backup(&request.location, backup).await;
    }
    Ok(report)
}

struct Coordinator<'a> {
    context: &'a Context,
    location: &'a LocationClient,
    request: &'a CreateBackupRequest,
    request_id: RequestId,
    names: Vec<String>,
    scope: Scope,
    dispatcher: Dispatcher<'a>,
}

/// The cluster's volumes, as read after the request.
#[derive(Default)]
struct Scan {
    volumes: BTreeMap<VolumeId, ScannedVolume>,
    /// The other volumes are ancestors of these.
    selected: BTreeSet<VolumeId>,
    problems: Vec<Problem>,
}

impl Scan {
    fn find_parent(&self, id: VolumeId) -> Option<VolumeId> {
        Some(self.volumes.get(&id)?.origin?.volume)
    }
}

#[derive(Default)]
struct Copies {
    entries: BTreeMap<VolumeId, IndexEntry>,
    transferred_bytes: u64,
    problems: Vec<Problem>,
}

impl Coordinator<'_> {
    /// Returns `None` if the run has ended without this attempt.
    async fn attempt_backup(&mut self) -> Result<Option<BackupReport>, ApiError> {
        let (context, location) = (self.context, self.location);
        let started_at_unix_seconds = context.get_unix_seconds();
        // A wrong name must not leave an open run.
        if !self.names.is_empty() {
            self.scan_volumes().await?;
        }
        let mut run = 0;
        let join_run = |catalog: &mut Catalog| {
            if self.find_own_backup(catalog).is_none() {
                run = catalog.join_run(self.scope, self.request.full, started_at_unix_seconds)?;
            }
            Ok(())
        };
        let catalog = location.edit_catalog(join_run).await?;
        if let Some(backup) = self.find_own_backup(&catalog) {
            return self.read_report(backup).await.map(Some);
        }
        let initial_times = read_creation_times(context, &self.names).await?;
        // The scan follows the attempt's number, so it sees what preceded every lower number.
        let scan = self.scan_volumes().await?;
        let Copies { mut entries, transferred_bytes, mut problems } =
            self.copy_volumes(&catalog, run, scan).await?;
        let tenants = read_tenants(context, &entries, self.names.is_empty(), &mut problems).await?;
        let has_same_identity = |tenant: &String| {
            initial_times
                .get(tenant)
                .is_some_and(|it| tenants.creation_times.get(tenant) == Some(it))
        };
        let uncertain_entries = (entries.values_mut())
            .filter(|entry| entry.tenant.as_ref().is_some_and(|it| !has_same_identity(it)));
        problems.extend(self.remove_deleted_volumes(uncertain_entries.collect()).await?);
        if !problems.is_empty() && !self.request.omit_failed {
            // A prune may have deleted the objects of an ended run, which then caused the problems.
            let is_open = location.read_catalog().await?.is_run_open(run);
            return Ok(is_open.then_some(BackupReport { backup: None, problems }));
        }
        let ClusterRecord { settings, settings_source, .. } =
            read_required_record(&context.store, CLUSTER_RECORD_KEY).await?.value;
        let volumes = remove_duplicate_names(entries.into_values().collect());
        let named = || volumes.iter().filter(|entry| entry.name.is_some());
        let mut backup = Backup {
            number: run,
            scope: self.scope,
            index_id: context.runtime.random_u64(),
            request_id: self.request_id.0,
            started_at_unix_seconds,
            completed_at_unix_seconds: context.get_unix_seconds(),
            volume_count: named().count() as u64,
            snapshot_count: named().map(|entry| entry.snapshot_count).sum(),
            omitted_volume_count: problems.len() as u64,
            transferred_bytes,
            retired_after_run: None,
            recovered_index_key: None,
        };
        let index = Index {
            settings,
            is_retention_unknown: settings_source.is_retention_unknown(),
            volumes,
            tenants: tenants.quotas,
            deleted_tenants: tenants.deletions,
            tenant_creation_times: tenants.creation_times,
            backup: Some(backup.clone()),
            start: Some(catalog.get_attempt_start()),
            omitted_volumes: problems,
        };
        backup.transferred_bytes += location.create_object(&backup.get_index_key(), &index).await?;
        let complete_run = |catalog: &mut Catalog| {
            catalog.complete_run(&backup, self.request.full);
            Ok(())
        };
        let catalog = location.edit_catalog(complete_run).await?;
        match self.find_own_backup(&catalog) {
            None => Ok(None),
            // Another attempt of this request has completed the run, with its own omissions.
            Some(own) if own.index_id != backup.index_id => self.read_report(own).await.map(Some),
            Some(own) => Ok(Some(BackupReport {
                backup: Some(own.describe_backup()),
                problems: index.omitted_volumes,
            })),
        }
    }

    /// Leaves each of `entries` whose volume is no longer ready only its role as a source of forks,
    /// since the tenant that was read under its tenant's name may be another customer. A volume that is
    /// still ready has prevented the deletion of its tenant. Returns the failed volumes.
    async fn remove_deleted_volumes(
        &mut self,
        mut entries: Vec<&mut IndexEntry>,
    ) -> Result<Vec<Problem>, ApiError> {
        entries.retain(|entry| entry.name.is_some());
        let create_task = |entry: &&mut IndexEntry| {
            Some(ScanTask::IndexEntry(entry.name.clone()?, entry.record.get_volume()))
        };
        let tasks = Vec::from_iter(entries.iter().filter_map(create_task));
        if tasks.is_empty() {
            return Ok(Vec::new());
        }
        self.dispatcher.stop_progress();
        let mut problems = Vec::new();
        for (entry, result) in entries.into_iter().zip(self.dispatcher.run_tasks(tasks).await?) {
            let Some(name) = entry.name.take_if(|_| !matches!(result, Ok(Some(_)))) else {
                continue;
            };
            entry.tenant = None;
            let missing = (!self.names.is_empty()).then(|| create_missing_volume_error(&name));
            problems.extend(result.err().or(missing).map(|error| describe_problem(name, error)));
        }
        Ok(problems)
    }

    fn find_own_backup<'c>(&self, catalog: &'c Catalog) -> Option<&'c Backup> {
        let identity = (self.request_id.0, self.scope);
        let mut backups = catalog.backups.iter().filter(|it| !it.is_recovered());
        backups.find(|it| (it.request_id, it.scope) == identity)
    }

    /// Returns the report of the attempt that has completed `backup`.
    async fn read_report(&self, backup: &Backup) -> Result<BackupReport, ApiError> {
        let mut problems = Vec::new();
        if backup.omitted_volume_count > 0 {
            let index: Index = self.location.read_object(&backup.get_index_key()).await?;
            problems = index.list_omissions(backup);
        }
        Ok(BackupReport { backup: Some(backup.describe_backup()), problems })
    }

    async fn scan_volumes(&mut self) -> Result<Scan, ApiError> {
        let mut scan = Scan::default();
        let (names, tasks): (Vec<_>, Vec<_>) = if self.names.is_empty() {
            let (entries, problems) = list_all_volumes(self.context).await?;
            scan.problems = problems;
            let entries = entries.into_iter();
            entries.map(|it| (it.name.clone(), ScanTask::IndexEntry(it.name, it.volume))).unzip()
        } else {
            self.names.iter().map(|name| (name.clone(), ScanTask::Name(name.clone()))).unzip()
        };
        self.dispatcher.start_progress(tasks.len());
        self.dispatcher.stop_progress();
        for (name, result) in names.into_iter().zip(self.dispatcher.run_tasks(tasks).await?) {
            match result {
                Ok(Some(volume)) if !volume.is_temporary => {
                    scan.selected.insert(volume.id);
                    scan.volumes.insert(volume.id, volume);
                }
                Ok(_) if self.names.is_empty() => {}
                Ok(_) => return Err(create_missing_volume_error(&name)),
                Err(error) => scan.problems.push(describe_problem(name, error)),
            }
        }
        // A single volume shares no ancestor, and the forks of an unreadable one copy what they inherit.
        let mut children = Vec::from_iter(scan.selected.iter().copied());
        while scan.selected.len() > 1 && !children.is_empty() {
            let mut parents =
                BTreeSet::from_iter(children.drain(..).filter_map(|id| scan.find_parent(id)));
            parents.retain(|parent| !scan.volumes.contains_key(parent));
            let tasks = parents.into_iter().map(ScanTask::Ancestor).collect();
            for volume in self.dispatcher.run_tasks(tasks).await?.into_iter().flatten().flatten() {
                children.push(volume.id);
                scan.volumes.insert(volume.id, volume);
            }
        }
        Ok(scan)
    }

    async fn copy_volumes(
        &mut self,
        catalog: &Catalog,
        run: RunNumber,
        mut scan: Scan,
    ) -> Result<Copies, ApiError> {
        let (mut bases, mut run_records) =
            futures::try_join!(self.read_bases(catalog), self.list_run_records(run))?;
        let mut copies =
            Copies { problems: std::mem::take(&mut scan.problems), ..Copies::default() };
        let find_known_parent =
            |id| scan.find_parent(id).filter(|it| scan.volumes.contains_key(it));
        let levels = plan_levels(&scan.selected, find_known_parent);
        let volumes = levels.iter().flatten().flat_map(|&id| [Some(id), scan.find_parent(id)]);
        let get_records = |id| [run_records.get(&id), bases.get(&id).map(|base| &base.record)];
        let records = volumes.flatten().flat_map(get_records).flatten().copied().collect();
        let damaged_records = self.find_damaged_records(records).await?;
        for (record, key) in &damaged_records {
            self.context.runtime.mark_coverage("backup_base_damaged");
            let volume = record.get_volume();
            tracing::warn!(%volume, key, "a backup lacks an object; copying the volume again");
        }
        bases.retain(|_, base| !damaged_records.contains_key(&base.record));
        run_records.retain(|_, record| !damaged_records.contains_key(record));
        // A backup that has opened after this run has the whole volume, and may be the repair of its base.
        let is_later = |base: &IndexEntry| base.name.is_some() && base.record.get_run() > run;
        run_records.retain(|id, _| !bases.get(id).is_some_and(is_later));
        let mut fork_sources = BTreeMap::<VolumeId, BTreeSet<SnapshotId>>::new();
        for origin in levels.iter().flatten().filter_map(|id| scan.volumes[id].origin) {
            fork_sources.entry(origin.volume).or_default().insert(origin.snapshot);
        }
        self.dispatcher.start_progress(levels.iter().map(Vec::len).sum());
        for level in levels {
            let mut tasks = Vec::new();
            for volume in level {
                let is_selected = scan.selected.contains(&volume);
                let fork_sources = fork_sources.remove(&volume).unwrap_or_default();
                let unchanged = bases.get(&volume).filter(|base| {
                    (base.name.is_some(), &base.fork_sources) == (is_selected, &fork_sources)
                        && (!is_selected || scan.volumes[&volume].digest == Some(base.digest))
                });
                if let Some(entry) = unchanged {
                    copies.entries.insert(volume, entry.clone());
                    self.dispatcher.add_completed_volumes(1);
                    continue;
                }
                let base = run_records.get(&volume).or(bases.get(&volume).map(|it| &it.record));
                let parent = scan.find_parent(volume);
                let parent = parent.and_then(|id| copies.entries.get(&id).or(bases.get(&id)));
                let (base, parent) = (base.copied(), parent.map(|entry| entry.record));
                tasks.push(CopyTask { run, volume, is_selected, fork_sources, base, parent });
            }
            let volumes = Vec::from_iter(tasks.iter().map(|task| task.volume));
            for (id, result) in volumes.into_iter().zip(self.dispatcher.run_tasks(tasks).await?) {
                let (name, is_selected) = (&scan.volumes[&id].name, scan.selected.contains(&id));
                let is_requested = is_selected && !self.names.is_empty();
                match result {
                    Ok(copied) if is_requested && copied.entry.name.is_none() => {
                        let error = create_missing_volume_error(name);
                        copies.problems.push(describe_problem(name, error));
                    }
                    Ok(copied) => {
                        copies.transferred_bytes += copied.transferred_bytes;
                        copies.entries.insert(id, copied.entry);
                    }
                    Err(error) if is_selected => {
                        copies.problems.push(describe_problem(name, error))
                    }
                    Err(error) => tracing::warn!(%id, %error, "cannot copy the sources of forks"),
                }
            }
        }
        self.remove_unreadable_copies(&mut copies, run).await?;
        Ok(copies)
    }

    /// Checks the records of `run` through this server's client. A server whose variables give the
    /// location another endpoint has written its objects elsewhere.
    async fn remove_unreadable_copies(
        &self,
        copies: &mut Copies,
        run: RunNumber,
    ) -> Result<(), ObjectError> {
        let records = copies.entries.values().map(|entry| entry.record);
        let records = records.filter(|record| record.get_run() == run).collect();
        for (record, key) in self.find_damaged_records(records).await? {
            if let Some(name) = copies.entries.remove(&record.get_volume()).and_then(|it| it.name) {
                let message = format!(
                    "{} lacks object {key} of the new copy; all servers must have the same endpoint \
                     for it",
                    self.location.name
                );
                let error = ApiError::new(ErrorCode::DataLoss, message);
                copies.problems.push(describe_problem(name, error));
            }
        }
        Ok(())
    }

    /// Returns those of `records` that lack an object, each with the key of one.
    async fn find_damaged_records(
        &self,
        records: BTreeSet<RecordId>,
    ) -> Result<BTreeMap<RecordId, String>, ObjectError> {
        let inspector = RecordInspector::new(self.location);
        let mut results = pin!(inspector.inspect_records(Vec::from_iter(records)));
        let mut damaged_records = BTreeMap::new();
        while let Some((id, result)) = results.next().await {
            let key = match result {
                Ok(InspectedRecord { damaged_pack: None, .. }) => continue,
                Ok(InspectedRecord { damaged_pack: Some(pack), .. }) => pack.get_key(),
                Err(error) if error.is_damage() => id.get_key(),
                Err(error) => return Err(error),
            };
            damaged_records.insert(id, key);
        }
        Ok(damaged_records)
    }

    /// Returns each volume's entry in the last completed backup that has it. `catalog` must list this
    /// run as open.
    async fn read_bases(
        &self,
        catalog: &Catalog,
    ) -> Result<BTreeMap<VolumeId, IndexEntry>, ObjectError> {
        let mut bases = BTreeMap::<VolumeId, IndexEntry>::new();
        let backups = catalog.iterate_live_backups().rev();
        let backups = backups.filter(|it| it.scope.cluster == self.scope.cluster);
        let backups = backups.filter(|it| !it.is_recovered());
        let max_count = if self.request.full { 0 } else { MAX_BASE_COUNT };
        for backup in Vec::from_iter(backups.take(max_count)) {
            let index: Index = match self.location.read_object(&backup.get_index_key()).await {
                Err(error) if error.is_damage() => continue,
                result => result?,
            };
            for entry in index.volumes {
                let id = entry.record.get_volume();
                if bases.get(&id).is_none_or(|newer| newer.name.is_none() && entry.name.is_some()) {
                    bases.insert(id, entry);
                }
            }
            let is_superset = backup.scope.selection.is_none() || backup.scope == self.scope;
            if is_superset && backup.omitted_volume_count == 0 {
                break;
            }
        }
        Ok(bases)
    }

    /// Returns each volume's latest record from the earlier attempts of `run`.
    async fn list_run_records(
        &self,
        run: RunNumber,
    ) -> Result<BTreeMap<VolumeId, RecordId>, ObjectError> {
        let prefix = RecordId::get_run_prefix(run);
        let objects = self.location.store.list_unverified(&prefix, None, None).await?;
        let ids = objects.iterate_found_objects().filter_map(|it| RecordId::parse_key(&it.key));
        // The keys ascend by generation, and a later pair replaces an earlier one.
        Ok(ids.map(|id| (id.get_volume(), id)).collect())
    }
}

fn create_missing_volume_error(name: &str) -> ApiError {
    ApiError::new(ErrorCode::NotFound, format!("volume {name} does not exist"))
}

/// A volume that was deleted during the backup can have the name of its successor. Either is a valid
/// state of that name, and the other keeps only its role as a source of forks.
fn remove_duplicate_names(mut entries: Vec<IndexEntry>) -> Vec<IndexEntry> {
    let mut names = BTreeSet::new();
    for entry in &mut entries {
        entry.name.take_if(|name| !names.insert(name.clone()));
    }
    entries
}
