//! Byte streams between processes.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use tokio::io::{AsyncRead, AsyncWrite};

pub type ReadHalf = Box<dyn AsyncRead + Send + Unpin>;
pub type WriteHalf = Box<dyn AsyncWrite + Send + Unpin>;

/// Reports whether the peer's close or reset has arrived, even if unread data precedes it.
pub type PeerCloseProbe = Arc<dyn Fn() -> bool + Send + Sync>;

/// The period at which the host of an idle peer is probed.
pub const KEEPALIVE_INTERVAL: Duration = Duration::from_secs(1);

/// Returns the time since the last packet from the peer's host, the answer to a probe included.
pub type PeerIdleProbe = Arc<dyn Fn() -> Duration + Send + Sync>;

/// Returns the number of bytes that have arrived at this host, and have not been read.
pub type UnreadBytesProbe = Arc<dyn Fn() -> u64 + Send + Sync>;

/// An ordered, reliable byte stream. Dropping `writer` ends the outgoing direction.
pub struct Connection {
    pub reader: ReadHalf,
    pub writer: WriteHalf,
    pub peer_address: String,
    pub is_peer_closed: PeerCloseProbe,
    pub get_peer_idle_time: PeerIdleProbe,
    pub count_unread_bytes: UnreadBytesProbe,
}

#[async_trait]
pub trait Network: Send + Sync + 'static {
    /// Connects to `HOST:PORT`, or to a Unix socket if `address` is `unix:PATH`.
    async fn connect(&self, address: &str) -> io::Result<Connection>;

    /// Returns `Some` if connections to servers must be encrypted.
    fn get_tls_upgrade(&self) -> Option<&dyn TlsUpgrade> {
        None
    }
}

/// The client's side of a TLS handshake on an established connection.
#[async_trait]
pub trait TlsUpgrade: Send + Sync {
    async fn upgrade(&self, connection: Connection) -> io::Result<Connection>;
}

#[async_trait]
pub trait Listener: Send + Sync + 'static {
    async fn accept(&self) -> io::Result<Connection>;
}
