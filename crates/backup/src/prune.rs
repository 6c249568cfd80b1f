//! Removes backups from the catalog, and deletes the objects that no remaining one references.

use std::collections::{BTreeMap, BTreeSet};

use futures::{StreamExt, TryStreamExt, stream};
use snapdisk_api::{ApiError, ErrorCode, PruneBackupsReport, PruneBackupsRequest};
use snapdisk_format::envelope::Record;
use snapdisk_records::ObjectError;
use xxhash_rust::xxh3::xxh3_64;

use crate::Context;
use crate::format::{
    Backup, Catalog, INDEXES_PREFIX, Index, PACKS_PREFIX, RECORDS_PREFIX, RunNumber, VolumeRecord,
    parse_run_number,
};
use crate::location::{Access, LocationClient};

const MAX_CONCURRENT_RECORD_READS: usize = 128;
/// A run without a new attempt for this long is ended. If it is still running, it starts again.
const RUN_TIMEOUT_SECONDS: u64 = 7 * 24 * 3600;

pub async fn prune_backups(
    context: &Context,
    request: PruneBackupsRequest,
) -> Result<PruneBackupsReport, ApiError> {
    prune_cluster_backups(context, request, None).await
}

/// With `cluster`, `keep` applies only to that cluster's backups.
pub(crate) async fn prune_cluster_backups(
    context: &Context,
    request: PruneBackupsRequest,
    cluster: Option<u64>,
) -> Result<PruneBackupsReport, ApiError> {
    if request.keep == Some(0) {
        let message = "keep is 0, but must be at least 1; name a backup to delete the last one";
        return Err(ApiError::new(ErrorCode::InvalidArgument, message));
    }
    let location = context.locations.open_location(&request.location, Access::Write).await?;
    let prune = async {
        let mut removed = BTreeSet::new();
        let mut remove_entries = |catalog: &mut Catalog| {
            let numbers = select_entries(catalog, &request, cluster, context.get_unix_seconds())?;
            catalog.remove_entries(|number| numbers.contains(&number));
            removed.extend(numbers);
            Ok(())
        };
        let catalog = if request.dry_run {
            let mut catalog = location.read_catalog().await?;
            remove_entries(&mut catalog).map(|()| catalog)?
        } else {
            location.edit_catalog(remove_entries).await?
        };
        let retired = catalog.backups.iter().filter(|it| it.retired_after_run.is_some());
        let mut report = PruneBackupsReport {
            removed_backups: removed.into_iter().collect(),
            deferred_backups: retired.map(|backup| backup.number).collect(),
            ..PruneBackupsReport::default()
        };
        let referenced_keys = match list_referenced_keys(&location, &catalog).await {
            // A concurrent prune deletes the objects of the backups that it has dropped.
            Err(error)
                if error.is_damage()
                    && location.read_catalog().await? != catalog
                    && !request.dry_run =>
            {
                let message = format!("the location has changed during the prune: {error}");
                return Err(ApiError::new(ErrorCode::Unavailable, message));
            }
            result => result?,
        };
        let is_garbage = |key: &str| {
            parse_run_number(key).is_some_and(|run| catalog.has_run_ended(run))
                && !referenced_keys.contains(&xxh3_64(key.as_bytes()))
        };
        for prefix in [INDEXES_PREFIX, RECORDS_PREFIX, PACKS_PREFIX] {
            delete_garbage(&location, &catalog, prefix, is_garbage, request.dry_run, &mut report)
                .await?;
        }
        Ok(report)
    };
    location.run_until_outage(prune).await
}

/// Returns the live backups and the open runs that `request` removes.
fn select_entries(
    catalog: &Catalog,
    request: &PruneBackupsRequest,
    cluster: Option<u64>,
    unix_seconds: u64,
) -> Result<BTreeSet<RunNumber>, ApiError> {
    // A repeated request names backups that are already removed, which is no error.
    if let Some(id) = request.backups.iter().find(|id| !(1..=catalog.last_run).contains(id)) {
        return Err(ApiError::new(ErrorCode::NotFound, format!("the location has no backup {id}")));
    }
    let (mut numbers, mut kept_counts) = (BTreeSet::new(), BTreeMap::new());
    for backup in catalog.iterate_live_backups().rev() {
        let kept_count: &mut u32 = kept_counts.entry(backup.scope).or_default();
        let is_expired = cluster.is_none_or(|cluster| cluster == backup.scope.cluster)
            && request.keep.is_some_and(|keep| *kept_count >= keep);
        if is_expired || request.backups.contains(&backup.number) {
            numbers.insert(backup.number);
        } else {
            // A backup that may lack a volume must not displace the last one that has it.
            *kept_count += u32::from(backup.omitted_volume_count == 0 && !backup.is_recovered());
        }
    }
    for run in &catalog.open_runs {
        let age_seconds = unix_seconds.saturating_sub(run.started_at_unix_seconds);
        if age_seconds >= RUN_TIMEOUT_SECONDS || request.backups.contains(&run.number) {
            numbers.insert(run.number);
        }
    }
    Ok(numbers)
}

/// Returns the hashes of the keys that the backups of `catalog` reference. A collision only keeps
/// garbage. Fails if any index or record is unreadable, unless a recovered backup lacks it.
async fn list_referenced_keys(
    location: &LocationClient,
    catalog: &Catalog,
) -> Result<BTreeSet<u64>, ObjectError> {
    let hash_key = |key: &str| xxh3_64(key.as_bytes());
    let mut hashes = BTreeSet::new();
    for backup in &catalog.backups {
        let index_key = backup.get_index_key();
        hashes.insert(hash_key(&index_key));
        let Some(index) = read_part::<Index>(location, backup, &index_key).await? else { continue };
        let mut keys = Vec::from_iter(index.volumes.iter().map(|entry| entry.record.get_key()));
        keys.retain(|key| hashes.insert(hash_key(key)));
        let mut records = stream::iter(keys)
            .map(|key| async move { read_part::<VolumeRecord>(location, backup, &key).await })
            .buffer_unordered(MAX_CONCURRENT_RECORD_READS);
        while let Some(record) = records.try_next().await? {
            let packs = record.iter().flat_map(|record| &record.packs);
            hashes.extend(packs.map(|pack| hash_key(&pack.get_key())));
        }
    }
    Ok(hashes)
}

/// Returns `None` for a missing object of a recovered backup, which an earlier prune may have deleted.
async fn read_part<T: Record>(
    location: &LocationClient,
    backup: &Backup,
    key: &str,
) -> Result<Option<T>, ObjectError> {
    match location.read_object(key).await {
        Err(ObjectError::Missing { .. }) if backup.is_recovered() => Ok(None),
        result => result.map(Some),
    }
}

async fn delete_garbage(
    location: &LocationClient,
    catalog: &Catalog,
    prefix: &str,
    is_garbage: impl Fn(&str) -> bool,
    is_dry_run: bool,
    report: &mut PruneBackupsReport,
) -> Result<(), ApiError> {
    let mut cursor = None;
    loop {
        let mut page =
            location.store.list_page(prefix, cursor.as_deref()).await.map_err(ObjectError::from)?;
        cursor = page.objects.last().map(|object| object.key.clone());
        page.objects.retain(|object| is_garbage(&object.key));
        report.deleted_object_count += page.objects.len() as u64;
        report.deleted_bytes += page.objects.iter().map(|object| object.size_bytes).sum::<u64>();
        if !is_dry_run {
            // A rebuilt catalog can give new runs numbers that `catalog` shows as ended.
            if !page.objects.is_empty()
                && location.read_catalog().await?.last_run < catalog.last_run
            {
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
