//! One member of a snapdisk cluster. All servers are alike, and coordinate through the object
//! store alone: any of them accepts any connection or request, and routes it to the volume's owner.

mod admission;
mod config;
mod connection;
mod export;
mod gateway;
#[cfg(feature = "http")]
pub mod http;
mod legacy;
mod listener;
mod maintenance;
mod operations;
mod peer;
mod server;
mod statistics;

pub use config::ServerConfig;
pub use connection::ConnectionConfig;
pub use export::RequestMetrics;
pub use maintenance::MaintenanceConfig;
pub use server::{Environment, Server};
pub use snapdisk_cluster::{ClusterConfig, JoinError as StartError};
pub use statistics::ServerStatistics;

#[allow(unused_imports)]
use {
    legacy as cluster, legacy as error, legacy as export_uri, legacy as listing, legacy as routing,
    legacy as volume_tasks,
};
