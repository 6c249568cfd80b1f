//! An administration request has one outcome, however late one of its attempts arrives.

use std::sync::Arc;

use snapdisk_api::{
    ApiError, CatalogError, CreateSnapshotRequest, CreateVolumeRequest, DeleteVolumeRequest,
    DetachVolumeRequest, ErrorCode, ForkVolumeRequest, MoveVolumeRequest, RequestId,
    ResetExportRequest, ResizeVolumeRequest, RestoreVolumeRequest, UpdateVolumeRequest,
};
use snapdisk_attach::{GatewayConfig, NbdGateway};
use snapdisk_blockmap::object_cache::ObjectCache;
use snapdisk_catalog::{AccessScope, Edit, edit_ownerless_volume, run_in_scope};
use snapdisk_emulator::{DelayRange, FaultConfig};
use snapdisk_format::AttachmentId;
use snapdisk_format::keys::get_log_entry_prefix;
use snapdisk_format::manifest::Manifest;
use snapdisk_log::takeover::revoke_log;
use snapdisk_records::read_manifest;
use snapdisk_server::Server;
use snapdisk_store::{Operation, Store, StoreConfig};
use snapdisk_volume::volume::VolumeError;
use snapdisk_volume::{Engine, EngineConfig};

use crate::harness::*;
use crate::settings::{get_settings, set_retention};

const REQUEST_ID: RequestId = RequestId(7);

async fn create_snapshot(cluster: &Cluster) {
    let request = CreateSnapshotRequest { name: "empty".to_owned() };
    let call =
        async |server: Server| server.volumes.create_snapshot(RequestId(1), "v0", request).await;
    cluster.nodes[0].call(call).await.unwrap();
}

async fn restore_volume(server: Server) -> Result<(), ApiError> {
    let request = RestoreVolumeRequest { snapshot: "empty".to_owned(), force: false };
    server.volumes.restore_volume(REQUEST_ID, "v0", request).await.map(drop)
}

async fn delete_volume(server: Server, request_id: RequestId) -> Result<(), ApiError> {
    let request = DeleteVolumeRequest { with_snapshots: true, force: true };
    server.volumes.delete_volume(request_id, "v0", request).await
}

fn get_error_code(result: Result<(), ApiError>) -> ErrorCode {
    result.unwrap_err().code
}

#[test]
fn restore_that_is_delayed_on_its_way_to_the_owner_stays_refused() {
    run_cluster(2, async |cluster| {
        let client = cluster.connect_new_volumes(0, 1).await.remove(0);
        create_snapshot(cluster).await;
        client.write(0, create_block(1)).await.unwrap();
        cluster.network.set_route_blocked("server-1", "server-0", true);
        let refuse_and_disconnect = async {
            cluster.sleep(0.2).await;
            let result = cluster.nodes[0].call(restore_volume).await;
            assert_eq!(get_error_code(result), ErrorCode::InUse);
            client.disconnect().await;
            cluster.network.set_route_blocked("server-1", "server-0", false);
        };
        let (result, ()) =
            futures::join!(cluster.nodes[1].call(restore_volume), refuse_and_disconnect);
        assert_eq!(get_error_code(result), ErrorCode::FailedPrecondition);
        let client = cluster.connect(0, "v0").await;
        assert!(client.read(0, BLOCK_BYTES).await.unwrap() == create_block(1));
    });
}

#[test]
fn restore_that_is_addressed_to_an_earlier_process_is_not_executed() {
    check_restore_to_earlier_incarnation(true);
}

#[test]
fn restore_that_is_addressed_to_an_earlier_incarnation_is_not_executed() {
    check_restore_to_earlier_incarnation(false);
}

fn check_restore_to_earlier_incarnation(is_process_replaced: bool) {
    run_cluster(2, async |cluster| {
        let _client = cluster.connect_new_volumes(0, 1).await;
        create_snapshot(cluster).await;
        // Server 1 learns the owner, and is paused before it has connected to it.
        let restore =
            cluster.nodes[1].process.run_task(restore_volume(cluster.nodes[1].server.clone()));
        cluster.sleep(0.075).await;
        cluster.nodes[1].process.pause();
        cluster.sleep(0.1).await;
        if is_process_replaced {
            cluster.kill_node(0);
            cluster.nodes[0] = cluster.start_node(0).await;
        } else {
            let get_log = || cluster.nodes[0].server.get_statistics().engine.log;
            let (log, runtime) = (get_log(), &cluster.runtime);
            let store =
                Store::new(runtime.clone(), cluster.objects.clone(), StoreConfig::default());
            revoke_log(runtime, &store, log).await.unwrap();
            cluster.wait_until(async || get_log() != log).await;
        }
        let client = cluster.connect(0, "v0").await;
        client.write(0, create_block(1)).await.unwrap();
        cluster.nodes[1].process.resume();
        assert_eq!(get_error_code(restore.await.unwrap()), ErrorCode::InUse);
        match is_process_replaced {
            true => assert!(cluster.get_event_count("call_to_other_incarnation_refused") > 0),
            false => assert_eq!(cluster.get_event_count("request_to_former_owner_refused"), 1),
        }
        assert!(client.read(0, BLOCK_BYTES).await.unwrap() == create_block(1));
    });
}

#[test]
fn refused_deletion_of_a_free_name_does_not_delete_its_next_volume() {
    for was_name_used in [false, true] {
        run_cluster(1, async |cluster| {
            let node = &cluster.nodes[0];
            if was_name_used {
                cluster.create_volume("v0").await;
                node.call(|server| delete_volume(server, RequestId(1))).await.unwrap();
            }
            let result = node.call(|server| delete_volume(server, REQUEST_ID)).await;
            assert_eq!(get_error_code(result), ErrorCode::NotFound);
            let id = cluster.create_volume("v0").await.id;
            let result = node.call(|server| delete_volume(server, REQUEST_ID)).await;
            assert_eq!(get_error_code(result), ErrorCode::FailedPrecondition);
            assert_eq!(cluster.read_manifest("v0").await.id, id);
        });
    }
}

#[test]
fn refused_creation_and_fork_stay_refused() {
    run_cluster(1, async |cluster| {
        let node = &cluster.nodes[0];
        let create = async |server: Server| {
            let request = CreateVolumeRequest {
                name: "v0".to_owned(),
                size_bytes: VOLUME_BYTES,
                ..Default::default()
            };
            server.volumes.create_volume(REQUEST_ID, request).await.map(drop)
        };
        let fork = async |server: Server| {
            let request =
                ForkVolumeRequest { name: "fork".to_owned(), snapshot: None, ..Default::default() };
            server.volumes.fork_volume(RequestId(8), "v0", request).await.map(drop)
        };
        assert_eq!(get_error_code(node.call(fork).await), ErrorCode::NotFound);
        cluster.create_volume("v0").await;
        assert_eq!(get_error_code(node.call(fork).await), ErrorCode::FailedPrecondition);
        assert_eq!(get_error_code(node.call(create).await), ErrorCode::AlreadyExists);
        node.call(|server| delete_volume(server, RequestId(1))).await.unwrap();
        assert_eq!(get_error_code(node.call(create).await), ErrorCode::FailedPrecondition);
    });
}

async fn attach_gateway(cluster: &Cluster) -> Result<NbdGateway, snapdisk_attach::GatewayError> {
    let servers = cluster.nodes.iter().rev().map(|node| node.name.clone()).collect();
    let config = GatewayConfig::new("v0", servers, "gateway");
    NbdGateway::attach(cluster.runtime.clone(), cluster.network.get_host_network("gateway"), config)
        .await
}

#[test]
fn refused_detach_stays_refused_after_the_gateway_has_disconnected() {
    run_cluster(1, async |cluster| {
        cluster.create_volume("v0").await;
        let gateway = attach_gateway(cluster).await.unwrap();
        let attachment = cluster.read_manifest("v0").await.attachment.unwrap().position.attachment;
        let detach = async move |server: Server| {
            let request =
                DetachVolumeRequest { attachment_id: attachment.to_string(), force: false };
            server.volumes.detach_volume(REQUEST_ID, "v0", request).await
        };
        assert_eq!(get_error_code(cluster.nodes[0].call(detach).await), ErrorCode::InUse);
        drop(gateway);
        cluster.sleep(1.0).await;
        assert!(cluster.nodes[0].call(detach).await.is_err());
        assert!(cluster.read_manifest("v0").await.attachment.is_some());
    });
}

#[test]
fn refused_attach_is_not_started_by_its_delayed_duplicate() {
    run_cluster(2, async |cluster| {
        let client = cluster.connect_new_volumes(0, 1).await.remove(0);
        client.write(0, create_block(1)).await.unwrap();
        // The gateway calls server 1 first, whose request to the owner the network then holds.
        let hold_request = async {
            cluster.sleep(0.05).await;
            cluster.nodes[1].call(async |server| server.get_status().await).await.unwrap();
            cluster.network.set_route_blocked("server-1", "server-0", true);
        };
        let (result, ()) = futures::join!(attach_gateway(cluster), hold_request);
        assert!(result.is_err());
        client.disconnect().await;
        cluster.network.set_route_blocked("server-1", "server-0", false);
        cluster.sleep(5.0).await;
        assert_eq!(cluster.read_manifest("v0").await.attachment, None);
    });
}

#[test]
fn repeated_move_has_its_effect_once() {
    for to in [None, Some("server-0"), Some("server-1")] {
        run_cluster(3, async |cluster| {
            let _client = cluster.connect_new_volumes(0, 1).await;
            let move_volume = async move |server: Server| {
                let request = MoveVolumeRequest { to: to.map(str::to_owned) };
                server.volumes.move_volume(REQUEST_ID, "v0", request).await.unwrap().owner
            };
            cluster.nodes[0].call(move_volume).await;
            cluster.move_volume("v0", 0, 2).await;
            let epoch = cluster.read_manifest("v0").await.epoch;
            assert_eq!(cluster.nodes[1].call(move_volume).await, "server-2");
            assert_eq!(cluster.read_manifest("v0").await.epoch, epoch);
        });
    }
}

/// The store has the release, but the owner still waits for the response when its only target drains.
#[test]
fn move_that_is_repeated_during_its_release_can_be_retried() {
    run_cluster(2, async |cluster| {
        let _client = cluster.connect_new_volumes(0, 1).await;
        let [owner, target] = &cluster.nodes[..] else { unreachable!() };
        owner.set_store_faults(FaultConfig {
            operations: vec![Operation::Put],
            key_substring: "/manifest".into(),
            slow_response_probability: 1.0,
            slow_response_delay: DelayRange::from_millis(900, 901),
            ..FaultConfig::default()
        });
        let move_volume = async |server: Server| {
            server.volumes.move_volume(REQUEST_ID, "v0", MoveVolumeRequest { to: None }).await
        };
        let repeat_move = async {
            cluster.wait_until(async || cluster.read_manifest("v0").await.owner.is_none()).await;
            let drain = target.call(async |server| server.drain_server("server-1").await);
            let repetition = async {
                cluster.sleep(0.2).await;
                owner.call(move_volume).await
            };
            futures::join!(drain, repetition).1
        };
        let (first, repeated) = futures::join!(owner.call(move_volume), repeat_move);
        let error = repeated.expect_err("the repetition did not overlap the release");
        assert_eq!(error.code, ErrorCode::Unavailable, "{error}");
        assert_eq!(owner.call(move_volume).await.unwrap().owner, first.unwrap().owner);
    });
}

#[test]
fn repeated_requests_describe_their_own_volume_after_the_reuse_of_its_name() {
    run_cluster(1, async |cluster| {
        let node = &cluster.nodes[0];
        let send_requests = async |server: Server| {
            let (volumes, size_bytes) = (&server.volumes, 2 * VOLUME_BYTES);
            let request =
                CreateVolumeRequest { name: "v0".into(), size_bytes, ..Default::default() };
            let created = volumes.create_volume(RequestId(1), request).await?;
            let request = ResizeVolumeRequest { size_bytes };
            let resized = volumes.resize_volume(RequestId(2), "v0", request).await?;
            let request = CreateSnapshotRequest { name: "empty".into() };
            let snapshot = volumes.create_snapshot(RequestId(3), "v0", request).await?;
            let request = RestoreVolumeRequest { snapshot: "empty".into(), force: false };
            let restored = volumes.restore_volume(RequestId(4), "v0", request).await?;
            let names = [restored.volume.export_name, restored.backup_snapshot];
            Ok::<_, ApiError>((created.id, resized.id, snapshot, names))
        };
        let first_results = node.call(send_requests).await.unwrap();
        for id in [10, 20] {
            node.call(|server| delete_volume(server, RequestId(id))).await.unwrap();
            // The collection drops the snapshots, and the refusal binds the name to a tombstone.
            cluster.sleep(30.0).await;
            node.call(|server| delete_volume(server, RequestId(id + 1))).await.unwrap_err();
            assert_eq!(node.call(send_requests).await.unwrap(), first_results);
            let successor = cluster.create_volume("v0").await;
            assert_eq!(node.call(send_requests).await.unwrap(), first_results);
            assert_eq!(cluster.read_manifest("v0").await, successor);
        }
    });
}

#[test]
fn repeated_move_of_a_deleted_volume_is_not_reported_as_refused() {
    run_cluster(1, async |cluster| {
        let node = &cluster.nodes[0];
        cluster.create_volume("v0").await;
        let move_volume = async |server: Server| {
            let request = MoveVolumeRequest { to: Some("server-0".into()) };
            server.volumes.move_volume(REQUEST_ID, "v0", request).await.map(drop)
        };
        node.call(move_volume).await.unwrap();
        node.call(|server| delete_volume(server, RequestId(1))).await.unwrap();
        node.call(move_volume).await.unwrap();
    });
}

/// An open bug: a refusal is final without a time limit, so nothing may delete its record.
#[test]
#[should_panic(expected = "refusals with an idempotency key have left")]
fn refusals_for_free_names_leave_no_permanent_objects() {
    run_cluster(1, async |cluster| {
        cluster.nodes[0].call(|server| delete_volume(server, REQUEST_ID)).await.unwrap_err();
        cluster.sleep(600.0).await;
        let count = cluster.objects.list_objects("volumes/").len();
        assert!(count == 0, "refusals with an idempotency key have left {count} manifests");
    });
}

#[test]
fn refused_reset_of_an_export_name_stays_refused() {
    run_cluster(1, async |cluster| {
        let reset = |id| {
            cluster.nodes[0].call(async move |server: Server| {
                let request = ResetExportRequest::default();
                server.volumes.reset_export(RequestId(id), "v0", request).await
            })
        };
        for id in [10, 10, 11] {
            assert_eq!(get_error_code(reset(id).await), ErrorCode::NotFound);
        }
        cluster.create_volume("v0").await;
        drop(cluster.connect(0, "v0").await);
        cluster.nodes[0].call(|server| delete_volume(server, RequestId(1))).await.unwrap();
        cluster.create_volume("v0").await;
        assert_eq!(get_error_code(reset(10).await), ErrorCode::FailedPrecondition);
        assert!(cluster.open_export(0, "v0").await.is_err());
        reset(12).await.unwrap();
        assert!(cluster.open_export(0, "v0").await.is_ok());
    });
}

/// A tenant's scope that covers every volume.
struct UnlimitedScope;

impl AccessScope for UnlimitedScope {
    fn get_tenant(&self) -> &str {
        "acme"
    }

    fn check_volume(&self, _: &Manifest) -> Result<(), CatalogError> {
        Ok(())
    }
}

#[test]
fn tenants_reset_of_an_export_name_keeps_its_result() {
    run_cluster(1, async |cluster| {
        let reset = |id| {
            cluster.nodes[0].call(async move |server: Server| {
                let request = ResetExportRequest::default();
                let reset = server.volumes.reset_export(RequestId(id), "v0", request);
                run_in_scope(Some(Arc::new(UnlimitedScope)), reset).await
            })
        };
        assert_eq!(get_error_code(reset(10).await), ErrorCode::NotFound);
        cluster.create_volume("v0").await;
        drop(cluster.connect(0, "v0").await);
        cluster.nodes[0].call(|server| delete_volume(server, RequestId(1))).await.unwrap();
        cluster.create_volume("v0").await;
        assert_eq!(get_error_code(reset(10).await), ErrorCode::FailedPrecondition);
        assert!(cluster.open_export(0, "v0").await.is_err());
        reset(11).await.unwrap();
        cluster.nodes[0].call(|server| delete_volume(server, RequestId(2))).await.unwrap();
        reset(11).await.unwrap();
    });
}

#[test]
fn refused_deletion_of_a_damaged_volume_stays_refused_after_its_recovery() {
    run_cluster(2, async |cluster| {
        let client = cluster.connect_new_volumes(0, 1).await.remove(0);
        create_snapshot(cluster).await;
        client.write(0, create_block(1)).await.unwrap();
        client.flush().await.unwrap();
        client.disconnect().await;
        cluster.sleep(1.0).await;
        let log = cluster.read_manifest("v0").await.get_owner_log().unwrap();
        cluster.kill_node(0);
        cluster.delete_entry_copies().await;
        let entry = cluster.objects.list_objects(&get_log_entry_prefix(log)).pop().unwrap();
        cluster.store.delete(&[entry.key]).await.unwrap();
        cluster.sleep(5.0).await;
        let delete = async |server: Server| {
            let request = DeleteVolumeRequest { with_snapshots: false, force: true };
            server.volumes.delete_volume(REQUEST_ID, "v0", request).await
        };
        let node = &cluster.nodes[1];
        assert_eq!(get_error_code(node.call(delete).await), ErrorCode::FailedPrecondition);
        let recover = async |server: Server| {
            server.volumes.recover_damaged_volume(RequestId(2), "v0").await?;
            server.volumes.delete_snapshot(RequestId(3), "v0", "empty").await
        };
        node.call(recover).await.unwrap();
        assert_eq!(get_error_code(node.call(delete).await), ErrorCode::FailedPrecondition);
    });
}

/// Removes every earlier request from the manifest's lists of applied and refused requests.
async fn send_later_requests(server: Server) {
    for id in 1000..1512 {
        let request = ResizeVolumeRequest { size_bytes: VOLUME_BYTES >> (id % 2) };
        let result = server.volumes.resize_volume(RequestId(id), "v0", request).await;
        assert_eq!(result.is_ok(), id % 2 == 0);
    }
}

#[test]
fn refusal_is_final_after_many_later_requests() {
    run_cluster(1, async |cluster| {
        let node = &cluster.nodes[0];
        cluster.create_volume("v0").await;
        assert_eq!(get_error_code(node.call(restore_volume).await), ErrorCode::NotFound);
        create_snapshot(cluster).await;
        node.call(send_later_requests).await;
        assert_eq!(get_error_code(node.call(restore_volume).await), ErrorCode::FailedPrecondition);
        let manifest = cluster.read_manifest("v0").await;
        assert_eq!((manifest.request_ids.len(), manifest.refused_request_ids.len()), (256, 256));
    });
}

#[test]
fn refused_attach_stays_refused_after_many_later_requests() {
    run_cluster(1, async |cluster| {
        let id = cluster.create_volume("v0").await.id;
        let (runtime, store) = (&cluster.runtime, &cluster.store);
        let mut manifest = read_manifest(store, id).await.unwrap();
        let refusal = Edit::RefuseRequest(REQUEST_ID);
        edit_ownerless_volume(runtime, store, &mut manifest, &refusal, 0).await.unwrap();
        cluster.nodes[0].call(send_later_requests).await;
        let cache = ObjectCache::open(runtime.clone(), store.clone(), Default::default(), None);
        let (config, name) = (EngineConfig::default(), "owner".to_owned());
        let engine = Engine::start(
            runtime.clone(),
            store.clone(),
            cache.await,
            config,
            name.clone(),
            name,
            0,
        );
        let engine = engine.await.unwrap();
        let volume = engine.acquire_volume(id, None).await.unwrap();
        let attach =
            |id| volume.attach(AttachmentId(id), "host".into(), None, manifest.token, false);
        assert_eq!(attach(REQUEST_ID.0).await, Err(VolumeError::AlreadyRefused));
        assert_eq!(attach(REQUEST_ID.0 + 1).await, Ok(()));
    });
}

#[test]
fn attempt_that_is_paused_during_many_later_requests_has_no_effect() {
    run_cluster(2, async |cluster| {
        let _client = cluster.connect_new_volumes(0, 1).await;
        let delete =
            async |server: Server| server.volumes.delete_snapshot(REQUEST_ID, "v0", "empty").await;
        let overtake = async {
            // Server 1 has read the manifest, but has not received it.
            cluster.sleep(0.09).await;
            cluster.nodes[1].process.pause_and_stop_clock();
            assert_eq!(get_error_code(cluster.nodes[0].call(delete).await), ErrorCode::NotFound);
            create_snapshot(cluster).await;
            cluster.nodes[0].call(send_later_requests).await;
            cluster.nodes[1].process.resume();
        };
        assert!(futures::join!(cluster.nodes[1].call(delete), overtake).0.is_err());
        assert_eq!(cluster.read_manifest("v0").await.iterate_visible_snapshots().count(), 1);
    });
}

#[test]
fn duplicate_changes_no_cluster_setting_after_many_later_requests() {
    run_cluster(1, async |cluster| {
        let node = &cluster.nodes[0];
        for id in 1..=257 {
            set_retention(node, id, id * 86_400).await.unwrap();
        }
        assert_eq!(get_error_code(set_retention(node, 1, 86_400).await), ErrorCode::Internal);
        assert_eq!(get_settings(node).await.snapshot_retention_seconds, 257 * 86_400);
    });
}

#[test]
fn duplicate_resets_no_export_after_many_later_resets() {
    run_cluster(1, async |cluster| {
        cluster.create_volume("v0").await;
        let result = cluster.nodes[0].call(async |server: Server| {
            let reset = |id| {
                server.volumes.reset_export(
                    RequestId(id),
                    "v0",
                    ResetExportRequest { snapshot: None },
                )
            };
            for id in 1..=257 {
                reset(id).await.unwrap();
            }
            reset(1).await
        });
        assert_eq!(get_error_code(result.await), ErrorCode::Internal);
    });
}

async fn drain_server(server: Server, id: u64) -> Result<(), ApiError> {
    server.drain_server_once(Some(RequestId(id)), "server-1").await.map(drop)
}

#[test]
fn duplicate_of_a_drain_does_not_drain_the_next_process() {
    run_cluster(2, async |cluster| {
        for _ in 0..2 {
            cluster.nodes[0].call(|server| drain_server(server, 1)).await.unwrap();
        }
        cluster.kill_node(1);
        cluster.nodes[1] = cluster.start_node(1).await;
        let result = cluster.nodes[0].call(|server| drain_server(server, 1)).await;
        assert_eq!(get_error_code(result), ErrorCode::FailedPrecondition);
        cluster.create_volume("v0").await;
        cluster.move_volume("v0", 0, 1).await;
        cluster.nodes[0].call(|server| drain_server(server, 2)).await.unwrap();
    });
}

#[test]
fn drain_that_waits_in_its_recipient_does_not_drain_the_next_process() {
    run_cluster(2, async |cluster| {
        let recipient = &cluster.nodes[0];
        recipient.set_store_faults(FaultConfig {
            is_unavailable: true,
            key_substring: "cluster/members".into(),
            ..FaultConfig::default()
        });
        let restart = async {
            cluster.sleep(1.0).await;
            cluster.kill_node(1);
            let node = cluster.start_node(1).await;
            recipient.set_store_faults(FaultConfig::default());
            node
        };
        let (result, _node) = futures::join!(recipient.call(|it| drain_server(it, 1)), restart);
        assert_eq!(get_error_code(result), ErrorCode::FailedPrecondition);
    });
}

#[test]
fn duplicate_has_no_effect_after_many_later_requests() {
    run_cluster(1, async |cluster| {
        let node = &cluster.nodes[0];
        cluster.create_volume("v0").await;
        node.call(|server| delete_volume(server, REQUEST_ID)).await.unwrap();
        cluster.create_volume("v0").await;
        let is_intact = node.call(async |server: Server| {
            for id in 1000..1256 {
                let request = ResizeVolumeRequest { size_bytes: VOLUME_BYTES };
                server.volumes.resize_volume(RequestId(id), "v0", request).await.unwrap();
            }
            drop(delete_volume(server.clone(), REQUEST_ID).await);
            server.volumes.get_volume("v0").await.is_ok()
        });
        assert!(is_intact.await, "a late duplicate has deleted the next volume");
    });
}

#[test]
fn repeated_request_returns_its_first_result() {
    run_cluster(1, async |cluster| {
        cluster.create_volume("v0").await;
        for factor in [2, 3, 2] {
            let request = ResizeVolumeRequest { size_bytes: factor * VOLUME_BYTES };
            let resize = async move |server: Server| {
                server.volumes.resize_volume(RequestId(factor), "v0", request).await
            };
            let size_bytes = cluster.nodes[0].call(resize).await.unwrap().size_bytes;
            assert!(size_bytes == factor * VOLUME_BYTES, "a repetition has returned a later size");
        }
    });
}

#[test]
fn repeated_requests_return_their_first_size_token_and_limits() {
    for has_owner in [false, true] {
        run_cluster(2, async |cluster| {
            let send_request = async |index: usize, id: u64| {
                let call = async move |server: Server| {
                    let (volumes, request_id) = (&server.volumes, RequestId(id));
                    match id {
                        10 => {
                            let request = ForkVolumeRequest {
                                name: "v0".into(),
                                snapshot: None,
                                ..Default::default()
                            };
                            volumes.fork_volume(request_id, "source", request).await
                        }
                        13 | 15 => {
                            let request =
                                RestoreVolumeRequest { snapshot: "empty".into(), force: false };
                            volumes
                                .restore_volume(request_id, "v0", request)
                                .await
                                .map(|it| it.volume)
                        }
                        12 | 16 => {
                            let request = UpdateVolumeRequest {
                                max_iops: Some(id * 1000),
                                ..Default::default()
                            };
                            volumes.update_volume(request_id, "v0", request).await
                        }
                        _ => {
                            let request = ResizeVolumeRequest { size_bytes: id / 2 * VOLUME_BYTES };
                            volumes.resize_volume(request_id, "v0", request).await
                        }
                    }
                };
                let volume = cluster.nodes[index].call(call).await.unwrap();
                (volume.size_bytes, volume.export_name, volume.max_iops)
            };
            cluster.create_volume("source").await;
            let mut first_results = vec![send_request(0, 10).await];
            create_snapshot(cluster).await;
            for id in 11..21 {
                if has_owner {
                    cluster.move_volume("v0", 0, 0).await;
                }
                let result = send_request(0, id).await;
                let manifest = cluster.read_manifest("v0").await;
                assert_eq!(
                    (result.0, &result.1),
                    (manifest.size_bytes, &get_write_back_name(&manifest))
                );
                first_results.push(result);
            }
            for (id, expected) in (10..).zip(&first_results) {
                assert_eq!(send_request(1, id).await, *expected, "request {id}");
            }
            for id in 1000..1600 {
                send_request(0, id).await;
            }
            assert_eq!(send_request(1, 10).await, first_results[0]);
            // The creation, and each pair of the 256 recorded resizes but the last.
            assert_eq!(cluster.read_manifest("v0").await.superseded_results.len(), 128);
        });
    }
}

/// Shows why no collection may delete these objects.
#[test]
fn refusal_for_a_free_name_is_final_only_while_its_objects_exist() {
    run_cluster(1, async |cluster| {
        let node = &cluster.nodes[0];
        node.call(|server| delete_volume(server, REQUEST_ID)).await.unwrap_err();
        let objects =
            ["names/", "volumes/", "requests/"].map(|prefix| cluster.objects.list_objects(prefix));
        let keys: Vec<_> = objects.into_iter().flatten().map(|object| object.key).collect();
        assert_eq!(keys.len(), 3);
        cluster.store.delete(&keys).await.unwrap();
        cluster.create_volume("v0").await;
        node.call(|server| delete_volume(server, REQUEST_ID)).await.unwrap();
    });
}

#[test]
fn deletion_with_an_identifier_spares_the_next_volume_of_the_name() {
    run_cluster(1, async |cluster| {
        // Each call has its own request identifier, like a duplicate without an idempotency key.
        let delete = |request_id, volume_id| {
            cluster.nodes[0].call(async move |server: Server| {
                let request = DeleteVolumeRequest { with_snapshots: true, force: true };
                let (request_id, volume_id) = (RequestId(request_id), Some(volume_id));
                server.volumes.delete_expected_volume(request_id, "v0", volume_id, request).await
            })
        };
        let first_id = cluster.create_volume("v0").await.id;
        delete(1, first_id).await.unwrap();
        let second_id = cluster.create_volume("v0").await.id;
        delete(1, first_id).await.unwrap();
        assert_eq!(get_error_code(delete(2, first_id).await), ErrorCode::NotFound);
        cluster.write_block("v0", 0, 1).await;
        delete(3, second_id).await.unwrap();

        let key = snapdisk_format::keys::get_manifest_key(cluster.create_volume("v0").await.id);
        cluster.store.delete(std::slice::from_ref(&key)).await.unwrap();
        delete(4, first_id).await.unwrap_err();
        assert_eq!(cluster.store.get(&key).await, Ok(None), "the damaged volume was discarded");
    });
}
