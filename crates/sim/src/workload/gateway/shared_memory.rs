//! The memory of a host that outlives its gateway processes.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use parking_lot::Mutex;
use snapdisk_attach::SharedMemory;

#[derive(Clone, Default)]
pub(in crate::workload) struct SimulatedMemory(Arc<Mutex<Vec<u8>>>, Arc<AtomicBool>);

impl SimulatedMemory {
    /// Returns the memory of a clone of the host.
    pub fn copy_content(&self) -> Self {
        Self(Arc::new(Mutex::new(self.0.lock().clone())), Arc::default())
    }

    /// Full memory does not grow.
    pub fn set_full(&self, is_full: bool) {
        self.1.store(is_full, Ordering::Relaxed);
    }
}

impl SharedMemory for SimulatedMemory {
    fn map_bytes(&mut self, _capacity_bytes: u64) -> io::Result<u64> {
        Ok(self.0.lock().len() as u64)
    }

    fn set_allocated_bytes(&mut self, allocated_bytes: u64) -> io::Result<()> {
        if self.1.load(Ordering::Relaxed) && allocated_bytes as usize > self.0.lock().len() {
            return Err(io::ErrorKind::StorageFull.into());
        }
        self.0.lock().resize(allocated_bytes as usize, 0);
        Ok(())
    }

    fn read_bytes(&self, offset: u64, buffer: &mut [u8]) {
        buffer.copy_from_slice(&self.0.lock()[offset as usize..][..buffer.len()]);
    }

    fn write_bytes(&mut self, offset: u64, data: &[u8]) {
        self.0.lock()[offset as usize..][..data.len()].copy_from_slice(data);
    }

    fn store_word(&mut self, offset: u64, value: u64) {
        self.write_bytes(offset, &value.to_ne_bytes());
    }
}
