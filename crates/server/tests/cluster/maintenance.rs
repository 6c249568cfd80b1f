//! Administration calls across servers, and automatic maintenance.

use std::time::Duration;

use futures::future::join_all;
use snapdisk_api::{
    CheckRequest, CreateSnapshotRequest, DeleteVolumeRequest, ForkVolumeRequest, GcRequest,
    PageRequest, RequestId, SetScheduleRequest, SnapshotSchedule,
};
use snapdisk_format::EntryNumber;
use snapdisk_format::catalog::IndexEntry;
use snapdisk_format::keys::{get_log_entry_key, get_log_entry_prefix};
use snapdisk_format::manifest::Schedule;
use snapdisk_server::{Server, ServerConfig};
use snapdisk_store::{Operation, PutCondition, StoreBackend};

use crate::harness::*;

const DELETE: DeleteVolumeRequest = DeleteVolumeRequest { with_snapshots: true, force: true };

fn shorten_intervals(config: &mut ServerConfig) {
    config.cluster.idle_release_timeout = Duration::from_secs(5);
    let maintenance = &mut config.maintenance;
    maintenance.idle_requests_per_second = 100.0;
    maintenance.scan_interval = Duration::from_secs(1);
    maintenance.owned_scan_interval = Duration::from_secs(1);
    maintenance.min_collection_interval = Duration::from_secs(3);
}

fn list_segment_keys(cluster: &Cluster) -> Vec<String> {
    let objects = cluster.objects.list_objects("volumes/").into_iter();
    objects.map(|object| object.key).filter(|key| key.contains("/segments/")).collect()
}

#[test]
fn snapshots_and_forks_through_another_server_contain_unflushed_writes() {
    run_cluster(2, async |cluster| {
        let client = cluster.connect_new_volumes(0, 1).await.remove(0);
        client.write(0, create_block(1)).await.unwrap();
        let request = CreateSnapshotRequest { name: "s".into() };
        let snapshot = async move |server: Server| {
            server.volumes.create_snapshot(RequestId(1), "v0", request).await
        };
        cluster.nodes[1].call(snapshot).await.unwrap();
        client.write(0, create_block(2)).await.unwrap();
        let request =
            ForkVolumeRequest { name: "fork".into(), snapshot: None, ..Default::default() };
        let fork = async move |server: Server| {
            server.volumes.fork_volume(RequestId(2), "v0", request).await
        };
        let fork = cluster.nodes[1].call(fork).await.unwrap();
        client.write(0, create_block(3)).await.unwrap();

        for (export_name, value) in [("v0@s", 1), (&fork.export_name, 2)] {
            let data = cluster.connect(1, export_name).await.read(0, BLOCK_BYTES).await.unwrap();
            assert!(data == create_block(value), "{export_name}");
        }
    });
}

#[test]
fn gc_of_many_volumes_outlasts_the_death_of_a_member() {
    run_cluster(3, async |cluster| {
        let clients = cluster.connect_new_volumes(0, 200).await;
        let run_gc = async |server: Server| server.jobs.run_gc(GcRequest::default(), &|_| ()).await;
        join_all(clients.iter().map(|client| client.write(0, create_block(1)))).await;
        assert_eq!(cluster.nodes[1].call(run_gc).await.unwrap().deleted_object_count, 0);
        join_all(clients.iter().map(|client| client.write(0, create_block(2)))).await;

        let gc = cluster.nodes[1].process.run_task(run_gc(cluster.nodes[1].server.clone()));
        cluster.sleep(0.2).await;
        cluster.kill_node(2);
        let report = gc.await.unwrap().unwrap();
        assert_eq!((report.volume_count, report.problems), (200, Vec::new()));
        assert_eq!(list_segment_keys(cluster).len(), 200);
        let request = CheckRequest { volume: None, verify_data: true };
        let check = cluster.nodes[1]
            .call(async move |server: Server| server.jobs.run_check(request, &|_| ()).await);
        let report = check.await.unwrap();
        assert_eq!(
            (report.volume_count, report.leaked_bytes, report.problems),
            (200, 0, Vec::new())
        );
    });
}

#[test]
fn deleted_volumes_and_late_duplicates_are_collected_automatically() {
    run_configured_cluster(3, shorten_intervals, async |cluster| {
        let client = cluster.connect_new_volumes(0, 1).await.remove(0);
        client.write(0, create_block(1)).await.unwrap();
        let fork_and_delete = cluster.nodes[1].call(async |server: Server| {
            let request =
                ForkVolumeRequest { name: "fork".into(), snapshot: None, ..Default::default() };
            server.volumes.fork_volume(RequestId(1), "v0", request).await.unwrap();
            server.volumes.delete_volume(RequestId(2), "v0", DELETE).await.unwrap();
        });
        fork_and_delete.await;
        let keys = list_segment_keys(cluster);
        cluster.sleep(30.0).await;
        assert_eq!(list_segment_keys(cluster), keys);

        let delete =
            async |server: Server| server.volumes.delete_volume(RequestId(3), "fork", DELETE).await;
        cluster.nodes[2].call(delete).await.unwrap();
        cluster.wait_until(async || cluster.count_index_entries() == 0).await;
        assert_eq!(list_segment_keys(cluster), [""; 0]);

        cluster.objects.put(&keys[0], create_block(1), PutCondition::IfAbsent).await.unwrap();
        cluster.wait_until(async || list_segment_keys(cluster).is_empty()).await;
    });
}

#[test]
fn owned_and_ownerless_volumes_get_scheduled_snapshots_that_expire() {
    let configure = |config: &mut ServerConfig| {
        shorten_intervals(config);
        config.maintenance.schedule = Schedule { interval_seconds: 10, retention_seconds: 30 };
        config.maintenance.unchanged_collection_interval = Duration::from_secs(3);
    };
    run_configured_cluster(2, configure, async |cluster| {
        let _client = cluster.connect_new_volumes(0, 1).await;
        cluster.create_volume("idle").await;
        cluster.sleep(100.0).await;
        for name in ["v0", "idle"] {
            let manifest = cluster.read_manifest(name).await;
            assert!((9..=11).contains(&manifest.last_snapshot_id.get_count()), "{manifest:?}");
            assert!(manifest.snapshots.len() <= 4, "{manifest:?}");
            let list = async move |server: Server| {
                server.volumes.list_snapshots(name, PageRequest::default()).await
            };
            let snapshots = cluster.nodes[1].call(list).await.unwrap().items;
            assert!(snapshots.iter().all(|snapshot| snapshot.is_scheduled));
            // A fourth snapshot remains only if it had not reached the retention at the last run.
            let times = Vec::from_iter(snapshots.iter().map(|it| it.created_at_unix_seconds));
            assert!(times.len() == 3 || times.len() == 4 && times[3] - times[0] < 30, "{times:?}");
        }
        // Just after a run, the snapshots of the last 30 s remain, and no others.
        for name in ["v0", "idle"] {
            let list_times = async || {
                let manifest = cluster.read_manifest(name).await;
                Vec::from_iter(
                    manifest.iterate_visible_snapshots().map(|it| it.created_at_unix_seconds),
                )
            };
            let mut expected = list_times().await;
            cluster.wait_until(async || list_times().await.last() > expected.last()).await;
            let times = list_times().await;
            let newest = *times.last().unwrap();
            expected.retain(|time| newest - time < 30);
            assert_eq!(times, [expected, vec![newest]].concat(), "{name}");
        }
    });
}

#[test]
fn maintenance_of_idle_volumes_keeps_to_its_request_rate() {
    run_cluster(1, async |cluster| {
        let count_requests_per_second = async |seconds: f64| {
            let operations = [Operation::Get, Operation::Put, Operation::List, Operation::Delete];
            let get_count =
                |operation| cluster.nodes[0].requests.get_counts(operation).request_count;
            let start_count: u64 = operations.map(get_count).iter().sum();
            cluster.sleep(seconds).await;
            (operations.map(get_count).iter().sum::<u64>() - start_count) as f64 / seconds
        };
        let base_rate = count_requests_per_second(50.0).await;
        for index in 0..2000 {
            cluster.create_volume(&format!("v{index}")).await;
        }
        let added_rate = count_requests_per_second(600.0).await - base_rate;
        assert!(cluster.get_event_count("background_collection_completed") > 100);
        assert!(added_rate <= 2.6, "{added_rate} requests a second");
    });
}

#[test]
fn volume_with_a_damaged_log_can_be_deleted_and_the_log_is_reclaimed() {
    run_cluster(2, async |cluster| {
        let client = cluster.connect_new_volumes(0, 1).await.remove(0);
        for value in 1..=3 {
            client.write(0, create_block(value)).await.unwrap();
            client.flush().await.unwrap();
        }
        let log = cluster.read_manifest("v0").await.owner.unwrap().log;
        cluster.kill_node(0);
        cluster.delete_entry_copies().await;
        cluster.objects.delete(&[get_log_entry_key(log, EntryNumber(1))]).await.unwrap();
        cluster.sleep(30.0).await;
        assert!(cluster.open_export(1, "v0").await.is_err());
        assert_eq!(cluster.get_event_count("log_reclaimed"), 0);

        let delete =
            async |server: Server| server.volumes.delete_volume(RequestId(1), "v0", DELETE).await;
        cluster.nodes[1].call(delete).await.unwrap();
        cluster.sleep(30.0).await;
        let entries = cluster.objects.list_objects(&get_log_entry_prefix(log));
        assert_eq!(entries.len(), 1, "only the seal remains");
        assert_eq!(cluster.objects.list_objects("cluster/members/").len(), 1);
    });
}

#[test]
fn entry_that_arrives_after_its_log_was_reclaimed_is_deleted() {
    run_configured_cluster(2, shorten_intervals, async |cluster| {
        let _client = cluster.connect_new_volumes(0, 1).await;
        let log = cluster.read_manifest("v0").await.owner.unwrap().log;
        cluster.kill_node(0);
        cluster.sleep(60.0).await;
        assert_eq!(cluster.objects.list_objects("cluster/members/").len(), 1);
        let key = get_log_entry_key(log, EntryNumber(1));
        cluster.objects.put(&key, create_block(1), PutCondition::IfAbsent).await.unwrap();
        cluster.wait_until(async || cluster.objects.list_objects(&key).is_empty()).await;
    });
}

/// Neither the log state nor a log record names the volume, so its monitors cannot find it.
#[test]
fn volume_that_was_acquired_just_before_a_crash_is_recovered_without_a_client() {
    run_configured_cluster(2, shorten_intervals, async |cluster| {
        let _client = cluster.connect_new_volumes(0, 1).await;
        cluster.kill_node(0);
        cluster.sleep(60.0).await;
        assert_ne!(cluster.get_owner_name("v0").await.as_deref(), Some("server-0"));
    });
}

#[test]
fn members_share_the_reads_of_a_listing_that_outlasts_the_death_of_one() {
    run_cluster(3, async |cluster| {
        let mut names: Vec<_> = (0..1500).map(|index| format!("v{index}")).collect();
        join_all(names.iter().map(|name| cluster.create_volume(name))).await;
        names.sort();
        let get_read_count =
            |cluster: &Cluster| cluster.nodes[1].requests.get_counts(Operation::Get).request_count;
        let start_count = get_read_count(cluster);
        let server = cluster.nodes[0].server.clone();
        let request = PageRequest { cursor: None, limit: Some(2000) };
        let listing = cluster.nodes[0]
            .process
            .run_task(async move { server.lister.list_volumes(request).await });
        cluster.sleep(0.08).await;
        cluster.kill_node(2);
        let volumes = listing.await.unwrap().unwrap().items;
        assert!(volumes.into_iter().map(|volume| volume.name).eq(names));
        assert!(get_read_count(cluster) - start_count >= 400);
    });
}

#[test]
fn long_compaction_does_not_delay_scheduled_snapshots() {
    let configure = |config: &mut ServerConfig| {
        shorten_intervals(config);
        config.maintenance.compaction.bytes_per_second = 100;
        config.maintenance.compaction.batch_bytes = 1;
        config.maintenance.compaction.min_reclaimed_bytes = 1;
        config.object_cache.is_compression_enabled = false;
    };
    run_configured_cluster(1, configure, async |cluster| {
        let clients = cluster.connect_new_volumes(0, 2).await;
        for block_count in [64, 48] {
            clients[0].write(0, create_block(1).repeat(block_count).into()).await.unwrap();
            cluster.sleep(35.0).await;
        }
        cluster.wait_until(async || cluster.get_event_count("compaction_committed") > 0).await;
        let schedule = SnapshotSchedule { interval_seconds: 10, retention_seconds: 1000 };
        let request = SetScheduleRequest { schedule: Some(schedule) };
        let set =
            async |server: Server| server.volumes.set_schedule(RequestId(1), "v1", request).await;
        cluster.nodes[0].call(set).await.unwrap();
        cluster.sleep(100.0).await;
        assert!(cluster.get_event_count("compaction_committed") < 16, "the compaction has ended");
        assert!(cluster.read_manifest("v1").await.snapshots.len() >= 9);
    });
}

#[test]
fn check_finds_the_lost_index_entry_of_an_unwritten_fork() {
    run_cluster(1, async |cluster| {
        cluster.create_volume("parent").await;
        let store = cluster.store.clone();
        let check = async move |server: Server| {
            let request =
                ForkVolumeRequest { name: "fork".into(), snapshot: None, ..Default::default() };
            let fork = server.volumes.fork_volume(RequestId(1), "parent", request).await.unwrap();
            let key = IndexEntry { name: fork.name, volume: fork.id.parse().unwrap() }.get_key();
            store.delete(std::slice::from_ref(&key)).await.unwrap();
            let request = CheckRequest { volume: None, verify_data: false };
            let problems = server.jobs.run_check(request, &|_| ()).await.unwrap().problems;
            assert!(problems.iter().any(|problem| problem.message.contains(&key)), "{problems:?}");
        };
        cluster.nodes[0].call(check).await;
    });
}

#[test]
fn check_finds_the_lost_index_entry_of_a_volume_without_data() {
    run_cluster(1, async |cluster| {
        let volume = cluster.create_volume("empty").await.id;
        let key = IndexEntry { name: "empty".into(), volume }.get_key();
        cluster.store.delete(std::slice::from_ref(&key)).await.unwrap();
        let check = async |server: Server| {
            server.jobs.run_check(CheckRequest { volume: None, verify_data: false }, &|_| ()).await
        };
        let problems = cluster.nodes[0].call(check).await.unwrap().problems;
        assert!(problems.iter().any(|problem| problem.message.contains(&key)), "{problems:?}");
    });
}

#[test]
fn slow_export_keeps_its_temporary_snapshot() {
    for export_index in [0, 1] {
        run_cluster(2, async |cluster| {
            cluster.create_volume("v0").await;
            let request =
                CreateSnapshotRequest { name: snapdisk_api::format_export_snapshot_name(1) };
            let create = async |server: Server| {
                server.volumes.create_snapshot_with(RequestId(1), "v0", request, true).await
            };
            let snapshot = cluster.nodes[0].call(create).await.unwrap();
            let export = cluster.connect(export_index, &snapshot.export_name).await;
            cluster.nodes.iter().for_each(|node| node.process.set_wall_clock_error(2 * 3600));
            let collect_and_find_snapshot = async || {
                let request = GcRequest { volume: Some("v0".into()), dry_run: false };
                let collect = async |server: Server| server.jobs.run_gc(request, &|_| ()).await;
                cluster.nodes[0].call(collect).await.unwrap();
                let manifest = cluster.read_manifest("v0").await;
                manifest.iterate_visible_snapshots().any(|found| found.name == snapshot.name)
            };
            assert!(collect_and_find_snapshot().await, "the snapshot of an export has expired");
            export.disconnect().await;
            cluster.sleep(1.0).await;
            assert!(!collect_and_find_snapshot().await);
        });
    }
}
