use std::fs::File;
use std::io::{self, IoSliceMut};
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::Path;
use std::sync::Arc;

use async_trait::async_trait;
use bytes::Bytes;
use rustix::io::{ReadWriteFlags, preadv2};
use tokio::task::spawn_blocking;

use crate::Disk;

/// A file that only this process and its user can use.
pub struct FileDisk(Arc<File>);

impl FileDisk {
    /// Opens or creates the file. Fails with `WouldBlock` if another process has it open.
    pub fn open(path: &Path) -> io::Result<Self> {
        Ok(open_exclusive_file(path)?.into())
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
        Self(Arc::new(file))
    }
}

#[async_trait]
impl Disk for FileDisk {
    async fn read_at(&self, offset: u64, length: usize) -> io::Result<Bytes> {
        let mut buffer = vec![0; length];
        // Data in the page cache needs no hand-over to a blocking thread.
        let slices = &mut [IoSliceMut::new(&mut buffer)];
        if preadv2(&self.0, slices, offset, ReadWriteFlags::NOWAIT) == Ok(length) {
            return Ok(buffer.into());
        }
        let file = self.0.clone();
        spawn_blocking(move || file.read_exact_at(&mut buffer, offset).map(|()| buffer.into()))
            .await?
    }

    async fn write_at(&self, offset: u64, data: Bytes) -> io::Result<()> {
        let file = self.0.clone();
        spawn_blocking(move || file.write_all_at(&data, offset)).await?
    }
}
