//! Counts the bytes that have arrived in a connection's socket.

use std::io;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll};

use parking_lot::Mutex;
use snapdisk_runtime::{ReadHalf, UnreadBytesProbe};
use tokio::io::{AsyncRead, ReadBuf};

pub(super) struct InputCounter {
    count_unread_bytes: UnreadBytesProbe,
    /// Locked during each read, so that a sample counts every byte once.
    read_offset: Arc<Mutex<u64>>,
}

impl InputCounter {
    pub fn new(count_unread_bytes: UnreadBytesProbe) -> Self {
        Self { count_unread_bytes, read_offset: Arc::default() }
    }

    pub fn wrap_reader(&self, inner: ReadHalf) -> ReadHalf {
        Box::new(CountingReader { inner, offset: self.read_offset.clone() })
    }

    pub fn count_read_bytes(&self) -> u64 {
        *self.read_offset.lock()
    }

    pub fn count_arrived_bytes(&self) -> u64 {
        let read_offset = self.read_offset.lock();
        *read_offset + (self.count_unread_bytes)()
    }
}

struct CountingReader {
    inner: ReadHalf,
    offset: Arc<Mutex<u64>>,
}

impl AsyncRead for CountingReader {
    fn poll_read(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let Self { inner, offset } = self.get_mut();
        let (mut offset, previous_length) = (offset.lock(), buffer.filled().len());
        let result = Pin::new(inner).poll_read(context, buffer);
        *offset += (buffer.filled().len() - previous_length) as u64;
        result
    }
}
