//! The load that each volume puts on its server.

use std::ops::Sub;

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct UsageReport {
    /// At most 1,000 of the volumes that have a connection, the busiest first.
    pub volumes: Vec<VolumeUsage>,
    /// The names of the servers whose volumes are missing, because they did not answer.
    pub unreachable_servers: Vec<String>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct VolumeUsage {
    pub name: String,
    /// The name of the server that serves the volume.
    pub owner: String,
    /// The requests that arrived in a sample of one second.
    pub per_second: IoCounts,
    /// The part of the owner's shared memory for reads that the volume holds.
    pub read_memory_bytes: u64,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct IoCounts {
    /// Includes BLOCK_STATUS and CACHE.
    pub read_count: u64,
    pub read_bytes: u64,
    /// Includes TRIM and WRITE_ZEROES.
    pub write_count: u64,
    pub written_bytes: u64,
    /// Includes FUA writes.
    pub flush_count: u64,
    /// The requests that a limit of the volume delays.
    pub throttled_count: u64,
}

impl Sub for IoCounts {
    type Output = Self;

    fn sub(self, earlier: Self) -> Self {
        Self {
            read_count: self.read_count - earlier.read_count,
            read_bytes: self.read_bytes - earlier.read_bytes,
            write_count: self.write_count - earlier.write_count,
            written_bytes: self.written_bytes - earlier.written_bytes,
            flush_count: self.flush_count - earlier.flush_count,
            throttled_count: self.throttled_count - earlier.throttled_count,
        }
    }
}
