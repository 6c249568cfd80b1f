//! A snapshot outlasts its deletion for the gateways that serve it.

use snapdisk_emulator::DelayRange;
use snapdisk_format::keys::get_manifest_key;
use snapdisk_format::manifest::Schedule;
use snapdisk_format::snapshot_hold::SnapshotHold;
use snapdisk_protocol::gateway::{Call, OpenedSnapshot, Refusal};
use snapdisk_protocol::{Service, call_service, dial_server};
use snapdisk_server::ServerConfig;
use snapdisk_sim_runtime::DiskFaults;
use snapdisk_store::{Operation, PutCondition, StoreBackend};

use super::snapshot_leases::send_gateway_call;
use super::*;
use crate::damaged_restore::create_snapshot;
use crate::harness::run_long_scenario;

const OVERLAY_OFFSET: u64 = VOLUME_BYTES / 2;
/// Exceeds the lifetime of a lease plus the interval of background collections.
pub(super) const EXPIRY_SECONDS: f64 = 2400.0;

/// An ephemeral attachment with one write.
struct Sandbox {
    gateway: NbdGateway,
    client: Client,
    _task: Task<()>,
}

impl Sandbox {
    /// The snapshot `target` has block 1 at offset 0. Afterwards no other root references that.
    async fn attach_snapshot(cluster: &Cluster, target: &str) -> Self {
        cluster.write_block("v0", 0, 2).await;
        let overlay_file = SimulatedDisk::new(&cluster.simulation);
        let gateway = force_attach(cluster, target).await.into_ephemeral(overlay_file);
        let _task = serve_socket(cluster, &gateway);
        let transmission = open_socket(cluster, &gateway.get_export_name()).await.unwrap();
        let client = Client::start(&cluster.runtime, transmission);
        client.write(OVERLAY_OFFSET, create_block(3)).await.unwrap();
        Self { gateway, client, _task }
    }

    async fn verify_content(&self) {
        for (offset, value) in [(0, 1), (OVERLAY_OFFSET, 3)] {
            let block = self.client.read(offset, BLOCK_BYTES).await;
            assert!(block.expect("the sandbox has lost its snapshot") == create_block(value));
        }
    }
}

async fn start_sandbox(cluster: &Cluster) -> Sandbox {
    cluster.create_volume("v0").await;
    cluster.write_block("v0", 0, 1).await;
    create_snapshot(cluster, "a").await;
    Sandbox::attach_snapshot(cluster, "v0@a").await
}

pub(super) async fn delete_snapshot(cluster: &Cluster) {
    let delete =
        async |server: Server| server.volumes.delete_snapshot(RequestId(2), "v0", "a").await;
    cluster.nodes[0].call(delete).await.unwrap();
}

async fn restart_server(cluster: &mut Cluster) {
    cluster.kill_node(0);
    cluster.nodes[0] = cluster.start_node(0).await;
}

fn set_gateway_blocked(cluster: &Cluster, is_blocked: bool) {
    cluster.network.set_route_blocked(GATEWAY_HOST, &cluster.nodes[0].name, is_blocked);
}

pub(super) fn reject_store_requests(cluster: &Cluster, key_substring: &str) {
    let key_substring = key_substring.into();
    let faults = FaultConfig { key_substring, is_unavailable: true, ..Default::default() };
    cluster.nodes[0].set_store_faults(faults);
}

pub(super) fn count_objects(cluster: &Cluster, key_substring: &str) -> usize {
    let objects = cluster.objects.list_objects("volumes/");
    objects.iter().filter(|object| object.key.contains(key_substring)).count()
}

#[test]
fn deleted_snapshot_is_served_until_its_gateway_ends_and_is_then_reclaimed() {
    for is_volume_deleted in [false, true] {
        run_long_scenario(
            |_| {},
            async |cluster| {
                let sandbox = start_sandbox(cluster).await;
                if is_volume_deleted {
                    cluster.delete_volume("v0", false).await.unwrap();
                    cluster.create_volume("v0").await;
                } else {
                    delete_snapshot(cluster).await;
                }
                create_snapshot(cluster, "a").await;
                for seconds in [0.0, EXPIRY_SECONDS] {
                    cluster.sleep(seconds).await;
                    // The collection runs between two links.
                    set_gateway_blocked(cluster, true);
                    restart_server(cluster).await;
                    assert_eq!(cluster.run_gc().await.problems, []);
                    set_gateway_blocked(cluster, false);
                    sandbox.verify_content().await;
                }
                assert_eq!(count_objects(cluster, "/leases/"), 0);
                assert_eq!(cluster.list_problems().await, []);

                let segment_count = count_objects(cluster, "/segments/");
                sandbox.gateway.detach().await.unwrap();
                cluster.sleep(EXPIRY_SECONDS).await;
                assert!(count_objects(cluster, "/segments/") < segment_count);
                assert_eq!(count_objects(cluster, "/holds/"), 0);
                assert_eq!(cluster.count_index_entries(), 1);
                assert_eq!(cluster.get_event_count("snapshot_readers_queried"), 0);
            },
        );
    }
}

#[test]
fn refusal_of_a_late_attempt_keeps_the_hold_of_a_connected_gateway() {
    run_cluster(1, async |cluster| {
        let sandbox = start_sandbox(cluster).await;
        let manifest = cluster.read_manifest("v0").await;
        let list = async |server: Server| server.volumes.list_holds("v0", Default::default()).await;
        let id = cluster.nodes[0].call(list).await.unwrap().items[0].id.parse().unwrap();
        let hold = SnapshotHold { volume: manifest.id, snapshot: manifest.snapshots[0].id, id };
        delete_snapshot(cluster).await;
        let call = Call::OpenSnapshot { hold, holder: GATEWAY_HOST.into(), is_confirmed: false };
        assert!(send_gateway_call::<OpenedSnapshot>(cluster, call).await.is_err());
        set_gateway_blocked(cluster, true);
        restart_server(cluster).await;
        cluster.run_gc().await;
        set_gateway_blocked(cluster, false);
        sandbox.verify_content().await;
    });
}

#[test]
fn refused_gateway_deletes_its_hold() {
    run_cluster(1, async |cluster| {
        cluster.create_volume("v0").await;
        create_snapshot(cluster, "a").await;
        reject_store_requests(cluster, "/holds/");
        let network = cluster.network.get_host_network(GATEWAY_HOST);
        let config = GatewayConfig::new("v0@a", vec![cluster.nodes[0].name.clone()], GATEWAY_HOST);
        let delete_during_attach = async {
            cluster.sleep(1.0).await;
            delete_snapshot(cluster).await;
            cluster.nodes[0].set_store_faults(FaultConfig::default());
        };
        let attach = NbdGateway::attach(cluster.runtime.clone(), network, config);
        let error = futures::join!(attach, delete_during_attach).0.err();
        assert_eq!(error, Some(snapdisk_attach::GatewayError::AttachmentEnded));
        assert_eq!(count_objects(cluster, "/holds/") + count_objects(cluster, "/leases/"), 0);
    });
}

#[test]
fn failed_gateway_releases_its_hold() {
    for is_overlay_full in [false, true] {
        run_cluster(1, async |cluster| {
            cluster.create_volume("v0").await;
            cluster.write_block("v0", 0, 1).await;
            create_snapshot(cluster, "a").await;
            let network = cluster.network.get_host_network(GATEWAY_HOST);
            let mut config =
                GatewayConfig::new("v0@a", vec![cluster.nodes[0].name.clone()], GATEWAY_HOST);
            config.stall_timeout = Duration::from_secs(5);
            let mut gateway =
                NbdGateway::attach(cluster.runtime.clone(), network, config).await.unwrap();
            if is_overlay_full {
                let overlay_file = SimulatedDisk::new(&cluster.simulation);
                overlay_file.set_faults(DiskFaults { is_full: true, ..Default::default() });
                gateway = gateway.into_ephemeral(overlay_file);
            }
            let _task = serve_socket(cluster, &gateway);
            let transmission = open_socket(cluster, &gateway.get_export_name()).await.unwrap();
            let client = Client::start(&cluster.runtime, transmission);
            assert_eq!(count_objects(cluster, "/holds/"), 1);
            if is_overlay_full {
                drop(client.write(0, create_block(2)).await);
            } else {
                set_gateway_blocked(cluster, true);
                client.read(0, BLOCK_BYTES).await.unwrap_err();
                cluster.network.reset_connections(GATEWAY_HOST, &cluster.nodes[0].name);
                set_gateway_blocked(cluster, false);
            }
            gateway.wait_until_failed().await;
            assert_eq!(count_objects(cluster, "/holds/"), 0);
        });
    }
}

#[test]
fn expired_snapshot_is_served() {
    let configure = |config: &mut ServerConfig| {
        config.maintenance.schedule = Schedule { interval_seconds: 600, retention_seconds: 600 };
    };
    run_long_scenario(configure, async |cluster| {
        cluster.create_volume("v0").await;
        cluster.write_block("v0", 0, 1).await;
        cluster.sleep(700.0).await;
        let snapshot = cluster.read_manifest("v0").await.snapshots.pop().unwrap();
        let sandbox = Sandbox::attach_snapshot(cluster, &format!("v0@{}", snapshot.name)).await;
        cluster.sleep(EXPIRY_SECONDS).await;
        let manifest = cluster.read_manifest("v0").await;
        assert!(manifest.iterate_visible_snapshots().all(|visible| visible.id != snapshot.id));
        cluster.run_gc().await;
        restart_server(cluster).await;
        sandbox.verify_content().await;
    });
}

#[test]
fn open_link_keeps_a_deleted_snapshot_after_a_step_of_the_wall_clock() {
    for error_seconds in [-7200, 7200] {
        run_cluster(1, async |cluster| {
            let sandbox = start_sandbox(cluster).await;
            delete_snapshot(cluster).await;
            cluster.nodes[0].process.set_wall_clock_error(error_seconds);
            cluster.run_gc().await;
            restart_server(cluster).await;
            sandbox.verify_content().await;
        });
    }
}

#[test]
fn falsely_empty_listing_ends_no_attachment() {
    run_cluster(1, async |cluster| {
        let sandbox = start_sandbox(cluster).await;
        delete_snapshot(cluster).await;
        let faults = FaultConfig { empty_listing_probability: 1.0, ..Default::default() };
        restart_server(cluster).await;
        cluster.nodes[0].set_store_faults(faults);
        cluster.sleep(30.0).await;
        cluster.nodes[0].set_store_faults(FaultConfig::default());
        sandbox.verify_content().await;
    });
}

#[test]
fn forced_deletion_of_the_volume_voids_the_hold() {
    run_cluster(1, async |cluster| {
        let sandbox = start_sandbox(cluster).await;
        cluster.delete_volume("v0", true).await.unwrap();
        cluster.run_gc().await;
        assert_eq!(count_objects(cluster, "/segments/") + count_objects(cluster, "/holds/"), 0);
        restart_server(cluster).await;
        sandbox.gateway.wait_until_failed().await;
    });
}

#[test]
fn hold_of_a_dead_gateway_is_reported_until_an_operator_releases_it() {
    for is_volume_deleted in [false, true] {
        run_cluster(1, async |cluster| {
            drop(start_sandbox(cluster).await);
            match is_volume_deleted {
                true => cluster.delete_volume("v0", false).await.unwrap(),
                false => delete_snapshot(cluster).await,
            }
            assert_eq!(Vec::from_iter(cluster.run_gc().await.held_volumes), ["v0"]);
            let list =
                async |server: Server| server.volumes.list_holds("v0", Default::default()).await;
            let [hold] = cluster.nodes[0].call(list).await.unwrap().items.try_into().unwrap();
            assert!(hold.is_snapshot_deleted);
            assert_eq!((&*hold.snapshot, hold.holder.as_deref()), ("a", Some(GATEWAY_HOST)));

            let segment_count = count_objects(cluster, "/segments/");
            let release =
                async move |server: Server| server.volumes.release_hold("v0", &hold.id).await;
            cluster.nodes[0].call(release).await.unwrap();
            assert!(cluster.run_gc().await.held_volumes.is_empty());
            assert!(count_objects(cluster, "/segments/") < segment_count);
        });
    }
}

#[test]
fn connected_gateway_restores_its_lost_hold() {
    run_long_scenario(
        |_| {},
        async |cluster| {
            let sandbox = start_sandbox(cluster).await;
            let keys =
                cluster.objects.list_objects("volumes/").into_iter().map(|object| object.key);
            let keys: Vec<_> = keys.filter(|key| key.contains("/holds/")).collect();
            cluster.objects.delete(&keys).await.unwrap();
            cluster.sleep(310.0).await;
            delete_snapshot(cluster).await;
            cluster.run_gc().await;
            restart_server(cluster).await;
            sandbox.verify_content().await;
        },
    );
}

#[test]
fn deleted_snapshot_outlasts_the_detach_of_a_clone_of_its_gateway() {
    run_long_scenario(
        |_| {},
        async |cluster| {
            let sandbox = start_sandbox(cluster).await;
            delete_snapshot(cluster).await;
            let objects = cluster.objects.list_objects("volumes/");
            let hold = objects.iter().find_map(|object| SnapshotHold::parse_key(&object.key));
            // A clone of the gateway's memory sends this call when it detaches.
            send_gateway_call::<()>(cluster, Call::ReleaseHold(hold.unwrap())).await.unwrap();
            for seconds in [0.0, EXPIRY_SECONDS] {
                cluster.sleep(seconds).await;
                cluster.run_gc().await;
                restart_server(cluster).await;
                sandbox.verify_content().await;
            }
        },
    );
}

#[test]
fn gateway_of_a_deleted_snapshot_waits_for_a_missing_manifest() {
    run_cluster(1, async |cluster| {
        let sandbox = start_sandbox(cluster).await;
        delete_snapshot(cluster).await;
        let key = get_manifest_key(cluster.read_manifest("v0").await.id);
        cluster.kill_node(0);
        let bytes = cluster.objects.get(&key, None).await.unwrap().bytes;
        cluster.objects.delete(std::slice::from_ref(&key)).await.unwrap();
        cluster.nodes[0] = cluster.start_node(0).await;
        let restore_manifest = async {
            cluster.sleep(30.0).await;
            cluster.objects.put(&key, bytes, PutCondition::IfAbsent).await.unwrap();
        };
        tokio::join!(sandbox.verify_content(), restore_manifest);
    });
}

#[test]
fn check_reports_a_corrupt_block_of_a_deleted_snapshot_with_a_hold() {
    run_cluster(1, async |cluster| {
        cluster.create_volume("v0").await;
        cluster.write_block("v0", 0, 1).await;
        create_snapshot(cluster, "a").await;
        let objects = cluster.objects.list_objects("volumes/");
        let key = &objects.iter().find(|object| object.key.contains("/segments/")).unwrap().key;
        let sandbox = Sandbox::attach_snapshot(cluster, "v0@a").await;
        delete_snapshot(cluster).await;
        // Its checkpoint removes the block from the head.
        cluster.run_gc().await;
        let mut bytes = cluster.objects.get(key, None).await.unwrap().bytes.to_vec();
        // The only block precedes the first page.
        let page_offset = bytes.windows(4).position(|magic| magic == b"SDRP" || magic == b"SDMP");
        bytes[page_offset.unwrap() - 1] ^= 0xff;
        cluster.objects.put(key, bytes.into(), PutCondition::Always).await.unwrap();
        restart_server(cluster).await;
        assert!(sandbox.client.read(0, BLOCK_BYTES).await.is_err());
        let problems = cluster.list_problems().await;
        assert_eq!(problems.len(), 1, "{problems:?}");
        assert!(problems[0].message.starts_with("deleted snapshot"), "{problems:?}");
    });
}

#[test]
fn deleted_snapshot_outlasts_a_long_partition_of_its_gateway() {
    run_long_scenario(
        |_| {},
        async |cluster| {
            let sandbox = start_sandbox(cluster).await;
            delete_snapshot(cluster).await;
            set_gateway_blocked(cluster, true);
            restart_server(cluster).await;
            cluster.sleep(EXPIRY_SECONDS).await;
            set_gateway_blocked(cluster, false);
            sandbox.verify_content().await;
        },
    );
}

#[test]
fn attach_waits_until_the_store_accepts_its_hold() {
    run_cluster(1, async |cluster| {
        reject_store_requests(cluster, "/holds/");
        let accept_requests = async {
            cluster.sleep(15.0).await;
            cluster.nodes[0].set_store_faults(FaultConfig::default());
            std::future::pending().await
        };
        let sandbox = tokio::select! {
            biased;
            sandbox = start_sandbox(cluster) => sandbox,
            never = accept_requests => never,
        };
        delete_snapshot(cluster).await;
        restart_server(cluster).await;
        sandbox.verify_content().await;
    });
}

#[test]
fn deleted_snapshot_outlasts_the_detach_of_a_clone_during_a_partition_of_its_gateway() {
    for has_reconnected in [false, true] {
        run_long_scenario(
            |_| {},
            async |cluster| {
                let sandbox = start_sandbox(cluster).await;
                let objects = cluster.objects.list_objects("volumes/");
                let hold = objects.iter().find_map(|object| SnapshotHold::parse_key(&object.key));
                delete_snapshot(cluster).await;
                if has_reconnected {
                    restart_server(cluster).await;
                    cluster.sleep(20.0).await;
                    assert_eq!(count_objects(cluster, "/holds/"), 1);
                }
                // A clone that was made before the reconnection sends this call when it detaches.
                send_gateway_call::<()>(cluster, Call::ReleaseHold(hold.unwrap())).await.unwrap();
                set_gateway_blocked(cluster, true);
                restart_server(cluster).await;
                cluster.sleep(EXPIRY_SECONDS).await;
                cluster.run_gc().await;
                set_gateway_blocked(cluster, false);
                sandbox.verify_content().await;
            },
        );
    }
}

fn release_hold_of_silent_link(is_server_restarted: bool) {
    run_cluster(1, async |cluster| {
        drop(start_sandbox(cluster).await);
        let objects = cluster.objects.list_objects("volumes/");
        let hold = objects.iter().find_map(|object| SnapshotHold::parse_key(&object.key)).unwrap();
        let call = Call::OpenSnapshot { hold, holder: GATEWAY_HOST.into(), is_confirmed: false };
        let _silent_link = send_gateway_call::<OpenedSnapshot>(cluster, call).await.unwrap();
        send_gateway_call::<()>(cluster, Call::ReleaseHold(hold)).await.unwrap();
        assert_eq!(count_objects(cluster, "/holds/"), 1);
        if is_server_restarted {
            restart_server(cluster).await;
        }
        cluster.sleep(15.0).await;
        assert_eq!(count_objects(cluster, "/holds/"), 0, "a released hold remains");
    });
}

#[test]
fn hold_is_released_if_the_close_of_its_link_is_lost() {
    release_hold_of_silent_link(false);
}

/// An open bug: only the server's memory has a release that waits for the link's close.
#[test]
#[should_panic(expected = "a released hold remains")]
fn hold_is_released_if_its_server_stops_after_a_lost_close() {
    release_hold_of_silent_link(true);
}

/// An open bug: the release leaves no record that names the hold.
#[test]
#[should_panic(expected = "a released hold has returned")]
fn late_duplicate_does_not_restore_a_released_hold() {
    run_long_scenario(
        |_| {},
        async |cluster| {
            cluster.nodes[0].set_store_faults(FaultConfig {
                key_substring: "/holds/".into(),
                operations: vec![Operation::Put],
                duplicate_probability: 1.0,
                late_delay: DelayRange::from_millis(30_000, 30_000),
                ..Default::default()
            });
            start_sandbox(cluster).await.gateway.detach().await.unwrap();
            assert_eq!(count_objects(cluster, "/holds/"), 0);
            delete_snapshot(cluster).await;
            cluster.sleep(EXPIRY_SECONDS).await;
            cluster.run_gc().await;
            assert_eq!(count_objects(cluster, "/holds/"), 0, "a released hold has returned");
        },
    );
}

/// A limit: a lost host looks like one that is cut off, whose snapshot must stay.
#[test]
#[should_panic(expected = "the hold of a lost host remains")]
fn hold_of_a_lost_host_is_released() {
    run_long_scenario(
        |_| {},
        async |cluster| {
            drop(start_sandbox(cluster).await);
            delete_snapshot(cluster).await;
            cluster.sleep(EXPIRY_SECONDS).await;
            cluster.run_gc().await;
            assert_eq!(count_objects(cluster, "/holds/"), 0, "the hold of a lost host remains");
        },
    );
}

/// A limit: the release by another copy of the gateway looks like this gateway's own.
#[test]
#[should_panic(expected = "the sandbox has lost its snapshot")]
fn absent_clone_keeps_a_deleted_snapshot_after_the_detach_of_its_original() {
    run_long_scenario(
        |_| {},
        async |cluster| {
            let clone = start_sandbox(cluster).await;
            let objects = cluster.objects.list_objects("volumes/");
            let hold = objects.iter().find_map(|object| SnapshotHold::parse_key(&object.key));
            delete_snapshot(cluster).await;
            set_gateway_blocked(cluster, true);
            restart_server(cluster).await;
            let network = cluster.network.get_host_network("original");
            let mut handshake = dial_server(&*network, &cluster.nodes[0].name).await.unwrap();
            let call = Call::ReleaseHold(hold.unwrap());
            let result: Result<(), Refusal> =
                call_service(&mut handshake, Service::Gateway, &call).await.unwrap();
            result.unwrap();
            cluster.sleep(EXPIRY_SECONDS).await;
            cluster.run_gc().await;
            set_gateway_blocked(cluster, false);
            clone.verify_content().await;
        },
    );
}
