//! The schedule of backups, and the time of the last one. Every server polls their record.
//!
//! A claim in the record only prevents duplicate work: two servers that both run join one run.

use std::time::Duration;

use snapdisk_api::{
    ApiError, BackupInfo, BackupLocation, BackupSchedule, BackupScheduleInfo, CreateBackupRequest,
    ErrorCode, PruneBackupsRequest, RequestId,
};
use snapdisk_format::Feature;
use snapdisk_records::{
    ObjectError, SwapOutcome, Versioned, find_record_damage, read_record, swap_record,
};

use crate::dispatch::TaskDistributor;
use crate::location::Access;
use crate::prune::prune_cluster_backups;
use crate::schedule_record::ScheduleRecord;
use crate::{Context, create_backup};

const SCHEDULE_KEY: &str = "cluster/backup-schedule";
const POLL_INTERVAL: Duration = Duration::from_secs(60);
/// Another server continues a backup whose claim is this old. It is also the delay after a failure.
const CLAIM_TIMEOUT_SECONDS: u64 = 180;
/// The next attempt omits the volumes that fail, so that one of them cannot prevent all backups.
const MAX_STRICT_ATTEMPT_COUNT: u32 = 2;
const MIN_INTERVAL_SECONDS: u64 = 60;

impl ScheduleRecord {
    /// A time far in the future counts as old, so that one wrong clock cannot suspend the schedule.
    fn is_due(&self, now: u64) -> bool {
        let Some(schedule) = &self.schedule else { return false };
        let is_old = |time: Option<u64>, age| time.is_none_or(|time| now.abs_diff(time) >= age);
        is_old(self.last_run_at_unix_seconds, schedule.interval_seconds)
            && is_old(self.claim.map(|(_, time)| time), CLAIM_TIMEOUT_SECONDS)
    }

    fn describe_schedule(self) -> BackupScheduleInfo {
        let Self { schedule, last_backup_at_unix_seconds, .. } = self;
        BackupScheduleInfo { schedule, last_backup_at_unix_seconds }
    }
}

/// The values of a server's metrics.
#[derive(Clone, Copy, Debug, Default)]
pub struct BackupStatistics {
    /// Without a backup, the age of the schedule, or zero.
    pub age_seconds: u64,
    /// Zero without a schedule.
    pub interval_seconds: u64,
}

impl Context {
    /// As of this server's last read of the record.
    pub fn get_statistics(&self) -> BackupStatistics {
        let record = self.schedule_record.lock();
        let set_at = record.schedule.as_ref().map(|_| record.set_at_unix_seconds);
        let start = record.last_backup_at_unix_seconds.or(set_at);
        BackupStatistics {
            age_seconds: start.map_or(0, |start| self.get_unix_seconds().abs_diff(start)),
            interval_seconds: record.schedule.as_ref().map_or(0, |it| it.interval_seconds),
        }
    }

    pub async fn get_schedule(&self) -> Result<BackupScheduleInfo, ApiError> {
        Ok(self.edit_schedule(|_| ()).await?.describe_schedule())
    }

    /// Fails unless this server can write to the schedule's location. Replaces a damaged record.
    pub async fn set_schedule(
        &self,
        RequestId(request_id): RequestId,
        schedule: Option<BackupSchedule>,
    ) -> Result<BackupScheduleInfo, ApiError> {
        self.require_active_format()?;
        if let Some(BackupSchedule { location, interval_seconds, keep }) = &schedule {
            if *interval_seconds < MIN_INTERVAL_SECONDS || *keep == 0 {
                let message = format!(
                    "interval_seconds is {interval_seconds} and keep is {keep}, but they must be \
                     at least {MIN_INTERVAL_SECONDS} and 1"
                );
                return Err(ApiError::new(ErrorCode::InvalidArgument, message));
            }
            self.locations.open_location(location, Access::Write).await?;
        }
        let damage = find_record_damage::<ScheduleRecord>(&self.store, SCHEDULE_KEY).await?;
        if let Some(damage) = damage.filter(|damage| damage.get_etag().is_some()) {
            let record = ScheduleRecord { commit_id: request_id, ..Default::default() };
            damage.replace_record(&self.store, record).await?;
        }
        let set_schedule = |record: &mut ScheduleRecord| {
            if record.request_id == request_id {
                return;
            }
            let get_location = |it: &Option<BackupSchedule>| it.clone().map(|it| it.location);
            if schedule.is_some() && get_location(&schedule) != get_location(&record.schedule) {
                *record = ScheduleRecord::default();
                record.set_at_unix_seconds = self.get_unix_seconds();
            }
            (record.schedule, record.request_id) = (schedule.clone(), request_id);
        };
        Ok(self.edit_schedule(set_schedule).await?.describe_schedule())
    }

    /// Follows a backup of all volumes. With a schedule, only its location counts.
    pub(crate) async fn record_backup(&self, location: &BackupLocation, backup: &BackupInfo) {
        let started_at = Some(backup.started_at_unix_seconds);
        let record_backup = |record: &mut ScheduleRecord| {
            if record.schedule.as_ref().is_none_or(|schedule| schedule.location == *location) {
                (record.last_run_at_unix_seconds, record.attempt_count) = (started_at, 0);
                if backup.omitted_volume_count == 0 {
                    record.last_backup_at_unix_seconds = started_at;
                }
            }
        };
        if let Err(error) = self.edit_schedule(record_backup).await {
            tracing::warn!(%error, "cannot record the time of a backup");
        }
    }

    pub async fn run_schedule(&self, distributor: &dyn TaskDistributor) {
        let mut delay = self.runtime.random_duration(POLL_INTERVAL);
        loop {
            self.runtime.sleep(std::mem::replace(&mut delay, POLL_INTERVAL)).await;
            if self.store.is_feature_active(Feature::Backups)
                && let Err(error) = Box::pin(self.run_due_backup(distributor)).await
            {
                tracing::warn!(%error, "the scheduled backup has failed");
            }
        }
    }

    async fn run_due_backup(&self, distributor: &dyn TaskDistributor) -> Result<(), ApiError> {
        let claim_id = self.runtime.random_u64();
        let has_claim = |record: &ScheduleRecord| record.claim.is_some_and(|it| it.0 == claim_id);
        let claim_backup = |record: &mut ScheduleRecord| {
            if record.is_due(self.get_unix_seconds()) {
                record.claim = Some((claim_id, self.get_unix_seconds()));
                record.attempt_count += 1;
            }
        };
        let record = self.edit_schedule(claim_backup).await?;
        let Some(schedule) = record.schedule.clone().filter(|_| has_claim(&record)) else {
            return Ok(());
        };
        let renew_claim = async {
            loop {
                self.runtime.sleep(POLL_INTERVAL).await;
                let renew = |record: &mut ScheduleRecord| {
                    if has_claim(record) {
                        record.claim = Some((claim_id, self.get_unix_seconds()));
                    }
                };
                let renewed = self.edit_schedule(renew).await;
                if renewed.is_ok_and(|it| !has_claim(&it) || it.schedule.is_none()) {
                    return;
                }
            }
        };
        let omit_failed = record.attempt_count > MAX_STRICT_ATTEMPT_COUNT;
        tokio::select! {
            biased;
            result = self.back_up_and_prune(distributor, schedule, omit_failed) => result?,
            () = renew_claim => return Ok(()),
        }
        let release_claim = |record: &mut ScheduleRecord| {
            record.claim.take_if(|claim| claim.0 == claim_id);
        };
        Ok(self.edit_schedule(release_claim).await.map(drop)?)
    }

    async fn back_up_and_prune(
        &self,
        distributor: &dyn TaskDistributor,
        BackupSchedule { location, keep, .. }: BackupSchedule,
        omit_failed: bool,
    ) -> Result<(), ApiError> {
        let request_id = RequestId(self.runtime.random_u64());
        let request =
            CreateBackupRequest { location: location.clone(), omit_failed, ..Default::default() };
        let report = create_backup(self, distributor, request_id, request, &|_| ()).await?;
        for problem in &report.problems {
            tracing::warn!(problem.volume, problem.message, "cannot back up a volume");
        }
        let Some(backup) = report.backup else {
            let message = format!("{} volumes could not be copied", report.problems.len());
            return Err(ApiError::new(ErrorCode::Unavailable, message));
        };
        tracing::info!(backup.id, backup.transferred_bytes, "the scheduled backup is complete");
        let request = PruneBackupsRequest { location, keep: Some(keep), ..Default::default() };
        prune_cluster_backups(self, request, Some(self.read_cluster_id().await?)).await.map(drop)
    }

    /// Applies the idempotent `edit`. Sends no PUT if that changes nothing.
    async fn edit_schedule(
        &self,
        edit: impl Fn(&mut ScheduleRecord),
    ) -> Result<ScheduleRecord, ObjectError> {
        let mut stored: Option<Versioned<ScheduleRecord>> =
            read_record(&self.store, SCHEDULE_KEY).await?;
        loop {
            let current = stored.as_deref().cloned().unwrap_or_default();
            self.schedule_record.lock().clone_from(&current);
            let mut next = current.clone();
            edit(&mut next);
            if next == current {
                return Ok(current);
            }
            next.commit_id = self.runtime.random_u64();
            let etag = stored.as_ref().map(|stored| &stored.etag);
            match swap_record(&self.store, SCHEDULE_KEY, etag, next).await? {
                SwapOutcome::Superseded(other) => stored = Some(other),
                SwapOutcome::Applied(applied) => {
                    self.schedule_record.lock().clone_from(&applied);
                    return Ok(applied.value);
                }
            }
        }
    }
}
