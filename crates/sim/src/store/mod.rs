//! The layers around the emulator's store and fault model.
//!
//! ```text
//! server -> VirtualShards -> FaultyStore -> TriggeringStore -> WrongBodyStore -> DamagingStore -> MonitoredStore -> MemoryStore
//!           (one of each per server)                           (shared)
//! ```

mod backup_bucket;
mod damage;
mod invariants;
mod loss_age;
mod monitor;
mod replication;
mod shards;
mod trigger;
mod wrong_bodies;

pub use self::backup_bucket::BackupBucket;
pub use damage::DamagingStore;
pub use monitor::MonitoredStore;
pub use shards::VirtualShards;
pub use trigger::{HeldRequest, RequestFilter, TriggeringStore};
pub use wrong_bodies::WrongBodyStore;
