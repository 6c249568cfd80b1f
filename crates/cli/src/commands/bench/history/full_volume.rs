//! Volumes whose span is full of data, and which overwrite scattered blocks on each day.
//!
//! The days before the oldest snapshot leave garbage in every segment. One further snapshot keeps
//! that garbage live until the measurement, so that no background collection precedes it.

use anyhow::{Result, ensure};
use futures::{StreamExt, TryStreamExt, stream};
use snapdisk_api::{CreateVolumeRequest, DurabilityClass};
use snapdisk_workload::{BLOCK_BYTES, Content, Pattern};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::{Cluster, Export, get_snapshot_name};

const EXPIRED_SNAPSHOT: &str = "expired";
const BLOCKS_PER_CHUNK: u64 = 256;
const MAX_CONCURRENT_CHUNKS: usize = 16;
const MAX_CONCURRENT_BLOCK_WRITES: usize = 128;
const VERIFIED_CHUNK_COUNT: usize = 2;
/// Sorting by the wrapping product with this odd number shuffles the blocks.
const SCATTER_FACTOR: u64 = 11_400_714_819_323_198_549;

#[derive(Clone)]
pub struct FullVolume {
    pub name: String,
    pub index: u64,
    pub size_bytes: u64,
    pub block_count: u64,
    pub durability: Option<DurabilityClass>,
    /// As many days have expired.
    pub snapshot_count: u64,
    pub churn_percent: u64,
}

impl FullVolume {
    pub async fn fill(&self, cluster: &Cluster) -> Result<()> {
        let Self { name, size_bytes, durability, snapshot_count, .. } = self.clone();
        let request = CreateVolumeRequest { name, size_bytes, durability, ..Default::default() };
        let info = cluster.client.create_volume(&request).await?;
        let export = &cluster.open_export(&info.export_name).await?;
        stream::iter((0..self.block_count).step_by(BLOCKS_PER_CHUNK as usize))
            .map(|block| self.write_blocks(export, 0, block, self.get_chunk_length(block)))
            .buffer_unordered(MAX_CONCURRENT_CHUNKS)
            .try_collect::<()>()
            .await?;
        cluster.create_snapshot(&self.name, EXPIRED_SNAPSHOT).await?;
        for day in 1..=2 * snapshot_count {
            let mut blocks: Vec<_> =
                (0..self.block_count).filter(|&block| self.is_written(block, day)).collect();
            blocks.sort_unstable_by_key(|block| block.wrapping_mul(SCATTER_FACTOR));
            stream::iter(blocks)
                .map(|block| self.write_blocks(export, day, block, 1))
                .buffer_unordered(MAX_CONCURRENT_BLOCK_WRITES)
                .try_collect::<()>()
                .await?;
            if let Some(index) = day.checked_sub(snapshot_count + 1) {
                cluster.create_snapshot(&self.name, &get_snapshot_name(index)).await?;
            }
        }
        Ok(())
    }

    pub async fn delete_expired_snapshot(&self, cluster: &Cluster) -> Result<()> {
        Ok(cluster.client.delete_snapshot(&self.name, EXPIRED_SNAPSHOT).await?)
    }

    /// Reads a sample of the snapshot with `snapshot_index` or, for `None`, of the volume.
    pub async fn verify_sample(
        &self,
        cluster: &Cluster,
        snapshot_index: Option<u64>,
    ) -> Result<()> {
        let export = cluster.open_snapshot_or_volume(&self.name, snapshot_index).await?;
        let last_day =
            self.snapshot_count + snapshot_index.map_or(self.snapshot_count, |it| it + 1);
        for _ in 0..VERIFIED_CHUNK_COUNT {
            let first_block = cluster.runtime.random_u64() % self.block_count;
            let length = self.get_chunk_length(first_block) * BLOCK_BYTES;
            let data = export.client.read(first_block * BLOCK_BYTES, length as u32).await?;
            for (block, data) in (first_block..).zip(data.chunks(BLOCK_BYTES as usize)) {
                let day = (1..=last_day).rfind(|&day| self.is_written(block, day)).unwrap_or(0);
                let offset = block * BLOCK_BYTES;
                let is_correct = self.get_content(day).matches(offset, data);
                ensure!(is_correct, "{} returned wrong data at offset {offset}", export.name);
            }
        }
        Ok(())
    }

    async fn write_blocks(
        &self,
        export: &Export,
        day: u64,
        first_block: u64,
        block_count: u64,
    ) -> Result<()> {
        let offset = first_block * BLOCK_BYTES;
        let data = self.get_content(day).generate(offset, (block_count * BLOCK_BYTES) as usize);
        export.client.write(offset, data.into()).await?;
        Ok(())
    }

    fn get_chunk_length(&self, first_block: u64) -> u64 {
        BLOCKS_PER_CHUNK.min(self.block_count - first_block)
    }

    fn get_content(&self, day: u64) -> Content {
        Content { tag: self.index << 32 | day, pattern: Pattern::HalfCompressible }
    }

    fn is_written(&self, block: u64, day: u64) -> bool {
        xxh3_64_with_seed(&block.to_le_bytes(), self.get_content(day).tag) % 100
            < self.churn_percent
    }
}
