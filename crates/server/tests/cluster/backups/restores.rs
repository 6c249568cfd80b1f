//! The settings of a restore, its cancellation, and its access to the location.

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
