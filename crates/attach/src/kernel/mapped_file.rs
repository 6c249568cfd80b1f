//! A file as memory that outlives the process.
#![allow(unsafe_code)]

use std::fs::File;
use std::path::Path;
use std::sync::atomic::{AtomicU64, Ordering, compiler_fence};
use std::{io, ptr};

use rustix::fs::{FallocateFlags, fallocate};
use rustix::mm::{MapFlags, ProtFlags, mmap, munmap};
use snapdisk_gateway::SharedMemory;

pub struct MappedFile {
    file: File,
    address: *mut u8,
    capacity_bytes: u64,
    /// At most `capacity_bytes`.
    allocated_bytes: u64,
}

// SAFETY: this value owns the mapping, which any thread may use.
unsafe impl Send for MappedFile {}

impl MappedFile {
    /// Creates the file if it is missing. No other process may use it meanwhile.
    pub fn open(path: &Path) -> io::Result<Self> {
        let file =
            File::options().read(true).write(true).create(true).truncate(false).open(path)?;
        Ok(Self { file, address: ptr::null_mut(), capacity_bytes: 0, allocated_bytes: 0 })
    }

    fn get_pointer(&self, offset: u64, length: usize) -> *mut u8 {
        assert!(offset.saturating_add(length as u64) <= self.allocated_bytes);
        self.address.wrapping_add(offset as usize)
    }
}

impl SharedMemory for MappedFile {
    fn map_bytes(&mut self, capacity_bytes: u64) -> io::Result<u64> {
        let (length, protection) = (capacity_bytes as usize, ProtFlags::READ | ProtFlags::WRITE);
        // SAFETY: the kernel picks an unused address range.
        self.address =
            unsafe { mmap(ptr::null_mut(), length, protection, MapFlags::SHARED, &self.file, 0) }?
                .cast();
        self.capacity_bytes = capacity_bytes;
        self.allocated_bytes = self.file.metadata()?.len().min(capacity_bytes);
        Ok(self.allocated_bytes)
    }

    fn set_allocated_bytes(&mut self, allocated_bytes: u64) -> io::Result<()> {
        assert!(allocated_bytes <= self.capacity_bytes);
        match allocated_bytes.saturating_sub(self.allocated_bytes) {
            0 => self.file.set_len(allocated_bytes)?,
            // On a full filesystem, a store to a hole would raise SIGBUS.
            length => fallocate(&self.file, FallocateFlags::empty(), self.allocated_bytes, length)?,
        }
        self.allocated_bytes = allocated_bytes;
        Ok(())
    }

    fn read_bytes(&self, offset: u64, buffer: &mut [u8]) {
        // SAFETY: the range is mapped, and no reference points into the mapping.
        unsafe { self.get_pointer(offset, buffer.len()).copy_to(buffer.as_mut_ptr(), buffer.len()) }
    }

    fn write_bytes(&mut self, offset: u64, data: &[u8]) {
        // SAFETY: the range is mapped, and no reference points into the mapping.
        unsafe { self.get_pointer(offset, data.len()).copy_from(data.as_ptr(), data.len()) }
    }

    fn store_word(&mut self, offset: u64, value: u64) {
        assert!(offset.is_multiple_of(8));
        // SAFETY: the word is mapped and aligned, and nothing else accesses it.
        let word = unsafe { AtomicU64::from_ptr(self.get_pointer(offset, 8).cast()) };
        word.store(value, Ordering::Release);
        compiler_fence(Ordering::SeqCst);
    }
}

impl Drop for MappedFile {
    fn drop(&mut self) {
        if !self.address.is_null() {
            // SAFETY: this is the range that `map_bytes` mapped, and nothing points into it.
            let _ = unsafe { munmap(self.address.cast(), self.capacity_bytes as usize) };
        }
    }
}
