//! No volume passes to the next tenant of its tenant's name.

use futures::future::join;

use super::*;

async fn create_tenant_with_volume(cluster: &Cluster) {
    cluster.create_tenant(0, 0).await;
    cluster.expect_change("a", Change::Create(MIB)).await;
    cluster.sleep(5.0).await;
}

/// Creates the volume `slow`, and runs `during` after a backup of `volumes` has copied `a`, while it
/// cannot copy `slow`.
async fn run_during_backup(
    cluster: &Cluster,
    volumes: &[&str],
    during: impl Future<Output = ()>,
) -> BackupReport {
    cluster.create_volume("slow").await;
    let (bucket, slow_id) = (&cluster.backup_bucket, cluster.read_manifest("slow").await.id);
    bucket.fail_puts(&format!("/{slow_id}-"));
    let interpose = async {
        cluster.wait_until(async || !bucket.list_keys("records", 1).is_empty()).await;
        during.await;
        bucket.set_latency(Duration::from_millis(50));
    };
    let volumes = volumes.iter().map(|&name| name.to_owned()).collect();
    let request = CreateBackupRequest { volumes, ..Default::default() };
    join(cluster.request_backup(request), interpose).await.0
}

async fn reuse_tenant_name(cluster: &Cluster, volumes: &[&str]) {
    remove_tenant(cluster, volumes, false).await;
    cluster.create_tenant(0, 0).await;
}

#[test]
fn backup_lacks_a_deleted_volume_whose_tenants_name_is_reused_meanwhile() {
    for is_other_cluster in [false, true] {
        run_cluster(2, async |cluster| {
            create_tenant_with_volume(cluster).await;
            let report = run_during_backup(cluster, &[], reuse_tenant_name(cluster, &["a"])).await;
            assert_eq!(report.problems, []);
            if is_other_cluster {
                cluster.replace_cluster().await;
            } else {
                cluster.expect_change("slow", Change::Delete).await;
            }
            assert_eq!(cluster.request_restore(Default::default()).await.unwrap().problems, []);
            assert_eq!(cluster.show_tenant().await.volume_count, 0);
            assert_eq!(cluster.list_filtered_names(None, None, "").await, ["slow"]);
        });
    }
}

#[test]
fn backup_fails_for_a_named_volume_whose_tenants_name_is_reused_meanwhile() {
    run_cluster(1, async |cluster| {
        create_tenant_with_volume(cluster).await;
        let reuse = reuse_tenant_name(cluster, &["a"]);
        let report = run_during_backup(cluster, &["a", "slow"], reuse).await;
        assert_eq!(report.backup, None);
        assert_eq!(Vec::from_iter(report.problems.iter().map(|it| &it.volume)), ["a"]);
    });
}

#[test]
fn backup_keeps_a_volume_of_a_tenant_that_is_not_deleted() {
    for volumes in [&[][..], &["a", "slow"]] {
        for is_record_repaired in [false, true] {
            run_cluster(1, async |cluster| {
                create_tenant_with_volume(cluster).await;
                let during = async {
                    if is_record_repaired {
                        cluster.damage_object("tenants/acme".to_owned(), Damage::Missing).await;
                        cluster.create_tenant(0, 0).await;
                    } else {
                        cluster.expect_change("a", Change::Delete).await;
                    }
                };
                let report = run_during_backup(cluster, volumes, during).await;
                assert_eq!((report.backup.unwrap().volume_count, report.problems), (2, vec![]));
                cluster.restore_as(1, "a", "copy").await;
            });
        }
    }
}

#[test]
fn restore_refuses_a_volume_whose_tenants_name_is_reused_meanwhile() {
    for is_tenant_missing in [false, true] {
        run_cluster(2, async |cluster| {
            create_tenant_with_volume(cluster).await;
            cluster.back_up_all().await;
            cluster.expect_change("a", Change::Delete).await;
            if is_tenant_missing {
                remove_tenant(cluster, &[], false).await;
            }
            let bucket = &cluster.backup_bucket;
            bucket.faults.set_config(snapdisk_emulator::FaultConfig {
                key_substring: "backups/records/".into(),
                error_probability: 1.0,
                ..Default::default()
            });
            let interpose = async {
                cluster.sleep(2.0).await;
                reuse_tenant_name(cluster, &[]).await;
                bucket.set_latency(Duration::from_millis(50));
            };
            let report = join(cluster.request_restore(Default::default()), interpose).await.0;
            assert_eq!(cluster.list_filtered_names(None, None, "").await, [""; 0]);
            let problems = report.unwrap().problems;
            assert!(problems[0].message.contains("tenant acme was created again"), "{problems:?}");
            expect_tenant_refusal(cluster, 1).await;
            remove_tenant(cluster, &[], false).await;
        });
    }
}

async fn lose_tenant_index_entry(cluster: &Cluster, name: &str) -> String {
    let key = cluster.read_manifest(name).await.list_filter_index_keys().swap_remove(0);
    cluster.damage_object(key.clone(), Damage::Missing).await;
    key
}

async fn list_check_problems(cluster: &Cluster) -> Vec<Problem> {
    let request = CheckRequest { volume: None, verify_data: false };
    let check = async |it: Server| it.jobs.run_check(request, &|_| ()).await;
    cluster.nodes[0].call(check).await.unwrap().problems
}

#[test]
fn count_includes_a_volume_whose_tenant_index_entry_is_lost() {
    for is_record_lost in [false, true] {
        run_cluster(1, async |cluster| {
            create_tenant_with_volume(cluster).await;
            cluster.expect_change("b", Change::Create(MIB)).await;
            cluster.create_volume("damaged").await;
            cluster.sleep(5.0).await;
            let id = cluster.read_manifest("damaged").await.id;
            cluster
                .damage_object(snapdisk_format::keys::get_manifest_key(id), Damage::Missing)
                .await;
            lose_tenant_index_entry(cluster, "a").await;
            if is_record_lost {
                cluster.damage_object("tenants/acme".to_owned(), Damage::Missing).await;
                cluster.create_tenant(0, 0).await;
            } else {
                let request = UpdateTenantRequest { recount: true, ..Default::default() };
                let update = async |it: Server| {
                    it.tenants.update_tenant(RequestId(1), "acme", request).await
                };
                cluster.nodes[0].call(update).await.unwrap();
            }
            assert_eq!(cluster.show_tenant().await.volume_count, 2);
            assert_eq!(cluster.list_filtered_names(Some("acme"), None, "").await, ["a", "b"]);
        });
    }
}

/// An open bug: only its manifest shows that such a volume is not the tenant's.
#[test]
#[should_panic(expected = "the recount waits for an unrelated manifest")]
fn recount_succeeds_while_the_manifest_of_a_volume_without_a_tenant_is_unavailable() {
    run_cluster(1, async |cluster| {
        create_tenant_with_volume(cluster).await;
        let id = cluster.create_volume("plain").await.id;
        cluster.nodes[0].set_store_faults(snapdisk_emulator::FaultConfig {
            key_substring: snapdisk_format::keys::get_manifest_key(id),
            is_unavailable: true,
            ..Default::default()
        });
        let request = UpdateTenantRequest { recount: true, ..Default::default() };
        let update =
            async |it: Server| it.tenants.update_tenant(RequestId(1), "acme", request).await;
        let recount = cluster.nodes[0].call(update);
        let result = cluster.runtime.timeout(Duration::from_secs(60), recount).await;
        assert!(matches!(result, Ok(Ok(_))), "the recount waits for an unrelated manifest");
    });
}

#[test]
fn check_names_a_lost_tenant_index_entry_until_gc_replaces_it() {
    run_cluster(1, async |cluster| {
        create_tenant_with_volume(cluster).await;
        let key = lose_tenant_index_entry(cluster, "a").await;
        let problems = list_check_problems(cluster).await;
        assert!(problems.len() == 1 && problems[0].message.contains(&key), "{problems:?}");
        cluster.collect_all_garbage().await;
        assert_eq!(list_check_problems(cluster).await, []);
    });
}

/// An open bug: without its record and its index, the tenant looks like a new one.
#[test]
#[should_panic(expected = "the tenant's volume is not counted")]
fn repair_counts_the_volumes_of_a_tenant_that_has_lost_its_record_and_its_whole_index() {
    run_cluster(1, async |cluster| {
        create_tenant_with_volume(cluster).await;
        lose_tenant_index_entry(cluster, "a").await;
        cluster.damage_object("tenants/acme".to_owned(), Damage::Missing).await;
        cluster.create_tenant(0, 0).await;
        assert!(
            cluster.show_tenant().await.volume_count == 1,
            "the tenant's volume is not counted"
        );
    });
}
