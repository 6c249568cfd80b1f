//! The attachments of one host: their life cycle, saved state, records and inventory.
//!
//! [`attach::run_attachment`] runs one attachment, and an [`agent::Agent`] runs several. Whatever is
//! process-wide reaches it through a [`Supervisor`], which [`process`] implements with signals and `exec`.
// Nothing in this crate runs in the simulator.
#![allow(clippy::disallowed_methods, clippy::disallowed_types)]

pub mod agent;
pub mod attach;
mod attachment_history;
mod cluster_access;
mod error;
mod identity;
pub mod inventory;
mod json_file;
mod namespace;
mod probe_lock;
pub mod process;
mod record;
pub mod reload;
mod snapshot_holds;
mod socket_file;
mod state;
mod status;
mod supervisor;
mod target;

pub use cluster_access::ClusterAccess;
pub use error::HostError;
pub use identity::{HostIdentity, get_host_name};
pub use record::RecordDirectory;
pub use state::{STATE_VERSION, StateRecord, StateRoot};
pub use supervisor::{Inheritance, ReadyReport, Supervisor};
pub use target::VolumeOrSnapshot;
