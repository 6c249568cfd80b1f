//! A buffered reader that has a buffer only while it holds unread bytes.
//!
//! Most connections of a server are idle between two requests. With a buffer of its own, each would
//! keep that memory, and would receive every request into memory that has left the CPU's caches.

use std::cell::RefCell;
use std::io;
use std::ops::Range;
use std::pin::Pin;
use std::sync::atomic::{AtomicBool, Ordering};
use std::task::{Context, Poll, ready};

use tokio::io::{AsyncBufRead, AsyncRead, ReadBuf};

use crate::ReadHalf;

/// One system call fetches a whole queue of small messages. Longer reads bypass the buffer.
const BUFFER_BYTES: usize = 132 << 10;
/// Replaces `BUFFER_BYTES` under memory pressure, since each stalled connection keeps its buffer.
const SMALL_BUFFER_BYTES: usize = 4 << 10;
const MAX_SPARE_BUFFER_COUNT: usize = 4;

static HAS_MEMORY_PRESSURE: AtomicBool = AtomicBool::new(false);

thread_local! {
    static SPARE_BUFFERS: RefCell<Vec<Vec<u8>>> = const { RefCell::new(Vec::new()) };
}

pub struct PooledReader {
    inner: ReadHalf,
    /// Empty if `unread` is. Its other bytes can be those of another connection.
    buffer: Vec<u8>,
    unread: Range<usize>,
}

impl PooledReader {
    pub fn new(inner: ReadHalf) -> Self {
        Self { inner, buffer: Vec::new(), unread: 0..0 }
    }

    /// Applies to all readers of the process.
    pub fn set_memory_pressure(has_memory_pressure: bool) {
        HAS_MEMORY_PRESSURE.store(has_memory_pressure, Ordering::Relaxed);
    }

    pub fn get_buffered_bytes(&self) -> &[u8] {
        &self.buffer[self.unread.clone()]
    }

    fn release_empty_buffer(&mut self) {
        if self.unread.is_empty() && !self.buffer.is_empty() {
            let buffer = std::mem::take(&mut self.buffer);
            self.unread = 0..0;
            SPARE_BUFFERS.with_borrow_mut(|buffers| {
                if buffer.len() == BUFFER_BYTES && buffers.len() < MAX_SPARE_BUFFER_COUNT {
                    buffers.push(buffer);
                }
            });
        }
    }
}

fn get_buffer_length() -> usize {
    if HAS_MEMORY_PRESSURE.load(Ordering::Relaxed) { SMALL_BUFFER_BYTES } else { BUFFER_BYTES }
}

fn take_buffer() -> Vec<u8> {
    let length = get_buffer_length();
    let spare_buffer =
        SPARE_BUFFERS.with_borrow_mut(|buffers| buffers.pop_if(|it| it.len() == length));
    spare_buffer.unwrap_or_else(|| vec![0; length])
}

impl AsyncBufRead for PooledReader {
    fn poll_fill_buf(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<&[u8]>> {
        let this = self.get_mut();
        if this.unread.is_empty() {
            this.buffer = take_buffer();
            let mut output = ReadBuf::new(&mut this.buffer);
            let result = Pin::new(&mut this.inner).poll_read(context, &mut output);
            if let Poll::Ready(Ok(())) = result {
                this.unread = 0..output.filled().len();
            }
            this.release_empty_buffer();
            ready!(result)?;
        }
        Poll::Ready(Ok(&this.buffer[this.unread.clone()]))
    }

    fn consume(mut self: Pin<&mut Self>, byte_count: usize) {
        self.unread.start += byte_count.min(self.unread.len());
        self.release_empty_buffer();
    }
}

impl AsyncRead for PooledReader {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        output: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        if self.unread.is_empty() && output.remaining() >= get_buffer_length() {
            return Pin::new(&mut self.inner).poll_read(context, output);
        }
        let bytes = ready!(self.as_mut().poll_fill_buf(context))?;
        let byte_count = bytes.len().min(output.remaining());
        output.put_slice(&bytes[..byte_count]);
        self.consume(byte_count);
        Poll::Ready(Ok(()))
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;
    use futures::executor::block_on;
    use tokio::io::{AsyncReadExt, AsyncWriteExt};

    use super::*;

    #[test]
    fn readers_share_buffers_but_not_bytes() {
        block_on(async {
            let [(mut first, mut first_peer), (mut second, mut second_peer)] = [(); 2].map(|()| {
                let (reader, peer) = tokio::io::duplex(16);
                (PooledReader::new(Box::new(reader)), peer)
            });
            first_peer.write_all(&[1, 2, 3]).await.unwrap();
            second_peer.write_all(&[4]).await.unwrap();
            assert_eq!(first.read_u8().await.unwrap(), 1);
            assert_eq!(second.read_u8().await.unwrap(), 4);
            assert_eq!(first.read_u16().await.unwrap(), 0x0203);
            assert!(second.read_u8().now_or_never().is_none());
            drop(first_peer);
            assert_eq!(first.read(&mut [0]).await.unwrap(), 0);
            assert_eq!((first.buffer.capacity(), second.buffer.capacity()), (0, 0));
        });
    }
}
