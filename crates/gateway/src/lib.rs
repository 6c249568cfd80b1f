//! The gateway serves one volume on a client's host, and hides the failure of its server.
//!
//! It numbers the clients' writes, retains each until it is durable, and sends the retained ones
//! again to the volume's next owner. A client therefore sees a failover or a move as a stall.
//!
//! `frontend` puts the clients' requests into the `queue`. A `link` sends them to the owner, and
//! the `supervisor` replaces the link, with an owner that it asks the `cluster` for. An
//! `ephemeral` gateway instead writes to a local `overlay`, and reads through a second gateway.

mod busy_poll;
mod cluster;
mod config;
mod ephemeral;
mod error;
mod frontend;
mod gateway;
pub mod kernel;
mod link;
mod overlay;
mod queue;
mod supervisor;

pub use config::GatewayConfig;
pub use error::GatewayError;
pub use gateway::Gateway;
