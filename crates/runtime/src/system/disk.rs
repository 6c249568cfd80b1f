use std::fs::File;
use std::io::{self, IoSliceMut};
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::Path;
use std::sync::Arc;

use async_trait::async_trait;
use bytes::Bytes;
use rustix::io::{ReadWriteFlags, preadv2};
use tokio::task::spawn_blocking;

use super::write_back::PacedWriter;
use crate::Disk;

/// A file that only this process and its user can use.
pub struct FileDisk {
    file: Arc<File>,
    paced_writer: Option<PacedWriter>,
}

impl FileDisk {
    /// Opens or creates the file. Fails with `WouldBlock` if another process has it open.
    pub fn open(path: &Path) -> io::Result<Self> {
        Ok(open_exclusive_file(path)?.into())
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
        Self { file: Arc::new(file), paced_writer: None }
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
        spawn_blocking(move || file.read_exact_at(&mut buffer, offset).map(|()| buffer.into()))
            .await?
    }

    async fn write_at(&self, offset: u64, data: Bytes) -> io::Result<()> {
        let (file, paced_writer) = (self.file.clone(), self.paced_writer.clone());
        spawn_blocking(move || match paced_writer {
            Some(writer) => writer.write_at(offset, &data),
            None => file.write_all_at(&data, offset),
        })
        .await?
    }
}
