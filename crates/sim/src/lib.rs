//! Deterministic simulation of the production server and gateway.
//!
//! One seed determines the configuration, the workload, the faults and the order of all tasks. A
//! violation is a panic. Three things look for one:
//!
//! - the history checker of `snapdisk-workload`, on every NBD reply;
//! - the store monitor, on every PUT and DELETE;
//! - the scenario, which requires progress and full garbage collection once the faults stop.
//!
//! Not simulated: threads, the kernel's NBD client, the HTTP layer and the S3 client.

pub mod cluster;
pub mod config;
mod copy_knowledge;
mod disruptions;
pub mod faults;
pub mod runner;
pub mod scenario;
mod server_settings;
pub mod store;
pub mod workload;
