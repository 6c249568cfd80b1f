//! The Network Block Device protocol with fixed-newstyle negotiation, as specified in
//! `doc/proto.md` of the NetworkBlockDevice project. This crate knows nothing of volumes.
//!
//! A server negotiates with [`ServerHandshake`], reads with [`RequestReader`] and answers through
//! [`ReplyQueue`]. A client negotiates with [`ClientHandshake`] and sends through [`Client`].

mod block;
mod client;
mod error;
mod export;
pub mod io;
pub mod option;
mod reply;
mod reply_type;
mod request;
mod server;
mod uri;

pub use client::{Client, ClientError, ClientHandshake, ClientTransmission, PendingResponse};
pub use error::{ErrorCode, HandshakeError, ProtocolError, TransportError};
pub use export::{ExportInfo, Features, MAX_PAYLOAD_BYTES, TransmissionFlags};
pub use reply::{Extent, ExtentFlags, Response, build_extents};
pub use request::{Command, CommandFlags, Cookie, Request};
pub use server::{
    HandshakeEvent, ReplyQueue, ReplySlot, ReplyWriter, RequestReader, ServerHandshake,
    ServerTransmission,
};
pub use uri::{NbdUri, UriError};
