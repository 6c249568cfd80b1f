//! The bucket of the backups.

use std::sync::Arc;

use snapdisk_api::{ApiError, BackupLocation};
use snapdisk_emulator::{FaultConfig, FaultyStore, MemoryStore};
use snapdisk_runtime::Runtime;
use snapdisk_server::BackupConnector;
use snapdisk_store::Shard;

/// The one location of all servers.
pub struct BackupBucket {
    pub objects: Arc<MemoryStore>,
    pub store: Arc<FaultyStore>,
}

impl BackupBucket {
    /// It returns no wrong body, so that each problem of a verification is damage.
    pub fn new(runtime: &Runtime, faults: &FaultConfig) -> Arc<Self> {
        let objects = Arc::new(MemoryStore::new());
        let faults = FaultConfig {
            empty_body_probability: 0.0,
            corrupt_body_probability: 0.0,
            rejection_probability: 0.0,
            ..faults.clone()
        };
        let store = Arc::new(FaultyStore::new(runtime.clone(), objects.clone(), faults));
        Arc::new(Self { objects, store })
    }
}

impl BackupConnector for BackupBucket {
    fn connect_location(&self, location: &BackupLocation) -> Result<Shard, ApiError> {
        Ok(Shard { name: location.url.clone(), backend: self.store.clone() })
    }
}
