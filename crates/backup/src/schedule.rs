//! The schedule of backups, and the time of the last one. Every server polls their record.
//!
//! A claim in the record only prevents duplicate work: two servers that both run join one run.

use std::time::Duration;

use snapdisk_api::{
    ApiError, BackupInfo, BackupLocation, BackupScheduleInfo, CreateBackupRequest, ErrorCode,
    RequestId,
};
use snapdisk_format::Feature;
use snapdisk_format::request::get_archive_prefix;
use snapdisk_records::{
    ObjectError, RequestArchive, SwapOutcome, Versioned, read_record, swap_record,
};

use crate::dispatch::TaskDistributor;
use crate::location::{Access, wait_for_outage};
use crate::prune::prune_scheduled_backups;
use crate::schedule_record::{REQUEST_SCOPE, SCHEDULE_KEY, ScheduleRecord};
use crate::{Context, create_backup};

const POLL_INTERVAL: Duration = Duration::from_secs(60);
/// Another server continues a backup whose claim is this old. It is also the delay after a failure.
const CLAIM_TIMEOUT_SECONDS: u64 = 180;
/// The next attempt omits the volumes that fail, so that one of them cannot prevent all backups.
const MAX_STRICT_ATTEMPT_COUNT: u32 = 2;

impl ScheduleRecord {
    /// A time far in the future counts as old, so that one wrong clock cannot suspend the schedule.
    fn is_due(&self, now: u64) -> bool {
        let Some(schedule) = &self.schedule else { return false };
        let is_old = |time: Option<u64>, age| time.is_none_or(|time| now.abs_diff(time) >= age);
        is_old(self.last_run_at_unix_seconds, schedule.interval_seconds)
            && is_old(self.claim.map(|(_, time)| time), CLAIM_TIMEOUT_SECONDS)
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
        let record = self.read_schedule(true).await?;
        Ok(record.map(|record| record.value).unwrap_or_default().describe_schedule())
    }

    /// Follows a backup of all volumes. With a schedule, only its location counts.
    pub(crate) async fn record_backup(&self, location: &BackupLocation, backup: &BackupInfo) {
        // A slow backup can end after a later one. A time in the future is from a wrong clock.
        let advance_time = |time: &mut Option<u64>| {
            let recorded = time.filter(|&time| time <= self.get_unix_seconds());
            *time = recorded.max(Some(backup.started_at_unix_seconds));
        };
        let record_backup = |record: &mut ScheduleRecord| {
            if record.schedule.as_ref().is_none_or(|schedule| schedule.location == *location) {
                advance_time(&mut record.last_run_at_unix_seconds);
                record.attempt_count = 0;
                if backup.omitted_volume_count == 0 {
                    advance_time(&mut record.last_backup_at_unix_seconds);
                }
            }
        };
        if let Err(error) = self.edit_schedule(record_backup).await {
            tracing::warn!(%error, "cannot record the time of a backup");
        }
    }

    pub async fn run_schedule(&self, distributor: &dyn TaskDistributor) {
        let mut delay = self.runtime.random_duration(POLL_INTERVAL);
        let (mut is_first_poll, mut next_claim_time) = (true, self.runtime.now());
        loop {
            self.runtime.sleep(std::mem::replace(&mut delay, POLL_INTERVAL)).await;
            if !self.store.is_feature_active(Feature::Backups) {
                continue;
            }
            let is_due = match Box::pin(self.poll_schedule(is_first_poll)).await {
                Ok(is_due) => is_due,
                Err(error) => {
                    tracing::warn!(%error, "the scheduled backup has failed to start");
                    continue;
                }
            };
            is_first_poll = false;
            if is_due
                && self.runtime.now() >= next_claim_time
                && let Err(error) = Box::pin(self.run_due_backup(distributor)).await
            {
                tracing::warn!(%error, "the scheduled backup has failed");
                // The cause may be this server's, so each other one polls the expired claim first.
                let claim_timeout = Duration::from_secs(CLAIM_TIMEOUT_SECONDS);
                next_claim_time = self.runtime.now() + claim_timeout + POLL_INTERVAL;
            }
        }
    }

    /// Returns whether a backup is due that this server can coordinate.
    async fn poll_schedule(&self, is_first_poll: bool) -> Result<bool, ApiError> {
        let record =
            self.read_schedule(is_first_poll).await?.map(|it| it.value).unwrap_or_default();
        if is_first_poll && record.request_id != 0 {
            // A release of format version 4 archives no request, so nothing would prove a loss.
            let archive = RequestArchive { store: &self.store, scope: REQUEST_SCOPE };
            archive.archive_request(record.request_id).await?;
        }
        let is_due = record.is_due(self.get_unix_seconds()) && self.host.is_serving();
        if let Some(location) = record.get_location().filter(|_| is_due) {
            self.locations.open_location(location, Access::Write).await?;
        }
        Ok(is_due)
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
            result = self.back_up_and_prune(distributor, schedule.location, omit_failed) => result?,
            () = renew_claim => return Ok(()),
            // The claim then expires, and a server that reaches every shard takes it.
            outage = wait_for_outage(&self.runtime, &self.store) => {
                return Err(ApiError::new(ErrorCode::Unavailable, outage.to_string()));
            }
        }
        let release_claim = |record: &mut ScheduleRecord| {
            record.claim.take_if(|claim| claim.0 == claim_id);
        };
        self.edit_schedule(release_claim).await.map(drop)
    }

    async fn back_up_and_prune(
        &self,
        distributor: &dyn TaskDistributor,
        location: BackupLocation,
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
        for id in prune_scheduled_backups(self, distributor, location).await?.damaged_backups {
            tracing::warn!(id, "a backup is damaged, and does not count for the schedule's keep");
        }
        Ok(())
    }

    /// Returns `None` if the record has never existed. It is never deleted, so its absence is damage if
    /// this server has seen a request in it or, with `checks_archive`, if one is archived. The metrics
    /// then keep their schedule, so that the alert fires.
    async fn read_schedule(
        &self,
        checks_archive: bool,
    ) -> Result<Option<Versioned<ScheduleRecord>>, ApiError> {
        let mut has_existed = self.schedule_record.lock().request_id != 0;
        let mut stored = read_record::<ScheduleRecord>(&self.store, SCHEDULE_KEY).await?;
        if stored.is_none() && !has_existed && checks_archive {
            let prefix = get_archive_prefix(REQUEST_SCOPE);
            let listing = self.store.list_unverified(&prefix, None, Some(&prefix)).await;
            has_existed =
                listing.map_err(ObjectError::from)?.iterate_found_objects().next().is_some();
            if has_existed {
                stored = read_record(&self.store, SCHEDULE_KEY).await?;
            }
        }
        match &stored {
            Some(record) => self.schedule_record.lock().clone_from(record),
            None if has_existed => {
                let message = format!(
                    "object {SCHEDULE_KEY} is lost; set the schedule again with `snapdisk backup \
                     schedule`, or remove it with --off"
                );
                return Err(ApiError::new(ErrorCode::DataLoss, message));
            }
            None => {}
        }
        Ok(stored)
    }

    /// Applies the idempotent `edit`. Sends no PUT if that changes nothing.
    async fn edit_schedule(
        &self,
        edit: impl Fn(&mut ScheduleRecord),
    ) -> Result<ScheduleRecord, ApiError> {
        let mut stored = self.read_schedule(true).await?;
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
