//! The private protocols between servers and gateways.
//!
//! They share the NBD port: after the fixed-newstyle greeting, a call is a private NBD option that
//! carries a MessagePack request, and its acknowledgement carries the response. A connection can
//! carry any number of calls, one at a time, and a call may switch it to another protocol.

mod authentication;
mod call;
pub mod gateway;
mod introduction;
mod peer_client;

pub use authentication::{AuthenticatedClient, Authenticator, accept_client};
pub use call::{
    CallError, IncompatibleCall, Service, call_service, decode_message, dial_server, encode_message,
};
pub use introduction::{Introduction, WRONG_RECIPIENT_REPLY, dial_member, send_introduction};
pub use peer_client::{PEER_IDLE_TIMEOUT, PeerClient};
