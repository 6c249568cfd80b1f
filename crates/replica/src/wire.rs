//! The replica protocol. A call switches its connection to messages, each of which is a kind, a
//! 64-bit value and a payload.

use std::time::Duration;

use bytes::{Buf, BufMut, Bytes};
use serde::{Deserialize, Serialize};
use snapdisk_format::manifest::Incarnation;
use snapdisk_format::{LogId, RecordNumber, ReplicaId};
use snapdisk_runtime::{Connection, Instant, ReadHalf, WriteHalf};
use tokio::io::{AsyncReadExt, AsyncWriteExt, BufReader, BufWriter};

use crate::interface::{MAX_RECORD_BYTES, ReplicaCondition, ReplicaError};

/// An owner sends a record only while fewer bytes than this are neither durable nor trimmed. So a
/// member can always read on, and a trim reaches it even if its disk is full.
pub const WINDOW_BYTES: usize = 4 << 20;

pub const HEARTBEAT_INTERVAL: Duration = Duration::from_millis(200);

/// Either end closes a stream on which no heartbeat has been exchanged for this long.
pub const STREAM_IDLE_TIMEOUT: Duration = Duration::from_secs(10);

const HEADER_BYTES: usize = 13;
const BUFFER_BYTES: usize = 64 << 10;

/// The response is a `Result` whose error is a message.
#[derive(Debug, Serialize, Deserialize)]
pub enum ReplicaCall {
    /// Returns a [`ReplicaId`], and makes the connection the replica's stream.
    Create { log: LogId, set_version: u64 },
    /// Replaces the stream of a replica that has not stopped. The owner resends its window.
    Resume { id: ReplicaId },
    /// Returns at once. Heartbeats follow, then [`Message::SealResult`], and then the records.
    Seal { member: Incarnation, id: ReplicaId },
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct SealSummary {
    pub condition: ReplicaCondition,
    pub first: RecordNumber,
    pub end: RecordNumber,
    pub remaining_grant: Duration,
}

/// `None` if the member lacks the replica.
pub type SealResult = Result<Option<SealSummary>, String>;

pub enum Message {
    Record(RecordNumber, Bytes),
    Trim(RecordNumber),
    /// Has the send time on the sender's clock. From format version 3, one precedes a member's responses.
    Heartbeat(Instant),
    /// No log state will ever name the replica.
    Abandon,
    Durable(RecordNumber),
    /// Repeats the time of a heartbeat.
    Grant(Instant),
    /// An encoded [`SealResult`].
    SealResult(Bytes),
}

impl Message {
    fn get_fields(&self) -> (u8, u64, &[u8]) {
        match self {
            Self::Record(number, record) => (0, number.0, record),
            Self::Trim(trim_point) => (1, trim_point.0, &[]),
            Self::Heartbeat(time) => (2, time.0.as_nanos() as u64, &[]),
            Self::Abandon => (3, 0, &[]),
            Self::Durable(end) => (4, end.0, &[]),
            Self::Grant(time) => (5, time.0.as_nanos() as u64, &[]),
            Self::SealResult(result) => (6, 0, result),
        }
    }

    pub fn create_unexpected_error(&self) -> ReplicaError {
        let (kind, value, _) = self.get_fields();
        ReplicaError::Protocol(format!("unexpected message of kind {kind} with value {value}"))
    }
}

pub struct MessageReader(BufReader<ReadHalf>);
pub struct MessageWriter(BufWriter<WriteHalf>);

pub fn split_connection(connection: Connection) -> (MessageReader, MessageWriter) {
    (
        MessageReader(BufReader::with_capacity(BUFFER_BYTES, connection.reader)),
        MessageWriter(BufWriter::with_capacity(BUFFER_BYTES, connection.writer)),
    )
}

impl MessageReader {
    async fn read_payload(&mut self, length: usize) -> Result<Bytes, ReplicaError> {
        let mut payload = vec![0; length];
        self.0.read_exact(&mut payload).await?;
        Ok(payload.into())
    }

    pub async fn read_message(&mut self) -> Result<Message, ReplicaError> {
        let mut header = [0; HEADER_BYTES];
        self.0.read_exact(&mut header).await?;
        let mut fields = &header[..];
        let (kind, value, length) = (fields.get_u8(), fields.get_u64(), fields.get_u32() as usize);
        Ok(match (kind, length) {
            (0, ..=MAX_RECORD_BYTES) => {
                Message::Record(RecordNumber(value), self.read_payload(length).await?)
            }
            (1, 0) => Message::Trim(RecordNumber(value)),
            (2, 0) => Message::Heartbeat(Instant(Duration::from_nanos(value))),
            (3, 0) => Message::Abandon,
            (4, 0) => Message::Durable(RecordNumber(value)),
            (5, 0) => Message::Grant(Instant(Duration::from_nanos(value))),
            (6, ..=BUFFER_BYTES) => Message::SealResult(self.read_payload(length).await?),
            _ => {
                let message = format!("invalid message of kind {kind} with {length} bytes");
                return Err(ReplicaError::Protocol(message));
            }
        })
    }
}

impl MessageWriter {
    pub async fn send_messages(&mut self, messages: &[Message]) -> Result<(), ReplicaError> {
        for message in messages {
            let (kind, value, payload) = message.get_fields();
            let mut header = [0; HEADER_BYTES];
            let mut fields = &mut header[..];
            fields.put_u8(kind);
            fields.put_u64(value);
            fields.put_u32(payload.len() as u32);
            self.0.write_all_buf(&mut Buf::chain(&header[..], payload)).await?;
        }
        Ok(self.0.flush().await?)
    }
}
