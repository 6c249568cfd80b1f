//! The timers of idle volumes follow each change of their inputs, whatever other volumes do.
//!
//! The default intervals apply: a server lists the volumes every 60 s, and audits four of them.

use std::time::Duration;

use futures::future::join_all;
use snapdisk_api::{
    GcRequest, RestoreBackupRequest, SetScheduleRequest, SnapshotSchedule, UpdateSettingsRequest,
};
use snapdisk_emulator::FaultConfig;
use snapdisk_format::catalog::{get_index_prefix, get_name_group};
use snapdisk_format::cluster::CLUSTER_RECORD_KEY;
use snapdisk_format::keys::get_manifest_key;
use snapdisk_format::manifest::Schedule;
use snapdisk_server::{Server, ServerConfig};
use snapdisk_store::Operation;

use crate::harness::*;
use crate::replicated_takeover::connect_replicated_volume;

const VOLUME_COUNT: usize = 60;
const INTERVAL_SECONDS: u64 = 10;
/// One listing, and three intervals.
const RECOVERY_SECONDS: f64 = 90.0;

fn raise_idle_rate(config: &mut ServerConfig) {
    config.cluster.idle_release_timeout = Duration::from_secs(2);
    config.maintenance.idle_requests_per_second = 1000.0;
}

fn shorten_cluster_schedule(config: &mut ServerConfig) {
    raise_idle_rate(config);
    config.maintenance.schedule =
        Schedule { interval_seconds: INTERVAL_SECONDS, retention_seconds: 3600 };
}

async fn create_volumes(cluster: &Cluster) -> Vec<String> {
    let names: Vec<_> = (0..VOLUME_COUNT).map(|index| format!("v{index}")).collect();
    join_all(names.iter().map(|name| cluster.create_volume(name))).await;
    names
}

async fn set_short_schedules(cluster: &Cluster, names: &[String]) {
    let set_schedule = async |name: &String| {
        let schedule =
            SnapshotSchedule { interval_seconds: INTERVAL_SECONDS, retention_seconds: 3600 };
        let request = SetScheduleRequest { schedule: Some(schedule) };
        let (id, name) = (cluster.create_request_id(), name.clone());
        let call = async move |it: Server| it.volumes.set_schedule(id, &name, request).await;
        cluster.nodes[0].call(call).await.unwrap();
    };
    join_all(names.iter().map(set_schedule)).await;
}

/// Waits for `seconds`, and requires that each volume has got a snapshot in the last two intervals.
async fn expect_running_schedules(cluster: &Cluster, names: &[String], seconds: f64) {
    cluster.sleep(seconds).await;
    let min_unix_seconds = cluster.runtime.get_unix_time().as_secs() - 2 * INTERVAL_SECONDS;
    for name in names {
        let snapshots = cluster.read_manifest(name).await.snapshots;
        let is_running = snapshots.iter().any(|it| it.created_at_unix_seconds >= min_unix_seconds);
        assert!(is_running, "{name} has no recent snapshot");
    }
}

fn fail_requests(cluster: &Cluster, operation: Operation, key_substring: String) {
    let operations = vec![operation];
    let faults =
        FaultConfig { error_probability: 1.0, operations, key_substring, ..Default::default() };
    cluster.nodes.iter().for_each(|node| node.set_store_faults(faults.clone()));
}

async fn update_settings(cluster: &Cluster, request: UpdateSettingsRequest) {
    let id = cluster.create_request_id();
    let call = async move |it: Server| it.update_settings(id, request).await;
    cluster.nodes[0].call(call).await.unwrap();
}

async fn list_schedule_problems(cluster: &Cluster) -> Vec<String> {
    let call = async |it: Server| it.jobs.run_schedules(Duration::ZERO, &|_| ()).await;
    let problems = cluster.nodes[0].call(call).await.unwrap().problems;
    problems.into_iter().map(|problem| problem.volume).collect()
}

#[test]
fn schedules_resume_after_the_clusters_schedule_was_off_between_two_listings() {
    run_seed(0, 1, 0, shorten_cluster_schedule, async |cluster| {
        let names = create_volumes(cluster).await;
        cluster.sleep(70.0).await;
        for seconds in [0, INTERVAL_SECONDS] {
            let snapshot_interval_seconds = Some(seconds);
            let request = UpdateSettingsRequest { snapshot_interval_seconds, ..Default::default() };
            update_settings(cluster, request).await;
            cluster.sleep(15.0).await;
        }
        expect_running_schedules(cluster, &names, RECOVERY_SECONDS).await;
    });
}

#[test]
fn timers_of_a_wrong_wall_clock_end_with_its_correction() {
    const LONG_INTERVAL_SECONDS: u64 = 600;
    let configure = |config: &mut ServerConfig| {
        raise_idle_rate(config);
        config.maintenance.schedule =
            Schedule { interval_seconds: LONG_INTERVAL_SECONDS, retention_seconds: 36_000 };
    };
    run_long_scenario(configure, async |cluster| {
        let start = cluster.runtime.now();
        let names = create_volumes(cluster).await;
        cluster.runtime.sleep_until(start + Duration::from_secs(1800)).await;
        // The visits that follow these edits and the whole jump fall between two listings.
        join_all(names.iter().map(|name| cluster.add_snapshot(name, "manual"))).await;
        cluster.sleep(15.0).await;
        cluster.nodes[0].process.set_wall_clock_error(-300);
        cluster.sleep(30.0).await;
        cluster.nodes[0].process.set_wall_clock_error(0);
        cluster.sleep(1200.0).await;
        for name in &names {
            let mut snapshots = cluster.read_manifest(name).await.snapshots;
            snapshots.retain(|it| it.name != "manual");
            let times = Vec::from_iter(snapshots.iter().map(|it| it.created_at_unix_seconds));
            let is_late = |pair: &[u64]| pair[1] > pair[0] + LONG_INTERVAL_SECONDS + 90;
            assert!(times.len() >= 4 && !times.windows(2).any(is_late), "{name}: {times:?}");
        }
    });
}

#[test]
fn new_schedule_outlasts_the_recipient_of_its_report() {
    for is_graceful in [true, false] {
        run_seed(0, 1, 0, raise_idle_rate, async |cluster| {
            let names = create_volumes(cluster).await;
            cluster.sleep(70.0).await;
            let node = cluster.start_node(1).await;
            cluster.nodes.push(node);
            cluster.sleep(5.0).await;
            set_short_schedules(cluster, &names).await;
            cluster.sleep(10.0).await;
            if is_graceful {
                cluster.nodes[1].call(async |server| server.shut_down().await).await.unwrap();
            }
            cluster.kill_node(1);
            expect_running_schedules(cluster, &names, RECOVERY_SECONDS).await;
        });
    }
}

#[test]
fn new_schedule_reaches_a_server_that_has_missed_its_report() {
    run_seed(0, 2, 0, raise_idle_rate, async |cluster| {
        let names = create_volumes(cluster).await;
        cluster.sleep(70.0).await;
        cluster.set_link_blocked(0, 1, true);
        set_short_schedules(cluster, &names).await;
        cluster.sleep(10.0).await;
        cluster.set_link_blocked(0, 1, false);
        expect_running_schedules(cluster, &names, 2.0 * RECOVERY_SECONDS).await;
    });
}

#[test]
fn restored_volume_follows_its_schedule_although_its_draft_was_visited() {
    run_seed(0, 1, 0, raise_idle_rate, async |cluster| {
        let start = cluster.runtime.now();
        let names = &create_volumes(cluster).await[..16];
        for name in names {
            cluster.write_generation(name, &mut Default::default(), 0..4, 1).await;
        }
        set_short_schedules(cluster, names).await;
        cluster.back_up_all().await;
        join_all(names.iter().map(|name| cluster.remove_volume(name))).await;
        // The packs are unavailable until after the first listing.
        cluster.backup_bucket.faults.set_config(FaultConfig {
            error_probability: 1.0,
            key_substring: "backups/packs/".into(),
            ..Default::default()
        });
        let restore = async {
            let request = RestoreBackupRequest { volumes: names.to_vec(), ..Default::default() };
            assert_eq!(cluster.request_restore(request).await.unwrap().problems, []);
        };
        let resume_bucket = async {
            cluster.runtime.sleep_until(start + Duration::from_secs(65)).await;
            cluster.backup_bucket.set_latency(Duration::ZERO);
        };
        futures::join!(restore, resume_bucket);
        expect_running_schedules(cluster, names, RECOVERY_SECONDS).await;
    });
}

#[test]
fn unavailable_manifest_stops_no_schedule_of_another_volume() {
    run_seed(0, 2, 0, shorten_cluster_schedule, async |cluster| {
        let key = get_manifest_key(cluster.create_volume("unavailable").await.id);
        fail_requests(cluster, Operation::Get, key);
        cluster.sleep(70.0).await;
        let names = create_volumes(cluster).await;
        expect_running_schedules(cluster, &names, RECOVERY_SECONDS).await;
    });
}

#[test]
fn unavailable_partition_of_the_index_stops_no_schedule_of_another_volume() {
    run_seed(0, 1, 0, shorten_cluster_schedule, async |cluster| {
        fail_requests(cluster, Operation::List, get_index_prefix(0));
        let mut names = create_volumes(cluster).await;
        names.retain(|name| get_name_group(name) != 0);
        expect_running_schedules(cluster, &names, RECOVERY_SECONDS + 30.0).await;
    });
}

#[test]
fn run_of_the_schedules_names_a_volume_whose_manifest_is_lost() {
    run_seed(0, 1, 0, raise_idle_rate, async |cluster| {
        cluster.create_volume("intact").await;
        let key = get_manifest_key(cluster.create_volume("lost").await.id);
        cluster.store.delete(&[key]).await.unwrap();
        assert_eq!(list_schedule_problems(cluster).await, ["lost"]);
    });
}

#[test]
fn jobs_name_a_volume_whose_manifest_cannot_be_written() {
    run_seed(0, 1, 0, shorten_cluster_schedule, async |cluster| {
        cluster.create_volume("intact").await;
        let key = get_manifest_key(cluster.create_volume("unwritable").await.id);
        cluster.add_snapshot("unwritable", "deleted").await;
        let id = cluster.create_request_id();
        let call =
            async move |it: Server| it.volumes.delete_snapshot(id, "unwritable", "deleted").await;
        cluster.nodes[0].call(call).await.unwrap();
        fail_requests(cluster, Operation::Put, key);
        cluster.sleep(INTERVAL_SECONDS as f64).await;
        assert_eq!(list_schedule_problems(cluster).await, ["unwritable"]);
        let call = async |it: Server| it.jobs.run_gc(GcRequest::default(), &|_| ()).await;
        let problems = cluster.nodes[0].call(call).await.unwrap().problems;
        assert_eq!(Vec::from_iter(problems.iter().map(|it| &it.volume)), ["unwritable"]);
    });
}

#[test]
fn no_snapshot_expires_by_a_retention_that_has_been_replaced() {
    let configure = |config: &mut ServerConfig| {
        config.maintenance.idle_requests_per_second = 1000.0;
        config.maintenance.schedule = Schedule { interval_seconds: 5, retention_seconds: 10 };
    };
    run_seed(0, 2, 0, configure, async |cluster| {
        let names = create_volumes(cluster).await;
        let _client = cluster.connect(1, &names[0]).await;
        cluster.sleep(100.0).await;
        cluster.nodes[1].set_store_faults(FaultConfig {
            error_probability: 1.0,
            key_substring: CLUSTER_RECORD_KEY.into(),
            ..Default::default()
        });
        let snapshot_retention_seconds = Some(3600);
        let request = UpdateSettingsRequest { snapshot_retention_seconds, ..Default::default() };
        update_settings(cluster, request).await;
        let list_snapshots = async |name: &String| {
            let manifest = cluster.read_manifest(name).await;
            Vec::from_iter(manifest.iterate_visible_snapshots().map(|snapshot| snapshot.id))
        };
        // The commits that were planned before the reply end.
        cluster.sleep(1.0).await;
        let initial_lists = join_all(names.iter().map(list_snapshots)).await;
        cluster.sleep(10.0).await;
        assert!(list_schedule_problems(cluster).await.is_empty());
        cluster.sleep(10.0).await;
        for (name, initial) in names.iter().zip(initial_lists) {
            let current = list_snapshots(name).await;
            assert!(current.starts_with(&initial), "a snapshot of {name} has expired");
            assert!(current.len() > initial.len(), "{name} has no new snapshot");
        }
    });
}

#[test]
fn run_of_the_schedules_ignores_the_volumes_that_are_deleted_meanwhile() {
    run_seed(0, 1, 0, shorten_cluster_schedule, async |cluster| {
        let names = create_volumes(cluster).await;
        cluster.sleep(INTERVAL_SECONDS as f64).await;
        let delete_volume = async |(index, name): (u32, &String)| {
            cluster.sleep(f64::from(index) * 0.02).await;
            cluster.remove_volume(name).await;
        };
        let run_schedules = async {
            cluster.sleep(0.3).await;
            list_schedule_problems(cluster).await
        };
        let deletions = join_all((0..).zip(&names).map(delete_volume));
        let (problems, _) = futures::join!(run_schedules, deletions);
        assert!(problems.is_empty(), "{problems:?}");
    });
}

#[test]
fn snapshot_that_an_outage_delays_is_not_dated_before_its_writes() {
    expect_snapshot_dates(FaultConfig { is_unavailable: true, ..Default::default() });
}

#[test]
fn snapshot_whose_upload_is_delayed_is_not_dated_after_its_writes() {
    let (operations, key_substring) = (vec![Operation::Put], "segments".into());
    expect_snapshot_dates(FaultConfig {
        error_probability: 1.0,
        operations,
        key_substring,
        ..Default::default()
    });
}

/// Writes the time once a second, with `faults` for a minute, and compares each snapshot with its date.
fn expect_snapshot_dates(faults: FaultConfig) {
    let configure = |config: &mut ServerConfig| {
        shorten_cluster_schedule(config);
        config.cluster.failure_domain = Some(config.name.clone());
    };
    run_configured_cluster(3, configure, async |cluster| {
        let client = connect_replicated_volume(cluster, 0, "v0", VOLUME_BYTES).await;
        for (has_faults, seconds) in [(false, 14), (true, 60), (false, 30)] {
            let faults = if has_faults { faults.clone() } else { FaultConfig::default() };
            cluster.nodes.iter().for_each(|node| node.set_store_faults(faults.clone()));
            for _ in 0..seconds {
                let unix_seconds = cluster.runtime.get_unix_time().as_secs();
                client.write(0, create_block(unix_seconds)).await.unwrap();
                client.flush().await.unwrap();
                cluster.sleep(1.0).await;
            }
        }
        let manifest = cluster.read_manifest("v0").await;
        assert!(manifest.iterate_visible_snapshots().count() >= 3);
        for snapshot in manifest.iterate_visible_snapshots() {
            let reader = cluster.connect(0, &format!("v0@{}", snapshot.name)).await;
            let block = reader.read(0, BLOCK_BYTES).await.unwrap();
            let written_at = u64::from_le_bytes(block[..8].try_into().unwrap());
            let created_at = snapshot.created_at_unix_seconds;
            // The first snapshot may precede the first write.
            let is_dated = written_at == 0 || written_at.abs_diff(created_at) <= 2;
            assert!(is_dated, "{written_at}: {snapshot:?}");
        }
    });
}
