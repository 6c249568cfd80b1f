//! A replica file in memory, which tells synced writes from unsynced ones.

use std::io;
use std::sync::Arc;

use async_trait::async_trait;
use bytes::Bytes;
use parking_lot::Mutex;
use snapdisk_runtime::{DurableFile, SECTOR_BYTES, SectorWrite};

use crate::{DiskFaults, DiskImage, Random, SimulatedDisk, Simulation};

/// Of [`DiskFaults`], `torn_write_probability` does not apply: only unsynced writes are torn.
pub struct SimulatedDurableFile {
    /// Has the content that reads return, unsynced writes included.
    disk: Arc<SimulatedDisk>,
    random: Random,
    capacity_bytes: u64,
    /// The offset and the previous content of each sector that was written after the last fsync.
    unsynced_sectors: Mutex<Vec<(usize, Vec<u8>)>>,
}

impl SimulatedDurableFile {
    pub fn new(simulation: &Simulation, capacity_bytes: u64) -> Arc<Self> {
        Arc::new(Self {
            disk: SimulatedDisk::new(simulation),
            random: simulation.create_random(),
            capacity_bytes,
            unsynced_sectors: Mutex::default(),
        })
    }

    pub fn set_faults(&self, faults: DiskFaults) {
        self.disk.set_faults(faults);
    }

    pub fn get_image(&self) -> DiskImage {
        self.disk.get_image()
    }

    /// Replaces the content: an earlier image rolls the file back, and the default wipes it.
    pub fn set_image(&self, image: DiskImage) {
        self.unsynced_sectors.lock().clear();
        self.disk.set_image(image);
    }

    /// Keeps, reverts or tears each sector that was written after the last fsync.
    pub fn lose_power(&self) {
        let content = &mut self.disk.image.lock().0;
        for (offset, previous) in self.unsynced_sectors.lock().drain(..).rev() {
            let torn_length = self.random.draw_index(SECTOR_BYTES);
            let kept_length = self.random.pick_item(&[0, 0, torn_length, SECTOR_BYTES]);
            content[offset..][kept_length..SECTOR_BYTES].copy_from_slice(&previous[kept_length..]);
        }
    }

    /// Flips a bit of a random byte that is not zero, and so not padding.
    pub fn corrupt_byte(&self) {
        let content = &mut self.disk.image.lock().0;
        let count = content.iter().filter(|&&byte| byte != 0).count();
        let index = self.random.draw_index(count.max(1));
        if let Some(byte) = content.iter_mut().filter(|byte| **byte != 0).nth(index) {
            *byte ^= 1 << self.random.draw_index(8);
        }
    }
}

#[async_trait]
impl DurableFile for SimulatedDurableFile {
    fn get_capacity_bytes(&self) -> u64 {
        self.capacity_bytes
    }

    async fn read_at(&self, offset: u64, length: usize) -> io::Result<Bytes> {
        let faults = self.disk.start_request().await?;
        let image = self.disk.image.lock();
        let stored = image.0.get(offset as usize..).unwrap_or_default();
        let mut data = stored[..length.min(stored.len())].to_vec();
        data.resize(length, 0);
        Ok(self.disk.finish_read(data, &faults))
    }

    async fn write_and_sync(&self, writes: Vec<SectorWrite>) -> io::Result<()> {
        for write in writes {
            let range = write.offset as usize..write.offset as usize + write.get_padded_length();
            assert!(range.start.is_multiple_of(SECTOR_BYTES), "unaligned write {range:?}");
            assert!(
                range.end as u64 <= self.capacity_bytes,
                "write {range:?} exceeds the capacity"
            );
            let content = &mut self.disk.image.lock().0;
            content.resize(content.len().max(range.end), 0);
            let offsets = range.clone().step_by(SECTOR_BYTES);
            let sectors =
                offsets.map(|offset| (offset, content[offset..][..SECTOR_BYTES].to_vec()));
            self.unsynced_sectors.lock().extend(sectors);
            write.copy_to(&mut content[range]);
        }
        let result = match self.disk.start_request().await {
            Ok(faults) if faults.is_full => Err(io::ErrorKind::StorageFull.into()),
            result => result.map(drop),
        };
        match result {
            Ok(()) => self.unsynced_sectors.lock().clear(),
            Err(_) => self.lose_power(),
        }
        result
    }
}
