//! Garbage collection and compaction.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicI64, Ordering};

use async_trait::async_trait;
use bytes::Bytes;
use snapdisk_api::ErrorCode;
use snapdisk_blockmap::map::find_blocks;
use snapdisk_blockmap::object_cache::{ObjectCache, ObjectCacheConfig};
use snapdisk_catalog::{CreationConfig, list_complete_index};
use snapdisk_emulator::MemoryStore;
use snapdisk_format::catalog::Pin;
use snapdisk_format::keys::{get_object_key, get_segment_prefix};
use snapdisk_format::{BLOCK_SIZE, BlockIndex, Epoch, ObjectId, SegmentId, SegmentPosition};
use snapdisk_maintenance::{CompactionConfig, Maintainer, Target};
use snapdisk_sim_runtime::Simulation;
use snapdisk_store::{
    ETag, ListPage, Object, PutCondition, RequestError, Store, StoreBackend, StoreConfig,
};

use crate::host::*;

/// Builds garbage of every kind, and returns the content of each export that must survive.
async fn build_family(host: &Host) -> BTreeMap<&'static str, Vec<u8>> {
    host.create_volume("a").await;
    host.write_blocks("a", 0..BLOCK_COUNT, 1).await;
    host.create_snapshot("a", "pinned").await;
    host.fork_volume("a", Some("pinned"), "b").await.unwrap();
    host.write_blocks("a", 0..48, 2).await;
    host.create_snapshot("a", "dropped").await;
    host.write_blocks("a", 0..40, 3).await;
    host.create_snapshot("a", "kept").await;
    host.write_blocks("a", 0..32, 4).await;
    host.write_blocks("a", (0..32).step_by(2), 5).await;
    host.write_blocks("b", 0..8, 6).await;
    host.fork_volume("b", None, "c").await.unwrap();
    host.write_blocks("b", 0..16, 7).await;
    host.delete_volume("b").await;
    host.delete_snapshot("a", "pinned").await;
    host.delete_snapshot("a", "dropped").await;
    let mut contents = BTreeMap::new();
    for export in ["a", "a@kept", "c"] {
        contents.insert(export, host.read_values(export).await);
    }
    contents
}

async fn assert_contents(host: &Host, contents: &BTreeMap<&'static str, Vec<u8>>) {
    for (export, expected) in contents {
        assert_eq!(&host.read_values(export).await, expected, "{export}");
    }
}

#[test]
fn collection_keeps_every_root_and_frees_the_rest() {
    Simulation::run(1, async |simulation| {
        let fixture = Fixture::start(&simulation).await;
        let host = &fixture.host;
        let contents = build_family(host).await;
        let objects = fixture.memory.list_objects("volumes/");
        let estimate = host.estimate_gc().await;
        assert_eq!(fixture.memory.list_objects("volumes/"), objects);

        let report = host.run_gc().await;
        assert!(report.rewritten_bytes > 0 && report.deleted_bytes > SIZE_BYTES, "{report:?}");
        assert!(
            estimate.deleted_bytes.abs_diff(report.deleted_bytes) < report.deleted_bytes / 10,
            "{estimate:?} {report:?}"
        );
        assert_contents(host, &contents).await;
        for name in ["a", "c"] {
            let check = host.check_volume(name, true).await.report;
            assert_eq!((check.problems, check.leaked_object_count), (Vec::new(), 0));
        }
        assert_eq!(host.run_gc().await.deleted_object_count, 0);

        host.delete_volume("a").await;
        host.run_gc().await;
        assert_eq!(host.read_values("c").await, contents["c"]);
        host.delete_volume("c").await;
        host.run_gc().await;
        fixture.assert_only_tombstones_remain().await;
    });
}

/// Fails every read of one key or LIST page: the one that follows `remaining_count` reads.
struct FailingReads {
    memory: Arc<MemoryStore>,
    remaining_count: AtomicI64,
    failed_target: parking_lot::Mutex<Option<String>>,
    error: RequestError,
}

impl FailingReads {
    fn check_read(&self, target: String) -> Result<(), RequestError> {
        let mut failed_target = self.failed_target.lock();
        if self.remaining_count.fetch_sub(1, Ordering::Relaxed) == 0 {
            *failed_target = Some(target.clone());
        }
        if *failed_target == Some(target) { Err(self.error.clone()) } else { Ok(()) }
    }
}

#[async_trait]
impl StoreBackend for FailingReads {
    async fn get(&self, key: &str, range: Option<Range<u64>>) -> Result<Object, RequestError> {
        let result = self.memory.get(key, range).await;
        // `NotFound` is the correct response for a key without an object.
        if !matches!((&result, &self.error), (Err(RequestError::NotFound), RequestError::NotFound))
        {
            self.check_read(key.to_owned())?;
        }
        result
    }

    async fn put(
        &self,
        key: &str,
        bytes: Bytes,
        condition: PutCondition,
    ) -> Result<ETag, RequestError> {
        self.memory.put(key, bytes, condition).await
    }

    async fn list(
        &self,
        prefix: &str,
        start_after: Option<&str>,
    ) -> Result<ListPage, RequestError> {
        self.check_read(format!("{prefix} {start_after:?}"))?;
        self.memory.list(prefix, start_after).await
    }

    async fn delete(&self, keys: &[String]) -> Result<(), RequestError> {
        self.memory.delete(keys).await
    }
}

#[test]
fn each_failed_read_of_a_pass_is_reported_and_deletes_nothing_live() {
    for error in [RequestError::Rejected("access denied".into()), RequestError::NotFound] {
        let has_failed = |read_index| {
            Simulation::run(1, async |simulation| {
                let Fixture { memory, host, .. } = Fixture::start(&simulation).await;
                let contents = build_family(&host).await;
                let backend = Arc::new(FailingReads {
                    memory,
                    remaining_count: AtomicI64::new(read_index),
                    failed_target: Default::default(),
                    error: error.clone(),
                });
                let runtime = host.runtime.clone();
                let store = Store::new(runtime.clone(), backend.clone(), StoreConfig::default());
                let object_cache = ObjectCache::open(
                    runtime.clone(),
                    store.clone(),
                    ObjectCacheConfig::default(),
                    None,
                )
                .await;
                let config = CompactionConfig { min_reclaimed_bytes: 0, ..Default::default() };
                let maintainer = Maintainer::new(
                    runtime,
                    store,
                    &object_cache,
                    config,
                    CreationConfig::default(),
                    f64::INFINITY,
                );
                let mut error_count = 0;
                for entry in list_complete_index(&host.store).await.unwrap() {
                    let result =
                        maintainer.collect_family(&*host, Target::new(entry.volume, None)).await;
                    error_count += usize::from(result.is_err());
                }
                assert_contents(&host, &contents).await;
                let failed_target = backend.failed_target.lock().clone();
                // Volumes of earlier releases have no version record, so its absence is no error.
                let is_error_expected = failed_target.as_ref().is_some_and(|target| {
                    error != RequestError::NotFound || !target.ends_with("/versions/latest")
                });
                assert_eq!(error_count > 0, is_error_expected, "{failed_target:?}");
                failed_target.is_some()
            })
        };
        let read_count = (0..).take_while(|&read_index| has_failed(read_index)).count();
        assert!(read_count > 30, "a pass made only {read_count} reads");
    }
}

#[test]
fn a_fork_that_races_with_deletion_and_collection_is_refused_or_intact() {
    let mut fork_count = 0;
    for step in 0..60 {
        fork_count += Simulation::run(step.into(), async |simulation| {
            let fixture = Fixture::start(&simulation).await;
            let host = &fixture.host;
            host.create_volume("a").await;
            host.write_blocks("a", 0..BLOCK_COUNT, 1).await;
            host.create_snapshot("a", "s").await;
            let entry = list_complete_index(&host.store).await.unwrap().remove(0);
            // The deleting host has no latency, so it fits between any two steps of the fork.
            let other = Host::start(host.runtime.clone(), fixture.memory.clone()).await;
            let (fork, ()) = tokio::join!(biased; host.fork_volume("a", Some("s"), "b"), async {
                host.runtime.sleep(LATENCY * step / 7).await;
                other.delete_volume("a").await;
                other.maintainer.collect_family(&*other, Target::new(entry.volume, None)).await.unwrap();
            });
            match &fork {
                Ok(_) => {
                    assert_eq!(host.read_values("b").await, [1; BLOCK_COUNT]);
                    host.delete_volume("b").await;
                }
                Err(error) => assert_eq!(error.code, ErrorCode::NotFound),
            }
            host.run_gc().await;
            let pins =
                fixture.list_keys("volumes/").into_iter().filter(|key| !key.ends_with("manifest"));
            assert_eq!(pins.collect::<Vec<_>>(), [""; 0]);
            u32::from(fork.is_ok())
        });
    }
    assert!((1..60).contains(&fork_count), "{fork_count} forks succeeded");
}

#[test]
fn a_chain_of_forks_with_deleted_parents_does_not_grow() {
    Simulation::run(1, async |simulation| {
        let fixture = Fixture::start(&simulation).await;
        let host = &fixture.host;
        host.create_volume("v0").await;
        host.write_blocks("v0", 0..BLOCK_COUNT, 100).await;
        let mut expected = [100; BLOCK_COUNT];
        for generation in 1..=30 {
            let (parent, name) = (format!("v{}", generation - 1), format!("v{generation}"));
            host.fork_volume(&parent, None, &name).await.unwrap();
            host.write_blocks(&name, generation..generation + 16, generation as u8).await;
            expected[generation..generation + 16].fill(generation as u8);
            host.delete_volume(&parent).await;
            host.run_gc().await;
            assert_eq!(host.read_values(&name).await, expected);
            assert!(fixture.list_index_entries().len() <= 5);
        }
        let stored_bytes: u64 =
            fixture.memory.list_objects("volumes/").iter().map(|object| object.size_bytes).sum();
        assert!(stored_bytes < 5 * SIZE_BYTES / 2, "{stored_bytes} bytes");
    });
}

#[test]
fn forks_of_a_deleted_template_keep_sharing_it() {
    Simulation::run(1, async |simulation| {
        let host = Fixture::start(&simulation).await.host;
        host.create_volume("template").await;
        host.write_blocks("template", 0..BLOCK_COUNT, 1).await;
        for name in ["a", "b", "c"] {
            host.fork_volume("template", None, name).await.unwrap();
            host.write_blocks(name, 0..48, 2).await;
        }
        host.delete_volume("template").await;
        assert_eq!(host.run_gc().await.rewritten_bytes, 0);

        // The last fork uses a quarter of the template, so it copies that part.
        host.delete_volume("a").await;
        host.delete_volume("b").await;
        host.run_gc().await;
        let space =
            host.maintainer.measure_space(&host.find_volume("c").await.value).await.unwrap();
        assert_eq!(space.inherited_bytes, 0);
        assert_eq!(list_complete_index(&host.store).await.unwrap().len(), 1);
    });
}

#[test]
fn late_duplicates_are_collected_but_uncommitted_uploads_are_not() {
    Simulation::run(1, async |simulation| {
        let fixture = Fixture::start(&simulation).await;
        let host = &fixture.host;
        let volume = host.create_volume("a").await.id;
        host.write_blocks("a", 0..8, 1).await;
        host.create_snapshot("a", "s").await;
        let fork = host.fork_volume("a", Some("s"), "b").await.unwrap();
        host.write_blocks("b", 0..BLOCK_COUNT, 2).await;
        host.delete_snapshot("a", "s").await;
        host.run_gc().await;

        let session = host.open_session("a").await;
        write_block(&session, 9, 3).await;
        host.create_snapshot("a", "t").await;
        let SegmentPosition { epoch, sequence } = host.find_volume("a").await.watermark;
        let get_key = |epoch| {
            let position = SegmentPosition { epoch, sequence: sequence + 1000 };
            get_object_key(ObjectId::Segment(SegmentId { volume, position }))
        };
        let pin = Pin { parent: volume, snapshot: fork.origin.unwrap().snapshot, child: fork.id };
        let keys = [get_key(Epoch(epoch.0 - 1)), pin.get_key(), get_key(epoch)];
        for key in &keys {
            assert!(!fixture.list_keys("volumes/").contains(key));
            host.store.create_immutable(key, Bytes::new()).await.unwrap();
        }
        let list_survivors =
            || keys.clone().map(|key| fixture.list_keys("volumes/").contains(&key));
        host.run_gc().await;
        assert_eq!(list_survivors(), [false, false, true]);
        close_session(session).await;
        host.run_gc().await;
        assert_eq!(list_survivors(), [false; 3]);
    });
}

#[test]
fn concurrent_collectors_compact_a_segment_once() {
    Simulation::run(1, async |simulation| {
        let host = Fixture::start(&simulation).await.host;
        host.create_volume("parent").await;
        host.write_blocks("parent", 0..BLOCK_COUNT, 1).await;
        host.fork_volume("parent", None, "child").await.unwrap();
        host.write_blocks("child", 0..48, 2).await;
        host.delete_volume("parent").await;
        let expected = host.read_values("child").await;
        let estimate = host.estimate_gc().await;

        let session = host.open_session("child").await;
        let (first, second) = futures::join!(host.run_gc(), host.run_gc());
        close_session(session).await;
        let rewritten_bytes = first.rewritten_bytes + second.rewritten_bytes;
        assert!(rewritten_bytes > 0 && rewritten_bytes <= estimate.rewritten_bytes);
        assert_eq!(host.read_values("child").await, expected);
    });
}

#[test]
fn stored_bytes_of_many_pages_of_segments_are_exact_and_listed_concurrently() {
    Simulation::run(1, async |simulation| {
        let fixture = Fixture::start(&simulation).await;
        let host = &fixture.host;
        host.create_volume("a").await;
        for index in 0..BLOCK_COUNT + 10 {
            host.write_blocks("a", [index * 7 % BLOCK_COUNT], 1).await;
        }
        let manifest = host.find_volume("a").await;
        let segments = fixture.memory.list_objects(&get_segment_prefix(manifest.id));
        let start = host.runtime.now();
        let space = host.maintainer.measure_space(&manifest).await.unwrap();
        assert_eq!(
            space.stored_bytes,
            segments.iter().map(|object| object.size_bytes).sum::<u64>()
        );
        assert!(host.runtime.now() - start < 10 * LATENCY);
    });
}

#[test]
fn compaction_of_an_unused_volume_caches_no_segment() {
    for has_snapshot in [false, true] {
        Simulation::run(1, async |simulation| {
            let host = Fixture::start(&simulation).await.host;
            host.create_volume("a").await;
            host.write_blocks("a", 0..BLOCK_COUNT, 1).await;
            host.write_blocks("a", 1..BLOCK_COUNT, 2).await;
            if has_snapshot {
                host.create_snapshot("a", "s").await;
            }
            assert!(host.run_gc().await.rewritten_bytes > 0);
            let root = host.find_volume("a").await.root.clone();
            let blocks = find_blocks(
                &host.object_cache,
                &root,
                std::slice::from_ref(&(BlockIndex(0)..BlockIndex(1))),
            )
            .await
            .unwrap();
            let get_fetch_count = || host.object_cache.get_statistics().demand_get_count;
            let start_count = get_fetch_count();
            host.object_cache
                .read_blocks(&blocks, BlockIndex(0), &mut [0; BLOCK_SIZE])
                .await
                .unwrap();
            assert_eq!(get_fetch_count(), start_count + 1);
        });
    }
}

#[test]
fn empty_listings_delete_nothing_that_a_fork_needs() {
    for seed in 0..10 {
        Simulation::run(seed, async |simulation| {
            let Fixture { faulty, host, .. } = Fixture::start(&simulation).await;
            let contents = build_family(&host).await;
            let mut faults = faulty.get_config();
            (faults.empty_listing_probability, faults.key_substring) = (0.3, "volumes/".to_owned());
            faulty.set_config(faults);
            for _ in 0..3 {
                host.run_gc().await;
            }
            assert_contents(&host, &contents).await;
        });
    }
}

/// Collects every volume, and returns the number of errors.
async fn count_collection_errors(host: &Host) -> usize {
    let mut error_count = 0;
    for entry in list_complete_index(&host.store).await.unwrap() {
        let result = host.maintainer.collect_family(host, Target::new(entry.volume, None)).await;
        error_count += usize::from(result.is_err());
    }
    error_count
}

#[test]
fn loss_of_either_object_of_a_pin_deletes_nothing_and_is_repaired() {
    Simulation::run(1, async |simulation| {
        let fixture = Fixture::start(&simulation).await;
        let host = &fixture.host;
        let parent = host.create_volume("parent").await.id;
        host.write_blocks("parent", 0..BLOCK_COUNT, 1).await;
        let child = host.fork_volume("parent", None, "child").await.unwrap();
        host.delete_volume("parent").await;
        let pin = Pin { parent, snapshot: child.origin.unwrap().snapshot, child: child.id };
        for key in pin.get_keys() {
            host.store.delete(std::slice::from_ref(&key)).await.unwrap();
            host.maintainer.collect_family(&**host, Target::new(parent, None)).await.unwrap();
            assert_eq!(host.read_values("child").await, [1; BLOCK_COUNT]);
            assert_eq!(fixture.list_keys(&key), [key]);
        }
    });
}

#[test]
fn collection_of_a_fork_rewrites_its_lost_pin() {
    Simulation::run(1, async |simulation| {
        let host = &Fixture::start(&simulation).await.host;
        let parent = host.create_volume("parent").await.id;
        host.write_blocks("parent", 0..BLOCK_COUNT, 1).await;
        let child = host.fork_volume("parent", None, "child").await.unwrap();
        let pin = Pin { parent, snapshot: child.origin.unwrap().snapshot, child: child.id };
        host.store.delete(&pin.get_keys()).await.unwrap();
        assert_eq!(count_collection_errors(host).await, 1);
        host.delete_volume("parent").await;
        assert_eq!(count_collection_errors(host).await, 0);
        assert_eq!(host.read_values("child").await, [1; BLOCK_COUNT]);
    });
}

#[test]
fn empty_listing_of_the_index_does_not_hide_a_fork_without_its_pin() {
    check_unpinned_fork_with_empty_listings("index/", false, 3);
}

#[test]
fn empty_listing_of_the_child_entries_does_not_hide_a_fork_without_its_pin() {
    check_unpinned_fork_with_empty_listings("/children/", false, 4);
    check_unpinned_fork_with_empty_listings("/children/", true, 4);
}

#[test]
fn empty_listing_of_its_origin_does_not_hide_a_fork_without_its_manifest() {
    check_unpinned_fork_with_empty_listings("/origin/", true, 3);
}

fn check_unpinned_fork_with_empty_listings(
    key_substring: &str,
    is_manifest_lost: bool,
    format_version: u16,
) {
    Simulation::run(1, async |simulation| {
        let fixture = Fixture::start(&simulation).await;
        let host = &fixture.host;
        host.store.reset_format_version(format_version);
        let parent = host.create_volume("parent").await.id;
        host.write_blocks("parent", 0..BLOCK_COUNT, 1).await;
        let child = host.fork_volume("parent", None, "child").await.unwrap();
        host.delete_volume("parent").await;
        let pin = Pin { parent, snapshot: child.origin.unwrap().snapshot, child: child.id };
        host.store.delete(&pin.get_keys()).await.unwrap();
        if is_manifest_lost {
            host.store.delete(&[snapdisk_format::keys::get_manifest_key(child.id)]).await.unwrap();
        }
        let mut faults = fixture.faulty.get_config();
        (faults.empty_listing_probability, faults.key_substring) = (1.0, key_substring.to_owned());
        fixture.faulty.set_config(faults);
        let collection = host.maintainer.collect_family(&**host, Target::new(parent, None));
        drop(host.runtime.timeout(std::time::Duration::from_secs(60), collection).await);
        let segments = fixture.list_keys(&get_segment_prefix(parent));
        assert!(!segments.is_empty(), "the collection has deleted the data of a fork");
    });
}

/// Deletes all objects of a pin, and collects the deleted parent before the fork.
fn check_fork_after_pin_loss(has_copy: bool, format_version: u16) {
    Simulation::run(1, async |simulation| {
        let fixture = Fixture::start(&simulation).await;
        let host = &fixture.host;
        host.store.reset_format_version(format_version);
        let parent = host.create_volume("parent").await.id;
        host.write_blocks("parent", 0..BLOCK_COUNT, 1).await;
        let child = host.fork_volume("parent", None, "child").await.unwrap();
        host.delete_volume("parent").await;
        let pin = Pin { parent, snapshot: child.origin.unwrap().snapshot, child: child.id };
        if !has_copy {
            // An earlier release writes no copy.
            host.store.delete(&[pin.get_copy_key()]).await.unwrap();
        }
        let keys: Vec<_> = pin.get_keys().iter().flat_map(|key| fixture.list_keys(key)).collect();
        assert_eq!(keys.len(), 1 + usize::from(has_copy));
        host.store.delete(&keys).await.unwrap();
        let result = host.maintainer.collect_family(&**host, Target::new(parent, None)).await;
        let segments = fixture.list_keys(&get_segment_prefix(parent));
        assert!(!segments.is_empty(), "the collection has deleted the data of a fork");
        assert!(result.unwrap_err().to_string().contains(&pin.get_key()));
        assert_eq!(count_collection_errors(host).await, 0);
        assert_eq!(host.read_values("child").await, [1; BLOCK_COUNT]);
    });
}

#[test]
fn loss_of_both_objects_of_a_pin_deletes_nothing() {
    check_fork_after_pin_loss(true, 3);
    check_fork_after_pin_loss(true, 4);
}

#[test]
fn loss_of_an_uncopied_pin_of_an_earlier_release_deletes_nothing() {
    check_fork_after_pin_loss(false, 3);
}

/// Omits the keys that contain `omitted_text` from each LIST page, which keeps its other keys.
struct IncompleteListings {
    memory: Arc<MemoryStore>,
    omitted_text: String,
}

#[async_trait]
impl StoreBackend for IncompleteListings {
    async fn get(&self, key: &str, range: Option<Range<u64>>) -> Result<Object, RequestError> {
        self.memory.get(key, range).await
    }

    async fn put(
        &self,
        key: &str,
        bytes: Bytes,
        condition: PutCondition,
    ) -> Result<ETag, RequestError> {
        self.memory.put(key, bytes, condition).await
    }

    async fn list(
        &self,
        prefix: &str,
        start_after: Option<&str>,
    ) -> Result<ListPage, RequestError> {
        let mut objects = self.memory.list_objects(prefix);
        objects.retain(|it| Some(&*it.key) > start_after && !it.key.contains(&self.omitted_text));
        Ok(ListPage { objects, is_truncated: false })
    }

    async fn delete(&self, keys: &[String]) -> Result<(), RequestError> {
        self.memory.delete(keys).await
    }
}

/// A limit of the fault model: a LIST shows every completed PUT.
#[test]
#[should_panic(expected = "the collection has deleted the data of a fork")]
fn listings_that_omit_a_fork_delete_none_of_its_data() {
    Simulation::run(1, async |simulation| {
        let fixture = Fixture::start(&simulation).await;
        let host = &fixture.host;
        let parent = host.create_volume("parent").await.id;
        host.write_blocks("parent", 0..BLOCK_COUNT, 1).await;
        let child = host.fork_volume("parent", None, "child").await.unwrap();
        host.delete_volume("parent").await;
        let (memory, omitted_text) = (fixture.memory.clone(), child.id.to_string());
        let backend = Arc::new(IncompleteListings { memory, omitted_text });
        let other = Host::start(host.runtime.clone(), backend).await;
        other.maintainer.collect_family(&*other, Target::new(parent, None)).await.unwrap();
        let segments = fixture.list_keys(&get_segment_prefix(parent));
        assert!(!segments.is_empty(), "the collection has deleted the data of a fork");
    });
}
