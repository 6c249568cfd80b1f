//! The rates and intervals of maintenance.

use std::time::Duration;

use snapdisk_catalog::CreationConfig;
use snapdisk_catalog::schedule::DEFAULT_SCHEDULE;
use snapdisk_format::manifest::Schedule;
use snapdisk_maintenance::CompactionConfig;

#[derive(Clone, Debug)]
pub struct MaintenanceConfig {
    /// For the volumes that have no schedule of their own. It should be equal on all servers.
    pub schedule: Schedule,
    pub creation: CreationConfig,
    pub compaction: CompactionConfig,
    /// The store requests for volumes that no client writes to: half to find work and take
    /// scheduled snapshots, half to collect.
    pub idle_requests_per_second: f64,
    /// The store requests of requested jobs, and of collecting volumes that clients write to.
    pub job_requests_per_second: f64,
    /// The shortest pause between two listings of the index.
    pub scan_interval: Duration,
    /// The manifest of an ownerless volume is read at least once in this time, for the changes whose
    /// reports were lost. It exceeds a day, so that the read for a nightly snapshot is the only one.
    pub max_visit_interval: Duration,
    /// The period at which the manifests of owned volumes, which are in memory, are examined.
    pub owned_scan_interval: Duration,
    /// A volume that keeps changing is collected once in this time.
    pub min_collection_interval: Duration,
    /// An unchanged volume that has deleted snapshots or temporary content is collected once in this
    /// time, for the pins that other volumes have released.
    pub max_collection_interval: Duration,
    /// Any other volume is collected once in this time, for the late duplicates of requests, the lost
    /// redundant objects, and the expired snapshots that free no space.
    pub unchanged_collection_interval: Duration,
}

impl Default for MaintenanceConfig {
    fn default() -> Self {
        Self {
            schedule: DEFAULT_SCHEDULE,
            creation: CreationConfig::default(),
            compaction: CompactionConfig::default(),
            idle_requests_per_second: 2.5,
            job_requests_per_second: 1500.0,
            scan_interval: Duration::from_secs(60),
            max_visit_interval: Duration::from_secs(26 * 3600),
            owned_scan_interval: Duration::from_secs(5),
            min_collection_interval: Duration::from_secs(5 * 60),
            max_collection_interval: Duration::from_secs(24 * 3600),
            unchanged_collection_interval: Duration::from_secs(30 * 24 * 3600),
        }
    }
}
