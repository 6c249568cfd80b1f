//! A file as memory that outlives the process.
#![allow(unsafe_code)]

use std::fs::File;
use std::path::Path;
use std::sync::atomic::{AtomicU64, Ordering, compiler_fence};
use std::{io, ptr};

use rustix::fs::{FallocateFlags, fallocate, fstatvfs};
use rustix::mm::{MapFlags, ProtFlags, mmap, munmap};
use snapdisk_gateway::SharedMemory;

/// The free space that stays for other programs. systemd needs 16 MiB in `/run` for a reload.
const MAX_RESERVE_BYTES: u64 = 32 << 20;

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

    fn grow_file(&self, length: u64) -> io::Result<()> {
        self.check_reserve(length)?;
        // On a full filesystem, a store to a hole would raise SIGBUS.
        fallocate(&self.file, FallocateFlags::empty(), self.allocated_bytes, length)?;
        // Other gateways may have passed the first check at the same time.
        self.check_reserve(0)
            .or_else(|error| self.file.set_len(self.allocated_bytes).and(Err(error)))
    }

    /// The first allocation, which holds no write, may use the reserve.
    fn check_reserve(&self, length: u64) -> io::Result<()> {
        let status = fstatvfs(&self.file)?;
        let reserve_bytes = MAX_RESERVE_BYTES.min(status.f_blocks * status.f_frsize / 2);
        // A tmpfs without a limit reports no blocks.
        let is_full = status.f_blocks > 0
            && self.allocated_bytes > 0
            && status.f_bavail * status.f_frsize < reserve_bytes + length;
        if is_full { Err(rustix::io::Errno::NOSPC.into()) } else { Ok(()) }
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
            length => self.grow_file(length)?,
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
