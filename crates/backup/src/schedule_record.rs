//! The stored state of the schedule of backups.

use serde::{Deserialize, Serialize};
use snapdisk_api::BackupSchedule;
use snapdisk_format::envelope::Record;

/// Replaced only by compare-and-swap.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct ScheduleRecord {
    pub commit_id: u64,
    pub schedule: Option<BackupSchedule>,
    /// The request that has set `schedule`, and its time.
    pub request_id: u64,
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

impl Record for ScheduleRecord {
    const MAGIC: [u8; 4] = *b"SDBS";
}
