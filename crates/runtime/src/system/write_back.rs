//! Writes a file's dirty pages to the device continuously, one small request at a time.
//!
//! The kernel would write 30 s of them at once, and each fsync on that device would wait behind
//! megabytes of requests. See `journal/replicated-latency.md`.

use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::fd::AsRawFd;
use std::os::unix::fs::FileExt;
use std::sync::Arc;
use std::sync::mpsc::{SyncSender, sync_channel};

use super::thread_pools::yield_processor;

/// The size of a device request. A shorter write is left to the kernel.
const REQUEST_BYTES: usize = 128 << 10;
/// Further ranges are left to the kernel, so that a slow device does not delay writers.
const MAX_QUEUED_RANGE_COUNT: usize = 4096;

#[derive(Clone)]
pub(super) struct PacedWriter {
    file: Arc<File>,
    dirty_ranges: SyncSender<Range<u64>>,
}

impl PacedWriter {
    /// Starts a thread that ends after the last clone is dropped.
    pub fn start(file: Arc<File>) -> io::Result<Self> {
        let (dirty_ranges, receiver) = sync_channel::<Range<u64>>(MAX_QUEUED_RANGE_COUNT);
        let writer = Self { file: file.clone(), dirty_ranges };
        std::thread::Builder::new().name("write-back".to_owned()).spawn(move || {
            for request in receiver.into_iter().flat_map(split_range) {
                write_back_range(&file, request);
            }
        })?;
        Ok(writer)
    }

    pub fn write_at(&self, offset: u64, data: &[u8]) -> io::Result<()> {
        let range = offset..offset + data.len() as u64;
        // A longer write would allocate larger folios, each of which is written back as a whole.
        for Range { start, end } in split_range(range.clone()) {
            let part = &data[(start - offset) as usize..(end - offset) as usize];
            self.file.write_all_at(part, start)?;
            yield_processor();
        }
        if data.len() >= REQUEST_BYTES {
            self.dirty_ranges.try_send(range).ok();
        }
        Ok(())
    }
}

/// Splits `range` at the multiples of [`REQUEST_BYTES`].
fn split_range(range: Range<u64>) -> impl Iterator<Item = Range<u64>> {
    let request_bytes = REQUEST_BYTES as u64;
    (range.start / request_bytes..range.end.div_ceil(request_bytes)).map(move |index| {
        range.start.max(index * request_bytes)..range.end.min((index + 1) * request_bytes)
    })
}

/// Waits for the device, but does not flush its cache. A failure costs only latency.
#[allow(unsafe_code)]
fn write_back_range(file: &File, range: Range<u64>) {
    let flags = libc::SYNC_FILE_RANGE_WRITE | libc::SYNC_FILE_RANGE_WAIT_AFTER;
    let (offset, length) = (range.start.cast_signed(), (range.end - range.start).cast_signed());
    // SAFETY: the descriptor is open, and the call takes no pointer.
    unsafe { libc::sync_file_range(file.as_raw_fd(), offset, length, flags) };
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn unaligned_write_is_complete_and_queued() {
        let (dirty_ranges, receiver) = sync_channel(1);
        let writer = PacedWriter { file: Arc::new(tempfile::tempfile().unwrap()), dirty_ranges };
        let data: Vec<_> = (0..300_000_u32).map(|index| (index % 251) as u8).collect();
        // The second write finds the queue full.
        for offset in [1000, 400_000] {
            writer.write_at(offset, &data).unwrap();
            let mut stored = vec![0; data.len()];
            writer.file.read_exact_at(&mut stored, offset).unwrap();
            assert!(stored == data, "offset {offset}");
        }
        let requests: Vec<_> = receiver.try_iter().flat_map(split_range).collect();
        assert_eq!(requests, [1000..131_072, 131_072..262_144, 262_144..301_000]);
    }
}
