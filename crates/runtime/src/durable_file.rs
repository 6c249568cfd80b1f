//! The local file that holds replicas.

use std::io;

use async_trait::async_trait;
use bytes::Bytes;
use futures::future::BoxFuture;

use crate::{Runtime, Task};

/// The unit of a [`DurableFile`]'s writes. A torn write damages nothing outside of its sectors.
pub const SECTOR_BYTES: usize = 4096;

/// Consecutive bytes, which the file pads with zeros to the end of their last sector.
pub struct SectorWrite {
    /// A multiple of [`SECTOR_BYTES`].
    pub offset: u64,
    pub parts: Vec<Bytes>,
}

impl SectorWrite {
    pub fn get_padded_length(&self) -> usize {
        self.parts.iter().map(Bytes::len).sum::<usize>().next_multiple_of(SECTOR_BYTES)
    }

    /// Fills `buffer`, which has the padded length.
    pub fn copy_to(&self, mut buffer: &mut [u8]) {
        for part in &self.parts {
            let (target, rest) = buffer.split_at_mut(part.len());
            target.copy_from_slice(part);
            buffer = rest;
        }
        buffer.fill(0);
    }
}

/// A file whose confirmed writes survive a power loss.
#[async_trait]
pub trait DurableFile: Send + Sync + 'static {
    /// Returns the length to which the file may grow.
    fn get_capacity_bytes(&self) -> u64;

    /// Reads exactly `length` bytes. Bytes that were never written are zeros.
    async fn read_at(&self, offset: u64, length: usize) -> io::Result<Bytes>;

    /// Applies `writes`, and then one fsync. After an error or a power loss during the call, the
    /// content of their sectors is undefined.
    async fn write_and_sync(&self, writes: Vec<SectorWrite>) -> io::Result<()>;

    /// Spawns the task that calls [`Self::write_and_sync`] in a loop. A real file gives it a thread
    /// that those calls block, which saves two thread switches for each.
    fn spawn_writer(&self, runtime: &Runtime, writer: BoxFuture<'static, ()>) -> Task<()> {
        runtime.spawn(writer)
    }
}
