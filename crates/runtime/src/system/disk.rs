use std::fs::File;
use std::io::{self, IoSliceMut};
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::Path;
use std::sync::Arc;

use async_trait::async_trait;
use bytes::Bytes;
use rustix::fs::{OFlags, fcntl_setfl};
use rustix::io::{ReadWriteFlags, preadv2};
use tokio::sync::Semaphore;
use tokio::task::spawn_blocking;

use super::write_back::PacedWriter;
use crate::Disk;

/// A call on a hanging device keeps its thread after its timeout, and DNS lookups need the same pool.
const MAX_BLOCKING_CALL_COUNT: usize = 128;

/// A file that only this process and its user can use.
pub struct FileDisk {
    file: Arc<File>,
    paced_writer: Option<PacedWriter>,
    blocking_calls: Arc<Semaphore>,
}

impl FileDisk {
    /// Opens or creates the file. Fails with `WouldBlock` if another process has it open.
    pub fn open(path: &Path) -> io::Result<Self> {
        let file = open_exclusive_file(path)?;
        // Even a read from the page cache would wait for the device, to update the access time.
        // Only the file's owner may turn that off.
        fcntl_setfl(&file, OFlags::NOATIME).ok();
        Ok(file.into())
    }

    /// Frees the part of the file beyond `size_bytes`.
    pub fn limit_size(&self, size_bytes: u64) -> io::Result<()> {
        if self.file.metadata()?.len() > size_bytes {
            self.file.set_len(size_bytes)?;
        }
        Ok(())
    }

    async fn run_blocking<T: Send + 'static>(
        &self,
        call: impl FnOnce() -> io::Result<T> + Send + 'static,
    ) -> io::Result<T> {
        let permit = self.blocking_calls.clone().acquire_owned().await;
        spawn_blocking(move || {
            let _permit = permit;
            call()
        })
        .await?
    }

    /// Keeps the device's queue short, for a file that shares its device with fsynced files.
    pub fn pace_write_back(&mut self) -> io::Result<()> {
        self.paced_writer = Some(PacedWriter::start(self.file.clone())?);
        Ok(())
    }
}

pub(super) fn open_exclusive_file(path: &Path) -> io::Result<File> {
    let mut options = File::options();
    let file =
        options.read(true).write(true).create(true).truncate(false).mode(0o600).open(path)?;
    file.try_lock()?;
    Ok(file)
}

impl From<File> for FileDisk {
    fn from(file: File) -> Self {
        Self {
            file: Arc::new(file),
            paced_writer: None,
            blocking_calls: Arc::new(Semaphore::new(MAX_BLOCKING_CALL_COUNT)),
        }
    }
}

#[async_trait]
impl Disk for FileDisk {
    async fn read_at(&self, offset: u64, length: usize) -> io::Result<Bytes> {
        let mut buffer = vec![0; length];
        // Data in the page cache needs no hand-over to a blocking thread.
        let slices = &mut [IoSliceMut::new(&mut buffer)];
        if preadv2(&self.file, slices, offset, ReadWriteFlags::NOWAIT) == Ok(length) {
            return Ok(buffer.into());
        }
        let file = self.file.clone();
        self.run_blocking(move || file.read_exact_at(&mut buffer, offset).map(|()| buffer.into()))
            .await
    }

    async fn write_at(&self, offset: u64, data: Bytes) -> io::Result<()> {
        let (file, paced_writer) = (self.file.clone(), self.paced_writer.clone());
        self.run_blocking(move || match paced_writer {
            Some(writer) => writer.write_at(offset, &data),
            None => file.write_all_at(&data, offset),
        })
        .await
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use futures::FutureExt;

    use super::*;

    #[tokio::test]
    async fn cancelled_calls_on_a_hanging_device_leave_threads_for_other_work() {
        let disk = FileDisk::from(tempfile::tempfile().unwrap());
        let mut hanging_calls = Vec::new();
        for _ in 0..1000 {
            let (sender, receiver) = std::sync::mpsc::channel::<()>();
            tokio::task::unconstrained(disk.run_blocking(move || Ok(receiver.recv())))
                .now_or_never();
            hanging_calls.push(sender);
        }
        let other_work = tokio::time::timeout(Duration::from_secs(60), spawn_blocking(|| ()));
        other_work.await.unwrap().unwrap();
    }

    #[tokio::test]
    async fn read_does_not_update_the_access_time() {
        let file = tempfile::NamedTempFile::new().unwrap();
        let disk = FileDisk::open(file.path()).unwrap();
        disk.write_at(0, "data".into()).await.unwrap();
        let expected = std::time::SystemTime::UNIX_EPOCH;
        file.as_file().set_times(std::fs::FileTimes::new().set_accessed(expected)).unwrap();
        disk.read_at(0, 4).await.unwrap();
        assert_eq!(file.as_file().metadata().unwrap().accessed().unwrap(), expected);
    }
}
