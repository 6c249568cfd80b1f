//! Garbage collection, compaction, space accounting and consistency checks, one volume at a time.
//!
//! Any number of servers may run these at once, and may pause or crash at any point.

mod changes;
mod check;
mod check_log;
mod check_root;
mod collection;
mod compaction;
mod deletions;
mod diff;
pub mod events;
mod fork_index;
mod forks;
mod history;
mod inventory;
mod pins;
mod policy;
mod snapshot_holds;
mod space;
mod temporary;
mod throttle;
mod tombstones;
mod usage;

use std::sync::Arc;

use snapdisk_format::VolumeId;
use snapdisk_runtime::{ByteBudget, RateLimiter, Runtime};
use snapdisk_store::Store;
use tokio::sync::Semaphore;

pub use changes::ChangeSet;
pub use check::VolumeCheck;
pub use collection::{AffectedVolumes, Collection, CollectionMode, Target};
pub use compaction::{CompactionRouter, CompactionTask};
pub use deletions::DeletionQueue;
pub use diff::list_changed_ranges;
pub use policy::CompactionPolicy;
pub use tombstones::TombstoneCollection;

use snapdisk_blockmap::object_cache::ObjectCache;
use snapdisk_catalog::CreationConfig;
use throttle::{BlockListBudget, CopyLimiter};

const VERIFICATION_BUDGET_BYTES: usize = 16 << 20;
/// Their segments leave a third of the object cache's reserve to checkpoints.
const MAX_CONCURRENT_COPIES: usize = 4;

#[derive(Clone, Debug)]
pub struct CompactionConfig {
    pub policy: CompactionPolicy,
    /// A volume is not compacted for a smaller gain.
    pub min_reclaimed_bytes: u64,
    /// The live bytes of one checkpoint. The volume's other checkpoints wait behind it.
    pub batch_bytes: u64,
    /// The segments of one task, which must fit into a call to the volume's owner.
    pub max_task_segment_count: usize,
    /// The block locations that one compaction, or the check of one root, holds at once.
    pub max_listed_block_count: usize,
    /// The memory for those lists of all compactions, and separately of all checks.
    pub list_budget_bytes: usize,
    /// The rate at which one server copies live bytes.
    pub bytes_per_second: u64,
    /// Multiplies that rate while none of the server's volumes has a client.
    pub idle_rate_factor: u64,
    /// A fork copies what it inherited from a chain of this many deleted ancestors.
    pub max_deleted_chain_depth: u32,
}

impl Default for CompactionConfig {
    fn default() -> Self {
        Self {
            policy: CompactionPolicy::default(),
            min_reclaimed_bytes: 64 << 10,
            batch_bytes: 16 << 20,
            max_task_segment_count: 8192,
            max_listed_block_count: 128 << 10,
            list_budget_bytes: 48 << 20,
            bytes_per_second: 64 << 20,
            idle_rate_factor: 4,
            max_deleted_chain_depth: 4,
        }
    }
}

/// One per server.
pub struct Maintainer {
    runtime: Runtime,
    /// Has limited retries, so that a job ends although an object stays unavailable.
    pub store: Store,
    /// Bypasses the caches, so that a pass over all volumes evicts nothing that clients use.
    object_cache: ObjectCache,
    /// Reads the caches without filling them, and charges its GETs to `request_limiter`.
    limited_cache: ObjectCache,
    /// Limits the store requests of jobs.
    pub request_limiter: Arc<RateLimiter>,
    config: CompactionConfig,
    creation_config: CreationConfig,
    copy_limiter: CopyLimiter,
    copy_permits: Semaphore,
    pub changes: ChangeSet,
    fork_index: fork_index::ForkIndex,
    pub deletions: deletions::DeletionQueue,
    /// The memory of all compactions' lists of blocks.
    compaction_budget: BlockListBudget,
    /// The same for checks, which should not wait for a long compaction.
    check_budget: BlockListBudget,
    /// The stored blocks that checks are reading.
    verification_budget: ByteBudget,
}

impl Maintainer {
    pub fn new(
        runtime: Runtime,
        store: Store,
        object_cache: &ObjectCache,
        config: CompactionConfig,
        creation_config: CreationConfig,
        requests_per_second: f64,
    ) -> Self {
        let request_limiter = Arc::new(RateLimiter::new(runtime.clone(), requests_per_second));
        let store = store.limit_retries();
        Self {
            limited_cache: object_cache.limit_retries().limit_requests(request_limiter.clone()),
            request_limiter,
            copy_limiter: CopyLimiter::new(
                runtime.clone(),
                config.bytes_per_second,
                config.idle_rate_factor,
            ),
            copy_permits: Semaphore::new(MAX_CONCURRENT_COPIES),
            changes: ChangeSet::default(),
            fork_index: Default::default(),
            deletions: deletions::DeletionQueue::new(runtime.clone()),
            compaction_budget: BlockListBudget::new(
                config.list_budget_bytes,
                config.max_listed_block_count,
            ),
            check_budget: BlockListBudget::new(
                config.list_budget_bytes,
                config.max_listed_block_count,
            ),
            verification_budget: ByteBudget::new(VERIFICATION_BUDGET_BYTES),
            object_cache: object_cache.bypass_caches_with_store(&store),
            runtime,
            store,
            config,
            creation_config,
        }
    }

    /// Queues a deleted volume for its first collection.
    pub fn record_deletion(&self, volume: VolumeId, name: &str) {
        self.deletions.record_deletion(volume, name);
    }

    /// Selects the copy rate: see [`CompactionConfig::idle_rate_factor`].
    pub fn set_has_clients(&self, has_clients: bool) {
        self.copy_limiter.set_has_clients(has_clients);
    }
}
