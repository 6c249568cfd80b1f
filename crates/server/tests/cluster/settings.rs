//! The settings that live in the bucket.

use bytes::Bytes;
use snapdisk_api::{
    ApiError, ClusterSettings, CreateVolumeRequest, DurabilityClass, ErrorCode, ForkVolumeRequest,
    RequestId, UpdateSettingsRequest,
};
use snapdisk_attach::{GatewayConfig, NbdGateway};
use snapdisk_emulator::FaultConfig;
use snapdisk_format::cluster::{CLUSTER_RECORD_KEY, SETTINGS_COPY_KEY};
use snapdisk_format::manifest::Schedule;
use snapdisk_server::{Server, ServerConfig};
use snapdisk_store::{PutCondition, StoreBackend};

use crate::harness::{Cluster, Node, VOLUME_BYTES, run_configured_cluster, run_seed};

pub const LONG_RETENTION_SECONDS: u64 = 3650;
pub const SHORT_RETENTION_SERVER: usize = 2;

pub fn shorten_settings_of_third_server(config: &mut ServerConfig) {
    config.maintenance.scan_interval = std::time::Duration::from_secs(1);
    config.maintenance.idle_requests_per_second = 200.0;
    config.maintenance.schedule =
        Schedule { interval_seconds: 10, retention_seconds: LONG_RETENTION_SECONDS };
    if config.name == format!("server-{SHORT_RETENTION_SERVER}") {
        config.maintenance.schedule.retention_seconds = 30;
        config.engine.attachment_timeout = std::time::Duration::from_secs(1);
    }
}

pub async fn add_node(cluster: &mut Cluster, index: usize) {
    let node = cluster.start_node(index).await;
    cluster.nodes.push(node);
}

pub async fn get_settings(node: &Node) -> ClusterSettings {
    node.call(async |server: Server| server.get_settings().await).await.unwrap()
}

async fn update_settings(
    node: &Node,
    id: u64,
    request: UpdateSettingsRequest,
) -> Result<(), ApiError> {
    let update = async move |server: Server| server.update_settings(RequestId(id), request).await;
    node.call(update).await.map(drop)
}

pub async fn set_retention(node: &Node, id: u64, seconds: u64) -> Result<(), ApiError> {
    let request =
        UpdateSettingsRequest { snapshot_retention_seconds: Some(seconds), ..Default::default() };
    update_settings(node, id, request).await
}

pub async fn set_default_durability(
    node: &Node,
    id: u64,
    class: DurabilityClass,
) -> Result<(), ApiError> {
    let request = UpdateSettingsRequest { default_durability: Some(class), ..Default::default() };
    update_settings(node, id, request).await
}

pub async fn count_snapshots(cluster: &Cluster, volume: &str) -> usize {
    cluster.read_manifest(volume).await.iterate_visible_snapshots().count()
}

/// A new snapshot can precede the end of the oldest one's retention by the delay of a scan.
pub async fn expect_retained_count(cluster: &Cluster, expected: usize) {
    if count_snapshots(cluster, "idle").await == expected + 1 {
        cluster.sleep(4.0).await;
    }
    assert_eq!(count_snapshots(cluster, "idle").await, expected);
}

async fn corrupt_record(cluster: &Cluster) {
    let bytes = Bytes::from_static(b"corrupt");
    cluster.objects.put(CLUSTER_RECORD_KEY, bytes, PutCondition::Always).await.unwrap();
}

#[test]
fn server_with_a_shorter_retention_expires_no_snapshot_of_the_cluster() {
    run_configured_cluster(2, shorten_settings_of_third_server, async |cluster| {
        let names: Vec<_> = (0..12).map(|index| format!("idle-{index}")).collect();
        for name in &names {
            cluster.create_volume(name).await;
        }
        cluster.sleep(400.0).await;
        add_node(cluster, SHORT_RETENTION_SERVER).await;
        cluster.sleep(15.0).await;
        for name in &names {
            let count = count_snapshots(cluster, name).await;
            assert!(count >= 30, "{name} has {count} snapshots");
        }
    });
}

#[test]
fn requested_retention_applies_everywhere_and_outlasts_restarts_and_retries() {
    run_configured_cluster(2, shorten_settings_of_third_server, async |cluster| {
        cluster.create_volume("idle").await;
        cluster.sleep(100.0).await;
        let error = set_retention(&cluster.nodes[0], 1, 9).await.unwrap_err();
        assert_eq!(error.code, ErrorCode::InvalidArgument);
        set_retention(&cluster.nodes[0], 2, 70).await.unwrap();
        set_retention(&cluster.nodes[0], 3, 50).await.unwrap();
        set_retention(&cluster.nodes[1], 2, 70).await.unwrap();
        cluster.kill_node(0);
        cluster.nodes[0] = cluster.start_node(0).await;
        cluster.sleep(30.0).await;
        assert_eq!(get_settings(&cluster.nodes[0]).await.snapshot_retention_seconds, 50);
        expect_retained_count(cluster, 5).await;
    });
}

#[test]
fn attachment_expires_by_the_timeout_of_the_cluster() {
    run_configured_cluster(1, shorten_settings_of_third_server, async |cluster| {
        cluster.kill_node(0);
        cluster.nodes[0] = cluster.start_node(SHORT_RETENTION_SERVER).await;
        cluster.create_volume("work").await;
        let process = cluster.simulation.start_process("host", 0);
        let config = GatewayConfig::new("work", vec![cluster.nodes[0].name.clone()], "host");
        let network = cluster.network.get_host_network("host");
        let attach = process.run_task(NbdGateway::attach(process.get_runtime(), network, config));
        let _gateway = attach.await.unwrap().unwrap();
        process.crash();
        cluster.network.close_sockets("host");
        cluster.sleep(60.0).await;
        assert!(cluster.read_manifest("work").await.attachment.is_some());

        let request =
            UpdateSettingsRequest { attachment_timeout_seconds: Some(5), ..Default::default() };
        update_settings(&cluster.nodes[0], 1, request).await.unwrap();
        cluster.sleep(10.0).await;
        assert_eq!(cluster.read_manifest("work").await.attachment, None);
    });
}

#[test]
fn running_server_repairs_the_record() {
    run_configured_cluster(1, shorten_settings_of_third_server, async |cluster| {
        corrupt_record(cluster).await;
        cluster.sleep(5.0).await;
        // A starting server is the first to notice the second loss.
        cluster.nodes[0].process.pause();
        cluster.objects.delete(&[CLUSTER_RECORD_KEY.to_owned()]).await.unwrap();
        add_node(cluster, SHORT_RETENTION_SERVER).await;
        cluster.nodes[0].process.resume();
        cluster.sleep(5.0).await;
        let settings = get_settings(&cluster.nodes[1]).await;
        assert_eq!(settings.snapshot_retention_seconds, LONG_RETENTION_SECONDS);
    });
}

#[test]
fn lost_record_suspends_expiry_until_a_request_states_the_retention() {
    run_configured_cluster(1, shorten_settings_of_third_server, async |cluster| {
        cluster.create_volume("idle").await;
        cluster.sleep(100.0).await;
        cluster.kill_node(0);
        corrupt_record(cluster).await;
        add_node(cluster, SHORT_RETENTION_SERVER).await;
        cluster.sleep(30.0).await;
        assert!(count_snapshots(cluster, "idle").await >= 10);
        set_retention(&cluster.nodes[1], 1, 40).await.unwrap();
        cluster.sleep(30.0).await;
        expect_retained_count(cluster, 4).await;
    });
}

#[test]
fn lost_record_suspends_expiry_despite_an_empty_listing_of_the_logs() {
    let (server_count, shard_count) = (1, 2);
    run_seed(0, server_count, shard_count, shorten_settings_of_third_server, async |cluster| {
        cluster.create_volume("idle").await;
        cluster.sleep(100.0).await;
        cluster.kill_node(0);
        cluster.store.delete(&[CLUSTER_RECORD_KEY.to_owned()]).await.unwrap();
        cluster.set_shard_faults(FaultConfig {
            empty_listing_probability: 1.0,
            key_substring: "logs/".to_owned(),
            ..FaultConfig::default()
        });
        add_node(cluster, SHORT_RETENTION_SERVER).await;
        assert!(cluster.get_event_count("store_fault_empty_listing") > 0);
        cluster.set_shard_faults(FaultConfig::default());
        cluster.sleep(30.0).await;
        assert!(count_snapshots(cluster, "idle").await >= 10);
    });
}

#[test]
fn retention_of_a_later_server_never_replaces_the_interval() {
    fn configure<const INTERVAL_SECONDS: u64>(config: &mut ServerConfig) {
        let schedule = &mut config.maintenance.schedule;
        match config.name.as_str() {
            "server-0" => {
                *schedule = Schedule { interval_seconds: INTERVAL_SECONDS, retention_seconds: 20 }
            }
            _ => schedule.retention_seconds *= 2,
        }
    }
    for (configure, interval_seconds) in [(configure::<10> as fn(&mut _), 10), (configure::<0>, 0)]
    {
        run_configured_cluster(1, configure, async |cluster| {
            add_node(cluster, 1).await;
            let settings = get_settings(&cluster.nodes[0]).await;
            assert_eq!(settings.snapshot_interval_seconds, interval_seconds);
            let _clients = cluster.connect_new_volumes(0, 1).await;
            cluster.sleep(60.0).await;
            // Nothing expires that the later server's retention covers.
            assert_eq!(count_snapshots(cluster, "v0").await >= 5, interval_seconds > 0);
        });
    }
}

#[test]
fn refused_change_of_the_settings_stays_refused() {
    run_seed(
        0,
        1,
        0,
        |_| {},
        async |cluster| {
            let revoke = |id, numbers: std::ops::Range<u32>| {
                let revoke_credentials = numbers.map(|number| number.to_string()).collect();
                let request = UpdateSettingsRequest { revoke_credentials, ..Default::default() };
                update_settings(&cluster.nodes[0], id, request)
            };
            revoke(1, 0..10_000).await.unwrap();
            for _ in 0..2 {
                assert_eq!(
                    revoke(2, 10_000..10_001).await.unwrap_err().code,
                    ErrorCode::LimitExceeded
                );
            }
            let request = UpdateSettingsRequest {
                reinstate_credentials: vec!["0".into()],
                ..Default::default()
            };
            update_settings(&cluster.nodes[0], 3, request).await.unwrap();
            assert_eq!(
                revoke(2, 10_000..10_001).await.unwrap_err().code,
                ErrorCode::FailedPrecondition
            );
            revoke(4, 10_000..10_001).await.unwrap();
        },
    );
}

#[test]
fn repair_by_a_server_with_a_stale_record_keeps_a_confirmed_change() {
    for is_copy_lost in [false, true] {
        run_configured_cluster(2, shorten_settings_of_third_server, async |cluster| {
            cluster.nodes[1].process.pause();
            set_retention(&cluster.nodes[0], 1, 2 * LONG_RETENTION_SECONDS).await.unwrap();
            cluster.nodes[0].process.pause();
            let mut keys = vec![CLUSTER_RECORD_KEY.to_owned()];
            keys.extend(is_copy_lost.then(|| SETTINGS_COPY_KEY.to_owned()));
            cluster.objects.delete(&keys).await.unwrap();
            cluster.nodes[1].process.resume();
            cluster.sleep(5.0).await;
            if is_copy_lost {
                cluster.nodes[0].process.resume();
                cluster.sleep(5.0).await;
            }
            let settings = get_settings(&cluster.nodes[1]).await;
            assert_eq!(settings.snapshot_retention_seconds, 2 * LONG_RETENTION_SECONDS);
        });
    }
}

#[test]
fn default_durability_applies_only_to_new_volumes_without_a_class() {
    use DurabilityClass::{Replicated, Store};
    run_seed(
        0,
        2,
        1,
        |_| {},
        async |cluster| {
            let create_volume = async |id: u64, durability| {
                let request = CreateVolumeRequest {
                    name: format!("v{id}"),
                    size_bytes: VOLUME_BYTES,
                    durability,
                    ..Default::default()
                };
                let create = async move |server: Server| {
                    server.volumes.create_volume(RequestId(id), request).await
                };
                cluster.nodes[1].call(create).await.unwrap().durability
            };
            assert_eq!(create_volume(1, None).await, Store);
            set_default_durability(&cluster.nodes[0], 2, Replicated).await.unwrap();
            cluster.sleep(10.0).await;
            assert_eq!(create_volume(3, None).await, Replicated);
            assert_eq!(create_volume(4, Some(Store)).await, Store);
            let request =
                ForkVolumeRequest { name: "fork".to_owned(), snapshot: None, ..Default::default() };
            let fork = async move |server: Server| {
                server.volumes.fork_volume(RequestId(5), "v1", request).await
            };
            assert_eq!(cluster.nodes[1].call(fork).await.unwrap().durability, Store);
            assert_eq!(get_settings(&cluster.nodes[1]).await.default_durability, Replicated);
        },
    );
}
