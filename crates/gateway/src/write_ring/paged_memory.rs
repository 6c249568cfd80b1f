//! A cyclic address space whose pages get memory only while they are in use.
//!
//! The memory holds a header, a page table, spare words up to the next aligned offset, and then the
//! frames. A page gets the lowest free frame,
//! so the allocated prefix is as long as the peak use, and a steady load makes no system call.

use std::collections::BTreeSet;
use std::io;
use std::ops::Range;

use bytes::Bytes;

/// The header's words have lower offsets.
const PAGE_TABLE_OFFSET: u64 = 64;
const ENTRY_BYTES: u64 = size_of::<u32>() as u64;
const WORD_BYTES: u64 = size_of::<u64>() as u64;
const FRAME_ALIGNMENT_BYTES: u64 = 4096;

/// Sparse memory that survives its process, but not its host's boot. Stores take effect in order.
pub trait SharedMemory: Send {
    /// Sets the address range, and returns the length of its allocated prefix. It is the first call.
    fn map_bytes(&mut self, capacity_bytes: u64) -> io::Result<u64>;
    /// Grows or shrinks the allocated prefix. Only that prefix may be accessed.
    fn set_allocated_bytes(&mut self, allocated_bytes: u64) -> io::Result<()>;
    fn read_bytes(&self, offset: u64, buffer: &mut [u8]);
    fn write_bytes(&mut self, offset: u64, data: &[u8]);
    /// Stores `value` atomically, in native byte order. `offset` is a multiple of 8.
    fn store_word(&mut self, offset: u64, value: u64);
}

pub(super) struct PagedMemory {
    memory: Box<dyn SharedMemory>,
    page_bytes: u64,
    /// The length of the page table. Page numbers grow, and index it modulo this.
    entry_count: u64,
    first_frame_offset: u64,
    allocated_frame_count: u32,
    /// Every frame that has been in use since the last `release_memory` is below this.
    peak_frame_count: u32,
    mapped_pages: Range<u64>,
    free_frames: BTreeSet<u32>,
}

impl PagedMemory {
    /// Any range of `capacity_bytes` can be mapped at a time.
    pub fn open(
        mut memory: Box<dyn SharedMemory>,
        capacity_bytes: u64,
        page_bytes: u64,
    ) -> io::Result<Self> {
        let entry_count = capacity_bytes.div_ceil(page_bytes) + 1;
        let first_frame_offset =
            (PAGE_TABLE_OFFSET + entry_count * ENTRY_BYTES).next_multiple_of(FRAME_ALIGNMENT_BYTES);
        let allocated_bytes = memory.map_bytes(first_frame_offset + entry_count * page_bytes)?;
        if allocated_bytes < first_frame_offset {
            memory.set_allocated_bytes(first_frame_offset)?;
        }
        let frame_count = (allocated_bytes.saturating_sub(first_frame_offset) / page_bytes) as u32;
        Ok(Self {
            memory,
            page_bytes,
            entry_count,
            first_frame_offset,
            allocated_frame_count: frame_count,
            peak_frame_count: frame_count,
            mapped_pages: 0..0,
            free_frames: (0..frame_count).collect(),
        })
    }

    pub fn load_header_word(&self, offset: u64) -> u64 {
        let mut bytes = [0; 8];
        self.memory.read_bytes(offset, &mut bytes);
        u64::from_ne_bytes(bytes)
    }

    pub fn store_header_word(&mut self, offset: u64, word: u64) {
        assert!(offset < PAGE_TABLE_OFFSET || offset >= self.get_page_table_end());
        self.memory.store_word(offset, word);
    }

    /// Returns the count of the header words after the page table. They are always allocated.
    pub fn get_spare_word_count(&self) -> u64 {
        (self.first_frame_offset - self.get_page_table_end()) / WORD_BYTES
    }

    /// Returns the offset of the spare word `index` modulo their count, or `None` if there is none.
    pub fn find_spare_word(&self, index: u64) -> Option<u64> {
        let index = index.checked_rem(self.get_spare_word_count())?;
        Some(self.first_frame_offset - (index + 1) * WORD_BYTES)
    }

    fn get_page_table_end(&self) -> u64 {
        PAGE_TABLE_OFFSET + self.entry_count * ENTRY_BYTES
    }

    /// Returns the lowest position that addresses the same byte as `position`.
    pub fn wrap_position(&self, position: u64) -> u64 {
        position % (self.entry_count * self.page_bytes)
    }

    /// Keeps the pages that an earlier process has mapped for `positions`. Returns false if their
    /// entries are invalid.
    pub fn adopt_pages(&mut self, positions: Range<u64>) -> bool {
        self.mapped_pages =
            positions.start / self.page_bytes..positions.end.div_ceil(self.page_bytes);
        self.mapped_pages.clone().all(|page| self.free_frames.remove(&self.get_frame(page)))
    }

    /// Extends the mapped range to `end_position`.
    pub fn map_pages(&mut self, end_position: u64) -> io::Result<()> {
        while self.mapped_pages.end * self.page_bytes < end_position {
            let page = self.mapped_pages.end;
            assert!(page - self.mapped_pages.start < self.entry_count, "the page table is full");
            let frame = self.free_frames.pop_first().unwrap_or(self.allocated_frame_count);
            if frame == self.allocated_frame_count {
                self.set_frame_count(frame + 1)?;
            }
            self.memory.write_bytes(self.get_entry_offset(page), &frame.to_ne_bytes());
            self.peak_frame_count = self.peak_frame_count.max(frame + 1);
            self.mapped_pages.end += 1;
        }
        Ok(())
    }

    /// Frees the pages before that of `start_position`.
    pub fn unmap_pages(&mut self, start_position: u64) {
        while self.mapped_pages.start < start_position / self.page_bytes {
            self.free_frames.insert(self.get_frame(self.mapped_pages.start));
            self.mapped_pages.start += 1;
        }
    }

    /// The next mapped range starts at position 0.
    pub fn unmap_all_pages(&mut self) {
        self.unmap_pages(self.mapped_pages.end * self.page_bytes);
        self.mapped_pages = 0..0;
    }

    pub fn get_allocated_bytes(&self) -> u64 {
        self.get_frame_offset(self.allocated_frame_count)
    }

    /// Deallocates the frames that have not been in use since the previous call.
    pub fn release_memory(&mut self) -> io::Result<()> {
        let frame_count = self.peak_frame_count;
        let used_frames = self.mapped_pages.clone().map(|page| self.get_frame(page));
        self.peak_frame_count = used_frames.max().map_or(0, |frame| frame + 1);
        if frame_count < self.allocated_frame_count {
            self.set_frame_count(frame_count)?;
            self.free_frames.retain(|&frame| frame < frame_count);
        }
        Ok(())
    }

    /// The range must be mapped.
    pub fn write_range(&mut self, position: u64, data: &[u8]) {
        let mut index = 0;
        while index < data.len() {
            let (offset, length) = self
                .translate_range(position + index as u64, data.len() - index)
                .expect("a mapped page has a frame");
            self.memory.write_bytes(offset, &data[index..][..length]);
            index += length;
        }
    }

    /// Returns `None` if a page has no allocated frame.
    pub fn read_range(&self, position: u64, length: usize) -> Option<Bytes> {
        let (mut data, mut index) = (vec![0; length], 0);
        while index < data.len() {
            let (offset, length) = self.translate_range(position + index as u64, length - index)?;
            self.memory.read_bytes(offset, &mut data[index..][..length]);
            index += length;
        }
        Some(data.into())
    }

    /// Returns the memory offset and the length of the range's part in its first page.
    fn translate_range(&self, position: u64, length: usize) -> Option<(u64, usize)> {
        let (frame, page_offset) =
            (self.get_frame(position / self.page_bytes), position % self.page_bytes);
        let length = length.min((self.page_bytes - page_offset) as usize);
        (frame < self.allocated_frame_count)
            .then(|| (self.get_frame_offset(frame) + page_offset, length))
    }

    fn get_entry_offset(&self, page: u64) -> u64 {
        PAGE_TABLE_OFFSET + page % self.entry_count * ENTRY_BYTES
    }

    fn get_frame(&self, page: u64) -> u32 {
        let mut entry = [0; ENTRY_BYTES as usize];
        self.memory.read_bytes(self.get_entry_offset(page), &mut entry);
        u32::from_ne_bytes(entry)
    }

    fn get_frame_offset(&self, frame: u32) -> u64 {
        self.first_frame_offset + u64::from(frame) * self.page_bytes
    }

    fn set_frame_count(&mut self, frame_count: u32) -> io::Result<()> {
        self.memory.set_allocated_bytes(self.get_frame_offset(frame_count))?;
        self.allocated_frame_count = frame_count;
        Ok(())
    }
}
