//! Removes backups from the catalog, and deletes the objects that no remaining one references.

use std::collections::BTreeSet;

use snapdisk_api::{
    ApiError, BackupLocation, ErrorCode, Problem, PruneBackupsReport, PruneBackupsRequest,
};
use snapdisk_records::ObjectError;

use crate::Context;
use crate::dispatch::{Dispatcher, TaskDistributor};
use crate::format::{
    Backup, Catalog, INDEXES_PREFIX, Index, PACKS_PREFIX, RECORDS_PREFIX, RunNumber,
    parse_run_number,
};
use crate::list::select_volumes;
use crate::location::{Access, LocationClient};
use crate::retention::{Expiry, RetentionPlan, RetentionPlanner, RetentionPolicy};
use crate::schedule_record::read_scheduled_keep;
use crate::verify::verify_volumes;

/// A run without a new attempt for this long is ended. If it is still running, it starts again.
const RUN_TIMEOUT_SECONDS: u64 = 7 * 24 * 3600;
/// The successor of more backups is verified whole, instead of once for each.
const MAX_COMPARED_BACKUP_COUNT: usize = 4;

pub async fn prune_backups(
    context: &Context,
    distributor: &dyn TaskDistributor,
    request: PruneBackupsRequest,
) -> Result<PruneBackupsReport, ApiError> {
    if request.keep == Some(0) {
        let message = "keep is 0, but must be at least 1; name a backup to delete the last one";
        return Err(ApiError::new(ErrorCode::InvalidArgument, message));
    }
    run_prune(context, distributor, &request, None).await
}

/// Applies the `keep` that the schedule has at the time of the removal to this cluster's backups. It
/// applies none once the schedule is removed, or has another location.
pub(crate) async fn prune_scheduled_backups(
    context: &Context,
    distributor: &dyn TaskDistributor,
    location: BackupLocation,
) -> Result<PruneBackupsReport, ApiError> {
    let keep = read_scheduled_keep(&context.store, &location).await?;
    if keep.is_none() {
        return Ok(PruneBackupsReport::default());
    }
    let request = PruneBackupsRequest { location, keep, ..Default::default() };
    run_prune(context, distributor, &request, Some(context.read_cluster_id().await?)).await
}

async fn run_prune(
    context: &Context,
    distributor: &dyn TaskDistributor,
    request: &PruneBackupsRequest,
    scheduling_cluster: Option<u64>,
) -> Result<PruneBackupsReport, ApiError> {
    let access = if request.dry_run { Access::Read } else { Access::Write };
    let location = context.locations.open_location(&request.location, access).await?;
    let mut pruner = Pruner {
        context,
        location: &location,
        request,
        scheduling_cluster,
        planner: RetentionPlanner::new(&location),
        dispatcher: Dispatcher::new(distributor, &request.location, Access::Read, &|_| ()),
        verified_pairs: BTreeSet::new(),
        report: PruneBackupsReport::default(),
    };
    let prune = async {
        let catalog = pruner.remove_entries().await?;
        // The verification of an empty listing can send a PUT.
        if catalog.last_run == 0 {
            return Ok(());
        }
        match pruner.planner.read_references(&catalog).await {
            // The backup is retired, so a later prune can drop it without reading it.
            Err(error) if error.is_damage() => return Ok(()),
            result => result?,
        }
        for prefix in [INDEXES_PREFIX, RECORDS_PREFIX, PACKS_PREFIX] {
            pruner.delete_garbage(&catalog, prefix).await?;
        }
        Ok(())
    };
    location.run_until_outage(prune).await?;
    Ok(pruner.report)
}

struct Pruner<'a> {
    context: &'a Context,
    location: &'a LocationClient,
    request: &'a PruneBackupsRequest,
    /// Set for the prune of that cluster's schedule.
    scheduling_cluster: Option<u64>,
    planner: RetentionPlanner<'a>,
    dispatcher: Dispatcher<'a>,
    /// The indexes of a remaining and a removed backup, of which the first is no more damaged.
    verified_pairs: BTreeSet<(u64, Option<u64>)>,
    report: PruneBackupsReport,
}

impl Pruner<'_> {
    /// Returns the resulting catalog. It reads the remaining backups first, so that `keep` removes none if
    /// that fails.
    async fn remove_entries(&mut self) -> Result<Catalog, ApiError> {
        let (location, request, cluster) = (self.location, self.request, self.scheduling_cluster);
        let mut policy =
            RetentionPolicy { removed_ids: &request.backups, keep: request.keep, cluster };
        let mut removed = BTreeSet::new();
        let (catalog, unreadable_backups) = loop {
            let (stored, etag) = match request.dry_run {
                true => (location.read_catalog().await?, None),
                false => {
                    location.read_or_create_catalog().await.map(|it| (it.value, Some(it.etag)))?
                }
            };
            let mut numbers = select_runs(&stored, request, self.context.get_unix_seconds())?;
            let plan = self.plan_removal(&stored, &policy).await;
            // A concurrent prune deletes the objects of the backups that it has dropped.
            let has_damage = !plan.as_ref().is_ok_and(|plan| plan.unreadable_backups.is_empty())
                || !self.planner.list_damaged_backups(&stored).is_empty();
            if has_damage && has_dropped_backup(&stored, &location.read_catalog().await?) {
                continue;
            }
            let RetentionPlan { removed_ids, unreadable_backups, .. } = plan?;
            numbers.extend(removed_ids);
            // A change of the schedule after this read fences the catalog, so the swap then fails.
            if cluster.is_some() {
                let keep = read_scheduled_keep(&self.context.store, &request.location).await?;
                if std::mem::replace(&mut policy.keep, keep) != keep {
                    continue;
                }
            }
            let mut next = stored.clone();
            next.remove_entries(|number| numbers.contains(&number));
            removed.extend(numbers);
            let etag = etag.filter(|_| next != stored);
            if etag.is_none() || location.swap_catalog(etag.as_ref(), &mut next).await? {
                break (next, unreadable_backups);
            }
        };
        if let Some(error) = unreadable_backups.values().next() {
            let ids = Vec::from_iter(unreadable_backups.keys().map(u64::to_string)).join(" ");
            let message = format!(
                "the prune deletes no object, and removes only backups that it names, until these \
                 unreadable ones are removed: {ids} ({error})"
            );
            return Err(ApiError::new(ErrorCode::DataLoss, message));
        }
        // A swap with a conflict may or may not have removed its entries.
        let live = BTreeSet::from_iter(catalog.iterate_live_backups().map(|it| it.number));
        removed.retain(|number| !live.contains(number) && !catalog.is_run_open(*number));
        let retired = catalog.backups.iter().filter(|it| it.retired_after_run.is_some());
        self.report.removed_backups = removed.into_iter().collect();
        self.report.deferred_backups = retired.map(|backup| backup.number).collect();
        self.report.damaged_backups = self.planner.list_damaged_backups(&catalog);
        Ok(catalog)
    }

    async fn plan_removal(
        &mut self,
        catalog: &Catalog,
        policy: &RetentionPolicy<'_>,
    ) -> Result<RetentionPlan, ApiError> {
        let mut plan = self.planner.select_backups(catalog, policy).await?;
        for expiry in std::mem::take(&mut plan.expiries).into_values() {
            self.verify_successor(expiry).await?;
        }
        Ok(plan)
    }

    /// Fails unless a successor is intact wherever one of the removed backups is. A listing shows no
    /// altered byte, so this reads what the successor does not share with each of them.
    async fn verify_successor(&mut self, expiry: Expiry) -> Result<(), ApiError> {
        let bases = match expiry.removed_backups.len() {
            ..=MAX_COMPARED_BACKUP_COUNT => Vec::from_iter(expiry.removed_backups.iter().map(Some)),
            _ => vec![None],
        };
        let mut result = Ok(());
        for successor in &expiry.successors {
            result = Ok(());
            for &base in &bases {
                if result.is_ok() {
                    result = self.verify_changes(successor, base).await;
                }
            }
            if !result.as_ref().is_err_and(|error| error.code == ErrorCode::DataLoss) {
                break;
            }
        }
        result
    }

    /// Verifies what `backup` does not share with `base`.
    async fn verify_changes(
        &mut self,
        backup: &Backup,
        base: Option<&Backup>,
    ) -> Result<(), ApiError> {
        let pair = (backup.index_id, base.map(|base| base.index_id));
        if self.verified_pairs.contains(&pair) {
            return Ok(());
        }
        let mut entries = Vec::new();
        if let Some(base) = base {
            match self.location.read_object::<Index>(&base.get_index_key()).await {
                Err(error) if error.is_damage() => {}
                result => entries = result?.volumes,
            }
        }
        let bases = entries.into_iter().map(|it| (it.record.get_volume(), it.record)).collect();
        let id = backup.number;
        let selection = select_volumes(self.location, Some(id), &[]).await?;
        let report = verify_volumes(&mut self.dispatcher, &selection, bases).await?;
        let Some(Problem { volume, message, is_unverified }) = report.problems.first() else {
            self.verified_pairs.insert(pair);
            return Ok(());
        };
        let cause = format!(
            "no backup was removed, since volume {volume} of backup {id} cannot be read: {message}"
        );
        Err(match is_unverified {
            true => ApiError::new(ErrorCode::Unavailable, cause),
            false => {
                ApiError::new(ErrorCode::DataLoss, cause + "; run `snapdisk backup create --full`")
            }
        })
    }

    async fn delete_garbage(&mut self, catalog: &Catalog, prefix: &str) -> Result<(), ApiError> {
        let Self { location, request, planner, report, .. } = self;
        let is_garbage = |key: &str| {
            parse_run_number(key).is_some_and(|run| catalog.has_run_ended(run))
                && !planner.is_referenced(key)
        };
        let mut cursor = None;
        loop {
            let page = location.store.list_page(prefix, cursor.as_deref()).await;
            let mut page = page.map_err(ObjectError::from)?;
            cursor = page.objects.last().map(|object| object.key.clone());
            page.objects.retain(|object| is_garbage(&object.key));
            report.deleted_object_count += page.objects.len() as u64;
            report.deleted_bytes += page.objects.iter().map(|it| it.size_bytes).sum::<u64>();
            if !request.dry_run && !page.objects.is_empty() {
                // A rebuilt catalog can give new runs numbers that `catalog` shows as ended.
                if location.read_catalog().await?.last_run < catalog.last_run {
                    let message = "the catalog was rebuilt during the prune; repeat the prune";
                    return Err(ApiError::new(ErrorCode::Unavailable, message));
                }
                let keys = Vec::from_iter(page.objects.into_iter().map(|object| object.key));
                location.store.delete(&keys).await.map_err(ObjectError::from)?;
            }
            if !page.is_truncated {
                return Ok(());
            }
        }
    }
}

/// Reports whether a live backup of `earlier` is no longer one, or is only recovered, in `later`.
fn has_dropped_backup(earlier: &Catalog, later: &Catalog) -> bool {
    let get_identity = |backup: &Backup| (backup.index_id, backup.is_recovered());
    let remaining = BTreeSet::from_iter(later.iterate_live_backups().map(get_identity));
    earlier.iterate_live_backups().any(|backup| !remaining.contains(&get_identity(backup)))
}

/// Returns the open runs that `request` ends.
fn select_runs(
    catalog: &Catalog,
    request: &PruneBackupsRequest,
    unix_seconds: u64,
) -> Result<BTreeSet<RunNumber>, ApiError> {
    // A repeated request names backups that are already removed, which is no error.
    if let Some(id) = request.backups.iter().find(|id| !(1..=catalog.last_run).contains(id)) {
        return Err(ApiError::new(ErrorCode::NotFound, format!("the location has no backup {id}")));
    }
    let runs = catalog.open_runs.iter().filter(|run| {
        let age_seconds = unix_seconds.saturating_sub(run.started_at_unix_seconds);
        age_seconds >= RUN_TIMEOUT_SECONDS || request.backups.contains(&run.number)
    });
    Ok(runs.map(|run| run.number).collect())
}
