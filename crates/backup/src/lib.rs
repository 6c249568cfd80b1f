//! Online, incremental backups in another bucket.
//!
//! A backup stores the blocks and pages that a volume's roots reference, byte for byte and indexed
//! by their locations in the cluster's segments. It holds no root in the cluster: a copy that finds a
//! segment collected continues with the volume's next manifest. A restore writes new volumes.
//!
//! The server that receives a request coordinates it, and all servers execute its tasks.

mod catalog;
mod catalog_recovery;
mod context;
mod create;
mod dispatch;
mod family;
mod format;
mod inspection;
mod list;
mod location;
mod map_window;
mod order;
mod packs;
mod prune;
mod restore;
mod retention;
mod schedule;
mod schedule_change;
mod schedule_record;
mod tasks;
mod tenants;
mod verify;
mod volume_listing;

pub use context::{BackupConfig, BackupHost, Context};
pub use create::create_backup;
pub use dispatch::{ReportProgress, TaskDistributor};
pub use format::CATALOG_KEY;
pub use list::{list_backup_volumes, list_backups};
pub use location::BackupConnector;
pub use prune::prune_backups;
pub use restore::{RestoredSettings, restore_backup};
pub use schedule::BackupStatistics;
pub use tasks::{TaskBatch, TaskResults, run_task_batch};
pub use verify::verify_backup;
