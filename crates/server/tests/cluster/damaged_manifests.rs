//! Volumes whose manifest, name record or index entry is damaged or lost.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use snapdisk_api::{
    ApiError, CheckRequest, CreateSnapshotRequest, CreateVolumeRequest, DeleteVolumeRequest,
    ErrorCode, ForkVolumeRequest, GcReport, GcRequest, PageRequest, Problem, RequestId,
};
use snapdisk_blockmap::object_cache::ObjectCache;
use snapdisk_emulator::{FaultConfig, FaultyStore};
use snapdisk_format::VolumeId;
use snapdisk_format::catalog::{IndexEntry, get_name_key};
use snapdisk_format::envelope::Record;
use snapdisk_format::keys::{get_manifest_key, get_snapshot_copy_key, get_version_record_key};
use snapdisk_format::manifest::{Manifest, VolumeState};
use snapdisk_maintenance::Maintainer;
use snapdisk_server::{Server, ServerConfig};
use snapdisk_store::{PutCondition, Store, StoreBackend};

use crate::harness::*;

#[derive(Clone, Copy)]
pub enum Damage {
    Corrupt,
    Missing,
}

fn release_idle_volumes_early(config: &mut ServerConfig) {
    config.cluster.idle_release_timeout = Duration::from_secs(2);
}

impl Cluster {
    async fn damage_manifest(&self, id: VolumeId, damage: Damage) {
        self.damage_object(get_manifest_key(id), damage).await;
    }

    pub async fn damage_object(&self, key: String, damage: Damage) {
        match damage {
            Damage::Missing => self.objects.delete(&[key]).await.unwrap(),
            Damage::Corrupt => {
                let bytes = Bytes::from_static(b"not a record");
                self.objects.put(&key, bytes, PutCondition::Always).await.unwrap();
            }
        }
    }

    pub async fn fork_volume(&self, source: &str, name: &str) -> VolumeId {
        let source = source.to_owned();
        let request_id = RequestId(self.runtime.random_u64());
        let request = ForkVolumeRequest { name: name.into(), snapshot: None, ..Default::default() };
        let fork = async move |server: Server| {
            server.volumes.fork_volume(request_id, &source, request).await
        };
        self.nodes[0].call(fork).await.unwrap();
        self.read_manifest(name).await.id
    }

    pub async fn write_block(&self, name: &str, block: u64, value: u64) {
        let client = self.connect(0, name).await;
        client.write(block * u64::from(BLOCK_BYTES), create_block(value)).await.unwrap();
    }

    pub async fn delete_volume(&self, name: &'static str, force: bool) -> Result<(), ApiError> {
        let request_id = RequestId(self.runtime.random_u64());
        let request = DeleteVolumeRequest { with_snapshots: true, force };
        let delete = async move |server: Server| {
            server.volumes.delete_volume(request_id, name, request).await
        };
        self.nodes[0].call(delete).await
    }

    pub async fn run_gc(&self) -> GcReport {
        let gc = async |server: Server| server.jobs.run_gc(GcRequest::default(), &|_| ()).await;
        self.nodes[0].call(gc).await.unwrap()
    }

    pub async fn list_problems(&self) -> Vec<Problem> {
        let request = CheckRequest { volume: None, verify_data: true };
        let check = async move |server: Server| server.jobs.run_check(request, &|_| ()).await;
        self.nodes[0].call(check).await.unwrap().problems
    }

    /// Returns each listed name, and whether it has a problem.
    async fn list_volumes(&self) -> Vec<(String, bool)> {
        let list = async |server: Server| server.lister.list_volumes(PageRequest::default()).await;
        let volumes = self.nodes[0].call(list).await.unwrap().items;
        volumes.into_iter().map(|volume| (volume.name, volume.problem.is_some())).collect()
    }

    fn get_segment_bytes(&self) -> u64 {
        let objects = self.objects.list_objects("volumes/").into_iter();
        objects.filter(|object| object.key.contains("/segments/")).map(|it| it.size_bytes).sum()
    }
}

#[test]
fn damaged_volume_is_named_and_its_deletion_keeps_what_forks_reference() {
    for (damage, has_own_segment) in
        [(Damage::Corrupt, true), (Damage::Missing, true), (Damage::Missing, false)]
    {
        run_configured_cluster(2, release_idle_volumes_early, async |cluster| {
            cluster.create_volume("a").await;
            cluster.write_block("a", 0, 1).await;
            let id = cluster.fork_volume("a", "b").await;
            if has_own_segment {
                cluster.write_block("b", 1, 2).await;
            }
            cluster.fork_volume("b", "c").await;
            cluster.sleep(10.0).await;
            cluster.damage_manifest(id, damage).await;
            cluster.delete_volume("a", true).await.unwrap();

            assert_eq!(cluster.list_volumes().await, [("b".into(), true), ("c".into(), false)]);
            let problems = cluster.list_problems().await;
            assert!(matches!(&problems[..], [problem] if problem.volume == "b"), "{problems:?}");
            let problems = cluster.run_gc().await.problems;
            assert!(problems.iter().any(|problem| problem.volume == "b"), "{problems:?}");
            let error = cluster.delete_volume("b", false).await.unwrap_err();
            assert!(error.code == ErrorCode::DataLoss && error.message.contains("--force"));

            cluster.delete_volume("b", true).await.unwrap();
            assert_eq!(cluster.list_volumes().await, [("c".into(), false)]);
            cluster.create_volume("b").await;
            assert_eq!(cluster.run_gc().await.problems, []);
            assert_eq!(cluster.list_problems().await, []);
            let data = cluster.connect(1, "c").await.read(0, 2 * BLOCK_BYTES).await.unwrap();
            let second_value = if has_own_segment { 2 } else { 0 };
            assert!(data == [create_block(1), create_block(second_value)].concat());

            cluster.delete_volume("c", true).await.unwrap();
            for _ in 0..2 {
                assert_eq!(cluster.run_gc().await.problems, []);
            }
            assert_eq!(cluster.get_segment_bytes(), 0);
            assert_eq!(cluster.count_index_entries(), 1);
        });
    }
}

#[test]
fn damaged_manifest_of_a_deleted_volume_whose_name_is_reused_is_collected() {
    run_cluster(1, async |cluster| {
        let id = cluster.create_volume("a").await.id;
        cluster.write_block("a", 0, 1).await;
        cluster.fork_volume("a", "b").await;
        cluster.delete_volume("a", true).await.unwrap();
        cluster.create_volume("a").await;
        cluster.damage_manifest(id, Damage::Corrupt).await;
        assert_eq!(cluster.list_volumes().await, [("a".into(), false), ("b".into(), false)]);
        cluster.run_gc().await;
        assert_eq!(cluster.list_problems().await, []);
        cluster.delete_volume("b", true).await.unwrap();
        assert_eq!(cluster.run_gc().await.problems, []);
        assert_eq!(cluster.get_segment_bytes(), 0);
    });
}

#[test]
fn volume_that_is_damaged_while_in_use_can_be_deleted() {
    run_cluster(2, async |cluster| {
        let client = cluster.connect_new_volumes(1, 1).await.remove(0);
        client.write(0, create_block(1)).await.unwrap();
        client.flush().await.unwrap();
        cluster.damage_manifest(cluster.read_manifest("v0").await.id, Damage::Corrupt).await;
        cluster.sleep(40.0).await;
        cluster.delete_volume("v0", true).await.unwrap();
        cluster.wait_until(async || cluster.nodes[1].get_volume_count() == 0).await;
        assert_eq!(cluster.run_gc().await.problems, []);
        assert_eq!(cluster.get_segment_bytes(), 0);
    });
}

#[test]
fn gc_and_its_dry_run_count_each_object_of_a_deleted_family_once() {
    run_configured_cluster(3, release_idle_volumes_early, async |cluster| {
        let names = ["a", "b", "c", "d", "e", "f"];
        cluster.create_volume(names[0]).await;
        for (block, pair) in (0..).zip(names.windows(2)) {
            cluster.write_block(pair[0], block, 1).await;
            cluster.fork_volume(pair[0], pair[1]).await;
        }
        for name in names {
            cluster.delete_volume(name, true).await.unwrap();
        }
        let stored_bytes = cluster.get_segment_bytes();
        let request = GcRequest { volume: None, dry_run: true };
        let dry_run = async |server: Server| server.jobs.run_gc(request, &|_| ()).await;
        let estimate = cluster.nodes[0].call(dry_run).await.unwrap();
        assert_eq!(cluster.get_segment_bytes(), stored_bytes);
        let report = cluster.run_gc().await;
        assert_eq!((cluster.get_segment_bytes(), &estimate), (0, &report));
        assert_eq!((report.volume_count, report.deleted_bytes), (6, stored_bytes));
    });
}

#[test]
fn owner_replaces_a_damaged_manifest_at_a_checkpoint_or_a_release() {
    for (damage, is_released) in [(Damage::Corrupt, false), (Damage::Missing, true)] {
        run_configured_cluster(2, release_idle_volumes_early, async |cluster| {
            let client = cluster.connect_new_volumes(1, 1).await.remove(0);
            client.write(0, create_block(1)).await.unwrap();
            cluster.damage_manifest(cluster.read_manifest("v0").await.id, damage).await;
            let _client = (!is_released).then_some(client);
            cluster.sleep(40.0).await;
            let manifest = cluster.read_manifest("v0").await;
            assert_eq!((manifest.covered_sequence.0, manifest.owner.is_none()), (1, is_released));
        });
    }
}

#[test]
fn deletion_of_an_owned_damaged_volume_keeps_the_connections_of_other_volumes() {
    run_cluster(1, async |cluster| {
        let clients = cluster.connect_new_volumes(0, 2).await;
        cluster.damage_manifest(cluster.read_manifest("v0").await.id, Damage::Corrupt).await;
        cluster.delete_volume("v0", true).await.unwrap();
        drop(clients[0].write(0, create_block(1)).await);
        cluster.wait_until(async || cluster.nodes[0].get_volume_count() < 2).await;
        clients[1].write(0, create_block(1)).await.unwrap();
        clients[1].flush().await.unwrap();
    });
}

#[test]
fn volume_with_a_damaged_name_record_keeps_its_name_and_can_be_deleted() {
    for damage in [Damage::Corrupt, Damage::Missing] {
        run_cluster(1, async |cluster| {
            let damage_record = || cluster.damage_object(get_name_key("a"), damage);
            let id = cluster.create_volume("a").await.id;
            damage_record().await;
            assert_eq!(cluster.read_manifest("a").await.id, id);

            damage_record().await;
            let request = CreateVolumeRequest {
                name: "a".into(),
                size_bytes: VOLUME_BYTES,
                ..Default::default()
            };
            let create =
                async |server: Server| server.volumes.create_volume(RequestId(1), request).await;
            let error = cluster.nodes[0].call(create).await.unwrap_err();
            assert_eq!(error.code, ErrorCode::AlreadyExists);

            damage_record().await;
            cluster.delete_volume("a", false).await.unwrap();
            damage_record().await;
            assert_ne!(cluster.create_volume("a").await.id, id);
            assert_eq!(cluster.list_problems().await, []);
        });
    }
}

#[test]
fn check_reports_a_lost_index_entry_and_gc_replaces_it() {
    run_cluster(1, async |cluster| {
        let volume = cluster.create_volume("a").await.id;
        cluster.write_block("a", 0, 1).await;
        cluster.run_gc().await;
        let key = IndexEntry { name: "a".into(), volume }.get_key();
        cluster.damage_object(key.clone(), Damage::Missing).await;
        assert!(cluster.list_problems().await[0].message.contains(&key));
        cluster.run_gc().await;
        assert_eq!(cluster.list_volumes().await, [("a".into(), false)]);
    });
}

#[test]
fn unreadable_manifest_does_not_make_a_collected_segment_count_as_damage() {
    run_cluster(1, async |cluster| {
        let id = cluster.create_volume("work").await.id;
        let client = cluster.connect(0, "work").await;
        // Its entry holds the trim point.
        let other_client = cluster.connect_new_volumes(0, 1).await.remove(0);
        other_client.write(0, create_block(1)).await.unwrap();
        other_client.flush().await.unwrap();
        client.write(0, vec![1; SEGMENT_COMMIT_BYTES].into()).await.unwrap();
        client.flush().await.unwrap();
        // A renewal records that the entry is committed.
        cluster.sleep(1.0).await;
        let segments = cluster.objects.list_objects(&format!("volumes/{id}/segments/"));
        client.write(0, vec![2; SEGMENT_COMMIT_BYTES].into()).await.unwrap();
        let request = CreateSnapshotRequest { name: "one".to_owned() };
        let create = async move |server: Server| {
            server.volumes.create_snapshot(RequestId(1), "work", request).await
        };
        cluster.nodes[0].call(create).await.unwrap();
        let log = cluster.read_manifest("work").await.owner.unwrap().log;
        cluster.kill_node(0);
        cluster.objects.delete(&[segments[0].key.clone()]).await.unwrap();

        let faults = FaultConfig {
            key_substring: "/manifest".to_owned(),
            rejection_probability: 1.0,
            ..FaultConfig::default()
        };
        let runtime = cluster.runtime.clone();
        let backend = Arc::new(FaultyStore::new(runtime.clone(), cluster.objects.clone(), faults));
        let store = Store::new(runtime.clone(), backend, Default::default());
        let cache =
            ObjectCache::open(runtime.clone(), store.clone(), Default::default(), None).await;
        let maintainer = Maintainer::new(
            runtime,
            store,
            &cache,
            Default::default(),
            Default::default(),
            f64::INFINITY,
        );
        let problems = maintainer.check_log(log, &[id].into(), true).await;
        assert_eq!(problems.len(), 1, "{problems:?}");
        assert!(problems[0].message.contains("the store rejected the request"), "{problems:?}");
    });
}

/// Stores what late duplicates of the PUTs of `created` leave, up to `version`, after a loss.
async fn repeat_creation(cluster: &Cluster, created: &Manifest, version: u64) {
    let state = if version == 0 { VolumeState::Creating } else { VolumeState::Ready };
    let key = get_manifest_key(created.id);
    let bytes = Manifest { version, state, ..created.clone() }.encode(&key);
    cluster.objects.put(&key, bytes, PutCondition::Always).await.unwrap();
}

#[test]
fn late_duplicate_does_not_hide_a_lost_manifest() {
    for version in [0, 1] {
        run_configured_cluster(1, release_idle_volumes_early, async |cluster| {
            let created = cluster.create_volume("a").await;
            cluster.write_block("a", 0, 1).await;
            cluster.fork_volume("a", "b").await;
            cluster.sleep(10.0).await;
            repeat_creation(cluster, &created, version).await;
            assert!(cluster.list_problems().await.iter().any(|problem| problem.volume == "a"));
            assert!(cluster.open_export(0, &get_write_back_name(&created)).await.is_err());
            assert!(!cluster.run_gc().await.problems.is_empty());
            cluster.delete_volume("a", true).await.unwrap();
            assert_eq!(cluster.run_gc().await.problems, []);
            assert_eq!(cluster.list_problems().await, []);
            let block = cluster.connect(0, "b").await.read(0, BLOCK_BYTES).await.unwrap();
            assert!(block == create_block(1));
        });
    }
}

#[test]
fn owner_replaces_a_late_duplicate_of_its_lost_manifest() {
    for version in [0, 1] {
        run_cluster(2, async |cluster| {
            let created = cluster.create_volume("a").await;
            let client = cluster.connect(0, &get_write_back_name(&created)).await;
            client.write(0, create_block(1)).await.unwrap();
            cluster.sleep(1.0).await;
            repeat_creation(cluster, &created, version).await;
            cluster.sleep(60.0).await;
            cluster.move_volume("a", 0, 1).await;
            assert!(client.read(0, BLOCK_BYTES).await.unwrap() == create_block(1));
        });
    }
}

#[test]
fn snapshots_outlast_the_loss_of_their_manifest() {
    for (damage, is_copy_damaged) in
        [(Damage::Missing, false), (Damage::Missing, true), (Damage::Corrupt, true)]
    {
        run_configured_cluster(2, release_idle_volumes_early, async |cluster| {
            let id = cluster.create_volume("a").await.id;
            cluster.write_block("a", 0, 1).await;
            let create_snapshots = async |server: Server| {
                for (id, name) in [(1, "kept"), (2, "deleted")] {
                    let request = CreateSnapshotRequest { name: name.into() };
                    server.volumes.create_snapshot(RequestId(id), "a", request).await.unwrap();
                }
                server.volumes.delete_snapshot(RequestId(3), "a", "deleted").await.unwrap();
            };
            cluster.nodes[0].call(create_snapshots).await;
            cluster.write_block("a", 0, 2).await;
            if is_copy_damaged {
                cluster.damage_object(get_snapshot_copy_key(id), damage).await;
                assert_eq!(cluster.run_gc().await.problems, []);
            }
            cluster.sleep(10.0).await;
            cluster.damage_manifest(id, damage).await;
            let fork_snapshot = async |server: Server| {
                let page =
                    server.volumes.list_snapshots("a", PageRequest::default()).await.unwrap();
                let [snapshot] = page.items.try_into().unwrap();
                let snapshot = Some(snapshot.name);
                let request =
                    ForkVolumeRequest { name: "b".into(), snapshot, ..Default::default() };
                server.volumes.fork_volume(RequestId(4), "a", request).await.unwrap();
            };
            cluster.nodes[0].call(fork_snapshot).await;
            cluster.delete_volume("a", true).await.unwrap();
            assert_eq!(cluster.run_gc().await.problems, []);
            assert_eq!(cluster.list_problems().await, []);
            let block = cluster.connect(1, "b").await.read(0, BLOCK_BYTES).await.unwrap();
            assert!(block == create_block(1));
        });
    }
}

#[test]
fn late_duplicates_of_three_versions_do_not_hide_a_lost_manifest() {
    run_configured_cluster(1, release_idle_volumes_early, async |cluster| {
        let key = get_manifest_key(cluster.create_volume("a").await.id);
        cluster.fork_volume("a", "b").await;
        let third_version = cluster.objects.get(&key, None).await.unwrap().bytes;
        cluster.write_block("a", 0, 1).await;
        cluster.sleep(10.0).await;
        cluster.objects.put(&key, third_version, PutCondition::Always).await.unwrap();
        let problems = cluster.list_problems().await;
        assert!(!problems.is_empty(), "a saved write is gone, and `check` passes");
    });
}

#[test]
fn no_earlier_version_of_a_manifest_is_served_or_collected() {
    run_configured_cluster(1, release_idle_volumes_early, async |cluster| {
        let created = cluster.create_volume("a").await;
        let key = get_manifest_key(created.id);
        let mut versions = Vec::new();
        for value in 1..=3 {
            cluster.write_block("a", 0, value).await;
            versions.push(cluster.objects.get(&key, None).await.unwrap().bytes);
            cluster.sleep(10.0).await;
            versions.push(cluster.objects.get(&key, None).await.unwrap().bytes);
        }
        let last_version = versions.pop().unwrap();
        let segment_prefix = snapdisk_format::keys::get_segment_prefix(created.id);
        let segments = cluster.objects.list_objects(&segment_prefix);
        for version in versions {
            cluster.objects.put(&key, version, PutCondition::Always).await.unwrap();
            assert!(cluster.list_problems().await.iter().any(|it| it.message.contains(&key)));
            assert!(cluster.open_export(0, &get_write_back_name(&created)).await.is_err());
            assert_ne!(cluster.run_gc().await.problems, []);
            assert_eq!(cluster.objects.list_objects(&segment_prefix), segments);
        }
        cluster.objects.put(&key, last_version, PutCondition::Always).await.unwrap();
        assert_eq!(cluster.list_problems().await, []);
        let block = cluster.connect(0, "a").await.read(0, BLOCK_BYTES).await.unwrap();
        assert!(block == create_block(3));
    });
}

#[test]
fn rollback_of_an_acquisition_is_detected_after_a_crash_of_the_owner() {
    run_configured_cluster(2, release_idle_volumes_early, async |cluster| {
        let key = get_manifest_key(cluster.create_volume("a").await.id);
        cluster.write_block("a", 0, 1).await;
        cluster.sleep(10.0).await;
        let ownerless = cluster.objects.get(&key, None).await.unwrap().bytes;
        let client = cluster.connect(0, "a").await;
        let key_substring = "/versions/".into();
        let faults = FaultConfig { key_substring, is_unavailable: true, ..Default::default() };
        cluster.nodes[0].set_store_faults(faults);
        client.write(0, create_block(2)).await.unwrap();
        cluster.kill_node(0);
        cluster.objects.put(&key, ownerless, PutCondition::Always).await.unwrap();
        cluster.sleep(10.0).await;
        assert!(cluster.open_export(1, "a").await.is_err());
    });
}

#[test]
fn connection_waits_for_the_version_record_of_its_acquisition() {
    run_cluster(1, async |cluster| {
        let name = get_write_back_name(&cluster.create_volume("a").await);
        let faults = FaultConfig {
            key_substring: "/versions/".into(),
            operations: [snapdisk_store::Operation::Put].into(),
            is_unavailable: true,
            ..Default::default()
        };
        cluster.nodes[0].set_store_faults(faults);
        let mut save_write = std::pin::pin!(async {
            let client = cluster.connect(0, &name).await;
            client.write(0, create_block(1)).await.unwrap();
            client.flush().await.unwrap();
        });
        assert!(cluster.runtime.timeout(Duration::from_secs(2), &mut save_write).await.is_err());
        cluster.nodes[0].set_store_faults(FaultConfig::default());
        save_write.await;
    });
}

#[test]
fn owner_replaces_an_earlier_version_of_its_manifest() {
    run_cluster(2, async |cluster| {
        let created = cluster.create_volume("a").await;
        let key = get_manifest_key(created.id);
        let client = cluster.connect(0, &get_write_back_name(&created)).await;
        let acquired = cluster.objects.get(&key, None).await.unwrap().bytes;
        client.write(0, create_block(1)).await.unwrap();
        cluster.sleep(60.0).await;
        cluster.objects.put(&key, acquired, PutCondition::Always).await.unwrap();
        client.write(0, create_block(2)).await.unwrap();
        cluster.sleep(60.0).await;
        cluster.move_volume("a", 0, 1).await;
        assert!(client.read(0, BLOCK_BYTES).await.unwrap() == create_block(2));
    });
}

#[test]
fn damaged_version_record_is_harmless_and_rewritten() {
    for damage in [Damage::Missing, Damage::Corrupt] {
        run_configured_cluster(1, release_idle_volumes_early, async |cluster| {
            let key = format!("volumes/{}/versions/latest", cluster.create_volume("a").await.id);
            cluster.damage_object(key.clone(), damage).await;
            cluster.write_block("a", 0, 1).await;
            cluster.sleep(10.0).await;
            assert_eq!(cluster.list_problems().await, []);
            let intact = cluster.objects.get(&key, None).await.unwrap().bytes;
            cluster.damage_object(key.clone(), damage).await;
            assert_eq!(cluster.run_gc().await.problems, []);
            assert_eq!(cluster.objects.get(&key, None).await.unwrap().bytes, intact);
        });
    }
}

#[test]
fn snapshot_that_a_retry_confirms_outlasts_the_loss_of_its_manifest() {
    // The retry starts after the commit, or reads the manifest before it and follows the volume.
    for retry_delay_seconds in [0.0, 1.0] {
        run_cluster(2, async |cluster| {
            let id = cluster.create_volume("a").await.id;
            cluster.write_block("a", 0, 1).await;
            let key_substring = get_snapshot_copy_key(id);
            let faults = FaultConfig { key_substring, is_unavailable: true, ..Default::default() };
            cluster.nodes[0].set_store_faults(faults);
            let create = async |server: Server| {
                let request = CreateSnapshotRequest { name: "kept".into() };
                server.volumes.create_snapshot(RequestId(1), "a", request).await
            };
            let first_attempt =
                cluster.nodes[0].process.run_task(create(cluster.nodes[0].server.clone()));
            let retry = async {
                cluster.sleep(retry_delay_seconds).await;
                cluster.nodes[1].call(create).await.unwrap();
            };
            let kill_owner = async {
                cluster.sleep(0.9).await;
                cluster.kill_node(0);
            };
            assert!(futures::join!(first_attempt, retry, kill_owner).0.is_none());
            cluster.damage_manifest(id, Damage::Missing).await;
            let block = cluster.connect(1, "a@kept").await.read(0, BLOCK_BYTES).await.unwrap();
            assert!(block == create_block(1));
        });
    }
}

#[derive(Clone, Copy, PartialEq)]
enum LostRecord {
    Manifest,
    Tombstone,
    FreeName,
}

#[test]
fn duplicates_have_no_effect_after_the_loss_of_their_record() {
    let records = [LostRecord::Manifest, LostRecord::Tombstone, LostRecord::FreeName];
    for (record, damage) in
        records.into_iter().flat_map(|it| [(it, Damage::Missing), (it, Damage::Corrupt)])
    {
        run_configured_cluster(1, release_idle_volumes_early, async |cluster| {
            let delete = |id| {
                cluster.nodes[0].call(async move |server: Server| {
                    let request = DeleteVolumeRequest { with_snapshots: true, force: true };
                    let result = server.volumes.delete_volume(RequestId(id), "a", request).await;
                    result.map_err(|error| error.code)
                })
            };
            let create = async |server: Server| {
                let (name, size_bytes) = ("a".into(), VOLUME_BYTES);
                let request = CreateVolumeRequest { name, size_bytes, ..Default::default() };
                server.volumes.create_volume(RequestId(4), request).await
            };
            assert_eq!(delete(1).await, Err(ErrorCode::NotFound));
            cluster.nodes[0].call(create).await.unwrap();
            let mut id = cluster.read_manifest("a").await.id;
            delete(2).await.unwrap();
            cluster.run_gc().await;
            if record == LostRecord::Manifest {
                id = cluster.create_volume("a").await.id;
            }
            if record == LostRecord::FreeName {
                cluster.damage_object(get_name_key("a"), damage).await;
            } else {
                cluster.damage_manifest(id, damage).await;
                delete(3).await.unwrap();
            }
            assert_eq!(cluster.nodes[0].call(create).await.unwrap_err().code, ErrorCode::Internal);
            let successor = cluster.create_volume("a").await;
            assert_eq!(delete(1).await, Err(ErrorCode::FailedPrecondition));
            assert_eq!(delete(2).await, Err(ErrorCode::Internal));
            assert_eq!(cluster.read_manifest("a").await, successor);

            cluster.damage_manifest(successor.id, damage).await;
            assert_eq!(delete(2).await, Err(ErrorCode::Internal));
            assert_eq!(cluster.list_volumes().await, [("a".into(), true)]);
        });
    }
}

#[test]
fn attempt_that_reads_its_name_record_after_the_loss_of_its_outcome_has_no_effect() {
    run_configured_cluster(2, release_idle_volumes_early, async |cluster| {
        let delete = |index: usize, id| {
            cluster.nodes[index].call(async move |server: Server| {
                let request = DeleteVolumeRequest { with_snapshots: true, force: true };
                let result = server.volumes.delete_volume(RequestId(id), "a", request).await;
                result.map_err(|error| error.code)
            })
        };
        let id = cluster.create_volume("a").await.id;
        let key_substring = get_name_key("a");
        let faults = FaultConfig { key_substring, is_unavailable: true, ..Default::default() };
        cluster.nodes[1].set_store_faults(faults);
        let reuse_name = async {
            cluster.sleep(1.0).await;
            delete(0, 1).await.unwrap();
            cluster.damage_manifest(id, Damage::Missing).await;
            delete(0, 2).await.unwrap();
            let successor = cluster.create_volume("a").await;
            cluster.nodes[1].set_store_faults(FaultConfig::default());
            successor
        };
        let (result, successor) = futures::join!(delete(1, 1), reuse_name);
        assert_eq!(result, Err(ErrorCode::Internal));
        assert_eq!(cluster.read_manifest("a").await, successor);
    });
}

/// The full check of a fork lists every ancestor, so only the descendants of damage get one.
#[test]
fn cost_of_a_check_that_finds_damage_is_linear_in_the_fork_depth() {
    run_cluster(1, async |cluster| {
        let damaged = cluster.create_volume("damaged").await.id;
        cluster.damage_manifest(damaged, Damage::Corrupt).await;
        cluster.create_volume("v0").await;
        let count_listings =
            || cluster.nodes[0].requests.get_counts(snapdisk_store::Operation::List).request_count;
        let mut counts = Vec::new();
        for depth in 0..60 {
            cluster.write_block(&format!("v{depth}"), depth, 1).await;
            cluster.fork_volume(&format!("v{depth}"), &format!("v{}", depth + 1)).await;
            if depth % 30 == 29 {
                let initial_count = count_listings();
                assert_ne!(cluster.list_problems().await, []);
                counts.push(count_listings() - initial_count);
            }
        }
        assert!(
            counts[1] * 2 <= counts[0] * 5,
            "the listings of a check grow faster than the fork depth: {counts:?}"
        );
    });
}

#[test]
fn jobs_end_and_name_the_volumes_whose_manifests_stay_unavailable() {
    for are_all_affected in [false, true] {
        run_cluster(2, async |cluster| {
            let key = get_manifest_key(cluster.create_volume("a").await.id);
            cluster.write_block("a", 0, 1).await;
            for index in 0..300 {
                cluster.create_volume(&format!("idle-{index}")).await;
            }
            let key_substring = if are_all_affected { "/manifest".into() } else { key.clone() };
            let faults = FaultConfig { key_substring, is_unavailable: true, ..Default::default() };
            cluster.nodes.iter().for_each(|node| node.set_store_faults(faults.clone()));
            let run_jobs = cluster.nodes[0].call(async |server: Server| {
                let request = GcRequest { volume: Some("a".into()), ..GcRequest::default() };
                let error = server.jobs.run_gc(request, &|_| ()).await.unwrap_err();
                assert_eq!(error.code, ErrorCode::Unavailable);
                let request = CheckRequest { volume: None, verify_data: true };
                [
                    server.jobs.run_gc(GcRequest::default(), &|_| ()).await.unwrap().problems,
                    server.jobs.run_check(request, &|_| ()).await.unwrap().problems,
                    server.jobs.run_schedules(Duration::ZERO, &|_| ()).await.unwrap().problems,
                ]
            });
            let reports = cluster.runtime.timeout(Duration::from_secs(400), run_jobs).await;
            for problems in reports.expect("a job does not end") {
                assert_eq!(problems.len(), if are_all_affected { 301 } else { 1 });
                assert!(problems.iter().any(|it| it.volume == "a" && it.message.contains(&key)));
            }
            cluster.nodes.iter().for_each(|node| node.set_store_faults(FaultConfig::default()));
            assert_eq!(cluster.list_problems().await, []);
            let block = cluster.connect(0, "a").await.read(0, BLOCK_BYTES).await.unwrap();
            assert!(block == create_block(1));
        });
    }
}

#[test]
fn check_ends_although_segments_stay_unavailable() {
    run_configured_cluster(1, release_idle_volumes_early, async |cluster| {
        cluster.create_volume("a").await;
        cluster.write_block("a", 0, 1).await;
        cluster.sleep(10.0).await;
        let key_substring = "/segments/".into();
        let faults = FaultConfig { key_substring, is_unavailable: true, ..Default::default() };
        cluster.nodes[0].set_store_faults(faults);
        let check = cluster.runtime.timeout(Duration::from_secs(400), cluster.list_problems());
        let problems = check.await.expect("the check does not end");
        assert!(matches!(&problems[..], [it] if it.volume == "a" && it.is_unverified));
        let gc = cluster.runtime.timeout(Duration::from_secs(400), cluster.run_gc());
        assert_eq!(gc.await.expect("the collection does not end").problems.len(), 1);

        cluster.nodes[0].set_store_faults(FaultConfig::default());
        assert_eq!(cluster.list_problems().await, []);
        let block = cluster.connect(0, "a").await.read(0, BLOCK_BYTES).await.unwrap();
        assert!(block == create_block(1));
    });
}

#[test]
fn gc_ends_although_a_compaction_stalls() {
    run_configured_cluster(1, release_idle_volumes_early, async |cluster| {
        cluster.create_volume("a").await;
        for block_count in [128, 120] {
            let words = 0..block_count * BLOCK_BYTES / 8;
            let data = words.flat_map(|_| cluster.runtime.random_u64().to_le_bytes()).collect();
            cluster.connect(0, "a").await.write(0, data).await.unwrap();
            cluster.sleep(10.0).await;
        }
        let next_epoch = cluster.read_manifest("a").await.epoch.0 + 1;
        let key_substring = format!("/segments/{next_epoch:016x}");
        let faults = FaultConfig { key_substring, is_unavailable: true, ..Default::default() };
        cluster.nodes[0].set_store_faults(faults);
        let gc = cluster.runtime.timeout(Duration::from_secs(400), cluster.run_gc());
        gc.await.expect("the collection does not end");
    });
}

#[test]
fn check_distinguishes_throttled_objects_from_damage() {
    run_cluster(1, async |cluster| {
        let key_substring = get_manifest_key(cluster.create_volume("a").await.id);
        cluster.damage_manifest(cluster.create_volume("b").await.id, Damage::Corrupt).await;
        let faults = FaultConfig { key_substring, throttle_probability: 1.0, ..Default::default() };
        cluster.nodes[0].set_store_faults(faults);
        let mut problems = cluster.list_problems().await;
        problems.sort();
        let results = Vec::from_iter(problems.iter().map(|it| (&*it.volume, it.is_unverified)));
        assert_eq!(results, [("a", true), ("b", false)]);
    });
}

#[test]
fn check_outlasts_heavy_throttling() {
    run_cluster(1, async |cluster| {
        for index in 0..20 {
            cluster.create_volume(&format!("idle-{index}")).await;
        }
        let key_substring = "volumes/".into();
        let faults =
            FaultConfig { key_substring, throttle_probability: 0.97, ..Default::default() };
        cluster.nodes[0].set_store_faults(faults);
        let request = CheckRequest { volume: None, verify_data: true };
        let check = async move |server: Server| server.jobs.run_check(request, &|_| ()).await;
        let result = cluster.nodes[0].call(check).await;
        assert!(
            result.is_ok_and(|it| it.problems.is_empty()),
            "the check of intact volumes has failed"
        );
    });
}

#[test]
fn check_and_schedules_fail_on_falsely_empty_listings() {
    run_cluster(1, async |cluster| {
        cluster.create_volume("a").await;
        let faults = FaultConfig { empty_listing_probability: 1.0, ..Default::default() };
        cluster.nodes[0].set_store_faults(faults);
        let run_jobs = async |server: Server| {
            let request = CheckRequest { volume: None, verify_data: true };
            let check = server.jobs.run_check(request, &|_| ()).await.map(drop);
            [check, server.jobs.run_schedules(Duration::ZERO, &|_| ()).await.map(drop)]
        };
        for result in cluster.nodes[0].call(run_jobs).await {
            assert_eq!(result.map_err(|error| error.code), Err(ErrorCode::Unavailable));
        }
    });
}

#[test]
fn list_of_volumes_trusts_no_empty_listing() {
    run_cluster(1, async |cluster| {
        cluster.create_volume("a").await;
        let faults = FaultConfig {
            empty_listing_probability: 1.0,
            key_substring: "index/".into(),
            ..Default::default()
        };
        cluster.nodes[0].set_store_faults(faults);
        let list = async |server: Server| server.lister.list_volumes(Default::default()).await;
        let result = cluster.nodes[0].call(list).await;
        assert!(!result.is_ok_and(|page| page.items.is_empty()), "the list omits a volume");
    });
}

#[test]
fn concurrent_attempts_of_a_refused_request_get_the_same_error() {
    run_cluster(2, async |cluster| {
        let delete = |index: usize| {
            cluster.nodes[index].call(async |server: Server| {
                let request = DeleteVolumeRequest { with_snapshots: false, force: false };
                server.volumes.delete_volume(RequestId(1), "a", request).await.unwrap_err().code
            })
        };
        cluster.create_volume("a").await;
        cluster.delete_volume("a", false).await.unwrap();
        let key_substring = "requests/".into();
        let faults = FaultConfig { key_substring, is_unavailable: true, ..Default::default() };
        cluster.nodes[1].set_store_faults(faults);
        let overtake_attempt = async {
            cluster.sleep(0.5).await;
            assert_eq!(delete(0).await, ErrorCode::NotFound);
            cluster.nodes[1].set_store_faults(FaultConfig::default());
        };
        let code = match futures::join!(delete(1), overtake_attempt).0 {
            ErrorCode::Unavailable => delete(1).await,
            code => code,
        };
        assert_eq!(code, ErrorCode::NotFound);
    });
}

/// An open bug: nothing else records the manifest's later versions.
#[test]
#[should_panic(expected = "a saved write is gone, and `check` passes")]
fn rollback_of_a_manifest_without_its_version_record_is_reported() {
    run_configured_cluster(1, release_idle_volumes_early, async |cluster| {
        let id = cluster.create_volume("a").await.id;
        let key = get_manifest_key(id);
        let created = cluster.objects.get(&key, None).await.unwrap().bytes;
        cluster.write_block("a", 0, 1).await;
        cluster.sleep(10.0).await;
        cluster.damage_object(get_version_record_key(id), Damage::Missing).await;
        cluster.objects.put(&key, created, PutCondition::Always).await.unwrap();
        expect_problem_or_saved_write(cluster).await;
    });
}

#[test]
fn rollback_of_a_manifest_after_the_reclamation_of_its_log_is_reported() {
    run_configured_cluster(2, release_idle_volumes_early, async |cluster| {
        let key = get_manifest_key(cluster.create_volume("a").await.id);
        let client = cluster.connect(1, "a").await;
        let acquired = cluster.objects.get(&key, None).await.unwrap().bytes;
        client.write(0, create_block(1)).await.unwrap();
        fail_version_record_updates(cluster);
        drop(client);
        // The release of the idle volume is stored, and its owner then waits for the version record.
        cluster.sleep(10.0).await;
        cluster.kill_node(1);
        cluster.sleep(30.0).await;
        cluster.objects.put(&key, acquired, PutCondition::Always).await.unwrap();
        expect_problem_or_saved_write(cluster).await;
    });
}

/// Affects all nodes but the first.
fn fail_version_record_updates(cluster: &Cluster) {
    for node in &cluster.nodes[1..] {
        node.set_store_faults(FaultConfig {
            key_substring: "/versions/".into(),
            operations: [snapdisk_store::Operation::Put].into(),
            is_unavailable: true,
            ..Default::default()
        });
    }
}

#[test]
fn rollback_of_a_manifest_with_a_lagging_version_record_is_reported() {
    run_cluster(3, async |cluster| {
        let key = get_manifest_key(cluster.create_volume("a").await.id);
        cluster.move_volume("a", 1, 1).await;
        let client = cluster.connect(1, "a").await;
        let acquired = cluster.objects.get(&key, None).await.unwrap().bytes;
        client.write(0, create_block(1)).await.unwrap();
        fail_version_record_updates(cluster);
        // The reply waits for the version record.
        let transfer = cluster.move_volume("a", 1, 2);
        cluster.runtime.timeout(Duration::from_secs(3), transfer).await.unwrap_err();
        (1..3).for_each(|index| cluster.kill_node(index));
        cluster.objects.put(&key, acquired, PutCondition::Always).await.unwrap();
        cluster.sleep(10.0).await;
        expect_problem_or_saved_write(cluster).await;
    });
}

async fn expect_problem_or_saved_write(cluster: &Cluster) {
    if cluster.list_problems().await.is_empty() {
        let block = cluster.connect(0, "a").await.read(0, BLOCK_BYTES).await.unwrap();
        expect_fresh_block(&block, 1, 0, "a saved write is gone, and `check` passes");
    }
}

#[test]
fn wrong_body_of_a_version_record_hides_no_rollback() {
    run_configured_cluster(1, release_idle_volumes_early, async |cluster| {
        let id = cluster.create_volume("a").await.id;
        let key = get_manifest_key(id);
        let created = cluster.objects.get(&key, None).await.unwrap().bytes;
        cluster.write_block("a", 0, 1).await;
        cluster.sleep(10.0).await;
        cluster.objects.put(&key, created, PutCondition::Always).await.unwrap();
        let key_substring = get_version_record_key(id);
        let faults =
            FaultConfig { key_substring, empty_body_probability: 1.0, ..Default::default() };
        cluster.nodes[0].set_store_faults(faults);
        let connection =
            cluster.runtime.timeout(Duration::from_secs(20), cluster.open_export(0, "a"));
        assert!(!matches!(connection.await, Ok(Ok(_))));
        cluster.nodes[0].set_store_faults(FaultConfig::default());
        assert_ne!(cluster.list_problems().await, []);
    });
}
