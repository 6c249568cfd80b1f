//! A bucket keeps the format version of the previous release while such a server may be running.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use snapdisk_api::{
    ClusterStatus, CreateSnapshotRequest, CreateVolumeRequest, ErrorCode, ForkVolumeRequest,
    RequestContext, RequestId,
};
use snapdisk_attach::{GatewayConfig, NbdGateway};
use snapdisk_blockmap::object_cache::{ObjectCache, ObjectCacheConfig};
use snapdisk_emulator::FaultConfig;
use snapdisk_format::cluster::{CLUSTER_RECORD_KEY, ClusterRecord};
use snapdisk_format::envelope::{Record, get_frame_version};
use snapdisk_format::{FORMAT_VERSION, MIN_ACTIVE_FORMAT_VERSION, keys};
use snapdisk_nbd::Client;
use snapdisk_runtime::{Listener, Runtime};
use snapdisk_server::{Server, ServerConfig};
use snapdisk_store::{PutCondition, Store, StoreBackend, StoreConfig};
use snapdisk_volume::{Engine, EngineConfig};

use super::bucket::Bucket;
use crate::early_takeover::{refuse_connections, replace_owner_behind_firewall};
use crate::harness::{Cluster, create_block, get_write_back_name, run_configured_cluster};
use crate::settings::{add_node, shorten_settings_of_third_server};

const OLD_ADDRESS: &str = "old";
const OLD_ADDRESS_IN_HEXADECIMAL: &str = "6f6c64";
const OUTDATED_SERVER_TIMEOUT_SECONDS: f64 = 120.0;

/// The visible state of a server of an older release: a renewed log, a member object and a socket.
pub struct OldServer {
    pub engine: Engine,
    _listener: Arc<dyn Listener>,
}

pub fn configure_server(config: &mut ServerConfig) {
    shorten_settings_of_third_server(config);
    config.cluster.outdated_server_timeout =
        Duration::from_secs_f64(OUTDATED_SERVER_TIMEOUT_SECONDS);
    // The old server answers no ping.
    config.cluster.eviction_timeout = Duration::from_secs(3600);
}

pub async fn upload_layout(cluster: &Cluster, version: u16) {
    let mut bucket = Bucket::load_fixture(version);
    bucket.objects.retain(|key, _| key.starts_with("store/"));
    bucket.upload(cluster).await;
}

async fn start_old_server(cluster: &Cluster) -> OldServer {
    let version = MIN_ACTIVE_FORMAT_VERSION;
    upload_layout(cluster, version).await;
    add_old_member(cluster, &cluster.runtime, version, version).await
}

pub async fn add_old_member(
    cluster: &Cluster,
    runtime: &Runtime,
    active_version: u16,
    supported_version: u16,
) -> OldServer {
    let runtime = runtime.clone();
    let store = Store::new(runtime.clone(), cluster.objects.clone(), StoreConfig::default());
    store.reset_format_version(active_version);
    let object_cache =
        ObjectCache::open(runtime.clone(), store.clone(), ObjectCacheConfig::default(), None).await;
    let (config, name) = (EngineConfig::default(), OLD_ADDRESS.to_owned());
    let engine = Engine::start(runtime, store.clone(), object_cache, config, name.clone(), name, 0)
        .await
        .unwrap();
    let log = engine.get_incarnation().log;
    let key = format!("cluster/members/{log}!{OLD_ADDRESS}!{OLD_ADDRESS_IN_HEXADECIMAL}");
    store.create_immutable(&key, create_member_content(supported_version)).await.unwrap();
    OldServer { engine, _listener: cluster.network.listen(OLD_ADDRESS, OLD_ADDRESS) }
}

fn create_member_content(supported_version: u16) -> Bytes {
    vec![0; usize::from(supported_version) - 1].into()
}

/// The harness's own store would write the newest version.
pub async fn create_volume(cluster: &Cluster, name: &str) {
    let request =
        CreateVolumeRequest { name: name.to_owned(), size_bytes: 1 << 20, ..Default::default() };
    let id = RequestId(cluster.runtime.random_u64());
    let create = async move |server: Server| server.volumes.create_volume(id, request).await;
    cluster.nodes[0].call(create).await.unwrap();
}

pub async fn get_status(cluster: &Cluster) -> ClusterStatus {
    cluster.nodes[0].call(async |server: Server| server.get_status().await).await.unwrap()
}

async fn list_newer_keys(cluster: &Cluster) -> Vec<String> {
    list_keys_newer_than(cluster, MIN_ACTIVE_FORMAT_VERSION).await
}

pub async fn list_keys_newer_than(cluster: &Cluster, version: u16) -> Vec<String> {
    let mut objects = Bucket::download(cluster).await.objects;
    objects.retain(|_, bytes| bytes.starts_with(b"SD") && get_frame_version(bytes) > version);
    objects.into_keys().collect()
}

async fn expect_old_format(cluster: &Cluster) {
    assert_eq!(list_newer_keys(cluster).await, [""; 0]);
    let status = get_status(cluster).await;
    assert_eq!(status.format_version, MIN_ACTIVE_FORMAT_VERSION);
    assert_eq!(status.outdated_servers, [OLD_ADDRESS]);
}

/// A server of format version 3 that trusts its clock replies until its lease expires.
#[test]
fn acquisition_awaits_the_lease_during_an_upgrade() {
    run_configured_cluster(0, configure_server, async |cluster| {
        let _old_server = start_old_server(cluster).await;
        for index in [0, 1, 3] {
            cluster.nodes.push(cluster.start_node(index).await);
        }
        create_volume(cluster, "v0").await;
        let _reader = cluster.connect(0, "v0").await;
        cluster.sleep(5.0).await;
        assert_eq!(cluster.read_manifest("v0").await.confirming_log, None);
        assert!(!replace_owner_behind_firewall(cluster).await, "the old owner holds its lease");
    });
}

#[test]
fn shorter_lease_of_a_later_owner_refuses_no_request_during_an_upgrade() {
    let configure = |config: &mut ServerConfig| {
        configure_server(config);
        if config.name == "server-1" {
            config.engine.lease_duration = Duration::from_millis(600);
        }
    };
    run_configured_cluster(0, configure, async |cluster| {
        let _old_server = start_old_server(cluster).await;
        for index in [0, 1, 3] {
            cluster.nodes.push(cluster.start_node(index).await);
        }
        cluster.sleep(3.0).await;
        assert_eq!(get_status(cluster).await.format_version, MIN_ACTIVE_FORMAT_VERSION);
        create_volume(cluster, "v0").await;
        let _client = cluster.connect(0, "v0").await;
        cluster.sleep(1.0).await;
        cluster.kill_node(0);
        cluster.connect(1, "v0").await.disconnect().await;
        if cluster.get_owner_name("v0").await.unwrap() != "server-1" {
            cluster.move_volume("v0", 2, 1).await;
        }
        // Both requests follow the loss. The second is older than half of the shorter lease.
        for (id, age) in [(1, Duration::ZERO), (2, Duration::from_millis(500))] {
            cluster.runtime.sleep(age).await;
            let context = RequestContext { age, ..RequestId(id).into() };
            let request = CreateSnapshotRequest { name: format!("saved-{id}") };
            let create =
                async |server: Server| server.volumes.create_snapshot(context, "v0", request).await;
            cluster.nodes[2].call(create).await.unwrap();
        }
    });
}

/// An owner that refuses its peers' connections acknowledges writes until its takeover starts. One
/// that is cut off from them and from the store stops at once. A server of version 3 with `trust_clock`
/// acknowledges writes until its lease ends, so in that version the request starts at that end.
#[test]
fn request_that_starts_while_a_partitioned_owner_serves_is_refused_during_an_upgrade() {
    let configure = |config: &mut ServerConfig| {
        configure_server(config);
        config.engine.lease_duration = Duration::from_secs(4);
    };
    let versions = MIN_ACTIVE_FORMAT_VERSION..FORMAT_VERSION;
    for (version, is_cut_off) in versions.flat_map(|version| [(version, false), (version, true)]) {
        run_configured_cluster(0, configure, async |cluster| {
            upload_layout(cluster, version).await;
            let _old_server = add_old_member(cluster, &cluster.runtime, version, version).await;
            for index in [0, 1, 3] {
                cluster.nodes.push(cluster.start_node(index).await);
            }
            cluster.sleep(3.0).await;
            assert_eq!(get_status(cluster).await.format_version, version);
            create_volume(cluster, "v0").await;
            let export_name = get_write_back_name(&cluster.read_manifest("v0").await);
            let client = cluster.connect(0, &export_name).await;
            cluster.sleep(2.0).await;
            client.write(0, create_block(1)).await.unwrap();
            if is_cut_off {
                let faults = FaultConfig { error_probability: 1.0, ..FaultConfig::default() };
                cluster.nodes[0].set_store_faults(faults);
            }
            for index in 1..3 {
                match is_cut_off {
                    true => cluster.set_link_blocked(0, index, true),
                    false => refuse_connections(cluster, index),
                }
            }
            let find_last_acknowledgement = async {
                loop {
                    let (now, write) = (cluster.runtime.now(), client.write(0, create_block(1)));
                    let result = cluster.runtime.timeout(Duration::from_millis(200), write).await;
                    if !matches!(result, Ok(Ok(_))) {
                        return now;
                    }
                }
            };
            let find_last_lease_time = async {
                let mut held_at = cluster.runtime.now();
                while version < 4 && cluster.nodes[0].server.get_statistics().engine.has_lease {
                    held_at = cluster.runtime.now();
                    cluster.sleep(0.01).await;
                }
                held_at
            };
            let takeover = cluster.connect(1, "v0");
            let (acknowledged_at, held_at, _) =
                futures::join!(find_last_acknowledgement, find_last_lease_time, takeover);
            let started_at = acknowledged_at.max(held_at);
            let age = cluster.runtime.now() - started_at;
            println!("version {version}, is_cut_off {is_cut_off}: the request is {age:?} old");
            let context = RequestContext { age, ..RequestId(1).into() };
            let request = CreateSnapshotRequest { name: "saved".into() };
            let create =
                async |server: Server| server.volumes.create_snapshot(context, "v0", request).await;
            let result = cluster.nodes[1].call(create).await;
            let error = result.expect_err("a snapshot lacks an acknowledged write");
            assert_eq!(error.code, ErrorCode::FailedPrecondition);
            // Otherwise the takeover awaits a lease during which the owner sends no reply.
            if (version < 4) == is_cut_off {
                assert!(age < Duration::from_millis(1800), "the takeover took {age:?}");
            }
        });
    }
}

#[test]
fn format_is_activated_when_the_process_of_the_last_old_server_has_ended() {
    run_configured_cluster(0, configure_server, async |cluster| {
        let old_server = start_old_server(cluster).await;
        add_node(cluster, 0).await;
        create_volume(cluster, "work").await;
        let client = cluster.connect(0, "work").await;
        client.write(0, create_block(1)).await.unwrap();
        client.disconnect().await;
        cluster.sleep(OUTDATED_SERVER_TIMEOUT_SECONDS + 20.0).await;
        expect_old_format(cluster).await;

        // A fenced server can rejoin, which a server that never saw it must know too.
        old_server.engine.fence();
        cluster.wait_until(async || get_status(cluster).await.servers.len() == 1).await;
        cluster.kill_node(0);
        cluster.nodes[0] = cluster.start_node(0).await;
        cluster.sleep(60.0).await;
        expect_old_format(cluster).await;

        drop(old_server);
        cluster.network.close_sockets(OLD_ADDRESS);
        cluster.sleep(30.0).await;
        let status = get_status(cluster).await;
        assert_eq!((status.format_version, status.outdated_servers.len()), (FORMAT_VERSION, 0));
        let newer_keys = list_newer_keys(cluster).await;
        let log = cluster.nodes[0].server.get_statistics().engine.log;
        let volume = cluster.read_manifest("work").await.id;
        for key in [
            "store/layout".to_owned(),
            keys::get_log_state_key(log),
            keys::get_manifest_key(volume),
        ] {
            assert!(newer_keys.contains(&key), "{key} is not in {newer_keys:?}");
        }
    });
}

#[test]
fn single_writer_setting_is_refused_until_the_activation() {
    run_configured_cluster(0, configure_server, async |cluster| {
        let _old_server = start_old_server(cluster).await;
        add_node(cluster, 0).await;
        create_volume(cluster, "v0").await;
        let result = crate::single_writer::set_single_writer(cluster, "v0", true).await;
        assert_eq!(result, Err(ErrorCode::FailedPrecondition));
        assert!(!cluster.read_manifest("v0").await.settings.is_single_writer);
    });
}

#[test]
fn default_durability_is_refused_until_the_activation() {
    run_configured_cluster(0, configure_server, async |cluster| {
        let _old_server = start_old_server(cluster).await;
        add_node(cluster, 0).await;
        let class = snapdisk_api::DurabilityClass::Replicated;
        let result = crate::settings::set_default_durability(&cluster.nodes[0], 1, class).await;
        assert_eq!(result.unwrap_err().code, ErrorCode::FailedPrecondition);
    });
}

#[test]
fn unreachable_old_server_delays_the_activation_only_until_a_timeout() {
    run_configured_cluster(0, configure_server, async |cluster| {
        let old_server = start_old_server(cluster).await;
        add_node(cluster, 0).await;
        old_server.engine.fence();
        cluster.sleep(OUTDATED_SERVER_TIMEOUT_SECONDS - 10.0).await;
        expect_old_format(cluster).await;
        cluster.sleep(30.0).await;
        assert_eq!(get_status(cluster).await.format_version, FORMAT_VERSION);
    });
}

#[test]
fn short_store_outage_does_not_restart_the_wait_for_an_unreachable_old_server() {
    run_configured_cluster(0, configure_server, async |cluster| {
        let old_server = start_old_server(cluster).await;
        add_node(cluster, 0).await;
        old_server.engine.fence();
        cluster.sleep(OUTDATED_SERVER_TIMEOUT_SECONDS - 30.0).await;
        let outage = snapdisk_emulator::FaultConfig { is_unavailable: true, ..Default::default() };
        cluster.nodes[0].set_store_faults(outage);
        cluster.sleep(3.0).await;
        cluster.nodes[0].set_store_faults(Default::default());
        cluster.sleep(60.0).await;
        let is_active = get_status(cluster).await.format_version == FORMAT_VERSION;
        assert!(is_active, "a short outage has restarted the wait for the old server");
    });
}

async fn attach_volume(cluster: &Cluster, name: &str) -> NbdGateway {
    let mut config = GatewayConfig::new(name, vec![cluster.nodes[0].name.clone()], "gateway");
    // The old server answers no call, so it may have a connection to the volume.
    config.is_forced = true;
    let network = cluster.network.get_host_network("gateway");
    NbdGateway::attach(cluster.runtime.clone(), network, config).await.unwrap()
}

#[test]
fn flushes_from_before_the_activation_count_once() {
    run_configured_cluster(0, configure_server, async |cluster| {
        let old_server = start_old_server(cluster).await;
        add_node(cluster, 0).await;
        create_volume(cluster, "work").await;
        let gateway = attach_volume(cluster, "work").await;
        let (served, listener) = (gateway.clone(), cluster.network.listen("gateway", "gateway"));
        let _task = cluster.runtime.spawn(async move { served.serve(&*listener).await });
        let network = cluster.network.get_host_network("gateway");
        let connection = network.connect("gateway").await.unwrap();
        let client = Client::connect(&cluster.runtime, connection, "work").await.unwrap();
        let commit_blocks = async || {
            for value in 1..=20 {
                client.write(0, create_block(value)).await.unwrap();
                client.flush().await.unwrap();
            }
        };
        commit_blocks().await;
        stop_old_server(cluster, old_server).await;
        cluster.sleep(30.0).await;
        assert_eq!(get_status(cluster).await.format_version, FORMAT_VERSION);
        commit_blocks().await;
        gateway.detach().await.unwrap();
        assert_eq!(crate::reports::get_io_counts(cluster).await.flush_count, 40);
    });
}

#[test]
fn export_name_from_before_the_activation_changes_after_a_plain_write() {
    for (is_detached_early, has_plain_write) in [(false, false), (false, true), (true, true)] {
        run_configured_cluster(0, configure_server, async |cluster| {
            let old_server = start_old_server(cluster).await;
            add_node(cluster, 0).await;
            create_volume(cluster, "work").await;
            let write_block = async |value| {
                let name =
                    crate::harness::get_write_back_name(&cluster.read_manifest("work").await);
                let client = cluster.connect(0, &name).await;
                client.write(0, create_block(value)).await.unwrap();
                client.disconnect().await;
                cluster.sleep(1.0).await;
            };
            write_block(1).await;
            let gateway = attach_volume(cluster, "work").await;
            if is_detached_early {
                gateway.detach().await.unwrap();
            }
            old_server.engine.fence();
            drop(old_server);
            cluster.network.close_sockets(OLD_ADDRESS);
            cluster.sleep(30.0).await;
            assert_eq!(get_status(cluster).await.format_version, FORMAT_VERSION);
            if !is_detached_early {
                gateway.detach().await.unwrap();
            }
            if has_plain_write {
                write_block(2).await;
            }
            let next_name = attach_volume(cluster, "work").await.get_export_name();
            assert_eq!(
                next_name != gateway.get_export_name(),
                has_plain_write,
                "is_detached_early: {is_detached_early}"
            );
        });
    }
}

#[test]
fn old_server_that_returns_after_the_activation_is_reported_and_gets_no_gateway() {
    run_configured_cluster(
        3,
        |_| (),
        async |cluster| {
            let members = cluster.objects.list_objects("cluster/members/");
            let key = &members.iter().find(|member| member.key.contains("!server-2!")).unwrap().key;
            cluster.objects.delete(std::slice::from_ref(key)).await.unwrap();
            cluster
                .objects
                .put(key, create_member_content(MIN_ACTIVE_FORMAT_VERSION), PutCondition::IfAbsent)
                .await
                .unwrap();
            cluster.sleep(10.0).await;

            create_volume(cluster, "work").await;
            cluster.move_volume("work", 0, 0).await;
            let gateway = attach_volume(cluster, "work").await;
            cluster.sleep(10.0).await;
            let mut servers = gateway.get_resume_state().servers;
            servers.sort();
            assert_eq!(servers, ["server-0", "server-1"]);
            assert_eq!(get_status(cluster).await.outdated_servers, ["server-2"]);
        },
    );
}

async fn read_cluster_record(cluster: &Cluster) -> ClusterRecord {
    let bytes = cluster.objects.get(CLUSTER_RECORD_KEY, None).await.unwrap().bytes;
    ClusterRecord::decode(CLUSTER_RECORD_KEY, &bytes).unwrap()
}

async fn stop_old_server(cluster: &Cluster, old_server: OldServer) {
    old_server.engine.shut_down().await.unwrap();
    drop(old_server);
    cluster.network.close_sockets(OLD_ADDRESS);
}

#[test]
fn idle_manifests_are_unreadable_for_old_servers_from_the_activation_on() {
    for version in MIN_ACTIVE_FORMAT_VERSION..FORMAT_VERSION {
        run_configured_cluster(0, configure_server, async |cluster| {
            upload_layout(cluster, version).await;
            let old_server = add_old_member(cluster, &cluster.runtime, version, version).await;
            add_node(cluster, 0).await;
            let mut manifest_keys = Vec::new();
            for name in ["idle", "deleted"] {
                create_volume(cluster, name).await;
                manifest_keys.push(keys::get_manifest_key(cluster.read_manifest(name).await.id));
            }
            let client = cluster.connect(0, "deleted").await;
            client.write(0, create_block(1)).await.unwrap();
            client.disconnect().await;
            // The fork keeps a snapshot of the deleted volume, as a hold would.
            let request = ForkVolumeRequest { name: "fork".into(), ..Default::default() };
            let fork = async |server: Server| {
                server.volumes.fork_volume(RequestId(1), "deleted", request).await
            };
            cluster.nodes[0].call(fork).await.unwrap();
            cluster.delete_volume("deleted", true).await.unwrap();
            cluster.sleep(30.0).await;
            stop_old_server(cluster, old_server).await;
            let is_active = async || read_cluster_record(cluster).await.format_version > version;
            cluster.wait_until(is_active).await;
            let newer_keys = list_keys_newer_than(cluster, version).await;
            for key in manifest_keys {
                assert!(newer_keys.contains(&key), "an old server can change {key}");
            }
        });
    }
}

/// A server that starts between the announcement and the activation reads only frames of the new version.
#[test]
fn announced_version_activates_no_feature_and_survives_a_restart() {
    run_configured_cluster(0, configure_server, async |cluster| {
        let old_server = start_old_server(cluster).await;
        add_node(cluster, 0).await;
        create_volume(cluster, "idle").await;
        stop_old_server(cluster, old_server).await;
        let is_announced =
            async || read_cluster_record(cluster).await.announced_format_version.is_some();
        cluster.wait_until(is_announced).await;
        cluster.kill_node(0);
        assert!(list_newer_keys(cluster).await.contains(&CLUSTER_RECORD_KEY.to_owned()));
        cluster.nodes[0] = cluster.start_node(0).await;
        assert_eq!(get_status(cluster).await.format_version, MIN_ACTIVE_FORMAT_VERSION);
        cluster
            .wait_until(async || get_status(cluster).await.format_version == FORMAT_VERSION)
            .await;
    });
}

#[test]
fn rewrite_of_idle_manifests_continues_after_a_restart() {
    run_configured_cluster(0, configure_server, async |cluster| {
        let old_server = start_old_server(cluster).await;
        add_node(cluster, 0).await;
        create_volume(cluster, "idle").await;
        let key = keys::get_manifest_key(cluster.read_manifest("idle").await.id);
        cluster.nodes[0].set_store_faults(snapdisk_emulator::FaultConfig {
            key_substring: key.clone(),
            is_unavailable: true,
            ..Default::default()
        });
        old_server.engine.shut_down().await.unwrap();
        drop(old_server);
        cluster.network.close_sockets(OLD_ADDRESS);
        cluster
            .wait_until(async || get_status(cluster).await.format_version == FORMAT_VERSION)
            .await;
        cluster.sleep(1.0).await;
        assert!(!list_newer_keys(cluster).await.contains(&key));
        cluster.kill_node(0);
        add_node(cluster, 1).await;
        cluster.sleep(5.0).await;
        assert!(list_newer_keys(cluster).await.contains(&key), "the rewrite was abandoned");
        let bytes = cluster.objects.get(CLUSTER_RECORD_KEY, None).await.unwrap().bytes;
        assert!(!ClusterRecord::decode(CLUSTER_RECORD_KEY, &bytes).unwrap().has_outdated_manifests);
    });
}

#[test]
fn activation_by_a_later_release_is_detected_in_a_readable_frame() {
    run_configured_cluster(1, configure_server, async |cluster| {
        let key = CLUSTER_RECORD_KEY;
        let bytes = cluster.objects.get(key, None).await.unwrap().bytes;
        let mut record = ClusterRecord::decode(key, &bytes).unwrap();
        record.format_version += 1;
        let bytes = record.encode_with_version(key, FORMAT_VERSION);
        cluster.objects.put(key, bytes, PutCondition::Always).await.unwrap();
        let detection = cluster.nodes[0].call(async |server| server.wait_for_newer_format().await);
        cluster.runtime.timeout(Duration::from_secs(10), detection).await.unwrap();
    });
}
