//! The stored state of the schedule of backups.

use serde::{Deserialize, Serialize};
use snapdisk_api::{BackupLocation, BackupSchedule, BackupScheduleInfo};
use snapdisk_format::envelope::Record;
use snapdisk_records::{ObjectError, read_record};
use snapdisk_store::Store;

pub(crate) const SCHEDULE_KEY: &str = "cluster/backup-schedule";
/// The scope in the archive of requests. No volume has this name.
pub(crate) const REQUEST_SCOPE: &str = "~backup-schedule";

/// Replaced only by compare-and-swap.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct ScheduleRecord {
    pub commit_id: u64,
    pub schedule: Option<BackupSchedule>,
    /// The last request, or its complement if it was refused. It is archived before it is replaced.
    pub request_id: u64,
    /// The time at which `schedule` got its location.
    pub set_at_unix_seconds: u64,
    /// The start of the newest backup of all volumes that omits none.
    pub last_backup_at_unix_seconds: Option<u64>,
    /// The same with omissions. The next backup is due one interval later.
    pub last_run_at_unix_seconds: Option<u64>,
    /// A random number, and the time of its last renewal.
    pub claim: Option<(u64, u64)>,
    /// The claims since `last_run_at_unix_seconds` changed.
    pub attempt_count: u32,
}

impl ScheduleRecord {
    pub fn get_location(&self) -> Option<&BackupLocation> {
        self.schedule.as_ref().map(|schedule| &schedule.location)
    }

    pub fn describe_schedule(self) -> BackupScheduleInfo {
        let Self { schedule, last_backup_at_unix_seconds, .. } = self;
        BackupScheduleInfo { schedule, last_backup_at_unix_seconds }
    }
}

impl Record for ScheduleRecord {
    const MAGIC: [u8; 4] = *b"SDBS";
}

/// Returns `None` unless the stored schedule has `location`.
pub(crate) async fn read_scheduled_keep(
    store: &Store,
    location: &BackupLocation,
) -> Result<Option<u32>, ObjectError> {
    let record = read_record::<ScheduleRecord>(store, SCHEDULE_KEY).await?;
    let schedule = record.and_then(|record| record.value.schedule);
    Ok(schedule.filter(|it| it.location == *location).map(|it| it.keep))
}
