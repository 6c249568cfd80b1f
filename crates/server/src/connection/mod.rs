//! Plain NBD connections: from clients, and from other servers that forward their clients.
//!
//! A [`dispatcher`] reads a connection's requests and submits them, in that order, to a backend:
//! an export on this server, or a link to the volume's owner. When the volume moves, the backend
//! returns the requests that it did not execute, and the dispatcher resubmits them to the next one.

mod abandoned_writes;
mod backend;
mod config;
mod context;
mod dispatcher;
mod error;
mod export_name;
mod forwarded;
mod forwarded_read;
mod handshake;
mod in_flight;
mod link;
mod local;
mod memory;
mod origin;
mod registration;
mod registry;
mod remote;
mod socket_monitor;

pub(crate) use abandoned_writes::{ConfirmConnection, ForwardedClients, ReadClock};
pub use config::ConnectionConfig;
pub(crate) use context::ConnectionContext;
pub(crate) use error::ConnectionError;
pub(crate) use forwarded::serve_forwarder;
pub(crate) use handshake::ClientService;
pub(crate) use link::LinkRequest;
pub(crate) use registry::ConnectionRegistry;
pub(crate) use socket_monitor::SocketMonitor;
