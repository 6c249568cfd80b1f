//! The halves of a connection inside TLS.

use std::io::{self, IoSlice};
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, Waker};

use parking_lot::Mutex;
use snapdisk_runtime::{PooledReader, ReadHalf, WriteHalf};
use tokio::io::{AsyncRead, AsyncWrite, Join, ReadBuf};
use tokio_rustls::TlsStream;

/// The most ciphertext of one write. The default of rustls is 64 KiB.
const BUFFER_BYTES: usize = 256 << 10;

type Transport = Join<PooledReader, WriteHalf>;

/// Joins the halves of a plaintext connection, for a TLS handshake. rustls reads 4 KiB at a time.
pub fn join_halves(reader: ReadHalf, writer: WriteHalf) -> Transport {
    tokio::io::join(PooledReader::new(reader), writer)
}

pub fn split_stream(mut stream: TlsStream<Transport>) -> (ReadHalf, WriteHalf) {
    match &mut stream {
        TlsStream::Client(stream) => stream.get_mut().1.set_buffer_limit(Some(BUFFER_BYTES)),
        TlsStream::Server(stream) => stream.get_mut().1.set_buffer_limit(Some(BUFFER_BYTES)),
    }
    let stream = Arc::new(Mutex::new(stream));
    (Box::new(Reader(stream.clone())), Box::new(Writer(stream)))
}

struct Reader(Arc<Mutex<TlsStream<Transport>>>);

impl AsyncRead for Reader {
    fn poll_read(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        Pin::new(&mut *self.0.lock()).poll_read(context, buffer)
    }
}

/// Unlike the half from `tokio::io::split`, it ends the outgoing direction when it is dropped.
struct Writer(Arc<Mutex<TlsStream<Transport>>>);

impl AsyncWrite for Writer {
    fn poll_write(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut *self.0.lock()).poll_write(context, bytes)
    }

    fn poll_write_vectored(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut *self.0.lock()).poll_write_vectored(context, slices)
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut *self.0.lock()).poll_flush(context)
    }

    fn poll_shutdown(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut *self.0.lock()).poll_shutdown(context)
    }
}

impl Drop for Writer {
    fn drop(&mut self) {
        let mut stream = self.0.lock();
        // Sends close_notify if the socket is writable. Otherwise the peer sees a truncated stream.
        let _ = Pin::new(&mut *stream).poll_shutdown(&mut Context::from_waker(Waker::noop()));
        *stream.get_mut().0.writer_mut() = Box::new(tokio::io::sink());
    }
}
