//! The frames of a link: two big-endian 32-bit lengths, a postcard message and a payload.

use std::io;

use bytes::{Buf, Bytes};
use serde::Serialize;
use serde::de::DeserializeOwned;
use snapdisk_nbd::MAX_PAYLOAD_BYTES;
use snapdisk_nbd::io::{MAX_BATCH_MESSAGES, WriteBatch, read_bytes};
use snapdisk_runtime::{PooledReader, ReadHalf, WriteHalf};
use tokio::io::AsyncReadExt;

const PREFIX_BYTES: usize = 8;
const MAX_MESSAGE_BYTES: u32 = 1 << 20;

/// A longer batch would save no system calls, and would delay the frames that follow it.
const FULL_BATCH_PAYLOAD_BYTES: usize = 1 << 20;

/// No method is cancel-safe.
pub struct FrameReader {
    reader: PooledReader,
    message: Vec<u8>,
}

impl FrameReader {
    pub fn new(reader: ReadHalf) -> Self {
        Self { reader: PooledReader::new(reader), message: Vec::new() }
    }

    /// Returns a message and the length of its payload, which the caller must read next.
    pub async fn read_message<T: DeserializeOwned>(&mut self) -> io::Result<(T, u32)> {
        let mut prefix = [0; PREFIX_BYTES];
        self.reader.read_exact(&mut prefix).await?;
        let mut prefix = prefix.as_slice();
        let (message_length, payload_length) = (prefix.get_u32(), prefix.get_u32());
        if message_length > MAX_MESSAGE_BYTES || payload_length > MAX_PAYLOAD_BYTES {
            return Err(io::Error::other(format!(
                "frame too long: message of {message_length} bytes, payload of {payload_length}"
            )));
        }
        self.message.resize(message_length as usize, 0);
        self.reader.read_exact(&mut self.message).await?;
        let message = postcard::from_bytes(&self.message).map_err(io::Error::other)?;
        Ok((message, payload_length))
    }

    /// Reports whether the last read from the socket has returned bytes of a further frame.
    pub fn has_buffered_bytes(&self) -> bool {
        !self.reader.get_buffered_bytes().is_empty()
    }

    pub async fn read_payload(&mut self, length: u32) -> io::Result<Bytes> {
        read_bytes(&mut self.reader, length as usize).await
    }
}

/// Collects frames for one vectored write.
pub struct FrameWriter {
    writer: WriteHalf,
    batch: WriteBatch,
    frame_count: usize,
    payload_bytes: usize,
}

impl FrameWriter {
    pub fn new(writer: WriteHalf) -> Self {
        Self { writer, batch: WriteBatch::default(), frame_count: 0, payload_bytes: 0 }
    }

    pub fn is_empty(&self) -> bool {
        self.frame_count == 0
    }

    pub fn is_full(&self) -> bool {
        self.frame_count >= MAX_BATCH_MESSAGES || self.payload_bytes >= FULL_BATCH_PAYLOAD_BYTES
    }

    pub fn push_frame(&mut self, message: &impl Serialize, payload: Bytes) {
        let output = self.batch.get_header_buffer();
        let start = output.len();
        output.extend_from_slice(&[0; PREFIX_BYTES]);
        postcard::to_io(message, &mut *output).expect("writing to a vector cannot fail");
        let message_length = (output.len() - start - PREFIX_BYTES) as u32;
        output[start..][..4].copy_from_slice(&message_length.to_be_bytes());
        output[start + 4..][..4].copy_from_slice(&(payload.len() as u32).to_be_bytes());
        self.frame_count += 1;
        self.payload_bytes += payload.len();
        self.batch.push_payload(payload);
    }

    /// Not cancel-safe.
    pub async fn write_frames(&mut self) -> io::Result<()> {
        (self.frame_count, self.payload_bytes) = (0, 0);
        self.batch.write_to(&mut self.writer).await
    }
}

#[cfg(test)]
mod tests {
    use futures::executor::block_on;
    use tokio::io::AsyncWriteExt;

    use super::*;
    use crate::gateway::{Command, WriteKind};

    #[test]
    fn batch_round_trips() {
        let (reader, writer) = tokio::io::duplex(1 << 10);
        let write =
            Command::Write { number: 1, offset: u64::MAX, kind: WriteKind::Data, hash: None };
        let frames = [(write, Bytes::from_static(b"payload")), (Command::Flush, Bytes::new())];
        let mut writer = FrameWriter::new(Box::new(writer));
        for (command, payload) in &frames {
            writer.push_frame(command, payload.clone());
        }
        block_on(writer.write_frames()).unwrap();
        let mut reader = FrameReader::new(Box::new(reader));
        for expected in frames {
            let (command, length) = block_on(reader.read_message()).unwrap();
            assert_eq!((command, block_on(reader.read_payload(length)).unwrap()), expected);
        }
    }

    #[test]
    fn excessive_lengths_are_refused_before_allocation() {
        for lengths in [[MAX_MESSAGE_BYTES + 1, 0], [1, MAX_PAYLOAD_BYTES + 1]] {
            let (reader, mut writer) = tokio::io::duplex(PREFIX_BYTES);
            block_on(writer.write_all(lengths.map(u32::to_be_bytes).as_flattened())).unwrap();
            let mut reader = FrameReader::new(Box::new(reader));
            let error = block_on(reader.read_message::<Command>()).unwrap_err();
            assert!(error.to_string().contains("frame too long"), "{error}");
        }
    }
}
