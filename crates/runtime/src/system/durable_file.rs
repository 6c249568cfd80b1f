use std::cell::Cell;
use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::Arc;

use async_trait::async_trait;
use bytes::Bytes;
use futures::FutureExt;
use futures::future::BoxFuture;
use parking_lot::Mutex;
use rustix::fs::{OFlags, fcntl_getfl, fcntl_setfl};
use rustix::thread::{sched_getaffinity, sched_setaffinity};
use tokio::task::spawn_blocking;

use super::disk::open_exclusive_file;
use super::thread_pools::request_yields;
use crate::{DurableFile, Runtime, SECTOR_BYTES, SectorWrite, Task};

/// The size of the file's working set at the reference load, with a margin.
const INITIAL_FILE_BYTES: u64 = 32 << 20;

thread_local! {
    static IS_WRITER_THREAD: Cell<bool> = const { Cell::new(false) };
}

/// A file that only this process and its user can use. It bypasses the page cache if it can.
pub struct SystemDurableFile {
    file: Arc<File>,
    capacity_bytes: u64,
    write_buffer: Arc<Mutex<Vec<u8>>>,
}

impl SystemDurableFile {
    /// Opens or creates the file. Fails with `WouldBlock` if another process has it open.
    pub fn open(path: &Path, capacity_bytes: u64) -> io::Result<Self> {
        let file = open_exclusive_file(path)?;
        // If this fails, as on a full disk, the file grows with its writes.
        _ = extend_with_zeros(&file, capacity_bytes.min(INITIAL_FILE_BYTES));
        file.sync_all()?;
        let path = path.canonicalize()?;
        let mut results = path.ancestors().skip(1).map(|parent| File::open(parent)?.sync_all());
        results.next().transpose()?;
        // The directories above may be new too. One that cannot be synced is not this process's.
        results.for_each(drop);
        // A filesystem without direct I/O refuses the flag, which costs only latency.
        _ = fcntl_setfl(&file, fcntl_getfl(&file)? | OFlags::DIRECT);
        Ok(Self { file: Arc::new(file), capacity_bytes, write_buffer: Arc::default() })
    }
}

/// An fsync takes twice as long after a write that allocates blocks, or first uses allocated ones.
fn extend_with_zeros(file: &File, length: u64) -> io::Result<()> {
    let zeros = vec![0; 1 << 20];
    (file.metadata()?.len()..length).step_by(zeros.len()).try_for_each(|offset| {
        file.write_all_at(&zeros[..zeros.len().min((length - offset) as usize)], offset)
    })
}

/// Returns `length` bytes of `buffer` at an address that direct I/O accepts.
fn get_aligned_slice(buffer: &mut Vec<u8>, length: usize) -> &mut [u8] {
    buffer.resize(buffer.len().max(length + SECTOR_BYTES), 0);
    let start = buffer.as_ptr().align_offset(SECTOR_BYTES);
    &mut buffer[start..start + length]
}

#[async_trait]
impl DurableFile for SystemDurableFile {
    fn get_capacity_bytes(&self) -> u64 {
        self.capacity_bytes
    }

    async fn read_at(&self, offset: u64, length: usize) -> io::Result<Bytes> {
        let file = self.file.clone();
        let skipped_bytes = offset as usize % SECTOR_BYTES;
        let start = offset - skipped_bytes as u64;
        let padded_length = (skipped_bytes + length).next_multiple_of(SECTOR_BYTES);
        // Each of the many blocking threads would keep allocator pages of its own for every size.
        let mut buffer = vec![0; padded_length + SECTOR_BYTES];
        let read = spawn_blocking(move || {
            let sectors = get_aligned_slice(&mut buffer, padded_length);
            let stored_bytes = file.metadata()?.len().saturating_sub(start) as usize;
            let read_length = padded_length.min(stored_bytes / SECTOR_BYTES * SECTOR_BYTES);
            file.read_exact_at(&mut sectors[..read_length], start).map(|()| buffer)
        });
        let mut buffer = read.await??;
        let sectors = get_aligned_slice(&mut buffer, padded_length);
        Ok(Bytes::copy_from_slice(&sectors[skipped_bytes..][..length]))
    }

    async fn write_and_sync(&self, writes: Vec<SectorWrite>) -> io::Result<()> {
        request_yields();
        let (file, buffer) = (self.file.clone(), self.write_buffer.clone());
        let write_blocking = move || {
            let mut buffer = buffer.lock();
            for write in writes {
                let sectors = get_aligned_slice(&mut buffer, write.get_padded_length());
                write.copy_to(sectors);
                file.write_all_at(sectors, write.offset)?;
            }
            file.sync_data()
        };
        if IS_WRITER_THREAD.get() {
            write_blocking()
        } else {
            spawn_blocking(write_blocking).await?
        }
    }

    fn spawn_writer(&self, _runtime: &Runtime, writer: BoxFuture<'static, ()>) -> Task<()> {
        let ((remote, task), handle) = (writer.remote_handle(), tokio::runtime::Handle::current());
        let thread = std::thread::Builder::new().name("replica-writer".to_owned());
        let run_writer = move || {
            IS_WRITER_THREAD.set(true);
            // The caller may be pinned to one CPU, unlike the main thread. A failure costs only latency.
            _ = sched_getaffinity(Some(rustix::process::getpid()))
                .and_then(|cpus| sched_setaffinity(None, &cpus));
            handle.block_on(remote);
        };
        thread.spawn(run_writer).expect("cannot start the replica writer thread");
        task
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn writer_blocks_only_its_own_thread() {
        let directory = tempfile::tempdir().unwrap();
        let file = Arc::new(SystemDurableFile::open(&directory.path().join("file"), 4096).unwrap());
        let (writer_file, test_thread) = (file.clone(), std::thread::current().id());
        let writer = async move {
            assert_ne!(std::thread::current().id(), test_thread);
            let write = SectorWrite { offset: 0, parts: vec!["abc".into()] };
            writer_file.write_and_sync(vec![write]).await.unwrap();
        };
        file.spawn_writer(&crate::system::create_runtime(), writer.boxed()).await;
        assert_eq!(file.read_at(0, 3).await.unwrap(), "abc");
    }

    #[tokio::test]
    async fn reopened_file_has_padded_writes_and_zeros_elsewhere() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("replicas");
        let file = SystemDurableFile::open(&path, 1 << 20).unwrap();
        let error = SystemDurableFile::open(&path, 1 << 20).err().unwrap();
        assert_eq!(error.kind(), io::ErrorKind::WouldBlock);
        for parts in [vec![vec![9; 4096].into()], vec!["ab".into(), "c".into()]] {
            file.write_and_sync(vec![SectorWrite { offset: 4096, parts }]).await.unwrap();
        }
        drop(file);
        let file = SystemDurableFile::open(&path, 1 << 20).unwrap();
        assert_eq!(file.read_at(4095, 5).await.unwrap(), "\0abc\0");
        assert_eq!(file.read_at(8190, 5000).await.unwrap(), vec![0; 5000]);
    }
}
