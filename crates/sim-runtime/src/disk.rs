//! A cache file in memory that can be slow, full, corrupt, stale or wiped.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use parking_lot::Mutex;
use snapdisk_runtime::Disk;

use crate::scheduler::Scheduler;
use crate::{Random, Simulation};

/// The default is a disk that never fails and takes no time.
#[derive(Clone, Debug, Default)]
pub struct DiskFaults {
    pub max_latency: Duration,
    /// Writes fail with `StorageFull`.
    pub is_full: bool,
    pub error_probability: f64,
    /// A read returns a flipped bit.
    pub corruption_probability: f64,
    /// A write reports success, but only a prefix of it (possibly empty) is stored.
    pub torn_write_probability: f64,
}

/// The content of a disk. The default is an empty file.
#[derive(Clone, Default)]
pub struct DiskImage(pub(crate) Vec<u8>);

pub struct SimulatedDisk {
    scheduler: Arc<Scheduler>,
    random: Random,
    faults: Mutex<DiskFaults>,
    pub(crate) image: Mutex<DiskImage>,
}

impl SimulatedDisk {
    pub fn new(simulation: &Simulation) -> Arc<Self> {
        Arc::new(Self {
            scheduler: simulation.scheduler.clone(),
            random: simulation.create_random(),
            faults: Mutex::default(),
            image: Mutex::default(),
        })
    }

    pub fn set_faults(&self, faults: DiskFaults) {
        *self.faults.lock() = faults;
    }

    pub fn get_image(&self) -> DiskImage {
        self.image.lock().clone()
    }

    /// Replaces the content: an earlier image makes the disk stale, and the default wipes it.
    pub fn set_image(&self, image: DiskImage) {
        *self.image.lock() = image;
    }

    pub(crate) async fn start_request(&self) -> io::Result<DiskFaults> {
        let faults = self.faults.lock().clone();
        let latency = self.random.draw_duration(faults.max_latency / 64..=faults.max_latency);
        self.scheduler.sleep(latency).await;
        if self.random.draw_bool(faults.error_probability) {
            return Err(io::Error::other("simulated disk error"));
        }
        Ok(faults)
    }

    pub(crate) fn finish_read(&self, mut data: Vec<u8>, faults: &DiskFaults) -> Bytes {
        let length = data.len();
        if length > 0 && self.random.draw_bool(faults.corruption_probability) {
            data[self.random.draw_index(length)] ^= 1 << self.random.draw_index(8);
        }
        data.into()
    }
}

#[async_trait]
impl Disk for SimulatedDisk {
    async fn read_at(&self, offset: u64, length: usize) -> io::Result<Bytes> {
        let faults = self.start_request().await?;
        let image = self.image.lock();
        let range = offset as usize..offset as usize + length;
        let data = image.0.get(range).ok_or(io::ErrorKind::UnexpectedEof)?.to_vec();
        Ok(self.finish_read(data, &faults))
    }

    async fn write_at(&self, offset: u64, mut data: Bytes) -> io::Result<()> {
        let faults = self.start_request().await?;
        if faults.is_full {
            return Err(io::ErrorKind::StorageFull.into());
        }
        if self.random.draw_bool(faults.torn_write_probability) {
            data.truncate(self.random.draw_index(data.len() + 1));
        }
        let content = &mut self.image.lock().0;
        let end = offset as usize + data.len();
        content.resize(content.len().max(end), 0);
        content[offset as usize..end].copy_from_slice(&data);
        Ok(())
    }
}
