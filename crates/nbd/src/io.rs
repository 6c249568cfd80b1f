//! Stream helpers that both sides of a connection use.

use std::io::{self, IoSlice};

use bytes::{BufMut, Bytes};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};

/// Each message takes up to two of the 1,024 vectors that Linux accepts per call.
pub const MAX_BATCH_MESSAGES: usize = 256;
/// Only the extents of BLOCK_STATUS replies exceed it, and no budget covers them after their batch.
const MAX_IDLE_HEADER_BYTES: usize = 64 << 10;

/// Reads `length` bytes into an allocation of exactly that size, so that a retained payload pins
/// no more memory than its owner accounted for.
pub async fn read_bytes(reader: &mut (impl AsyncRead + Unpin), length: usize) -> io::Result<Bytes> {
    let mut output = Vec::with_capacity(length).limit(length);
    while output.has_remaining_mut() {
        if reader.read_buf(&mut output).await? == 0 {
            return Err(io::ErrorKind::UnexpectedEof.into());
        }
    }
    Ok(output.into_inner().into())
}

/// Messages for one vectored write. Headers are contiguous, payloads are not copied.
#[derive(Default)]
pub struct WriteBatch {
    headers: Vec<u8>,
    /// Each payload with the length of `headers` that precedes it.
    payloads: Vec<(usize, Bytes)>,
}

impl WriteBatch {
    pub fn get_header_buffer(&mut self) -> &mut Vec<u8> {
        &mut self.headers
    }

    pub fn push_payload(&mut self, payload: Bytes) {
        if !payload.is_empty() {
            self.payloads.push((self.headers.len(), payload));
        }
    }

    /// Writes and clears the batch. Cancellation leaves a partial message in the stream.
    pub async fn write_to(&mut self, writer: &mut (impl AsyncWrite + Unpin)) -> io::Result<()> {
        let mut slices = Vec::with_capacity(2 * self.payloads.len() + 1);
        let mut start = 0;
        for (end, payload) in &self.payloads {
            slices.extend([IoSlice::new(&self.headers[start..*end]), IoSlice::new(payload)]);
            start = *end;
        }
        slices.push(IoSlice::new(&self.headers[start..]));
        slices.retain(|slice| !slice.is_empty());
        let mut remaining = slices.as_mut_slice();
        while !remaining.is_empty() {
            match writer.write_vectored(remaining).await? {
                0 => return Err(io::ErrorKind::WriteZero.into()),
                byte_count => IoSlice::advance_slices(&mut remaining, byte_count),
            }
        }
        self.headers.clear();
        self.headers.shrink_to(MAX_IDLE_HEADER_BYTES);
        self.payloads.clear();
        writer.flush().await
    }
}
