//! The background work for ownerless volumes follows their changes.

use std::time::Duration;

use futures::future::join_all;
use snapdisk_api::{
    CreateSnapshotRequest, GcRequest, RequestId, SetScheduleRequest, SnapshotSchedule,
};
use snapdisk_format::keys::get_manifest_key;
use snapdisk_format::manifest::Schedule;
use snapdisk_records::{read_manifest, read_snapshot_source};
use snapdisk_server::{Server, ServerConfig};
use snapdisk_store::{Operation, PutCondition, StoreBackend};

use crate::harness::*;

/// The default intervals are scaled to a day of this length.
const DAY_SECONDS: u64 = 20;
const VOLUME_COUNT: usize = 200;

fn shorten_days(config: &mut ServerConfig) {
    let day = Duration::from_secs(DAY_SECONDS);
    config.cluster.idle_release_timeout = Duration::from_secs(2);
    let maintenance = &mut config.maintenance;
    maintenance.schedule =
        Schedule { interval_seconds: DAY_SECONDS, retention_seconds: 3 * DAY_SECONDS };
    maintenance.idle_requests_per_second = 10_000.0;
    maintenance.scan_interval = day * 3 / 4;
    maintenance.owned_scan_interval = Duration::from_secs(1);
    maintenance.min_collection_interval = Duration::from_secs(1);
    maintenance.max_visit_interval = day * 26 / 24;
    maintenance.max_collection_interval = day;
    maintenance.unchanged_collection_interval = 30 * day;
}

/// Returns the mean number of GET, PUT, LIST and DELETE requests of a day.
async fn count_daily_requests(cluster: &Cluster, day_count: u64) -> [f64; 4] {
    let count_requests = || {
        [Operation::Get, Operation::Put, Operation::List, Operation::Delete].map(|operation| {
            let counts = cluster.nodes.iter().map(|node| node.requests.get_counts(operation));
            counts.map(|counts| counts.request_count).sum::<u64>()
        })
    };
    let initial_counts = count_requests();
    cluster.sleep((day_count * DAY_SECONDS) as f64).await;
    let counts = count_requests();
    std::array::from_fn(|index| (counts[index] - initial_counts[index]) as f64 / day_count as f64)
}

async fn write_volume(cluster: &Cluster, name: &str, value: u64) {
    let client = cluster.connect(0, name).await;
    client.write(0, create_block(value)).await.unwrap();
    client.disconnect().await;
}

async fn create_written_volumes(cluster: &Cluster, count: usize) {
    let create_volume = async |index| {
        let name = cluster.create_volume(&format!("v{index}")).await.name;
        write_volume(cluster, &name, 1).await;
    };
    join_all((0..count).map(create_volume)).await;
}

async fn restart_server(cluster: &mut Cluster) {
    cluster.nodes[0].call(async |server| server.shut_down().await).await.unwrap();
    cluster.kill_node(0);
    cluster.nodes[0] = cluster.start_node(0).await;
}

#[test]
fn night_costs_at_most_five_requests_for_an_unchanged_volume() {
    run_seed(0, 2, 0, shorten_days, async |cluster| {
        let idle_counts = count_daily_requests(cluster, 3).await;
        create_written_volumes(cluster, VOLUME_COUNT).await;
        cluster.sleep(8.0 * DAY_SECONDS as f64).await;
        // Snapshots are due in the first quarter of a day, and wait for a read of the settings. So
        // only a count from the day's second half covers whole nights.
        let get_second_of_day = || cluster.runtime.get_unix_time().as_secs() % DAY_SECONDS;
        cluster.wait_until(async || get_second_of_day() == DAY_SECONDS * 3 / 4).await;
        let initial_count = cluster.get_event_count("scheduled_snapshot_created");
        // Each volume has one collection in this time.
        let counts = count_daily_requests(cluster, 30).await;
        let counts: [f64; 4] =
            std::array::from_fn(|index| (counts[index] - idle_counts[index]) / VOLUME_COUNT as f64);
        println!("GET, PUT, LIST and DELETE requests for each volume and night: {counts:.2?}");
        assert!(counts.iter().sum::<f64>() <= 5.0);
        let created_count = cluster.get_event_count("scheduled_snapshot_created") - initial_count;
        assert_eq!(created_count, 30 * VOLUME_COUNT as u64);
        for index in 0..VOLUME_COUNT {
            let manifest = cluster.read_manifest(&format!("v{index}")).await;
            assert!(
                (3..=4).contains(&manifest.iterate_visible_snapshots().count()),
                "{manifest:?}"
            );
            assert!(manifest.snapshots.len() < 20, "expired snapshots remain: {manifest:?}");
        }
    });
}

#[test]
fn restarted_server_collects_only_the_changed_volumes() {
    for is_schedule_enabled in [true, false] {
        let disable_schedule = |config: &mut ServerConfig| {
            shorten_days(config);
            config.maintenance.schedule.interval_seconds = 0;
        };
        let configure = if is_schedule_enabled { shorten_days } else { disable_schedule };
        run_seed(0, 1, 0, configure, async |cluster| {
            create_written_volumes(cluster, 20).await;
            cluster.sleep(6.0 * DAY_SECONDS as f64).await;
            write_volume(cluster, "v0", 2).await;
            restart_server(cluster).await;
            let initial_count = cluster.get_event_count("background_collection_completed");
            cluster.sleep(6.0 * DAY_SECONDS as f64).await;
            let count = cluster.get_event_count("background_collection_completed") - initial_count;
            assert!((1..10).contains(&count), "{count} collections");
            let prefix = format!("volumes/{}/segments/", cluster.read_manifest("v0").await.id);
            assert_eq!(cluster.objects.list_objects(&prefix).len(), 1);
        });
    }
}

/// The default intervals apply, with which the audits of all volumes take 25 minutes.
#[test]
fn edit_or_release_on_any_server_starts_the_maintenance_of_an_idle_volume() {
    let configure = |config: &mut ServerConfig| {
        config.cluster.idle_release_timeout = Duration::from_secs(10);
        config.maintenance.idle_requests_per_second = 100.0;
        config.maintenance.min_collection_interval = Duration::from_secs(60);
    };
    run_seed(0, 3, 0, configure, async |cluster| {
        create_written_volumes(cluster, 300).await;
        cluster.sleep(200.0).await;
        for index in 0..10 {
            let schedule = SnapshotSchedule { interval_seconds: 10, retention_seconds: 1000 };
            let request = SetScheduleRequest { schedule: Some(schedule) };
            let set_schedule = async move |server: Server| {
                server.volumes.set_schedule(RequestId(index), &format!("v{index}"), request).await
            };
            cluster.nodes[1].call(set_schedule).await.unwrap();
            write_volume(cluster, &format!("v{}", index + 10), 2).await;
        }
        cluster.sleep(80.0).await;
        for index in 0..10 {
            assert!(cluster.read_manifest(&format!("v{index}")).await.snapshots.len() >= 4);
            let id = cluster.read_manifest(&format!("v{}", index + 10)).await.id;
            assert_eq!(cluster.objects.list_objects(&format!("volumes/{id}/segments/")).len(), 1);
        }
    });
}

/// The default intervals apply, with which the audits of all volumes take more than 25 minutes.
#[test]
fn new_schedule_takes_effect_although_its_server_stops_after_the_reply() {
    let configure = |config: &mut ServerConfig| {
        config.cluster.idle_release_timeout = Duration::from_secs(10);
        config.maintenance.idle_requests_per_second = 100.0;
    };
    for is_graceful in [true, false] {
        run_seed(0, 3, 0, configure, async |cluster| {
            create_written_volumes(cluster, 300).await;
            cluster.sleep(500.0).await;
            for index in 0..10 {
                let schedule = SnapshotSchedule { interval_seconds: 10, retention_seconds: 1000 };
                let request = SetScheduleRequest { schedule: Some(schedule) };
                let set_schedule = async move |server: Server| {
                    let name = format!("v{index}");
                    server.volumes.set_schedule(RequestId(index), &name, request).await
                };
                cluster.nodes[1].call(set_schedule).await.unwrap();
            }
            if is_graceful {
                cluster.nodes[1].call(async |server| server.shut_down().await).await.unwrap();
            }
            cluster.kill_node(1);
            cluster.sleep(240.0).await;
            for index in 0..10 {
                let snapshot_count =
                    cluster.read_manifest(&format!("v{index}")).await.snapshots.len();
                assert!(snapshot_count >= 4, "v{index} has {snapshot_count} snapshots");
            }
        });
    }
}

#[test]
fn scheduled_snapshots_of_an_unchanged_volume_do_not_hide_a_rollback() {
    run_seed(0, 1, 0, shorten_days, async |cluster| {
        create_written_volumes(cluster, 1).await;
        cluster.sleep(6.0 * DAY_SECONDS as f64).await;
        let count = cluster.get_event_count("unchanged_volume_snapshotted");
        let count_commits = async || cluster.get_event_count("unchanged_volume_snapshotted");
        cluster.wait_until(async || count_commits().await > count).await;
        let id = cluster.read_manifest("v0").await.id;
        let key = get_manifest_key(id);
        let earlier_bytes = cluster.objects.get(&key, None).await.unwrap().bytes;
        let request = CreateSnapshotRequest { name: "manual".into() };
        let create_snapshot = async |server: Server| {
            server.volumes.create_snapshot(RequestId(1), "v0", request).await
        };
        cluster.nodes[0].call(create_snapshot).await.unwrap();
        cluster.objects.put(&key, earlier_bytes, PutCondition::Always).await.unwrap();
        cluster.sleep(5.0 * DAY_SECONDS as f64).await;
        assert!(read_manifest(&cluster.store, id).await.unwrap_err().is_damage());
        let copy = read_snapshot_source(&cluster.store, id).await.unwrap();
        assert!(copy.snapshots.iter().any(|snapshot| snapshot.name == "manual"));
    });
}

#[test]
fn scheduled_snapshots_of_an_unchanged_volume_outlast_its_manifest() {
    run_seed(0, 1, 0, shorten_days, async |cluster| {
        create_written_volumes(cluster, 1).await;
        cluster
            .wait_until(async || cluster.get_event_count("unchanged_volume_snapshotted") >= 5)
            .await;
        let manifest = cluster.read_manifest("v0").await;
        cluster.store.delete(&[get_manifest_key(manifest.id)]).await.unwrap();
        let copy = read_snapshot_source(&cluster.store, manifest.id).await.unwrap();
        assert_eq!(copy.snapshots, Vec::from_iter(manifest.iterate_visible_snapshots().cloned()));
    });
}

#[test]
fn cost_of_a_drop_does_not_depend_on_the_number_of_volumes() {
    run_cluster(1, async |cluster| {
        let names: Vec<_> = (0..500).map(|index| format!("v{index}")).collect();
        join_all(names.iter().map(|name| cluster.create_volume(name))).await;
        let delete_snapshot = async |server: Server| {
            let request = CreateSnapshotRequest { name: "s".into() };
            server.volumes.create_snapshot(RequestId(1), "v0", request).await.unwrap();
            server.volumes.delete_snapshot(RequestId(2), "v0", "s").await.unwrap();
        };
        cluster.nodes[0].call(delete_snapshot).await;
        let initial_count = cluster.nodes[0].count_requests();
        let request = GcRequest { volume: Some("v0".into()), dry_run: false };
        let run_gc = async |server: Server| server.jobs.run_gc(request, &|_| ()).await;
        cluster.nodes[0].call(run_gc).await.unwrap();
        let request_count = cluster.nodes[0].count_requests() - initial_count;
        assert_eq!(cluster.read_manifest("v0").await.snapshots, []);
        assert!(request_count < 40, "{request_count} requests");
    });
}
