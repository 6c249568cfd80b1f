use std::ops::Range;
use std::time::Duration;

use futures::FutureExt;
use futures::future::{BoxFuture, join_all};
use snapdisk_format::block::ObjectBuilder;
use snapdisk_format::{BLOCK_SIZE, BlockIndex, DecodeError, EntryNumber, Location, LogId};
use snapdisk_sim_runtime::{DiskFaults, SimulatedDisk, Simulation};

use super::fixture::{Fixture, create_content};
use super::*;

type Blocks = Vec<(BlockIndex, Location)>;

/// Returns an uncompressed object.
fn build_object(object: ObjectId, blocks: Range<u64>) -> (Bytes, Blocks) {
    let mut builder = ObjectBuilder::new(object, 0, false);
    let append = |block: BlockIndex| {
        (block, builder.append_block(block, &create_content(block.0..block.0 + 1, 1)))
    };
    let blocks = blocks.map(BlockIndex).map(append).collect();
    (builder.finish(), blocks)
}

async fn upload_blocks(
    fixture: &Fixture,
    object_cache: &ObjectCache,
    blocks: Range<u64>,
) -> Blocks {
    let segment = fixture.allocate_segment();
    let (bytes, blocks) = build_object(ObjectId::Segment(segment), blocks);
    object_cache.upload_segment(segment, bytes).await.unwrap();
    fixture.runtime.sleep(Duration::from_millis(10)).await;
    blocks
}

/// Reads consecutive blocks, and checks their content.
async fn check_blocks(object_cache: &ObjectCache, blocks: &[(BlockIndex, Location)]) {
    let BlockIndex(first_block) = blocks[0].0;
    let mut output = vec![0; blocks.len() * BLOCK_SIZE];
    object_cache.read_blocks(blocks, BlockIndex(first_block), &mut output).await.unwrap();
    assert!(output == create_content(first_block..first_block + blocks.len() as u64, 1));
}

fn create_disk_only_config() -> ObjectCacheConfig {
    ObjectCacheConfig {
        memory_cache_bytes: 0,
        disk_cache_bytes: 1 << 20,
        ..ObjectCacheConfig::default()
    }
}

#[test]
fn concurrent_misses_share_one_get_that_survives_cancellation() {
    Simulation::run(0, async |simulation| {
        let fixture = Fixture::new(&simulation);
        let blocks = upload_blocks(&fixture, &fixture.open_cold_cache().await, 0..64).await;
        let object_cache = fixture.open_cold_cache().await;
        assert!(check_blocks(&object_cache, &blocks).now_or_never().is_none());
        join_all(blocks.chunks(4).map(|blocks| check_blocks(&object_cache, blocks))).await;
        assert!(check_blocks(&object_cache, &blocks).now_or_never().is_some());
        assert_eq!(object_cache.get_statistics().demand_get_count, 1);
    });
}

#[test]
fn scans_and_log_entries_do_not_evict_blocks_of_small_reads() {
    Simulation::run(0, async |simulation| {
        let fixture = Fixture::new(&simulation);
        let config =
            ObjectCacheConfig { memory_cache_bytes: 4 << 20, ..ObjectCacheConfig::default() };
        let object_cache = fixture.open_cache(config, None).await;
        let first_blocks = upload_blocks(&fixture, &object_cache, 0..8).await;
        check_blocks(&object_cache, &first_blocks[..4]).await;
        let mut last_blocks = Vec::new();
        for _ in 0..40 {
            last_blocks = upload_blocks(&fixture, &object_cache, 0..64).await;
            check_blocks(&object_cache, &last_blocks).await;
        }
        for number in (0..40).map(EntryNumber) {
            let entry = ObjectId::LogEntry { log: LogId(1), number };
            object_cache.cache_object(entry, build_object(entry, 0..64).0);
        }
        check_blocks(&object_cache, &first_blocks[..4]).await;
        check_blocks(&object_cache, &last_blocks).await;
        assert_eq!(object_cache.get_statistics().demand_get_count, 0);
        check_blocks(&object_cache, &first_blocks[4..]).await;
        assert_eq!(object_cache.get_statistics().demand_get_count, 1);
    });
}

#[test]
fn disk_keeps_the_newest_extents_across_restarts() {
    Simulation::run(0, async |simulation| {
        let (fixture, disk) = (Fixture::new(&simulation), SimulatedDisk::new(&simulation));
        let mut segments = Vec::new();
        // The data area wraps in the first and the last round, and the directory in the second.
        for (block_count, segment_count) in [(20, 15), (1, 100), (13, 40)] {
            let object_cache = fixture.open_cache(create_disk_only_config(), Some(&disk)).await;
            for _ in 0..segment_count {
                segments.push(upload_blocks(&fixture, &object_cache, 0..block_count).await);
            }
            let object_cache = fixture.open_cache(create_disk_only_config(), Some(&disk)).await;
            for blocks in segments.iter().rev().take(8) {
                check_blocks(&object_cache, blocks).await;
            }
            assert_eq!(object_cache.get_statistics().demand_get_count, 0);
            check_blocks(&object_cache, &segments[segments.len() - segment_count]).await;
            assert_eq!(object_cache.get_statistics().demand_get_count, 1);
        }
        assert_eq!(simulation.get_event_counts().get("stored_bytes_failed_verification"), None);
    });
}

#[test]
fn faulty_disk_never_changes_a_result() {
    let hour = Duration::from_secs(3600);
    let cases = [
        (DiskFaults { is_full: true, ..DiskFaults::default() }, "disk_cache_write_failed"),
        (DiskFaults { error_probability: 0.3, ..DiskFaults::default() }, "disk_cache_read_failed"),
        (DiskFaults { max_latency: hour, ..DiskFaults::default() }, "disk_cache_read_timed_out"),
        (
            DiskFaults { corruption_probability: 0.5, ..DiskFaults::default() },
            "stored_bytes_failed_verification",
        ),
        (
            DiskFaults { torn_write_probability: 0.5, ..DiskFaults::default() },
            "stored_bytes_failed_verification",
        ),
    ];
    for (faults, expected_event) in cases {
        Simulation::run(0, async |simulation| {
            let (fixture, disk) = (Fixture::new(&simulation), SimulatedDisk::new(&simulation));
            let mut object_cache = fixture.open_cache(create_disk_only_config(), Some(&disk)).await;
            let mut segments = vec![upload_blocks(&fixture, &object_cache, 0..10).await];
            disk.set_faults(faults);
            for round in 0..30 {
                segments.push(upload_blocks(&fixture, &object_cache, 0..10).await);
                for blocks in segments.iter().rev().take(5) {
                    let read = check_blocks(&object_cache, blocks);
                    fixture.runtime.timeout(Duration::from_secs(1), read).await.unwrap();
                }
                if round % 10 == 9 {
                    let open = fixture.open_cache(create_disk_only_config(), Some(&disk));
                    object_cache =
                        fixture.runtime.timeout(Duration::from_secs(5), open).await.unwrap();
                }
            }
            assert!(simulation.get_event_counts().contains_key(expected_event), "{expected_event}");
        });
    }
}

#[test]
fn damaged_or_missing_object_is_an_error_that_names_it() {
    Simulation::run(0, async |simulation| {
        let fixture = Fixture::new(&simulation);
        let object_cache = fixture.open_cold_cache().await;
        let object = ObjectId::Segment(fixture.allocate_segment());
        let (key, (bytes, blocks)) = (keys::get_object_key(object), build_object(object, 0..4));
        let read = async || {
            object_cache.read_blocks(&blocks, BlockIndex(0), &mut [0; 4 * BLOCK_SIZE]).await
        };
        assert_eq!(read().await, Err(ObjectError::Missing { key: key.clone() }));

        fixture.store.put_hint(&key, bytes.slice(..5000)).await.unwrap();
        let result = read().await;
        assert!(matches!(result, Err(ObjectError::Corrupt { .. })), "{result:?}");

        let mut flipped = bytes.to_vec();
        flipped[9000] ^= 1;
        fixture.store.put_hint(&key, flipped.into()).await.unwrap();
        let cause = DecodeError::ChecksumMismatch;
        assert_eq!(read().await, Err(ObjectError::Corrupt { key: key.clone(), cause }));

        // No damaged copy stays cached, and `bypass_caches` ignores the good one.
        fixture.store.put_hint(&key, bytes).await.unwrap();
        check_blocks(&object_cache, &blocks).await;
        fixture.store.delete(std::slice::from_ref(&key)).await.unwrap();
        let result = object_cache
            .bypass_caches()
            .read_blocks(&blocks, BlockIndex(0), &mut [0; 4 * BLOCK_SIZE])
            .await;
        assert_eq!(result, Err(ObjectError::Missing { key }));
    });
}

#[test]
fn background_reads_do_not_delay_a_client_read() {
    Simulation::run(0, async |simulation| {
        let fixture = Fixture::new(&simulation);
        let blocks = upload_blocks(&fixture, &fixture.open_cold_cache().await, 0..2).await;
        let object_cache = fixture.open_cold_cache().await;
        let background = object_cache.disable_cache_fill();
        let background_reads = join_all((0..2000).map(|_| check_blocks(&background, &blocks[..1])));
        let client_read = async {
            fixture.runtime.sleep(Duration::from_millis(10)).await;
            fixture.count_round_trips(check_blocks(&object_cache, &blocks[1..])).await.1
        };
        assert_eq!(futures::join!(background_reads, client_read).1, 1);
        assert!(
            check_blocks(&object_cache, &blocks[..1]).now_or_never().is_none(),
            "it was cached"
        );
    });
}

#[test]
fn segment_with_a_counted_sequence_is_not_recovered_from_the_disk() {
    Simulation::run(0, async |simulation| {
        let (original, restored) = (Fixture::new(&simulation), Fixture::new(&simulation));
        let disk = SimulatedDisk::new(&simulation);
        let mut segment = original.allocate_segment();
        segment.position.sequence = 0;
        let mut builder = ObjectBuilder::new(ObjectId::Segment(segment), 0, false);
        builder.append_block(BlockIndex(0), &create_content(0..1, 2));
        let object_cache = original.open_cache(create_disk_only_config(), Some(&disk)).await;
        object_cache.upload_segment(segment, builder.finish()).await.unwrap();

        let (bytes, blocks) = build_object(ObjectId::Segment(segment), 0..1);
        restored.open_cold_cache().await.upload_segment(segment, bytes).await.unwrap();
        let object_cache = restored.open_cache(create_disk_only_config(), Some(&disk)).await;
        check_blocks(&object_cache, &blocks).await;
    });
}

/// One home for all segments, which answers with zeros.
struct CorruptHome;

impl SegmentHomes for CorruptHome {
    fn find_home(&self, _: SegmentId) -> Option<LogId> {
        Some(LogId(1))
    }

    fn request_extent(&self, _: LogId, extent: Location) -> BoxFuture<'_, Option<Bytes>> {
        Box::pin(async move { Some(vec![0; extent.length as usize].into()) })
    }
}

#[test]
fn wrong_bytes_from_a_home_cost_one_get() {
    Simulation::run(0, async |simulation| {
        let fixture = Fixture::new(&simulation);
        let blocks = upload_blocks(&fixture, &fixture.open_cold_cache().await, 0..64).await;
        let object_cache = fixture.open_cold_cache().await.assign_volume(VolumeId(2));
        object_cache.set_segment_homes(Arc::new(CorruptHome));
        check_blocks(&object_cache, &blocks).await;
        let statistics = object_cache.get_statistics();
        assert!(statistics.peer_fetched_bytes > 0);
        assert_eq!(statistics.demand_get_count, 1);
    });
}

#[test]
fn home_assembles_a_range_from_its_cache_and_the_store() {
    Simulation::run(0, async |simulation| {
        let fixture = Fixture::new(&simulation);
        let blocks = upload_blocks(&fixture, &fixture.open_cold_cache().await, 0..64).await;
        let object = blocks[0].1.object;
        let (bytes, home) = (build_object(object, 0..64).0, fixture.open_cold_cache().await);
        for (offset, length) in [(50_000, 70_000), (1, 200_000), (100_000, 1 << 20), (7, 0)] {
            let end = bytes.len().min((offset + length) as usize);
            let served = home.serve_extent(Location { object, offset, length }).await.unwrap();
            assert!(served == bytes[offset as usize..end], "{length} bytes at {offset}");
        }
        assert!(home.get_statistics().demand_fetched_bytes < bytes.len() as u64 * 5 / 4);
        for (offset, length) in [(0, 1 << 30), (u32::MAX, 2)] {
            assert_eq!(home.serve_extent(Location { object, offset, length }).await, None);
        }
    });
}
