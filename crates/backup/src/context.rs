//! The dependencies and the limits that all backup work of one server shares.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use snapdisk_api::{ApiError, ErrorCode};
use snapdisk_blockmap::object_cache::ObjectCache;
use snapdisk_catalog::{Creator, Router};
use snapdisk_format::manifest::Manifest;
use snapdisk_format::{Feature, VolumeId};
use snapdisk_records::{ObjectError, Versioned};
use snapdisk_runtime::{ByteBudget, RateLimiter, Runtime};
use snapdisk_store::{Store, read_store_id};
use tokio::sync::{Semaphore, SemaphorePermit};

use crate::location::{BackupConnector, Locations};

const MAX_CONCURRENT_TASKS: usize = 64;
/// Each lists up to `max_listed_block_count` blocks, at about 100 bytes a block.
const MAX_CONCURRENT_LARGE_VOLUMES: usize = 6;
const MAX_SMALL_VOLUME_BLOCK_COUNT: u64 = 4096;

#[derive(Clone, Debug)]
pub struct BackupConfig {
    /// The size of a pack, and of one batch of a verification or a restore.
    pub pack_bytes: u32,
    /// The packs or batches that one server transfers at once.
    pub transfer_budget_bytes: usize,
    /// Limits the transfers of a server whose volumes have clients. See `journal/backups.md`.
    pub busy_bytes_per_second: u64,
    /// The block locations that one volume's task holds at once.
    pub max_listed_block_count: usize,
    /// An interrupted copy of a volume repeats the work of about this long.
    pub progress_interval: Duration,
}

impl Default for BackupConfig {
    fn default() -> Self {
        Self {
            pack_bytes: 8 << 20,
            transfer_budget_bytes: 128 << 20,
            busy_bytes_per_second: 64 << 20,
            max_listed_block_count: 128 << 10,
            progress_interval: Duration::from_secs(10),
        }
    }
}

/// Reaches the owners of volumes.
#[async_trait]
pub trait BackupHost: Router {
    /// Returns once the stored root has every write that was flushed before the call.
    async fn checkpoint_volume(&self, manifest: Versioned<Manifest>) -> Result<(), ApiError>;

    /// Returns the volumes that have an object other than their manifest, without using the index.
    async fn list_volumes_with_objects(
        &self,
        store: &Store,
    ) -> Result<BTreeSet<VolumeId>, ObjectError>;

    /// Reports whether a volume of this server has a client.
    fn has_clients(&self) -> bool;

    /// Returns `false` while this server drains, as it does without a path to a shard.
    fn is_serving(&self) -> bool;
}

/// One per server.
pub struct Context {
    pub(crate) runtime: Runtime,
    /// The cluster's store. It has limited retries, so that one object cannot stall a job.
    pub(crate) store: Store,
    /// Fills no cache, and charges its GETs to `request_limiter`.
    pub(crate) object_cache: ObjectCache,
    pub(crate) request_limiter: Arc<RateLimiter>,
    pub(crate) creator: Creator,
    pub(crate) host: Arc<dyn BackupHost>,
    pub(crate) config: BackupConfig,
    pub(crate) locations: Locations,
    pub(crate) task_permits: Semaphore,
    pub(crate) transfer_budget: ByteBudget,
    /// As of the last read.
    pub(crate) schedule_record: parking_lot::Mutex<crate::schedule_record::ScheduleRecord>,
    busy_limiter: RateLimiter,
    large_volume_permits: Semaphore,
}

impl Context {
    #[expect(clippy::too_many_arguments, reason = "each is a separate part of the server")]
    pub fn new(
        runtime: Runtime,
        store: Store,
        object_cache: &ObjectCache,
        request_limiter: Arc<RateLimiter>,
        host: Arc<dyn BackupHost>,
        connector: Option<Arc<dyn BackupConnector>>,
        config: BackupConfig,
        creator: Creator,
    ) -> Self {
        Self {
            creator,
            store: store.limit_retries(),
            object_cache: (object_cache.limit_retries().limit_requests(request_limiter.clone()))
                .enlarge_batches()
                .set_upload_caching(false),
            locations: Locations::new(runtime.clone(), connector),
            task_permits: Semaphore::new(MAX_CONCURRENT_TASKS),
            transfer_budget: ByteBudget::new(config.transfer_budget_bytes),
            large_volume_permits: Semaphore::new(MAX_CONCURRENT_LARGE_VOLUMES),
            schedule_record: Default::default(),
            busy_limiter: RateLimiter::new(runtime.clone(), config.busy_bytes_per_second as f64),
            runtime,
            request_limiter,
            host,
            config,
        }
    }

    pub(crate) fn get_unix_seconds(&self) -> u64 {
        self.runtime.get_unix_time().as_secs()
    }

    /// Waits until a transfer of `length` bytes may start.
    pub(crate) async fn pace_transfer(&self, length: u64) {
        if self.host.has_clients() {
            self.busy_limiter.acquire_tokens(length).await;
        }
    }

    /// Bounds the memory of the block lists of all tasks. A small volume needs no permit.
    pub(crate) async fn admit_volume(&self, manifest: &Manifest) -> Option<SemaphorePermit<'_>> {
        let mut roots = manifest.iterate_roots();
        let is_large = roots.any(|root| root.mapped_block_count > MAX_SMALL_VOLUME_BLOCK_COUNT);
        drop(roots);
        if is_large { self.large_volume_permits.acquire().await.ok() } else { None }
    }

    /// Distinguishes this cluster from all others, also from the copies of its bucket.
    pub(crate) async fn read_cluster_id(&self) -> Result<u64, ApiError> {
        let store_id = read_store_id(&self.store).await;
        let store_id =
            store_id.map_err(|error| ApiError::new(ErrorCode::Unavailable, error.to_string()))?;
        Ok(store_id ^ self.store.get_generation().0)
    }

    /// A server of the previous release executes no task, and drops the origin of a restored volume.
    pub(crate) fn require_active_format(&self) -> Result<(), ApiError> {
        Feature::Backups
            .require_version(self.store.get_format_version(), "a backup")
            .map_err(|error| ApiError::new(ErrorCode::FailedPrecondition, error.to_string()))
    }
}
