use futures::FutureExt;
use snapdisk_format::SnapshotId;
use snapdisk_format::manifest::{Snapshot, SnapshotKind};
use snapdisk_sim_runtime::{
    DiskFaults, Random, SimulatedDisk, Simulation, separate_background_tasks,
};

use super::*;
use crate::object_cache::ObjectCacheConfig;
use crate::object_cache::fixture::{Fixture, LATENCY, VOLUME, create_content, create_raw_change};

const BLOCK_COUNT: u64 = 32 << 10;

/// Writes all blocks, and then a third of them again, scattered over 20 checkpoints.
async fn write_fragmented_root(fixture: &Fixture) -> Root {
    let config =
        ObjectCacheConfig { is_compression_enabled: false, ..ObjectCacheConfig::default() };
    let object_cache = fixture.open_cache(config, None).await;
    let changes = vec![create_raw_change(0..BLOCK_COUNT, 1)];
    let mut root = fixture.write_changes(&object_cache, &Root::default(), changes).await;
    for round in 0..20 {
        let blocks = (3 * round..BLOCK_COUNT).step_by(60);
        let changes = blocks.map(|block| create_raw_change(block..block + 1, 1)).collect();
        root = fixture.write_changes(&object_cache, &root, changes).await;
    }
    root
}

async fn check_read(reader: &VolumeReader, root: &Root, blocks: Range<u64>) {
    let expected = create_content(blocks.clone(), 1);
    let blocks = BlockIndex(blocks.start)..BlockIndex(blocks.end);
    let mut output = vec![0; expected.len()];
    reader.read(root, std::slice::from_ref(&blocks), blocks.start, &mut output).await.unwrap();
    assert!(output == expected, "blocks {blocks:?}");
}

async fn read_scattered_blocks(reader: &VolumeReader, root: &Root, read_count: u64) {
    let random = Random::new(1);
    for _ in 0..read_count {
        let block = random.draw_number(0..=BLOCK_COUNT - 1);
        check_read(reader, root, block..block + 1).await;
    }
}

#[test]
fn warm_read_completes_on_its_first_poll() {
    Simulation::run(0, async |simulation| {
        let fixture = Fixture::new(&simulation);
        let root = write_fragmented_root(&fixture).await;
        let reader = VolumeReader::new(fixture.open_cold_cache().await, VOLUME, None);
        reader.prefetch(&root, BlockIndex(0)..BlockIndex(2000)).await;
        for blocks in [7..8, 250..260, 300..1300] {
            assert!(check_read(&reader, &root, blocks).now_or_never().is_some());
        }
    });
}

#[test]
fn miss_also_fetches_the_sibling_leaves() {
    Simulation::run(0, async |simulation| {
        let fixture = Fixture::new(&simulation);
        let changes = (0..4).map(|index| create_raw_change(index * 9000..index * 9000 + 1, 1));
        let object_cache = fixture.open_cold_cache().await;
        let root = fixture.write_changes(&object_cache, &Root::default(), changes.collect()).await;
        let reader = VolumeReader::new(fixture.open_cold_cache().await, VOLUME, None);
        assert_eq!(fixture.count_round_trips(check_read(&reader, &root, 0..1)).await.1, 3);
        assert_eq!(fixture.count_round_trips(check_read(&reader, &root, 9000..9001)).await.1, 1);
    });
}

#[test]
fn sequential_reads_are_served_by_readahead() {
    Simulation::run(0, async |simulation| {
        let fixture = Fixture::new(&simulation);
        let root = write_fragmented_root(&fixture).await;
        let object_cache = fixture.open_cold_cache().await;
        let reader = VolumeReader::new(object_cache.clone(), VOLUME, None);
        let scan = async {
            for start in (0..BLOCK_COUNT).step_by(32) {
                check_read(&reader, &root, start..start + 32).await;
            }
        };
        let ((), round_trip_count) = fixture.count_round_trips(scan).await;
        assert!(round_trip_count <= 16, "{round_trip_count} round trips for 1,024 reads");
        let statistics = object_cache.get_statistics();
        let fetched_bytes = statistics.demand_fetched_bytes + statistics.prefetch_fetched_bytes;
        assert!(fetched_bytes <= fixture.objects.get_stored_bytes(), "{statistics:?}");
    });
}

#[test]
fn concurrent_streams_share_the_memory_for_readahead() {
    Simulation::run(0, async |simulation| {
        let fixture = Fixture::new(&simulation);
        let config =
            ObjectCacheConfig { is_compression_enabled: false, ..ObjectCacheConfig::default() };
        let (object_cache, block_count) = (fixture.open_cache(config, None).await, 2 * BLOCK_COUNT);
        let changes = vec![create_raw_change(0..block_count, 1)];
        let root = fixture.write_changes(&object_cache, &Root::default(), changes).await;
        let config = ObjectCacheConfig { memory_cache_bytes: 64 << 20, ..Default::default() };
        let mut results = Vec::new();
        for (stream_count, reader_count) in [(1, 1), (4, 1), (16, 1), (4, 4), (16, 16)] {
            let object_cache = fixture.open_cache(config.clone(), None).await;
            let readers = Vec::from_iter(
                (0..reader_count)
                    .map(|id| VolumeReader::new(object_cache.clone(), VolumeId(id), None)),
            );
            let stream_length = block_count / stream_count;
            let scan = async |index: u64| {
                for start in (index * stream_length..(index + 1) * stream_length).step_by(32) {
                    let reader = &readers[(index % reader_count) as usize];
                    check_read(reader, &root, start..start + 32).await;
                }
            };
            let scans = futures::future::join_all((0..stream_count).map(scan));
            let round_trip_count = fixture.count_round_trips(scans).await.1;
            let statistics = object_cache.get_statistics();
            let fetched_bytes = statistics.demand_fetched_bytes + statistics.prefetch_fetched_bytes;
            results.push((round_trip_count, fetched_bytes >> 20));
        }
        let is_efficient =
            |&(count, mib): &(u128, u64)| count <= results[0].0 * 3 / 2 && mib < 256 * 4 / 3;
        assert!(results.iter().all(is_efficient), "round trips and MiB fetched: {results:?}");
    });
}

#[test]
fn unread_writes_do_not_evict_blocks_that_are_read_from_the_disk_cache() {
    Simulation::run(0, async |simulation| {
        const READ_BLOCK_COUNT: u64 = 5 << 10;
        let (fixture, disk) = (Fixture::new(&simulation), SimulatedDisk::new(&simulation));
        let config = ObjectCacheConfig {
            is_compression_enabled: false,
            memory_cache_bytes: 4 << 20,
            disk_cache_bytes: 64 << 20,
            segment_bytes: 4 << 20,
            ..ObjectCacheConfig::default()
        };
        let object_cache = fixture.open_cache(config, Some(&disk)).await;
        let write_root = async |block_count| {
            let changes = vec![create_raw_change(0..block_count, 1)];
            let root = fixture.write_changes(&object_cache, &Root::default(), changes).await;
            fixture.runtime.sleep(LATENCY).await;
            root
        };
        let root = write_root(READ_BLOCK_COUNT).await;
        let reader = VolumeReader::new(object_cache.clone(), VOLUME, None);
        let mut get_counts = Vec::new();
        for _ in 0..12 {
            for start in (0..READ_BLOCK_COUNT).step_by(256) {
                check_read(&reader, &root, start..start + 256).await;
            }
            let statistics = object_cache.get_statistics();
            get_counts.push(statistics.demand_get_count + statistics.prefetch_get_count);
            write_root(3 << 10).await;
        }
        assert_eq!(get_counts.last(), get_counts.first(), "GETs after each scan: {get_counts:?}");
    });
}

#[test]
fn fragmented_readahead_extends_its_requests_with_a_disk_cache() {
    check_extension_halves_gets(512, 256 << 20);
}

#[test]
fn long_stream_extends_its_requests_over_few_segments() {
    check_extension_halves_gets(80, 32 << 20);
}

fn check_extension_halves_gets(segment_count: u64, memory_cache_bytes: u64) {
    Simulation::run(0, async |simulation| {
        const BLOCK_STRIDE: usize = 2048;
        let (fixture, disk) = (Fixture::new(&simulation), SimulatedDisk::new(&simulation));
        let config =
            ObjectCacheConfig { is_compression_enabled: false, ..ObjectCacheConfig::default() };
        let object_cache = fixture.open_cache(config, None).await;
        let changes = vec![create_raw_change(0..BLOCK_COUNT, 1)];
        let mut root = fixture.write_changes(&object_cache, &Root::default(), changes).await;
        for round in 0..segment_count {
            let blocks = (4 * round..BLOCK_COUNT).step_by(BLOCK_STRIDE);
            let changes = blocks.map(|block| create_raw_change(block..block + 1, 1)).collect();
            root = fixture.write_changes(&object_cache, &root, changes).await;
        }
        let count_scan_gets = async |disk: Option<&_>| {
            let config = ObjectCacheConfig {
                memory_cache_bytes,
                disk_cache_bytes: 400 << 20,
                ..ObjectCacheConfig::default()
            };
            let object_cache = fixture.open_cache(config, disk).await;
            let reader = VolumeReader::new(object_cache.clone(), VOLUME, None);
            for start in (0..BLOCK_COUNT).step_by(256) {
                check_read(&reader, &root, start..start + 256).await;
            }
            let statistics = object_cache.get_statistics();
            statistics.demand_get_count + statistics.prefetch_get_count
        };
        let (without_disk, with_disk) =
            (count_scan_gets(None).await, count_scan_gets(Some(&disk)).await);
        assert!(
            2 * with_disk < without_disk,
            "{with_disk} GETs with a disk, {without_disk} without"
        );
    });
}

#[test]
fn scan_bypasses_the_disk_cache_only_if_it_is_slow() {
    Simulation::run(0, async |simulation| {
        let fixture = Fixture::new(&simulation);
        let config =
            ObjectCacheConfig { is_compression_enabled: false, ..ObjectCacheConfig::default() };
        let changes = vec![create_raw_change(0..2 * BLOCK_COUNT, 1)];
        let object_cache = fixture.open_cache(config, None).await;
        let root = fixture.write_changes(&object_cache, &Root::default(), changes).await;
        for (max_latency, expects_all_cached) in [(Duration::ZERO, true), (20 * LATENCY, false)] {
            let disk = SimulatedDisk::new(&simulation);
            let config =
                ObjectCacheConfig { disk_cache_bytes: 400 << 20, ..ObjectCacheConfig::default() };
            let object_cache = fixture.open_cache(config, Some(&disk)).await;
            disk.set_faults(DiskFaults { max_latency, ..DiskFaults::default() });
            let scan = async || {
                let reader = VolumeReader::new(object_cache.clone(), VOLUME, None);
                for start in (0..2 * BLOCK_COUNT).step_by(256) {
                    check_read(&reader, &root, start..start + 256).await;
                }
                object_cache.get_statistics()
            };
            let (first, second) = (scan().await, scan().await);
            assert_eq!(first.disk_dropped_bytes, 0, "max_latency {max_latency:?}");
            let is_all_cached = second.prefetch_get_count == first.prefetch_get_count;
            assert_eq!(is_all_cached, expects_all_cached, "{first:?} {second:?}");
        }
    });
}

#[test]
fn clustered_misses_prefetch_their_neighborhood() {
    Simulation::run(0, async |simulation| {
        let fixture = Fixture::new(&simulation);
        let root = write_fragmented_root(&fixture).await;
        let config =
            ObjectCacheConfig { memory_cache_bytes: 1 << 30, ..ObjectCacheConfig::default() };
        let reader = VolumeReader::new(fixture.open_cache(config, None).await, VOLUME, None);
        let reads = read_scattered_blocks(&reader, &root, 1000);
        let ((), round_trip_count) = fixture.count_round_trips(reads).await;
        assert!(round_trip_count <= 50, "{round_trip_count} round trips for 1,000 reads");
    });
}

#[test]
fn prefetch_beyond_the_memory_waits_for_a_slow_disk() {
    Simulation::run(0, async |simulation| {
        let (fixture, disk) = (Fixture::new(&simulation), SimulatedDisk::new(&simulation));
        let config =
            ObjectCacheConfig { is_compression_enabled: false, ..ObjectCacheConfig::default() };
        let changes = vec![create_raw_change(0..2 * BLOCK_COUNT, 1)];
        let object_cache = fixture.open_cache(config, None).await;
        let root = fixture.write_changes(&object_cache, &Root::default(), changes).await;
        let config =
            ObjectCacheConfig { disk_cache_bytes: 400 << 20, ..ObjectCacheConfig::default() };
        let object_cache = fixture.open_cache(config, Some(&disk)).await;
        let max_latency = Duration::from_millis(40);
        disk.set_faults(DiskFaults { max_latency, ..DiskFaults::default() });
        VolumeReader::new(object_cache.clone(), VOLUME, None)
            .prefetch(&root, BlockIndex(0)..BlockIndex(2 * BLOCK_COUNT))
            .await;
        let statistics = object_cache.get_statistics();
        assert!(statistics.prefetch_fetched_bytes > 256 << 20, "{statistics:?}");
        assert_eq!(statistics.disk_dropped_bytes, 0);
    });
}

#[test]
fn fork_prefetches_the_working_set_of_its_origin() {
    Simulation::run(0, async |simulation| {
        let fixture = Fixture::new(&simulation);
        let root = write_fragmented_root(&fixture).await;
        let reader = VolumeReader::new(fixture.open_cold_cache().await, VOLUME, None);
        read_scattered_blocks(&reader, &root, 50).await;
        fixture.runtime.sleep(2 * INITIAL_SAVE_DELAY).await;

        let object_cache = fixture.open_cold_cache().await;
        let fork = VolumeReader::new(object_cache.clone(), VolumeId(2), Some(VOLUME));
        assert_eq!(fixture.count_round_trips(fork.prefetch_working_set(&root)).await.1, 3);
        assert!(read_scattered_blocks(&fork, &root, 50).now_or_never().is_some());
        let statistics = object_cache.get_statistics();
        assert!(statistics.prefetch_fetched_bytes < 2 * 50 * BLOCK_SIZE as u64, "{statistics:?}");

        let object_count = fixture.objects.get_object_count();
        fork.save_working_set().await;
        assert_eq!(fixture.objects.get_object_count(), object_count, "the hint is unchanged");
    });
}

#[test]
fn only_a_fork_prefetches_the_streams_of_a_working_set() {
    Simulation::run(0, async |simulation| {
        let fixture = Fixture::new(&simulation);
        let root = write_fragmented_root(&fixture).await;
        // The kernel's readahead sends such requests for a program's files.
        let read_streams = async |reader: &VolumeReader| {
            for (start, request_block_count) in [(1000, 32), (3000, 256)] {
                for first_block in (start..start + 512).step_by(request_block_count) {
                    let mut output = vec![0; request_block_count * BLOCK_SIZE];
                    let blocks = BlockIndex(first_block)
                        ..BlockIndex(first_block) + request_block_count as u64;
                    let ranges = std::slice::from_ref(&blocks);
                    reader.read(&root, ranges, blocks.start, &mut output).await.unwrap();
                }
            }
        };
        let reader = VolumeReader::new(fixture.open_cold_cache().await, VOLUME, None);
        read_scattered_blocks(&reader, &root, 50).await;
        read_streams(&reader).await;
        reader.save_working_set().await;

        for (volume, is_prefetch_expected) in [(VOLUME, false), (VolumeId(2), true)] {
            let object_cache = fixture.open_cold_cache().await;
            let reader = VolumeReader::new(object_cache, volume, Some(VOLUME));
            reader.prefetch_working_set(&root).await;
            let round_trip_count = fixture.count_round_trips(read_streams(&reader)).await.1;
            assert_eq!(round_trip_count == 0, is_prefetch_expected, "{volume}");
        }
    });
}

#[test]
fn snapshot_is_read_at_any_alignment() {
    Simulation::run(0, async |simulation| {
        let fixture = Fixture::new(&simulation);
        let object_cache = fixture.open_cold_cache().await;
        let changes = vec![create_raw_change(1..3, 1), create_raw_change(4..5, 1)];
        let snapshot = Snapshot {
            root_id: Default::default(),
            sector_size: Default::default(),
            is_temporary: false,
            id: SnapshotId(1),
            name: "example".into(),
            kind: SnapshotKind::Manual,
            is_retired: false,
            request_id: Default::default(),
            token: None,
            last_loss: None,
            created_at_unix_seconds: 0,
            size_bytes: 1 << 30,
            root: fixture.write_changes(&object_cache, &Root::default(), changes).await,
        };
        let reader = SnapshotReader::new(object_cache, VOLUME, &snapshot);
        let expected = [create_content(0..1, 0), create_content(1..3, 1)].concat();
        assert_eq!(reader.read(4090, 4200).await.unwrap(), expected[4090..8290]);
        assert_eq!(reader.read(1 << 29, 3).await.unwrap(), [0; 3][..]);
        let ranges = reader.get_data_ranges(5000, 12_000).await.unwrap();
        assert_eq!(ranges, [5000..12_288, 16_384..17_000]);
    });
}

#[test]
fn read_does_not_wait_for_stalled_background_threads() {
    Simulation::run(0, async |simulation| {
        let background = simulation.start_process("background", 0);
        let runtime = separate_background_tasks(simulation.get_runtime(), &background);
        let fixture = Fixture::from_runtime(runtime.clone());
        let changes = vec![create_raw_change(0..256, 1)];
        let object_cache = fixture.open_cold_cache().await;
        let root = fixture.write_changes(&object_cache, &Root::default(), changes).await;
        let reader = VolumeReader::new(fixture.open_cold_cache().await, VOLUME, None);
        check_read(&reader, &root, 0..1).await;

        // The background tasks stall with a GET of the block, and with all permits for GETs.
        reader.spawn_prefetch(&root, BlockIndex(0)..BlockIndex(256), PrefetchKind::Neighborhood);
        runtime.sleep(LATENCY / 4).await;
        for _ in 0..1000 {
            let store = fixture.store.clone();
            let key = keys::get_object_key(root.page.unwrap().object);
            runtime.spawn_background(async move { store.get_range(&key, 0..1).await }).forget();
        }
        runtime.sleep(LATENCY / 4).await;
        background.pause();

        runtime.timeout(LATENCY * 3 / 2, check_read(&reader, &root, 200..201)).await.unwrap();
    });
}

/// Each of 1,000 readers starts a stream, whose reads are cancelled at once.
fn start_readahead_tasks(object_cache: &ObjectCache, root: &Root) -> Vec<VolumeReader> {
    let start_stream = |_| {
        let reader = VolumeReader::create_reader(object_cache.assign_volume(VOLUME), None, None);
        for blocks in [0..256, 256..512] {
            assert!(check_read(&reader, root, blocks).now_or_never().is_none());
        }
        reader
    };
    (0..1000).map(start_stream).collect()
}

#[test]
fn readahead_tasks_are_bounded_and_end_with_their_reader() {
    Simulation::run(0, async |simulation| {
        let fixture = Fixture::new(&simulation);
        let root = write_fragmented_root(&fixture).await;
        let object_cache = fixture.open_cold_cache().await;
        let readers = start_readahead_tasks(&object_cache, &root);
        let task_count = readers.iter().filter(|reader| reader.is_prefetching()).count();
        drop(readers);
        fixture.runtime.sleep(LATENCY * 10).await;
        let get_count = object_cache.get_statistics().prefetch_get_count;
        assert!(
            (1..=128).contains(&task_count) && get_count == 0,
            "{task_count} tasks, {get_count} GETs"
        );
    });
}
