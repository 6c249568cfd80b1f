//! The coordinator of a verification, which reads only the backup.

use std::collections::{BTreeMap, BTreeSet};

use snapdisk_api::{ApiError, ErrorCode, Problem, VerifyBackupReport, VerifyBackupRequest};
use snapdisk_format::VolumeId;

use crate::Context;
use crate::dispatch::{
    Dispatcher, ReportProgress, TaskDistributor, describe_problem, validate_names,
};
use crate::family::plan_levels;
use crate::format::RecordId;
use crate::list::{Selection, select_volumes};
use crate::location::Access;
use crate::tasks::verify::VerifyTask;

pub async fn verify_backup(
    context: &Context,
    distributor: &dyn TaskDistributor,
    request: VerifyBackupRequest,
    report_progress: ReportProgress<'_>,
) -> Result<VerifyBackupReport, ApiError> {
    context.require_active_format()?;
    let names = validate_names(&request.volumes)?;
    let location = context.locations.open_location(&request.location, Access::Read).await?;
    let selection =
        location.run_until_outage(select_volumes(&location, request.backup, &names)).await?;
    let mut dispatcher =
        Dispatcher::new(distributor, &request.location, Access::Read, report_progress);
    let mut report = verify_volumes(&mut dispatcher, &selection, BTreeMap::new()).await?;
    report.problems.extend(selection.list_omissions(&names));
    Ok(report)
}

/// Skips what each volume shares with its record in `bases`.
pub(crate) async fn verify_volumes(
    dispatcher: &mut Dispatcher<'_>,
    selection: &Selection,
    mut bases: BTreeMap<VolumeId, RecordId>,
) -> Result<VerifyBackupReport, ApiError> {
    let levels = plan_levels(&selection.selected, |id| selection.find_parent(id));
    // A fork without a base may need any block of its parent, which is then read once for all forks.
    for id in levels.iter().rev().flatten() {
        if let Some(parent) = selection.find_parent(*id).filter(|_| !bases.contains_key(id)) {
            bases.remove(&parent);
        }
    }
    dispatcher.start_progress(levels.iter().map(Vec::len).sum());
    let mut report = VerifyBackupReport {
        backup: selection.backup.describe_backup(),
        volume_count: selection.selected.len() as u64,
        verified_bytes: 0,
        problems: Vec::new(),
    };
    let mut intact_volumes = BTreeSet::new();
    for level in levels {
        let is_shared = |id: &VolumeId| bases.get(id) == Some(&selection.entries[id].record);
        let (shared, level): (Vec<_>, Vec<_>) = level.into_iter().partition(is_shared);
        dispatcher.add_completed_volumes(shared.len());
        // The forks of a damaged volume are verified in full, so that each affected one is named.
        let create_task = |id| {
            let parent = selection.find_parent(id).filter(|it| intact_volumes.contains(it));
            let parent = parent.map(|parent| selection.entries[&parent].record);
            VerifyTask {
                record: selection.entries[&id].record,
                parent,
                base: bases.get(&id).copied(),
            }
        };
        let tasks = level.iter().copied().map(create_task).collect();
        for (id, result) in level.into_iter().zip(dispatcher.run_tasks(tasks).await?) {
            match result {
                Ok(verified_bytes) => {
                    report.verified_bytes += verified_bytes;
                    intact_volumes.extend((!bases.contains_key(&id)).then_some(id));
                }
                // No fork depends on its ancestor's record.
                Err(_) if !selection.selected.contains(&id) => {}
                Err(error) => {
                    let name = selection.entries[&id].name.clone().unwrap_or(id.to_string());
                    let is_unverified = error.code != ErrorCode::DataLoss;
                    report
                        .problems
                        .push(Problem { is_unverified, ..describe_problem(name, error) });
                }
            }
        }
    }
    Ok(report)
}
