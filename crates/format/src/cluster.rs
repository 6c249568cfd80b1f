//! The cluster record: what all servers of a cluster must agree on.

use std::collections::BTreeSet;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::envelope::Record;
use crate::manifest::{Durability, Schedule};
use crate::{Generation, LogId};

pub const CLUSTER_RECORD_KEY: &str = "cluster/record";
/// Holds a recent [`ClusterRecord`], whose settings replace those of a lost one.
pub const SETTINGS_COPY_KEY: &str = "cluster/settings-copy";
/// The limit on [`ClusterRecord::request_ids`].
pub const MAX_REQUEST_ID_COUNT: usize = 256;

/// Replaced only by compare-and-swap, and never deleted.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClusterRecord {
    /// Grows by one with each compare-and-swap.
    pub version: u64,
    /// Random, so that the bodies of two writers never have the same ETag.
    pub commit_id: u64,
    /// The active format version. It never decreases.
    pub format_version: u16,
    /// The NBD addresses of the servers that were members without supporting the next format
    /// version. A fenced server leaves the member list, but it can rejoin while its process runs.
    pub outdated_servers: BTreeSet<String>,
    /// The version that is about to be activated. Servers write its frames, and use none of its features.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub announced_format_version: Option<u16>,
    /// Set by an activation, until all ownerless manifests have the frame of `format_version`.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub has_outdated_manifests: bool,
    pub settings: Settings,
    pub settings_source: SettingsSource,
    /// The most recent requests that changed `settings`, oldest first.
    pub request_ids: Vec<u64>,
}

impl ClusterRecord {
    /// Does nothing if `version` is already active.
    pub fn activate_format_version(&mut self, version: u16) {
        if self.format_version < version {
            self.format_version = version;
            self.announced_format_version = None;
            self.has_outdated_manifests = true;
            self.outdated_servers.clear();
        }
    }
}

impl Record for ClusterRecord {
    const MAGIC: [u8; 4] = *b"SDCL";
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Settings {
    /// For the volumes that have no schedule of their own.
    pub schedule: Schedule,
    pub attachment_timeout: Duration,
    pub revoked_credentials: BTreeSet<String>,
    /// The class of a volume whose creation request names none.
    #[serde(default)]
    pub default_durability: Durability,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum SettingsSource {
    /// The configuration of the server that created the cluster.
    FirstServer,
    /// The configurations of servers that applied their own settings in format version 1.
    UpgradedServers,
    /// The configuration of a server that found the record missing or corrupt.
    Recovery,
    /// Configurations of which only a later one has scheduled snapshots, and so their expiry. Also the
    /// backup of a cluster whose retention was unknown.
    ConflictingServers,
    /// An administrative request.
    Request,
}

impl SettingsSource {
    /// Returns whether no snapshot may expire until a request states the retention.
    pub fn is_retention_unknown(self) -> bool {
        matches!(self, Self::Recovery | Self::ConflictingServers)
    }
}

pub const COPY_RECORD_KEY: &str = "cluster/copy";
/// Holds a recent [`CopyRecord`] once the generation is not zero, which replaces a lost one.
pub const GENERATION_RECORD_KEY: &str = "cluster/generation";

/// Distinguishes a bucket from its copies, whose objects have later modification times.
/// Replaced only by compare-and-swap.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct CopyRecord {
    /// Random. Names an empty object that is never replaced.
    pub marker_id: u64,
    pub marker_modified_at_unix_seconds: i64,
    /// The logs from before the last copy. Their servers and gateways belong to the original.
    pub copied_logs: BTreeSet<LogId>,
    #[serde(default)]
    pub position: CopyPosition,
    /// A client of the original may reconnect to any export name that has had no reset in this copy.
    #[serde(default)]
    pub has_unknown_clients: bool,
    /// A server of format version 3 has found that the bucket is a copy, and has not replaced all tokens.
    #[serde(default)]
    pub has_original_tokens: bool,
}

/// A server that has seen a greater `sequence` of the same `copy_id` has found a rollback.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct CopyPosition {
    /// Random. Each detected copy gets another.
    pub copy_id: u64,
    /// Grows by one with each check of the marker, and with each new marker to at least its time in
    /// Unix milliseconds. So a start after an undetected rollback exceeds the discarded values, and
    /// no later start reports it.
    pub sequence: i64,
    /// The same in all copies of a bucket, also in those without a [`CopyRecord`]. 0 if unknown.
    #[serde(default)]
    pub store_id: u64,
    /// Equals `copy_id` in a copy that format version 4 or later has detected.
    #[serde(default)]
    pub generation: Generation,
}

impl Record for CopyRecord {
    const MAGIC: [u8; 4] = *b"SDCP";
}

pub const COPY_MARKER_PREFIX: &str = "cluster/copy-markers/";

pub fn get_copy_marker_key(id: u64) -> String {
    format!("{COPY_MARKER_PREFIX}{id:016x}")
}
