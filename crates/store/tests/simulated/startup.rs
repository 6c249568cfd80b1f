//! The start-up test, the recorded layout and the sharded key space.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use futures::future::{join, join_all};
use snapdisk_emulator::{FaultConfig, FaultyStore, MemoryStore};
use snapdisk_format::VolumeId;
use snapdisk_format::catalog::{IndexEntry, get_name_key};
use snapdisk_format::envelope::Record;
use snapdisk_format::export::get_export_record_key;
use snapdisk_format::request::get_archived_request_key;
use snapdisk_runtime::Runtime;
use snapdisk_sim_runtime::Simulation;
use snapdisk_store::{
    CountingStore, ETag, ListPage, Object, PutCondition, RequestError, Shard, StartupError, Store,
    StoreBackend, StoreConfig, has_key_write_limit, open_backend,
};

use crate::enable_all_faults;

fn create_shard(name: &str, backend: impl StoreBackend) -> Shard {
    Shard { name: name.to_owned(), backend: Arc::new(backend) }
}

async fn open_shards(runtime: &Runtime, shards: &[&Shard]) -> Result<Arc<CountingStore>, String> {
    let shards = shards.iter().copied().cloned().collect();
    open_backend(runtime, shards, None).await.map_err(|error| error.to_string())
}

async fn expect_refusal(runtime: &Runtime, shards: &[&Shard], expected_text: &str) {
    let message = open_shards(runtime, shards).await.map(drop).unwrap_err();
    assert!(message.contains(expected_text), "{message}");
}

#[derive(Clone, Copy, PartialEq)]
enum Defect {
    IgnoresIfAbsent,
    IgnoresIfMatch,
    StaleGet,
    StaleList,
    UnorderedList,
    IgnoresStartAfter,
}

struct DefectiveStore(MemoryStore, Defect);

#[async_trait]
impl StoreBackend for DefectiveStore {
    async fn get(&self, key: &str, range: Option<Range<u64>>) -> Result<Object, RequestError> {
        self.0.get(if self.1 == Defect::StaleGet { "missing" } else { key }, range).await
    }

    async fn put(
        &self,
        key: &str,
        bytes: Bytes,
        condition: PutCondition,
    ) -> Result<ETag, RequestError> {
        let condition = match (self.1, condition) {
            (Defect::IgnoresIfAbsent, PutCondition::IfAbsent)
            | (Defect::IgnoresIfMatch, PutCondition::IfMatch(_)) => PutCondition::Always,
            (_, condition) => condition,
        };
        self.0.put(key, bytes, condition).await
    }

    async fn list(
        &self,
        prefix: &str,
        start_after: Option<&str>,
    ) -> Result<ListPage, RequestError> {
        let prefix = if self.1 == Defect::StaleList { "missing/" } else { prefix };
        let start_after = start_after.filter(|_| self.1 != Defect::IgnoresStartAfter);
        let mut page = self.0.list(prefix, start_after).await?;
        if self.1 == Defect::UnorderedList {
            page.objects.reverse();
        }
        Ok(page)
    }

    async fn delete(&self, keys: &[String]) -> Result<(), RequestError> {
        self.0.delete(keys).await
    }
}

#[test]
fn refuses_a_store_with_any_defect() {
    Simulation::run(1, async |simulation| {
        for (defect, expected_text) in [
            (Defect::IgnoresIfAbsent, "If-None-Match"),
            (Defect::IgnoresIfMatch, "an old ETag in `If-Match` was applied"),
            (Defect::StaleGet, "a GET did not return"),
            (Defect::StaleList, "store defective: it is unsafe to use, because a LIST"),
            (Defect::UnorderedList, "in ascending order"),
            (Defect::IgnoresStartAfter, "`start-after`"),
        ] {
            let correct = create_shard("correct", MemoryStore::new());
            let defective = create_shard("defective", DefectiveStore(MemoryStore::new(), defect));
            expect_refusal(&simulation.get_runtime(), &[&correct, &defective], expected_text).await;
        }
    });
}

#[test]
fn start_waits_for_the_end_of_an_outage() {
    Simulation::run(1, async |simulation| {
        let runtime = simulation.get_runtime();
        let config = FaultConfig { is_unavailable: true, ..FaultConfig::default() };
        let store =
            Arc::new(FaultyStore::new(runtime.clone(), Arc::new(MemoryStore::new()), config));
        let shard = Shard { name: "a".to_owned(), backend: store.clone() };
        let end_outage = async {
            runtime.sleep(Duration::from_secs(3600)).await;
            store.set_config(FaultConfig::default());
        };
        join(open_shards(&runtime, &[&shard]), end_outage).await.0.unwrap();
    });
}

#[test]
fn throttling_of_all_keys_is_no_key_write_limit() {
    Simulation::run(1, async |simulation| {
        let runtime = simulation.get_runtime();
        let config = FaultConfig { throttle_probability: 0.2, ..FaultConfig::default() };
        let objects = Arc::new(MemoryStore::new());
        let shard = create_shard("a", FaultyStore::new(runtime.clone(), objects.clone(), config));
        for _ in 0..100 {
            assert!(!has_key_write_limit(&runtime, &shard).await);
        }
        assert!(objects.list_objects("").is_empty());
    });
}

#[derive(serde::Serialize, serde::Deserialize)]
struct Version3Identity {
    id: u64,
}

impl Record for Version3Identity {
    const MAGIC: [u8; 4] = *b"SDSI";
}

/// A cluster that format version 3 has created hashes each partition, and a later one colocates the names.
#[test]
fn cluster_keeps_its_shard_map_even_without_its_identities_and_layouts() {
    Simulation::run(1, async |simulation| {
        let runtime = simulation.get_runtime();
        for (version, expected_shard_count) in [(3, 4), (4, 1)] {
            let shards = ["a", "b", "c", "d"].map(|name| create_shard(name, MemoryStore::new()));
            for (id, shard) in (1..).zip(&shards).filter(|_| version == 3) {
                let bytes = Version3Identity { id }.encode_with_version("store/identity", version);
                shard.backend.put("store/identity", bytes, PutCondition::Always).await.unwrap();
            }
            let store = open_shards(&runtime, &shards.each_ref()).await.unwrap();
            let mut keys = Vec::new();
            let mut max_shard_count = 0;
            for name in (0..100).map(|index| format!("v{index}")) {
                let name_keys = [
                    get_name_key(&name),
                    IndexEntry { name: name.clone(), volume: VolumeId(1) }.get_key(),
                    get_export_record_key(&name, None),
                    get_archived_request_key(&name, 1),
                ];
                let indexes =
                    BTreeSet::from(name_keys.each_ref().map(|it| store.get_shard_index(it)));
                max_shard_count = indexes.len().max(max_shard_count);
                keys.extend(name_keys);
            }
            assert_eq!(max_shard_count, expected_shard_count);
            for key in &keys {
                store.put(key, Bytes::new(), PutCondition::Always).await.unwrap();
            }
            for lost_keys in [
                &[][..],
                &["store/identity"],
                &["store/layout"],
                &["store/identity", "store/layout"],
            ] {
                let lost_keys = Vec::from_iter(lost_keys.iter().map(|&key| key.to_owned()));
                for shard in &shards {
                    shard.backend.delete(&lost_keys).await.unwrap();
                }
                let store = open_shards(&runtime, &shards.each_ref()).await.unwrap();
                for key in &keys {
                    assert!(
                        store.get(key, None).await.is_ok(),
                        "{key} after the loss of {lost_keys:?}"
                    );
                }
            }
        }
    });
}

#[test]
fn refuses_every_other_layout() {
    Simulation::run(1, async |simulation| {
        let runtime = simulation.get_runtime();
        let [a, b, empty] = ["a", "b", "empty"].map(|name| create_shard(name, MemoryStore::new()));
        expect_refusal(&runtime, &[&a, &a], "configured twice").await;
        open_shards(&runtime, &[&a, &b]).await.unwrap();
        for shards in [&[&a][..], &[&b], &[&b, &a], &[&a, &empty], &[&empty, &b], &[&a, &b, &empty]]
        {
            expect_refusal(&runtime, shards, "a cluster whose stores are [a, b]").await;
        }
        let renamed = [&a, &b].map(|it| Shard { name: format!("new-{}", it.name), ..it.clone() });
        open_shards(&runtime, &renamed.each_ref()).await.unwrap();
        open_shards(&runtime, &[&empty]).await.unwrap();

        a.backend.put("store/layout", Bytes::new(), PutCondition::Always).await.unwrap();
        expect_refusal(&runtime, &[&a], "no intact store/layout").await;
        b.backend.put("store/layout", Bytes::new(), PutCondition::Always).await.unwrap();
        expect_refusal(&runtime, &[&a, &b], "no intact store/layout").await;
    });
}

async fn copy_shard(shard: &Shard, name: &str) -> Shard {
    let copy = create_shard(name, MemoryStore::new());
    for object in shard.backend.list("store/", None).await.unwrap().objects {
        let bytes = shard.backend.get(&object.key, None).await.unwrap().bytes;
        copy.backend.put(&object.key, bytes, PutCondition::Always).await.unwrap();
    }
    copy
}

#[test]
fn refuses_shards_of_different_copies() {
    for (copy_names, has_original_started, has_clone_started) in [
        (["a-copy at x", "b-copy at x"], false, false),
        (["a at y", "b at y"], false, false),
        // The same names can denote other stores, as they do after a restore.
        (["a at x", "b at x"], true, false),
        (["a at x", "b at x"], false, true),
        (["a at x", "b at x"], true, true),
    ] {
        Simulation::run(1, async |simulation| {
            let runtime = simulation.get_runtime();
            let [a, b] = ["a at x", "b at x"].map(|name| create_shard(name, MemoryStore::new()));
            open_shards(&runtime, &[&a, &b]).await.unwrap();
            let (a_copy, b_copy) =
                join(copy_shard(&a, copy_names[0]), copy_shard(&b, copy_names[1])).await;
            let clusters = [[&a, &b], [&a_copy, &b_copy]];
            for (shards, has_started) in
                clusters.iter().zip([has_original_started, has_clone_started])
            {
                if has_started {
                    open_shards(&runtime, shards).await.unwrap();
                }
            }
            for shards in [[&a_copy, &b], [&a, &b_copy]] {
                expect_refusal(&runtime, &shards, "different copies of the cluster").await;
            }
            for shards in clusters {
                open_shards(&runtime, &shards).await.unwrap();
            }
        });
    }
}

#[test]
fn move_of_one_shard_needs_one_confirmation() {
    Simulation::run(1, async |simulation| {
        let runtime = simulation.get_runtime();
        let [a, b] = ["a at x", "b at x"].map(|name| create_shard(name, MemoryStore::new()));
        open_shards(&runtime, &[&a, &b]).await.unwrap();
        // As in a cluster of an earlier release.
        for shard in [&a, &b] {
            shard.backend.delete(&["store/lineage".to_owned()]).await.unwrap();
        }
        let moved = [copy_shard(&a, "c at y").await, Shard { name: "b at y".into(), ..b.clone() }];
        let open_moved =
            async |code| open_backend(&runtime, moved.to_vec(), Some(code)).await.map(drop);
        let Err(StartupError::MixedShards { confirmation, .. }) = open_moved("wrong").await else {
            panic!("the move was not refused");
        };
        open_moved(&confirmation).await.unwrap();
        open_shards(&runtime, &moved.each_ref()).await.unwrap();
        expect_refusal(&runtime, &[&a, &b], "servers have started without a at x").await;
    });
}

#[test]
fn concurrent_and_interrupted_starts_keep_the_shards_together() {
    for seed in 0..30 {
        Simulation::run(seed, async |simulation| {
            let runtime = simulation.get_runtime();
            let shards = ["a", "b", "c"].map(|name| {
                let backend = Arc::new(MemoryStore::new());
                create_shard(name, FaultyStore::new(runtime.clone(), backend, enable_all_faults()))
            });
            let shards = shards.each_ref();
            let start_server = async |_| {
                for _ in 0..4 {
                    let lifetime = runtime.random_duration(Duration::from_secs(8));
                    let start = runtime.timeout(lifetime, open_shards(&runtime, &shards)).await;
                    assert_eq!(start.ok().and_then(Result::err), None, "seed {seed}");
                }
                open_shards(&runtime, &shards).await.unwrap();
            };
            join_all((0..6).map(start_server)).await;
        });
    }
}

#[test]
fn concurrent_first_starts_agree_on_one_layout() {
    for seed in 0..100 {
        Simulation::run(seed, async |simulation| {
            let runtime = simulation.get_runtime();
            let [a, b, c] = ["a", "b", "c"].map(|name| {
                let backend = Arc::new(MemoryStore::new());
                create_shard(name, FaultyStore::new(runtime.clone(), backend, enable_all_faults()))
            });
            let start_servers = async |shards: [&Shard; 2]| {
                let results = join_all((0..3).map(|_| open_shards(&runtime, &shards))).await;
                results.iter().filter(|result| result.is_ok()).count()
            };
            let started_counts = join(start_servers([&a, &b]), start_servers([&a, &c])).await;
            assert!(matches!(started_counts, (3, 0) | (0, 3)), "seed {seed}: {started_counts:?}");
        });
    }
}

#[test]
fn shards_form_one_ordered_key_space() {
    Simulation::run(1, async |simulation| {
        let runtime = simulation.get_runtime();
        let backends = [2, 3, 7].map(|page_size| Arc::new(MemoryStore::with_page_size(page_size)));
        let shards = backends.clone().map(|backend| Shard { name: String::new(), backend });
        let backend = open_shards(&runtime, &shards.each_ref()).await.unwrap();
        let store = Store::new(runtime, backend, StoreConfig::default());
        let keys: Vec<_> = (100..400)
            .flat_map(|id| ["a", "b/c"].map(|suffix| format!("volumes/{id}/{suffix}")))
            .collect();
        for key in &keys {
            store.create_immutable(key, Bytes::from(key.clone())).await.unwrap();
            assert_eq!(store.get(key).await.unwrap().unwrap().bytes, key.as_bytes());
        }
        // The assignment of partitions to shards is part of the stored format.
        let key_counts = backends.each_ref().map(|backend| backend.list_objects("volumes/").len());
        assert_eq!(key_counts, [218, 202, 180]);

        let list_keys = async |prefix, start_after| -> Vec<String> {
            let objects = store.list_all(prefix, start_after).await.unwrap();
            objects.into_iter().map(|object| object.key).collect()
        };
        assert_eq!(list_keys("volumes/", None).await, keys);
        assert_eq!(list_keys("volumes/", Some(&keys[100])).await, keys[101..]);
        assert_eq!(list_keys("volumes/101/", None).await, keys[2..4]);
        store.delete(&keys[1..]).await.unwrap();
        assert_eq!(list_keys("volumes/", None).await, keys[..1]);
    });
}

#[test]
fn start_repairs_a_damaged_identity_or_layout() {
    for shard_count in [1, 2] {
        Simulation::run(1, async |simulation| {
            let runtime = simulation.get_runtime();
            let [a, b] = ["a", "b"].map(|name| create_shard(name, MemoryStore::new()));
            let shards = &[&a, &b][..shard_count];
            open_shards(&runtime, shards).await.unwrap();
            for key in ["store/identity", "store/layout"] {
                for is_deleted in [true, false] {
                    let expected = a.backend.get(key, None).await.unwrap().bytes;
                    a.backend.put(key, "corrupt".into(), PutCondition::Always).await.unwrap();
                    if is_deleted {
                        a.backend.delete(&[key.to_owned()]).await.unwrap();
                    }
                    if shard_count == 2 {
                        assert!(open_shards(&runtime, &[&b, &a]).await.is_err());
                        assert!(open_shards(&runtime, &[&a]).await.is_err());
                    }
                    open_shards(&runtime, shards).await.unwrap();
                    assert_eq!(a.backend.get(key, None).await.unwrap().bytes, expected);
                }
            }
        });
    }
}

#[test]
fn confirmation_repairs_a_corrupt_lineage() {
    Simulation::run(1, async |simulation| {
        let runtime = simulation.get_runtime();
        let shards = ["a", "b"].map(|name| create_shard(name, MemoryStore::new()));
        open_shards(&runtime, &shards.each_ref()).await.unwrap();
        shards[0]
            .backend
            .put("store/lineage", "corrupt".into(), PutCondition::Always)
            .await
            .unwrap();
        let result = open_backend(&runtime, shards.to_vec(), None).await.map(drop);
        let Err(StartupError::MixedShards { confirmation, .. }) = result else {
            panic!("expected a confirmation code, but got {result:?}");
        };
        open_backend(&runtime, shards.to_vec(), Some(&confirmation)).await.unwrap();
        open_shards(&runtime, &shards.each_ref()).await.unwrap();
    });
}

#[test]
fn start_tolerates_transient_wrong_bodies_of_its_records() {
    Simulation::run(1, async |simulation| {
        let runtime = simulation.get_runtime();
        let shards = ["a", "b"].map(|name| {
            let faults = FaultConfig {
                corrupt_body_probability: 0.2,
                key_substring: "store/l".to_owned(),
                ..FaultConfig::default()
            };
            create_shard(
                name,
                FaultyStore::new(runtime.clone(), Arc::new(MemoryStore::new()), faults),
            )
        });
        for _ in 0..20 {
            open_shards(&runtime, &shards.each_ref()).await.unwrap();
        }
    });
}

#[test]
fn start_tolerates_only_transient_wrong_bodies_of_its_probes() {
    Simulation::run(1, async |simulation| {
        let runtime = simulation.get_runtime();
        let create_faulty_shard = |corrupt_body_probability| {
            let key_substring = "store/probes/".to_owned();
            let faults =
                FaultConfig { corrupt_body_probability, key_substring, ..FaultConfig::default() };
            let objects = Arc::new(MemoryStore::new());
            create_shard("a", FaultyStore::new(runtime.clone(), objects, faults))
        };
        for _ in 0..20 {
            open_shards(&runtime, &[&create_faulty_shard(0.2)]).await.unwrap();
        }
        expect_refusal(&runtime, &[&create_faulty_shard(1.0)], "a GET did not return").await;
    });
}

#[test]
fn start_tolerates_transient_empty_listings() {
    Simulation::run(1, async |simulation| {
        let runtime = simulation.get_runtime();
        for _ in 0..20 {
            let faults = FaultConfig { empty_listing_probability: 0.2, ..FaultConfig::default() };
            let store = FaultyStore::new(runtime.clone(), Arc::new(MemoryStore::new()), faults);
            open_shards(&runtime, &[&create_shard("a", store)]).await.unwrap();
        }
    });
}
