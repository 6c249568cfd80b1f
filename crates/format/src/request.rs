//! The permanent records of administration requests, which keep a late duplicate from acting again.

use serde::{Deserialize, Serialize};

use crate::LogId;
use crate::envelope::Record;

/// The scope of changes of the cluster's settings. No volume has this name.
pub const SETTINGS_SCOPE: &str = "~settings";

/// A request that has left the list of recent requests in a manifest or another record.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ArchivedRequest {
    /// The request's identifier if it had its effect, and the complement if it was refused.
    pub outcome_id: u64,
}

impl Record for ArchivedRequest {
    const MAGIC: [u8; 4] = *b"SDRQ";
}

/// `scope` is a volume's name, or [`SETTINGS_SCOPE`]. `id` and its complement have the same key.
pub fn get_archived_request_key(scope: &str, id: u64) -> String {
    format!("{}{:016x}", get_archive_prefix(scope), id.min(!id))
}

pub fn get_archive_prefix(scope: &str) -> String {
    format!("requests/{scope}/")
}

/// The only logs on which the attempts of one `drain` or `declare-lost` request may act.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RequestTargets {
    pub logs: Vec<LogId>,
}

impl Record for RequestTargets {
    const MAGIC: [u8; 4] = *b"SDRT";
}

pub fn get_request_targets_key(id: u64) -> String {
    format!("requests/~servers/{id:016x}")
}

/// The only unknown clients that the attempts of one `reset-export --after-restore` may exclude.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ResetTargets {
    /// The objects of the markers of restored backups.
    pub marker_keys: Vec<String>,
    /// The copy of the bucket.
    pub copy_id: Option<u64>,
}

impl Record for ResetTargets {
    const MAGIC: [u8; 4] = *b"SDRX";
}

pub fn get_reset_targets_key(id: u64) -> String {
    format!("requests/~resets/{id:016x}")
}
