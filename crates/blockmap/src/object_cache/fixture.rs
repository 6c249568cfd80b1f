//! A simulated store with 50 ms of latency, for the tests of the object cache, the map and the reader.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use snapdisk_emulator::{FaultConfig, FaultyStore, MemoryStore};
use snapdisk_format::root::Root;
use snapdisk_format::{BLOCK_SIZE, BlockIndex, Epoch, SegmentId, SegmentPosition, VolumeId};
use snapdisk_runtime::{Disk, Runtime};
use snapdisk_sim_runtime::{SimulatedDisk, Simulation};
use snapdisk_store::{Store, StoreConfig};

use super::{ObjectCache, ObjectCacheConfig};
use crate::map::{Change, Relocation, write_root};

pub(crate) const LATENCY: Duration = Duration::from_millis(50);
pub(crate) const VOLUME: VolumeId = VolumeId(1);

pub(crate) struct Fixture {
    pub(crate) runtime: Runtime,
    pub(crate) store: Store,
    pub(crate) objects: Arc<MemoryStore>,
    segment_count: AtomicU64,
}

impl Fixture {
    pub(crate) fn new(simulation: &Simulation) -> Self {
        Self::from_runtime(simulation.get_runtime())
    }

    pub(crate) fn from_runtime(runtime: Runtime) -> Self {
        let objects = Arc::new(MemoryStore::new());
        let faults = FaultConfig { latency: LATENCY, ..FaultConfig::default() };
        let backend = Arc::new(FaultyStore::new(runtime.clone(), objects.clone(), faults));
        let store = Store::new(runtime.clone(), backend, StoreConfig::default());
        Self { runtime, store, objects, segment_count: AtomicU64::new(0) }
    }

    pub(crate) async fn open_cache(
        &self,
        config: ObjectCacheConfig,
        disk: Option<&Arc<SimulatedDisk>>,
    ) -> ObjectCache {
        let disk = disk.map(|disk| disk.clone() as Arc<dyn Disk>);
        ObjectCache::open(self.runtime.clone(), self.store.clone(), config, disk).await
    }

    /// Opens an empty object cache with the default sizes and no disk.
    pub(crate) async fn open_cold_cache(&self) -> ObjectCache {
        self.open_cache(ObjectCacheConfig::default(), None).await
    }

    pub(crate) fn allocate_segment(&self) -> SegmentId {
        let count = self.segment_count.fetch_add(1, Ordering::Relaxed);
        let sequence = SegmentPosition::create_first_sequence(0) + count % 10;
        let position = SegmentPosition { epoch: Epoch(count / 10), sequence };
        SegmentId { volume: VOLUME, position }
    }

    pub(crate) async fn write_changes(
        &self,
        object_cache: &ObjectCache,
        base: &Root,
        changes: Vec<Change>,
    ) -> Root {
        let allocate = || self.allocate_segment();
        write_root(object_cache, base, changes, &Relocation::default(), &allocate).await.unwrap()
    }

    /// Returns the output of `future`, and how many store round trips it took in sequence.
    pub(crate) async fn count_round_trips<T>(&self, future: impl Future<Output = T>) -> (T, u128) {
        let start = self.runtime.now();
        let output = future.await;
        (output, (self.runtime.now() - start).as_micros() / LATENCY.as_micros())
    }
}

/// Returns compressible content that identifies each block and `version`. Version 0 is zeros.
pub(crate) fn create_content(blocks: Range<u64>, version: u64) -> Vec<u8> {
    let mut content = vec![0; (blocks.end - blocks.start) as usize * BLOCK_SIZE];
    for (block, bytes) in blocks.zip(content.chunks_mut(BLOCK_SIZE)).filter(|_| version > 0) {
        bytes[..8].copy_from_slice(&block.to_le_bytes());
        bytes[8..16].copy_from_slice(&version.to_le_bytes());
    }
    content
}

pub(crate) fn create_raw_change(blocks: Range<u64>, version: u64) -> Change {
    Change::Raw {
        first_block: BlockIndex(blocks.start),
        data: create_content(blocks, version).into(),
        key: None,
    }
}
