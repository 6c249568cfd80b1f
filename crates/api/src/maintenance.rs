//! Garbage collection and consistency checks.

use std::ops::AddAssign;

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::{ApiError, Problem};

/// The HTTP header with the longest store outage through which a `gc` or a `check` continues.
pub const OUTAGE_TIMEOUT_HEADER: &str = "outage-timeout-milliseconds";

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Progress {
    pub completed_volume_count: u64,
    pub total_volume_count: u64,
}

/// One line of the response to a long call: any number of `progress`, then `report` or `error`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum JobEvent<T> {
    Progress(Progress),
    Report(T),
    Error(ApiError),
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(default, deny_unknown_fields)]
pub struct GcRequest {
    /// Null for all volumes, deleted ones included.
    pub volume: Option<String>,
    /// Report what would be reclaimed, and change nothing.
    pub dry_run: bool,
}

/// The result of taking all scheduled snapshots that are due.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ScheduleReport {
    pub volume_count: u64,
    pub created_snapshot_count: u64,
    /// The volumes whose snapshot could not be taken.
    pub problems: Vec<Problem>,
}

impl AddAssign for ScheduleReport {
    fn add_assign(&mut self, other: Self) {
        self.volume_count += other.volume_count;
        self.created_snapshot_count += other.created_snapshot_count;
        self.problems.extend(other.problems);
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(default, deny_unknown_fields)]
pub struct CheckRequest {
    /// Null for all volumes.
    pub volume: Option<String>,
    /// Also read every referenced block and verify its checksum.
    pub verify_data: bool,
}
