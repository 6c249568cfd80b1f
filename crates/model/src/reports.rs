//! The results of maintenance operations.

use std::collections::BTreeSet;
use std::ops::AddAssign;

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct GcReport {
    pub volume_count: u64,
    /// Live bytes that compaction copied.
    pub rewritten_bytes: u64,
    pub deleted_object_count: u64,
    pub deleted_bytes: u64,
    /// The volumes whose deleted snapshots remain only for gateways, which may have died.
    #[serde(default)]
    pub held_volumes: BTreeSet<String>,
    /// The volumes that could not be collected.
    pub problems: Vec<Problem>,
}

impl AddAssign for GcReport {
    fn add_assign(&mut self, other: Self) {
        self.volume_count += other.volume_count;
        self.rewritten_bytes += other.rewritten_bytes;
        self.deleted_object_count += other.deleted_object_count;
        self.deleted_bytes += other.deleted_bytes;
        self.held_volumes.extend(other.held_volumes);
        self.problems.extend(other.problems);
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct CheckReport {
    pub volume_count: u64,
    pub snapshot_count: u64,
    pub object_count: u64,
    /// Objects that nothing references. They are not damage, and `gc` deletes them.
    pub leaked_object_count: u64,
    pub leaked_bytes: u64,
    /// Missing, corrupt or unverified objects.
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
    /// Set by a check that could not verify the object, as when the store does not serve it. It may be intact.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_unverified: bool,
}

/// Space as of the volume's last checkpoint.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct SpaceUsage {
    /// The stored (compressed) size of what the current content references.
    pub referenced_bytes: u64,
    /// The part of `referenced_bytes` that is shared with the volumes that this one was forked from.
    pub inherited_bytes: u64,
    /// The size of all segments that this volume wrote, with its snapshots and uncollected garbage,
    /// plus its share of a deleted parent, whose stored bytes are divided equally among its forks.
    pub stored_bytes: u64,
}

/// Bytes that may differ between two snapshots.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ChangedRange {
    pub offset: u64,
    pub length: u64,
}
