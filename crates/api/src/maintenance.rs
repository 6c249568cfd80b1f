//! Garbage collection and consistency checks.

use std::ops::AddAssign;

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::ApiError;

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

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct GcReport {
    pub volume_count: u64,
    /// Live bytes that compaction copied.
    pub rewritten_bytes: u64,
    pub deleted_object_count: u64,
    pub deleted_bytes: u64,
    /// The volumes that could not be collected.
    pub problems: Vec<Problem>,
}

impl AddAssign for GcReport {
    fn add_assign(&mut self, other: Self) {
        self.volume_count += other.volume_count;
        self.rewritten_bytes += other.rewritten_bytes;
        self.deleted_object_count += other.deleted_object_count;
        self.deleted_bytes += other.deleted_bytes;
        self.problems.extend(other.problems);
    }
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

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct CheckReport {
    pub volume_count: u64,
    pub snapshot_count: u64,
    pub object_count: u64,
    /// Objects that nothing references. They are not damage, and `gc` deletes them.
    pub leaked_object_count: u64,
    pub leaked_bytes: u64,
    /// Missing or corrupt objects.
    pub problems: Vec<Problem>,
}

impl AddAssign for CheckReport {
    fn add_assign(&mut self, other: Self) {
        self.volume_count += other.volume_count;
        self.snapshot_count += other.snapshot_count;
        self.object_count += other.object_count;
        self.leaked_object_count += other.leaked_object_count;
        self.leaked_bytes += other.leaked_bytes;
        self.problems.extend(other.problems);
    }
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, ToSchema)]
pub struct Problem {
    /// The volume's name, or its identifier if the name is unknown.
    pub volume: String,
    pub message: String,
}
