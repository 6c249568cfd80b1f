//! The state directory of a gateway's host.

use std::io;
use std::sync::Arc;

use parking_lot::Mutex;
use snapdisk_attach::SharedMemory;

#[derive(Clone)]
pub struct TestMemory {
    content: Arc<Mutex<Vec<u8>>>,
    max_bytes: u64,
}

impl Default for TestMemory {
    fn default() -> Self {
        Self::with_max_bytes(u64::MAX)
    }
}

impl TestMemory {
    pub fn with_max_bytes(max_bytes: u64) -> Self {
        Self { content: Arc::default(), max_bytes }
    }

    pub fn copy_content(&self) -> Self {
        Self { content: Arc::new(Mutex::new(self.content.lock().clone())), ..*self }
    }
}

impl SharedMemory for TestMemory {
    fn map_bytes(&mut self, _capacity_bytes: u64) -> io::Result<u64> {
        Ok(self.content.lock().len() as u64)
    }

    fn set_allocated_bytes(&mut self, allocated_bytes: u64) -> io::Result<()> {
        if allocated_bytes > self.max_bytes {
            return Err(io::ErrorKind::StorageFull.into());
        }
        self.content.lock().resize(allocated_bytes as usize, 0);
        Ok(())
    }

    fn read_bytes(&self, offset: u64, buffer: &mut [u8]) {
        buffer.copy_from_slice(&self.content.lock()[offset as usize..][..buffer.len()]);
    }

    fn write_bytes(&mut self, offset: u64, data: &[u8]) {
        self.content.lock()[offset as usize..][..data.len()].copy_from_slice(data);
    }

    fn store_word(&mut self, offset: u64, value: u64) {
        self.write_bytes(offset, &value.to_ne_bytes());
    }
}
