//! Changes of the schedule of backups, which race with its prunes and with their own duplicates.

use std::sync::Arc;

use snapdisk_api::{ApiError, BackupSchedule, RequestId};
use snapdisk_emulator::FaultyStore;
use snapdisk_format::request::get_archive_prefix;

use super::*;

/// Returns the `keep` of the resulting schedule. `None` removes the schedule.
async fn set_keep(cluster: &Cluster, id: u64, keep: Option<u32>) -> Result<Option<u32>, ApiError> {
    let create_schedule =
        |keep| BackupSchedule { location: get_location(), interval_seconds: 21_600, keep };
    let schedule = keep.map(create_schedule);
    let set =
        async move |it: Server| it.backups.context.set_schedule(RequestId(id), schedule).await;
    Ok(cluster.nodes[0].call(set).await?.schedule.map(|schedule| schedule.keep))
}

/// Creates backups 1 and 2 by name, so that the scheduled backup 3 is due at once.
async fn start_schedule_that_keeps_one(cluster: &Cluster) {
    cluster.create_volume("a").await;
    for _ in 0..2 {
        let request = CreateBackupRequest { volumes: to_names(&["a"]), ..Default::default() };
        cluster.request_backup(request).await;
    }
    set_keep(cluster, 1, Some(1)).await.unwrap();
}

#[test]
fn running_backup_prunes_with_the_current_schedule() {
    for (keep, expected_ids) in [(Some(1), &[2, 3][..]), (Some(2), &[1, 2, 3]), (None, &[1, 2, 3])]
    {
        run_cluster(2, async |cluster| {
            start_schedule_that_keeps_one(cluster).await;
            let bucket = &cluster.backup_bucket;
            bucket.fail_puts("backups/indexes/");
            let list = async |it: Server| it.backups.list_backups(&get_location()).await.unwrap();
            while cluster.nodes[0].call(list).await.incomplete_backups.is_empty() {}
            set_keep(cluster, 2, keep).await.unwrap();
            bucket.set_latency(LATENCY);
            cluster.sleep(30.0).await;
            assert_eq!(cluster.list_backup_ids().await, expected_ids);
        });
    }
}

#[test]
fn change_of_the_schedule_stops_a_prune_that_has_read_the_previous_one() {
    run_cluster(2, async |cluster| {
        start_schedule_that_keeps_one(cluster).await;
        let bucket = &cluster.backup_bucket;
        while cluster.list_backup_ids().await.len() < 3 {}
        // The prune retries the PUT that removes backup 1, with an increasing delay.
        bucket.fail_puts("backups/catalog");
        cluster.sleep(10.0).await;
        cluster.nodes[1].process.pause();
        cluster.nodes[0].process.pause();
        bucket.set_latency(LATENCY);
        cluster.nodes.push(cluster.start_node(2).await);
        cluster.nodes.swap(0, 2);
        set_keep(cluster, 2, None).await.unwrap();
        assert_eq!(cluster.list_backup_ids().await, [1, 2, 3]);
        cluster.nodes[1..].iter().for_each(|node| node.process.resume());
        cluster.sleep(30.0).await;
        assert_eq!(cluster.list_backup_ids().await, [1, 2, 3]);
    });
}

#[test]
fn late_duplicate_of_an_applied_or_a_refused_request_changes_nothing() {
    run_cluster(1, async |cluster| {
        let faults = FaultConfig { rejection_probability: 1.0, ..Default::default() };
        cluster.backup_bucket.faults.set_config(faults);
        assert!(set_keep(cluster, 1, Some(1)).await.is_err());
        cluster.backup_bucket.set_latency(LATENCY);
        let requests = [(2, Some(2)), (3, None), (4, Some(28))];
        for (id, keep) in requests {
            assert_eq!(set_keep(cluster, id, keep).await, Ok(keep));
        }
        let error = set_keep(cluster, 1, Some(1)).await.unwrap_err();
        assert!(error.message.contains("was refused"), "{error}");
        for (id, keep) in requests {
            assert_eq!(set_keep(cluster, id, keep).await, Ok(Some(28)));
        }
    });
}

/// An outage is no refusal, so the client repeats its request.
#[test]
fn late_duplicate_of_a_request_that_met_an_outage_changes_nothing() {
    run_cluster(1, async |cluster| {
        let faults = FaultConfig { is_unavailable: true, ..Default::default() };
        cluster.backup_bucket.faults.set_config(faults);
        assert!(set_keep(cluster, 1, Some(1)).await.unwrap_err().is_retryable());
        cluster.backup_bucket.set_latency(LATENCY);
        for (id, keep, expected) in [(1, 1, 1), (2, 28, 28), (1, 1, 28)] {
            assert_eq!(set_keep(cluster, id, Some(keep)).await, Ok(Some(expected)));
        }
    });
}

#[test]
fn slow_backup_does_not_set_back_the_time_of_the_last_one() {
    run_cluster(1, async |cluster| {
        cluster.create_volume("a").await;
        let request = CreateBackupRequest { full: true, ..Default::default() };
        let (_, later) = cluster.overlap_backup(1, request, cluster.back_up_all()).await;
        let get = async |server: Server| server.backups.context.get_schedule().await.unwrap();
        let time = cluster.nodes[0].call(get).await.last_backup_at_unix_seconds;
        assert_eq!(time, Some(later.started_at_unix_seconds));
    });
}

#[test]
fn another_server_takes_the_backup_after_one_that_the_location_rejects() {
    run_cluster(1, async |cluster| {
        let (objects, faults) = (cluster.backup_bucket.objects.clone(), FaultConfig::default());
        let backend = Arc::new(FaultyStore::new(cluster.runtime.clone(), objects, faults));
        cluster.substitute_location(0, backend.clone()).await;
        backend.set_config(FaultConfig { rejection_probability: 1.0, ..Default::default() });
        set_keep(cluster, 1, Some(1)).await.unwrap();
        cluster.sleep(70.0).await;
        cluster.nodes.insert(0, cluster.start_node(1).await);
        cluster.sleep(240.0).await;
        assert_eq!(cluster.list_backup_ids().await, [1]);
    });
}

#[test]
fn lost_schedule_is_an_error_and_keeps_its_alert_until_it_is_set_again() {
    run_cluster(1, async |cluster| {
        set_keep(cluster, 1, Some(1)).await.unwrap();
        cluster.objects.delete(&["cluster/backup-schedule".to_owned()]).await.unwrap();
        cluster.sleep(130.0).await;
        assert_eq!(cluster.nodes[0].server.get_statistics().backups.interval_seconds, 21_600);
        cluster.kill_node(0);
        cluster.nodes[0] = cluster.start_node(0).await;
        cluster.back_up_all().await;
        let get = async |server: Server| server.backups.context.get_schedule().await;
        assert_eq!(cluster.nodes[0].call(get).await.unwrap_err().code, ErrorCode::DataLoss);
        set_keep(cluster, 2, Some(2)).await.unwrap();
        assert!(cluster.nodes[0].call(get).await.is_ok());
    });
}

#[test]
fn lost_schedule_of_format_version_4_is_an_error() {
    run_cluster(1, async |cluster| {
        set_keep(cluster, 1, Some(1)).await.unwrap();
        // That version has the same record, and no archive.
        let archived = cluster.objects.list_objects(&get_archive_prefix("~backup-schedule"));
        assert_eq!(archived.len(), 1);
        cluster.objects.delete(&[archived[0].key.clone()]).await.unwrap();
        cluster.kill_node(0);
        cluster.nodes[0] = cluster.start_node(0).await;
        cluster.sleep(70.0).await;
        let key = "cluster/backup-schedule";
        cluster.objects.delete(&[key.to_owned()]).await.unwrap();
        for _ in 0..2 {
            let get = async |server: Server| server.backups.context.get_schedule().await;
            assert_eq!(cluster.nodes[0].call(get).await.unwrap_err().code, ErrorCode::DataLoss);
            cluster.kill_node(0);
            cluster.nodes[0] = cluster.start_node(0).await;
        }
    });
}
