//! The settings of a restore, its cancellation, and its access to the location.

use snapdisk_api::PruneBackupsRequest;
use snapdisk_store::Operation;

use super::*;

const RETENTION_SECONDS: u64 = 365 * 86_400;

async fn update_settings(cluster: &Cluster, request: UpdateSettingsRequest) {
    let id = cluster.create_request_id();
    let update = async move |server: Server| server.update_settings(id, request).await;
    cluster.nodes[0].call(update).await.unwrap();
}

async fn read_settings(cluster: &Cluster) -> snapdisk_api::ClusterSettings {
    cluster.nodes[0].call(async |server: Server| server.get_settings().await.unwrap()).await
}

#[test]
fn restore_applies_the_settings_unless_a_volume_exists_and_then_names_them() {
    for is_deleted in [true, false] {
        run_cluster(1, async |cluster| {
            let snapshot_retention_seconds = Some(RETENTION_SECONDS);
            let request =
                UpdateSettingsRequest { snapshot_retention_seconds, ..Default::default() };
            update_settings(cluster, request).await;
            cluster.create_volume("a").await;
            cluster.back_up_all().await;
            cluster.replace_cluster().await;
            cluster.create_volume("test").await;
            if is_deleted {
                cluster.remove_volume("test").await;
            }
            let report = cluster.request_restore(Default::default()).await.unwrap();
            let retention_seconds = read_settings(cluster).await.snapshot_retention_seconds;
            assert_eq!(retention_seconds == RETENTION_SECONDS, is_deleted);
            let expected: &[&str] = if is_deleted { &[] } else { &["snapshot_retention"] };
            assert_eq!(report.skipped_settings, expected);
        });
    }
}

#[test]
fn cancelled_restore_creates_no_volume_on_any_server() {
    run_configured_cluster(3, shrink_sizes, async |cluster| {
        let names = ["a", "b", "c"];
        for name in names {
            create_full_volume(cluster, name).await;
        }
        cluster.back_up_all().await;
        for name in names {
            cluster.remove_volume(name).await;
        }
        cluster.collect_and_check().await;
        cluster.backup_bucket.set_latency(Duration::from_secs(1));
        let request = RestoreBackupRequest { location: get_location(), ..Default::default() };
        let server = cluster.nodes[0].server.clone();
        let call = async move { server.backups.restore_backup(request, &|_| ()).await };
        let task = cluster.nodes[0].process.get_runtime().spawn(call);
        cluster.wait_until(async || cluster.objects.get_stored_bytes() > FULL_BYTES / 2).await;
        drop(task);
        cluster.sleep(300.0).await;
        cluster.backup_bucket.set_latency(LATENCY);
        let report = cluster.request_restore(Default::default()).await.unwrap();
        assert_eq!((report.existing_volume_count, report.restored_volume_count), (0, 3));
    });
}

#[test]
fn readers_need_no_write_access_to_skip_or_name_a_corrupt_object() {
    run_cluster(1, async |cluster| {
        let mut content = Content::new();
        cluster.create_volume("a").await;
        for name in ["first", "second", "third"] {
            let revoke_credentials = to_names(&[name]);
            let request = UpdateSettingsRequest { revoke_credentials, ..Default::default() };
            update_settings(cluster, request).await;
            cluster.back_up_all().await;
            cluster.write_generation("a", &mut content, 0..1, 1).await;
        }
        let bucket = cluster.backup_bucket.clone();
        bucket.corrupt_object("indexes", 3).await;
        bucket.corrupt_object("records", 2).await;
        bucket.faults.set_config(FaultConfig {
            operations: vec![Operation::Put, Operation::Delete],
            rejection_probability: 1.0,
            ..FaultConfig::with_latency(LATENCY)
        });
        cluster.replace_cluster().await;
        assert!(!cluster.verify_backup(2).await.problems[0].is_unverified);
        cluster.restore_as(1, "a", "a").await;
        assert_eq!(read_settings(cluster).await.revoked_credentials, ["first", "second"]);
    });
}

#[test]
fn fork_is_restored_although_bytes_that_it_does_not_need_are_corrupt() {
    run_cluster(1, async |cluster| {
        let mut content = Content::new();
        cluster.create_volume("base").await;
        cluster.write_generation("base", &mut content, 0..8, 1).await;
        cluster.add_snapshot("base", "clean").await;
        cluster.add_fork("base", Some("clean"), "fork").await;
        let request = CreateBackupRequest { volumes: to_names(&["fork"]), ..Default::default() };
        cluster.request_backup(request).await;
        cluster.write_generation("fork", &mut content, 0..1, 2).await;
        cluster.back_up_all().await;
        // The last item before the pack's table is the root page that the fork has replaced.
        let corrupt_root_page = |bytes: &mut Vec<u8>| {
            let table_offset = bytes.windows(4).rposition(|window| window == b"SDBP").unwrap();
            bytes[table_offset - 8] ^= 1;
        };
        let bucket = &cluster.backup_bucket;
        bucket.edit_object(&bucket.list_keys("packs", 1)[0], corrupt_root_page).await;
        assert_eq!(cluster.verify_backup(2).await.problems, []);
        cluster.replace_cluster().await;
        assert_eq!(cluster.request_restore(Default::default()).await.unwrap().problems, []);
        assert!(cluster.has_content("fork", &content).await);
    });
}

#[test]
fn restore_keeps_the_schedule_of_snapshots_and_the_suspension_of_their_expiry() {
    run_cluster(1, async |cluster| {
        let snapshot_retention_seconds = Some(RETENTION_SECONDS);
        let request = UpdateSettingsRequest { snapshot_retention_seconds, ..Default::default() };
        update_settings(cluster, request).await;
        cluster.kill_node(0);
        cluster.objects.delete(&["cluster/record".to_owned()]).await.unwrap();
        cluster.nodes[0] = cluster.start_node(0).await;
        let settings = read_settings(cluster).await;
        assert!(settings.is_expiry_suspended && settings.snapshot_interval_seconds > 0);
        cluster.back_up_all().await;
        cluster.replace_cluster().await;
        cluster.request_restore(Default::default()).await.unwrap();
        cluster.sleep(10.0).await;
        assert_eq!(read_settings(cluster).await, settings);
    });
}

#[test]
fn dry_run_writes_nothing_to_an_empty_location() {
    run_cluster(1, async |cluster| {
        let location = get_location();
        let request = PruneBackupsRequest { location, dry_run: true, ..Default::default() };
        let prune = async |server: Server| server.backups.prune_backups(request).await;
        cluster.nodes[0].call(prune).await.unwrap();
        assert_eq!(cluster.backup_bucket.objects.list_objects(""), []);
    });
}

/// Creates `base` and `fork`, whose source is a hidden snapshot.
async fn create_fork_of_live_volume(cluster: &Cluster) {
    create_full_volume(cluster, "base").await;
    cluster.add_fork("base", None, "fork").await;
}

#[test]
fn interrupted_restore_keeps_the_source_of_a_fork_without_a_visible_snapshot() {
    run_cluster(1, async |cluster| {
        let content = create_full_volume(cluster, "base").await;
        cluster.add_fork("base", None, "fork").await;
        cluster.write_generation("base", &mut content.clone(), 0..1, 2).await;
        cluster.back_up_all().await;
        for name in ["base", "fork"] {
            cluster.remove_volume(name).await;
        }
        let request = RestoreBackupRequest { location: get_location(), ..Default::default() };
        let (server, process) = (cluster.nodes[0].server.clone(), cluster.nodes[0].process.clone());
        let pause_after_base = move |progress: snapdisk_api::Progress| {
            if progress.completed_volume_count == 1 {
                process.pause();
            }
        };
        let call = async move { server.backups.restore_backup(request, &pause_after_base).await };
        let _task = cluster.nodes[0].process.get_runtime().spawn(call);
        cluster.sleep(30.0).await;
        cluster.kill_node(0);
        cluster.nodes[0] = cluster.start_node(0).await;
        assert_eq!(cluster.read_manifest("base").await.iterate_visible_snapshots().count(), 0);

        cluster.collect_and_check().await;
        let report = cluster.request_restore(Default::default()).await.unwrap();
        assert_eq!((report.existing_volume_count, report.restored_volume_count), (1, 1));
        assert!(report.transferred_bytes < FULL_BYTES / 8, "{}", report.transferred_bytes);
        assert!(cluster.read_manifest("base").await.snapshots.iter().all(|it| it.is_retired));
        assert!(cluster.has_content("fork", &content).await);
    });
}

#[test]
#[should_panic(expected = "the restore has copied the fork's source again")]
fn fork_of_a_live_volume_that_is_restored_after_it_shares_its_blocks() {
    run_cluster(1, async |cluster| {
        create_fork_of_live_volume(cluster).await;
        cluster.back_up_all().await;
        cluster.replace_cluster().await;
        cluster.restore_as(1, "base", "base").await;
        let request = RestoreBackupRequest { volumes: to_names(&["fork"]), ..Default::default() };
        let bytes = cluster.request_restore(request).await.unwrap().transferred_bytes;
        assert!(bytes < FULL_BYTES / 8, "the restore has copied the fork's source again");
    });
}

#[test]
#[should_panic(expected = "the backup has copied the fork's source again")]
fn fork_of_a_live_volume_that_is_backed_up_after_it_shares_its_blocks() {
    run_cluster(1, async |cluster| {
        create_fork_of_live_volume(cluster).await;
        let mut bytes = 0;
        for name in ["base", "fork"] {
            let request = CreateBackupRequest { volumes: to_names(&[name]), ..Default::default() };
            bytes = cluster.request_backup(request).await.backup.unwrap().transferred_bytes;
        }
        assert!(bytes < FULL_BYTES / 8, "the backup has copied the fork's source again");
    });
}

/// A limit of the fault model: the revocation was only in the lost bucket.
#[test]
#[should_panic(expected = "a revoked credential works in the restored cluster")]
fn credential_that_was_revoked_after_the_last_backup_stays_revoked() {
    run_cluster(1, async |cluster| {
        let revoke = async |cluster: &Cluster, name| {
            let revoke_credentials = to_names(&[name]);
            let request = UpdateSettingsRequest { revoke_credentials, ..Default::default() };
            update_settings(cluster, request).await;
        };
        cluster.create_volume("a").await;
        revoke(cluster, "earlier").await;
        cluster.back_up_all().await;
        revoke(cluster, "later").await;
        cluster.replace_cluster().await;
        cluster.restore_as(1, "a", "a").await;
        let names = read_settings(cluster).await.revoked_credentials;
        assert!(names != ["earlier"], "a revoked credential works in the restored cluster");
        assert_eq!(names, ["earlier", "later"]);
    });
}
