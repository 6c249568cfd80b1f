//! Wraps a fuzzer's input in what it could not guess: connections, magic numbers and checksums.

use std::io::Cursor;
use std::sync::Arc;

use snapdisk_format::{Epoch, Location, ObjectId, SegmentId, SegmentPosition, VolumeId};
use snapdisk_runtime::Connection;

pub const OBJECT: ObjectId = ObjectId::Segment(SegmentId {
    volume: VolumeId(1),
    position: SegmentPosition { epoch: Epoch(1), sequence: 1 },
});

/// Returns the location of `bytes` at the start of [`OBJECT`].
pub fn get_location(bytes: &[u8]) -> Location {
    Location { object: OBJECT, offset: 0, length: bytes.len() as u32 }
}

/// Returns a connection whose peer sends `input`, and discards what it receives.
pub fn create_connection(input: Vec<u8>) -> Connection {
    Connection {
        reader: Box::new(Cursor::new(input)),
        writer: Box::new(tokio::io::sink()),
        peer_address: "fuzzer".to_owned(),
        is_peer_closed: Arc::new(|| false),
        get_peer_idle_time: Arc::new(Default::default),
        count_unread_bytes: Arc::new(Default::default),
    }
}
