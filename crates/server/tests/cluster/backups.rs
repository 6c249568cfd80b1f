//! Backups in another bucket.

mod fixture;
mod lost_catalog;
mod omissions;
mod previous_release;
mod restores;
mod retention;
mod schedule;

use std::time::Duration;

use futures::future::{join, join_all};
use snapdisk_api::{
    CreateBackupRequest, ErrorCode, RestoreBackupRequest, UpdateSettingsRequest,
    UpdateVolumeRequest,
};
use snapdisk_emulator::FaultConfig;
use snapdisk_records::list_complete_index;
use snapdisk_server::{Server, ServerConfig};
use snapdisk_store::StoreBackend;

pub use self::fixture::BackupBucket;
use self::fixture::*;
use crate::harness::*;

const FULL_BYTES: u64 = BLOCK_COUNT * BLOCK_BYTES as u64;

/// A volume takes many packs, windows and segments, and one server copies few packs at once.
fn shrink_sizes(config: &mut ServerConfig) {
    config.backup.pack_bytes = 128 << 10;
    config.backup.transfer_budget_bytes = 256 << 10;
    config.backup.max_listed_block_count = 200;
    config.backup.progress_interval = Duration::from_secs(1);
    config.object_cache.segment_bytes = 256 << 10;
    config.object_cache.page_slot_bits = 5;
    config.object_cache.table_page_entry_count = 4;
    config.object_cache.memory_cache_bytes = 1 << 20;
    config.cluster.idle_release_timeout = Duration::from_secs(5);
}

async fn create_full_volume(cluster: &Cluster, name: &str) -> Content {
    let mut content = Content::new();
    cluster.create_volume(name).await;
    cluster.write_generation(name, &mut content, 0..BLOCK_COUNT, 1).await;
    content
}

/// Returns the content of each volume and snapshot: forks of a template, of a live volume, and of
/// a deleted one.
async fn create_families(cluster: &Cluster) -> Vec<(String, Content)> {
    let mut expected = Vec::new();
    for (template, snapshot) in [("template", Some("base")), ("live", None), ("deleted", None)] {
        let mut content = create_full_volume(cluster, template).await;
        cluster.add_snapshot(template, "base").await;
        expected.push((format!("{template}@base"), content.clone()));
        if snapshot.is_none() {
            cluster.write_generation(template, &mut content, 100..110, 2).await;
        }
        for number in 0..4 {
            let (name, mut content) = (format!("{template}-{number}"), content.clone());
            cluster.add_fork(template, snapshot, &name).await;
            cluster.write_generation(&name, &mut content, number..number + 3, 3).await;
            cluster.add_snapshot(&name, "first").await;
            expected.push((format!("{name}@first"), content.clone()));
            cluster.write_generation(&name, &mut content, 500..502, 0).await;
            expected.push((name, content));
        }
        cluster.write_generation(template, &mut content, 105..120, 4).await;
        expected.push((template.to_owned(), content));
    }
    cluster.remove_volume("deleted").await;
    expected.retain(|(name, _)| name != "deleted" && name != "deleted@base");
    expected
}

#[test]
fn new_cluster_restores_all_content_and_settings_and_keeps_the_sharing() {
    run_seed(0, 3, 0, shrink_sizes, async |cluster| {
        let expected = create_families(cluster).await;
        let id = cluster.create_request_id();
        let configure = async move |server: Server| {
            let request = UpdateVolumeRequest { max_iops: Some(7000), ..Default::default() };
            server.volumes.update_volume(id, "live", request).await.unwrap();
            let request = UpdateSettingsRequest {
                snapshot_retention_seconds: Some(90 * 86_400),
                revoke_credentials: to_names(&["leaked"]),
                ..Default::default()
            };
            server.update_settings(id, request).await.unwrap()
        };
        let settings = cluster.nodes[0].call(configure).await;
        let original = cluster.read_manifest("live").await;
        let backup = cluster.back_up_all().await;
        assert_eq!(backup.volume_count, 14);
        let stored_bytes = cluster.backup_bucket.objects.get_stored_bytes();
        assert!(stored_bytes < FULL_BYTES * 7 / 2, "{stored_bytes}");

        let buckets = cluster.replace_cluster().await;
        let verification = cluster.verify_backup(backup.id).await;
        assert_eq!(verification.problems, []);
        assert!((FULL_BYTES * 3..stored_bytes).contains(&verification.verified_bytes));
        let report = cluster.request_restore(Default::default()).await.unwrap();
        assert_eq!((report.restored_volume_count, report.problems), (14, vec![]));
        let stored_bytes: u64 = buckets.iter().map(|bucket| bucket.get_stored_bytes()).sum();
        assert!(stored_bytes < FULL_BYTES * 7 / 2, "{stored_bytes}");
        cluster.collect_and_check().await;
        for (name, content) in &expected {
            assert!(cluster.has_content(name, content).await, "{name}");
        }
        let restored = cluster.read_manifest("live").await;
        assert_eq!(restored.settings, original.settings);
        assert!(restored.iterate_visible_snapshots().all(|it| !it.is_temporary));
        let call = async |server: Server| server.get_settings().await.unwrap();
        assert_eq!(cluster.nodes[0].call(call).await, settings);
        let call = async |it: Server| it.lister.list_volumes(Default::default()).await.unwrap();
        assert_eq!(cluster.nodes[0].call(call).await.items.len(), 14);

        let report = cluster.request_restore(Default::default()).await.unwrap();
        assert_eq!((report.existing_volume_count, report.transferred_bytes), (14, 0));
    });
}

#[test]
fn clients_of_the_original_cluster_do_not_reach_restored_content() {
    run_cluster(1, async |cluster| {
        let original = cluster.create_volume("a").await;
        cluster.create_volume("b").await;
        cluster.add_snapshot("a", "s").await;
        cluster.back_up_all().await;
        cluster.replace_cluster().await;
        cluster.create_volume("unrelated").await;
        assert!(cluster.request_restore(Default::default()).await.unwrap().needs_export_reset);
        let token_name = get_write_back_name(&original);
        let find_open_names = async || {
            let names = [&token_name, "a", "a@s", "b", "unrelated"];
            let results = join_all(names.map(|name| cluster.open_export(1, name))).await;
            Vec::from_iter(
                names.into_iter().zip(results).filter_map(|it| it.1.ok().and(Some(it.0))),
            )
        };
        assert_eq!(find_open_names().await, ["unrelated"]);
        let id = cluster.create_request_id();
        let reset =
            async move |it: Server| it.volumes.reset_export(id, "b", Default::default()).await;
        cluster.nodes[0].call(reset).await.unwrap();
        assert_eq!(find_open_names().await, ["b", "unrelated"]);
        let reset = async |server: Server| server.volumes.reset_exports_after_restore().await;
        cluster.nodes[0].call(reset).await.unwrap();
        assert_eq!(find_open_names().await, ["a", "a@s", "b", "unrelated"]);

        // The new cluster's own backup must not be mistaken for the lost cluster's.
        cluster.back_up_all().await;
        let error = cluster.request_restore(Default::default()).await.unwrap_err();
        assert_eq!(error.code, ErrorCode::InvalidArgument);
        assert!(cluster.prune_backups(&[], Some(1)).await.removed_backups.is_empty());
    });
}

#[test]
fn later_backups_transfer_only_the_latest_version_of_each_changed_block() {
    run_configured_cluster(2, shrink_sizes, async |cluster| {
        let mut content = create_full_volume(cluster, "a").await;
        let (first, first_content) = (cluster.back_up_all().await, content.clone());
        assert!(cluster.back_up_all().await.transferred_bytes < 1000);
        // Each checkpoint leaves one live block in its segment.
        for generation in 2..20 {
            cluster.write_generation("a", &mut content, generation..60, generation).await;
            cluster.collect_and_check().await;
        }
        cluster.add_snapshot("a", "s").await;
        let backup = cluster.back_up_all().await;
        let changed_bytes = 64 * u64::from(BLOCK_BYTES);
        assert!(backup.transferred_bytes < changed_bytes * 3 / 2, "{backup:?}");
        cluster.restore_as(first.id, "a", "old").await;
        cluster.restore_as(backup.id, "a", "new").await;
        assert!(cluster.has_content("old", &first_content).await);
        assert!(cluster.has_content("new@s", &content).await);
    });
}

#[test]
fn interrupted_backup_does_not_exist_and_the_next_request_continues_it() {
    run_configured_cluster(1, shrink_sizes, async |cluster| {
        let content = create_full_volume(cluster, "a").await;
        let (id, bucket) = (cluster.create_request_id(), cluster.backup_bucket.clone());
        let (server, location) = (cluster.nodes[0].server.clone(), get_location());
        let request = CreateBackupRequest { location, ..Default::default() };
        bucket.set_latency(Duration::from_millis(300));
        let call = async move { server.backups.create_backup(id, request, &|_| ()).await };
        let _task = cluster.nodes[0].process.get_runtime().spawn(call);
        cluster.wait_until(async || bucket.list_pack_keys().len() >= 24).await;
        cluster.kill_node(0);
        cluster.nodes[0] = cluster.start_node(0).await;

        let error = cluster.request_restore(Default::default()).await.unwrap_err();
        assert_eq!(error.code, ErrorCode::NotFound);
        assert_eq!(cluster.prune_backups(&[], Some(1)).await.deleted_object_count, 0);
        let backup = cluster.back_up_all().await;
        assert!(backup.id == 1 && backup.transferred_bytes < FULL_BYTES * 2 / 3, "{backup:?}");
        cluster.prune_backups(&[], Some(1)).await;
        cluster.restore_as(1, "a", "b").await;
        assert!(cluster.has_content("b", &content).await);
    });
}

#[test]
fn copy_outlasts_the_collection_of_its_root_and_the_deletion_of_a_volume() {
    run_configured_cluster(2, shrink_sizes, async |cluster| {
        let mut content = create_full_volume(cluster, "a").await;
        create_full_volume(cluster, "deleted").await;
        cluster.backup_bucket.set_latency(Duration::from_secs(1));
        let change_volumes = async {
            cluster.wait_until(async || cluster.backup_bucket.list_pack_keys().len() >= 4).await;
            cluster.write_generation("a", &mut content, 512..BLOCK_COUNT, 2).await;
            cluster.remove_volume("deleted").await;
            cluster.collect_and_check().await;
        };
        let (backup, ()) = join(cluster.back_up_all(), change_volumes).await;
        assert!(cluster.get_event_count("backup_copy_continued_with_next_manifest") >= 2);
        assert_eq!(backup.volume_count, 1);
        cluster.backup_bucket.set_latency(LATENCY);
        cluster.restore_as(backup.id, "a", "b").await;
        assert!(cluster.has_content("b", &content).await);
    });
}

#[test]
fn prune_keeps_what_a_running_backup_references_and_later_frees_the_rest() {
    run_configured_cluster(2, shrink_sizes, async |cluster| {
        let mut content = create_full_volume(cluster, "a").await;
        create_full_volume(cluster, "deleted").await;
        let (first, bucket) = (cluster.back_up_all().await, &cluster.backup_bucket);
        cluster.remove_volume("deleted").await;
        cluster.write_generation("a", &mut content, 0..512, 2).await;
        bucket.set_latency(Duration::from_millis(500));
        let pack_count = bucket.list_pack_keys().len();
        let prune = async {
            cluster.wait_until(async || bucket.list_pack_keys().len() > pack_count).await;
            cluster.prune_backups(&[first.id], None).await
        };
        let (second, report) = join(cluster.back_up_all(), prune).await;
        assert_eq!(report.deferred_backups, [first.id]);
        bucket.set_latency(LATENCY);
        assert!(cluster.prune_backups(&[], Some(1)).await.deleted_bytes > FULL_BYTES);
        assert!(bucket.objects.get_stored_bytes() < FULL_BYTES * 3 / 2);
        cluster.restore_as(second.id, "a", "b").await;
        assert!(cluster.has_content("b", &content).await);
        cluster.prune_backups(&[second.id], None).await;
        assert_eq!(bucket.objects.list_objects("backups/").len(), 1);
    });
}

#[test]
fn damaged_pack_fails_the_verification_and_the_restore_of_each_volume_that_needs_it() {
    run_seed(0, 2, 0, shrink_sizes, async |cluster| {
        create_full_volume(cluster, "template").await;
        cluster.add_fork("template", None, "fork").await;
        cluster.create_volume("other").await;
        let (backup, bucket) = (cluster.back_up_all().await, &cluster.backup_bucket);
        let keys = bucket.list_pack_keys();
        let mut bytes = bucket.objects.get(&keys[0], None).await.unwrap().bytes.to_vec();
        bytes[100] ^= 1;
        let condition = snapdisk_store::PutCondition::Always;
        bucket.objects.put(&keys[0], bytes.into(), condition).await.unwrap();
        let problems = cluster.verify_backup(backup.id).await.problems;
        assert_eq!(Vec::from_iter(problems.iter().map(|it| &it.volume)), ["template", "fork"]);
        let request = RestoreBackupRequest {
            volumes: to_names(&["fork"]),
            new_name: Some("copy".into()),
            ..Default::default()
        };
        assert_eq!(cluster.request_restore(request).await.unwrap().problems.len(), 1);
        cluster.collect_and_check().await;
        assert_eq!(list_complete_index(&cluster.store).await.unwrap().len(), 3);

        let full = cluster.request_backup(CreateBackupRequest { full: true, ..Default::default() });
        assert_eq!(cluster.verify_backup(full.await.backup.unwrap().id).await.problems, []);
    });
}

/// An open bug: a backup checks only the existence and the size of the packs that it shares.
#[test]
#[should_panic(expected = "the later backup has inherited the damage")]
fn backup_after_the_corruption_of_a_shared_pack_is_intact() {
    run_cluster(1, async |cluster| {
        let mut content = Content::new();
        cluster.create_volume("a").await;
        cluster.write_generation("a", &mut content, 0..1, 1).await;
        let first = cluster.back_up_all().await;
        assert_eq!(cluster.verify_backup(first.id).await.problems, []);
        cluster.backup_bucket.corrupt_object("packs", first.id).await;
        cluster.write_generation("a", &mut content, 1..2, 1).await;
        let problems = cluster.verify_backup(cluster.back_up_all().await.id).await.problems;
        assert!(problems.is_empty(), "the later backup has inherited the damage: {problems:?}");
    });
}

#[test]
fn damaged_volume_keeps_a_backup_incomplete_unless_it_is_omitted() {
    run_seed(0, 1, 0, shrink_sizes, async |cluster| {
        create_full_volume(cluster, "damaged").await;
        cluster.create_volume("intact").await;
        cluster.sleep(20.0).await;
        let prefix = format!("volumes/{}/segments/", cluster.read_manifest("damaged").await.id);
        let keys = cluster.objects.list_objects(&prefix).into_iter().map(|it| it.key);
        cluster.objects.delete(&Vec::from_iter(keys)).await.unwrap();
        let report = cluster.request_backup(Default::default()).await;
        assert_eq!((report.backup, &*report.problems[0].volume), (None, "damaged"));
        let request = CreateBackupRequest { omit_failed: true, ..Default::default() };
        let backup = cluster.request_backup(request).await.backup.unwrap();
        assert_eq!((backup.volume_count, backup.omitted_volume_count), (1, 1));
    });
}

#[test]
fn restore_outlasts_collections_hides_its_volume_and_replaces_none() {
    run_configured_cluster(2, shrink_sizes, async |cluster| {
        let mut content = create_full_volume(cluster, "a").await;
        let (backup, saved_content) = (cluster.back_up_all().await, content.clone());
        cluster.write_generation("a", &mut content, 0..1, 2).await;
        let problems = cluster.request_restore(Default::default()).await.unwrap().problems;
        assert_eq!(problems[0].message, "volume a already exists");
        assert!(cluster.has_content("a", &content).await);

        cluster.backup_bucket.set_latency(Duration::from_secs(1));
        let collect = async {
            cluster.sleep(15.0).await;
            cluster.collect_and_check().await;
            assert!(cluster.open_export(0, "b").await.is_err());
        };
        join(cluster.restore_as(backup.id, "a", "b"), collect).await;
        assert_eq!(cluster.get_event_count("catalog_creation_abandoned"), 0);
        assert!(cluster.has_content("b", &saved_content).await);
    });
}

#[test]
fn unreachable_location_fails_the_request() {
    run_seed(
        0,
        1,
        0,
        |_| {},
        async |cluster| {
            let faults = FaultConfig { latency: Duration::from_secs(3600), ..Default::default() };
            cluster.backup_bucket.faults.set_config(faults);
            let error = cluster.request_restore(Default::default()).await.unwrap_err();
            assert!(
                error.message.starts_with("cannot use backup location s3://backups"),
                "{error}"
            );
            assert!(error.is_retryable());
        },
    );
}

#[test]
fn schedule_backs_up_and_prunes_and_reports_the_age_of_the_last_backup() {
    run_long_scenario(shrink_sizes, async |cluster| {
        create_full_volume(cluster, "a").await;
        let schedule = snapdisk_api::BackupSchedule {
            location: get_location(),
            interval_seconds: 600,
            keep: 2,
        };
        let id = cluster.create_request_id();
        let set = async move |it: Server| it.backups.context.set_schedule(id, Some(schedule)).await;
        cluster.nodes[0].call(set).await.unwrap();
        let list_ids = async |cluster: &Cluster| {
            let list = async |server: Server| server.backups.list_backups(&get_location()).await;
            Vec::from_iter(
                cluster.nodes[0].call(list).await.unwrap().backups.iter().map(|it| it.id),
            )
        };
        let get_age =
            |cluster: &Cluster| cluster.nodes[0].server.get_statistics().backups.age_seconds;
        cluster.sleep(1500.0).await;
        assert_eq!(list_ids(cluster).await, [2, 3]);
        assert!((100..400).contains(&get_age(cluster)), "{}", get_age(cluster));

        let faults = FaultConfig { is_unavailable: true, ..Default::default() };
        cluster.backup_bucket.faults.set_config(faults);
        cluster.sleep(1200.0).await;
        cluster.kill_node(0);
        cluster.nodes[0] = cluster.start_node(0).await;
        cluster.sleep(61.0).await;
        assert!(get_age(cluster) > 1200);
        cluster.backup_bucket.set_latency(LATENCY);
        cluster.sleep(300.0).await;
        assert_eq!(list_ids(cluster).await, [3, 4]);
        assert!(get_age(cluster) <= 300);
    });
}

#[test]
fn draft_of_a_killed_restore_is_collected_and_a_repetition_completes_it() {
    run_long_scenario(shrink_sizes, async |cluster| {
        let content = create_full_volume(cluster, "a").await;
        cluster.back_up_all().await;
        cluster.remove_volume("a").await;
        cluster.collect_and_check().await;
        cluster.backup_bucket.set_latency(Duration::from_secs(1));
        let request = RestoreBackupRequest { location: get_location(), ..Default::default() };
        let server = cluster.nodes[0].server.clone();
        let call = async move { server.backups.restore_backup(request, &|_| ()).await };
        let _task = cluster.nodes[0].process.get_runtime().spawn(call);
        cluster.wait_until(async || cluster.objects.get_stored_bytes() > FULL_BYTES / 2).await;
        cluster.kill_node(0);
        cluster.nodes[0] = cluster.start_node(0).await;
        assert_eq!(cluster.request_restore(Default::default()).await.unwrap().problems, []);
        assert!(cluster.objects.get_stored_bytes() > FULL_BYTES * 3 / 2);
        cluster.sleep(1800.0).await;
        cluster.collect_and_check().await;
        assert!(cluster.objects.get_stored_bytes() < FULL_BYTES * 5 / 4);
        assert!(cluster.has_content("a", &content).await);
    });
}

#[test]
fn repetition_of_a_killed_restore_deletes_its_temporary_volumes() {
    run_configured_cluster(1, shrink_sizes, async |cluster| {
        let content = create_full_volume(cluster, "template").await;
        for name in ["first", "second"] {
            cluster.add_fork("template", None, name).await;
        }
        cluster.remove_volume("template").await;
        cluster.back_up_all().await;
        for name in ["first", "second"] {
            cluster.remove_volume(name).await;
        }
        let request = RestoreBackupRequest { location: get_location(), ..Default::default() };
        let server = cluster.nodes[0].server.clone();
        // The request stalls once it has restored the temporary volume and both forks.
        let process = cluster.nodes[0].process.clone();
        let pause_at_end = move |progress: snapdisk_api::Progress| {
            if progress.completed_volume_count == 3 {
                process.pause();
            }
        };
        let call = async move { server.backups.restore_backup(request, &pause_at_end).await };
        let _task = cluster.nodes[0].process.get_runtime().spawn(call);
        cluster.sleep(30.0).await;
        cluster.kill_node(0);
        cluster.nodes[0] = cluster.start_node(0).await;
        let count_volumes = async || {
            let call = async |it: Server| it.lister.list_volumes(Default::default()).await.unwrap();
            cluster.nodes[0].call(call).await.items.len()
        };
        assert_eq!(count_volumes().await, 3);
        let report = cluster.request_restore(Default::default()).await.unwrap();
        assert_eq!((report.existing_volume_count, count_volumes().await), (2, 2));
        cluster.collect_and_check().await;
        assert!(cluster.has_content("second", &content).await);
    });
}

#[test]
fn restore_recreates_tenants_with_their_quotas_and_labels() {
    run_seed(
        0,
        1,
        0,
        |_| {},
        async |cluster| {
            let id = cluster.create_request_id();
            let create_volume = async move |server: Server, name: &str| {
                let request = snapdisk_api::CreateVolumeRequest {
                    name: name.into(),
                    size_bytes: VOLUME_BYTES,
                    tenant: Some("acme".into()),
                    labels: [("stage".to_owned(), "test".to_owned())].into(),
                    ..Default::default()
                };
                server.volumes.create_volume(id, request).await
            };
            let create_tenant = async move |server: Server| {
                let (name, max_volumes) = ("acme".to_owned(), Some(1));
                let request =
                    snapdisk_api::CreateTenantRequest { name, max_volumes, max_size_bytes: None };
                server.tenants.create_tenant(id, request).await.unwrap();
            };
            cluster.nodes[0].call(create_tenant).await;
            cluster.nodes[0]
                .call(move |server| async move { create_volume(server, "a").await })
                .await
                .unwrap();
            let original = cluster.read_manifest("a").await;
            cluster.back_up_all().await;
            cluster.replace_cluster().await;
            assert_eq!(cluster.request_restore(Default::default()).await.unwrap().problems, []);
            let restored = cluster.read_manifest("a").await;
            assert_eq!((restored.tenant, restored.labels), (original.tenant, original.labels));
            let result = cluster.nodes[0]
                .call(move |server| async move { create_volume(server, "b").await })
                .await;
            assert_eq!(result.unwrap_err().code, ErrorCode::LimitExceeded);
        },
    );
}

#[test]
fn jobs_complete_while_a_peer_cannot_reach_a_shard() {
    run_cluster(3, async |cluster| {
        for index in 0..6 {
            cluster.create_volume(&format!("volume-{index}")).await;
        }
        let faults = cluster.nodes[2].faults.get_config();
        let faults =
            FaultConfig { key_substring: "volumes/".into(), hang_probability: 1.0, ..faults };
        cluster.nodes[2].faults.set_config(faults);
        assert_eq!(cluster.back_up_all().await.volume_count, 6);
        cluster.collect_and_check().await;
    });
}
