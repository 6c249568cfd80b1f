//! Which backup is the newest, which one is the next base, and which ones a prune removes.

use super::*;

fn create_full_request() -> CreateBackupRequest {
    CreateBackupRequest { full: true, ..Default::default() }
}

/// Creates volume `a` and backups 1 to `count`, each with a pack of its own.
async fn create_backups(cluster: &Cluster, count: u64) -> Content {
    let mut content = Content::new();
    cluster.create_volume("a").await;
    for block in 0..count {
        cluster.write_generation("a", &mut content, block..block + 1, 1).await;
        cluster.back_up_all().await;
    }
    content
}

#[test]
fn backup_that_started_last_is_the_newest_and_both_of_an_overlapping_pair_remain() {
    for names in [&[][..], &["a"]] {
        run_cluster(2, async |cluster| {
            let mut content = create_backups(cluster, 1).await;
            let back_up_new_content = async {
                cluster.write_generation("a", &mut content, 0..1, 2).await;
                // The order must not depend on the clock.
                cluster.nodes[0].process.set_wall_clock_error(-30);
                let request =
                    CreateBackupRequest { volumes: to_names(names), ..Default::default() };
                cluster.request_backup(request).await
            };
            cluster.overlap_backup(2, create_full_request(), back_up_new_content).await;
            assert_eq!(cluster.list_backup_ids().await, [1, 3, 2]);
            assert_eq!(cluster.prune_backups(&[], Some(1)).await.removed_backups, [1]);
            assert_eq!(cluster.restore_newest("a", "b").await, 3);
            assert!(cluster.has_content("b", &content).await);
        });
    }
}

#[test]
fn full_backup_repairs_damage_whichever_incremental_backup_overlaps_it() {
    for is_full_outer in [true, false] {
        run_cluster(2, async |cluster| {
            let mut content = create_backups(cluster, 1).await;
            cluster.backup_bucket.corrupt_object("packs", 1).await;
            cluster.write_generation("a", &mut content, 1..2, 1).await;
            let [outer, inner] = [is_full_outer, !is_full_outer]
                .map(|full| CreateBackupRequest { full, ..Default::default() });
            cluster.overlap_backup(2, outer, cluster.request_backup(inner)).await;
            cluster.prune_backups(&[], Some(1)).await;
            let backup = cluster.back_up_all().await;
            cluster.prune_backups(&[], Some(1)).await;
            assert_eq!(cluster.list_backup_ids().await, [backup.id]);
            cluster.restore_as(backup.id, "a", "b").await;
            assert!(cluster.has_content("b", &content).await);
        });
    }
}

#[test]
fn backup_does_not_inherit_a_lost_or_truncated_object() {
    for (kind, is_lost) in [("packs", true), ("packs", false), ("records", true)] {
        run_cluster(2, async |cluster| {
            let (content, bucket) = (create_backups(cluster, 1).await, &cluster.backup_bucket);
            let key = bucket.list_keys(kind, 1).remove(0);
            match is_lost {
                true => bucket.objects.delete(&[key]).await.unwrap(),
                false => bucket.edit_object(&key, |bytes| bytes.truncate(100)).await,
            }
            cluster.restore_as(cluster.back_up_all().await.id, "a", "b").await;
            assert!(cluster.has_content("b", &content).await);
        });
    }
}

#[test]
fn prune_that_fails_on_a_remaining_backup_removes_none() {
    for kind in ["indexes", "records"] {
        run_cluster(1, async |cluster| {
            create_backups(cluster, 3).await;
            let bucket = &cluster.backup_bucket;
            bucket.objects.delete(&bucket.list_keys(kind, 3)).await.unwrap();
            let error = cluster.request_prune(&[], Some(1)).await.unwrap_err();
            assert_eq!(error.code, ErrorCode::DataLoss);
            assert_eq!(cluster.list_backup_ids().await, [1, 2, 3]);
            assert_eq!(cluster.prune_backups(&[3], Some(1)).await.removed_backups, [1, 3]);
            assert_eq!(cluster.verify_backup(2).await.problems, []);
        });
    }
}

#[test]
fn backup_with_a_lost_pack_does_not_count_for_keep() {
    run_cluster(1, async |cluster| {
        create_backups(cluster, 3).await;
        let bucket = &cluster.backup_bucket;
        bucket.objects.delete(&bucket.list_keys("packs", 3)).await.unwrap();
        let report = cluster.prune_backups(&[], Some(1)).await;
        assert_eq!((report.removed_backups, report.damaged_backups), (vec![1], vec![3]));
        assert_eq!(cluster.verify_backup(2).await.problems, []);
    });
}

#[test]
fn prune_keeps_the_last_backup_without_a_corrupt_pack_until_a_full_one_follows() {
    run_cluster(2, async |cluster| {
        create_backups(cluster, 4).await;
        cluster.backup_bucket.corrupt_object("packs", 2).await;
        for keep in 1..=3 {
            let error = cluster.request_prune(&[], Some(keep)).await.unwrap_err();
            assert!(error.message.contains("volume a of backup 4"), "{error}");
        }
        assert_eq!(cluster.list_backup_ids().await, [1, 2, 3, 4]);
        cluster.request_backup(create_full_request()).await;
        assert_eq!(cluster.prune_backups(&[], Some(3)).await.removed_backups, [1, 2]);
    });
}

#[test]
fn prune_reads_no_pack_that_the_removed_backups_share() {
    run_configured_cluster(2, shrink_sizes, async |cluster| {
        let mut content = create_full_volume(cluster, "a").await;
        cluster.add_snapshot("a", "first").await;
        cluster.back_up_all().await;
        cluster.write_generation("a", &mut content, 0..10, 2).await;
        cluster.add_snapshot("a", "second").await;
        cluster.write_generation("a", &mut content, 500..510, 2).await;
        cluster.back_up_all().await;
        let get_read_bytes =
            || cluster.backup_bucket.requests.get_counts(snapdisk_store::Operation::Get).byte_count;
        let earlier_bytes = get_read_bytes();
        assert_eq!(cluster.prune_backups(&[], Some(1)).await.removed_backups, [1]);
        let read_bytes = get_read_bytes() - earlier_bytes;
        assert!(
            (20 * u64::from(BLOCK_BYTES)..FULL_BYTES / 8).contains(&read_bytes),
            "{read_bytes}"
        );
    });
}

#[test]
fn full_backup_of_one_volume_repairs_it_and_keeps_the_progress_of_a_backup_of_all() {
    run_cluster(1, async |cluster| {
        let mut content = create_backups(cluster, 1).await;
        let bucket = cluster.backup_bucket.clone();
        bucket.corrupt_object("packs", 1).await;
        cluster.write_generation("a", &mut content, 1..2, 1).await;
        create_full_volume(cluster, "large").await;
        bucket.fail_puts("backups/indexes/");
        let interrupted = cluster.runtime.timeout(Duration::from_secs(20), cluster.back_up_all());
        assert!(interrupted.await.is_err());
        cluster.kill_node(0);
        cluster.nodes[0] = cluster.start_node(0).await;
        bucket.set_latency(LATENCY);
        let request = CreateBackupRequest { volumes: to_names(&["a"]), ..create_full_request() };
        cluster.request_backup(request).await;
        let backup = cluster.back_up_all().await;
        assert!(backup.id == 2 && backup.transferred_bytes < FULL_BYTES / 8, "{backup:?}");
        assert_eq!(cluster.verify_backup(2).await.problems, []);
    });
}

#[test]
fn prune_compares_the_successor_with_each_removed_backup() {
    run_cluster(1, async |cluster| {
        create_backups(cluster, 1).await;
        let bucket = &cluster.backup_bucket;
        bucket.corrupt_object("packs", 1).await;
        cluster.request_backup(create_full_request()).await;
        // While the index of the intact backup is unreadable, the next one builds on the damaged one.
        let index_key = bucket.list_keys("indexes", 2).remove(0);
        bucket.edit_object(&index_key, |bytes| bytes[100] ^= 1).await;
        cluster.back_up_all().await;
        bucket.edit_object(&index_key, |bytes| bytes[100] ^= 1).await;
        assert!(cluster.request_prune(&[], Some(1)).await.is_err());
        assert_eq!(cluster.verify_backup(2).await.problems, []);
    });
}

#[test]
fn prune_verifies_the_inherited_blocks_that_only_a_new_fork_needs() {
    run_cluster(1, async |cluster| {
        cluster.create_volume("template").await;
        cluster.write_generation("template", &mut Content::new(), 0..8, 1).await;
        cluster.add_snapshot("template", "clean").await;
        for name in ["first", "second"] {
            cluster.add_fork("template", Some("clean"), name).await;
            cluster.write_generation(name, &mut Content::new(), 0..1, 2).await;
        }
        let volumes = to_names(&["first", "second"]);
        let request = CreateBackupRequest { volumes, ..Default::default() };
        cluster.request_backup(request.clone()).await;
        cluster.remove_volume("second").await;
        cluster.add_fork("template", Some("clean"), "second").await;
        cluster.request_backup(request).await;
        // The largest pack is the template's, and starts with block 0.
        let bucket = &cluster.backup_bucket;
        let packs = bucket.objects.list_objects("backups/packs/").into_iter();
        let key = packs.max_by_key(|pack| pack.size_bytes).unwrap().key;
        bucket.edit_object(&key, |bytes| bytes[100] ^= 1).await;
        assert!(cluster.request_prune(&[], Some(1)).await.is_err());
        assert_eq!(cluster.verify_backup(1).await.problems, []);
    });
}

#[test]
fn failed_prune_also_names_an_unreadable_backup_that_has_expired() {
    run_cluster(1, async |cluster| {
        create_backups(cluster, 5).await;
        let bucket = &cluster.backup_bucket;
        for id in [1, 4] {
            bucket.objects.delete(&bucket.list_keys("indexes", id)).await.unwrap();
        }
        let error = cluster.request_prune(&[], Some(2)).await.unwrap_err();
        assert!(error.message.contains("are removed: 1 4 ("), "{error}");
        cluster.prune_backups(&[1, 4], None).await;
        assert_eq!(cluster.list_backup_ids().await, [2, 3, 5]);
    });
}

#[test]
fn prune_names_all_unreadable_backups_and_removes_each_by_its_identifier() {
    run_cluster(1, async |cluster| {
        create_backups(cluster, 1).await;
        cluster.back_up_all().await;
        let bucket = &cluster.backup_bucket;
        bucket.objects.delete(&bucket.list_keys("records", 1)).await.unwrap();
        cluster.back_up_all().await;
        let error = cluster.request_prune(&[], Some(3)).await.unwrap_err();
        assert!(error.message.contains("are removed: 1 2 ("), "{error}");
        assert!(cluster.request_prune(&[2], None).await.is_err());
        cluster.prune_backups(&[1], None).await;
        assert_eq!(cluster.list_backup_ids().await, [3]);
    });
}
