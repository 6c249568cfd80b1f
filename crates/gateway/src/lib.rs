//! The gateway is one volume as a block device on a client's host. It hides the failure of the
//! volume's server, and knows no protocol of its own clients.
//!
//! It numbers the clients' writes, retains each until it is durable, and sends the retained ones
//! again to the volume's next owner. A client therefore sees a failover or a move as a stall.
//!
//! The `device` puts the clients' requests into the `queue`. A `link` sends them to the owner, and
//! the `supervisor` replaces the link, with an owner that it asks the `cluster` for. The queue
//! keeps its writes in the `write_ring`, from which another process can resume the attachment.
//! Its `write_chain` proves to each new link that the owner has no write of a clone of this gateway.

mod busy_poll;
mod cluster;
mod config;
mod context;
mod device;
mod error;
mod gateway;
mod handover;
mod handover_gate;
mod link;
mod liveness;
mod queue;
mod rejection;
mod resume_state;
mod snapshot_hold;
mod statistics;
mod supervisor;
mod write_chain;
mod write_ring;

pub use config::{AttachmentHistory, GatewayConfig, HoldRegistry, ServerDiscovery};
pub use device::QueuedDevice;
pub use error::{AttachmentEnd, GatewayError};
pub use gateway::{Gateway, StartMode};
pub use handover_gate::{ClientKind, ClientRegistration, HandoverGate};
pub use resume_state::{ClusterMatch, ResumeState};
pub use statistics::GatewayStatistics;
pub use write_ring::SharedMemory;
