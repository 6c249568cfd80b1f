//! One member of a snapdisk cluster. All servers are alike, and coordinate through the object
//! store alone: any of them accepts any connection or request, and routes it to the volume's owner.

mod admission;
mod config;
mod connection;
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

pub use config::{ConnectionConfig, ServerConfig};
pub use maintenance::MaintenanceConfig;
pub use server::{Environment, Server};
pub use snapdisk_cluster::{ClusterConfig, JoinError as StartError};
pub use statistics::{RequestMetrics, ServerStatistics};

#[allow(unused_imports)]
use {legacy as cluster, legacy as error, legacy as routing, legacy as volume_tasks};
