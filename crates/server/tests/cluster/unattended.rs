//! Background work continues beside a dead server, a damaged volume or a full list of snapshots.

use std::time::Duration;

use snapdisk_api::{CreateSnapshotRequest, RequestId};
use snapdisk_attach::{GatewayConfig, NbdGateway};
use snapdisk_format::envelope::Record;
use snapdisk_format::keys::get_manifest_key;
use snapdisk_format::manifest::Schedule;
use snapdisk_server::{Server, ServerConfig};
use snapdisk_store::{PutCondition, StoreBackend};

use crate::harness::*;

fn enable_frequent_snapshots(config: &mut ServerConfig) {
    config.maintenance.schedule = Schedule { interval_seconds: 60, retention_seconds: 3600 };
    config.maintenance.scan_interval = Duration::from_secs(5);
    config.maintenance.idle_requests_per_second = 100.0;
}

/// Gives the manifest a later format version, which no server can read and none may replace.
async fn make_manifest_unreadable(cluster: &Cluster, name: &str) {
    let manifest = cluster.read_manifest(name).await;
    let key = get_manifest_key(manifest.id);
    let bytes = manifest.encode_with_version(&key, u16::MAX);
    cluster.objects.put(&key, bytes, PutCondition::Always).await.unwrap();
}

/// Restarts a server, and leaves its previous incarnation in the member list for good.
async fn restart_with_retained_log(cluster: &mut Cluster, index: usize, volume_name: &str) {
    let manifest = cluster.create_volume(volume_name).await;
    let client = cluster.connect(index, &get_write_back_name(&manifest)).await;
    client.write(0, create_block(1)).await.unwrap();
    client.flush().await.unwrap();
    cluster.kill_node(index);
    make_manifest_unreadable(cluster, volume_name).await;
    cluster.nodes[index] = cluster.start_node(index).await;
}

/// Leaves `v0` with an attachment whose gateway is gone, and whose replay is pending.
async fn abandon_attachment(cluster: &mut Cluster) {
    cluster.create_volume("v0").await;
    let config = GatewayConfig::new("v0", vec![cluster.nodes[0].name.clone()], "gateway");
    let network = cluster.network.get_host_network("gateway");
    drop(NbdGateway::attach(cluster.runtime.clone(), network, config).await.unwrap());
    cluster.sleep(1.0).await;
    cluster.kill_node(0);
    cluster.nodes[0] = cluster.start_node(0).await;
    cluster.sleep(10.0).await;
}

#[test]
fn start_with_a_wrong_wall_clock_expires_no_snapshot_early() {
    const RETENTION_SECONDS: u64 = 300;
    let configure = |config: &mut ServerConfig| {
        enable_frequent_snapshots(config);
        config.maintenance.schedule.retention_seconds = RETENTION_SECONDS;
    };
    run_configured_cluster(1, configure, async |cluster| {
        cluster.create_volume("v0").await;
        cluster.sleep(360.0).await;
        let earlier = cluster.read_manifest("v0").await;
        for error_seconds in [86_400, -86_400, 2 * 86_400] {
            cluster.kill_node(0);
            cluster.wall_clock_error_seconds = error_seconds;
            cluster.nodes[0] = cluster.start_node(0).await;
            cluster.sleep(40.0).await;
            let later = cluster.read_manifest("v0").await;
            for snapshot in earlier.iterate_visible_snapshots() {
                let age_seconds =
                    cluster.runtime.get_unix_time().as_secs() - snapshot.created_at_unix_seconds;
                let is_kept = later.iterate_visible_snapshots().any(|it| it.id == snapshot.id);
                assert!(is_kept || age_seconds >= RETENTION_SECONDS, "expired at {age_seconds} s");
            }
        }
    });
}

#[test]
fn idle_volumes_get_scheduled_snapshots_while_a_closed_log_is_retained() {
    run_configured_cluster(3, enable_frequent_snapshots, async |cluster| {
        restart_with_retained_log(cluster, 0, "unreadable").await;
        let names: Vec<_> = (0..40).map(|index| format!("idle-{index}")).collect();
        for name in &names {
            cluster.create_volume(name).await;
        }
        cluster.sleep(200.0).await;
        assert_eq!(cluster.nodes[1].server.get_statistics().member_count, 4);
        for name in &names {
            let snapshot_count = cluster.read_manifest(name).await.snapshots.len();
            assert!(snapshot_count >= 3, "{name} has {snapshot_count} snapshots");
        }
    });
}

#[test]
fn crash_is_detected_behind_many_retained_logs() {
    let keep_defaults = |_: &mut ServerConfig| {};
    run_seed(0, 2, 0, keep_defaults, async |cluster| {
        for number in 0..32 {
            restart_with_retained_log(cluster, 0, &format!("unreadable-{number}")).await;
        }
        // At least 16 retained logs follow one of the two servers in the ring.
        cluster.sleep(200.0).await;
        let get_log = |index: usize| cluster.nodes[index].server.get_statistics().engine.log;
        let members = cluster.objects.list_objects("cluster/members/");
        let positions = [0, 1].map(|index| {
            let log = get_log(index).to_string();
            members.iter().position(|member| member.key.contains(&log)).unwrap()
        });
        let distance = (positions[1] + members.len() - positions[0]) % members.len();
        let index = usize::from(distance > members.len() / 2);
        let _client = cluster.connect_new_volumes(index, 1).await;
        cluster.sleep(1.0).await;
        cluster.kill_node(index);
        cluster.sleep(15.0).await;
        assert_eq!(cluster.get_event_count("volume_recovered"), 1);
    });
}

#[test]
fn attachment_of_an_ownerless_volume_expires() {
    let configure =
        |config: &mut ServerConfig| config.engine.attachment_timeout = Duration::from_secs(20);
    run_configured_cluster(1, configure, async |cluster| {
        abandon_attachment(cluster).await;
        cluster.nodes[0].call(async |server| server.shut_down().await).await.unwrap();
        cluster.kill_node(0);
        let manifest = cluster.read_manifest("v0").await;
        assert!(manifest.owner.is_none() && manifest.attachment.is_some());
        cluster.nodes[0] = cluster.start_node(0).await;
        cluster.sleep(120.0).await;
        let request = CreateSnapshotRequest { name: "later".into() };
        let create = async move |server: Server| {
            server.volumes.create_snapshot(RequestId(1), "v0", request).await
        };
        cluster.nodes[0].call(create).await.unwrap();
    });
}

#[test]
fn overdue_snapshot_is_counted_until_it_is_taken() {
    let configure = |config: &mut ServerConfig| {
        enable_frequent_snapshots(config);
        config.engine.attachment_timeout = Duration::from_secs(750);
    };
    run_seed(0, 1, 0, configure, async |cluster| {
        cluster.create_volume("healthy").await;
        abandon_attachment(cluster).await;
        for (seconds, expected_count) in [(500.0, 0), (200.0, 1), (100.0, 0)] {
            cluster.sleep(seconds).await;
            let statistics = cluster.nodes[0].server.get_statistics();
            assert_eq!(statistics.overdue_snapshot_count, expected_count);
        }
    });
}

#[test]
fn volume_whose_commit_never_ends_delays_no_schedule_or_release_of_another() {
    let configure = |config: &mut ServerConfig| {
        config.maintenance.schedule = Schedule { interval_seconds: 10, retention_seconds: 3600 };
        config.cluster.idle_release_timeout = Duration::from_secs(5);
    };
    run_configured_cluster(1, configure, async |cluster| {
        let mut clients = cluster.connect_new_volumes(0, 2).await;
        make_manifest_unreadable(cluster, "v1").await;
        clients.pop();
        cluster.sleep(200.0).await;
        clients.pop();
        cluster.sleep(10.0).await;
        let manifest = cluster.read_manifest("v0").await;
        assert_eq!(manifest.owner, None);
        assert!(manifest.snapshots.len() >= 18, "{} snapshots", manifest.snapshots.len());
    });
}
