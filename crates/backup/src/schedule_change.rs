//! Requests that set or remove the schedule of backups. Each has one outcome, however often it arrives.

use std::time::Duration;

use snapdisk_api::{
    ApiError, BackupLocation, BackupSchedule, BackupScheduleInfo, ErrorCode, RequestId,
};
use snapdisk_records::{RequestArchive, SwapOutcome, find_record_damage, read_record, swap_record};

use crate::Context;
use crate::location::Access;
use crate::schedule_record::{REQUEST_SCOPE, SCHEDULE_KEY, ScheduleRecord};

const MIN_INTERVAL_SECONDS: u64 = 60;
/// Below the API client's first timeout.
const FENCE_TIMEOUT: Duration = Duration::from_secs(3);

impl Context {
    /// Fails unless this server can write to the schedule's location. Replaces a damaged record.
    pub async fn set_schedule(
        &self,
        RequestId(request_id): RequestId,
        schedule: Option<BackupSchedule>,
    ) -> Result<BackupScheduleInfo, ApiError> {
        self.require_active_format()?;
        let mut refusal = None;
        if let Some(BackupSchedule { location, interval_seconds, keep }) = &schedule {
            if *interval_seconds < MIN_INTERVAL_SECONDS || *keep == 0 {
                let message = format!(
                    "interval_seconds is {interval_seconds} and keep is {keep}, but they must be \
                     at least {MIN_INTERVAL_SECONDS} and 1"
                );
                return Err(ApiError::new(ErrorCode::InvalidArgument, message));
            }
            // Another attempt may be admitted to the location, so this refusal is recorded too. It
            // must not replace a damaged record.
            if let Err(error) = self.locations.open_location(location, Access::Write).await {
                if error.is_retryable() || self.get_schedule().await.is_err() {
                    return Err(error);
                }
                refusal = Some(error);
            }
        }
        let damage = find_record_damage::<ScheduleRecord>(&self.store, SCHEDULE_KEY).await?;
        if let Some(damage) = damage.filter(|damage| damage.get_etag().is_some()) {
            let record = ScheduleRecord { commit_id: request_id, ..Default::default() };
            damage.replace_record(&self.store, record).await?;
        }
        let change = refusal.is_none().then_some(schedule);
        let (outcome_id, record) = self.commit_request(request_id, change).await?;
        if outcome_id != request_id {
            let message =
                "an earlier attempt of this request was refused; use a new idempotency key";
            return Err(refusal.unwrap_or(ApiError::new(ErrorCode::FailedPrecondition, message)));
        }
        self.schedule_record.lock().clone_from(&record);
        Ok(record.describe_schedule())
    }

    /// Applies `change` or, for `None`, records a refusal, unless the request has had an outcome.
    /// Returns that outcome as in [`ScheduleRecord::request_id`], and the stored record.
    async fn commit_request(
        &self,
        request_id: u64,
        change: Option<Option<BackupSchedule>>,
    ) -> Result<(u64, ScheduleRecord), ApiError> {
        let archive = RequestArchive { store: &self.store, scope: REQUEST_SCOPE };
        let mut stored = read_record::<ScheduleRecord>(&self.store, SCHEDULE_KEY).await?;
        let mut claimed_location = None;
        loop {
            let current = stored.as_deref().cloned().unwrap_or_default();
            claimed_location =
                claimed_location.or(current.claim.and(current.get_location().cloned()));
            if current.request_id != 0 {
                archive.archive_request(current.request_id).await?;
            }
            let is_own = [request_id, !request_id].contains(&current.request_id);
            let outcome_id = match is_own {
                true => Some(current.request_id),
                false => archive.find_request(request_id).await?.map(|it| it.outcome_id),
            };
            if let Some(outcome_id) = outcome_id {
                if let Some(location) = claimed_location.filter(|_| outcome_id == request_id) {
                    self.fence_scheduled_prune(&location).await;
                }
                return Ok((outcome_id, current));
            }
            let mut next = match &change {
                Some(schedule) => {
                    ScheduleRecord { request_id, ..self.apply_change(current, schedule) }
                }
                None => ScheduleRecord { request_id: !request_id, ..current },
            };
            next.commit_id = self.runtime.random_u64();
            let etag = stored.as_ref().map(|stored| &stored.etag);
            let (SwapOutcome::Applied(result) | SwapOutcome::Superseded(result)) =
                swap_record(&self.store, SCHEDULE_KEY, etag, next).await?;
            stored = Some(result);
        }
    }

    fn apply_change(
        &self,
        mut record: ScheduleRecord,
        schedule: &Option<BackupSchedule>,
    ) -> ScheduleRecord {
        if schedule.as_ref().is_some_and(|it| Some(&it.location) != record.get_location()) {
            record = ScheduleRecord::default();
            record.set_at_unix_seconds = self.get_unix_seconds();
        }
        ScheduleRecord { schedule: schedule.clone(), ..record }
    }

    /// Stops a prune that has read the previous schedule and not yet removed its backups. An
    /// unreachable location must not prevent the removal of its schedule.
    async fn fence_scheduled_prune(&self, location: &BackupLocation) {
        let fence = async {
            let location = self.locations.open_location(location, Access::Write).await?;
            Ok::<_, ApiError>(location.fence_catalog().await?)
        };
        let error = match self.runtime.timeout(FENCE_TIMEOUT, fence).await {
            Ok(Ok(())) => return,
            Ok(Err(error)) => error.to_string(),
            Err(timeout) => timeout.to_string(),
        };
        tracing::warn!(error, "cannot fence the prune of the previous backup schedule");
    }
}
