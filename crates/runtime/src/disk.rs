//! The local file behind a disk cache.

use std::io;

use async_trait::async_trait;
use bytes::Bytes;

/// A file with positional I/O and no durability. Any call may fail, stall or return wrong bytes.
#[async_trait]
pub trait Disk: Send + Sync + 'static {
    /// Reads exactly `length` bytes.
    async fn read_at(&self, offset: u64, length: usize) -> io::Result<Bytes>;

    async fn write_at(&self, offset: u64, data: Bytes) -> io::Result<()>;
}
