//! The overlay's file, with a checksum of each page in memory.
//!
//! A write succeeds once it is in the page cache. If its write-back fails, the kernel later returns
//! the earlier content or zeros, without an error.

use std::io;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use snapdisk_runtime::Disk;

const PAGE_BYTES: usize = 4096;

pub(super) struct ChecksummedFile {
    file: Arc<dyn Disk>,
    size_bytes: u64,
    /// The last page may be partial.
    checksums: Vec<u32>,
}

impl ChecksummedFile {
    pub fn new(file: Arc<dyn Disk>) -> Self {
        Self { file, size_bytes: 0, checksums: Vec::new() }
    }

    /// The range must have been written.
    pub async fn read_at(&self, offset: u64, length: usize) -> io::Result<Bytes> {
        if length == 0 {
            return Ok(Bytes::new());
        }
        let pages = self.extend_to_pages(offset, length);
        let data = self.file.read_at(pages.start, (pages.end - pages.start) as usize).await?;
        for (index, page) in (get_page_index(offset)..).zip(data.chunks(PAGE_BYTES)) {
            if crc_fast::crc32_iscsi(page) != self.checksums[index] {
                let message = format!("checksum mismatch at offset {}", index * PAGE_BYTES);
                return Err(io::Error::new(io::ErrorKind::InvalidData, message));
            }
        }
        Ok(data.slice((offset - pages.start) as usize..).slice(..length))
    }

    /// `offset` must not exceed the file's size.
    pub async fn write_at(&mut self, offset: u64, data: Bytes) -> io::Result<()> {
        let (pages, end) = (self.extend_to_pages(offset, data.len()), offset + data.len() as u64);
        let prefix = self.read_at(pages.start, (offset - pages.start) as usize).await?;
        let suffix = self.read_at(end, (pages.end - end) as usize).await?;
        let data =
            if pages == (offset..end) { data } else { [prefix, data, suffix].concat().into() };
        self.size_bytes = self.size_bytes.max(end);
        self.checksums.resize(self.size_bytes.div_ceil(PAGE_BYTES as u64) as usize, 0);
        for (index, page) in (get_page_index(offset)..).zip(data.chunks(PAGE_BYTES)) {
            self.checksums[index] = crc_fast::crc32_iscsi(page);
        }
        self.file.write_at(pages.start, data).await
    }

    /// Adds the existing bytes of the first and the last page to a range.
    fn extend_to_pages(&self, offset: u64, length: usize) -> Range<u64> {
        let end = offset + length as u64;
        let page_end = end.next_multiple_of(PAGE_BYTES as u64).min(self.size_bytes);
        offset - offset % PAGE_BYTES as u64..end.max(page_end)
    }
}

fn get_page_index(offset: u64) -> usize {
    (offset / PAGE_BYTES as u64) as usize
}
