//! The cluster record: what all servers of a cluster must agree on.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use crate::envelope::Record;

pub const CLUSTER_RECORD_KEY: &str = "cluster/record";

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
}

impl Record for ClusterRecord {
    const MAGIC: [u8; 4] = *b"SDCL";
}
