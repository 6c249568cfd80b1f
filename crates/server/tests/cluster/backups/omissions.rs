//! A command that lacks a volume names it, and fails.

use std::sync::Arc;

use snapdisk_api::Problem;
use snapdisk_emulator::MemoryStore;
use snapdisk_store::PutCondition;

use super::*;

fn list_names(problems: &[Problem]) -> Vec<&str> {
    problems.iter().map(|problem| &*problem.volume).collect()
}

#[test]
fn backup_of_all_volumes_has_those_that_the_index_has_lost() {
    run_cluster(2, async |cluster| {
        let mut content = Content::new();
        for name in ["written", "empty"] {
            cluster.create_volume(name).await;
        }
        cluster.write_generation("written", &mut content, 0..1, 1).await;
        let keys = cluster.objects.list_objects("index/").into_iter().map(|it| it.key);
        cluster.objects.delete(&Vec::from_iter(keys)).await.unwrap();
        assert_eq!(cluster.back_up_all().await.volume_count, 2);
        cluster.restore_as(1, "written", "copy").await;
        assert!(cluster.has_content("copy", &content).await);
    });
}

#[test]
fn repeated_backup_and_verification_and_restore_name_the_omitted_volume() {
    run_configured_cluster(1, shrink_sizes, async |cluster| {
        cluster.create_volume("intact").await;
        cluster.create_volume("damaged").await;
        cluster.back_up_all().await;
        cluster.write_generation("damaged", &mut Content::new(), 0..1, 1).await;
        cluster.sleep(20.0).await;
        let prefix = format!("volumes/{}/segments/", cluster.read_manifest("damaged").await.id);
        let keys = cluster.objects.list_objects(&prefix).into_iter().map(|it| it.key);
        cluster.objects.delete(&Vec::from_iter(keys)).await.unwrap();
        let id = cluster.create_request_id();
        let back_up = async move |server: Server| {
            let location = get_location();
            let request = CreateBackupRequest { location, omit_failed: true, ..Default::default() };
            server.backups.create_backup(id, request, &|_| ()).await.unwrap()
        };
        let report = cluster.nodes[0].call(back_up).await;
        assert_eq!(list_names(&report.problems), ["damaged"]);
        assert_eq!(cluster.nodes[0].call(back_up).await, report);

        cluster.replace_cluster().await;
        assert_eq!(list_names(&cluster.verify_backup(2).await.problems), ["damaged"]);
        let report = cluster.request_restore(Default::default()).await.unwrap();
        assert_eq!(
            (report.restored_volume_count, list_names(&report.problems)),
            (1, vec!["damaged"])
        );
        assert_eq!(cluster.restore_newest("damaged", "damaged").await, 1);
    });
}

#[test]
fn restore_of_all_volumes_takes_a_backup_of_named_ones_only_by_its_identifier() {
    run_cluster(1, async |cluster| {
        cluster.create_volume("a").await;
        let request = CreateBackupRequest { volumes: to_names(&["a"]), ..Default::default() };
        cluster.request_backup(request).await;
        cluster.remove_volume("a").await;
        let error = cluster.request_restore(Default::default()).await.unwrap_err();
        assert!(error.message.contains("has no backup of all volumes"), "{error}");
        let request = RestoreBackupRequest { backup: Some(1), ..Default::default() };
        assert_eq!(cluster.request_restore(request).await.unwrap().restored_volume_count, 1);
    });
}

#[test]
fn backup_names_the_volumes_that_a_server_has_copied_to_another_bucket() {
    run_cluster(2, async |cluster| {
        for name in ["a", "b"] {
            cluster.create_volume(name).await;
        }
        cluster.substitute_location(1, Arc::new(MemoryStore::new())).await;
        let report = cluster.request_backup(Default::default()).await;
        assert_eq!((report.backup, report.problems.len()), (None, 1));
    });
}

#[test]
fn backup_names_a_tenant_whose_quotas_are_unreadable() {
    run_cluster(1, async |cluster| {
        cluster.objects.put("tenants/acme", "corrupt".into(), PutCondition::Always).await.unwrap();
        let report = cluster.request_backup(Default::default()).await;
        assert_eq!(list_names(&report.problems), ["quotas of tenant acme"]);
    });
}

#[test]
fn volume_that_has_lost_its_name_does_not_displace_the_next_one_of_that_name() {
    run_cluster(1, async |cluster| {
        cluster.create_volume("a").await;
        for generation in 1..4 {
            for prefix in ["names/", "index/"] {
                let keys = cluster.objects.list_objects(prefix).into_iter().map(|it| it.key);
                cluster.objects.delete(&Vec::from_iter(keys)).await.unwrap();
            }
            cluster.create_volume("a").await;
            cluster.write_generation("a", &mut Content::new(), 0..1, generation).await;
        }
        cluster.restore_as(cluster.back_up_all().await.id, "a", "copy").await;
        assert!(cluster.has_content("copy", &[(0, 3)].into()).await);
    });
}
