//! Locations whose catalog is missing or corrupt.

use snapdisk_api::PruneBackupsRequest;
use snapdisk_store::PutCondition;

use super::*;

const CATALOG_KEY: &str = "backups/catalog";

async fn delete_catalog(cluster: &Cluster) {
    cluster.backup_bucket.objects.delete(&[CATALOG_KEY.to_owned()]).await.unwrap();
}

#[test]
fn backups_outlast_the_loss_and_the_corruption_of_the_catalog() {
    for is_deleted in [true, false] {
        run_seed(0, 1, 0, shrink_sizes, async |cluster| {
            let mut content = create_full_volume(cluster, "a").await;
            let (_, first_content) = (cluster.back_up_all().await, content.clone());
            cluster.write_generation("a", &mut content, 0..10, 2).await;
            cluster.back_up_all().await;
            let objects = cluster.backup_bucket.objects.clone();
            if is_deleted {
                delete_catalog(cluster).await;
            } else {
                objects.put(CATALOG_KEY, "corrupt".into(), PutCondition::Always).await.unwrap();
            }
            cluster.replace_cluster().await;
            let stored_bytes = objects.get_stored_bytes();
            let backups = cluster.list_backups().await;
            let summaries = backups.iter().map(|it| (it.id, it.volume_count, it.is_recovered));
            assert_eq!(Vec::from_iter(summaries), [(1, 1, true), (2, 1, true)]);
            assert_eq!(cluster.verify_backup(1).await.problems, []);
            assert_eq!(cluster.request_restore(Default::default()).await.unwrap().backup.id, 2);
            assert!(cluster.has_content("a", &content).await);
            assert_eq!(objects.get_stored_bytes(), stored_bytes, "a reader has written");

            assert!(cluster.prune_backups(&[], Some(1)).await.removed_backups.is_empty());
            cluster.restore_as(1, "a", "old").await;
            assert!(cluster.has_content("old", &first_content).await);
            let backup = cluster.back_up_all().await;
            assert!(backup.id > 2 && !backup.is_recovered, "{backup:?}");
            assert!(cluster.prune_backups(&[1, 2], None).await.deleted_bytes > FULL_BYTES);
            assert_eq!(cluster.verify_backup(backup.id).await.problems, []);
        });
    }
}

#[test]
fn paused_prune_of_the_lost_catalog_does_not_damage_a_later_backup() {
    run_configured_cluster(2, shrink_sizes, async |cluster| {
        let content = create_full_volume(cluster, "a").await;
        let (first, bucket) = (cluster.back_up_all().await, &cluster.backup_bucket);
        // Run 2 leaves no index, so a rebuilt catalog cannot see that its number was used.
        let second = cluster.back_up_all().await;
        cluster.prune_backups(&[second.id], None).await;
        let read_etag = async || bucket.objects.get(CATALOG_KEY, None).await.unwrap().etag;
        let etag = read_etag().await;
        bucket.set_latency(Duration::from_millis(500));
        let (location, backups) = (get_location(), vec![first.id]);
        let request = PruneBackupsRequest { location, backups, ..Default::default() };
        let prune =
            cluster.nodes[1].call(async |it: Server| it.backups.prune_backups(request).await);
        let back_up = async {
            cluster.wait_until(async || read_etag().await != etag).await;
            // The prune has the response to its edit of the catalog, and has deleted nothing.
            cluster.sleep(0.3).await;
            cluster.nodes[1].process.pause();
            bucket.set_latency(LATENCY);
            delete_catalog(cluster).await;
            let backup = cluster.back_up_all().await;
            assert_eq!(bucket.objects.list_objects("backups/indexes/").len(), 2);
            cluster.nodes[1].process.resume();
            backup
        };
        let (report, backup) = join(prune, back_up).await;
        assert!(report.unwrap().deleted_bytes > FULL_BYTES);
        // The recovered backup has lost its objects, which must not prevent a prune.
        assert!(cluster.prune_backups(&[], Some(2)).await.removed_backups.is_empty());
        cluster.restore_as(backup.id, "a", "b").await;
        assert!(cluster.has_content("b", &content).await);
        assert_eq!(cluster.prune_backups(&[], Some(1)).await.removed_backups, [first.id]);
    });
}

#[test]
fn paused_prune_stops_if_a_rebuilt_catalog_has_lower_run_numbers() {
    run_configured_cluster(2, shrink_sizes, async |cluster| {
        let content = create_full_volume(cluster, "a").await;
        let (first, bucket) = (cluster.back_up_all().await, &cluster.backup_bucket);
        // Each loss raises the run numbers, and the prune removes all objects that show them.
        let mut pruned_ids = Vec::new();
        for _ in 0..2 {
            delete_catalog(cluster).await;
            pruned_ids.push(cluster.back_up_all().await.id);
        }
        cluster.prune_backups(&pruned_ids, None).await;
        let read_etag = async || bucket.objects.get(CATALOG_KEY, None).await.unwrap().etag;
        let etag = read_etag().await;
        bucket.set_latency(Duration::from_millis(500));
        let (location, backups) = (get_location(), vec![first.id]);
        let request = PruneBackupsRequest { location, backups, ..Default::default() };
        let prune =
            cluster.nodes[1].call(async |it: Server| it.backups.prune_backups(request).await);
        let back_up = async {
            cluster.wait_until(async || read_etag().await != etag).await;
            cluster.sleep(0.3).await;
            cluster.nodes[1].process.pause();
            bucket.set_latency(LATENCY);
            // Only a wall clock that is behind gives lower numbers.
            cluster.nodes[0].process.set_wall_clock_error(-600);
            delete_catalog(cluster).await;
            let backup = cluster.back_up_all().await;
            cluster.nodes[1].process.resume();
            backup
        };
        let (result, backup) = join(prune, back_up).await;
        assert!(backup.id < pruned_ids[1], "{backup:?}");
        cluster.restore_as(backup.id, "a", "b").await;
        assert!(cluster.has_content("b", &content).await);
        assert_eq!(result.unwrap_err().code, snapdisk_api::ErrorCode::Unavailable);
    });
}

#[test]
fn run_numbers_keep_rising_after_rebuilds_whose_runs_have_left_no_object() {
    for is_emptied in [false, true] {
        run_configured_cluster(1, shrink_sizes, async |cluster| {
            create_full_volume(cluster, "a").await;
            let (first, objects) = (cluster.back_up_all().await, &cluster.backup_bucket.objects);
            let mut pruned_ids = Vec::from_iter(is_emptied.then_some(first.id));
            for _ in 0..2 {
                delete_catalog(cluster).await;
                pruned_ids.push(cluster.back_up_all().await.id);
            }
            cluster.prune_backups(&pruned_ids, None).await;
            assert_eq!(objects.list_objects("backups/packs/").is_empty(), is_emptied);
            cluster.sleep(5.0).await;
            objects.put(CATALOG_KEY, "corrupt".into(), PutCondition::Always).await.unwrap();
            let backup = cluster.back_up_all().await;
            assert!(pruned_ids.iter().all(|&id| id < backup.id), "{pruned_ids:?}, {backup:?}");
        });
    }
}

#[test]
fn each_index_of_concurrent_attempts_becomes_a_backup() {
    run_configured_cluster(1, shrink_sizes, async |cluster| {
        create_full_volume(cluster, "a").await;
        join(cluster.back_up_all(), cluster.back_up_all()).await;
        let objects = &cluster.backup_bucket.objects;
        assert_eq!(objects.list_objects("backups/indexes/0000000000000001/").len(), 2);
        delete_catalog(cluster).await;
        cluster.prune_backups(&[1], None).await;
        let ids = cluster.list_backup_ids().await;
        // The two attempts had the numbers 1 and 2, and the second then opened run 3.
        assert_eq!(ids, [4, 3]);
        for id in ids {
            assert_eq!(cluster.verify_backup(id).await.problems, []);
        }
    });
}
