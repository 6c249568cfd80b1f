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
    let stream = Arc::new(SharedStream { stream: Mutex::new(stream), reader: Mutex::default() });
    (Box::new(Reader(stream.clone())), Box::new(Writer(stream)))
}

struct SharedStream {
    stream: Mutex<TlsStream<Transport>>,
    /// A reader that has found `stream` locked. It does not block its thread during a long write.
    reader: Mutex<Option<Waker>>,
}

impl SharedStream {
    fn run_write<T>(&self, write: impl FnOnce(Pin<&mut TlsStream<Transport>>) -> T) -> T {
        let result = write(Pin::new(&mut *self.stream.lock()));
        let reader = self.reader.lock().take();
        reader.into_iter().for_each(Waker::wake);
        result
    }
}

struct Reader(Arc<SharedStream>);

impl AsyncRead for Reader {
    fn poll_read(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let mut reader = self.0.reader.lock();
        let Some(mut stream) = self.0.stream.try_lock() else {
            *reader = Some(context.waker().clone());
            return Poll::Pending;
        };
        drop(reader);
        Pin::new(&mut *stream).poll_read(context, buffer)
    }
}

/// Unlike the half from `tokio::io::split`, it ends the outgoing direction when it is dropped.
struct Writer(Arc<SharedStream>);

impl AsyncWrite for Writer {
    fn poll_write(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.0.run_write(|stream| stream.poll_write(context, bytes))
    }

    fn poll_write_vectored(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        self.0.run_write(|stream| stream.poll_write_vectored(context, slices))
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.0.run_write(|stream| stream.poll_flush(context))
    }

    fn poll_shutdown(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.0.run_write(|stream| stream.poll_shutdown(context))
    }
}

impl Drop for Writer {
    fn drop(&mut self) {
        self.0.run_write(|stream| {
            let stream = stream.get_mut();
            // Sends close_notify if the socket is writable. Otherwise the peer sees a truncated stream.
            let _ = Pin::new(&mut *stream).poll_shutdown(&mut Context::from_waker(Waker::noop()));
            *stream.get_mut().0.writer_mut() = Box::new(tokio::io::sink());
        });
    }
}
