//! A bucket of format version 1 or 2 is converted only while its old servers are stopped.

use std::time::Duration;

use snapdisk_format::{BASE_FORMAT_VERSION, FORMAT_VERSION, MIN_ACTIVE_FORMAT_VERSION};
use snapdisk_server::ServerConfig;

use super::activation::{
    add_old_member, configure_server, create_volume, get_status, list_keys_newer_than,
    upload_layout,
};
use crate::harness::{Cluster, run_configured_cluster};
use crate::settings::{
    LONG_RETENTION_SECONDS, SHORT_RETENTION_SERVER, add_node, count_snapshots,
    expect_retained_count, get_settings, set_retention,
};

#[test]
fn conversion_is_refused_while_an_old_server_renews_its_lease() {
    for version in BASE_FORMAT_VERSION..MIN_ACTIVE_FORMAT_VERSION {
        run_configured_cluster(0, configure_server, async |cluster| {
            upload_layout(cluster, version).await;
            let old_server = add_old_member(cluster, &cluster.runtime, version, version).await;
            let message = cluster.try_start_node(0).await.err().expect("the server has started");
            for expected in ["server old at old", &format!("format version {version}")] {
                assert!(message.contains(expected), "{message}");
            }
            assert_eq!(list_keys_newer_than(cluster, version).await, [""; 0]);

            // As after a crash, the log of the old server stays open.
            old_server.engine.fence();
            cluster.network.close_sockets("old");
            add_node(cluster, 1).await;
            assert!(get_status(cluster).await.format_version >= MIN_ACTIVE_FORMAT_VERSION);
            let newer_keys = list_keys_newer_than(cluster, version).await;
            assert!(newer_keys.contains(&"store/layout".to_owned()), "{newer_keys:?}");
            cluster.sleep(30.0).await;
            assert_eq!(get_status(cluster).await.format_version, FORMAT_VERSION);
        });
    }
}

#[test]
fn old_server_that_is_paused_during_the_conversion_is_fenced() {
    run_configured_cluster(0, configure_server, async |cluster| {
        upload_layout(cluster, 2).await;
        let process = cluster.simulation.start_process("old", 0);
        let old_server = add_old_member(cluster, &process.get_runtime(), 2, 2).await;
        process.pause();
        cluster.nodes.push(cluster.start_node(0).await);
        process.resume();
        let fencing = old_server.engine.wait_until_fenced();
        cluster.runtime.timeout(Duration::from_secs(5), fencing).await.unwrap();
    });
}

#[test]
fn conversion_beside_the_previous_release_activates_only_its_version() {
    run_configured_cluster(0, configure_server, async |cluster| {
        upload_layout(cluster, 2).await;
        let _old_server =
            add_old_member(cluster, &cluster.runtime, 2, MIN_ACTIVE_FORMAT_VERSION).await;
        add_node(cluster, 0).await;
        cluster.sleep(30.0).await;
        assert_eq!(get_status(cluster).await.format_version, MIN_ACTIVE_FORMAT_VERSION);
        assert_eq!(list_keys_newer_than(cluster, MIN_ACTIVE_FORMAT_VERSION).await, [""; 0]);
    });
}

#[test]
fn conversion_of_version_1_keeps_the_longest_retention() {
    run_configured_cluster(0, configure_server, async |cluster| {
        upload_layout(cluster, BASE_FORMAT_VERSION).await;
        add_node(cluster, SHORT_RETENTION_SERVER).await;
        create_volume(cluster, "idle").await;
        cluster.sleep(120.0).await;
        expect_longest_retention(cluster, 10).await;
    });
}

#[test]
fn joining_server_enables_no_expiry_in_a_cluster_without_a_schedule() {
    let configure = |config: &mut ServerConfig| match config.name.as_str() {
        "server-0" => config.maintenance.schedule.interval_seconds = 0,
        "server-1" => {}
        _ => configure_server(config),
    };
    run_configured_cluster(0, configure, async |cluster| {
        upload_layout(cluster, BASE_FORMAT_VERSION).await;
        add_node(cluster, 0).await;
        create_volume(cluster, "idle").await;
        cluster.sleep(10.0).await;
        add_node(cluster, 1).await;
        assert_eq!(get_settings(&cluster.nodes[1]).await.snapshot_interval_seconds, 0);

        add_node(cluster, SHORT_RETENTION_SERVER).await;
        cluster.sleep(500.0).await;
        assert!(count_snapshots(cluster, "idle").await > 3);
        set_retention(&cluster.nodes[0], 1, 30).await.unwrap();
        cluster.sleep(150.0).await;
        expect_retained_count(cluster, 3).await;
    });
}

async fn expect_longest_retention(cluster: &mut Cluster, min_snapshot_count: usize) {
    assert_eq!(get_status(cluster).await.format_version, FORMAT_VERSION);
    add_node(cluster, 0).await;
    cluster.sleep(350.0).await;
    let settings = get_settings(&cluster.nodes[0]).await;
    assert_eq!(settings.snapshot_retention_seconds, LONG_RETENTION_SECONDS);
    assert_eq!(settings.attachment_timeout_seconds, 600);
    assert!(count_snapshots(cluster, "idle").await >= min_snapshot_count + 35);
}
