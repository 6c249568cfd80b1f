//! One side of a link, as a [`Connection`].

use std::io::{self, IoSlice};
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll};

use snapdisk_runtime::Connection;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};

use super::link::{Link, Side};

/// Closes when the reader, the writer and the probe have all been dropped.
struct Socket {
    link: Arc<Link>,
    side: Side,
}

struct Reader(Arc<Socket>);

struct Writer(Arc<Socket>);

pub(super) fn open_connection(link: Arc<Link>, side: Side, peer_address: &str) -> Connection {
    let socket = Arc::new(Socket { link, side });
    let (probed_socket, counted_socket) = (socket.clone(), socket.clone());
    Connection {
        reader: Box::new(Reader(socket.clone())),
        writer: Box::new(Writer(socket.clone())),
        peer_address: peer_address.to_owned(),
        is_peer_closed: Arc::new(move || socket.link.is_peer_closed(socket.side)),
        get_peer_idle_time: Arc::new(move || probed_socket.link.get_peer_idle_time(side)),
        count_unread_bytes: Arc::new(move || counted_socket.link.count_unread_bytes(side)),
    }
}

impl Drop for Socket {
    fn drop(&mut self) {
        self.link.close(self.side);
    }
}

impl Drop for Writer {
    fn drop(&mut self) {
        self.0.link.finish_writing(self.0.side);
    }
}

impl AsyncRead for Reader {
    fn poll_read(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        output: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        self.0.link.poll_read(self.0.side, context, output)
    }
}

impl AsyncWrite for Writer {
    fn poll_write(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        data: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(context, &[IoSlice::new(data)])
    }

    fn poll_write_vectored(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        self.0.link.poll_write(self.0.side, context, slices)
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.0.link.finish_writing(self.0.side);
        Poll::Ready(Ok(()))
    }
}
