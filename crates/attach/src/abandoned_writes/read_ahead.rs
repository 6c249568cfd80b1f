//! Moves a connection's input into memory or a file, so that a close behind it can arrive.
//!
//! It never waits for memory, which other connections hold for as long as the device is stalled.

use std::collections::VecDeque;
use std::future::poll_fn;
use std::io;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};

use bytes::Bytes;
use futures::FutureExt;
use futures::future::BoxFuture;
use parking_lot::Mutex;
use snapdisk_runtime::{Disk, ReadHalf};
use tokio::io::{AsyncRead, ReadBuf};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

const CHUNK_BYTES: usize = 64 << 10;
/// For all connections of a device.
const MAX_MEMORY_BYTES: usize = 128 << 20;
/// The same for a device that shares a memory limit.
const MAX_POOLED_MEMORY_BYTES: usize = 1 << 20;
/// For one connection. The kernel's client has at most 128 requests of 32 MiB in flight.
const MAX_BUFFERED_BYTES: u64 = 4 << 30;

/// Returns an empty file that is deleted when it is dropped.
pub type SpillFileFactory = Arc<dyn Fn() -> io::Result<Arc<dyn Disk>> + Send + Sync>;

/// The memory and the files that the connections of one device share.
pub(super) struct ChunkStorage {
    /// Has a permit for each chunk.
    memory: Arc<Semaphore>,
    create_file: Option<SpillFileFactory>,
}

impl ChunkStorage {
    pub fn new(create_file: Option<SpillFileFactory>) -> Self {
        Self { memory: Arc::new(Semaphore::new(MAX_MEMORY_BYTES / CHUNK_BYTES)), create_file }
    }

    /// Makes an unused storage spill early, since a memory pool does not count its chunks.
    pub fn limit_uncharged_memory(&self) {
        self.memory.forget_permits((MAX_MEMORY_BYTES - MAX_POOLED_MEMORY_BYTES) / CHUNK_BYTES);
    }

    /// `spill_file` is the file to append to, with its length.
    async fn store_chunk(
        &self,
        data: Bytes,
        spill_file: &mut Option<(Arc<dyn Disk>, u64)>,
    ) -> io::Result<Chunk> {
        if let Ok(permit) = self.memory.clone().try_acquire_owned() {
            return Ok(Chunk::Memory { data, _permit: Arc::new(permit) });
        }
        let (file, offset) = match (spill_file.take(), &self.create_file) {
            (Some(spill_file), _) => spill_file,
            (None, Some(create_file)) => (create_file()?, 0),
            (None, None) => return Err(io::ErrorKind::OutOfMemory.into()),
        };
        let checksum = crc_fast::crc32_iscsi(&data);
        file.write_at(offset, data).await?;
        *spill_file = Some((file.clone(), offset + CHUNK_BYTES as u64));
        Ok(Chunk::File { file, offset, checksum })
    }
}

/// [`CHUNK_BYTES`] of input.
#[derive(Clone)]
enum Chunk {
    Memory { data: Bytes, _permit: Arc<OwnedSemaphorePermit> },
    File { file: Arc<dyn Disk>, offset: u64, checksum: u32 },
}

impl Chunk {
    async fn load_data(self) -> io::Result<Bytes> {
        match self {
            Self::Memory { data, .. } => Ok(data),
            Self::File { file, offset, checksum } => {
                let data = file.read_at(offset, CHUNK_BYTES).await?;
                (crc_fast::crc32_iscsi(&data) == checksum).then_some(data).ok_or_else(|| {
                    io::Error::other(format!("the spill file has wrong data at offset {offset}"))
                })
            }
        }
    }
}

/// Its content is `head`, `chunks` and `tail`, in this order.
#[derive(Default)]
struct Buffer {
    head: Bytes,
    chunks: VecDeque<Chunk>,
    tail: Vec<u8>,
    /// Loads the first of `chunks`.
    load: Option<BoxFuture<'static, io::Result<Bytes>>>,
}

impl Buffer {
    fn is_empty(&self) -> bool {
        self.head.is_empty() && self.chunks.is_empty() && self.tail.is_empty()
    }
}

impl AsyncRead for Buffer {
    fn poll_read(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        output: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let Self { head, chunks, tail, load } = self.get_mut();
        if head.is_empty() {
            if let Some(chunk) = chunks.front() {
                let future = load.get_or_insert_with(|| chunk.clone().load_data().boxed());
                let result = ready!(future.poll_unpin(context));
                *load = None;
                *head = result?;
                chunks.pop_front();
            } else {
                *head = std::mem::take(tail).into();
            }
        }
        output.put_slice(&head.split_to(head.len().min(output.remaining())));
        Poll::Ready(Ok(()))
    }
}

#[derive(Default)]
pub(super) struct ReadAhead(Arc<Mutex<BufferedInput>>);

#[derive(Default)]
struct BufferedInput {
    /// `None` once reading ahead has reached the end of the input, or `error`.
    reader: Option<ReadHalf>,
    buffer: Buffer,
    error: Option<io::Error>,
}

impl ReadAhead {
    /// The previous result must have been dropped.
    pub fn wrap_reader(&self, reader: ReadHalf) -> ReadHalf {
        self.0.lock().reader = Some(reader);
        Box::new(BufferedReader(self.0.clone()))
    }

    /// Buffers the input until it ends, or until `stop` completes, which is polled only while no input
    /// is available. After an error or a cancellation, the connection must be closed.
    pub async fn fill_buffer<T>(
        &self,
        storage: &ChunkStorage,
        stop: impl Future<Output = T>,
    ) -> io::Result<Option<T>> {
        let (mut stop, mut spill_file) = (std::pin::pin!(stop), None);
        loop {
            let data = tokio::select! {
                biased;
                data = poll_fn(|context| self.0.lock().poll_chunk(context)) => data,
                output = &mut stop => return Ok(Some(output)),
            };
            let Some(data) = data else { return Ok(None) };
            let chunk = storage.store_chunk(data, &mut spill_file).await?;
            let chunks = &mut self.0.lock().buffer.chunks;
            if chunks.len() as u64 > MAX_BUFFERED_BYTES / CHUNK_BYTES as u64 {
                return Err(io::Error::other(format!("it exceeds {MAX_BUFFERED_BYTES} bytes")));
            }
            chunks.push_back(chunk);
        }
    }

    /// Returns a reader of the buffered input, which stays buffered.
    pub fn peek_buffer(&self) -> ReadHalf {
        let Buffer { head, chunks, tail, .. } = &self.0.lock().buffer;
        Box::new(Buffer {
            head: head.clone(),
            chunks: chunks.clone(),
            tail: tail.clone(),
            load: None,
        })
    }
}

impl BufferedInput {
    /// Fills the buffer's tail, and removes it once it is full. Returns `None` at the end of the input.
    fn poll_chunk(&mut self, context: &mut Context<'_>) -> Poll<Option<Bytes>> {
        let tail = &mut self.buffer.tail;
        while let Some(reader) = &mut self.reader {
            let length = tail.len();
            tail.reserve_exact(CHUNK_BYTES - length);
            tail.resize(CHUNK_BYTES, 0);
            let mut output = ReadBuf::new(&mut tail[length..]);
            let result = Pin::new(reader).poll_read(context, &mut output);
            let read_bytes = output.filled().len();
            tail.truncate(length + read_bytes);
            self.error = ready!(result).err();
            if read_bytes == 0 {
                self.reader = None;
            } else if tail.len() == CHUNK_BYTES {
                return Poll::Ready(Some(std::mem::take(tail).into()));
            }
        }
        Poll::Ready(None)
    }
}

struct BufferedReader(Arc<Mutex<BufferedInput>>);

impl AsyncRead for BufferedReader {
    fn poll_read(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        output: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let BufferedInput { reader, buffer, error } = &mut *self.0.lock();
        match reader {
            _ if !buffer.is_empty() => Pin::new(buffer).poll_read(context, output),
            Some(reader) => Pin::new(reader).poll_read(context, output),
            None => Poll::Ready(error.take().map_or(Ok(()), Err)),
        }
    }
}

/// The socket must not stay open for the lifetime of the [`ReadAhead`].
impl Drop for BufferedReader {
    fn drop(&mut self) {
        *self.0.lock() = BufferedInput::default();
    }
}
