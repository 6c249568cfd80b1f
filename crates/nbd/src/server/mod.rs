//! The server's side of a connection.

mod handshake;
mod reply_queue;
mod request_reader;

use snapdisk_runtime::{Connection, PeerCloseProbe};

pub use handshake::{HandshakeEvent, ServerHandshake};
pub use reply_queue::{ReplyQueue, ReplySlot, ReplyWriter};
pub use request_reader::RequestReader;

use crate::Features;

/// An accepted connection in the transmission phase.
pub struct ServerTransmission {
    pub requests: RequestReader,
    pub replies: ReplyQueue,
    /// Replies are sent only while [`ReplyWriter::run`] is polled.
    pub writer: ReplyWriter,
    pub features: Features,
    pub peer_address: String,
    pub is_peer_closed: PeerCloseProbe,
}

impl ServerTransmission {
    pub fn new(connection: Connection, features: Features) -> Self {
        let Connection { reader, writer, peer_address, is_peer_closed, .. } = connection;
        let (replies, writer) = ReplyQueue::new(writer, features);
        let requests = RequestReader::new(reader);
        Self { requests, replies, writer, features, peer_address, is_peer_closed }
    }
}
