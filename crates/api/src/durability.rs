//! Durability classes, and the status of replication.

use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::{ApiError, ErrorCode};

/// Where a volume's writes are when a flush is acknowledged.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum DurabilityClass {
    /// In the object store.
    #[default]
    Store,
    /// On the disks of three servers, or in the object store.
    Replicated,
}

impl fmt::Display for DurabilityClass {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(match self {
            Self::Store => "store",
            Self::Replicated => "replicated",
        })
    }
}

impl FromStr for DurabilityClass {
    type Err = ApiError;

    fn from_str(text: &str) -> Result<Self, ApiError> {
        let is_named = |class: &Self| class.to_string().eq_ignore_ascii_case(text.trim());
        [Self::Store, Self::Replicated].into_iter().find(is_named).ok_or_else(|| {
            let message = format!("durability is {text:?}; expected store or replicated");
            ApiError::new(ErrorCode::InvalidArgument, message)
        })
    }
}

/// A server's replicated log, and the replicas that it holds.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ServerReplication {
    pub failure_domain: String,
    /// The `replicated` volumes that the server owns.
    pub volume_count: u64,
    /// The names of the other members of its replica set. Empty while it has no set.
    pub peers: Vec<String>,
    /// The group commits of this incarnation that its replica set acknowledged.
    pub replica_commit_count: u64,
    /// Those that fell back to the store.
    pub store_commit_count: u64,
    pub set_change_count: u64,
    /// The age of the oldest write in the replicated log that the store lacks, or zero.
    pub unstored_age_milliseconds: u64,
    /// The server can join another set.
    pub accepts_replicas: bool,
    /// The active replicas of other servers' logs.
    pub peer_replica_count: u64,
    /// The server is still reading its replica file, which may hold replicas that logs need.
    #[serde(default)]
    pub is_scanning_disk: bool,
    /// Zero while `is_scanning_disk` is set.
    pub disk_used_bytes: u64,
    /// Zero without a replica directory.
    pub disk_capacity_bytes: u64,
}
