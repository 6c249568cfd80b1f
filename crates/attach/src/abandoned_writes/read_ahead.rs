//! Moves a connection's input into memory, so that a close behind it can arrive.

use std::collections::VecDeque;
use std::convert::Infallible;
use std::future::{pending, poll_fn};
use std::io;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};

use bytes::Bytes;
use parking_lot::Mutex;
use snapdisk_runtime::ReadHalf;
use tokio::io::{AsyncRead, ReadBuf};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

/// Exceeds a proxy's receive buffer and its client's send buffer, at Linux's default limits.
const MAX_BUFFERED_BYTES: usize = 64 << 20;
/// Only this many connections of a device buffer more than [`MAX_UNRESERVED_BYTES`] at a time.
pub(super) const MAX_RESERVATION_COUNT: usize = 2;
pub(super) const MAX_UNRESERVED_BYTES: usize = 256 << 10;
const CHUNK_BYTES: usize = 64 << 10;

#[derive(Default)]
pub(super) struct ReadAhead(Arc<Mutex<BufferedInput>>);

#[derive(Default)]
struct BufferedInput {
    /// `None` once reading ahead has reached the end of the input, or `error`.
    reader: Option<ReadHalf>,
    chunks: VecDeque<Bytes>,
    buffered_bytes: usize,
    error: Option<io::Error>,
    reservation: Option<OwnedSemaphorePermit>,
}

impl ReadAhead {
    /// The previous result must have been dropped.
    pub fn wrap_reader(&self, reader: ReadHalf) -> ReadHalf {
        self.0.lock().reader = Some(reader);
        Box::new(BufferedReader(self.0.clone()))
    }

    pub fn needs_reservation(&self) -> bool {
        let input = self.0.lock();
        input.reservation.is_none() && input.buffered_bytes >= MAX_UNRESERVED_BYTES
    }

    pub async fn acquire_reservation(&self, reservations: &Arc<Semaphore>) {
        if self.0.lock().reservation.is_none() {
            let permit = reservations.clone().acquire_owned().await;
            self.0.lock().reservation = Some(permit.expect("the semaphore is never closed"));
        }
    }

    pub fn release_unused_reservation(&self) {
        let mut input = self.0.lock();
        if input.buffered_bytes < MAX_UNRESERVED_BYTES {
            input.reservation = None;
        }
    }

    /// Buffers up to [`MAX_BUFFERED_BYTES`] if it has a reservation. Cancel-safe.
    pub async fn fill_buffer(&self) -> Infallible {
        let mut chunk = vec![0; CHUNK_BYTES];
        poll_fn(|context| self.0.lock().poll_fill(context, &mut chunk)).await;
        pending().await
    }
}

impl BufferedInput {
    fn poll_fill(&mut self, context: &mut Context<'_>, chunk: &mut [u8]) -> Poll<()> {
        let limit_bytes =
            if self.reservation.is_some() { MAX_BUFFERED_BYTES } else { MAX_UNRESERVED_BYTES };
        while self.buffered_bytes < limit_bytes
            && let Some(reader) = &mut self.reader
        {
            let mut chunk = ReadBuf::new(chunk);
            self.error = ready!(Pin::new(reader).poll_read(context, &mut chunk)).err();
            if chunk.filled().is_empty() {
                self.reader = None;
            } else {
                self.buffered_bytes += chunk.filled().len();
                self.chunks.push_back(Bytes::copy_from_slice(chunk.filled()));
            }
        }
        Poll::Ready(())
    }
}

struct BufferedReader(Arc<Mutex<BufferedInput>>);

impl AsyncRead for BufferedReader {
    fn poll_read(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        output: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let BufferedInput { reader, chunks, buffered_bytes, error, .. } = &mut *self.0.lock();
        let Some(chunk) = chunks.front_mut() else {
            return match reader {
                Some(reader) => Pin::new(reader).poll_read(context, output),
                None => Poll::Ready(error.take().map_or(Ok(()), Err)),
            };
        };
        let bytes = chunk.split_to(chunk.len().min(output.remaining()));
        output.put_slice(&bytes);
        *buffered_bytes -= bytes.len();
        chunks.pop_front_if(|chunk| chunk.is_empty());
        Poll::Ready(Ok(()))
    }
}

/// The socket must not stay open for the lifetime of the [`ReadAhead`].
impl Drop for BufferedReader {
    fn drop(&mut self) {
        *self.0.lock() = BufferedInput::default();
    }
}
