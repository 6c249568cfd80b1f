//! One member of a snapdisk cluster. All servers are alike, and coordinate through the object
//! store alone: any of them accepts any connection or request, and routes it to the volume's owner.

mod admission;
mod cluster;
mod config;
mod connection;
mod error;
mod gateway;
#[cfg(feature = "http")]
pub mod http;
mod listener;
mod maintenance;
mod operations;
mod peer;
mod routing;
mod server;
mod statistics;
mod volume_tasks;

pub use config::{ClusterConfig, ConnectionConfig, ServerConfig};
pub use error::StartError;
pub use maintenance::MaintenanceConfig;
pub use server::{Environment, Server};
pub use statistics::{RequestMetrics, ServerStatistics};
