//! Garbage collection, compaction, space accounting and consistency checks, one volume at a time.
//!
//! Any number of servers may run these at once, and may pause or crash at any point.

mod check;
mod check_log;
mod collection;
mod compaction;
mod diff;
mod history;
mod inventory;
mod pacer;
mod pins;
mod policy;
mod usage;

use snapdisk_runtime::Runtime;
use snapdisk_store::Store;
use tokio::sync::Semaphore;

pub use check::VolumeCheck;
pub use collection::{Collection, CollectionMode, Relatives};
pub use compaction::CompactionTask;
pub use diff::list_changed_ranges;
pub use pacer::Pacer;
pub use policy::CompactionPolicy;

use crate::catalog::CreationConfig;
use crate::storage::Storage;

#[derive(Clone, Debug)]
pub struct CompactionConfig {
    pub policy: CompactionPolicy,
    /// A volume is not compacted for a smaller gain.
    pub min_reclaimed_bytes: u64,
    /// The live bytes of one checkpoint. The volume's other checkpoints wait behind it.
    pub batch_bytes: u64,
    /// The block locations that a rewrite of snapshots holds at once, about 100 bytes each.
    pub max_listed_block_count: usize,
    /// The rate at which one server copies live bytes.
    pub bytes_per_second: u64,
    /// A fork copies what it inherited from a chain of this many deleted ancestors.
    pub max_deleted_chain_depth: u32,
}

impl Default for CompactionConfig {
    fn default() -> Self {
        Self {
            policy: CompactionPolicy::default(),
            min_reclaimed_bytes: 64 << 10,
            batch_bytes: 16 << 20,
            max_listed_block_count: 256 << 10,
            bytes_per_second: 64 << 20,
            max_deleted_chain_depth: 4,
        }
    }
}

/// One per server.
pub struct Maintainer {
    runtime: Runtime,
    store: Store,
    /// Bypasses the caches, so that a pass over all volumes evicts nothing that clients use.
    storage: Storage,
    config: CompactionConfig,
    creation_config: CreationConfig,
    copy_pacer: Pacer,
    /// Bounds the memory of the relocation lists, in MiB of the live data that they describe.
    plan_budget: Semaphore,
}

impl Maintainer {
    pub fn new(
        runtime: Runtime,
        store: Store,
        storage: &Storage,
        config: CompactionConfig,
        creation_config: CreationConfig,
    ) -> Self {
        Self {
            copy_pacer: Pacer::new(runtime.clone(), config.bytes_per_second as f64),
            plan_budget: Semaphore::new(compaction::PLAN_BUDGET_MEBIBYTES as usize),
            storage: storage.bypass_caches(),
            runtime,
            store,
            config,
            creation_config,
        }
    }
}
