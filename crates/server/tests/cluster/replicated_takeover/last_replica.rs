//! Commands that must not give up a disk that has saved writes.

use std::time::Duration;

use futures::future::join_all;
use snapdisk_api::ErrorCode;
use snapdisk_server::{Server, ServerConfig};
use snapdisk_sim_runtime::{DiskFaults, DiskImage};

use super::*;

const SLOW_DISK_LATENCY: Duration = Duration::from_secs(100);

/// Servers 2 and later have the name of server 1.
fn repeat_names(config: &mut ServerConfig) {
    use_separate_domains(config);
    config.name = config.name.clone().min("server-1".to_owned());
}

#[test]
fn drain_and_status_report_a_replica_file_that_is_not_scanned() {
    run_configured_cluster(3, use_separate_domains, async |cluster| {
        commit_to_replicas(cluster).await;
        (0..3).for_each(|index| cluster.kill_node(index));
        let _target = cluster.start_node(3).await;
        let faults = DiskFaults { max_latency: SLOW_DISK_LATENCY, ..DiskFaults::default() };
        cluster.get_replica_file(2).set_faults(faults);
        let node = cluster.start_node(2).await;
        let report = node.call(async |server: Server| server.drain_server("server-2").await).await;
        assert_eq!(report.unwrap().remaining_replica_count, 1);
        assert!(node.server.get_statistics().replication.is_scanning_disk);
    });
}

#[test]
fn running_server_is_declared_lost_only_if_it_shows_that_it_has_no_replica() {
    run_configured_cluster(3, use_separate_domains, async |cluster| {
        let manifest = commit_to_replicas(cluster).await;
        (0..3).for_each(|index| cluster.kill_node(index));
        let node = cluster.start_node(3).await;
        cluster.nodes.push(node);
        expect_awaited_servers(cluster, 3, &manifest, &["server-0", "server-1", "server-2"]).await;
        let file = cluster.get_replica_file(2);
        file.set_faults(DiskFaults { max_latency: SLOW_DISK_LATENCY, ..DiskFaults::default() });
        cluster.nodes[2] = cluster.start_node(2).await;
        cluster.get_replica_file(1).set_image(DiskImage::default());
        cluster.nodes[1] = cluster.start_node(1).await;
        assert_eq!(declare_lost(cluster, 3, "server-0").await, Ok(1));
        assert_eq!(declare_lost(cluster, 3, "server-1").await, Ok(1));
        assert_eq!(declare_lost(cluster, 3, "server-2").await, Err(ErrorCode::FailedPrecondition));

        file.set_faults(DiskFaults { error_probability: 1.0, ..DiskFaults::default() });
        cluster.runtime.sleep(SLOW_DISK_LATENCY).await;
        expect_awaited_servers(cluster, 3, &manifest, &["server-2"]).await;
        assert_eq!(declare_lost(cluster, 3, "server-2").await, Err(ErrorCode::FailedPrecondition));
        file.set_faults(DiskFaults::default());
        expect_value(cluster, 3, &manifest, 2).await;
    });
}

#[test]
fn sole_restarted_replica_is_used_only_after_both_wiped_members_are_declared_lost() {
    run_configured_cluster(3, use_separate_domains, async |cluster| {
        let manifest = commit_to_replicas(cluster).await;
        (0..3).for_each(|index| cluster.kill_node(index));
        (0..2).for_each(|index| cluster.get_replica_file(index).set_image(DiskImage::default()));
        cluster.nodes = join_all((0..3).map(|index| cluster.start_node(index))).await;
        expect_awaited_servers(cluster, 2, &manifest, &["server-0", "server-1"]).await;
        assert_eq!(declare_lost(cluster, 2, "server-2").await, Err(ErrorCode::FailedPrecondition));
        assert_eq!(declare_lost(cluster, 2, "server-0").await, Ok(1));
        expect_awaited_servers(cluster, 2, &manifest, &["server-1"]).await;
        assert_eq!(declare_lost(cluster, 2, "server-1").await, Ok(1));
        expect_value(cluster, 2, &manifest, 2).await;
        assert_eq!(cluster.read_manifest(VOLUME).await.gateway_token, manifest.gateway_token);
    });
}

#[test]
fn drain_discards_no_replica_of_a_log_that_a_falsely_empty_listing_omits() {
    for lost_state_count in [1, 2] {
        run_configured_cluster(3, use_separate_domains, async |cluster| {
            let log = commit_to_replicas(cluster).await.get_owner_log().unwrap();
            cluster.kill_node(0);
            let state_keys = [log.get_incarnation_log(), log].map(keys::get_log_state_key);
            cluster.store.delete(&state_keys[..lost_state_count]).await.unwrap();
            cluster.nodes[1].set_store_faults(FaultConfig {
                key_substring: keys::get_log_prefix(log),
                empty_listing_probability: 1.0,
                ..FaultConfig::default()
            });
            cluster.sleep(0.5).await;
            let drain = async |server: Server| server.drain_server("server-1").await;
            drop(cluster.nodes[1].call(drain).await);
            assert_eq!(cluster.get_event_count("replica_of_unknown_log_discarded"), 0);
        });
    }
}

#[test]
fn name_of_a_running_server_is_refused_but_not_that_of_a_crashed_one() {
    run_configured_cluster(2, repeat_names, async |cluster| {
        let message = cluster.try_start_node(2).await.map(drop).unwrap_err();
        assert!(message.contains("server at server-1 is also named server-1"), "{message}");
        (0..2).for_each(|index| cluster.kill_node(index));
        cluster.start_node(3).await;
    });
}

#[test]
fn servers_that_start_at_once_with_one_name_share_no_replica_set() {
    run_configured_cluster(1, repeat_names, async |cluster| {
        let _nodes = join_all([1, 2].map(|index| cluster.start_node(index))).await;
        let connect = connect_replicated_volume(cluster, 0, VOLUME, VOLUME_BYTES);
        let result = cluster.runtime.timeout(Duration::from_secs(30), connect).await;
        assert!(result.is_err(), "the log has a replica set");
    });
}

#[test]
fn duplicate_of_a_declaration_does_not_apply_to_a_later_log() {
    run_configured_cluster(3, use_separate_domains, async |cluster| {
        let declare = async |server: Server| {
            let result = server.declare_server_lost_once(Some(RequestId(1)), "server-2").await;
            result.map(|report| report.log_count).map_err(|error| error.code)
        };
        assert_eq!(cluster.nodes[1].call(declare).await, Err(ErrorCode::FailedPrecondition));
        let manifest = commit_to_replicas(cluster).await;
        (0..3).for_each(|index| cluster.kill_node(index));
        let node = cluster.start_node(3).await;
        cluster.nodes.push(node);
        let names = ["server-0", "server-1", "server-2"];
        expect_awaited_servers(cluster, 3, &manifest, &names).await;
        assert_eq!(cluster.nodes[3].call(declare).await, Err(ErrorCode::FailedPrecondition));
        expect_awaited_servers(cluster, 3, &manifest, &names).await;
    });
}
