//! In-memory connections, and builders of raw messages.

use std::io::Cursor;
use std::sync::Arc;

use snapdisk_runtime::Connection;
use tokio::io::{AsyncReadExt, DuplexStream, duplex, split};

/// Concatenates big-endian integers, and byte strings given in brackets.
macro_rules! build_bytes {
    (@part [$bytes:expr]) => { AsRef::<[u8]>::as_ref(&$bytes).to_vec() };
    (@part $integer:expr) => { $integer.to_be_bytes().to_vec() };
    ($($part:tt),* $(,)?) => { [$(build_bytes!(@part $part)),*].concat() };
}
pub(crate) use build_bytes;

pub const GREETING: &[u8] = b"NBDMAGICIHAVEOPT\0\x03";
pub const ERROR_BIT: u32 = 1 << 31;

pub fn build_option(code: u32, data: &[u8]) -> Vec<u8> {
    build_bytes!([b"IHAVEOPT"], code, (data.len() as u32), [data])
}

pub fn build_option_reply(code: u32, reply_type: u32, data: &[u8]) -> Vec<u8> {
    build_bytes!(0x3e889045565a9u64, code, reply_type, (data.len() as u32), [data])
}

pub fn build_request(flags: u16, command: u16, cookie: u64, offset: u64, length: u32) -> Vec<u8> {
    build_bytes!(0x25609513u32, flags, command, cookie, offset, length)
}

pub fn build_simple_reply(error: u32, cookie: u64, data: &[u8]) -> Vec<u8> {
    build_bytes!(0x67446698u32, error, cookie, [data])
}

pub fn build_chunk(flags: u16, chunk_type: u16, cookie: u64, data: &[u8]) -> Vec<u8> {
    build_bytes!(0x668e33efu32, flags, chunk_type, cookie, (data.len() as u32), [data])
}

/// Returns a connection and its peer's end. Each direction buffers `capacity` bytes.
pub fn create_connection(capacity: usize) -> (Connection, DuplexStream) {
    let (stream, peer) = duplex(capacity);
    let (reader, writer) = split(stream);
    let connection = Connection {
        reader: Box::new(reader),
        writer: Box::new(writer),
        peer_address: "peer".to_owned(),
        is_peer_closed: Arc::new(|| false),
        get_peer_idle_time: Arc::new(Default::default),
        count_unread_bytes: Arc::new(Default::default),
    };
    (connection, peer)
}

/// Returns a connection that reads `input` and then ends, and the stream of what it writes.
pub fn create_scripted_connection(input: Vec<u8>) -> (Connection, DuplexStream) {
    let (connection, peer) = create_connection(1 << 20);
    (Connection { reader: Box::new(Cursor::new(input)), ..connection }, peer)
}

pub async fn read_to_end(mut stream: DuplexStream) -> Vec<u8> {
    let mut output = Vec::new();
    stream.read_to_end(&mut output).await.unwrap();
    output
}
