//! Reads a snapshot at byte granularity.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use parking_lot::Mutex;
use snapdisk_format::manifest::{Manifest, Snapshot};
use snapdisk_format::root::Root;
use snapdisk_format::{BLOCK_SIZE, SnapshotId, VolumeId};
use snapdisk_records::{ObjectError, read_snapshot_source};

use super::VolumeReader;
use crate::block_range::{clip_to_request, get_covering_blocks, slice_request};
use crate::object_cache::ObjectCache;
use crate::reader::rejection::retry_rejected_read;

/// The caller checks each range against [`SnapshotReader::get_size_bytes`]. A read consults only
/// the roots of this snapshot, so it fails with [`ObjectError::Missing`] once that is collected.
#[derive(Clone)]
pub struct SnapshotReader {
    reader: VolumeReader,
    volume: VolumeId,
    snapshot: SnapshotId,
    root: Arc<Mutex<Root>>,
    size_bytes: u64,
    /// Keeps a temporary snapshot from expiring.
    _registration: Option<Arc<()>>,
}

impl SnapshotReader {
    /// For an encrypted volume, `object_cache` must be a result of [`ObjectCache::assign_key`].
    pub fn new(object_cache: ObjectCache, volume: VolumeId, snapshot: &Snapshot) -> Self {
        let register = || object_cache.get_open_snapshots().register_reader(volume, snapshot.id);
        Self {
            _registration: snapshot.is_temporary.then(register),
            reader: VolumeReader::create_reader(object_cache.assign_volume(volume), None, None),
            volume,
            snapshot: snapshot.id,
            root: Arc::new(Mutex::new(snapshot.root.clone())),
            size_bytes: snapshot.size_bytes,
        }
    }

    /// Like [`Self::new`], but loads the key of an encrypted volume.
    pub async fn open_snapshot(
        object_cache: &ObjectCache,
        manifest: &Manifest,
        snapshot: &Snapshot,
    ) -> Result<Self, ObjectError> {
        let reader = Self::new(object_cache.assign_key(manifest), manifest.id, snapshot);
        reader.reader.get_object_cache().load_key().await?;
        Ok(reader)
    }

    /// See [`VolumeReader::clear_miss_history`].
    pub fn clear_miss_history(&self) {
        self.reader.clear_miss_history();
    }

    pub fn get_volume_id(&self) -> VolumeId {
        self.volume
    }

    pub fn get_size_bytes(&self) -> u64 {
        self.size_bytes
    }

    pub async fn read(&self, offset: u64, length: u32) -> Result<Bytes, ObjectError> {
        let blocks = get_covering_blocks(offset, length.into());
        let first_block = blocks.start;
        let read = |root: Root| {
            let blocks = blocks.clone();
            async move {
                let mut output = vec![0; (blocks.end - first_block) as usize * BLOCK_SIZE];
                self.reader.read(&root, &[blocks], first_block, &mut output).await.map(|()| output)
            }
        };
        let output = self.read_current_root(read).await?;
        Ok(slice_request(output.into(), offset, length))
    }

    /// Returns the ascending byte ranges within the given one that may hold data.
    pub async fn get_data_ranges(
        &self,
        offset: u64,
        length: u64,
    ) -> Result<Vec<Range<u64>>, ObjectError> {
        let blocks = get_covering_blocks(offset, length);
        let read = |root: Root| {
            let blocks = blocks.clone();
            async move { self.reader.get_mapped_ranges(&root, blocks).await }
        };
        Ok(clip_to_request(self.read_current_root(read).await?, offset, length))
    }

    pub async fn prefetch(&self, offset: u64, length: u64) {
        self.reader.prefetch(&self.get_root(), get_covering_blocks(offset, length)).await;
    }

    fn get_root(&self) -> Root {
        self.root.lock().clone()
    }

    /// Repeats `read` if compaction has given the snapshot a new root, and the old one is gone.
    async fn read_current_root<T, F: Future<Output = Result<T, ObjectError>>>(
        &self,
        read: impl Fn(Root) -> F,
    ) -> Result<T, ObjectError> {
        let object_cache = &self.reader.0.object_cache;
        let runtime = object_cache.get_runtime();
        loop {
            let root = self.get_root();
            let error = match retry_rejected_read(object_cache, || read(root.clone())).await {
                Err(error @ ObjectError::Missing { .. }) => error,
                result => return result,
            };
            let read_manifest = || read_snapshot_source(object_cache.get_store(), self.volume);
            let manifest = Box::pin(retry_rejected_read(object_cache, read_manifest)).await?;
            let snapshot = manifest.find_snapshot(self.snapshot).filter(|found| found.root != root);
            *self.root.lock() = snapshot.ok_or(error)?.root.clone();
            runtime.mark_coverage("snapshot_root_replaced");
        }
    }
}
