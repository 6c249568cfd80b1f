//! One member of a snapdisk cluster. All servers are alike, and coordinate through the object
//! store alone: any of them accepts any connection or request, and routes it to the volume's owner.

mod admission;
mod backups;
mod config;
mod connection;
mod connection_slots;
mod cumulative_usage;
mod distribution;
mod edit_router;
pub mod events;
mod export;
mod export_uri;
mod gateway;
mod gateway_contact;
mod grant_scope;
#[cfg(feature = "http")]
pub mod http;
mod listener;
mod listing;
mod loss_source;
mod maintenance;
mod member_credentials;
mod memory;
mod memory_limit;
mod operations;
mod peer;
mod quota_router;
mod server;
mod statistics;
mod tenants;
mod usage;
mod yield_gate;

pub use backups::BackupService;
pub use config::ServerConfig;
pub use connection::ConnectionConfig;
pub use cumulative_usage::UsageReporter;
pub use export::RequestMetrics;
pub use listing::VolumeLister;
pub use maintenance::{JobRunner, MaintenanceConfig};
pub use memory::{MemoryPressure, MemoryStatistics, MemoryUsage};
pub use memory_limit::{MemoryLimitError, MemoryOptions};
pub use operations::VolumeOperations;
pub use server::{Environment, Server};
pub use snapdisk_backup::{BackupConfig, BackupConnector, CATALOG_KEY as BACKUP_CATALOG_KEY};
pub use snapdisk_cluster::{ClusterConfig, JoinError as StartError};
pub use statistics::ServerStatistics;
pub use tenants::TenantOperations;
