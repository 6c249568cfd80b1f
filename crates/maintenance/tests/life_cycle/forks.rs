//! The collection of volumes that have forks, or that may have some.

use std::sync::Arc;
use std::time::Duration;

use snapdisk_api::CatalogError;
use snapdisk_blockmap::object_cache::ObjectCacheConfig;
use snapdisk_catalog::write_pin;
use snapdisk_emulator::FaultConfig;
use snapdisk_format::VolumeId;
use snapdisk_format::catalog::{Pin, get_volume_prefix};
use snapdisk_format::keys::get_manifest_key;
use snapdisk_maintenance::{CompactionConfig, Target};
use snapdisk_sim_runtime::Simulation;
use snapdisk_store::{Operation, StoreBackend};

use crate::host::*;

const COLLECTION_TIMEOUT: Duration = Duration::from_secs(120);

impl Fixture {
    fn count_segment_bytes(&self) -> u64 {
        let objects = self.memory.list_objects("volumes/").into_iter();
        objects.filter(|object| object.key.contains("/segments/")).map(|it| it.size_bytes).sum()
    }

    fn fail_manifest_reads(&self, volume: VolumeId, is_refused: bool) {
        self.faulty.set_config(FaultConfig {
            operations: vec![Operation::Get],
            key_substring: get_manifest_key(volume),
            error_probability: if is_refused { 0.0 } else { 1.0 },
            rejection_probability: if is_refused { 1.0 } else { 0.0 },
            ..FaultConfig::with_latency(LATENCY)
        });
    }

    async fn delete_objects(&self, volume: VolumeId, directory: &str) {
        let keys = self.list_keys(&format!("{}{directory}/", get_volume_prefix(volume)));
        self.memory.delete(&keys).await.unwrap();
    }
}

/// Starts a host with segments and pages of the default sizes.
async fn start_host(fixture: &Fixture, config: CompactionConfig) -> Arc<Host> {
    let storage = ObjectCacheConfig { is_compression_enabled: false, ..Default::default() };
    Host::start_with(fixture.host.runtime.clone(), fixture.faulty.clone(), storage, config).await
}

async fn collect_family(host: &Host, volume: VolumeId) -> Result<(), CatalogError> {
    let collection = host.maintainer.collect_family(host, Target::new(volume, None));
    let result = host.runtime.timeout(COLLECTION_TIMEOUT, collection).await;
    result.expect("the collection does not end").map(drop)
}

/// Creates volume `a`, whose snapshot `s` shares no block with its head.
async fn create_parent(host: &Host) -> VolumeId {
    let id = host.create_volume("a").await.id;
    host.write_blocks("a", 0..BLOCK_COUNT, 1).await;
    host.create_snapshot("a", "s").await;
    host.write_blocks("a", 0..BLOCK_COUNT, 2).await;
    id
}

#[test]
fn stored_bytes_of_all_volumes_add_up_after_their_ancestors_are_deleted() {
    Simulation::run(1, async |simulation| {
        let fixture = Fixture::start(&simulation).await;
        let host = &fixture.host;
        create_parent(host).await;
        // The pins of these forks fill several pages of a listing.
        let siblings: Vec<_> = (0..40).map(|index| format!("sibling-{index}")).collect();
        let mut forks = vec![("a", "b"), ("b", "c"), ("b", "d"), ("c", "e")];
        forks.extend(siblings.iter().map(|name| ("a", name.as_str())));
        let mut names = vec!["a"];
        for (index, (source, name)) in (0..).zip(forks) {
            host.fork_volume(source, None, name).await.unwrap();
            host.write_blocks(name, [index], 3).await;
            names.push(name);
        }
        for deleted_name in ["b", "a", "c", "d", "e"] {
            let id = host.find_volume(deleted_name).await.id;
            host.delete_volume(deleted_name).await;
            collect_family(host, id).await.unwrap();
            names.retain(|name| *name != deleted_name);
            let mut total_bytes = 0;
            for name in &names {
                let manifest = host.find_volume(name).await;
                total_bytes += host.maintainer.measure_space(&manifest).await.unwrap().stored_bytes;
            }
            assert_eq!(total_bytes, fixture.count_segment_bytes(), "without {deleted_name}");
        }
    });
}

#[test]
fn unreadable_manifest_of_an_unrelated_volume_stops_no_drop() {
    for (is_refused, is_of_earlier_release) in [(false, false), (true, false), (true, true)] {
        Simulation::run(1, async |simulation| {
            let fixture = Fixture::start(&simulation).await;
            let host = &fixture.host;
            // Only the drop of a snapshot of such a volume reads other manifests.
            host.store.reset_format_version(3);
            let unrelated = host.create_volume("unrelated").await.id;
            let parent = create_parent(host).await;
            if is_of_earlier_release {
                fixture.delete_objects(unrelated, "origin").await;
                collect_family(host, unrelated).await.unwrap();
            }
            host.delete_snapshot("a", "s").await;
            fixture.fail_manifest_reads(unrelated, is_refused);
            collect_family(host, parent).await.unwrap();
            assert_eq!(host.find_volume("a").await.snapshots, []);
        });
    }
}

#[test]
fn fork_with_an_unreadable_manifest_survives_the_loss_of_its_pin() {
    let cases = [true, false].map(|it| [(it, false, 3), (it, true, 3), (it, false, 4)]);
    for (is_refused, is_of_earlier_release, format_version) in cases.concat() {
        Simulation::run(1, async |simulation| {
            let fixture = Fixture::start(&simulation).await;
            let host = &fixture.host;
            host.store.reset_format_version(format_version);
            let parent = create_parent(host).await;
            let child = host.fork_volume("a", Some("s"), "b").await.unwrap().id;
            host.delete_snapshot("a", "s").await;
            fixture.delete_objects(parent, "pins").await;
            fixture.delete_objects(parent, "forks").await;
            if is_of_earlier_release {
                fixture.delete_objects(child, "origin").await;
            }
            fixture.fail_manifest_reads(child, is_refused);
            let error = collect_family(host, parent).await.unwrap_err();
            assert!(error.to_string().contains(&get_manifest_key(child)), "{error}");
            fixture.faulty.set_config(FaultConfig::with_latency(LATENCY));
            assert_eq!(host.read_values("b").await, [1; BLOCK_COUNT]);
        });
    }
}

#[test]
fn pin_of_an_abandoned_fork_is_collected() {
    Simulation::run(1, async |simulation| {
        let fixture = Fixture::start(&simulation).await;
        let host = &fixture.host;
        let parent = create_parent(host).await;
        let id = host.draw_request_id();
        let fork = || host.send_fork_request(id, "a", Some("s"), "b");
        let (first, second) = futures::join!(fork(), fork());
        let child = first.unwrap();
        assert_eq!(child.id, second.unwrap().id);
        let count_pins = || fixture.list_keys(&format!("volumes/{parent}/pins/")).len();
        assert_eq!(count_pins(), 2);
        host.delete_volume("b").await;
        for _ in 0..2 {
            host.run_gc().await;
        }
        assert_eq!(count_pins(), 0, "a volume without forks keeps pins");

        // A late duplicate of a pin has the same effect.
        let snapshot = child.origin.unwrap().snapshot;
        write_pin(&host.store, Pin { parent, snapshot, child: child.id }).await.unwrap();
        host.run_gc().await;
        assert_eq!(count_pins(), 0);
    });
}

#[test]
fn pins_of_abandoned_live_forks_are_collected_beside_required_ones() {
    Simulation::run(1, async |simulation| {
        let fixture = Fixture::start(&simulation).await;
        let host = &fixture.host;
        let parent = create_parent(host).await;
        let mut expected_keys = Vec::new();
        for name in ["b", "c", "d", "e", "f", "g"] {
            let id = host.draw_request_id();
            let fork = || host.send_fork_request(id, "a", None, name);
            let (child, _) = futures::try_join!(fork(), fork()).unwrap();
            expected_keys.push(child.get_origin_pin().unwrap().get_key());
        }
        expected_keys.sort();
        let list_pins = || fixture.list_keys(&format!("volumes/{parent}/pins/"));
        assert!(list_pins().len() > expected_keys.len(), "no attempt was abandoned");
        for _ in 0..2 {
            host.run_gc().await;
        }
        assert_eq!(list_pins(), expected_keys);
    });
}

/// An open bug: the parent's collection reads no pin after the first required one of a snapshot.
#[test]
#[should_panic(expected = "a stale pin remains")]
fn pin_of_a_collected_fork_is_deleted_beside_a_required_one() {
    Simulation::run(1, async |simulation| {
        let fixture = Fixture::start(&simulation).await;
        let host = &fixture.host;
        let parent = create_parent(host).await;
        let fork = |name| host.fork_volume("a", Some("s"), name);
        let (first, second) = futures::try_join!(fork("b"), fork("c")).unwrap();
        let last = std::cmp::max_by_key(first, second, |it| it.id);
        host.delete_volume(&last.name).await;
        for _ in 0..2 {
            host.run_gc().await;
        }
        let count_pins = || fixture.list_keys(&Pin::get_prefix(parent)).len();
        assert_eq!(count_pins(), 1);
        write_pin(&host.store, last.get_origin_pin().unwrap()).await.unwrap();
        host.run_gc().await;
        assert!(count_pins() == 1, "a stale pin remains");
    });
}

#[test]
fn unreadable_fork_of_a_live_snapshot_does_not_stop_its_parent() {
    for is_refused in [false, true] {
        Simulation::run(1, async |simulation| {
            let fixture = Fixture::start(&simulation).await;
            let parent = create_parent(&fixture.host).await;
            let child = fixture.host.fork_volume("a", Some("s"), "b").await.unwrap().id;
            fixture.fail_manifest_reads(child, is_refused);
            collect_family(&fixture.host, parent).await.unwrap();
            assert_eq!(fixture.list_keys(&format!("volumes/{parent}/pins/")).len(), 1);
        });
    }
}

#[test]
fn forks_of_different_states_of_a_deleted_template_keep_sharing_it() {
    for is_sparse in [false, true] {
        Simulation::run(1, async |simulation| {
            let fixture = Fixture::start(&simulation).await;
            let host = &fixture.host;
            let ancestor_count = if is_sparse { 0 } else { 3 };
            host.create_volume("g0").await;
            host.write_blocks("g0", 0..BLOCK_COUNT, 1).await;
            for remainder in (1..4).filter(|_| is_sparse) {
                host.write_blocks("g0", (0..BLOCK_COUNT).filter(|it| it % 8 >= remainder), 1).await;
            }
            for depth in 0..ancestor_count {
                let (source, name) = (format!("g{depth}"), format!("g{}", depth + 1));
                host.fork_volume(&source, None, &name).await.unwrap();
            }
            let template = format!("g{ancestor_count}");
            for index in 0..10 {
                host.write_blocks(&template, [0], index + 2).await;
                host.fork_volume(&template, None, &format!("fork-{index}")).await.unwrap();
            }
            host.delete_volume(&template).await;
            let initial_bytes = fixture.count_segment_bytes();
            host.run_gc().await;
            let final_bytes = fixture.count_segment_bytes();
            assert!(final_bytes <= initial_bytes, "from {initial_bytes} to {final_bytes} bytes");
        });
    }
}

#[test]
fn collection_ends_while_its_volume_keeps_being_forked() {
    Simulation::run(1, async |simulation| {
        let host = start_host(&Fixture::start(&simulation).await, Default::default()).await;
        let parent = host.create_volume("a").await.id;
        let session = host.open_session("a").await;
        let write_and_fork = async {
            for index in 0.. {
                for block in 0..BLOCK_COUNT {
                    if index == 0 || host.runtime.random_u64() % 5 < 2 {
                        write_block(&session, block, 1).await;
                    }
                }
                host.fork_volume("a", None, &format!("fork-{index}")).await.unwrap();
                host.runtime.sleep(Duration::from_secs(1)).await;
            }
        };
        let collect = async {
            host.runtime.sleep(Duration::from_secs(30)).await;
            let collection = host.maintainer.collect_family(&*host, Target::new(parent, None));
            let result = host.runtime.timeout(Duration::from_secs(900), collection).await;
            result.expect("the collection does not end").unwrap();
        };
        tokio::select! {
            biased;
            () = collect => {}
            () = write_and_fork => {}
        }
    });
}

/// Replaces a volume by its fork 12 times, each after `generation_duration`. A copy of the volume
/// takes 16 s. Returns the stored segment bytes, and the number of volumes that remain indexed.
fn run_generations(generation_duration: Duration) -> (u64, usize) {
    Simulation::run(1, async |simulation| {
        let fixture = Fixture::start(&simulation).await;
        let config = CompactionConfig {
            bytes_per_second: SIZE_BYTES / 16,
            idle_rate_factor: 1,
            batch_bytes: SIZE_BYTES / 16,
            ..Default::default()
        };
        let host = start_host(&fixture, config).await;
        host.create_volume("g0").await;
        host.write_blocks("g0", 0..BLOCK_COUNT, 1).await;
        for generation in 0..12 {
            let (source, name) = (format!("g{generation}"), format!("g{}", generation + 1));
            let id = host.fork_volume(&source, None, &name).await.unwrap().id;
            host.delete_volume(&source).await;
            let deadline = host.runtime.now() + generation_duration;
            drop(host.runtime.timeout(generation_duration, collect_family(&host, id)).await);
            host.runtime.sleep_until(deadline).await;
        }
        assert_eq!(host.read_values("g12").await, [1; BLOCK_COUNT]);
        let entries = snapdisk_catalog::list_complete_index(&host.store).await.unwrap();
        (fixture.count_segment_bytes(), entries.len())
    })
}

#[test]
fn generations_that_are_shorter_than_a_copy_do_not_multiply_the_stored_bytes() {
    let (stored_bytes, _) = run_generations(Duration::from_secs(10));
    assert!(stored_bytes < 2 * SIZE_BYTES, "{stored_bytes} bytes are stored");
}

#[test]
fn generations_that_outlast_a_copy_accumulate_no_ancestors() {
    let (_, volume_count) = run_generations(Duration::from_secs(60));
    assert!(volume_count <= 4, "{volume_count} volumes remain");
}

/// An open bug: only a complete copy frees a deleted ancestor.
#[test]
#[should_panic(expected = "deleted ancestors accumulate")]
fn generations_that_are_shorter_than_a_copy_accumulate_no_ancestors() {
    let (_, volume_count) = run_generations(Duration::from_secs(10));
    assert!(volume_count <= 8, "deleted ancestors accumulate: {volume_count} volumes remain");
}
