//! Takeovers that start with refused connections instead of an expired lease.

use std::time::Duration;

use futures::future::join_all;
use snapdisk_api::{
    CreateSnapshotRequest, CreateVolumeRequest, DurabilityClass, RequestId, UpdateVolumeRequest,
};
use snapdisk_catalog::detach_unrecoverable_volume;
use snapdisk_emulator::FaultConfig;
use snapdisk_format::log::LogPhase;
use snapdisk_format::manifest::{Attachment, GatewayPosition, Manifest};
use snapdisk_format::{AttachmentId, keys};
use snapdisk_log::takeover::{read_log_state, revoke_log, start_sealing};
use snapdisk_records::{read_manifest, swap_manifest};
use snapdisk_server::{Server, ServerConfig};
use snapdisk_store::{PutCondition, StoreBackend};

use crate::gateway::{expect_longest_stall, start_loads};
use crate::harness::*;

const VOLUME_COUNT: usize = 10;

fn enable_replicas(config: &mut ServerConfig) {
    config.cluster.failure_domain = Some(config.name.clone());
}

/// Makes server 0 refuse the connections of server `index`.
pub fn refuse_connections(cluster: &Cluster, index: usize) {
    let (host, owner) = (&cluster.nodes[index].name, &cluster.nodes[0].name);
    cluster.network.set_redirect(host, owner, Some(String::new()));
    cluster.network.reset_connections(host, owner);
}

fn check_stall(class: DurabilityClass, inject_fault: fn(&Cluster), limit_seconds: f64) {
    // Of eight servers, most do not monitor the owner.
    for server_count in [3, 8] {
        run_configured_cluster(server_count, enable_replicas, async |cluster| {
            let loads = start_loads(cluster, VOLUME_COUNT).await;
            let set_class = |index| {
                cluster.nodes[0].call(async move |server: Server| {
                    let request =
                        UpdateVolumeRequest { durability: Some(class), ..Default::default() };
                    let name = format!("v{index}");
                    server.volumes.update_volume(RequestId(0), &name, request).await.unwrap();
                })
            };
            join_all((0..VOLUME_COUNT).map(set_class)).await;
            cluster.sleep(1.0 + (cluster.runtime.random_u64() % 500) as f64 / 1000.0).await;
            inject_fault(cluster);
            cluster.sleep(1.0).await;
            expect_longest_stall(loads, limit_seconds).await;
        });
    }
}

#[test]
fn store_volumes_resume_without_the_lease_wait() {
    check_stall(DurabilityClass::Store, |cluster| cluster.kill_node(0), 0.8);
}

#[test]
fn replicated_volumes_resume_without_the_lease_wait() {
    check_stall(DurabilityClass::Replicated, |cluster| cluster.kill_node(0), 0.8);
}

#[test]
fn store_volumes_leave_a_silent_owner() {
    check_stall(DurabilityClass::Store, |cluster| cluster.nodes[0].process.pause(), 2.5);
}

#[test]
fn replicated_volumes_leave_a_silent_owner() {
    check_stall(DurabilityClass::Replicated, |cluster| cluster.nodes[0].process.pause(), 2.5);
}

#[test]
fn refusal_that_another_server_does_not_get_fences_nobody() {
    for (server_count, refused_count) in [(2, 1), (3, 1), (4, 2)] {
        run_cluster(server_count, async |cluster| {
            let loads = start_loads(cluster, 1).await;
            (1..=refused_count).for_each(|index| refuse_connections(cluster, index));
            cluster.sleep(1.0).await;
            expect_longest_stall(loads, 0.2).await;
            assert_eq!(cluster.get_event_count("server_exit_detected"), 0);
        });
    }
}

#[test]
fn lasting_firewall_fences_one_incarnation() {
    run_cluster(3, async |cluster| {
        let loads = start_loads(cluster, 1).await;
        (1..3).for_each(|index| refuse_connections(cluster, index));
        cluster.sleep(20.0).await;
        expect_longest_stall(loads, 3.0).await;
        assert_eq!(cluster.get_event_count("server_exit_detected"), 1);
    });
}

#[test]
fn volume_with_a_plain_reader_leaves_a_lease_holder() {
    run_cluster(3, async |cluster| {
        let reader = cluster.connect_new_volumes(0, 1).await.remove(0);
        cluster.sleep(3.0).await;
        assert!(replace_owner_behind_firewall(cluster).await, "the takeover awaited the lease");
        cluster.connect(1, "v0").await.write(0, create_block(1)).await.unwrap();
        let read = cluster.runtime.timeout(Duration::from_secs(5), reader.read(0, BLOCK_BYTES));
        assert!(!matches!(read.await, Ok(Ok(_))), "the replaced owner answered a read");
    });
}

/// Server 0 must own `v0`. Returns whether it still holds its lease once that volume has left it.
pub async fn replace_owner_behind_firewall(cluster: &Cluster) -> bool {
    let owner = &cluster.nodes[0];
    owner.set_store_faults(FaultConfig { hang_probability: 1.0, ..Default::default() });
    (1..3).for_each(|index| refuse_connections(cluster, index));
    let has_moved = async || cluster.get_owner_name("v0").await != Some(owner.name.clone());
    cluster.wait_until(has_moved).await;
    assert!(cluster.get_event_count("server_exit_detected") > 0);
    owner.server.get_statistics().has_lease
}

#[test]
fn lease_holder_does_not_repair_the_state_of_its_closed_log() {
    let configure = |config: &mut ServerConfig| config.engine.lease_duration *= 4;
    run_configured_cluster(3, configure, async |cluster| {
        let (load, _gateway) = start_loads(cluster, 1).await.remove(0);
        load.finish().await;
        cluster.sleep(1.0).await;
        let owner = &cluster.nodes[0];
        let key = keys::get_log_state_key(owner.server.get_statistics().engine.log);
        owner.set_store_faults(FaultConfig { is_unavailable: true, ..Default::default() });
        (1..3).for_each(|index| refuse_connections(cluster, index));
        let has_moved = async || cluster.get_owner_name("v0").await != Some(owner.name.clone());
        cluster.wait_until(has_moved).await;
        cluster.objects.put(&key, "damaged".into(), PutCondition::Always).await.unwrap();
        owner.set_store_faults(FaultConfig::default());
        cluster.sleep(2.8).await;
        assert_eq!(cluster.get_event_count("damaged_record_replaced"), 0);
        assert_eq!(cluster.get_event_count("server_rejoined"), 1);
    });
}

#[test]
fn attachment_without_an_owner_outlasts_the_earlier_lease() {
    run_cluster(1, async |cluster| {
        let Cluster { runtime, store, .. } = &*cluster;
        let id = cluster.create_volume("v0").await.id;
        let position =
            GatewayPosition { attachment: AttachmentId(1), write_number: 0, write_hash: None };
        let attachment = Attachment::new(position, "host".into());
        let attachment = Attachment { earlier_lease_milliseconds: 1000, ..attachment };
        for (attachment, expected_seconds) in [(Some(attachment), 0), (None, 1)] {
            let (current, start) = (read_manifest(store, id).await.unwrap(), runtime.now());
            let mut next = current.value.clone();
            next.replace_attachment(
                attachment,
                true,
                snapdisk_format::ExportToken(runtime.random_u64()),
            );
            swap_manifest(runtime, store, &current, next).await.unwrap();
            assert_eq!((runtime.now() - start).as_secs(), expected_seconds);
        }
    });
}

#[test]
fn replaced_owner_refuses_no_request_under_its_lease() {
    // No renewal or checkpoint tells the owner of the takeover.
    let configure = |config: &mut ServerConfig| {
        config.engine.lease_duration *= 30;
        config.engine.checkpoint_interval *= 100;
    };
    run_in_both_confirmation_modes(3, configure, async |cluster| {
        let (load, _gateway) = start_loads(cluster, 1).await.remove(0);
        load.finish().await;
        cluster.sleep(1.0).await;
        let owner = &cluster.nodes[0];
        // Nor does a heartbeat to a fenced peer.
        if cluster.read_manifest("v0").await.confirming_log.is_some() {
            owner.process.pause();
        }
        (1..3).for_each(|index| refuse_connections(cluster, index));
        cluster.network.set_redirect("gateway", &owner.name, Some(String::new()));
        cluster.network.reset_connections("gateway", &owner.name);
        cluster.sleep(3.0).await;
        let create = async |server: Server| {
            let request = CreateSnapshotRequest { name: "new".into() };
            server.volumes.create_snapshot(RequestId(1), "v0", request).await
        };
        cluster.nodes[1].call(create).await.unwrap();
        assert!(owner.server.get_statistics().has_lease);
        let delete =
            async |server: Server| server.volumes.delete_snapshot(RequestId(2), "v0", "new").await;
        futures::join!(owner.call(delete), async { owner.process.resume() }).0.unwrap();
        assert_eq!(cluster.get_event_count("fenced_by_confirmation"), 1);
    });
}

#[test]
fn change_of_an_unrecoverable_volume_awaits_the_lease_of_its_closed_log() {
    run_cluster(1, async |cluster| {
        let Cluster { runtime, store, nodes, .. } = &*cluster;
        let (load, _gateway) = start_loads(cluster, 1).await.remove(0);
        load.finish().await;
        nodes[0].set_store_faults(FaultConfig { is_unavailable: true, ..Default::default() });
        let Manifest { id, owner, attachment, .. } = cluster.read_manifest("v0").await;
        let (log, attachment) = (owner.unwrap().log, attachment.unwrap().position.attachment);
        store.raise_format_version(2);
        let state = revoke_log(runtime, store, log).await.unwrap();
        let attempt = start_sealing(runtime, store, log, &state, runtime.now()).await.unwrap();
        assert!(attempt.finish_sealing(runtime, store).await.unwrap().is_closed());
        assert!(nodes[0].server.get_statistics().has_lease);

        detach_unrecoverable_volume(runtime, store, id, RequestId(1), attachment).await.unwrap();
        assert_eq!(cluster.read_manifest("v0").await.attachment, None);
        assert!(!nodes[0].server.get_statistics().has_lease);
    });
}

#[test]
fn replicated_log_that_is_created_after_the_takeover_is_reclaimed() {
    // No renewal tells the server of the takeover.
    let configure = |config: &mut ServerConfig| {
        enable_replicas(config);
        config.engine.lease_duration *= 30;
    };
    run_configured_cluster(3, configure, async |cluster| {
        let durability = Some(DurabilityClass::Replicated);
        let request = CreateVolumeRequest {
            name: "v0".into(),
            size_bytes: 1 << 20,
            durability,
            ..Default::default()
        };
        let create =
            async |server: Server| server.volumes.create_volume(RequestId(1), request).await;
        cluster.nodes[1].call(create).await.unwrap();
        let log = cluster.nodes[0].server.get_statistics().engine.log;
        let read_state = async |log| read_log_state(&cluster.store, log).await;
        (1..3).for_each(|index| refuse_connections(cluster, index));
        cluster.wait_until(async || read_state(log).await.unwrap().is_closed()).await;
        cluster.sleep(2.0).await;
        let replicated_log = log.get_replicated_log();
        assert!(read_state(replicated_log).await.is_err());

        // Neither a manifest nor the server's next incarnation leads to the new log.
        let kill = async {
            cluster.wait_until(async || read_state(replicated_log).await.is_ok()).await;
            cluster.kill_node(0);
        };
        assert!(futures::join!(cluster.open_export(0, "v0"), kill).0.is_err());
        assert_eq!(cluster.get_owner_name("v0").await, None);
        cluster.sleep(120.0).await;
        assert_eq!(read_state(replicated_log).await.unwrap().phase, LogPhase::Reclaimed);
        assert!(cluster.objects.list_objects(&format!("cluster/members/{log}")).is_empty());
    });
}

#[test]
fn late_acquisition_does_not_wait_for_the_lease_again() {
    let configure = |config: &mut snapdisk_server::ServerConfig| {
        config.engine.lease_duration = Duration::from_secs(10)
    };
    run_configured_cluster(3, configure, async |cluster| {
        let clients = cluster.connect_new_volumes(0, 256).await;
        cluster.sleep(5.0).await;
        cluster.kill_node(0);
        cluster.sleep(15.5).await;
        let start = cluster.runtime.now();
        let connect = async |index| cluster.connect(1, &format!("v{index}")).await;
        join_all((0..clients.len()).map(connect)).await;
        let seconds = (cluster.runtime.now() - start).as_secs_f64();
        assert!(seconds < 4.0, "a connection waited for a lease that had expired: {seconds} s");
    });
}
