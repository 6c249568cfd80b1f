//! The halves of a Unix socket, which wake their task only for input or after a full send buffer.
//!
//! Linux reports a Unix socket as writable each time that its peer reads. Tokio's stream always asks
//! for that event, so each reply would wake the gateway once more. See `journal/gateway-cpu-time.md`.
#![allow(unsafe_code)]

use std::io::{self, IoSlice, Write};
use std::os::unix::net::UnixStream;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};

use tokio::io::unix::AsyncFd;
use tokio::io::{AsyncRead, AsyncWrite, Interest, ReadBuf};

/// A writer stops monitoring its socket after this many writes in a row that did not wait.
const MAX_IMMEDIATE_WRITE_COUNT: u32 = 64;

pub(super) struct SocketReader(AsyncFd<UnixStream>);

impl SocketReader {
    /// `socket` must be nonblocking.
    pub fn new(socket: UnixStream) -> io::Result<Self> {
        // SAFETY: the registration owns the descriptor.
        Ok(Self(unsafe { AsyncFd::register_with_interest(socket, Interest::READABLE) }?))
    }
}

impl AsyncRead for SocketReader {
    fn poll_read(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        loop {
            let mut guard = ready!(self.0.poll_read_ready(context))?;
            // SAFETY: `read` stores only initialized bytes.
            let unfilled = unsafe { buffer.unfilled_mut() };
            let read = |socket: &AsyncFd<_>| Ok(rustix::io::read(socket, unfilled)?.0.len());
            let Ok(result) = guard.try_io(read) else { continue };
            let length = result?;
            // A short read has emptied the socket, so the next one would fail with EAGAIN.
            if (1..buffer.remaining()).contains(&length) {
                guard.clear_ready();
            }
            // SAFETY: `read` has initialized `length` bytes.
            unsafe { buffer.assume_init(length) };
            buffer.advance(length);
            return Poll::Ready(Ok(()));
        }
    }
}

/// It never shuts its socket down.
pub(super) struct SocketWriter {
    socket: Arc<UnixStream>,
    /// `Some` since a write has found the send buffer full.
    registration: Option<AsyncFd<Arc<UnixStream>>>,
    immediate_write_count: u32,
}

impl SocketWriter {
    /// `socket` must be nonblocking, and must not be the descriptor of a [`SocketReader`].
    pub fn new(socket: Arc<UnixStream>) -> Self {
        Self { socket, registration: None, immediate_write_count: 0 }
    }
}

impl AsyncWrite for SocketWriter {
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
        let Self { socket, registration, immediate_write_count } = self.get_mut();
        let write = || (&**socket).write_vectored(slices);
        loop {
            let result = match registration {
                Some(monitor) => {
                    ready!(monitor.poll_write_ready(context))?.try_io(|_| write()).ok()
                }
                None => Some(write()).filter(|it| !it.as_ref().is_err_and(is_buffer_full)),
            };
            if let Some(result) = result {
                *immediate_write_count = immediate_write_count.saturating_add(1);
                registration.take_if(|_| *immediate_write_count > MAX_IMMEDIATE_WRITE_COUNT);
                return Poll::Ready(result);
            }
            *immediate_write_count = 0;
            if registration.is_none() {
                // SAFETY: the registration keeps the descriptor open.
                let result =
                    unsafe { AsyncFd::register_with_interest(socket.clone(), Interest::WRITABLE) };
                *registration = Some(result?);
            }
        }
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }
}

fn is_buffer_full(error: &io::Error) -> bool {
    error.kind() == io::ErrorKind::WouldBlock
}

#[cfg(test)]
mod tests {
    use tokio::io::{AsyncReadExt, AsyncWriteExt};

    use super::*;

    #[test]
    fn writer_monitors_its_socket_only_after_a_full_buffer() {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_io().build().unwrap();
        runtime.block_on(async {
            let (sender, receiver) = UnixStream::pair().unwrap();
            [&sender, &receiver].iter().for_each(|it| it.set_nonblocking(true).unwrap());
            let mut writer = SocketWriter::new(Arc::new(sender));
            let mut reader = SocketReader::new(receiver).unwrap();
            for _ in 0..2 {
                let data: Vec<_> = (0..1_u32 << 20).flat_map(u32::to_le_bytes).collect();
                let mut received = vec![0; data.len()];
                tokio::try_join!(writer.write_all(&data), reader.read_exact(&mut received))
                    .unwrap();
                assert!(received == data && writer.registration.is_some());
                for value in 0..MAX_IMMEDIATE_WRITE_COUNT {
                    writer.write_u32(value).await.unwrap();
                    assert_eq!(reader.read_u32().await.unwrap(), value);
                }
                assert!(writer.registration.is_none());
            }
            drop(writer);
            assert_eq!(reader.read(&mut [0]).await.unwrap(), 0);
        });
    }
}
