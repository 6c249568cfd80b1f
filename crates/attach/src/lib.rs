//! Serves a gateway's block device to the clients on its host.
//!
//! The `listener` negotiates with the NBD clients of a socket, and `kernel` connects `/dev/nbdN`.
//! For both, `transmission` passes the requests to a block device: that of the gateway, or the
//! `ephemeral` one above it, which writes to a local overlay.

mod abandoned_writes;
mod client_reply;
mod ephemeral;
mod export_names;
mod first_write;
pub mod kernel;
mod listener;
mod nbd_gateway;
mod transmission;

pub use abandoned_writes::{InheritedGuard, SpillFileFactory};
pub use listener::Negotiation;
pub use nbd_gateway::NbdGateway;
pub use snapdisk_block::MemoryPool;
pub use snapdisk_gateway::{
    AttachmentEnd, AttachmentHistory, ClusterMatch, GatewayConfig, GatewayError, GatewayStatistics,
    HoldRegistry, ResumeState, ServerDiscovery, SharedMemory, StartMode,
};
